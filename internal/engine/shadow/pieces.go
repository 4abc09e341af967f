package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// piece is the part of a relation that one unit has: a fragment, or else a state of the table's own rows.
// A relation, as a statement or a query sees it, is the union of its pieces.
type piece struct {
	table    *table
	fragment *fragment
	// relation is relationWork, relationOld or relationNew, unless fragment is set.
	relation string
}

// listPieces returns the pieces of read that exist before the current statement.
func (p *planner) listPieces(read *relational.Read) ([]piece, error) {
	if read.Kind == relational.InputTemporary {
		local := p.locals[read.OID]
		if local == nil {
			return nil, unsupported.New("Store that query's result in a temporary table first.", "it reads an aggregate or a LIMIT in several subqueries")
		}
		return p.listTablePieces(local, "")
	}
	t, err := p.resolveTable(read.OID, read.Name)
	switch {
	case err != nil:
		return nil, err
	case read.ExcludesChildren():
		return nil, unsupported.New("Remove ONLY.", "it uses ONLY for %s", read.Name)
	case read.Kind == relational.InputTable:
		return p.listTablePieces(t, relationWork)
	case read.Kind == relational.InputOldImage && t.isModified():
		return []piece{{table: t, relation: relationOld}}, nil
	case read.Kind == relational.InputOldImage:
		return nil, nil
	case t.writes.Updates:
		return p.listTablePieces(t, relationNew)
	}
	return p.listTablePieces(t, "")
}

// listTablePieces returns t's fragments, after its own rows in relation unless that is empty.
func (p *planner) listTablePieces(t *table, relation string) ([]piece, error) {
	var pieces []piece
	if relation != "" {
		pieces = append(pieces, piece{table: t, relation: relation})
	}
	for _, added := range t.fragments {
		isEarlier := added.firstPosition < p.getPosition()
		if isEarlier || t.isIntermediate {
			pieces = append(pieces, piece{table: t, fragment: added})
		}
		if isEarlier && !t.isIntermediate && added.lastPosition == p.getPosition() {
			return nil, newRereadRestriction(t)
		}
	}
	return pieces, nil
}

func newRereadRestriction(t *table) error {
	return unsupported.New("Write separate statements.", "it both writes and reads %s, which an earlier statement has written too", t.QualifiedName)
}

// resolveTable returns the permanent table with the given OID. It is not in p.tables unless it was inspected.
func (p *planner) resolveTable(oid uint32, name string) (*table, error) {
	root := p.program.Catalog.GetTable(oid)
	switch {
	case p.findTable(oid) != nil:
		return p.findTable(oid), nil
	case root == nil || (root.Kind != catalog.KindOrdinary && root.Kind != catalog.KindPartitioned):
		return nil, unsupported.New("Name the underlying tables.", "%s is a view, or a foreign or system table", name)
	case root.HasRowSecurity:
		return nil, unsupported.New(unsupported.UseRanges, "table %s has row security", root.QualifiedName)
	case root.OID != root.RootOID:
		return nil, unsupported.New("Name the partitioned table, with a condition on its partition key.", "it names the partition %s", root.QualifiedName)
	case root.Kind == catalog.KindOrdinary && len(root.ChildOIDs) > 0:
		return nil, unsupported.New("Use declarative partitioning.", "table %s is part of an inheritance tree", root.QualifiedName)
	}
	return &table{Table: root}, nil
}

// isLive reports whether the live table has the piece's rows, as far as columns show, before the statement at position.
func (c piece) isLive(position int, columns []string) bool {
	return c.relation == relationWork && !slices.ContainsFunc(c.table.ownWrites, func(write ownWrite) bool {
		return write.position < position && (write.deletes || c.table.includesColumn(write.columns, columns))
	})
}

// getOwner returns nil for the own rows of a table that has no unit yet.
func (c piece) getOwner() *unit {
	if c.fragment != nil {
		return c.fragment.owner
	}
	return c.table.unit
}

// findLiveColumn returns the column of the owner's live row that the piece's column name equals, or "".
func (c piece) findLiveColumn(name string) string {
	switch {
	case c.fragment != nil:
		return c.fragment.liveColumns[name]
	case c.relation != relationOld && slices.ContainsFunc(c.table.ownWrites, func(write ownWrite) bool { return c.table.includesColumn(write.columns, []string{name}) }):
		return ""
	}
	return name
}

// listOriginKey returns the columns of the piece that hold its owner's key, or nil.
func (c piece) listOriginKey() []string {
	if c.fragment == nil {
		return c.table.Key
	}
	return c.fragment.listOriginKey()
}

// formatRows returns a FROM item for the piece's rows in a batch, with originColumn.
func (c piece) formatRows(w workspace) string {
	switch {
	case c.fragment != nil && w.isMirror:
		return fmt.Sprintf(`(SELECT *, ctid, tableoid FROM %s WHERE %s = %s)`, c.fragment.getName(w), originColumn, c.fragment.owner.table.formatMirroredOrigin())
	case c.fragment != nil:
		return c.fragment.getName(w)
	}
	return c.formatOwnRows(w, "*")
}

// formatOwnRows is formatRows for a piece without a fragment. values is a select list over its rows t.
func (c piece) formatOwnRows(w workspace, values string) string {
	if w.isMirror {
		return w.expand(c.table, `(SELECT %s, {t.origin} AS %s FROM {work} t WHERE %s)`, values, originColumn, c.table.formatMirrorFilter("t"))
	}
	return w.expand(c.table, `(SELECT %s, {t.origin} AS %s FROM {`+c.relation+`} t)`, values, originColumn)
}

// stagePiece makes the workspace of the piece's owner have columns of its rows, and returns that owner.
func (p *planner) stagePiece(ctx context.Context, staged piece, columns []string, isTarget bool) (*unit, error) {
	t := staged.table
	if staged.fragment != nil {
		return staged.fragment.owner, nil
	}
	if !isTarget && p.isBeingWritten(staged) {
		return nil, newRereadRestriction(t)
	}
	if staged.relation == relationOld {
		t.oldColumns = addDistinct(t.oldColumns, columns...)
	}
	t.needsAllLeaves = t.needsAllLeaves || (staged.relation == relationWork && !isTarget)
	err := p.addTable(ctx, t)
	if err == nil {
		err = t.requireKey()
	}
	return p.getTableUnit(t), err
}

// export returns a derived table with columns of the piece's rows.
func (p *planner) export(ctx context.Context, exported piece, columns, searchedColumns []string) (*derivedTable, error) {
	owner, err := p.stagePiece(ctx, exported, columns, false)
	if err != nil {
		return nil, err
	}
	for _, earlier := range owner.listDerivedTables() {
		isCurrent := earlier.position == p.getPosition() || (exported.fragment != nil && earlier.position > exported.fragment.lastPosition)
		if earlier.piece == exported && isCurrent && slices.Equal(earlier.columns, columns) {
			earlier.searchedColumns = addDistinct(earlier.searchedColumns, searchedColumns...)
			return earlier, nil
		}
	}
	return p.addDerived(kindExport, &derivedTable{
		owner: owner, columns: columns, searchedColumns: searchedColumns, piece: exported, position: p.getPosition(),
		formatRows: func(w workspace) string { return `SELECT * FROM ` + exported.formatRows(w) + ` t` },
	}), nil
}

// externalRows is a relation as a unit reads it outside its own workspace.
type externalRows struct {
	// table is nil for a cut.
	table *table
	// isLive is true if the relation has the rows of the live table.
	isLive  bool
	derived []*derivedTable
	columns []string
}

// readExternally makes columns of pieces, which belong to t, readable for reader.
func (p *planner) readExternally(ctx context.Context, reader *unit, t *table, pieces []piece, columns, searchedColumns []string) (externalRows, error) {
	rows := externalRows{table: t, columns: columns}
	for _, next := range pieces {
		if next.isLive(p.getPosition(), columns) {
			rows.isLive = true
			continue
		}
		derived, err := p.export(ctx, next, columns, searchedColumns)
		if err != nil {
			return rows, err
		}
		rows.derived = append(rows.derived, derived)
	}
	return rows, p.addInputs(reader, rows.derived)
}

func (p *planner) addInputs(reader *unit, inputs []*derivedTable) error {
	for _, derived := range inputs {
		err := reader.addInput(derived.owner)
		if err != nil {
			return err
		}
	}
	return nil
}

// format returns a FROM item.
func (r externalRows) format(w workspace) string {
	var names []string
	if r.isLive {
		names = append(names, r.table.QualifiedName)
	}
	for _, derived := range r.derived {
		names = append(names, derived.getReadName(w))
	}
	switch len(names) {
	case 0:
		return r.table.formatNoRows()
	case 1:
		return names[0]
	}
	query := `SELECT ` + joinColumns("", r.columns) + ` FROM `
	return "(" + query + strings.Join(names, " UNION ALL "+query) + ")"
}

// findAnchorRows returns a FROM item with columns and originColumn for all rows of anchor, and perhaps others.
func (p *planner) findAnchorRows(ctx context.Context, anchor piece, columns []string) (formatter, error) {
	values := []string{}
	for _, name := range columns {
		if anchor.findLiveColumn(name) != "" {
			values = append(values, syntax.QuoteIdentifier(anchor.findLiveColumn(name))+" AS "+syntax.QuoteIdentifier(name))
		}
	}
	if len(values) == len(columns) {
		return func(w workspace) string {
			return w.expand(anchor.getOwner().table, `(SELECT %s, {t.origin} AS %s FROM {table} t)`, strings.Join(values, ", "), originColumn)
		}, nil
	}
	isFinal := anchor.fragment != nil || p.step.Kind != execution.StepStatement
	if isFinal && !anchor.table.isLocal && !slices.ContainsFunc(columns, func(name string) bool { return anchor.table.facts.Columns[name].IsVirtual }) {
		return anchor.formatStagedRows, nil
	}
	derived, err := p.export(ctx, anchor, columns, columns)
	return func(w workspace) string { return derived.getRowsName(w) }, err
}

// formatStagedRows returns a FROM item for the final rows of the piece, with originColumn.
func (c piece) formatStagedRows(w workspace) string {
	switch {
	case c.fragment == nil:
		return w.expand(c.table, `(SELECT *, {t.origin} AS %s FROM {copy} t WHERE pgland_marker IS DISTINCT FROM 0)`, originColumn)
	case c.fragment.stored != nil:
		return c.fragment.stored.getRowsName(w)
	}
	return w.expand(c.table, `(SELECT *, (SELECT %s FROM %s s WHERE {s=t}) FROM {copy} t)`, originColumn, c.fragment.getOriginsName(w))
}
