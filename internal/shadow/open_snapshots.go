package shadow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	listOpenSnapshotsSQL = `SELECT * FROM pgland_shadow.list_open_snapshots($1, $2, $3::text::pg_lsn, $4, $5, $6)`
	// hasStandbyReadersSQL is true on a standby to which a customer is connected.
	hasStandbyReadersSQL = `SELECT pg_is_in_recovery() AND EXISTS (SELECT FROM pg_stat_activity
		WHERE datname = current_database() AND backend_type = 'client backend' AND usename <> 'pgland')`
	// listSnapshotFunctionsSQL returns the procedural functions that read with their caller's snapshot.
	listSnapshotFunctionsSQL = `SELECT lanname = 'plpgsql', prosrc FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
		WHERE lanispl AND provolatile <> 'v' AND pgland.is_user_schema(nspname)`
	// A check waits for a share of the fence's deadline, up to maxSnapshotWait.
	snapshotWaitDivisor, maxSnapshotWait = 3, 100 * time.Millisecond
	// silentNodeDelay is how long a node that did not answer is left out.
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
}

type guardedNode struct {
	nodeSession
	// hasReaders stays true from the first sight of a customer until the node is silent.
	hasReaders  bool
	silentUntil time.Time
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
	return min(g.job.stager.Lander.Limits.FenceTimeout/snapshotWaitDivisor, maxSnapshotWait)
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
	rows, _ := g.job.control.Query(ctx, listOpenSnapshotsSQL, g.job.id, "", nil, longHolderAge, time.Duration(0), g.rules.canTrap)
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
			node.silentUntil = time.Now().Add(silentNodeDelay)
			g.job.stager.Logger.Warn("the snapshots on a node are unknown", "host", node.config.Host, "port", node.config.Port, "error", err)
		}
		return ""
	})
	return g.checkStandbys(ctx, longHolderAge)
}

// queuePrimaryCheck follows the swap's locks.
func (g *snapshotGuard) queuePrimaryCheck(batch *pgx.Batch) {
	if g == nil {
		return
	}
	batch.Queue(listOpenSnapshotsSQL, g.job.id, g.job.secret, nil, time.Duration(0), g.getWaitTimeout(), g.rules.canTrap).Query(func(rows pgx.Rows) error {
		snapshots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[openSnapshot])
		if blocker := g.describeHarmful(snapshots); blocker != "" {
			return newLockContention(blocker)
		}
		return err
	})
}

// checkStandbys has each standby with readers replay the log up to now, which inside the
// fence includes the swap's locks, and describes a harmful snapshot that is older than minAge.
func (g *snapshotGuard) checkStandbys(ctx context.Context, minAge time.Duration) (string, error) {
	if g == nil || !slices.ContainsFunc(g.nodes, func(node *guardedNode) bool { return node.hasReaders }) {
		return "", nil
	}
	// The fence's own session could not be terminated during the flush.
	var flushedLSN string
	if err := g.job.stager.Pool.QueryRow(ctx, flushLogSQL).Scan(&flushedLSN); err != nil {
		return "", err
	}
	return g.visitNodes(func(node *guardedNode) string {
		if !node.hasReaders {
			return ""
		}
		snapshots, err := queryNode(ctx, &node.nodeSession, pgx.RowToStructByPos[openSnapshot], listOpenSnapshotsSQL,
			g.job.id, "", flushedLSN, minAge, g.getWaitTimeout(), g.rules.canTrap)
		blocker := g.describeHarmful(snapshots)
		if err != nil {
			blocker, node.hasReaders = err.Error(), false
		} else if blocker == "" {
			return ""
		}
		return fmt.Sprintf("on the standby %s:%d, %s", node.config.Host, node.config.Port, blocker)
	}), nil
}
