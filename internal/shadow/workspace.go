package shadow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// A workspace is a session's set of temporary relations. Each table has:
//
//	keys      the keys to repair; its row type is also the type of a key
//	work      the rows of a batch, with the table's checks and triggers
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
)

// getName returns the unquoted name of one of t's temporary relations.
func (t *table) getName(relation string) string {
	if relation == relationAdded && t.isNamedByTrigger {
		return t.Name // A temporary table hides the real one from the trigger.
	}
	return fmt.Sprintf("pgland_%s_%d", relation, t.OID)
}

// expand replaces {keys} and the like by t's temporary relations, {table} by t,
// {key} by its key columns, {x.key} by those of alias x, and {stored} by the
// columns that an INSERT can set. It then formats the result with arguments.
func (t *table) expand(template string, arguments ...any) string {
	replacements := []string{"{table}", t.QualifiedName, "{key}", decompose.JoinColumns("", t.Key), "{stored}", decompose.JoinColumns("", t.listStoredColumns())}
	for _, relation := range []string{relationKeys, relationWork, relationReplaced, relationAdded, relationOld, relationNew} {
		replacements = append(replacements, "{"+relation+"}", cmp.Or(t.workspaceSchema, "pg_temp")+"."+syntax.QuoteIdentifier(t.getName(relation)))
	}
	for _, alias := range []string{"k", "s", "t"} {
		replacements = append(replacements, "{"+alias+".key}", decompose.JoinColumns(alias, t.Key))
	}
	for index := 1; index < len(replacements); index += 2 {
		replacements[index] = strings.ReplaceAll(replacements[index], "%", "%%")
	}
	return fmt.Sprintf(strings.NewReplacer(replacements...).Replace(template), arguments...)
}

func (t *table) listStoredColumns() []string {
	return slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return t.Columns[t.FindColumn(name)].IsGenerated })
}

// createWorkspace creates the temporary relations. onCommit is their ON COMMIT action.
func (p *plan) createWorkspace(ctx context.Context, connection *pgx.Conn, onCommit string) error {
	batch := &pgx.Batch{}
	batch.Queue(`SET temp_buffers = '64MB'`)
	p.queueClock(batch)
	var statements, dependents []string
	for _, t := range p.tables {
		if t.isConstant() {
			continue
		}
		statements = append(statements,
			t.expand(`CREATE TEMP TABLE {keys} ON COMMIT %s AS SELECT {key} FROM {table} WITH NO DATA`, onCommit),
			t.expand(`CREATE TEMP TABLE {work} (LIKE {table} INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE INCLUDING COMPRESSION) ON COMMIT %s`, onCommit))
		if t.source != nil {
			dependents = append(dependents, t.listTargetDefinitions(onCommit)...)
			continue
		}
		definitions, err := p.listSourceDefinitions(t, onCommit)
		if err != nil {
			return err
		}
		dependents = append(dependents, definitions...)
	}
	for _, statement := range slices.Concat(statements, dependents) {
		batch.Queue(statement)
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("create the temporary tables: %w", err)
	}
	return nil
}

// needsOldRows reports whether replaced must hold more than keys.
func (p *plan) needsOldRows(t *table) bool {
	return p.hasBlindWrites(t) || slices.ContainsFunc(t.steps, func(step stagedStep) bool { return slices.Contains(step.Images, decompose.ImageOld) })
}

// hasBlindWrites reports whether the overwrite rule applies to a statement on t.
func (p *plan) hasBlindWrites(t *table) bool {
	return t.source == nil && slices.ContainsFunc(p.program.BlindWrites, func(write execution.BlindWrite) bool {
		return write.StatementIndex != footprint.InTrigger && write.CanReach(t.Table)
	})
}

func (p *plan) listSourceDefinitions(t *table, onCommit string) ([]string, error) {
	layout, columns := t.expand(`LIKE {keys}`), t.expand(`{key}`)
	if p.needsOldRows(t) {
		layout, columns = t.expand(`LIKE {work} INCLUDING GENERATED`), t.expand(`{stored}`)
	}
	definitions := []string{
		t.expand(`CREATE TEMP TABLE {replaced} (pgland_statement integer, pgland_is_deleted boolean, %s) ON COMMIT %s`, layout, onCommit),
		// IS TRUE makes the subquery a hash lookup, whatever the planner estimates.
		t.expand(`CREATE TEMP VIEW {new} AS SELECT * FROM {work} WHERE (({key}) IN (SELECT {key} FROM {replaced})) IS TRUE`),
	}
	if p.needsOldRows(t) {
		definitions = append(definitions, t.expand(`CREATE TEMP VIEW {old} AS SELECT DISTINCT ON ({key}) %s FROM {replaced} ORDER BY {key}, pgland_statement`,
			decompose.JoinColumns("", t.ListColumnNames())))
	}
	for _, event := range []string{"UPDATE", "DELETE"} {
		capture := t.expand(`INSERT INTO {replaced} (pgland_statement, pgland_is_deleted, %s)
			SELECT current_setting('pgland.staged_statement')::integer, %t, %[1]s FROM old_rows`, columns, event == "DELETE")
		definitions = append(definitions, t.expand(`CREATE TRIGGER capture_%s AFTER %[1]s ON {work} REFERENCING OLD TABLE AS old_rows
			EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`, event, syntax.QuoteLiteral(capture)))
	}
	// A trigger or a generation expression could do what a SET clause may not.
	definitions = append(definitions, buildRejection(t.expand(`CREATE TRIGGER protect AFTER UPDATE ON {work} FOR EACH ROW WHEN (NOT record_image_eq(ROW(%s), ROW(%s)))`,
		decompose.JoinColumns("old", t.facts.ConstrainedColumns), decompose.JoinColumns("new", t.facts.ConstrainedColumns)),
		"a trigger changes a column of "+t.QualifiedName+" that is part of a unique, exclusion or foreign key constraint"))
	if slices.ContainsFunc(t.triggers, func(trigger decompose.Trigger) bool { return len(trigger.InsertTargets) > 0 }) {
		for _, timing := range []string{"BEFORE", "AFTER"} {
			definitions = append(definitions, t.expand(`CREATE TRIGGER source_%s %[1]s UPDATE OR DELETE ON {work} FOR EACH ROW EXECUTE FUNCTION pgland_shadow.record_source_row()`, timing))
		}
	}
	triggers, err := t.listTriggerDefinitions()
	return append(definitions, triggers...), err
}

// getTriggerName keeps the order, because triggers fire in that of their names.
func getTriggerName(index int) string { return fmt.Sprintf("user_%06d", index) }

func (t *table) listTriggerDefinitions() (definitions []string, err error) {
	for index, trigger := range t.triggers {
		definition, err := trigger.BuildDefinition(getTriggerName(index), cmp.Or(t.workspaceSchema, "pg_temp"), t.getName(relationWork))
		if err != nil {
			return nil, err
		}
		definitions = append(definitions, definition)
	}
	return definitions, nil
}

func (t *table) formatKeyDefinitions() string {
	var definitions []string
	for _, name := range t.Key {
		definitions = append(definitions, syntax.QuoteIdentifier(name)+" "+t.Columns[t.FindColumn(name)].TypeName)
	}
	return strings.Join(definitions, ", ")
}

func (t *table) listTargetDefinitions(onCommit string) []string {
	var sourceFields []string
	for _, column := range t.source.Key {
		sourceFields = append(sourceFields, t.source.expand(`(current_setting('pgland.source_row')::{work}).%s`, syntax.QuoteIdentifier(column)))
	}
	definitions := []string{
		t.expand(`CREATE TEMP TABLE {added} (LIKE {work} INCLUDING CONSTRAINTS INCLUDING GENERATED, %s text COLLATE "C" DEFAULT ROW(%s)::text,
			CONSTRAINT has_partition CHECK ((%s) IS TRUE)) ON COMMIT %s`, decompose.SourceColumn, strings.Join(sourceFields, ", "), t.getLeafCondition(), onCommit),
		t.expand(`CREATE TEMP VIEW {new} AS SELECT %s FROM {added}`, decompose.JoinColumns("", t.ListColumnNames())),
		t.expand(`CREATE TEMP VIEW {old} AS SELECT * FROM {new} WHERE false`),
	}
	for _, column := range slices.Sorted(maps.Keys(t.facts.Defaults)) {
		definitions = append(definitions, t.expand(`ALTER TABLE {added} ALTER %s SET DEFAULT (%s)`, syntax.QuoteIdentifier(column), t.facts.Defaults[column]))
	}
	// An added row is removed with its source row, so it may reference only that.
	violations := map[string]bool{}
	for _, leaf := range t.leaves {
		for _, foreignKey := range leaf.ForeignKeys {
			violations[t.buildReferenceViolation(foreignKey)] = true
		}
	}
	if len(violations) > 0 {
		definitions = append(definitions, buildRejection(
			t.expand(`CREATE TRIGGER protect AFTER INSERT ON {added} FOR EACH ROW WHEN (%s)`, strings.Join(slices.Sorted(maps.Keys(violations)), " OR ")),
			"a row that it inserts into "+t.QualifiedName+" references another row than the one of "+t.source.QualifiedName+" that caused it"))
	}
	return definitions
}

func (t *table) buildReferenceViolation(foreignKey catalog.ForeignKey) string {
	columns := decompose.JoinColumns("new", foreignKey.Columns)
	if foreignKey.ReferencedOID != t.source.OID || !slices.Equal(foreignKey.ReferencedColumns, t.source.Key) {
		return fmt.Sprintf(`num_nonnulls(%s) > 0`, columns)
	}
	return fmt.Sprintf(`(num_nonnulls(%s) > 0 AND ROW(%[1]s)::text COLLATE "C" <> new.%s)`, columns, decompose.SourceColumn)
}

func buildRejection(trigger, construct string) string {
	return fmt.Sprintf(`%s EXECUTE FUNCTION pgland_shadow.reject_row(%s, %s)`, trigger,
		syntax.QuoteLiteral("the change cannot be staged key by key, because "+construct), syntax.QuoteLiteral(rewriteRanges))
}

// getLeafCondition selects the rows of t.leaves.
func (t *table) getLeafCondition() string {
	var conditions []string
	for _, leaf := range t.leaves {
		conditions = append(conditions, "("+t.facts.Leaves[leaf.OID].Condition+")")
	}
	return strings.Join(conditions, " OR ")
}

// queueClock makes now() return p.now in functions, for the rest of the transaction.
func (p *plan) queueClock(batch *pgx.Batch) {
	if p.UsesTime {
		batch.Queue(`SELECT set_config('pgland.now', $1, true), set_config('search_path', 'pgland_clock, pg_catalog, ' || current_setting('search_path'), true)`,
			p.now.UTC().Format("2006-01-02 15:04:05.999999+00"))
	}
}
