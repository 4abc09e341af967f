package updatequeue

import (
	_ "embed" // The SQL of the temporary objects is an embedded file.
	"slices"
	"strconv"
	"strings"
	"text/template"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/syntax"
)

//go:embed objects.sql
var objectsSQL string

// formatObjects returns a string literal with the PL/pgSQL block that creates the objects.
func formatObjects(tables []tableObjects) (string, error) {
	templates := template.New("objects")
	formatBody := func(name string, input any) (string, error) {
		var body strings.Builder
		err := templates.ExecuteTemplate(&body, name, input)
		return syntax.QuoteLiteral(body.String()), err
	}
	templates.Funcs(template.FuncMap{"quote": syntax.QuoteIdentifier, "literal": syntax.QuoteLiteral, "list": formatColumns, "body": formatBody, "lockMode": formatLockMode})
	template.Must(templates.Parse(objectsSQL))
	return formatBody(templates.Name(), tables)
}

// tableObjects is the input of objects.sql for one table. A shape is an index into Statements.
type tableObjects struct {
	*analyzer.QueuedTable
	// KeyList has the names that the queue gives the columns of Key, and KeyTypes their types.
	KeyList  string
	KeyTypes []string
	// OperandCount is the greatest number of sums in one statement.
	OperandCount int
	// StableShapes lists the queries that read no changed column, so that their position among a key's entries does not matter.
	StableShapes []int
	// SummableShapes lists the shapes whose consecutive entries may become one.
	SummableShapes []int
}

func newTableObjects(table *analyzer.QueuedTable) tableObjects {
	objects := tableObjects{QueuedTable: table}
	var keyNames []string
	for index, name := range table.Key {
		keyNames = append(keyNames, "key_"+strconv.Itoa(index))
		objects.KeyTypes = append(objects.KeyTypes, table.Columns[table.FindColumn(name)].TypeName)
	}
	objects.KeyList = strings.Join(keyNames, ", ")
	for shape, statement := range table.Statements {
		objects.OperandCount = max(objects.OperandCount, len(statement.Sums))
		isStable := len(listAssignedColumns(statement)) == 0 &&
			!slices.ContainsFunc(statement.ReadColumns, func(name string) bool { return slices.Contains(table.ChangedColumns, name) })
		if isStable {
			objects.StableShapes = append(objects.StableShapes, shape)
		}
		if isStable || statement.IsSummable {
			objects.SummableShapes = append(objects.SummableShapes, shape)
		}
	}
	return objects
}

// formatLockMode returns the row lock with which a query is replayed: the strongest of its own, and one that protects its ReadColumns.
func formatLockMode(statement *analyzer.QueuedStatement) string {
	strength := pg.LockClauseStrength_LCS_FORKEYSHARE
	if len(statement.ReadColumns) > 0 {
		strength = pg.LockClauseStrength_LCS_FORSHARE
	}
	for _, clause := range statement.Fragment.Node.GetSelectStmt().GetLockingClause() {
		strength = max(strength, clause.GetLockingClause().GetStrength())
	}
	return map[pg.LockClauseStrength]string{
		pg.LockClauseStrength_LCS_FORKEYSHARE: "KEY SHARE", pg.LockClauseStrength_LCS_FORSHARE: "SHARE",
		pg.LockClauseStrength_LCS_FORNOKEYUPDATE: "NO KEY UPDATE", pg.LockClauseStrength_LCS_FORUPDATE: "UPDATE",
	}[strength]
}

// formatColumns returns a list of names, each after prefix.
func formatColumns(prefix string, names []string) string {
	references := make([]string, len(names))
	for index, name := range names {
		references[index] = prefix + syntax.QuoteIdentifier(name)
	}
	return strings.Join(references, ", ")
}

func listAssignedColumns(statement *analyzer.QueuedStatement) []string {
	names := slices.Clone(statement.ValueColumns)
	for _, sum := range statement.Sums {
		names = append(names, sum.Column)
	}
	return names
}
