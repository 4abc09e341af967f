package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

// ExpireProposals refuses the open proposals whose deadline or LandingTimes.Before has passed, and
// returns their IDs. The verdicts still need confirmation.
func (s *Store) ExpireProposals(ctx context.Context) (ids []string, err error) {
	batch := newWrite()
	// The time in the queue counts from the predecessor's verdict.
	queueRefusal(batch, `deadline < now() AND held_since IS NULL AND (after_id IS NULL OR state <> 'queued'
		OR EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = after_id AND decided_at < now() - $3::interval))`, &model.Refusal{
		Reason:  model.ReasonExpired,
		Message: "the proposal's deadline passed before it could land",
		Hint:    "Submit it again.",
	}, nil, submissionTimeout).Query(collectInto(&ids, pgx.RowTo[string]))
	var lateIDs []string
	queueRefusal(batch, `land_before <= now()`, &model.Refusal{
		Reason:  model.ReasonExpired,
		Message: "the proposal had not landed by the time that --before gave",
		Hint:    "Submit it again.",
	}, nil).Query(collectInto(&lateIDs, pgx.RowTo[string]))
	err = s.sendWrite(ctx, s.pool, batch)
	return append(ids, lateIDs...), err
}

// DeleteGarbage removes what finished transactions and departed servers left, and records the expiry of declarations.
func (s *Store) DeleteGarbage(ctx context.Context) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.captured_rows WHERE transaction_id = ANY (ARRAY(SELECT transaction_id FROM pgland.executions))`)
	batch.Queue(`DELETE FROM pgland.executions e WHERE NOT EXISTS (SELECT FROM pgland.captured_rows c WHERE c.transaction_id = e.transaction_id)`)
	batch.Queue(`DELETE FROM pgland.running_rehearsals r WHERE NOT ` + hasLease)
	batch.Queue(`DELETE FROM pgland.servers WHERE NOT `+isRecent("$1"), serverRetention)
	batch.Queue(`SELECT pgland.merge_schema_changes()`)
	batch.Queue(`SELECT pgland.expire_declarations()`)
	err := s.sendWrite(ctx, s.pool, batch)
	if err != nil {
		return err
	}
	return fence.RunScript(ctx, s.pool, `SELECT pgland.republish_requested_table()`)
}

// UpdateDumpMembers lets exactly those roles read pgland's tables that can dump every other table.
func (s *Store) UpdateDumpMembers(ctx context.Context) error {
	batch := newWrite()
	batch.Queue(`SELECT pgland.update_dump_members()`)
	return s.sendWrite(ctx, s.pool, batch)
}
