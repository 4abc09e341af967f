package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// WaitWhileTagMatches reports whether [model.FormatProposalTag] of the proposal id equals tag for all of
// timeout. It can return false early. It reads two columns, so it costs a fraction of WaitForChange.
func (s *Store) WaitWhileTagMatches(ctx context.Context, id, tag string, timeout time.Duration) (bool, error) {
	if !isValidID(id) {
		return false, ErrNotFound
	}
	changed, unsubscribe := s.Subscribe(id)
	defer unsubscribe()
	expired := time.After(timeout)
	for {
		var version int64
		var state model.State
		err := s.pool.QueryRow(ctx, `SELECT version, state FROM pgland.proposals WHERE id = $1`, id).Scan(&version, &state)
		switch {
		case errors.Is(err, pgx.ErrNoRows):
			return false, ErrNotFound
		case err != nil:
			return false, fmt.Errorf("read the version of proposal %s: %w", id, err)
		case state.IsFinal() || model.FormatProposalTag(version, state) != tag: // A verdict can be unconfirmed.
			return false, nil
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-expired:
			return true, nil
		case <-changed:
			return false, nil
		case <-time.After(pollInterval):
		}
	}
}
