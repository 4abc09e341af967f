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
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A workspace is a session's set of temporary relations. A table's own rows have:
//
//	keys      the keys to repair; its row type is also the type of a key
//	work      the rows of a batch, with the checks and triggers of a table that is modified
//	replaced  the rows of work that each statement updated or deleted
//	old, new  views for pgland_old and pgland_new
//
// Each fragment has one relation, and so have the keys of a unit without a table.
const (
	relationKeys     = "keys"
	relationWork     = "work"
	relationReplaced = "replaced"
	relationOld      = "old"
	relationNew      = "new"

	temporarySchema = "pg_temp"
	originColumn    = relational.OriginColumn
	// partitionConstraintName fails for an added row that belongs in none of a target's leaves.
	partitionConstraintName = "pgland_has_partition"
)

// workspace says for which relations SQL is formatted.
type workspace struct {
	schema string
	// jobID is 0 in a comparison, in which the job's tables are temporary too.
	jobID int64
	// isRange is true for keys that are staged for the first time.
	isRange bool
	// isMirror is true for the permanent relations in which customers' transactions stage one key.
	isMirror bool
	// onCommit is the ON COMMIT action of the temporary tables.
	onCommit string
}

func (w workspace) isComparison() bool { return w.jobID == 0 }

// getRelationName returns a name that needs no quotes. number is a table's OID, or else from planner.takeNumber.
func getRelationName[T int | uint32](kind string, number T) string {
	return fmt.Sprintf("pgland_staged_%s_%d", kind, number)
}

func getObjectName[T int | uint32](kind string, jobID int64, number T) string {
	return fmt.Sprintf("pgland_shadow.%s_%d_%d", kind, jobID, number)
}

func (w workspace) getName(kind string, number int) string {
	return w.schema + "." + getRelationName(kind, number)
}

// getJobName returns the name of a table that all the job's sessions share.
func (w workspace) getJobName(kind string, number int) string {
	if w.isComparison() {
		return w.getName(kind, number)
	}
	return getObjectName(kind, w.jobID, number)
}

// expand replaces {keys} and the like by t's relations, {table} by t, {copy} by its copy, {key} by its key columns,
// {x.key} by those of alias x, {x.origin} by their text, {x=y} by the condition that aliases x and y have the
// same key, and {stored} by the columns that an INSERT can set. It then formats the result with arguments.
func (w workspace) expand(t *table, template string, arguments ...any) string {
	replacements := []string{
		"{table}", t.QualifiedName, "{copy}", getObjectName("copy", w.jobID, t.OID), "{key}", joinColumns("", t.Key), "{stored}", joinColumns("", t.listStoredColumns()),
	}
	for _, relation := range []string{relationKeys, relationWork, relationReplaced, relationOld, relationNew} {
		replacements = append(replacements, "{"+relation+"}", w.schema+"."+getRelationName(relation, t.OID))
	}
	aliases := []string{"k", "s", "t"}
	for _, alias := range aliases {
		replacements = append(replacements, "{"+alias+".key}", joinColumns(alias, t.Key), "{"+alias+".origin}", t.formatOrigin(alias))
		for _, other := range aliases {
			if strings.Contains(template, "{"+alias+"="+other+"}") {
				replacements = append(replacements, "{"+alias+"="+other+"}", t.formatKeyMatch(t.listKeyColumns(alias), t.listKeyColumns(other)))
			}
		}
	}
	for index := 1; index < len(replacements); index += 2 {
		replacements[index] = strings.ReplaceAll(replacements[index], "%", "%%")
	}
	return fmt.Sprintf(strings.NewReplacer(replacements...).Replace(template), arguments...)
}

// formatCreation returns the command that creates the table name. query, unless it is empty, has its columns.
func (w workspace) formatCreation(name, query string) string {
	if query != "" {
		query = `AS ` + query + ` WITH NO DATA`
	}
	if w.isMirror {
		return fmt.Sprintf(`CREATE UNLOGGED TABLE %s WITH (autovacuum_enabled = off) %s`, name, query)
	}
	return fmt.Sprintf(`CREATE TEMP TABLE %s ON COMMIT %s %s`, name, w.onCommit, query)
}

func (u *unit) getKeysName(w workspace) string {
	if u.table != nil {
		return w.expand(u.table, `{keys}`)
	}
	return w.getName("values", u.number)
}

// queueSettings gives the transaction the proposal's settings.
func (p *plan) queueSettings(batch *pgx.Batch) {
	for _, name := range slices.Sorted(maps.Keys(p.settings)) {
		batch.Queue(`SELECT pg_catalog.set_config($1, $2, true)`, name, p.settings[name])
	}
}

// createWorkspace creates the temporary relations. onCommit is their ON COMMIT action.
func (p *plan) createWorkspace(ctx context.Context, connection *pgx.Conn, onCommit string) error {
	w := workspace{schema: temporarySchema, onCommit: onCommit}
	statements := slices.Concat(p.rowTypeDefinitions, p.routines.ListDefinitions(w.schema))
	for _, u := range p.units {
		var keyColumns []string
		for index, value := range u.keyTypes {
			keyColumns = append(keyColumns, fmt.Sprintf("%s AS key_%d", value, index))
		}
		keys := `SELECT ` + strings.Join(keyColumns, ", ")
		if u.table != nil {
			keys = u.table.expand(`SELECT {key} FROM {table}`)
		}
		statements = slices.Concat(statements, []string{w.formatCreation(u.getKeysName(w), keys)}, p.listUnitDefinitions(w, u))
	}
	batch := &pgx.Batch{}
	batch.Queue(execution.DisableEventTriggersSQL)
	p.queueSettings(batch)
	for _, statement := range statements {
		batch.Queue(statement)
	}
	batch.Queue(`SELECT pgland_shadow.loosen_workspace_dependencies()`)
	err := connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return fmt.Errorf("create the temporary tables: %w", err)
	}
	return nil
}

// listUnitDefinitions returns the commands that create the relations on which the statements of u run.
func (p *plan) listUnitDefinitions(w workspace, u *unit) []string {
	var definitions []string
	for _, added := range u.fragments {
		definitions = append(definitions, p.listFragmentRelations(w, added)...)
	}
	t := u.table
	if t == nil {
		return definitions
	}
	definitions = append(definitions, t.listWorkDefinitions(w)...)
	if u.joinsByKey || w.isMirror {
		definitions = append(definitions, w.expand(t, `CREATE INDEX ON {work} ({key})`))
	}
	if t.isModified() && !w.isMirror {
		definitions = append(definitions, p.listCaptureDefinitions(w, t)...)
	}
	if slices.ContainsFunc(t.triggers, func(trigger *routine.Trigger) bool { return len(trigger.Inserts)+len(trigger.Actions) > 0 }) {
		definitions = append(definitions, w.listOwnTrigger("origin", u.number,
			`PERFORM pg_catalog.set_config('pgland.origin', `+t.formatOrigin("old")+`, true); RETURN COALESCE(NEW, OLD);`,
			w.expand(t, `BEFORE UPDATE OR DELETE ON {work}`), w.expand(t, `AFTER UPDATE OR DELETE ON {work}`))...)
	}
	return append(definitions, u.listTriggerDefinitions(w, t.triggers, getRelationName(relationWork, t.OID))...)
}

// listOwnTrigger returns the definitions of row triggers that execute body before any of the user's fire.
func (w workspace) listOwnTrigger(kind string, number int, body string, events ...string) []string {
	name := w.getName(kind, number)
	definitions := []string{fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s`, name, syntax.QuoteLiteral("BEGIN "+body+" END"))}
	for index, event := range events {
		definitions = append(definitions, fmt.Sprintf(`CREATE TRIGGER pgland_%d %s FOR EACH ROW EXECUTE FUNCTION %s()`, index, event, name))
	}
	return definitions
}

// listWorkDefinitions returns the commands that create {work}, which must accept every existing row.
// Unless t is modified, its generated columns are plain ones.
func (t *table) listWorkDefinitions(w workspace) []string {
	layout := `INCLUDING STORAGE INCLUDING COMPRESSION`
	if t.isModified() {
		layout += ` INCLUDING CONSTRAINTS INCLUDING GENERATED`
	}
	definitions := []string{w.formatCreation(w.expand(t, `{work} (LIKE {table} %s)`, layout), "")}
	for _, constraint := range t.facts.Constraints {
		switch {
		case constraint.IsValid || constraint.TableOID != t.OID:
		case constraint.NotNullColumn != "":
			definitions = append(definitions, w.expand(t, `ALTER TABLE {work} ALTER %s DROP NOT NULL`, syntax.QuoteIdentifier(constraint.NotNullColumn)))
		case t.isModified():
			definitions = append(definitions, w.expand(t, `ALTER TABLE {work} DROP CONSTRAINT %s`, syntax.QuoteIdentifier(constraint.Name)))
		}
	}
	for _, name := range t.ListColumnNames() {
		if t.facts.Columns[name].ForbidsToast {
			definitions = append(definitions, w.expand(t, `ALTER TABLE {work} ALTER %s SET STORAGE MAIN`, syntax.QuoteIdentifier(name)))
		}
	}
	return definitions
}

// listReplacedColumns returns the columns of t that {replaced} has.
func (p *plan) listReplacedColumns(t *table) []string {
	if p.comparesWrites(t) || p.expected.storesRows {
		return t.ListColumnNames()
	}
	return addDistinct(slices.Clone(t.Key), t.oldColumns...)
}

// listCaptureDefinitions returns the commands that make the workspace record and check the writes to {work}.
func (p *plan) listCaptureDefinitions(w workspace, t *table) []string {
	columns := p.listReplacedColumns(t)
	firstVersions := `* FROM {replaced}`
	if p.mayWriteRowTwice(t) {
		firstVersions = `DISTINCT ON ({key}) * FROM {replaced} ORDER BY {key}, pgland_statement, cmin::text::bigint`
	}
	definitions := []string{
		w.formatCreation(w.expand(t, `{replaced}`), w.expand(t, `SELECT 0 AS pgland_statement, false AS pgland_is_deleted, %s FROM {work}`, joinColumns("", columns))),
		// IS TRUE makes the subquery a hash lookup, whatever the planner estimates.
		w.expand(t, `CREATE TEMP VIEW {new} AS SELECT * FROM {work} WHERE ((%s) IN (SELECT %[1]s FROM {replaced})) IS TRUE`, t.formatHashableKey()),
		w.expand(t, `CREATE TEMP VIEW {old} AS SELECT `+firstVersions),
	}
	if t.unit.joinsByKey && len(t.oldColumns) > 0 {
		definitions = append(definitions, w.expand(t, `CREATE INDEX ON {replaced} ({key})`))
	}
	for _, event := range []string{"UPDATE", "DELETE"} {
		capture := w.expand(t, `INSERT INTO {replaced} SELECT current_setting('pgland.staged_statement')::integer, %t, %s FROM old_rows`,
			event == "DELETE", t.formatComputedColumns(columns))
		// Unlike execute_argument, this function keeps its plan.
		function := w.schema + "." + getRelationName("capture_"+strings.ToLower(event), t.OID)
		definitions = append(definitions,
			fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %s`, function,
				syntax.QuoteLiteral("#variable_conflict use_column\nBEGIN "+capture+"; RETURN NULL; END")),
			w.expand(t, `CREATE TRIGGER capture_%s AFTER %[1]s ON {work} REFERENCING OLD TABLE AS old_rows
				WHEN (current_setting('pgland.staged_statement') <> '%s') EXECUTE FUNCTION %s()`, event, clearingPosition, function))
	}
	if len(t.triggers) > 0 {
		definitions = append(definitions, w.expand(t, `CREATE TRIGGER protect AFTER UPDATE ON {work} FOR EACH ROW WHEN (NOT record_image_eq(ROW(%s), ROW(%s)))
			EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`, joinColumns("old", t.protectedColumns), joinColumns("new", t.protectedColumns),
			syntax.QuoteLiteral(`SELECT `+formatDeclination("a trigger changes a column of %s that is unique or referenced", t))))
	}
	return append(definitions, t.listConstraintTriggers(w.expand(t, `UPDATE ON {work}`))...)
}

// formatHashableKey returns expressions that identify a key, and that a hash table can hold.
func (t *table) formatHashableKey() string {
	if slices.ContainsFunc(t.Key, func(name string) bool { return !t.isCanonical(name) }) {
		return t.formatOrigin("")
	}
	return t.expand(`{key}`)
}

// formatComputedColumns returns columns of a transition table, which has NULL for virtual ones.
func (t *table) formatComputedColumns(columns []string) string {
	values := make([]string, len(columns))
	for index, name := range columns {
		values[index] = syntax.QuoteIdentifier(name)
		if t.facts.Columns[name].IsVirtual {
			values[index] = fmt.Sprintf(`(%s)::%s AS %s`, t.facts.Columns[name].Generation, t.getColumn(name).TypeName, values[index])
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
		formatDeclination("a row of %s violates a constraint that is NOT VALID or on one partition", t), t.formatComputedColumns(t.ListColumnNames()), violation)
	return []string{fmt.Sprintf(`CREATE TRIGGER constrain AFTER %s REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION pgland_shadow.execute_argument(%s)`,
		event, syntax.QuoteLiteral(query))}
}

// formatDeclination returns an SQL expression that raises the result of newDeclination for t.
func formatDeclination(format string, t *table) string {
	refusal := newDeclination(format, t.QualifiedName)
	return fmt.Sprintf(`pgland_shadow.decline_change(%s, %s)`, syntax.QuoteLiteral(refusal.Message), syntax.QuoteLiteral(refusal.Hint))
}

// listTriggerDefinitions returns copies of triggers that insert into the fragments of u. Their names keep their order.
func (u *unit) listTriggerDefinitions(w workspace, triggers []*routine.Trigger, relationName string) []string {
	getTarget := func(name string) string {
		for _, added := range u.fragments {
			if added.table.QualifiedName == name || (added.table.isLocal && added.table.Name == name) {
				return added.getName(w)
			}
		}
		return w.getName("missing", 0)
	}
	var definitions []string
	for index, trigger := range triggers {
		definitions = append(definitions, trigger.ListDefinitions(fmt.Sprintf("user_%06d_%s", index, relationName), w.schema, relationName, getTarget)...)
	}
	return definitions
}

// listFragmentDefinitions returns the elements of a CREATE TABLE for rows that are inserted into t.
func (t *table) listFragmentDefinitions() []string {
	if t.isLocal {
		return t.definitions
	}
	return []string{t.expand(`LIKE {table} INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE`)}
}

func (p *plan) listFragmentRelations(w workspace, f *fragment) []string {
	t := f.table
	origin := `pg_catalog.current_setting('pgland.origin')`
	if f.owner.hasOneKey() {
		origin = `'()'`
	}
	elements := append(slices.Clip(t.listFragmentDefinitions()), originColumn+` text COLLATE "C" DEFAULT `+origin)
	if t.isSwapped() && !t.hasAllLeaves() {
		elements = append(elements, fmt.Sprintf(`CONSTRAINT %s CHECK (%s IS TRUE)`, partitionConstraintName, t.getLeafCondition()))
	}
	definitions := []string{w.formatCreation(f.getName(w)+" ("+strings.Join(elements, ", ")+")", "")}
	for _, name := range t.defaultedColumns {
		value := p.routines.Rewrite(t.facts.Columns[name].Default, w.schema)
		if slices.Contains(p.rangedSequenceOIDs, t.facts.Columns[name].SequenceOID) {
			value = formatRangedDefault(t.facts.Columns[name].SequenceOID)
		}
		if w.isMirror && t.facts.Columns[name].SequenceOID != 0 {
			value = fmt.Sprintf(`%s.take_value(%d)`, w.schema, t.facts.Columns[name].SequenceOID)
		}
		definitions = append(definitions, fmt.Sprintf(`ALTER TABLE %s ALTER %s SET DEFAULT (%s)`, f.getName(w), syntax.QuoteIdentifier(name), value))
	}
	if w.isMirror || f.isSearchedByOrigin {
		definitions = append(definitions, fmt.Sprintf(`CREATE INDEX ON %s (%s)`, f.getName(w), originColumn))
	}
	if len(f.joinedColumns) > 0 {
		definitions = append(definitions, fmt.Sprintf(`CREATE INDEX ON %s (%s)`, f.getName(w), joinColumns("", f.joinedColumns)))
	}
	return slices.Concat(definitions, t.listConstraintTriggers(`INSERT ON `+f.getName(w)), f.listTriggerDefinitions(w))
}

// listTriggerDefinitions passes each row through a relation with the table's triggers. It has no originColumn, which they would see.
func (f *fragment) listTriggerDefinitions(w workspace) []string {
	if len(f.triggers) == 0 {
		return nil
	}
	name := w.getName("inserted", f.number)
	body := f.table.expand(`PERFORM pg_catalog.set_config('pgland.origin', NEW.%s, true);
		INSERT INTO %s AS pgland_row ({stored}) VALUES (%s) RETURNING %s INTO %[3]s; RETURN CASE WHEN FOUND THEN NEW END;`,
		originColumn, name, joinColumns("new", f.table.listStoredColumns()), joinColumns("pgland_row", f.table.listStoredColumns()))
	return slices.Concat([]string{w.formatCreation(f.table.expand(`%s (LIKE {table} INCLUDING GENERATED)`, name), "")},
		f.owner.listTriggerDefinitions(w, f.triggers, getRelationName("inserted", f.number)), w.listOwnTrigger("forward", f.number, body, `BEFORE INSERT ON `+f.getName(w)))
}
