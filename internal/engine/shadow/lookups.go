package shadow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
)

// lookup is a read, of a live table or of a derived one, on which the results of a unit's keys depend.
type lookup struct {
	root    *catalog.Table
	derived *derivedTable
	// readColumns are those whose update matters.
	readColumns []string
	// loggedColumns are those that formatKeys needs.
	loggedColumns []string
	// formatKeys returns a query for the keys, as text, that the row versions in changes, a FROM item, can affect.
	formatKeys func(w workspace, changes string) string
	// isTotal is true if a row of that query instead means that any key can be affected.
	isTotal bool
	// joinColumns are those by which a statement finds the rows. It is nil for a query.
	joinColumns []string
}

// addExternalReads gives placed the reads that are not among anchors.
func (p *planner) addExternalReads(ctx context.Context, placed *placement, traits routine.Traits, anchors map[*relational.Read]piece) error {
	err := placed.CheckSQLSize()
	if err != nil {
		return err
	}
	placed.now = p.now
	placed.mayGenerate = placed.mayGenerate || traits.GeneratesValues
	for _, read := range placed.ListReads() {
		if placed.sources[read] != nil {
			continue
		}
		rows, err := p.resolveExternalRead(ctx, placed, read)
		if err != nil {
			return err
		}
		placed.sources[read] = rows.format
		placed.inputs = append(placed.inputs, rows.derived...)
		placed.mayGenerate = placed.mayGenerate || (rows.table != nil && slices.ContainsFunc(rows.columns, rows.table.mayBeGenerated))
		for _, route := range placed.ListRoutes(read) {
			added, err := p.newLookup(ctx, placed, route, anchors[route.Anchor])
			if err != nil {
				return err
			}
			if p.step.Kind == execution.StepStatement {
				added.joinColumns = append([]string{}, placed.ListSearchedColumns(read)...)
			}
			placed.owner.addLookups(rows, added)
		}
	}
	return p.addFunctionLookups(ctx, placed.owner, traits.TableNames)
}

func (p *planner) resolveExternalRead(ctx context.Context, placed *placement, read *relational.Read) (externalRows, error) {
	if p.cuts[read.Input] != nil {
		return externalRows{derived: p.cuts[read.Input], columns: read.ListColumns()}, p.addInputs(placed.owner, p.cuts[read.Input])
	}
	pieces, err := p.listPieces(read)
	if err != nil {
		return externalRows{}, err
	}
	t := p.locals[read.OID]
	if t == nil {
		t, _ = p.resolveTable(read.OID, read.Name) // listPieces has resolved it.
	}
	return p.readExternally(ctx, placed.owner, t, pieces, read.ListColumns(), placed.ListSearchedColumns(read))
}

func (p *planner) newLookup(ctx context.Context, placed *placement, route relational.Route, anchor piece) (lookup, error) {
	formatAnchorRows := func(workspace) string { return "" }
	var err error
	if route.Anchor != nil {
		formatAnchorRows, err = p.findAnchorRows(ctx, anchor, route.ListAnchorColumns())
	}
	return lookup{loggedColumns: route.ListChangeColumns(), isTotal: route.IsTotal(), formatKeys: func(w workspace, changes string) string {
		for read, format := range placed.sources {
			read.Source = format(w)
		}
		return route.FormatKeys(p.now, changes, formatAnchorRows(w))
	}}, err
}

// addLookups adds a copy of template for each table in rows.
func (u *unit) addLookups(rows externalRows, template lookup) {
	template.readColumns = rows.columns
	template.isTotal = u.isConstant || (template.isTotal && !u.hasOneKey())
	for _, derived := range rows.derived {
		added := template
		added.derived = derived
		u.lookups = append(u.lookups, added)
	}
	if rows.isLive {
		template.root = rows.table.Table
		u.lookups = append(u.lookups, template)
	}
}

// addFunctionLookups makes every key of reader depend on each table that has one of tableNames. A
// function reads the live table, and resolves its name only when it runs.
func (p *planner) addFunctionLookups(ctx context.Context, reader *unit, tableNames []string) error {
	tables, err := p.listFunctionTables(ctx, tableNames)
	for _, t := range tables {
		reader.addLookups(externalRows{table: t, isLive: true, columns: t.ListColumnNames()}, lookup{isTotal: true, formatKeys: formatAnyKey})
	}
	return err
}

// formatAnyKey is the formatKeys of a lookup for which each change can affect any key.
func formatAnyKey(_ workspace, changes string) string {
	return `SELECT '()'::text FROM ` + changes + ` c`
}

// listFunctionTables also records that the tables must be unchanged until the end of the current statement.
func (p *planner) listFunctionTables(ctx context.Context, tableNames []string) ([]*table, error) {
	if len(tableNames) == 0 {
		return nil, nil
	}
	rows, _ := p.connection.Query(ctx, `SELECT oid, oid::regclass::text FROM pg_catalog.pg_class
		WHERE relname = ANY ($1::text[]::name[]) AND NOT starts_with(ltrim(relnamespace::regnamespace::text, '"'), 'pgland') ORDER BY 1`, tableNames)
	var tables []*table
	var oid uint32
	var name string
	_, err := pgx.ForEachRow(rows, []any{&oid, &name}, func() error {
		t, err := p.resolveTable(oid, name)
		if err != nil {
			return fmt.Errorf("it calls a function that reads a table, and %w", err)
		}
		tables = append(tables, t)
		p.functionTableOIDs = append(p.functionTableOIDs, oid)
		return nil
	})
	return tables, err
}

// checkFunctionTables follows each statement and query.
func (p *planner) checkFunctionTables() error {
	for _, oid := range p.functionTableOIDs {
		t := p.findTable(oid)
		if t != nil && t.isWritten() {
			return unsupported.New(unsupported.UseBuiltIns, "a function or a trigger reads %s, which the proposal has changed", t.QualifiedName)
		}
	}
	p.functionTableOIDs = nil
	return nil
}

func (p *planner) checkLoggedTables(ctx context.Context) error {
	var unreadable string
	err := p.connection.QueryRow(ctx, `SELECT coalesce(min(oid::regclass::text), '') FROM pg_catalog.pg_class
		WHERE oid = ANY ($1::oid[]) AND (relrowsecurity OR NOT has_table_privilege(oid, 'SELECT') OR (relkind = 'r' AND relhassubclass))`,
		slices.Collect(maps.Keys(p.listLogs()))).Scan(&unreadable)
	if unreadable != "" {
		return unsupported.New(unsupported.UseRanges, "it depends on %s, which has row security or inheritance, or which the role cannot read", unreadable)
	}
	return err
}

// changeLog says what the log of one root table records.
type changeLog struct {
	leaves        []*catalog.Table
	loggedColumns []string
	// An entry says which of watchedColumns an update has changed.
	watchedColumns []string
	// hasAllUpdates is false if an update that changes none of them is left out.
	hasAllUpdates bool
}

// listLogs returns the logs that the plan needs, by the OID of their root table.
func (p *plan) listLogs() map[uint32]*changeLog {
	logs := map[uint32]*changeLog{}
	for _, t := range p.tables {
		if t.unit != nil {
			logs[t.OID] = &changeLog{leaves: t.leaves, loggedColumns: slices.Clone(t.Key), watchedColumns: []string{}, hasAllUpdates: true}
		}
	}
	for _, read := range p.listLiveLookups() {
		if logs[read.root.OID] == nil {
			logs[read.root.OID] = &changeLog{loggedColumns: []string{}, watchedColumns: []string{}}
		}
		log := logs[read.root.OID]
		log.leaves = p.program.Catalog.ListLeaves(read.root.OID)
		log.loggedColumns = addDistinct(log.loggedColumns, read.loggedColumns...)
		log.watchedColumns = addDistinct(log.watchedColumns, read.listWatchedColumns()...)
	}
	return logs
}

func (p *plan) listLiveLookups() []lookup {
	var lookups []lookup
	for _, reader := range p.units {
		lookups = append(lookups, reader.lookups...)
	}
	return slices.DeleteFunc(lookups, func(read lookup) bool { return read.root == nil })
}

func (l lookup) listWatchedColumns() []string {
	// A trigger sees no value for a virtual generated column.
	if slices.ContainsFunc(l.readColumns, func(name string) bool { return l.root.Columns[l.root.FindColumn(name)].IsGenerated }) {
		return l.root.ListColumnNames()
	}
	return l.readColumns
}

// selectUnseen returns a FROM item for the rows of log that meet condition, from transactions that snapshot $1 does not see.
func selectUnseen(log, condition string) string {
	return fmt.Sprintf(`(SELECT * FROM %s WHERE (%s) AND pgland_transaction_id >= (SELECT pg_snapshot_xmax($1::text::pg_snapshot))
		UNION ALL SELECT * FROM %[1]s WHERE (%[2]s) AND pgland_transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip($1::text::pg_snapshot))))`, log, condition)
}

// selectUnseenChanges is selectUnseen for the changes that matter to l.
func (l lookup) selectUnseenChanges(w workspace, logs map[uint32]*changeLog) string {
	if l.derived != nil {
		return selectUnseen(l.derived.getChangesName(w), "true")
	}
	conditions := []string{"pgland_changed IS NULL"}
	for _, name := range l.listWatchedColumns() {
		conditions = append(conditions, fmt.Sprintf("pgland_changed[%d]", slices.Index(logs[l.root.OID].watchedColumns, name)+1))
	}
	return selectUnseen(getObjectName("log", w.jobID, l.root.OID), strings.Join(conditions, " OR "))
}
