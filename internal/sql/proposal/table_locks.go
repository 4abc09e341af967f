package proposal

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const lockNote = "LOCK is taken just before the commit, and the statements after it must fit in that fence. It waits for the open transactions that hold a conflicting lock."

// The two strongest values of [TableLock.Mode].
const (
	LockExclusive       = "EXCLUSIVE"
	LockAccessExclusive = "ACCESS EXCLUSIVE"
)

// lockModes is in the order of PostgreSQL's lock levels.
var lockModes = []string{"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", LockExclusive, LockAccessExclusive}

// TableLock is one table of a LOCK statement. A landing takes it at the start of its fence.
type TableLock struct {
	// Schema is empty if the name has none.
	Schema, Table    string
	IncludesChildren bool
	// Mode is the text between IN and MODE.
	Mode string
	// StatementCount is the number of [File.Statements] that start before the LOCK, and so
	// can change its search path.
	StatementCount int
	// IsInBlock is true if the last of those statements contains the LOCK.
	IsInBlock bool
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

// IsAfterTableLock reports whether the statement at index follows or contains a LOCK.
func (f *File) IsAfterTableLock(index int) bool {
	if len(f.TableLocks) == 0 {
		return false
	}
	first := f.TableLocks[0]
	return index >= first.StatementCount || first.IsInBlock && index == first.StatementCount-1
}

// addTableLocks records the tables of statement if that is a LOCK. statementCount is [TableLock.StatementCount].
func (p *fileParser) addTableLocks(statement *pg.Node, statementCount int) {
	for _, node := range statement.GetLockStmt().GetRelations() {
		table := node.GetRangeVar()
		lock := TableLock{Schema: table.Schemaname, Table: table.Relname, IncludesChildren: table.Inh, Mode: lockModes[statement.GetLockStmt().Mode-1]}
		lock.StatementCount = statementCount
		lock.IsInBlock = statementCount > len(p.file.Statements)
		isSameLock := func(earlier TableLock) bool {
			return earlier == lock || lock.Schema != "" && earlier.Table == lock.Table && earlier.FormatStatement() == lock.FormatStatement()
		}
		if !slices.ContainsFunc(p.file.TableLocks, isSameLock) {
			p.file.TableLocks = append(p.file.TableLocks, lock)
		}
	}
}
