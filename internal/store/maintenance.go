package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// ExpireProposals refuses the open proposals whose deadline has passed, and
// returns their IDs. The verdicts still need confirmation.
func (s *Store) ExpireProposals(ctx context.Context) (ids []string, err error) {
	batch := newWrite()
	queueRefusal(batch, `deadline < now()`, &model.Refusal{
		Reason:  model.ReasonExpired,
		Message: "the proposal's deadline passed before it could land",
		Hint:    "Submit it again.",
	}, nil).Query(collectInto(&ids, pgx.RowTo[string]))
	err = s.sendWrite(ctx, s.pool, batch)
	return ids, err
}

// DeleteGarbage removes what finished transactions and departed servers left.
func (s *Store) DeleteGarbage(ctx context.Context) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.captured_rows WHERE transaction_id = ANY (ARRAY(SELECT transaction_id FROM pgland.executions))`)
	batch.Queue(`DELETE FROM pgland.executions e WHERE NOT EXISTS (SELECT FROM pgland.captured_rows c WHERE c.transaction_id = e.transaction_id)`)
	batch.Queue(`DELETE FROM pgland.running_rehearsals r WHERE NOT ` + hasLease)
	batch.Queue(`DELETE FROM pgland.servers WHERE NOT `+isRecent("$1"), serverRetention)
	batch.Queue(`SELECT pgland.merge_schema_changes(), pgland.unpublish_requested_tables()`)
	// This can lock a user table, so it comes last.
	batch.Queue(`SELECT pgland.republish_requested_table()`)
	return s.sendWrite(ctx, s.pool, batch)
}

// UpdateDumpMembers lets exactly those roles read pgland's tables that can dump every other table.
func (s *Store) UpdateDumpMembers(ctx context.Context) error {
	batch := newWrite()
	batch.Queue(`SELECT pgland.update_dump_members()`)
	return s.sendWrite(ctx, s.pool, batch)
}
