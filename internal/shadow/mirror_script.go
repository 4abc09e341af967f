package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/keyed"
)

// The mirror of a table is a function that stages one key. Its parameters are
// the job's secret, whether the write was an INSERT, and the key's columns. It reads
// the row again, because a nested trigger can have changed it since.
//
// Its workspace has permanent tables that all customers share. The statements run in
// a subtransaction that is rolled back, so those tables never hold a committed row.
const (
	firstKeyParameter = 3
	codeRolledBack    = "PL009"
)

func getMirrorSchema(jobID int64) string { return fmt.Sprintf("pgland_shadow_%d", jobID) }

func getMirrorName(jobID int64, rootOID uint32) string {
	return fmt.Sprintf("%s.mirror_%d", getMirrorSchema(jobID), rootOID)
}

// withSchema returns a copy of t whose workspace, and that of its targets, is in schema.
func (t *table) withSchema(schema string) *table {
	moved := *t
	moved.workspaceSchema, moved.targets = schema, nil
	for _, target := range t.targets {
		moved.targets = append(moved.targets, target.withSchema(schema))
	}
	return &moved
}

// listMirrorDefinitions returns the objects of the job's own schema.
func (p *plan) listMirrorDefinitions(jobID int64) ([]string, error) {
	definitions := p.routines.ListDefinitions(getMirrorSchema(jobID))
	for _, original := range p.listSwappedTables() {
		t := original.withSchema(getMirrorSchema(jobID))
		execution := ""
		if t.isModified() {
			workspace, err := p.listMirrorWorkspace(t, jobID)
			if err != nil {
				return nil, err
			}
			execution, err = p.buildMirrorExecution(t, jobID)
			if err != nil {
				return nil, err
			}
			definitions = append(definitions, workspace...)
		}
		parameters := []string{"text", "boolean"}
		for _, column := range t.Key {
			parameters = append(parameters, t.Columns[t.FindColumn(column)].TypeName)
		}
		definitions = append(definitions, fmt.Sprintf(`CREATE FUNCTION %s(%s) RETURNS boolean LANGUAGE plpgsql AS %s`,
			getMirrorName(jobID, t.OID), strings.Join(parameters, ", "), syntax.QuoteLiteral(t.buildMirrorBody(jobID, execution))))
	}
	return definitions, nil
}

func (p *plan) listMirrorWorkspace(t *table, jobID int64) ([]string, error) {
	const options = `WITH (autovacuum_enabled = off)`
	definitions := append(t.listWorkDefinitions("UNLOGGED", options), t.expand(`CREATE INDEX ON {work} ({key})`))
	for _, target := range t.targets {
		definitions = append(definitions, target.expand(`CREATE UNLOGGED TABLE {keys} AS SELECT {key} FROM {table} WITH NO DATA`),
			target.expand(`CREATE UNLOGGED TABLE {added} (LIKE {table} INCLUDING CONSTRAINTS INCLUDING GENERATED,
				pgland_transaction_id xid8 DEFAULT pg_current_xact_id()) %s; CREATE INDEX ON {added} (pgland_transaction_id)`, options))
		for _, column := range target.listDefaultedColumns() {
			facts := target.facts.Columns[column]
			expression := p.routines.Rewrite(facts.Default, t.workspaceSchema)
			if facts.SequenceOID != 0 {
				expression = fmt.Sprintf("%s.take_%d_%d()", t.workspaceSchema, target.OID, target.FindColumn(column))
				definitions = append(definitions, fmt.Sprintf(`CREATE FUNCTION %s RETURNS bigint LANGUAGE plpgsql AS $$
					DECLARE taken bigint := pgland_shadow.take_number(%d);
					BEGIN SELECT value INTO STRICT taken FROM pgland_shadow.reserved_%[2]d WHERE sequence_oid = %d AND number = taken; RETURN taken; END$$`,
					expression, jobID, facts.SequenceOID))
			}
			definitions = append(definitions, target.expand(`ALTER TABLE {added} ALTER %s SET DEFAULT (%s)`, syntax.QuoteIdentifier(column), expression))
		}
	}
	triggers, err := t.listTriggerDefinitions()
	for index := range t.triggers {
		triggers = append(triggers, t.expand(`ALTER TABLE {work} ENABLE ALWAYS TRIGGER %s`, t.getTriggerName(index)))
	}
	return append(definitions, triggers...), err
}

// listKeyParameters returns the mirror's parameters that hold the key.
func (t *table) listKeyParameters() []string {
	parameters := make([]string, len(t.Key))
	for index := range t.Key {
		parameters[index] = fmt.Sprintf("$%d", firstKeyParameter+index)
	}
	return parameters
}

// formatMirrorFilter returns the condition that the row under alias has the mirrored key.
func (t *table) formatMirrorFilter(alias string) string {
	return t.formatKeyMatch(t.listKeyColumns(alias), t.listKeyParameters())
}

// buildMirrorExecution returns a block that leaves the key's results in variables.
func (p *plan) buildMirrorExecution(t *table, jobID int64) (string, error) {
	statements := []string{
		t.expand(`INSERT INTO {work} ({stored}) SELECT {stored} FROM {table} t WHERE %s`, t.formatMirrorFilter("t")),
		`pgland_is_live := FOUND`,
	}
	for _, step := range t.listSteps(stagedStep.isStatement) {
		if step.dependency != nil {
			statements = append(statements, step.dependency.formatStep(t, t.formatMirrorFilter("child"), jobID))
			continue
		}
		binding := t.newBinding()
		binding.FormatFilter = t.formatMirrorFilter
		binding.DropsReturning = true
		sql, err := step.Retarget(binding)
		if err != nil {
			return "", err
		}
		statements = append(statements, p.routines.Rewrite(sql, t.workspaceSchema))
	}
	statements = append(statements, t.expand(`pgland_rows := ARRAY(SELECT ROW(t.*)::{work} FROM {work} t WHERE %s)`, t.formatMirrorFilter("t")))
	if len(t.dependents) > 0 {
		statements = append(statements, fmt.Sprintf(`IF pgland_is_live AND (cardinality(pgland_rows) = 0) <> %s THEN RAISE foreign_key_violation; END IF`,
			t.formatIsDeleted(t.listKeyParameters(), jobID)))
	}
	for _, target := range t.targets {
		statements = append(statements,
			target.expand(`pgland_rows_%d := ARRAY(SELECT ROW(t.*)::{added} FROM {added} t WHERE pgland_transaction_id = pg_current_xact_id())`, target.OID))
	}
	return fmt.Sprintf("BEGIN\n%s;\nRAISE SQLSTATE '%s';\nEXCEPTION WHEN SQLSTATE '%[2]s' THEN NULL; END", strings.Join(statements, ";\n"), codeRolledBack), nil
}

// buildMirrorBody takes the result of buildMirrorExecution, unless t is a target.
func (t *table) buildMirrorBody(jobID int64, execution string) string {
	variables := []string{`pgland_is_live boolean;`}
	statements := []string{`PERFORM set_config('pgland.shadow_secret', $1, true)`}
	rows := t.expand(`(SELECT * FROM {table} t WHERE %s) t`, t.formatMirrorFilter("t"))
	if t.isModified() {
		variables = append(variables, t.expand(`pgland_rows {work}[];`))
		statements = append(statements, execution)
		rows = `unnest(pgland_rows) t`
	} else {
		// If a customer has taken the key of an added row, storing must fail.
		statements = append(statements, fmt.Sprintf(`IF $2 THEN %s; RETURN true; END IF`, t.buildStore(rows, jobID)))
	}
	statements = append(statements, t.buildStore(rows, jobID)+t.buildConflictClause(),
		fmt.Sprintf(`IF NOT FOUND THEN DELETE FROM %s s WHERE %s; END IF`, getObjectName("copy", jobID, t.OID), t.formatMirrorFilter("s")))
	key := strings.Join(t.listKeyParameters(), ", ")
	for _, target := range t.targets {
		variables = append(variables, target.expand(`pgland_rows_%d {added}[];`, target.OID))
		statements = append(statements, t.buildAddedRemoval(target, t.expand(`(SELECT * FROM (SELECT %s) mirrored ({key}))`, key), jobID))
		statements = append(statements, target.listAddedStores(fmt.Sprintf(`unnest(pgland_rows_%d) t`, target.OID), "ROW("+key+")::text", jobID)...)
	}
	return fmt.Sprintf("#variable_conflict use_column\nDECLARE %s\nBEGIN\n%s;\nRETURN true;\nEND", strings.Join(variables, " "), strings.Join(statements, ";\n"))
}

// buildConflictClause makes a store update the existing row. A statement with an
// older snapshot can follow an update to the newest version, but not a deletion.
func (t *table) buildConflictClause() string {
	return t.expand(` ON CONFLICT ({key}) DO UPDATE SET (%s) = ROW(%s)`, t.formatCopiedColumns(""), t.formatCopiedColumns("excluded"))
}

// buildMirrorComparison returns the loaded keys for which the mirror's rows differ from those
// in the workspace. For the others, the mirror's added rows replace the workspace's,
// so that checks and effects see the generated values that will land.
func (s *script) buildMirrorComparison(jobID int64) string {
	var parts []string
	var adoptions []string
	computed := []string{s.expand(`SELECT ROW({key})::text COLLATE "C", ROW(0, %s)::text COLLATE "C" FROM {work}`, s.formatCopiedColumns(""))}
	staged := []string{s.expand(`SELECT ROW({t.key})::text COLLATE "C", ROW(0, %s)::text COLLATE "C" FROM {keys} k, LATERAL (SELECT * FROM %s s WHERE {s=k} OFFSET 0) t`,
		s.formatCopiedColumns("t"), getObjectName("copy", jobID, s.OID))}
	for _, target := range s.targets {
		name := fmt.Sprintf("staged_%d", target.OID)
		copied := target.expand(`SELECT k.%s, %s FROM %s_keys k, LATERAL (SELECT * FROM %s s WHERE {s=k} OFFSET 0) t`,
			keyed.SourceColumn, target.formatCopiedColumns("t"), name, getObjectName("copy", jobID, target.OID))
		parts = append(parts, s.expand(`%s_keys AS MATERIALIZED (SELECT source AS %s, (added_key::%s).* FROM {keys} k, LATERAL (SELECT * FROM %s s WHERE %s OFFSET 0) s),
			%[1]s AS MATERIALIZED (%[6]s)`, name, keyed.SourceColumn, target.expand(`{keys}`), getObjectName("origins", jobID, target.OID),
			s.getOriginCondition(), copied))
		compared := slices.DeleteFunc(target.listStoredColumns(), func(column string) bool { return slices.Contains(target.generatedDefaults, column) })
		image := fmt.Sprintf(`SELECT %s, ROW(%d, ROW(%s))::text COLLATE "C" FROM `, keyed.SourceColumn, target.OID, keyed.JoinColumns("", compared))
		staged = append(staged, image+name)
		computed = append(computed, image+target.expand(`{added}`))
		adoptions = append(adoptions, target.expand(`, %s_dropped AS (DELETE FROM {added} WHERE %s NOT IN (TABLE differing)),
			%[1]s_adopted AS (INSERT INTO {added} ({stored}, %[2]s) SELECT {stored}, %[2]s FROM %[1]s WHERE %[2]s NOT IN (TABLE differing))`, name, keyed.SourceColumn))
	}
	parts = append(parts, fmt.Sprintf(`differing AS MATERIALIZED (SELECT DISTINCT source FROM (SELECT *, 1 FROM (%s) staged UNION ALL SELECT *, -1 FROM (%s) computed) r (source, image, sign)
		GROUP BY source, image HAVING sum(sign) <> 0)`, strings.Join(staged, " UNION ALL "), strings.Join(computed, " UNION ALL ")))
	return `WITH ` + strings.Join(parts, ", ") + strings.Join(adoptions, "") + ` SELECT ARRAY(TABLE differing)`
}
