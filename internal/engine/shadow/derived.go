package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// derivedTable keeps the rows that a step returns for each key of its unit, so that later units can
// read them. Its table of changes gets each row that a repair adds or removes, and is its log.
type derivedTable struct {
	number int
	owner  *unit
	// formatRows returns a query for columns and originColumn.
	formatRows formatter
	columns    []string
	// searchedColumns have indexes.
	searchedColumns []string
	// totals is set if the rows are the addends of an aggregate. Its changes then also have the sums
	// of the ranges, so that they add up to the aggregate's result, and readers read them instead.
	totals *relational.Cut
	// piece and position identify the rows of an export.
	piece    piece
	position int
}

// addDerived adds a step of the given kind that fills derived.
func (p *planner) addDerived(kind stepKind, derived *derivedTable) *derivedTable {
	derived.number = p.takeNumber()
	p.addStep(derived.owner, stagedStep{kind: kind, derived: derived, format: func(w workspace) string { return derived.formatStore(w, kind) }})
	return derived
}

func (d *derivedTable) getRowsName(w workspace) string    { return w.getJobName("rows", d.number) }
func (d *derivedTable) getChangesName(w workspace) string { return w.getJobName("changes", d.number) }

// The ranges store addends in blocks, because a row for each would double the time of staging. A block
// has the keys whose text differs only at the end. Blocks never change. Once a key is in rows, its addends in a block are obsolete.
func formatBlockName(origin string) string { return `pg_catalog.left(` + origin + `, -3)` }

func (d *derivedTable) getBlocksName(w workspace) string { return w.getJobName("blocks", d.number) }

func (d *derivedTable) formatBlocks(rows string) string {
	values := []string{formatBlockName(originColumn) + " AS pgland_block"}
	for _, name := range append(slices.Clip(d.columns), originColumn) {
		values = append(values, fmt.Sprintf(`pg_catalog.array_agg(%s) AS %[1]s`, syntax.QuoteIdentifier(name)))
	}
	const maxBlockRows = 1000
	return fmt.Sprintf(`SELECT %s FROM (SELECT *, row_number() OVER () AS pgland_number FROM %s q) q GROUP BY 1, pgland_number / %d`, strings.Join(values, ", "), rows, maxBlockRows)
}

// getReadName returns the table that other units read.
func (d *derivedTable) getReadName(w workspace) string {
	if d.totals != nil {
		return d.getChangesName(w)
	}
	return d.getRowsName(w)
}

func (d *derivedTable) formatColumns() string {
	return joinColumns("", append(slices.Clip(d.columns), originColumn))
}

// listJobTables describes the two tables.
func (d *derivedTable) listJobTables(w workspace) []jobTable {
	rows := jobTable{kind: "rows", number: d.number, query: fmt.Sprintf(`SELECT %s FROM (%s) q`, d.formatColumns(), d.formatRows(w))}
	changes := jobTable{kind: "changes", number: d.number, query: `SELECT NULL::xid8 AS pgland_transaction_id, 0 AS pgland_sign, * FROM (` + rows.query + `) q`}
	if d.totals != nil {
		changes.query = d.formatSums(`NULL::xid8`, "("+changes.query+")")
	}
	if !w.isComparison() {
		rows.indexes = [][]string{{originColumn}}
		changes.indexes = [][]string{{"pgland_transaction_id"}}
	}
	rows.indexes = slices.AppendSeq(rows.indexes, slices.Chunk(d.searchedColumns, 1))
	if d.totals != nil && len(d.totals.GroupColumns) > 0 {
		changes.indexes = append(changes.indexes, d.totals.GroupColumns)
	}
	if d.totals == nil || w.isComparison() {
		return []jobTable{rows, changes}
	}
	blocks := jobTable{"blocks", d.number, d.formatBlocks("(" + rows.query + ")"), [][]string{{"pgland_block"}}}
	rows.query = d.formatAddendRows(`(SELECT true AS pgland_is_addend, * FROM (` + rows.query + `) q)`)
	return []jobTable{rows, changes, blocks}
}

// formatStore returns the statement that replaces the rows of a batch's keys. For an effect it returns them.
func (d *derivedTable) formatStore(w workspace, kind stepKind) string {
	columns := d.formatColumns()
	added := fmt.Sprintf(`SELECT %s FROM (%s) q`, columns, d.formatRows(w))
	var blocks string
	switch {
	case w.isComparison() && (kind == kindEffect || d.totals != nil):
	case d.totals != nil && w.isRange:
		blocks = fmt.Sprintf(`, pgland_blocks AS (INSERT INTO %s %s)`, d.getBlocksName(w), d.formatBlocks("pgland_added"))
	case d.totals != nil:
		return d.formatAddendRepair(w, added)
	case w.isRange && kind == kindExport:
		return fmt.Sprintf(`INSERT INTO %s %s`, d.getRowsName(w), added)
	default:
		added = fmt.Sprintf(`INSERT INTO %s %s RETURNING *`, d.getRowsName(w), added)
	}
	prefix := `WITH pgland_added AS (` + added + `)` + blocks
	changes := `SELECT 1 AS pgland_sign, * FROM pgland_added`
	// No repair reads the changes of transaction 0.
	transaction := `'0'::xid8`
	if !w.isRange {
		prefix += `, pgland_removed AS (` + d.owner.formatRemoval(w, d.getRowsName(w)) + ` RETURNING *)`
		changes += ` UNION ALL SELECT -1, * FROM pgland_removed`
		transaction = `pg_current_xact_id()`
	}
	switch {
	case kind == kindEffect:
		return prefix + ` TABLE pgland_added`
	case d.totals != nil:
		return fmt.Sprintf(`%s INSERT INTO %s %s`, prefix, d.getChangesName(w), d.formatSums(transaction, "("+changes+")"))
	}
	return fmt.Sprintf(`%s INSERT INTO %s SELECT %s, pgland_sign, %s
		FROM (SELECT *, sum(pgland_sign) OVER (PARTITION BY ROW(%s)::text COLLATE "C") AS pgland_difference FROM (%s) c) c WHERE pgland_difference <> 0`,
		prefix, d.getChangesName(w), transaction, columns, joinColumns("", d.columns), changes)
}

// formatSums returns a query that adds up changes, a FROM item, to rows of the table of changes.
func (d *derivedTable) formatSums(transaction, changes string) string {
	classes := joinColumns("", d.totals.ClassColumns)
	values := []string{transaction + " AS pgland_transaction_id", "1 AS pgland_sign"}
	for _, name := range d.totals.ClassColumns {
		values = append(values, syntax.QuoteIdentifier(name))
	}
	var conditions []string
	for _, name := range d.totals.SumColumns {
		sum := fmt.Sprintf(`coalesce(sum(%s) FILTER (WHERE pgland_sign > 0), 0) - coalesce(sum(%[1]s) FILTER (WHERE pgland_sign < 0), 0)`, syntax.QuoteIdentifier(name))
		values = append(values, sum+" AS "+syntax.QuoteIdentifier(name))
		conditions = append(conditions, sum+` <> 0`)
	}
	return fmt.Sprintf(`SELECT %s FROM %s c GROUP BY (%s) HAVING %s`, strings.Join(values, ", "), changes, classes, strings.Join(conditions, " OR "))
}

// listCompletions returns the statements that follow the last range of the owner.
func (d *derivedTable) listCompletions(w workspace) []string {
	// Each batch has added a row for each of its groups. Merging those pays only if there are few groups.
	const maxMergedRows = 200_000
	name := d.getReadName(w)
	if d.totals == nil {
		return []string{`ANALYZE ` + name}
	}
	return []string{
		fmt.Sprintf(`WITH merged AS (DELETE FROM %s WHERE NOT EXISTS (SELECT FROM %[1]s OFFSET %d) RETURNING *) INSERT INTO %[1]s %[3]s`,
			name, maxMergedRows, d.formatSums(`'0'::xid8`, "merged")),
		`ANALYZE ` + name,
	}
}
