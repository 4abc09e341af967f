package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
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

// findMirrorRestriction says why a customer's transaction cannot stage all that its write changes, or returns "".
func (p *plan) findMirrorRestriction() string {
	for _, u := range p.units {
		switch {
		case !u.isMirrored():
		case len(u.table.fragments) > 0:
			return "it both inserts and changes rows of " + u.description
		case slices.ContainsFunc(p.writeInputs, func(input *derivedTable) bool { return input.owner.dependsOn(u) && input.getDeletedFrom() == nil }):
			return "it writes rows that depend on other changed rows of " + u.description
		}
	}
	return p.mirrorRestriction
}

// getDeletedFrom returns the table whose deleted rows d has for a foreign key's action, or nil.
func (d *derivedTable) getDeletedFrom() *table {
	if d.piece.table == nil {
		return nil
	}
	return d.piece.table.deletedFrom
}

// listMirrorDefinitions returns the objects of the job's own schema.
func (p *plan) listMirrorDefinitions(jobID int64) []string {
	w := workspace{schema: getMirrorSchema(jobID), jobID: jobID, isMirror: true}
	definitions := append(p.routines.ListDefinitions(w.schema), fmt.Sprintf(`CREATE FUNCTION %s.take_value(oid) RETURNS bigint LANGUAGE plpgsql AS $$
		DECLARE taken bigint := pgland_shadow.take_number(%d);
		BEGIN SELECT value INTO STRICT taken FROM pgland_shadow.reserved_%[2]d WHERE sequence_oid = $1 AND number = taken; RETURN taken; END$$`, w.schema, jobID))
	for _, t := range p.listSwappedTables() {
		if t.isModified() {
			definitions = append(definitions, p.listUnitDefinitions(w, t.unit)...)
		}
		parameters := []string{"text", "boolean"}
		for _, column := range t.Key {
			parameters = append(parameters, t.getColumn(column).TypeName)
		}
		definitions = append(definitions, fmt.Sprintf(`CREATE FUNCTION %s(%s) RETURNS boolean LANGUAGE plpgsql AS %s`,
			getMirrorName(jobID, t.OID), strings.Join(parameters, ", "), syntax.QuoteLiteral(p.buildMirrorBody(w, t))))
	}
	// A customer's session can have another session_replication_role.
	return append(definitions, fmt.Sprintf(`DO $$DECLARE command text; BEGIN FOR command IN
		SELECT format('ALTER TABLE %%s ENABLE ALWAYS TRIGGER %%I', tgrelid::regclass, tgname) FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
		WHERE relnamespace = '%s'::regnamespace LOOP EXECUTE command; END LOOP; END$$`, w.schema))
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

func (t *table) formatMirroredOrigin() string {
	return `ROW(` + strings.Join(t.listKeyParameters(), ", ") + `)::text COLLATE "C"`
}

// buildMirrorExecution returns a block that leaves the key's results in variables.
func (p *plan) buildMirrorExecution(w workspace, t *table) string {
	statements := []string{
		w.expand(t, `INSERT INTO {work} ({stored}) SELECT {stored} FROM {table} t WHERE %s`, t.formatMirrorFilter("t")),
		`pgland_is_live := FOUND`,
	}
	for _, step := range t.unit.steps {
		if step.kind == kindWrite && !step.isOmittedFromMirror {
			statements = append(statements, p.routines.Rewrite(step.format(w), w.schema))
		}
	}
	statements = append(statements, w.expand(t, `pgland_rows := ARRAY(SELECT ROW(t.*)::{work} FROM {work} t WHERE %s)`, t.formatMirrorFilter("t")))
	var deletions []string
	for _, input := range p.writeInputs {
		if input.getDeletedFrom() == t {
			deletions = addDistinct(deletions, fmt.Sprintf(`EXISTS (SELECT FROM %s WHERE %s = %s)`, input.getRowsName(w), originColumn, t.formatMirroredOrigin()))
		}
	}
	// The children in the copies follow the parent's staged fate.
	if len(deletions) > 0 {
		statements = append(statements,
			fmt.Sprintf(`IF pgland_is_live AND (cardinality(pgland_rows) = 0) <> (%s) THEN RAISE foreign_key_violation; END IF`, strings.Join(deletions, " OR ")))
	}
	for _, added := range t.unit.listCopiedFragments() {
		statements = append(statements,
			fmt.Sprintf(`pgland_rows_%d := ARRAY(SELECT ROW(t.*)::%s FROM %[2]s t WHERE %s = %s)`, added.number, added.getName(w), originColumn, t.formatMirroredOrigin()))
	}
	return fmt.Sprintf("BEGIN\n%s;\nRAISE SQLSTATE '%s';\nEXCEPTION WHEN SQLSTATE '%[2]s' THEN NULL; END", strings.Join(statements, ";\n"), codeRolledBack)
}

func (p *plan) buildMirrorBody(w workspace, t *table) string {
	variables := []string{`pgland_is_live boolean;`}
	statements := []string{`PERFORM set_config('pgland.shadow_secret', $1, true)`}
	rows := t.expand(`(SELECT * FROM {table} t WHERE %s) t`, t.formatMirrorFilter("t"))
	var fragments []*fragment
	if t.isModified() {
		variables = append(variables, w.expand(t, `pgland_rows {work}[];`))
		statements = append(statements, p.buildMirrorExecution(w, t))
		rows = `unnest(pgland_rows) t`
		fragments = t.unit.listCopiedFragments()
	} else {
		// If a customer has taken the key of an added row, storing must fail.
		statements = append(statements, fmt.Sprintf(`IF $2 THEN %s; RETURN true; END IF`, t.formatStore(w, rows)))
	}
	statements = append(statements, t.formatStore(w, rows)+t.buildConflictClause(),
		w.expand(t, `IF NOT FOUND THEN DELETE FROM {copy} s WHERE %s; END IF`, t.formatMirrorFilter("s")))
	for _, added := range fragments {
		variables = append(variables, fmt.Sprintf(`pgland_rows_%d %s[];`, added.number, added.getName(w)))
		statements = append(statements, added.formatCopyRemoval(w, fmt.Sprintf(`DELETE FROM %s WHERE %s = %s`, added.getOriginsName(w), originColumn, t.formatMirroredOrigin())))
		statements = append(statements, added.listStores(w, fmt.Sprintf(`unnest(pgland_rows_%d) t`, added.number))...)
	}
	return fmt.Sprintf("#variable_conflict use_column\nDECLARE %s\nBEGIN\n%s;\nRETURN true;\nEND", strings.Join(variables, " "), strings.Join(statements, ";\n"))
}

// buildConflictClause makes a store update the existing row. A statement with an
// older snapshot can follow an update to the newest version, but not a deletion.
func (t *table) buildConflictClause() string {
	return t.expand(` ON CONFLICT ({key}) DO UPDATE SET (%s) = ROW(%s)`, t.formatCopiedColumns(""), t.formatCopiedColumns("excluded"))
}

// canAdoptMirroredRows is true if no step before the comparison keeps a generated value of an added row,
// and replacing those rows fires no trigger.
func (u *unit) canAdoptMirroredRows() bool {
	hasCopyOrTrigger := slices.ContainsFunc(u.fragments, func(added *fragment) bool {
		return len(added.triggers) > 0 || (added.table.isLocal && len(added.table.generatedColumns) > 0)
	})
	return !hasCopyOrTrigger && !slices.ContainsFunc(u.steps, func(step *stagedStep) bool {
		if step.derived == nil || step.isQuery() {
			return false
		}
		exported := step.derived.piece.table
		return exported == nil || slices.ContainsFunc(step.derived.columns, exported.mayBeGenerated)
	})
}

// buildMirrorComparison returns the loaded keys for which the mirror's rows differ from those
// in the workspace. For the others, the mirror's added rows replace the workspace's,
// so that checks and effects see the generated values that will land.
func (s *script) buildMirrorComparison(w workspace) string {
	var parts []string
	var adoptions []string
	computed := []string{w.expand(s.table, `SELECT {t.origin}, ROW(0, %s)::text COLLATE "C" FROM {work} t`, s.table.formatCopiedColumns(""))}
	staged := []string{w.expand(s.table, `SELECT {t.origin}, ROW(0, %s)::text COLLATE "C" FROM {keys} k, LATERAL (SELECT * FROM {copy} s WHERE {s=k} OFFSET 0) t`,
		s.table.formatCopiedColumns("t"))}
	for _, added := range s.listCopiedFragments() {
		target := added.table
		name := fmt.Sprintf("staged_%d", added.number)
		parts = append(parts, w.expand(target, `%s AS MATERIALIZED (SELECT k.%s, %s FROM %s loaded,
			LATERAL (SELECT * FROM %s k WHERE k.%[2]s = ROW(loaded.*)::text COLLATE "C" OFFSET 0) k, LATERAL (SELECT * FROM {copy} s WHERE {s=k} OFFSET 0) t)`,
			name, originColumn, target.formatCopiedColumns("t"), s.getKeysName(w), added.getOriginsName(w)))
		compared := target.listStoredColumns()
		// The mirror's identifiers are reserved before the customer's write. If they must follow it or cannot be adopted, they differ, and the fence replaces them.
		isAdopted := !s.generatesUnderRowLock && s.canAdoptMirroredRows()
		if isAdopted {
			compared = slices.DeleteFunc(compared, target.isAlwaysGenerated)
		}
		image := fmt.Sprintf(`SELECT %s, ROW(%d, ROW(%s))::text COLLATE "C" FROM `, originColumn, target.OID, joinColumns("", compared))
		staged = append(staged, image+name)
		computed = append(computed, image+added.getName(w))
		if !isAdopted {
			continue
		}
		adoptions = append(adoptions, target.expand(`, %s_dropped AS (DELETE FROM %s WHERE %s NOT IN (TABLE differing)),
			%[1]s_adopted AS (INSERT INTO %s ({stored}, %s) SELECT {stored}, %[3]s FROM %[1]s WHERE %[3]s NOT IN (TABLE differing))`, name, added.getName(w), originColumn))
	}
	parts = append(parts, fmt.Sprintf(`differing AS MATERIALIZED (SELECT DISTINCT source FROM (SELECT *, 1 FROM (%s) staged UNION ALL SELECT *, -1 FROM (%s) computed) r (source, image, sign)
		GROUP BY source, image HAVING sum(sign) <> 0)`, strings.Join(staged, " UNION ALL "), strings.Join(computed, " UNION ALL ")))
	return `WITH ` + strings.Join(parts, ", ") + strings.Join(adoptions, "") + ` SELECT ARRAY(TABLE differing)`
}
