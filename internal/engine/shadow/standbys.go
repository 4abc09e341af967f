package shadow

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// findStandbyHolder describes a query for which a standby's replay, and all queries behind that, would wait.
func (j *job) findStandbyHolder(ctx context.Context) string {
	return j.nodes.visitAll(func(n *node) string {
		if !n.hasStandbyReaders() {
			return ""
		}
		holders, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[string], findLongHolderSQL, j.listLockedOIDs(), longStandbyHolderAge, j.stager.Config.CancelledRoles, 0)
		if err != nil {
			holders = []string{err.Error()}
		}
		if holders[0] == "" {
			return ""
		}
		return fmt.Sprintf("on the standby %s, %s", n.getAddress(), holders[0])
	})
}

// startReplayGates starts the gates that are missing, and describes a standby on which that failed.
func (j *job) startReplayGates(ctx context.Context) string {
	return j.nodes.visitAll(func(n *node) string {
		isHeld := n.gate != nil && !n.gate.hasEnded.Load()
		if !n.hasStandbyReaders() || isHeld || (len(j.listLockedOIDs()) == 1 && len(j.stager.Config.CancelledRoles) == 0) {
			return ""
		}
		// A delayed standby has no gate until long after the job has created it.
		if n.state.ReplayDelaySeconds > maxGateWait.Seconds() {
			return ""
		}
		isAsynchronous := slices.ContainsFunc(j.nodes, func(upstream *node) bool { return upstream.hasAsynchronousFollower(n) })
		gate, err := j.stager.startReplayGate(ctx, n, j.id, j.listLockedOIDs(), !isAsynchronous)
		if sqlstate.GetCode(err) == pgerrcode.UndefinedTable {
			return fmt.Sprintf("the standby %s serves queries, and has not yet replayed the start of the staging", n.getAddress())
		}
		if err != nil {
			return fmt.Sprintf("on the standby %s, queries run and the job is not available: %v", n.getAddress(), err)
		}
		n.gate = gate
		return ""
	})
}
