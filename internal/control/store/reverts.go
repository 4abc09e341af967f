package store

import (
	"context"
	"errors"
	"fmt"
)

// ErrAlreadyReverted means that another proposal with the same Submission.RevertsID has landed.
var ErrAlreadyReverted = errors.New("the proposal was already undone")

// ListUnlinkedUndos returns, by the qualified name of a table that it wrote, a landing that followed the
// proposal with id and can be its undo, although it has no reverts directive.
func (s *Store) ListUnlinkedUndos(ctx context.Context, id string) (undoIDs map[string]string, err error) {
	err = s.pool.QueryRow(ctx, `
		SELECT jsonb_object_agg(written ->> 'table', p.id)
		FROM pgland.proposals p JOIN pgland.verdicts v ON v.proposal_id = p.id, jsonb_path_query(v.result, '$.tables[*]') written
		WHERE p.may_be_unlinked_undo AND v.state = 'landed' AND v.decided_at > (SELECT decided_at FROM pgland.verdicts WHERE proposal_id = $1)`, id).Scan(&undoIDs)
	if err != nil {
		return nil, fmt.Errorf("list the possible undos of proposal %s: %w", id, err)
	}
	return undoIDs, nil
}
