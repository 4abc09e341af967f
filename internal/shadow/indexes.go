package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/catalog"
)

const (
	createIndexSQL     = `SELECT pgland_shadow.create_index($1, $2::oid, $3)`
	replicaIdentitySQL = `SELECT pgland_shadow.set_replica_identity($1, $2::oid, $3)`
	// maxBuiltRows is the size of a leaf up to which its indexes are built from the
	// staged rows. That is much cheaper than filling them row by row, but holds a
	// snapshot for a few seconds at this size, which slows a hot row.
	maxBuiltRows   = 20_000_000
	vacuumInterval = time.Second
)

type indexFacts struct {
	OID      uint32 `json:"oid"`
	IsUnique bool   `json:"is_unique"`
}

// canConflict reports whether staging a row can violate a unique index. Only the key
// of a table that gets no new rows is unique by construction.
func (p *plan) canConflict() bool {
	for _, t := range p.tables {
		for _, leaf := range t.leaves {
			indexes := slices.DeleteFunc(slices.Clone(t.facts.Leaves[leaf.OID].Indexes), func(index indexFacts) bool { return !index.IsUnique })
			if t.source != nil || (t.isSwapped() && len(indexes) > 1) {
				return true
			}
		}
	}
	return false
}

// listIndexes returns the indexes of leaf that staging fills, and those that are built
// afterwards. A conflict is resolved by key, so it needs every unique index.
func (p *plan) listIndexes(t *table, leaf *catalog.Table) (filled, built []uint32) {
	facts := t.facts.Leaves[leaf.OID]
	for _, index := range facts.Indexes {
		if facts.RowCount > maxBuiltRows || (index.IsUnique && p.canConflict()) {
			filled = append(filled, index.OID)
		} else {
			built = append(built, index.OID)
		}
	}
	return filled, built
}

// buildIndexes creates the remaining indexes, with as many processes as staging had.
func (j *job) buildIndexes(ctx context.Context, limiter pacer) error {
	var indexOIDs []uint32
	for _, t := range j.tables {
		for _, leaf := range t.leaves {
			if _, built := j.listIndexes(t, leaf); t.isSwapped() {
				indexOIDs = append(indexOIDs, built...)
			}
		}
	}
	sessionCount := max(min(len(indexOIDs), len(j.workers)/2), 1)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(sessionCount)
	for _, oid := range indexOIDs {
		group.Go(func() error {
			if err := limiter.wait(groupContext, 0, 0); err != nil {
				return err
			}
			return j.executeInNewSession(groupContext, createIndexSQL, j.id, oid, len(j.workers)/sessionCount-1)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("build the indexes: %w", err)
	}
	for _, t := range j.tables {
		for _, leaf := range t.leaves {
			if !t.isSwapped() {
				continue
			}
			if _, err := j.control.Exec(ctx, replicaIdentitySQL, j.id, leaf.OID, t.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *job) executeInNewSession(ctx context.Context, sql string, arguments ...any) error {
	session, err := j.stager.openControl(ctx)
	if err != nil {
		return err
	}
	_, err = session.Exec(ctx, sql, arguments...)
	return errors.Join(err, session.Close(ctx))
}

// vacuumUntil sets hint bits, the visibility map and BRIN summaries, which customers
// would otherwise pay for after the swap. Vacuum holds back no snapshot. It follows
// staging closely, while the pages are cached, and runs once more after isStaged closes.
func (j *job) vacuumUntil(ctx context.Context, isStaged <-chan struct{}) error {
	for cleanup := "off"; cleanup == "off"; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-isStaged:
			cleanup = "auto"
		case <-time.After(vacuumInterval):
		}
		for _, oid := range j.listSwappedOIDs() {
			sql := fmt.Sprintf(`VACUUM (PARALLEL 0, TRUNCATE off, INDEX_CLEANUP %s, SKIP_DATABASE_STATS) %s`, cleanup, getObjectName("copy", j.id, oid))
			if _, err := j.control.Exec(ctx, sql); err != nil {
				return err
			}
		}
	}
	return nil
}
