package shadow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// projection is a table's only statement, if that can be applied while the workspace is
// filled. It saves writing each row twice and calling its triggers, which is half of the
// time of staging. The mirror always runs the statement itself.
type projection struct {
	step stagedStep
	*decompose.Projection
}

// findProjection returns nil if t's statements must run on the workspace.
func (p *plan) findProjection(t *table) (*projection, error) {
	statements := slices.DeleteFunc(slices.Clone(t.steps), func(step stagedStep) bool { return !step.isStatement() })
	if len(statements) != 1 || !t.isSwapped() || t.source != nil || len(t.targets) > 0 || p.needsOldRows(t) {
		return nil, nil
	}
	projected, err := statements[0].Project(t.triggers, p.now)
	if projected == nil || slices.ContainsFunc(t.triggers, func(trigger decompose.Trigger) bool {
		return slices.ContainsFunc(trigger.TimestampColumns, func(name string) bool { return !t.isPlainTimestamp(name) })
	}) {
		return nil, err
	}
	return &projection{statements[0], projected}, nil
}

func (t *table) isPlainTimestamp(name string) bool {
	return slices.Contains(t.listStoredColumns(), name) && !slices.Contains(t.facts.ConstrainedColumns, name) &&
		slices.Contains([]uint32{pgtype.TimestamptzOID, pgtype.TimestampOID}, t.Columns[t.FindColumn(name)].TypeOID)
}

// buildFill returns a statement that fills the workspace from rows, a query for whole
// live rows. OFFSET 0 keeps the proposal's condition from other rows and other indexes.
func (s *script) buildFill(rows string) string {
	if s.projection == nil {
		return s.expand(`INSERT INTO {work} ({stored}) SELECT {stored} FROM (%s) live`, rows)
	}
	source, condition := "pgland_live "+syntax.QuoteIdentifier(s.projection.Alias), cmp.Or(s.projection.Condition, "true")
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
		b.queueStep(boundStep{s.projection.step, sql}, nil, arguments...)
	}
}
