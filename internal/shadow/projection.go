package shadow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/keyed"
)

// projection is a table's only statement, if that can be applied while the workspace is
// filled. It saves writing each row twice and calling its triggers, which is half of the
// time of staging. The mirror always runs the statement itself.
type projection struct {
	step stagedStep
	*keyed.Projection
}

// findProjection returns nil if t's statements must run on the workspace.
func (p *plan) findProjection(t *table) (*projection, error) {
	statements := t.listSteps(func(step stagedStep) bool { return step.isStatement() || step.dependency != nil })
	if len(statements) != 1 || statements[0].dependency != nil || !t.isModified() || len(t.targets) > 0 {
		return nil, nil
	}
	if p.needsOldRows(t) || t.traits.GeneratesValues || t.formatUncopiedConstraints() != "" {
		return nil, nil
	}
	projected, err := statements[0].Project()
	if projected == nil {
		return nil, err
	}
	changed := *t
	for _, trigger := range t.triggers {
		if t.writes.Deletes || len(trigger.TimestampColumns) == 0 || slices.ContainsFunc(trigger.TimestampColumns, t.needsTrigger) {
			return nil, nil
		}
		for _, column := range trigger.TimestampColumns {
			projected.Values[column] = "CURRENT_TIMESTAMP"
		}
		changed.writes.AssignedColumns = slices.Concat(changed.writes.AssignedColumns, trigger.TimestampColumns)
	}
	// Only the workspace's trigger notices that a protected column changes.
	if changed.isAssigned(t.protectedColumns...) {
		return nil, nil
	}
	projected.Condition = p.routines.Rewrite(projected.Condition, temporarySchema)
	for column, value := range projected.Values {
		projected.Values[column] = p.routines.Rewrite(value, temporarySchema)
	}
	return &projection{statements[0], projected}, nil
}

// needsTrigger is false if setting the column to now() in a trigger equals doing so in a SET clause.
func (t *table) needsTrigger(name string) bool {
	return !slices.Contains(t.listStoredColumns(), name) || t.isAssigned(name) ||
		!slices.Contains([]uint32{pgtype.TimestamptzOID, pgtype.TimestampOID}, t.Columns[t.FindColumn(name)].TypeOID)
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
		rows, keyed.JoinColumns("", names), strings.Join(values, ", "), formatDeclination("a stored generated column of %s differs from its expression", t))
}

// buildFill returns a statement that fills the workspace from rows, a query for whole
// live rows. OFFSET 0 keeps the proposal's condition from other rows and other indexes.
func (s *script) buildFill(rows string) string {
	if !s.isModified() {
		return s.expand(`INSERT INTO {work} %s`, rows)
	}
	rows = s.requireCurrentGeneration(rows)
	if s.projection == nil {
		return s.expand(`INSERT INTO {work} ({stored}) SELECT {stored} FROM (%s) live`, rows)
	}
	source := "pgland_live " + syntax.QuoteIdentifier(s.projection.Alias)
	condition := cmp.Or(s.projection.Condition, "true")
	parts := []string{fmt.Sprintf(`pgland_live AS (%s OFFSET 0)`, rows)}
	if s.projection.Condition != "" {
		parts = append(parts, s.expand(`pgland_unchanged AS (INSERT INTO {work} ({stored}) SELECT {stored} FROM %s WHERE (%s) IS NOT TRUE)`, source, condition))
	}
	written := s.expand(`SELECT {key} FROM %s WHERE %s`, source, condition)
	if s.writes.Updates {
		var values []string
		for _, column := range s.listStoredColumns() {
			values = append(values, cmp.Or(s.projection.Values[column], syntax.QuoteIdentifier(column)))
		}
		written = s.expand(`INSERT INTO {work} ({stored}) SELECT %s FROM %s WHERE %s RETURNING {key}`, strings.Join(values, ", "), source, condition)
	}
	return s.expand(`WITH %s, pgland_written AS (%s) INSERT INTO {replaced} (pgland_statement, pgland_is_deleted, {key}) SELECT %d, %t, * FROM pgland_written`,
		strings.Join(parts, ", "), written, s.projection.step.Index, s.writes.Deletes)
}

// queueFill queues a result of buildFill.
func (b *stagingBatch) queueFill(s *script, sql string, arguments ...any) {
	if s.projection == nil {
		b.Queue(sql, arguments...)
	} else {
		b.queueStep(boundStep{stagedStep: s.projection.step, sql: sql}, nil, arguments...)
	}
}
