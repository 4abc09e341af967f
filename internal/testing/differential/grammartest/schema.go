package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

const secretDeclaration = "secret text DEFAULT '" + SecretValue + "'"

// settingValues has settings that change what SQL means or how it runs, each followed by its values.
var settingValues = [][]string{
	{"search_path", "other, public", "public, ext", "public, pg_catalog", "public"},
	{"app.tenant", "1", "2", "5"},
	{"TimeZone", "'America/New_York'", "'Asia/Kathmandu'"},
	{"IntervalStyle", "sql_standard", "iso_8601"},
	{"bytea_output", "escape"},
	{"quote_all_identifiers", "on"},
	{"default_text_search_config", "simple"},
	{"enable_seqscan", "off"},
	{"plan_cache_mode", "force_generic_plan"},
}

// syntaxSettingValues change how SQL or values are parsed and printed. They are a feature
// of their own, because pgland runs a proposal unchanged under any of them.
var syntaxSettingValues = [][]string{
	{"DateStyle", "'SQL, DMY'", "'German'", "'ISO, DMY'", "'Postgres, MDY'"},
	{"extra_float_digits", "-3", "0"},
	{"transform_null_equals", "on"},
	{"array_nulls", "off"},
}

// generateSetting returns the name of a setting and a value.
func (g *generator) generateSetting() (string, string) {
	candidates := filterItems(settingValues, func(setting []string) bool { return g.hasFeature("setting " + setting[0]) })
	setting := pickItem(g, slices.Concat(candidates, settingValues[:2]))
	if g.drawFeature("syntax setting", 25) {
		setting = pickItem(g, syntaxSettingValues)
	}
	return setting[0], pickItem(g, setting[1:])
}

func (g *generator) generateDefaultSetting() string {
	name, setting := g.generateSetting()
	owner := g.pickText("ROLE app", "ROLE app IN DATABASE app", "DATABASE app")
	if g.drawFeature("syntax setting", 6) {
		// A proposal may not set these itself.
		return "ALTER " + owner + " SET " + g.pickText("standard_conforming_strings = off", "default_transaction_isolation = 'repeatable read'")
	}
	if g.drawPercent(10) {
		return "ALTER " + owner + " RESET ALL"
	}
	return fmt.Sprintf("ALTER %s SET %s = %s", owner, name, setting)
}

func (g *generator) generateSchema() []string {
	statements := []string{
		"CREATE SEQUENCE public.counter",
		"CREATE TABLE public.signals (id integer PRIMARY KEY, author text)",
		`SELECT lo_from_bytea(4000, '\x03'); GRANT ALL ON LARGE OBJECT 4000 TO app`,
	}
	if g.hasFeature("function") {
		statements = append(statements, g.generateFunction()...)
	}
	tableCount := g.drawInteger(3, 4)
	for index := range tableCount {
		statements = append(statements, g.generateTable(index == tableCount-1)...)
	}
	for _, t := range g.tables {
		for range g.drawInteger(0, 2) {
			statements = append(statements, g.generateTableProperty(t))
		}
		for index := range maxInitialKey {
			statements = append(statements, g.generateRowInsert(t, t.qualifiedName, index+1))
		}
	}
	for _, t := range g.tables {
		statements = append(statements, g.generateVariant(t)...)
	}
	for range 2 {
		if g.drawFeature("reading function", 70) {
			statements = append(statements, g.generateFunction()...)
		}
		if g.drawFeature("view", 50) {
			statements = append(statements, g.generateView())
		}
	}
	for _, t := range slices.Concat(g.tables, g.tables) {
		if g.drawFeature("trigger", 30) {
			statements = append(statements, g.generateTrigger(t))
		}
	}
	for g.drawFeature("default setting", 65) {
		statements = append(statements, g.generateDefaultSetting())
	}
	return statements
}

// generateTableProperty returns DDL that adds a constraint, an index or a storage property to t.
func (g *generator) generateTableProperty(t *table) string {
	rowScope := t.getRowScope()
	// The last columns are the generated and the referencing ones.
	ordered := filterOrderedValues(rowScope.values[len(t.key):])
	subject := pickItem(g, []value{pickItem(g, ordered), ordered[len(ordered)-1]})
	integers := filterValues(ordered, integerFamily)
	alter := "ALTER TABLE " + t.qualifiedName
	return g.expandRule([]production{
		{"", 2, true, func() string {
			return fmt.Sprintf("CREATE INDEX ON %s USING %s (%s)", t.qualifiedName, g.pickText("btree", "btree", "hash"), subject.sql)
		}},
		{"check constraint", 3, true, func() string {
			return fmt.Sprintf("%s ADD CHECK (%s <> %s OR %s)%s",
				alter, subject.sql, g.generateLiteral(subject.family), g.generatePredicate(rowScope.values, rowScope), g.drawText(30, " NOT VALID"))
		}},
		{"unique constraint", 2, !t.isPartitioned, func() string {
			columns := slices.Compact([]string{subject.sql, pickItem(g, ordered).sql})
			return fmt.Sprintf("%s ADD UNIQUE%s (%s)%s", alter, g.drawText(20, " NULLS NOT DISTINCT"), joinList(columns), g.generateDeferral())
		}},
		{"expression index", 2, !t.isPartitioned, func() string {
			return fmt.Sprintf("CREATE %sINDEX ON %s (%s, (%s))%s", g.drawText(60, "UNIQUE "), t.qualifiedName, subject.sql,
				g.generateExpression(integerFamily, rowScope, 1), g.generateWhere(source{values: rowScope.values}, rowScope))
		}},
		{"exclusion constraint", 3, !t.isPartitioned, func() string {
			element := g.pickText("btree ("+subject.sql+" WITH =)", fmt.Sprintf("gist (int8range(%[1]s, %[1]s + 1) WITH &&) WHERE (%[1]s IS NOT NULL)", pickItem(g, integers).sql))
			return alter + " ADD EXCLUDE USING " + element + g.generateDeferral()
		}},
		{"replica identity", 2, true, func() string { return alter + " REPLICA IDENTITY " + g.pickText("FULL", "FULL", "NOTHING", "DEFAULT") }},
		{"replica identity index", 1, len(t.key) > 0, func() string {
			name := g.allocateName("identity")
			return fmt.Sprintf("CREATE UNIQUE INDEX %s ON %s (%s); %s REPLICA IDENTITY USING INDEX %[1]s", name, t.qualifiedName, joinColumnNames(t.key), alter)
		}},
		{"added column", 2, true, func() string {
			name := g.allocateName("extra")
			// PostgreSQL 17 rejects a virtual column.
			virtual := " GENERATED ALWAYS AS (" + pickItem(g, integers).sql + "::bigint % 5) VIRTUAL"
			return alter + " ADD " + name + " integer" + g.pickText(" DEFAULT 7", " NOT NULL DEFAULT 7", "; "+alter+" DROP "+name, virtual, virtual+" CHECK ("+name+" <> -1)")
		}},
		{"statistics", 1, true, func() string { return "ANALYZE " + t.qualifiedName }},
	})
}

// generateVariant may give t a child, a table of the same name, or parts that the role cannot read.
func (g *generator) generateVariant(t *table) []string {
	alter := "ALTER TABLE " + t.qualifiedName
	visible := joinList(t.listColumnNames())
	var statements []string
	switch {
	case !t.isPartitioned && !t.hasSerial && g.drawFeature("inheritance", 20):
		t.hasChild = true
		child := g.allocateName("public.child")
		statements = []string{fmt.Sprintf("CREATE TABLE %[1]s (%[2]s) INHERITS (%[3]s); REVOKE ALL ON %[1]s FROM app", child, secretDeclaration, t.qualifiedName)}
		if len(t.key) > 0 && g.drawPercent(50) {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD PRIMARY KEY (%s)", child, joinColumnNames(t.key)))
		}
		for index := range 3 {
			statements = append(statements, g.generateRowInsert(t, child, 2*maxInitialKey+index))
		}
	case slices.Contains(t.references, t.name) && g.drawFeature("same name in two schemas", 20):
		statements = []string{fmt.Sprintf("CREATE TABLE other.%s (LIKE %s INCLUDING ALL)", t.name, t.qualifiedName)}
		for index := range maxInitialKey / 2 {
			statements = append(statements, g.generateRowInsert(t, "other."+t.name, 2*index+1))
		}
	case g.drawFeature("column privileges", 12):
		statements = []string{fmt.Sprintf("%s ADD %s; REVOKE SELECT ON %[3]s FROM app; GRANT SELECT (%[4]s) ON %[3]s TO app", alter, secretDeclaration, t.qualifiedName, visible)}
	case g.drawFeature("schema without usage", 12):
		statements = []string{fmt.Sprintf("%[1]s ADD %[2]s; %[1]s SET SCHEMA hidden; CREATE VIEW %[3]s AS SELECT %[4]s FROM hidden.%[5]s",
			alter, secretDeclaration, t.qualifiedName, visible, t.name)}
		t.qualifiedName = "hidden." + t.name
	case g.drawFeature("row security", 20):
		statements = []string{g.generatePolicy(t) + "; " + alter + " ENABLE ROW LEVEL SECURITY"}
	default:
		return nil
	}
	t.hasImages = false
	return statements
}

// listColumnNames includes the columns with generated values.
func (t *table) listColumnNames() []string {
	names := []string{joinColumnNames(t.columns)}
	if t.hasSerial {
		names = append(names, SerialColumn, BatchColumn, SortKeyColumn)
	}
	if t.hasRandom {
		names = append(names, RandomColumn)
	}
	if t.hasTimestamp {
		names = append(names, TimestampColumn)
	}
	return names
}

// listEarlierTables returns the tables that t's triggers and policies may read. They
// write only later ones, which rules out recursion.
func (g *generator) listEarlierTables(t *table) []*table { return g.tables[:slices.Index(g.tables, t)] }

func (g *generator) generatePolicy(t *table) string {
	g.scanBudget = 1
	values := listValues(t.name+".", t.columns)
	tenantCondition := pickItem(g, filterValues(values, integerFamily)).sql + "::text > current_setting('app.tenant', true)"
	condition := g.generatePredicate(values, scope{relations: g.listEarlierTables(t)}) + g.drawText(50, " OR "+tenantCondition)
	return fmt.Sprintf("CREATE POLICY %s ON %s%s USING (%s)%s",
		g.allocateName("policy"), t.qualifiedName, g.drawText(50, " TO app"), condition, g.drawText(70, " WITH CHECK (true)"))
}

func (g *generator) generateView() string {
	g.scanBudget = 2
	s := g.getStatementScope()
	output := g.generateShape(s)
	query := g.generateQuery(output, s)
	view := output.describeRelation(g.allocateName("view"))
	g.views = append(g.views, view)
	return fmt.Sprintf("CREATE VIEW %s%s AS %s", view.name, g.pickText("", "", " WITH (security_invoker)", " WITH (security_barrier)"), query)
}

// getStatementScope returns the scope of a top-level statement.
func (g *generator) getStatementScope() scope {
	s := scope{relations: g.tables, allowsReadingFunctions: true, isExecutedOnce: true}
	if !g.isRowWise {
		s.relations = slices.Concat(g.tables, g.tables, g.views, g.temporaryTables, g.temporaryTables, g.temporaryTables)
	}
	return s
}

// generateSchemaChange returns DDL after which the scenario's SQL is still well formed.
func (g *generator) generateSchemaChange(t *table) string {
	alter := "ALTER TABLE " + g.drawText(20, "IF EXISTS ") + t.qualifiedName + " "
	changed := pickItem(g, t.listWritableColumns())
	return g.expandRule([]production{
		{"", 4, true, func() string { return g.generateTableProperty(t) }},
		{"", 2, true, func() string { return g.generateTrigger(t) }},
		{"", 3, len(g.listReadingFunctions()) > 0, func() string { return g.defineFunction(pickItem(g, g.listReadingFunctions())) }},
		{"row security", 1, true, func() string { return g.generatePolicy(t) }},
		{"", 5, true, func() string {
			typeChange := " TYPE " + changed.family.sqlType
			// After a change of type, a PL/pgSQL trigger fails in exactly those sessions that have run it before.
			if t.hasTrigger {
				typeChange = " DROP DEFAULT"
			}
			var actions []string
			for range g.drawInteger(1, 2) {
				actions = append(actions, g.pickText(
					"ALTER "+changed.name+typeChange, "ALTER "+changed.name+" SET DEFAULT "+g.generateLiteral(changed.family),
					"ALTER "+changed.name+" SET NOT NULL", "ALTER "+changed.name+" SET STATISTICS 10", "SET (fillfactor = 70)"))
			}
			// After SET LOGGED, PostgreSQL can leave a table's sequence behind on its standbys (journal/differential-test.md).
			if !t.hasSerial && g.drawPercent(25) {
				actions[g.random.IntN(len(actions))] = "SET UNLOGGED"
				return alter + joinList(actions) + "; " + alter + "SET LOGGED"
			}
			return alter + joinList(actions)
		}},
		{"", 1, true, func() string {
			return fmt.Sprintf("%[1]sRENAME %[2]s TO renamed; %[1]sRENAME renamed TO %[2]s", alter, changed.name)
		}},
		{"", 2, true, func() string {
			undone := g.pickText(alter+"DROP "+changed.name, "DROP TABLE "+t.qualifiedName, alter+"SET SCHEMA types", alter+"OWNER TO app")
			return strings.Join([]string{"SAVEPOINT undone", undone, "ROLLBACK TO undone"}, "; ")
		}},
		{"", 1, !t.isPartitioned, func() string { return "REINDEX TABLE " + t.qualifiedName }},
	})
}
