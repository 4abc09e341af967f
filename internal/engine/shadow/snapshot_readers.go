package shadow

import (
	"context"
	_ "embed"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// listSnapshotFunctionsSQL returns the procedural functions that read with their caller's snapshot.
const listSnapshotFunctionsSQL = `SELECT p.oid, lanname = 'plpgsql', prosrc
	FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
	WHERE lanispl AND provolatile <> 'v' AND pgland.is_user_schema(nspname)`

// A swap gives way to commands that wait for its locks and that it could fail. After
// maxCommandYields it enables the mirror for them. It always gives way to COPY TO, VACUUM FULL and CLUSTER,
// which nothing helps, and maxCopyYields times to any other COPY.
const (
	maxCommandYields = 2
	maxCopyYields    = 8
)

// yieldCounts has the numbers of fences that were rolled back by pgland_shadow.yield_to_commands.
type yieldCounts struct {
	commandCount int
	copyCount    int
}

// needsMirror is true if enableMirror must precede the next fence.
func (j *job) needsMirror() bool { return j.yields.commandCount == maxCommandYields }

func (j *job) listYieldKeywords() (keywords []string) {
	if j.yields.copyCount < maxCopyYields {
		keywords = append(keywords, "copy")
	}
	if j.yields.commandCount < maxCommandYields && !j.mirror.isNeeded {
		keywords = append(keywords, "alter", "cluster", "create", "declare", "execute", "explain", "refresh", "reindex", "vacuum")
	}
	return keywords
}

// countYield returns swapError, the result of pgland_shadow.swap_tables.
func (j *job) countYield(swapError error) error {
	failure, _ := errors.AsType[*pgconn.PgError](swapError)
	switch {
	case failure == nil || failure.ColumnName == "":
	case failure.ColumnName == "copy":
		j.yields.copyCount++
	default:
		j.yields.commandCount++
	}
	return swapError
}

//go:embed snapshot_readers.sql
var findSnapshotReaderSQL string

// findSnapshotReader names a function through which a READ COMMITTED statement could read one of
// leafOIDs with a snapshot that is older than the table's lock. It returns "" if there is none.
func findSnapshotReader(ctx context.Context, connection *pgx.Conn, leafOIDs []uint32) (name string, err error) {
	err = connection.QueryRow(ctx, findSnapshotReaderSQL, leafOIDs).Scan(&name)
	return name, err
}

// hasTrappingFunction reports whether a function can read a table with its caller's snapshot and
// then release the lock, by rolling back a subtransaction.
func (j *job) hasTrappingFunction(ctx context.Context) (bool, error) {
	type snapshotFunction struct {
		OID       uint32
		IsPLpgSQL bool
		Body      string
	}
	rows, _ := j.control.Query(ctx, listSnapshotFunctionsSQL)
	functions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[snapshotFunction])
	if err != nil {
		return false, err
	}
	inspector := routine.NewInspector(j.control, j.now)
	for _, candidate := range functions {
		if candidate.IsPLpgSQL && !hasExceptionHandler(candidate.Body) {
			continue
		}
		err = inspector.InspectFunction(ctx, candidate.OID)
		_, mayReadTables := errors.AsType[*unsupported.Error](err)
		if mayReadTables {
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// hasExceptionHandler takes the body of a PL/pgSQL function. It is true if body cannot be scanned.
func hasExceptionHandler(body string) bool {
	tokens, err := syntax.Scan(body)
	previous := ""
	for _, token := range tokens {
		word := strings.ToLower(body[token.Start:token.End])
		if previous == "exception" && word == "when" {
			return true
		}
		previous = word
	}
	return err != nil
}
