package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/internal/shadow/routine"
)

const (
	listOpenSnapshotsSQL = `SELECT * FROM pgland_shadow.list_open_snapshots($1, $2, $3, $4, $5)`
	// checkStandbySQL has the parameters of listOpenSnapshotsSQL, and then those of wait_for_progress.
	checkStandbySQL = `SELECT (snapshot).* FROM pgland_shadow.wait_for_progress($1, $6::text::pg_lsn, $7, $8) is_current, unnest(CASE
		WHEN is_current THEN ARRAY(SELECT pgland_shadow.list_open_snapshots($1, $2, $3, $4, $5))
		ELSE ARRAY[('queries run there, and its replay is behind', '', false, false)::pgland_shadow.open_snapshot] END) snapshot`
	// flushLocksSQL sends the swap's locks to the standbys as soon as they are granted.
	flushLocksSQL = flushLogSQL + ` WHERE pgland_shadow.wait_for_progress($1, NULL, true, $2)`
	// listSnapshotFunctionsSQL returns the procedural functions that read with their caller's snapshot.
	listSnapshotFunctionsSQL = `SELECT p.oid, p.oid::regprocedure::text, lanname = 'plpgsql', prosrc
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
		WHERE lanispl AND provolatile <> 'v' AND pgland.is_user_schema(nspname)`
	// findSmallLeafSQL names a swapped leaf that will have fewer than $2 rows, and has had some.
	findSmallLeafSQL = `SELECT coalesce(min(live_oid::regclass::text), '') FROM pgland_shadow.relations JOIN pg_class c ON c.oid = own_oid
		WHERE job_id = $1 AND kind = 'table' AND reltuples < $2 AND pg_relation_size(live_oid) + pg_relation_size(own_oid) > 0`
	// minWatchedRows is the size from which the fastest COPY lasts for about ten polls of the watcher.
	minWatchedRows = 150_000
	// A check waits for a share of the fence's deadline, up to maxSnapshotWait.
	snapshotWaitDivisor = 3
	maxSnapshotWait     = 100 * time.Millisecond
)

// snapshotGuard keeps a snapshot that has seen the old files from reading the new ones.
//
// The swap's locks prove nothing about a transaction that has released its own by rolling back a
// subtransaction. The guard index fails its later queries, but not a COPY of the table, nor a
// READ COMMITTED statement that trapped an error. Therefore:
//
//  1. Every streaming node runs a watcher, which cancels such a COPY.
//  2. If a swapped leaf is too small for that, or some function can trap an error, the swap is
//     strict: once a node has granted its locks, each older transaction with a snapshot must
//     end, or be in a statement that is harmless.
type snapshotGuard struct {
	job   *job
	nodes nodeList
	gates map[*node]*replayGate
	rules statementRules
	// strictCause says why the swap is strict. It is empty if it is not.
	strictCause string
	// flushedLSN follows every earlier fence in the log.
	flushedLSN string
	// standbyChecks run beside a fence, and set standbyBlocker.
	standbyChecks  sync.WaitGroup
	flushes        sync.WaitGroup
	standbyBlocker string
}

// openSnapshot is a row of pgland_shadow.list_open_snapshots.
type openSnapshot struct {
	Description string
	Statement   string
	IsBlocked   bool
	IsFirst     bool
}

func (j *job) newSnapshotGuard() *snapshotGuard {
	g := &snapshotGuard{job: j, nodes: j.stager.listNodes(), gates: map[*node]*replayGate{}}
	for _, t := range j.listSwappedTables() {
		g.rules.tableNames = append(g.rules.tableNames, t.Name)
	}
	return g
}

func (g *snapshotGuard) close() {
	g.standbyChecks.Wait()
	g.flushes.Wait()
	g.nodes.close()
}

// chooseStrictness follows the staging.
func (g *snapshotGuard) chooseStrictness(ctx context.Context) error {
	g.standbyChecks.Wait()
	functionName, err := g.findTrappingFunction(ctx)
	if err != nil {
		return err
	}
	var leafName string
	err = g.job.control.QueryRow(ctx, findSmallLeafSQL, g.job.id, minWatchedRows).Scan(&leafName)
	g.rules.canTrap = functionName != ""
	switch {
	case g.job.stager.Config.AllowsOpenSnapshots:
	case functionName != "":
		g.strictCause = "function " + functionName + " is not volatile, and can read tables and trap errors"
	case leafName != "":
		g.strictCause = fmt.Sprintf("%s has fewer than %d rows", leafName, minWatchedRows)
	default:
		g.strictCause = ""
	}
	return err
}

// findTrappingFunction names a function that can read a table with its caller's snapshot, and then release the lock.
func (g *snapshotGuard) findTrappingFunction(ctx context.Context) (string, error) {
	type snapshotFunction struct {
		OID       uint32
		Name      string
		IsPLpgSQL bool
		Body      string
	}
	rows, _ := g.job.control.Query(ctx, listSnapshotFunctionsSQL)
	functions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[snapshotFunction])
	if err != nil {
		return "", err
	}
	inspector := routine.NewInspector(g.job.control, g.job.now)
	for _, candidate := range functions {
		if candidate.IsPLpgSQL && !hasExceptionHandler(candidate.Body) {
			continue
		}
		err = inspector.InspectFunction(ctx, candidate.OID)
		_, mayReadTables := errors.AsType[*obstacle.Error](err)
		if mayReadTables {
			return candidate.Name, nil
		}
		if err != nil {
			return "", err
		}
	}
	return "", nil
}

func (g *snapshotGuard) getWaitTimeout() time.Duration {
	return min(g.job.stager.Lander.Fences.GetTimeout()/snapshotWaitDivisor, maxSnapshotWait)
}

func (g *snapshotGuard) getReplayTimeout() time.Duration {
	return snapshotWaitDivisor * g.getWaitTimeout()
}

// describeHarmful describes the first of snapshots beside which the swap must not commit.
// Unless the swap is strict, that is only a waiting COPY, which the watcher would cancel.
func (g *snapshotGuard) describeHarmful(snapshots []openSnapshot) string {
	for _, snapshot := range snapshots {
		switch {
		case g.rules.isHarmless(snapshot):
		case g.strictCause != "":
			return snapshot.Description + " (the swap waits for snapshots because " + g.strictCause + ")"
		case snapshot.IsBlocked && slices.ContainsFunc(splitStatements(snapshot.Statement), isTableExport):
			return snapshot.Description
		}
	}
	return ""
}

// findBlocker describes a node or a snapshot beside which a fence must not commit, or would probably wait in vain.
func (g *snapshotGuard) findBlocker(ctx context.Context) (string, error) {
	g.standbyChecks.Wait()
	blocker, err := g.nodes.findBlocker(ctx, g.job.id)
	if err != nil || blocker != "" {
		return blocker, err
	}
	if slices.ContainsFunc(g.nodes, func(n *node) bool { return n.state != nil && !n.state.TracksActivities }) {
		g.strictCause = "track_activities is off"
	}
	blocker = g.findStandbyHolder(ctx)
	// Their snapshots can slow a standby's replay, so they start as late as possible.
	if blocker == "" && g.job.mirror.isRunning() {
		blocker = cmp.Or(g.nodes.startWatchers(ctx, g.job.id), g.startReplayGates(ctx))
	}
	if blocker != "" || g.strictCause == "" {
		return blocker, nil
	}
	rows, _ := g.job.control.Query(ctx, listOpenSnapshotsSQL, g.job.id, "", longHolderAge, time.Duration(0), g.rules.canTrap)
	snapshots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[openSnapshot])
	blocker = g.describeHarmful(snapshots)
	if err != nil || blocker != "" || !slices.ContainsFunc(g.nodes, (*node).hasStandbyReaders) {
		return blocker, err
	}
	err = g.job.control.QueryRow(ctx, flushLogSQL).Scan(&g.flushedLSN)
	if err != nil {
		return "", err
	}
	return g.checkStandbys(ctx, longHolderAge, false), nil
}

// visitStandbys is visitAll for the standbys with readers. It adds the standby's address to a result.
func (g *snapshotGuard) visitStandbys(visit func(*node) (string, error)) string {
	return g.nodes.visitAll(func(n *node) string {
		if !n.hasStandbyReaders() {
			return ""
		}
		blocker, err := visit(n)
		if err != nil {
			blocker = err.Error()
		}
		if blocker == "" {
			return ""
		}
		return fmt.Sprintf("on the standby %s, %s", n.getAddress(), blocker)
	})
}

// findStandbyHolder describes a query for which a standby's replay, and all queries behind that, would wait.
func (g *snapshotGuard) findStandbyHolder(ctx context.Context) string {
	return g.visitStandbys(func(n *node) (string, error) {
		holders, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[string], findLongHolderSQL, g.job.listSwappedOIDs(), longStandbyHolderAge, true)
		if err != nil {
			return "", err
		}
		return holders[0], nil
	})
}

func (g *snapshotGuard) startReplayGates(ctx context.Context) string {
	for _, n := range g.nodes {
		isHeld := g.gates[n] != nil && !g.gates[n].hasEnded.Load()
		if !n.hasStandbyReaders() || isHeld || len(g.job.listSwappedOIDs()) == 1 {
			continue
		}
		gate, err := g.job.stager.startReplayGate(ctx, n, g.job.id)
		if err != nil {
			return fmt.Sprintf("on the standby %s, queries run and the job is not available: %v", n.getAddress(), err)
		}
		g.gates[n] = gate
	}
	return ""
}

// startStandbyChecks must be followed by sending the fence at once. The checks wait
// for its locks, so they add no round trip.
func (g *snapshotGuard) startStandbyChecks() {
	g.standbyChecks.Wait()
	g.standbyBlocker = ""
	for _, gate := range g.gates {
		gate.announceFence()
	}
	if g.strictCause == "" || !slices.ContainsFunc(g.nodes, (*node).hasStandbyReaders) {
		return
	}
	g.standbyChecks.Go(func() { g.standbyBlocker = g.checkStandbys(context.Background(), 0, true) })
	// The fence's own session could not be terminated during a flush.
	g.flushes.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
		defer cancel()
		_, _ = g.job.stager.Pool.Exec(ctx, flushLocksSQL, g.job.id, g.getReplayTimeout()) // The standbys' checks then time out.
	})
}

// queuePrimaryCheck comes after the swap's locks.
func (g *snapshotGuard) queuePrimaryCheck(batch *pgx.Batch) {
	var timeout time.Duration
	if g.strictCause != "" {
		timeout = g.getWaitTimeout()
	}
	batch.Queue(listOpenSnapshotsSQL, g.job.id, g.job.secret, time.Duration(0), timeout, g.rules.canTrap).Query(func(rows pgx.Rows) error {
		snapshots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[openSnapshot])
		blocker := g.describeHarmful(snapshots)
		if blocker != "" {
			return newLockContention(blocker)
		}
		return err
	})
}

// waitForStandbyChecks returns the outcome of the checks that startStandbyChecks started.
func (g *snapshotGuard) waitForStandbyChecks() error {
	g.standbyChecks.Wait()
	if g.standbyBlocker != "" {
		return newLockContention(g.standbyBlocker)
	}
	return nil
}

// checkStandbys has each standby with readers replay g.flushedLSN and, if needsLock, the
// swap's locks. It then describes a harmful snapshot that is older than minAge.
func (g *snapshotGuard) checkStandbys(ctx context.Context, minAge time.Duration, needsLock bool) string {
	return g.visitStandbys(func(n *node) (string, error) {
		snapshots, err := queryNode(ctx, &n.nodeSession, pgx.RowToStructByPos[openSnapshot], checkStandbySQL,
			g.job.id, "", minAge, g.getWaitTimeout(), g.rules.canTrap, g.flushedLSN, needsLock, g.getReplayTimeout())
		return g.describeHarmful(snapshots), err
	})
}
