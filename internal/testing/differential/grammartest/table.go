package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// column is a column that expressions can read.
type column struct {
	name   string
	family *family
	// declaration is the column's definition after its name.
	declaration string
	isGenerated bool
	isRequired  bool
	// isReference means that the column has a foreign key.
	isReference bool
}

// table is a table, a view or a named query.
type table struct {
	name          string
	qualifiedName string
	// references are the names by which the role reaches the rows.
	references []string
	columns    []*column
	// key is empty if the table has none, or if SerialColumn is its key.
	key []*column

	hasSerial     bool
	hasRandom     bool
	hasTimestamp  bool
	hasTrigger    bool
	hasChild      bool
	isPartitioned bool
	// hasImages means that pgland_old and pgland_new have exactly the table's changed rows.
	hasImages bool
}

func listValues(prefix string, columns []*column) []value {
	var values []value
	for _, item := range columns {
		values = append(values, value{prefix + item.name, item.family})
	}
	return values
}

func joinColumnNames(columns []*column) string { return joinValues(listValues("", columns)) }

func (t *table) listWritableColumns() []*column {
	return filterItems(t.columns, func(candidate *column) bool { return !candidate.isGenerated })
}

// getRowScope returns the scope of an index, a constraint or a generated column.
func (t *table) getRowScope() scope {
	return scope{values: listValues("", t.columns), isImmutable: true}
}

func (g *generator) generateIdentifier(prefix string, number int) string {
	if g.drawFeature("quoted identifier", 20) {
		return fmt.Sprintf(g.pickText(`"%s %d"`, `"%s""%d"`, `"É%s.%d"`, `"%s%%s'%d"`, `"{%s}\%d"`), prefix, number)
	}
	return fmt.Sprint(prefix, number)
}

func (g *generator) generateColumn(name string, f *family) *column {
	return &column{name: name, family: f, declaration: pickItem(g, append([]string{f.sqlType, f.sqlType}, f.declarations...))}
}

// generateTable adds a table to g.tables, and returns the statements that create it.
// The key of a table with isLog comes from a sequence, so that any insert into it can succeed.
func (g *generator) generateTable(isLog bool) []string {
	name := g.generateIdentifier("t", len(g.tables)+1)
	t := &table{name: name, qualifiedName: "public." + name, references: []string{name, name, "public." + name}, hasImages: true}
	if g.drawFeature("second schema", 25) {
		t.qualifiedName = "other." + name
		t.references = []string{t.qualifiedName}
	}
	t.hasSerial = isLog
	t.hasRandom = g.drawFeature("random column", 40)
	t.hasTimestamp = g.drawFeature("timestamp column", 70)
	if !isLog && !g.drawFeature("keyless table", 20) {
		t.key = append(t.key, g.generateColumn("id", g.pickFamily(isKeyFamily)))
		if g.drawFeature("composite key", 25) {
			t.key = append(t.key, g.generateColumn("id2", g.pickFamily(isKeyFamily)))
		}
	}
	for _, part := range t.key {
		part.isRequired = true
	}
	t.columns = slices.Clone(t.key)
	g.addValueColumns(t)
	foreignKeys := g.addForeignKey(t)
	statements := slices.Concat(g.generateCreateTable(t), foreignKeys)
	g.tables = append(g.tables, t)
	return statements
}

func (g *generator) addValueColumns(t *table) {
	for index := range g.drawInteger(2, 4) {
		f := integerFamily
		if index > 0 {
			f = g.pickFamily(isAnyFamily)
		}
		added := g.generateColumn(g.generateIdentifier("v", index+1), f)
		if g.drawFeature("default", 30) {
			added.declaration += " DEFAULT (" + g.generateExpression(f, scope{}, 1) + ")"
		}
		if g.drawFeature("not null", 20) {
			added.declaration += " NOT NULL"
			added.isRequired = true
		}
		t.columns = append(t.columns, added)
	}
	if g.drawFeature("generated column", 60) {
		t.columns = append(t.columns, g.generateDerivedColumn(t))
	}
}

// generateDerivedColumn returns a generated column whose expression names another column of t.
func (g *generator) generateDerivedColumn(t *table) *column {
	for {
		f := g.pickFamily(isAnyFamily)
		expression := g.generateExpression(f, t.getRowScope(), 1)
		if slices.ContainsFunc(t.columns, func(input *column) bool { return strings.Contains(expression, input.name) }) {
			return &column{name: "derived", family: f, isGenerated: true, declaration: formatGenerated(f, expression)}
		}
	}
}

func formatGenerated(f *family, expression string) string {
	return fmt.Sprintf("%s GENERATED ALWAYS AS (%s) STORED", f.sqlType, expression)
}

// addForeignKey makes t reference itself or an earlier table, from new or existing columns.
func (g *generator) addForeignKey(t *table) []string {
	candidates := g.tables
	if g.drawFeature("self reference", 20) {
		candidates = []*table{t}
	}
	parents := filterItems(candidates, func(candidate *table) bool { return len(candidate.key) > 0 })
	if len(parents) == 0 || !g.drawFeature("foreign key", 75) {
		return nil
	}
	parent := pickItem(g, parents)
	updateActions := []string{"NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"}
	deleteActions := []string{"NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"}
	var referencing []*column
	for _, part := range parent.key {
		added := &column{name: "parent_" + part.name, family: part.family, declaration: part.declaration, isReference: true}
		t.columns = append(t.columns, added)
		if g.drawFeature("generated column", 25) {
			added = &column{name: "derived_" + part.name, family: part.family, isGenerated: true, declaration: formatGenerated(part.family, added.name)}
			t.columns = append(t.columns, added)
			// PostgreSQL rejects the actions that would write a generated column.
			updateActions = updateActions[:2]
			deleteActions = deleteActions[:4]
		}
		referencing = append(referencing, added)
	}
	statements := []string{fmt.Sprintf("ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s)%s ON UPDATE %s ON DELETE %s%s",
		t.qualifiedName, joinColumnNames(referencing), parent.qualifiedName, joinColumnNames(parent.key), g.drawText(15, " MATCH FULL"),
		pickItem(g, updateActions), pickItem(g, deleteActions), g.generateDeferral())}
	if g.drawPercent(60) {
		statements = append(statements, fmt.Sprintf("CREATE INDEX ON %s (%s)", t.qualifiedName, joinColumnNames(referencing)))
	}
	return statements
}

func (g *generator) generateDeferral() string {
	if g.drawFeature("deferrable constraint", 40) {
		return g.pickText(" DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED")
	}
	return ""
}

func (g *generator) generateCreateTable(t *table) []string {
	var elements []string
	keyList := joinColumnNames(t.key)
	if t.hasSerial {
		keyList = SerialColumn
		elements = append(elements, SerialColumn+g.pickText(" bigserial", " bigint GENERATED ALWAYS AS IDENTITY", " integer GENERATED BY DEFAULT AS IDENTITY (CACHE 5)"),
			BatchColumn+" integer", SortKeyColumn+" bigint")
	}
	for _, item := range t.columns {
		elements = append(elements, item.name+" "+item.declaration)
	}
	if t.hasRandom {
		elements = append(elements, RandomColumn+" text DEFAULT "+g.generateRandomValue())
	}
	if t.hasTimestamp {
		elements = append(elements, TimestampColumn+" timestamptz"+g.drawText(60, " DEFAULT "+g.generateTransactionTime()))
	}
	if keyList != "" {
		elements = append(elements, "PRIMARY KEY ("+keyList+")")
	}
	create := fmt.Sprintf("CREATE TABLE %s (%s)", t.qualifiedName, joinList(elements))
	if len(t.key) == 0 || !g.drawFeature("partitioned table", 35) {
		return []string{create}
	}
	t.isPartitioned = true
	partitionKey := pickItem(g, t.key)
	bound := g.generateKeyLiteral(partitionKey.family, maxInitialKey/2)
	method := pickItem(g, [][]string{
		{"RANGE", "FOR VALUES FROM (MINVALUE) TO (" + bound + ")", "DEFAULT"},
		{"LIST", "FOR VALUES IN (" + bound + ", " + g.generateKeyLiteral(partitionKey.family, 1) + ")", "DEFAULT"},
		{"HASH", "FOR VALUES WITH (MODULUS 2, REMAINDER 0)", "FOR VALUES WITH (MODULUS 2, REMAINDER 1)"},
	})
	first := g.allocateName("public.part")
	// The second partition has other column numbers than its parent.
	second := g.allocateName("other.part")
	return []string{
		fmt.Sprintf("%s PARTITION BY %s (%s)", create, method[0], partitionKey.name),
		fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s", first, t.qualifiedName, method[1]),
		fmt.Sprintf("CREATE TABLE %[1]s (dropped integer, LIKE %[2]s INCLUDING GENERATED); ALTER TABLE %[1]s DROP dropped; ALTER TABLE %[2]s ATTACH PARTITION %[1]s %[3]s",
			second, t.qualifiedName, method[2]),
	}
}

func (g *generator) generateRandomValue() string {
	return g.pickText("gen_random_uuid()::text", "encode(float8send(random()), 'hex')")
}

func (g *generator) generateTransactionTime() string {
	return g.pickText("now()", "now()", "CURRENT_TIMESTAMP", "transaction_timestamp()", "pg_catalog.now()")
}

// generateRow returns the values of t's writable columns for a row with the key keyNumber.
func (g *generator) generateRow(t *table, keyNumber int) string {
	var items []string
	for index, item := range t.listWritableColumns() {
		switch {
		case index == 0 && len(t.key) > 0 && g.drawPercent(92):
			items = append(items, g.generateKeyLiteral(item.family, keyNumber))
		case item.name == "id2" || item.name == "parent_id2":
			items = append(items, g.generateKeyLiteral(item.family, pickItem(g, []int{1, 1, 1, 1, 7})))
		case !item.isRequired && g.drawPercent(10):
			items = append(items, "NULL")
		case item.isReference:
			items = append(items, g.generateKeyLiteral(item.family, g.drawInteger(1, min(keyNumber, maxInitialKey-3))))
		default:
			items = append(items, g.generateLiteral(item.family))
		}
	}
	return "(" + joinList(items) + ")"
}

func (g *generator) generateRowInsert(t *table, targetName string, keyNumber int) string {
	return fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", targetName, joinColumnNames(t.listWritableColumns()), g.generateRow(t, keyNumber))
}
