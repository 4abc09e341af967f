package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/routine"
)

// A workspace is a session's set of temporary relations. Each table has:
//
//	keys      the keys to repair; its row type is also the type of a key
//	work      the rows of a batch, with the checks and triggers of a table that is modified
//	replaced  the rows of work that each statement updated or deleted
//	added     for a target, the rows that its source's batch inserted
//	old, new  views for pgland_old and pgland_new
const (
	relationKeys     = "keys"
	relationWork     = "work"
	relationReplaced = "replaced"
	relationAdded    = "added"
	relationOld      = "old"
	relationNew      = "new"

	// partitionConstraintName fails for an added row that belongs in none of a target's leaves.
	partitionConstraintName = "pgland_has_partition"
)

// getRelationName returns the name, which needs no quotes, of a workspace relation of the table rootOID.
func getRelationName(relation string, rootOID uint32) string {
	return fmt.Sprintf("pgland_staged_%s_%d", relation, rootOID)
}

// createWorkspace creates the temporary relations. onCommit is their ON COMMIT action.
func (p *plan) createWorkspace(ctx context.Context, connection *pgx.Conn, onCommit string) error {
	statements := p.routines.ListDefinitions(temporarySchema)
	var dependents []string
	for _, t := range p.tables {
		if t.isConstant() {
			continue
		}
		statements = append(statements, t.expand(`CREATE TEMP TABLE {keys} ON COMMIT %s AS SELECT {key} FROM {table} WITH NO DATA`, onCommit))
		statements = append(statements, t.listWorkDefinitions("TEMP", "ON COMMIT "+onCommit)...)
		if t.source != nil {
			dependents = append(dependents, p.listTargetDefinitions(t, onCommit)...)
			continue
		}
		definitions, err := p.listSourceDefinitions(t, onCommit)
		if err != nil {
			return err
		}
		dependents = append(dependents, definitions...)
	}
	batch := &pgx.Batch{}
	for _, statement := range slices.Concat(statements, dependents) {
		batch.Queue(statement)
	}
	batch.Queue(`SELECT pgland_shadow.loosen_workspace_dependencies()`)
	err := connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return fmt.Errorf("create the temporary tables: %w", err)
	}
	return nil
}

// listWorkDefinitions returns the commands that create {work}, which must accept every existing row.
// Unless t is modified, its generated columns are plain ones.
func (t *table) listWorkDefinitions(persistence, options string) []string {
	layout := `INCLUDING STORAGE INCLUDING COMPRESSION`
	if t.isModified() {
		layout += ` INCLUDING CONSTRAINTS INCLUDING GENERATED`
	}
	definitions := []string{t.expand(`CREATE %s TABLE {work} (LIKE {table} %s) %s`, persistence, layout, options)}
	for _, constraint := range t.facts.Constraints {
		switch {
		case constraint.IsValid || constraint.TableOID != t.OID:
		case constraint.NotNullColumn != "":
			definitions = append(definitions, t.expand(`ALTER TABLE {work} ALTER %s DROP NOT NULL`, syntax.QuoteIdentifier(constraint.NotNullColumn)))
		case t.isModified():
			definitions = append(definitions, t.expand(`ALTER TABLE {work} DROP CONSTRAINT %s`, syntax.QuoteIdentifier(constraint.Name)))
		}
	}
	for _, name := range t.ListColumnNames() {
		if t.facts.Columns[name].ForbidsToast {
			definitions = append(definitions, t.expand(`ALTER TABLE {work} ALTER %s SET STORAGE MAIN`, syntax.QuoteIdentifier(name)))
		}
	}
	return definitions
}

// needsOldRows reports whether replaced must hold more than keys.
func (p *plan) needsOldRows(t *table) bool {
	return p.hasBlindWrites(t) || slices.ContainsFunc(t.steps, func(step stagedStep) bool { return slices.Contains(step.Images, keyed.ImageOld) })
}

// hasBlindWrites reports whether the overwrite rule applies to a statement on t.
func (p *plan) hasBlindWrites(t *table) bool {
	return t.isModified() && slices.ContainsFunc(p.program.BlindWrites, func(write execution.BlindWrite) bool {
		return write.StatementIndex != footprint.InTrigger && write.CanReach(t.Table)
	})
}

func (p *plan) listSourceDefinitions(t *table, onCommit string) ([]string, error) {
	columns := t.expand(`{key}`)
	if p.needsOldRows(t) {
		columns = keyed.JoinColumns("", t.ListColumnNames())
	}
	definitions := []string{
		t.expand(`CREATE TEMP TABLE {replaced} ON COMMIT %s AS SELECT 0 AS pgland_statement, false AS pgland_is_deleted, %s FROM {work} WITH NO DATA`,
			onCommit, columns),
		// IS TRUE makes the subquery a hash lookup, whatever the planner estimates.
		t.expand(`CREATE TEMP VIEW {new} AS SELECT * FROM {work} WHERE ((%s) IN (SELECT %[1]s FROM {replaced})) IS TRUE`, t.formatHashableKey()),
	}
	if p.needsOldRows(t) {
		definitions = append(definitions,
			t.expand(`CREATE TEMP VIEW {old} AS SELECT DISTINCT ON ({key}) %s FROM {replaced} ORDER BY {key}, pgland_statement`, columns))
		columns = t.formatComputedColumns()
	}
	if !t.isModified() {
		return definitions, nil
	}
	for _, event := range []string{"UPDATE", "DELETE"} {
		capture := t.expand(`INSERT INTO {replaced} SELECT current_setting('pgland.staged_statement')::integer, %t, %s FROM old_rows`, event == "DELETE", columns)
		definitions = append(definitions, t.expand(`CREATE TRIGGER capture_%s AFTER %[1]s ON {work} REFERENCING OLD TABLE AS old_rows
			EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`, event, syntax.QuoteLiteral(capture)))
	}
	definitions = append(definitions, t.listConstraintTriggers(t.expand(`UPDATE ON {work}`))...)
	// A trigger or a generation expression could do what a SET clause may not.
	definitions = append(definitions, t.expand(`CREATE TRIGGER protect AFTER UPDATE ON {work} FOR EACH ROW WHEN (NOT record_image_eq(ROW(%s), ROW(%s)))
		EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`, keyed.JoinColumns("old", t.protectedColumns), keyed.JoinColumns("new", t.protectedColumns),
		syntax.QuoteLiteral(`SELECT `+formatDeclination("a trigger changes a column of %s that is part of a join, a unique index or a foreign key", t))))
	if slices.ContainsFunc(t.triggers, func(trigger *routine.Trigger) bool { return len(trigger.InsertTargets) > 0 }) {
		for _, timing := range []string{"BEFORE", "AFTER"} {
			definitions = append(definitions,
				t.expand(`CREATE TRIGGER source_%s %[1]s UPDATE OR DELETE ON {work} FOR EACH ROW EXECUTE FUNCTION pgland_shadow.record_source_row()`, timing))
		}
	}
	triggers, err := t.listTriggerDefinitions()
	return append(definitions, triggers...), err
}

// formatHashableKey returns expressions that identify a key, and that a hash table can hold.
func (t *table) formatHashableKey() string {
	if slices.ContainsFunc(t.Key, func(name string) bool { return !keyed.IsCanonical(t.Columns[t.FindColumn(name)]) }) {
		return t.expand(`ROW({key})::text COLLATE "C"`)
	}
	return t.expand(`{key}`)
}

// formatComputedColumns returns all columns of a transition table, which has NULL for virtual ones.
func (t *table) formatComputedColumns() string {
	values := make([]string, len(t.Columns))
	for index, column := range t.Columns {
		values[index] = syntax.QuoteIdentifier(column.Name)
		if t.facts.Columns[column.Name].IsVirtual {
			values[index] = fmt.Sprintf(`(%s)::%s AS %s`, t.facts.Columns[column.Name].Generation, column.TypeName, values[index])
		}
	}
	return strings.Join(values, ", ")
}

// listConstraintTriggers returns the trigger for event, if t needs one to enforce formatUncopiedConstraints.
func (t *table) listConstraintTriggers(event string) []string {
	violation := t.formatUncopiedConstraints()
	if violation == "" {
		return nil
	}
	query := fmt.Sprintf(`SELECT %s FROM (SELECT %s FROM new_rows) written WHERE %s`,
		formatDeclination("a row of %s violates a constraint that is NOT VALID or on one partition", t), t.formatComputedColumns(), violation)
	return []string{fmt.Sprintf(`CREATE TRIGGER constrain AFTER %s REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`,
		event, syntax.QuoteLiteral(query))}
}

// formatDeclination returns an SQL expression that raises the result of newDeclination for t.
func formatDeclination(format string, t *table) string {
	refusal := newDeclination(format, t.QualifiedName)
	return fmt.Sprintf(`pgland_shadow.decline_change(%s, %s)`, syntax.QuoteLiteral(refusal.Message), syntax.QuoteLiteral(refusal.Hint))
}

// getTriggerName keeps the order, because triggers fire in that of their names.
func (t *table) getTriggerName(index int) string { return fmt.Sprintf("user_%06d_%d", index, t.OID) }

func (t *table) listTriggerDefinitions() ([]string, error) {
	getTarget := func(root *catalog.Table) string {
		return t.getSchema() + "." + getRelationName(relationAdded, root.OID)
	}
	var definitions []string
	for index, trigger := range t.triggers {
		own, err := trigger.ListDefinitions(t.getTriggerName(index), t.getSchema(), getRelationName(relationWork, t.OID), getTarget)
		if err != nil {
			return nil, err
		}
		definitions = append(definitions, own...)
	}
	return definitions, nil
}

func (p *plan) listTargetDefinitions(t *table, onCommit string) []string {
	var sourceFields []string
	for _, column := range t.source.Key {
		sourceFields = append(sourceFields, t.source.expand(`(current_setting('pgland.source_row')::{work}).%s`, syntax.QuoteIdentifier(column)))
	}
	definitions := []string{
		t.expand(`CREATE TEMP TABLE {added} (LIKE {table} INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE,
			%s text COLLATE "C" DEFAULT ROW(%s)::text, CONSTRAINT %s CHECK (%s IS TRUE)) ON COMMIT %s`,
			keyed.SourceColumn, strings.Join(sourceFields, ", "), partitionConstraintName, t.getLeafCondition(), onCommit),
		t.expand(`CREATE TEMP VIEW {new} AS SELECT %s FROM {added}`, keyed.JoinColumns("", t.ListColumnNames())),
		t.expand(`CREATE TEMP VIEW {old} AS SELECT * FROM {new} WHERE false`),
	}
	for _, name := range t.listDefaultedColumns() {
		definitions = append(definitions, t.expand(`ALTER TABLE {added} ALTER %s SET DEFAULT (%s)`,
			syntax.QuoteIdentifier(name), p.routines.Rewrite(t.facts.Columns[name].Default, temporarySchema)))
	}
	return append(definitions, t.listConstraintTriggers(t.expand(`INSERT ON {added}`))...)
}
