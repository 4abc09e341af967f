package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A swap writes no row change of the live table to the WAL, so logical replication does not carry it. If an
// administrator has declared each publication of the table, the change reaches the subscribers row by row:
//
//  1. At the swap, a subscriber has the old version of each changed row.
//  2. The row's next UPDATE sends all its new values. That is a customer's, or else the one of rewrite.go.
//
// Invariants:
//
//  1. The change neither inserts nor deletes rows of a published table that it swaps.
//  2. No changed value is stored out of line. An UPDATE message omits such a value unless the UPDATE has set it.
//  3. A changed row keeps the entries that it had in unique indexes. The subscriber's entries are thus
//     always a subset of the primary's, so no order of messages conflicts. That includes the replica identity,
//     and so the columns of every row filter.
//  4. The replica identity is not FULL, whose old row in step 2 would differ from the subscriber's.
//  5. No job starts on the table before the last one's rewrite has ended, because a new copy could undo 2.

const (
	// maxInlineValueBytes is the size up to which PostgreSQL never moves a value out of line: 24, less a long header.
	maxInlineValueBytes = 20
	// maxValueOverheadBytes covers a value's header and alignment.
	maxValueOverheadBytes = 12

	describePublicationsSQL = `SELECT coalesce(min(publication_name), ''), coalesce(min(undeclared_name), '')
		FROM unnest($1::oid[]) leaf, pgland_shadow.list_publications(leaf), pgland_shadow.find_publication_restriction(leaf)`
	// describeToastSQL returns the size of the variable-length values up to which no row of the leaves $1 has one out of line,
	// the columns of those values, and the ones among them that PostgreSQL moves out of line last or never.
	describeToastSQL = `WITH leaves AS (SELECT oid, relnatts, reloptions FROM pg_catalog.pg_class WHERE oid = ANY ($1::oid[])),
		  columns AS (SELECT * FROM pg_catalog.pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v')
		SELECT (SELECT min(least(current_setting('block_size')::integer / 4 - 16,
		                         (SELECT option_value::integer FROM pg_options_to_table(reloptions) WHERE option_name = 'toast_tuple_target'))
		                   - 32 - relnatts / 8 - (SELECT sum(greatest(attlen, 0) + $2::integer) FROM columns WHERE attrelid = leaves.oid)) FROM leaves),
		  ARRAY(SELECT DISTINCT attname::text FROM columns WHERE attlen = -1 ORDER BY 1),
		  ARRAY(SELECT DISTINCT attname::text FROM columns WHERE attlen = -1 AND attstorage IN ('m', 'p'))`
	findUnpublishedTableSQL = `SELECT coalesce(min(name), '')
		FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs ON id = job_id, LATERAL (SELECT (pg_identify_object('pg_class'::regclass, table_oid, 0)).identity) t (name)
		WHERE transaction_id IS NOT NULL AND CASE WHEN name = ANY ($1) THEN pgland_shadow.is_published(table_oid) END`
)

// addPublicationGuards establishes invariants 1 to 3 for the swapped table t. pgland_shadow.find_restriction has 4 and the declarations.
func (p *planner) addPublicationGuards(ctx context.Context, t *table) error {
	var publicationName string
	var undeclaredName string
	err := p.connection.QueryRow(ctx, describePublicationsSQL, t.listLeafOIDs()).Scan(&publicationName, &undeclaredName)
	switch {
	case err != nil || publicationName == "":
		return err
	case t.writes.Deletes || len(t.fragments) > 0:
		return unsupported.New(unsupported.UseRanges, "it inserts or deletes rows of %s, and the subscribers of publication %s can receive only updates after a swap",
			t.QualifiedName, publicationName)
	case undeclaredName != "":
		return unsupported.New(
			fmt.Sprintf("If they may receive it row by row, an administrator can run `%s`.", declaration.GradualUpdates.FormatCommand(undeclaredName)),
			"the subscribers of publication %s would not receive the change of %s as one transaction", undeclaredName, t.QualifiedName)
	}
	for _, index := range t.facts.Indexes {
		// addIndexGuards has declined or protected the other unique indexes.
		if len(index.Entries) > 0 && t.isAssigned(index.Columns...) {
			p.addGuardStep(t.unit, t.formatReplacedEntries(index), newDeclination(
				"it replaces a value in the unique index %s, which could conflict on the subscribers of publication %s", index.Name, publicationName))
		}
	}
	var layout toastLayout
	err = p.connection.QueryRow(ctx, describeToastSQL, t.listLeafOIDs(), maxValueOverheadBytes).Scan(&layout.maxInlineBytes, &layout.columns, &layout.inlineColumns)
	if err == nil && len(layout.columns) > 0 {
		p.addGuardStep(t.unit, t.formatLargeChanges(layout), newDeclination(
			"it changes a value of %s that can be stored out of line, which the subscribers of publication %s would not receive", t.QualifiedName, publicationName))
	}
	return err
}

// formatReplacedEntries returns a query for the keys of the rows that had an entry in index, and have changed one of its columns.
func (t *table) formatReplacedEntries(index indexFacts) formatter {
	return func(w workspace) string {
		return w.expand(t, `SELECT {t.origin} FROM {new} t WHERE EXISTS (SELECT FROM {table} s WHERE {s=t} AND %s AND NOT record_image_eq(ROW(%s), ROW(%s)) OFFSET 0)`,
			index.formatHasEntry(), joinColumns("s", index.Columns), joinColumns("t", index.Columns))
	}
}

// toastLayout is the result of describeToastSQL.
type toastLayout struct {
	maxInlineBytes int
	columns        []string
	inlineColumns  []string
}

// formatLargeChanges returns a query for the keys of the rows with a changed value that the copy could store out of line.
//
// PostgreSQL moves the largest value until the row fits. So it moves one only if the row is still too large when no other
// movable value is larger. A compressed value counts as too large, because the mirror can store it with another size.
func (t *table) formatLargeChanges(layout toastLayout) formatter {
	var sizes []string
	var changes []string
	var areMovable []string
	for _, name := range layout.columns {
		column := syntax.QuoteIdentifier(name)
		sizes = append(sizes, fmt.Sprintf(`CASE WHEN pg_catalog.pg_column_compression(t.%s) IS NULL THEN coalesce(pg_catalog.pg_column_size(t.%[1]s), 0)::bigint ELSE 1000000 END`, column))
		changes = append(changes, fmt.Sprintf(`NOT record_image_eq(ROW(s.%s), ROW(t.%[1]s))`, column))
		areMovable = append(areMovable, fmt.Sprint(!slices.Contains(layout.inlineColumns, name)))
	}
	return func(w workspace) string {
		return w.expand(t, `SELECT {t.origin} FROM {new} t WHERE CASE WHEN %s > %d THEN EXISTS (
			SELECT FROM {table} s, unnest(ARRAY[%s], ARRAY[%s]) changed (pgland_size, pgland_is_changed)
			WHERE {s=t} AND pgland_is_changed AND changed.pgland_size > %d AND %[2]d < (
			  SELECT sum(CASE WHEN pgland_is_movable THEN least(other.pgland_size, changed.pgland_size) ELSE other.pgland_size END)
			  FROM unnest(ARRAY[%[3]s], ARRAY[%[6]s]) other (pgland_size, pgland_is_movable)) OFFSET 0) END`,
			strings.Join(sizes, " + "), layout.maxInlineBytes, strings.Join(sizes, ", "), strings.Join(changes, ", "),
			maxInlineValueBytes, strings.Join(areMovable, ", "))
	}
}

// describeUnpublishedSwap returns "" unless invariant 5 keeps a job from starting on one of tableNames.
func (s *Stager) describeUnpublishedSwap(ctx context.Context, tableNames []string) string {
	var tableName string
	err := s.Pool.QueryRow(ctx, findUnpublishedTableSQL, tableNames).Scan(&tableName)
	switch {
	case err != nil:
		return "waiting: " + err.Error()
	case tableName != "":
		return "waiting until the last large change of " + tableName + " has reached its publications"
	}
	return ""
}
