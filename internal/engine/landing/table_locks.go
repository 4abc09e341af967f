package landing

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// fileLock is a table of the file's LOCK statements.
type fileLock struct {
	proposal.TableLock
	// schemaNames is the search path for the table. It is nil if that is unknown.
	schemaNames []string
}

// listFileLocks resolves the search path of each of file's locks. initialPath is the session's, and executed is file's footprint.
func listFileLocks(file *proposal.File, executed *footprint.Footprint, initialPath []string) (locks []fileLock) {
	path := initialPath
	statementIndex := 0
	for _, lock := range file.TableLocks {
		if lock.Schema != "" {
			locks = append(locks, fileLock{lock, []string{lock.Schema}})
			continue
		}
		for ; executed.ChangesMeaning && statementIndex < min(lock.StatementCount, len(file.Statements)); statementIndex++ {
			if executed.MayChangeSettings(footprint.Origin{Part: footprint.PartChange, Index: statementIndex}) {
				path = computeSearchPath(file.Statements[statementIndex].SQL, path, initialPath)
			}
		}
		locks = append(locks, fileLock{lock, path})
	}
	return locks
}

// computeSearchPath returns the search path after sql, a statement that can change a setting, or nil if that is unknown.
func computeSearchPath(sql string, previousPath, initialPath []string) []string {
	statements, err := syntax.Parse(sql)
	if err != nil {
		return nil
	}
	setting := statements[0].Node.GetVariableSetStmt()
	switch name := strings.ToLower(setting.GetName()); {
	case name == "" || name == "role" || name == "session_authorization":
		return nil
	case name != "search_path" || setting.Kind == pg.VariableSetKind_VAR_SET_CURRENT:
		return previousPath
	case setting.Kind != pg.VariableSetKind_VAR_SET_VALUE:
		return initialPath
	}
	var path []string
	for _, argument := range setting.Args {
		schemaName, isString := syntax.GetStringConstant(argument)
		if !isString {
			return nil
		}
		path = append(path, schemaName)
	}
	return path
}

// postponesAccessExclusive reports whether the observer's sessions read tables inside the fence.
func (a *attempt) postponesAccessExclusive() bool {
	return a.executor != nil && a.executor.hasStep(usesView)
}

// queueFileLocks takes the locks of the file's LOCK statements. The gate waits only for transactions
// that are committing. These locks also wait for the open ones, as they would in psql.
func (a *attempt) queueFileLocks(batch *pgx.Batch) {
	locks := slices.Clone(a.fileLocks)
	for index, lock := range locks {
		if lock.Mode == proposal.LockAccessExclusive && a.postponesAccessExclusive() {
			locks[index].Mode = proposal.LockExclusive
		}
	}
	a.queueNamedLocks(batch, locks)
}

// queueFileLockUpgrades precedes the commit. It waits for the readers that queueFileLocks has admitted.
// None of them has committed a write since, so their transactions precede the landing's.
func (a *attempt) queueFileLockUpgrades(batch *pgx.Batch) {
	if a.postponesAccessExclusive() {
		a.queueNamedLocks(batch, slices.DeleteFunc(slices.Clone(a.fileLocks), func(lock fileLock) bool { return lock.Mode != proposal.LockAccessExclusive }))
	}
}

func (a *attempt) queueNamedLocks(batch *pgx.Batch, locks []fileLock) {
	if len(locks) == 0 {
		return
	}
	// PostgreSQL cancels an autovacuum in the deadlock check of the session that it blocks.
	const detectionSQL = `SELECT pgland.set_deadlock_detection($1, $2)`
	batch.Queue(detectionSQL, a.transaction.Secret, true)
	for _, lock := range locks {
		a.guard.QueueActivity(batch, "taking the lock of LOCK TABLE")
		batch.Queue(`SELECT pgland.lock_named_table($1, $2, $3, $4)`, lock.schemaNames, lock.Table, lock.IncludesChildren, lock.Mode)
	}
	batch.Queue(detectionSQL, a.transaction.Secret, false)
}
