package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// MaxPredecessorCount limits the open proposals that must land before a submitted one.
const MaxPredecessorCount = 16

// ErrInvalidPredecessor means that Submission.AfterID cannot be used.
var ErrInvalidPredecessor = errors.New("the proposal cannot land after the given one")

// Predecessor is a proposal that must land before another.
type Predecessor struct {
	ID     string
	Source string
}

// ListOpenPredecessors returns the proposal afterID and those that must land
// before it, in the order of landing, as far as their landings are not confirmed.
func (s *Store) ListOpenPredecessors(ctx context.Context, afterID string) ([]Predecessor, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := s.pool.Query(ctx, `SELECT id, encrypted_source FROM pgland.proposals WHERE id IN (`+formatChainQuery("$1::text")+`) ORDER BY sequence_number`, afterID)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Predecessor, error) {
		predecessor, err := pgx.RowToStructByPos[Predecessor](row)
		if err == nil {
			err = cipher.DecryptText(&predecessor.Source)
		}
		return predecessor, err
	})
}

// formatChainQuery returns a query for the IDs that ListOpenPredecessors returns. afterID is an SQL expression.
func formatChainQuery(afterID string) string {
	const isUnlanded = `NOT EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = link.id AND state = 'landed' AND confirmed)`
	return `WITH RECURSIVE chain AS (
		  SELECT id, after_id FROM pgland.proposals link WHERE id = ` + afterID + ` AND ` + isUnlanded + `
		  UNION ALL SELECT link.id, link.after_id FROM chain JOIN pgland.proposals link ON link.id = chain.after_id WHERE ` + isUnlanded + `)
		SELECT id FROM chain`
}

// canRehearse is true for a proposal p unless it has an open predecessor that cannot be applied
// to its branch: one of another role, a series, or one whose own rehearsal has not passed.
// Parts have disjoint keys, so they rehearse in parallel.
var canRehearse = `(p.after_id IS NULL OR p.series_id IS NOT NULL OR NOT EXISTS (
	SELECT FROM pgland.proposals earlier WHERE earlier.id = ANY (ARRAY(` + formatChainQuery("p.after_id") + `))
	  AND (earlier.role_name <> p.role_name OR earlier.strategy = 'series' OR earlier.rehearsal_count = 0 OR earlier.state = 'refused')))`

func (s *Store) checkPredecessor(ctx context.Context, afterID string) error {
	if afterID == "" {
		return nil
	}
	predecessor, err := s.GetProposal(ctx, afterID)
	switch {
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%w: no proposal has the ID %.40q", ErrInvalidPredecessor, afterID)
	case err != nil:
		return err
	case predecessor.Part != nil:
		return fmt.Errorf("%w: %s is a part, which can be replaced; name its series %s", ErrInvalidPredecessor, afterID, predecessor.Part.SeriesID)
	}
	var count int
	err = s.pool.QueryRow(ctx, `SELECT count(*) FROM (`+formatChainQuery("$1::text")+`)`, afterID).Scan(&count)
	if count > MaxPredecessorCount {
		return fmt.Errorf("%w: %d open proposals would precede it, and the limit is %d", ErrInvalidPredecessor, count, MaxPredecessorCount)
	}
	return err
}
