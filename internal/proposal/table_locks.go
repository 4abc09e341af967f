package proposal

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const lockNote = "LOCK is taken just before the commit. It waits for open writers, and for no plain reader."

// lockModes is in the order of PostgreSQL's lock levels. ACCESS EXCLUSIVE would also exclude pgland's own readers.
var lockModes = []string{"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE"}

// TableLock is one table of a LOCK statement. A landing takes it at the start of its fence.
type TableLock struct {
	// Schema is empty if the name has none.
	Schema, Table    string
	IncludesChildren bool
	// Mode is the text between IN and MODE.
	Mode string
}

// FormatStatement returns a LOCK statement for l.
func (l TableLock) FormatStatement() string {
	name := syntax.QuoteIdentifier(l.Table)
	if l.Schema != "" {
		name = syntax.QuoteIdentifier(l.Schema) + "." + name
	}
	if !l.IncludesChildren {
		name = "ONLY " + name
	}
	return "LOCK TABLE " + name + " IN " + l.Mode + " MODE"
}

// addTableLocks records the tables of statement if that is a LOCK.
func (p *fileParser) addTableLocks(statement *pg.Node) {
	for _, node := range statement.GetLockStmt().GetRelations() {
		table := node.GetRangeVar()
		level := min(int(statement.GetLockStmt().Mode), len(lockModes))
		lock := TableLock{Schema: table.Schemaname, Table: table.Relname, IncludesChildren: table.Inh, Mode: lockModes[level-1]}
		if !slices.Contains(p.file.TableLocks, lock) {
			p.file.TableLocks = append(p.file.TableLocks, lock)
		}
	}
}
