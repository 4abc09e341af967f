package record

// A commit drops or empties temporary tables, whichever code created them with ON COMMIT,
// and so does DISCARD. The landing has neither, so the file repeats what the branch showed.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// TemporaryTables says for the name of each temporary table of a session whether it has pages.
type TemporaryTables map[string]bool

// temporaryTable is one that the landing has at the current position of the file.
type temporaryTable struct {
	connection int64
	hasPages   bool
}

// synchronizeTemporaryTables drops the temporary tables that the session no longer had when entry started.
func (b *builder) synchronizeTemporaryTables(entry *Entry) (string, error) {
	var statements strings.Builder
	for _, name := range slices.Sorted(maps.Keys(b.temporaryTables)) {
		_, exists := entry.TemporaryTables[name]
		_, isCreated := entry.FinalTemporaryTables[name]
		isOwn := b.temporaryTables[name].connection == entry.Connection
		if !isOwn && (isCreated || b.generated.schema.tables[name] != nil) {
			return "", newSharedTableError(name)
		}
		if isOwn && !exists {
			statements.WriteString(b.dropTemporaryTable(name))
		}
	}
	return statements.String(), nil
}

func (b *builder) dropTemporaryTable(name string) string {
	delete(b.temporaryTables, name)
	delete(b.tableConnections, name)
	return "DROP TABLE pg_temp." + syntax.QuoteIdentifier(name) + " CASCADE;\n"
}

func newSharedTableError(name string) error {
	return fmt.Errorf("another connection has a temporary table named %q, and a landing is one session", name)
}

// trackTemporaryTables follows a committed write.
func (b *builder) trackTemporaryTables(entry *Entry) {
	maps.DeleteFunc(b.temporaryTables, func(_ string, table *temporaryTable) bool { return table.connection == entry.Connection })
	for name, hasPages := range entry.FinalTemporaryTables {
		b.temporaryTables[name] = &temporaryTable{connection: entry.Connection, hasPages: hasPages}
	}
}

// formatCommitActions returns the statements that do to temporary tables what the commit after entry did.
func (b *builder) formatCommitActions(entry *Entry) string {
	var statements strings.Builder
	var deletions []string
	for _, name := range slices.Sorted(maps.Keys(b.temporaryTables)) {
		table := b.temporaryTables[name]
		hasPages, exists := entry.CommittedTemporaryTables[name]
		quotedName := "pg_temp." + syntax.QuoteIdentifier(name)
		switch {
		case !entry.EndsTransaction || table.connection != entry.Connection || hasPages:
			continue
		case !exists:
			statements.WriteString(b.dropTemporaryTable(name))
		case table.hasPages:
			deletions = append(deletions, "DELETE FROM "+quotedName+" WHERE true")
		default: // It is unknown whether the commit would have deleted the rows that the table has at landing.
			fmt.Fprintf(&statements, "SELECT pgland.assert_row_count(%s, count(*), 0) FROM %s;\n", QuoteText("the temporary table "+name), quotedName)
		}
		table.hasPages = false
	}
	return statements.String() + joinDeletions(deletions)
}

// mayDefineCommitAction reports whether entry is procedural code that can create a temporary table with ON COMMIT.
func mayDefineCommitAction(entry *Entry) bool {
	root := parseEntry(entry)
	text := strings.ToLower(entry.SQL)
	return (root.GetDoStmt() != nil || root.GetCreateFunctionStmt() != nil) && strings.Contains(text, "temp") && strings.Contains(text, "commit")
}

// formatTemporaryTableAssertion covers a table with ON COMMIT that procedural code creates only on the landing's data. No commit would drop it.
func (b *builder) formatTemporaryTableAssertion(entry *Entry) string {
	if !b.generated.schema.hasCommitActions && !b.hasProceduralCommitActions {
		return ""
	}
	return fmt.Sprintf("SELECT pgland.assert_row_count('the temporary tables after statement %d', count(*), %d)\n"+
		"FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r' AND NOT starts_with(relname, 'pgland_');\n", entry.Number, len(b.temporaryTables))
}

// joinDeletions returns one statement for all deletions, at whose end the foreign keys between their tables hold.
func joinDeletions(deletions []string) string {
	if len(deletions) == 0 {
		return ""
	}
	var statement strings.Builder
	separator := "WITH"
	for index, deletion := range deletions[1:] {
		fmt.Fprintf(&statement, "%s deleted_%d AS (%s)\n", separator, index+1, deletion)
		separator = ","
	}
	return statement.String() + deletions[0] + ";\n"
}

// formatFinalDrops drops the temporary tables that would hide a permanent one from the file's checks.
func (b *builder) formatFinalDrops() string {
	var statements strings.Builder
	for _, name := range slices.Sorted(maps.Keys(b.temporaryTables)) {
		if b.generated.schema.tables[name] != nil {
			statements.WriteString(b.dropTemporaryTable(name))
		}
	}
	return statements.String()
}
