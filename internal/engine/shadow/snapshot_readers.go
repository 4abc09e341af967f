package shadow

import (
	"context"
	_ "embed"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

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
var listSnapshotReadersSQL string

// snapshotReader is a function through which a READ COMMITTED statement could read a table with a snapshot that is older than the table's lock.
type snapshotReader struct {
	Signature  string
	Definition string
	// MayCatchGuardError is true if it names the table, and may have a handler that matches SQLSTATE 40001.
	MayCatchGuardError bool
	// NamesWholeRowView is true if it names a view, or a table with a policy, that uses the table's row as one value.
	NamesWholeRowView bool
}

func listSnapshotReaders(ctx context.Context, connection *pgx.Conn, leafOIDs []uint32) ([]snapshotReader, error) {
	rows, _ := connection.Query(ctx, listSnapshotReadersSQL, leafOIDs)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[snapshotReader])
}

// checkSnapshotReaders declines a swap at which ordinary statements would get an error that they do not retry.
func (p *planner) checkSnapshotReaders(ctx context.Context) error {
	readers, err := listSnapshotReaders(ctx, p.connection, p.listSwappedOIDs())
	for _, reader := range readers {
		if reader.MayCatchGuardError {
			return unsupported.New("Make that function VOLATILE, or name the errors that its handler is meant for.",
				"function %s reads a written table with its caller's snapshot, and its exception handler could catch the error of a swap", reader.Signature)
		}
	}
	return err
}

// readsWholeRows is true if r uses a relation's row as one value, which fetches the marker of an old snapshot.
func (r snapshotReader) readsWholeRows() bool {
	if r.NamesWholeRowView {
		return true
	}
	statements, err := syntax.Parse(r.Definition)
	if err != nil {
		return false
	}
	body, err := syntax.ParseFunction(r.Definition, statements[0].Node.GetCreateFunctionStmt())
	return err == nil && slices.ContainsFunc(body.Fragments, func(fragment syntax.Fragment) bool { return hasWholeRowReference(fragment.Node) })
}

func hasWholeRowReference(root *pg.Node) bool {
	var aliases []string
	var expandedStars []*pg.ColumnRef
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			aliases = append(aliases, getAlias(node))
		case *pg.ResTarget:
			if countNodes[*pg.A_Star](node.Val.GetColumnRef()) > 0 {
				expandedStars = append(expandedStars, node.Val.GetColumnRef())
			}
		}
		return true
	})
	return syntax.Contains(root, func(node any) bool {
		column, isColumn := node.(*pg.ColumnRef)
		if !isColumn || slices.Contains(expandedStars, column) {
			return false
		}
		isWhole := len(column.Fields) == 1 || column.Fields[1].GetAStar() != nil
		return isWhole && slices.Contains(aliases, column.Fields[0].GetString_().GetSval())
	})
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
