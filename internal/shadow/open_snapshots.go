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
)

const (
	listOpenSnapshotsSQL = `SELECT * FROM pgland_shadow.list_open_snapshots($1, $2, $3, $4, $5)`
	// checkStandbySQL has the parameters of listOpenSnapshotsSQL, and then those of wait_for_progress.
	checkStandbySQL = `SELECT (snapshot).* FROM pgland_shadow.wait_for_progress($1, $6::text::pg_lsn, $7, $8) is_current, unnest(CASE
		WHEN is_current THEN ARRAY(SELECT pgland_shadow.list_open_snapshots($1, $2, $3, $4, $5))
		ELSE ARRAY[('queries run there, and its replay is behind', '', false, false)::pgland_shadow.open_snapshot] END) snapshot`
	// flushLocksSQL sends the swap's locks to the standbys as soon as they are granted.
	flushLocksSQL = flushLogSQL + ` WHERE pgland_shadow.wait_for_progress($1, NULL, true, $2)`
	// hasStandbyReadersSQL is true on a standby to which a customer is connected.
	hasStandbyReadersSQL = `SELECT pg_is_in_recovery() AND EXISTS (SELECT FROM pg_stat_activity
		WHERE datname = current_database() AND backend_type = 'client backend' AND usename <> 'pgland')`
	// listSnapshotFunctionsSQL returns the procedural functions that read with their caller's snapshot.
	listSnapshotFunctionsSQL = `SELECT lanname = 'plpgsql', prosrc FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
		WHERE lanispl AND provolatile <> 'v' AND pgland.is_user_schema(nspname)`
	// A check waits for a share of the fence's deadline, up to maxSnapshotWait.
	snapshotWaitDivisor, maxSnapshotWait = 3, 100 * time.Millisecond
	// silentNodeDelay is how long a node is left out after a timeout.
	silentNodeDelay = 10 * time.Second
)

// snapshotGuard keeps the swap from committing beside a snapshot that may have seen the
// old files. The swap's locks prove nothing about a transaction that has released its
// own by rolling back a subtransaction, and COPY does not evaluate the guard index.
// So once a node has granted those locks, each older transaction with a snapshot must
// end, or be in a statement that is harmless. A nil snapshotGuard allows everything.
type snapshotGuard struct {
	job   *job
	rules statementRules
	nodes []*guardedNode
	// flushedLSN follows every earlier fence in the log.
	flushedLSN string
	// standbyChecks run beside a fence, and set standbyBlocker.
	standbyChecks, flushes sync.WaitGroup
	standbyBlocker         string
}

type guardedNode struct {
	nodeSession
	// hasReaders stays true from the first sight of a customer until the node is silent.
	hasReaders  bool
	silentUntil time.Time
	warning     sync.Once
}

// openSnapshot is a row of pgland_shadow.list_open_snapshots.
type openSnapshot struct {
	Description, Statement string
	IsBlocked, IsFirst     bool
}

func (j *job) openSnapshotGuard(ctx context.Context) error {
	if j.stager.Config.AllowsOpenSnapshots {
		return nil
	}
	g := &snapshotGuard{job: j}
	for _, config := range j.stager.Pool.ListNodeConfigs(ApplicationName) {
		g.nodes = append(g.nodes, &guardedNode{nodeSession: nodeSession{config: config}})
	}
	for _, t := range j.tables {
		if t.isSwapped() {
			g.rules.tableNames = append(g.rules.tableNames, t.Name)
		}
	}
	var isPLpgSQL bool
	var body string
	rows, _ := j.control.Query(ctx, listSnapshotFunctionsSQL)
	_, err := pgx.ForEachRow(rows, []any{&isPLpgSQL, &body}, func() error {
		g.rules.canTrap = g.rules.canTrap || !isPLpgSQL || hasExceptionHandler(body)
		return nil
	})
	j.snapshotGuard = g
	return err
}

func (g *snapshotGuard) close() {
	if g != nil {
		g.standbyChecks.Wait()
		g.flushes.Wait()
		g.visitNodes(func(node *guardedNode) string { node.close(); return "" })
	}
}

// visitNodes calls visit for all nodes at once, and returns the first result that is not empty.
func (g *snapshotGuard) visitNodes(visit func(*guardedNode) string) string {
	results := make([]string, len(g.nodes))
	var group sync.WaitGroup
	for index, node := range g.nodes {
		group.Go(func() { results[index] = visit(node) })
	}
	group.Wait()
	return cmp.Or(results...)
}

func (g *snapshotGuard) getWaitTimeout() time.Duration {
	return min(g.job.stager.Lander.Fences.Limits.FenceTimeout/snapshotWaitDivisor, maxSnapshotWait)
}

func (g *snapshotGuard) getReplayTimeout() time.Duration {
	return snapshotWaitDivisor * g.getWaitTimeout()
}

// describeHarmful describes the first of snapshots beside which the swap must not commit.
func (g *snapshotGuard) describeHarmful(snapshots []openSnapshot) string {
	for _, snapshot := range snapshots {
		if !g.rules.isHarmless(snapshot) {
			return snapshot.Description + " (see shadow.allow_open_snapshots)"
		}
	}
	return ""
}

// findBlocker describes a snapshot or a standby for which a fence would probably wait in vain.
func (g *snapshotGuard) findBlocker(ctx context.Context) (string, error) {
	if g == nil {
		return "", nil
	}
	g.standbyChecks.Wait()
	rows, _ := g.job.control.Query(ctx, listOpenSnapshotsSQL, g.job.id, "", longHolderAge, time.Duration(0), g.rules.canTrap)
	snapshots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[openSnapshot])
	if blocker := g.describeHarmful(snapshots); err != nil || blocker != "" {
		return blocker, err
	}
	g.visitNodes(func(node *guardedNode) string {
		if node.hasReaders || time.Now().Before(node.silentUntil) {
			return ""
		}
		answers, err := queryNode(ctx, &node.nodeSession, pgx.RowTo[bool], hasStandbyReadersSQL)
		if node.hasReaders = slices.Contains(answers, true); err != nil {
			// A node that refuses the connection may be starting, and is quick to ask again.
			if errors.Is(err, context.DeadlineExceeded) {
				node.silentUntil = time.Now().Add(silentNodeDelay)
			}
			node.warning.Do(func() {
				g.job.stager.Logger.Warn("the snapshots on a node are unknown", "host", node.config.Host, "port", node.config.Port, "error", err)
			})
		}
		return ""
	})
	if !g.hasStandbyReaders() {
		return "", nil
	}
	if err := g.job.control.QueryRow(ctx, flushLogSQL).Scan(&g.flushedLSN); err != nil {
		return "", err
	}
	return g.checkStandbys(ctx, longHolderAge, false), nil
}

func (g *snapshotGuard) hasStandbyReaders() bool {
	return slices.ContainsFunc(g.nodes, func(node *guardedNode) bool { return node.hasReaders })
}

// startStandbyChecks must be followed by sending the fence at once. The checks wait
// for its locks, so they add no round trip.
func (g *snapshotGuard) startStandbyChecks() {
	if g == nil {
		return
	}
	g.standbyChecks.Wait()
	if g.standbyBlocker = ""; g.hasStandbyReaders() {
		g.standbyChecks.Go(func() { g.standbyBlocker = g.checkStandbys(context.Background(), 0, true) })
		// The fence's own session could not be terminated during a flush.
		g.flushes.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
			defer cancel()
			_, _ = g.job.stager.Pool.Exec(ctx, flushLocksSQL, g.job.id, g.getReplayTimeout()) // The standbys' checks then time out.
		})
	}
}

// queuePrimaryCheck comes after the swap's locks.
func (g *snapshotGuard) queuePrimaryCheck(batch *pgx.Batch) {
	if g == nil {
		return
	}
	batch.Queue(listOpenSnapshotsSQL, g.job.id, g.job.secret, time.Duration(0), g.getWaitTimeout(), g.rules.canTrap).Query(func(rows pgx.Rows) error {
		snapshots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[openSnapshot])
		if blocker := g.describeHarmful(snapshots); blocker != "" {
			return newLockContention(blocker)
		}
		return err
	})
}

// waitForStandbyChecks returns the outcome of the checks that startStandbyChecks started.
func (g *snapshotGuard) waitForStandbyChecks() error {
	if g == nil {
		return nil
	}
	if g.standbyChecks.Wait(); g.standbyBlocker != "" {
		return newLockContention(g.standbyBlocker)
	}
	return nil
}

// checkStandbys has each standby with readers replay g.flushedLSN and, if needsLock, the
// swap's locks. It then describes a harmful snapshot that is older than minAge.
func (g *snapshotGuard) checkStandbys(ctx context.Context, minAge time.Duration, needsLock bool) string {
	return g.visitNodes(func(node *guardedNode) string {
		if !node.hasReaders {
			return ""
		}
		snapshots, err := queryNode(ctx, &node.nodeSession, pgx.RowToStructByPos[openSnapshot], checkStandbySQL,
			g.job.id, "", minAge, g.getWaitTimeout(), g.rules.canTrap, g.flushedLSN, needsLock, g.getReplayTimeout())
		blocker := g.describeHarmful(snapshots)
		if err != nil {
			blocker, node.hasReaders = err.Error(), false
		} else if blocker == "" {
			return ""
		}
		return fmt.Sprintf("on the standby %s:%d, %s", node.config.Host, node.config.Port, blocker)
	})
}
