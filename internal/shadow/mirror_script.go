package shadow

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// The mirror of a leaf table is a function that stages one key. Its parameters are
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

func getMirrorName(jobID int64, leafOID uint32) string {
	return fmt.Sprintf("%s.mirror_%d", getMirrorSchema(jobID), leafOID)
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
func (p *plan) listMirrorDefinitions(jobID int64) (definitions []string, err error) {
	for _, original := range p.tables {
		if !original.isSwapped() {
			continue
		}
		t, execution := original.withSchema(getMirrorSchema(jobID)), ""
		if t.source == nil {
			workspace, err := t.listMirrorWorkspace(jobID)
			if err != nil {
				return nil, err
			}
			if execution, err = p.buildMirrorExecution(t); err != nil {
				return nil, err
			}
			definitions = append(definitions, workspace...)
		}
		parameters := []string{"text", "boolean"}
		for _, column := range t.Key {
			parameters = append(parameters, t.Columns[t.FindColumn(column)].TypeName)
		}
		for _, leaf := range t.leaves {
			definitions = append(definitions, fmt.Sprintf(`CREATE FUNCTION %s(%s) RETURNS boolean LANGUAGE plpgsql AS %s`,
				getMirrorName(jobID, leaf.OID), strings.Join(parameters, ", "), syntax.QuoteLiteral(t.buildMirrorBody(jobID, leaf, execution))))
		}
	}
	return definitions, nil
}

func (t *table) listMirrorWorkspace(jobID int64) ([]string, error) {
	const layout = `LIKE {table} INCLUDING CONSTRAINTS INCLUDING GENERATED`
	definitions := []string{t.expand(`CREATE UNLOGGED TABLE {work} (` + layout + `) WITH (autovacuum_enabled = off); CREATE INDEX ON {work} ({key})`)}
	triggers, err := t.listTriggerDefinitions()
	for index := range triggers {
		triggers = append(triggers, t.expand(`ALTER TABLE {work} ENABLE ALWAYS TRIGGER %s`, getTriggerName(index)))
	}
	for _, target := range t.targets {
		definitions = append(definitions, target.expand(`CREATE TYPE {keys} AS (%s);
			CREATE UNLOGGED TABLE {added} (`+layout+`, pgland_transaction_id xid8 DEFAULT pg_current_xact_id()) WITH (autovacuum_enabled = off);
			CREATE INDEX ON {added} (pgland_transaction_id)`, target.formatKeyDefinitions()))
		for _, column := range slices.Sorted(maps.Keys(target.facts.Defaults)) {
			expression := target.facts.Defaults[column]
			if sequenceOID, isSerial := target.facts.Sequences[column]; isSerial {
				name := fmt.Sprintf("%s.take_%d_%d", t.workspaceSchema, target.OID, target.FindColumn(column))
				definitions, expression = append(definitions, fmt.Sprintf(`CREATE FUNCTION %s() RETURNS bigint LANGUAGE plpgsql AS $$
					DECLARE taken bigint := pgland_shadow.take_number(%d);
					BEGIN SELECT value INTO STRICT taken FROM pgland_shadow.reserved_%[2]d WHERE sequence_oid = %d AND number = taken; RETURN taken; END$$`,
					name, jobID, sequenceOID)), name+"()"
			}
			definitions = append(definitions, target.expand(`ALTER TABLE {added} ALTER %s SET DEFAULT (%s)`, syntax.QuoteIdentifier(column), expression))
		}
	}
	return append(definitions, triggers...), err
}

// formatMirrorKey returns the parameters that hold the key, each followed by the result of getSuffix.
func (t *table) formatMirrorKey(getSuffix func(column string) string) string {
	parameters := make([]string, len(t.Key))
	for index, column := range t.Key {
		parameters[index] = fmt.Sprintf("$%d%s", firstKeyParameter+index, getSuffix(column))
	}
	return strings.Join(parameters, ", ")
}

func (t *table) getMirrorKey() string { return t.formatMirrorKey(func(string) string { return "" }) }

// buildMirrorExecution returns a block that leaves the key's results in variables.
func (p *plan) buildMirrorExecution(t *table) (string, error) {
	key := t.getMirrorKey()
	statements := []string{t.expand(`INSERT INTO {work} ({stored}) SELECT {stored} FROM {table} t WHERE ({t.key}) = (%s)`, key)}
	for _, step := range t.steps {
		if step.isStatement() {
			binding := p.newBinding(t)
			binding.Schema, binding.Keys, binding.DropsReturning = t.workspaceSchema, &decompose.KeySet{Query: "(" + key + ")"}, true
			sql, err := step.Retarget(binding)
			if err != nil {
				return "", err
			}
			statements = append(statements, sql)
		}
	}
	statements = append(statements, t.expand(`pgland_rows := ARRAY(SELECT ROW(t.*)::{work} FROM {work} t WHERE ({t.key}) = (%s))`, key))
	for _, target := range t.targets {
		statements = append(statements, target.expand(`pgland_rows_%d := ARRAY(SELECT ROW(t.*)::{added} FROM {added} t WHERE pgland_transaction_id = pg_current_xact_id())`, target.OID))
	}
	return fmt.Sprintf("BEGIN\n%s;\nRAISE SQLSTATE '%s';\nEXCEPTION WHEN SQLSTATE '%[2]s' THEN NULL; END", strings.Join(statements, ";\n"), codeRolledBack), nil
}

// buildMirrorBody takes the result of buildMirrorExecution, unless t is a target.
func (t *table) buildMirrorBody(jobID int64, leaf *catalog.Table, execution string) string {
	key, copyName := t.getMirrorKey(), getObjectName("copy", jobID, leaf.OID)
	variables, statements := "", []string{`PERFORM set_config('pgland.shadow_secret', $1, true)`}
	rows := t.expand(`(SELECT * FROM {table} t WHERE ({t.key}) = (%s)) t`, key)
	if t.source == nil {
		variables, statements, rows = t.expand(`pgland_rows {work}[];`), append(statements, execution), `unnest(pgland_rows) t`
	} else {
		// If a customer has taken the key of an added row, storing must fail.
		statements = append(statements, fmt.Sprintf(`IF $2 THEN %s; RETURN true; END IF`, t.buildStore(rows, jobID, leaf)))
	}
	statements = append(statements, t.buildStore(rows, jobID, leaf)+t.buildConflictClause(),
		t.expand(`IF NOT FOUND THEN DELETE FROM %s s WHERE ({s.key}) = (%s); END IF`, copyName, key))
	keys := "(SELECT " + t.formatMirrorKey(func(column string) string { return " AS " + syntax.QuoteIdentifier(column) }) + ")"
	for _, target := range t.targets {
		variables += target.expand(`pgland_rows_%d {added}[];`, target.OID)
		statements = append(statements, t.buildAddedRemoval(target, keys, jobID)+` INTO pgland_unused`)
		statements = append(statements, target.listAddedStores(fmt.Sprintf(`unnest(pgland_rows_%d) t`, target.OID), "ROW("+key+")::text", jobID)...)
	}
	return fmt.Sprintf("#variable_conflict use_column\nDECLARE pgland_unused integer; %s\nBEGIN\n%s;\nRETURN true;\nEND", variables, strings.Join(statements, ";\n"))
}

// buildConflictClause makes a store update the existing row. A statement with an
// older snapshot can follow an update to the newest version, but not a deletion.
func (t *table) buildConflictClause() string {
	return t.expand(` ON CONFLICT ({key}) DO UPDATE SET (%s) = ROW(%s)`, t.formatCopiedColumns(""), t.formatCopiedColumns("excluded"))
}

// buildComparison returns the loaded keys for which the mirror's rows differ from those
// in the workspace. For the others, the mirror's added rows replace the workspace's,
// so that checks and effects see the generated values that will land.
func (s *script) buildComparison(jobID int64) string {
	var parts, adoptions, staged []string
	computed := []string{s.expand(`SELECT ROW({key})::text COLLATE "C", ROW(0, %s)::text COLLATE "C" FROM {work}`, s.formatCopiedColumns(""))}
	for _, leaf := range s.leaves {
		staged = append(staged, s.expand(`SELECT ROW({t.key})::text COLLATE "C", ROW(0, %s)::text COLLATE "C" FROM %s k, LATERAL (SELECT * FROM %s s WHERE ({s.key}) = ({k.key}) OFFSET 0) t`,
			s.formatCopiedColumns("t"), s.selectKeysOfLeaf(s.expand(`{keys}`), leaf), getObjectName("copy", jobID, leaf.OID)))
	}
	for _, target := range s.targets {
		name, columns := fmt.Sprintf("staged_%d", target.OID), target.formatCopiedColumns("t")
		var leaves []string
		for _, leaf := range target.leaves {
			leaves = append(leaves, target.expand(`SELECT k.%s, %s FROM %s k, LATERAL (SELECT * FROM %s s WHERE ({s.key}) = ({k.key}) OFFSET 0) t`,
				decompose.SourceColumn, columns, target.selectKeysOfLeaf(name+"_keys", leaf), getObjectName("copy", jobID, leaf.OID)))
		}
		parts = append(parts, s.expand(`%s_keys AS MATERIALIZED (SELECT source AS %s, (added_key::%s).* FROM {keys} k, LATERAL (SELECT * FROM %s s WHERE %s OFFSET 0) s),
			%[1]s AS MATERIALIZED (%[6]s)`, name, decompose.SourceColumn, target.expand(`{keys}`), getObjectName("origins", jobID, target.OID),
			s.getOriginCondition(), strings.Join(leaves, " UNION ALL ")))
		compared := slices.DeleteFunc(target.listStoredColumns(), func(column string) bool { return slices.Contains(target.generatedDefaults, column) })
		image := fmt.Sprintf(`SELECT %s, ROW(%d, ROW(%s))::text COLLATE "C" FROM `, decompose.SourceColumn, target.OID, decompose.JoinColumns("", compared))
		staged, computed = append(staged, image+name), append(computed, image+target.expand(`{added}`))
		adoptions = append(adoptions, target.expand(`, %s_dropped AS (DELETE FROM {added} WHERE %s NOT IN (TABLE differing)),
			%[1]s_adopted AS (INSERT INTO {added} ({stored}, %[2]s) SELECT {stored}, %[2]s FROM %[1]s WHERE %[2]s NOT IN (TABLE differing))`, name, decompose.SourceColumn))
	}
	parts = append(parts, fmt.Sprintf(`differing AS MATERIALIZED (SELECT DISTINCT source FROM (SELECT *, 1 FROM (%s) staged UNION ALL SELECT *, -1 FROM (%s) computed) r (source, image, sign)
		GROUP BY source, image HAVING sum(sign) <> 0)`, strings.Join(staged, " UNION ALL "), strings.Join(computed, " UNION ALL ")))
	return `WITH ` + strings.Join(parts, ", ") + strings.Join(adoptions, "") + ` SELECT ARRAY(TABLE differing)`
}
