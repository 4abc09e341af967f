package shadow

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// projection is an UPDATE or a DELETE as expressions over one row, which can be applied while the
// workspace is filled. That saves writing each row twice and calling its triggers, which is half of the
// time of staging. The mirror always runs the statement itself.
type projection struct {
	// alias is the name by which the expressions refer to the row.
	alias     string
	condition string
	// isConjunction is true if PostgreSQL can divide condition into several conjuncts.
	isConjunction bool
	// formatParents is nil except for ON DELETE CASCADE. It returns a FROM item for the deleted parent rows, which condition reads.
	formatParents formatter
	// values has the expression for each assigned column.
	values map[string]string
	// returned, which may be nil, receives the expressions in returnedValues.
	returned       *table
	returnedValues []string
}

// newProjection takes a bound statement without joins. It returns nil unless that reads and sets only single columns.
func newProjection(bound *pg.Node, returned *table) (*projection, error) {
	var parts printer
	clauses := getClauses(bound)
	projected := &projection{alias: getAlias(clauses.relation), values: map[string]string{}, returned: returned}
	projected.condition = parts.formatExpression(cmp.Or(bound.GetUpdateStmt().GetWhereClause(), bound.GetDeleteStmt().GetWhereClause()))
	projected.isConjunction = countNodes[*pg.BoolExpr](*clauses.where) > 0
	isSupported := countNodes[*pg.A_Star](bound)+countNodes[*pg.SelectStmt](bound)+countNodes[*pg.RangeFunction](bound) == 0
	for _, node := range bound.GetUpdateStmt().GetTargetList() {
		isSupported = isSupported && len(node.GetResTarget().Indirection) == 0
		projected.values[node.GetResTarget().Name] = parts.formatExpression(node.GetResTarget().Val)
	}
	for _, node := range *clauses.returning {
		// formatFill omits a list that nothing receives, but an expression in it can fail.
		isSupported = isSupported && (returned != nil || node.GetResTarget().Val.GetColumnRef() != nil)
		projected.returnedValues = append(projected.returnedValues, parts.formatExpression(node.GetResTarget().Val))
	}
	if !isSupported {
		return nil, nil
	}
	return projected, parts.err
}

// newCascadeProjection returns nil unless bound is the DELETE that addDeletionRule generates, and the parents' rows have an index.
func (p *planner) newCascadeProjection(placed placedWrite, bound *pg.Node) (*projection, error) {
	statement := bound.GetDeleteStmt()
	for _, read := range placed.ListReads() {
		parents := p.locals[read.OID]
		if statement == nil || parents == nil || parents.deletedFrom == nil || len(placed.ListSearchedColumns(read)) == 0 {
			continue
		}
		var parts printer
		alias := syntax.QuoteIdentifier(getAlias(statement.UsingClause[0].GetRangeVar()))
		return &projection{
			alias: getAlias(statement.Relation), condition: parts.formatExpression(statement.WhereClause),
			formatParents: func(w workspace) string { return placed.sources[read](w) + " " + alias },
		}, parts.err
	}
	return nil, nil
}

// findProjectedStep returns nil if the unit's statements must run on the workspace.
func (u *unit) findProjectedStep() *stagedStep {
	t := u.table
	if !u.isMirrored() || u.steps[0].projection == nil || len(t.ownWrites) > 1 || t.formatUncopiedConstraints() != "" {
		return nil
	}
	for _, trigger := range t.triggers {
		// Only the workspace's trigger notices that a protected column changes.
		if t.writes.Deletes || len(trigger.TimestampColumns) == 0 || slices.ContainsFunc(trigger.TimestampColumns, t.needsTrigger) ||
			t.includesColumn(trigger.TimestampColumns, t.protectedColumns) {
			return nil
		}
	}
	return u.steps[0]
}

// needsTrigger is false if setting the column to now() in a trigger equals doing so in a SET clause.
func (t *table) needsTrigger(name string) bool {
	return !slices.Contains(t.listStoredColumns(), name) || t.isAssigned(name) ||
		!slices.Contains([]uint32{pgtype.TimestamptzOID, pgtype.TimestampOID}, t.getColumn(name).TypeOID)
}

// requireCurrentGeneration returns rows, a query for whole live rows, such that it fails for a row whose
// stored generated column no longer equals its expression. The workspace would compute it anew.
func (t *table) requireCurrentGeneration(rows string) string {
	var names []string
	var values []string
	for _, column := range t.Columns {
		facts := t.facts.Columns[column.Name]
		if facts.Generation != "" && !facts.IsVirtual {
			names = append(names, column.Name)
			values = append(values, fmt.Sprintf(`(%s)::%s`, facts.Generation, column.TypeName))
		}
	}
	if len(names) == 0 {
		return rows
	}
	return fmt.Sprintf(`SELECT * FROM (%s OFFSET 0) live WHERE CASE WHEN record_image_eq(ROW(%s), ROW(%s)) THEN true ELSE %s END`,
		rows, joinColumns("", names), strings.Join(values, ", "), formatDeclination("a stored generated column of %s differs from its expression", t))
}

// formatFill returns a statement that fills the workspace from rows, a query for whole
// live rows. OFFSET 0 keeps the proposal's condition from other rows and other indexes.
func (p *plan) formatFill(s *script, w workspace, rows string) string {
	t := s.table
	if !t.isModified() {
		return t.expand(`INSERT INTO {work} %s`, rows)
	}
	rows = t.requireCurrentGeneration(rows)
	if s.projected == nil {
		return t.expand(`INSERT INTO {work} ({stored}) SELECT {stored} FROM (%s) live`, rows)
	}
	projected := s.projected.projection
	alias := syntax.QuoteIdentifier(projected.alias)
	condition := projected.condition
	if projected.formatParents != nil {
		// The column makes each row search the parents' index only once.
		rows = fmt.Sprintf(`SELECT *, EXISTS (SELECT FROM %s WHERE %s OFFSET 0) AS pgland_has_deleted_parent FROM (%s OFFSET 0) %s`,
			projected.formatParents(w), condition, rows, alias)
		condition = `pgland_has_deleted_parent`
	}
	source := `pgland_live ` + alias + ` WHERE ` + condition
	unchanged := source + ` IS NOT TRUE`
	// As one expression, a conjunction continues after a NULL operand, and is not ordered by cost.
	if projected.isConjunction {
		unchanged = `pgland_live ` + alias + ` WHERE NOT EXISTS (SELECT WHERE ` + condition + ` OFFSET 0)`
	}
	parts := []string{fmt.Sprintf(`pgland_live AS (%s OFFSET 0)`, rows), t.expand(`pgland_unchanged AS (INSERT INTO {work} ({stored}) SELECT {stored} FROM %s)`, unchanged)}
	returnedValues := strings.Join(append(slices.Clip(projected.returnedValues), t.formatOrigin(projected.alias)), ", ")
	written := `SELECT ` + returnedValues + ` FROM ` + source
	if t.writes.Updates {
		written = t.expand(`INSERT INTO {work} AS %s ({stored}) SELECT %s FROM %s`, alias, t.formatProjectedRow(projected), source)
		if projected.returned != nil {
			written += ` RETURNING ` + returnedValues
		}
	}
	parts = append(parts, `pgland_written AS (`+written+`)`)
	for _, added := range s.fragments {
		if added.table == projected.returned {
			parts = append(parts, `pgland_returned AS (INSERT INTO `+added.getName(w)+` TABLE pgland_written)`)
		}
	}
	return p.routines.Rewrite(t.expand(`WITH %s INSERT INTO {replaced} SELECT %d, %t, %s FROM %s`,
		strings.Join(parts, ", "), s.projected.position, t.writes.Deletes, joinColumns(projected.alias, p.listReplacedColumns(t)), source), w.schema)
}

func (t *table) formatProjectedRow(projected *projection) string {
	assigned := maps.Clone(projected.values)
	for _, trigger := range t.triggers {
		for _, column := range trigger.TimestampColumns {
			assigned[column] = "CURRENT_TIMESTAMP"
		}
	}
	var values []string
	for _, column := range t.listStoredColumns() {
		values = append(values, cmp.Or(assigned[column], syntax.QuoteIdentifier(column)))
	}
	return strings.Join(values, ", ")
}
