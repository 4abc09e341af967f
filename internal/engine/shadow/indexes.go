package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	createIndexSQL = `SELECT pgland_shadow.create_index($1, $2::oid, $3, $4)`
	completeKeySQL = `SELECT pgland_shadow.complete_key($1, $2::oid)`
	// maxBuiltRows is the size of a leaf up to which its indexes are built from the
	// staged rows. That is much cheaper than filling them row by row, but holds a
	// snapshot for a few seconds at this size, which slows a hot row.
	maxBuiltRows = 20_000_000
	// maxHotBuiltRows replaces it beside a hot row. Such a build takes about a second.
	maxHotBuiltRows = 2_000_000
	vacuumInterval  = time.Second
)

// indexFacts describes an index that PostgreSQL maintains, of a table or one of its partitions.
type indexFacts struct {
	OID          uint32 `json:"oid"`
	Name         string `json:"name"`
	TableOID     uint32 `json:"table_oid"`
	IsKey        bool   `json:"is_key"`
	IsUnique     bool   `json:"is_unique"`
	IsExclusion  bool   `json:"is_exclusion"`
	IsDeferrable bool   `json:"is_deferrable"`
	// NeedsRows is true if the quality of the index depends on the rows that exist when it is created, as for IVFFlat's centroids.
	NeedsRows bool `json:"needs_rows"`
	// IsInherited is true for a partition of another index.
	IsInherited bool   `json:"is_inherited"`
	Predicate   string `json:"predicate"`
	// Expressions is the comma-separated list of the index's expressions, or "".
	Expressions string `json:"expressions"`
	// Columns are those that decide whether two rows conflict.
	Columns []string `json:"columns"`
	// Entries is empty unless the index is the root's, is unique, treats NULLs as distinct, and has the default operators.
	Entries []indexEntry `json:"entries"`
}

// indexEntry is a column or an expression of an index.
type indexEntry struct {
	Expression     string `json:"expression"`
	OperatorSchema string `json:"operator_schema"`
}

func (e indexEntry) formatComparison(left, operator, right string) string {
	return left + " OPERATOR(" + e.OperatorSchema + "." + operator + ") " + right
}

// enforcesIndex reports whether the copy's counterpart of an index is unique. Where the change
// cannot cause a duplicate, only an outdated staged row or an unfinished transaction could.
func (t *table) enforcesIndex(oid uint32) bool {
	return slices.ContainsFunc(t.facts.Indexes, func(index indexFacts) bool { return index.OID == oid && (index.IsKey || t.canViolate(index)) })
}

func (t *table) canViolate(index indexFacts) bool {
	return index.IsUnique && (len(t.fragments) > 0 || t.isAssigned(index.Columns...))
}

// hasDeferrableIndex is true if t can already have duplicates, from a session that fires no triggers.
func (t *table) hasDeferrableIndex() bool {
	return slices.ContainsFunc(t.facts.Indexes, func(index indexFacts) bool { return index.IsDeferrable })
}

// canConflict reports whether staging a row can violate a unique index.
func (t *table) canConflict() bool { return slices.ContainsFunc(t.facts.Indexes, t.canViolate) }

func (p *plan) canConflict() bool { return slices.ContainsFunc(p.tables, (*table).canConflict) }

// canHaveStaleConflict reports whether that can also be because another staged row is outdated.
func (t *table) canHaveStaleConflict() bool {
	return slices.ContainsFunc(t.facts.Indexes, func(index indexFacts) bool {
		return t.canViolate(index) && (t.isAssigned(index.Columns...) || !slices.ContainsFunc(index.Columns, t.isAlwaysGenerated))
	})
}

func (x indexFacts) formatEntries() string {
	var expressions []string
	for _, entry := range x.Entries {
		expressions = append(expressions, entry.Expression)
	}
	return strings.Join(expressions, ", ")
}

// formatHasEntry returns the condition that a row can conflict with another.
func (x indexFacts) formatHasEntry() string {
	return fmt.Sprintf(`(%s) AND pg_catalog.num_nulls(%s) OPERATOR(pg_catalog.=) 0`, x.Predicate, x.formatEntries())
}

// listIndexes returns the indexes of t's leaves that staging fills, and those that are built
// afterwards. A conflict is resolved by key, so it needs every unique index.
func (t *table) listIndexes(state *progress) (filledOIDs, builtOIDs []uint32) {
	maxRowCount := int64(maxBuiltRows)
	if state.isLongCopy {
		maxRowCount = -1
	} else if state.hasHotRow {
		maxRowCount = maxHotBuiltRows
	}
	for _, index := range t.facts.Indexes {
		switch {
		case !slices.ContainsFunc(t.leaves, func(leaf *catalog.Table) bool { return leaf.OID == index.TableOID }):
		case (t.facts.Leaves[index.TableOID].RowCount > maxRowCount && !index.NeedsRows) || (t.canHaveStaleConflict() && t.enforcesIndex(index.OID)):
			filledOIDs = append(filledOIDs, index.OID)
		default:
			builtOIDs = append(builtOIDs, index.OID)
		}
	}
	return filledOIDs, builtOIDs
}

func (j *job) fillsKeyIndex(t *table) bool { return j.progress.isLongCopy || t.canHaveStaleConflict() }

// buildIndexes creates the remaining indexes, one at a time.
func (j *job) buildIndexes(ctx context.Context, limiter *throttle) error {
	limiter.setPhase("building the indexes")
	failpoint.Inject("shadow_before_index_build")
	keys := &pgx.Batch{}
	for _, t := range j.listSwappedTables() {
		_, builtOIDs := t.listIndexes(&j.progress)
		for _, oid := range builtOIDs {
			err := limiter.wait(ctx, 0, 0)
			if err != nil {
				return err
			}
			_, err = j.control.Exec(ctx, createIndexSQL, j.id, oid, t.enforcesIndex(oid), limiter.countBuildProcesses()-1)
			if err != nil {
				return fmt.Errorf("build the indexes: %w", err)
			}
		}
		if !j.fillsKeyIndex(t) {
			keys.Queue(completeKeySQL, j.id, t.getKeyIndex().OID)
		}
	}
	return j.control.SendBatch(ctx, keys).Close()
}

// vacuumUntil sets hint bits, the visibility map and BRIN summaries, which customers
// would otherwise pay for after the swap. Vacuum holds back no snapshot. It follows
// staging closely, while the pages are cached, and runs once more after isStaged closes.
func (j *job) vacuumUntil(ctx context.Context, session *pgx.Conn, isStaged <-chan struct{}) error {
	interval := vacuumInterval
	for cleanup := "off"; cleanup == "off"; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-isStaged:
			cleanup = "auto"
		case <-time.After(interval):
		}
		startedAt := time.Now()
		for _, t := range j.listSwappedTables() {
			sql := fmt.Sprintf(`VACUUM (PARALLEL 0, TRUNCATE off, INDEX_CLEANUP %s, SKIP_DATABASE_STATS) %s`, cleanup, getObjectName("copy", j.id, t.OID))
			if _, err := session.Exec(ctx, sql); err != nil {
				return err
			}
		}
		// Each run reads again the pages in which a repair has left a dead row.
		if j.progress.isLongCopy {
			interval = max(vacuumInterval, 4*time.Since(startedAt))
		}
	}
	return nil
}
