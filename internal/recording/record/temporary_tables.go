package record

// A commit drops or empties temporary tables, whichever code created them with ON COMMIT,
// and so does DISCARD. The landing has neither, so the file repeats what the branch showed.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// TemporaryTables says for the name of each temporary table of a session whether it has pages.
type TemporaryTables map[string]bool

// temporaryTable is one that the landing has at the current position of the file.
type temporaryTable struct {
	connection int64
	hasPages   bool
	// hasSeenCommit is true from the end of a transaction to the connection's next statement.
	hasSeenCommit bool
}

// synchronizeTemporaryTables returns the statements that give the landing the
// temporary tables with which entry started.
func (b *builder) synchronizeTemporaryTables(entry *Entry) (string, error) {
	var statements strings.Builder
	for _, name := range slices.Sorted(maps.Keys(b.temporaryTables)) {
		table := b.temporaryTables[name]
		hasPages, exists := entry.TemporaryTables[name]
		_, isCreated := entry.FinalTemporaryTables[name]
		quotedName := "pg_temp." + syntax.QuoteIdentifier(name)
		switch {
		case table.connection != entry.Connection && (isCreated || b.generated.schema.tables[name] != nil):
			return "", newSharedTableError(name)
		case table.connection != entry.Connection:
			continue
		case !exists:
			fmt.Fprintf(&statements, "DROP TABLE %s CASCADE;\n", quotedName)
			delete(b.temporaryTables, name)
		case table.hasPages && !hasPages:
			fmt.Fprintf(&statements, "DELETE FROM %s WHERE true;\n", quotedName)
		case table.hasSeenCommit && !hasPages:
			// It is unknown whether the commit would have deleted the rows that the table has at landing.
			fmt.Fprintf(&statements, "SELECT pgland.assert_row_count(%s, count(*), 0) FROM %s;\n", QuoteText("the temporary table "+name), quotedName)
		}
		table.hasPages = table.hasPages && hasPages
		table.hasSeenCommit = false
	}
	return statements.String(), nil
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

// trackCommit follows the end of a writing transaction.
func (b *builder) trackCommit(connection int64) {
	for _, table := range b.temporaryTables {
		table.hasSeenCommit = table.hasSeenCommit || table.connection == connection
	}
}

// formatFinalDrops drops the temporary tables that would hide a permanent one from the file's checks.
func (b *builder) formatFinalDrops() string {
	var statements strings.Builder
	for _, name := range slices.Sorted(maps.Keys(b.temporaryTables)) {
		if b.generated.schema.tables[name] != nil {
			fmt.Fprintf(&statements, "DROP TABLE pg_temp.%s CASCADE;\n", syntax.QuoteIdentifier(name))
		}
	}
	return statements.String()
}
