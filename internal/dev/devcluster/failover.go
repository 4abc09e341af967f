package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/base/postgres"
)

// ErrManagedByPatroni is returned by operations that Patroni performs itself.
var ErrManagedByPatroni = errors.New("the roles of the nodes are managed by Patroni")

// isWaitingForWAL is true on a standby that found no more WAL in any source.
const isWaitingForWAL = `EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval')`

// Failover does what an HA manager would. It disconnects the standbys from the
// old primary, promotes the one with the most WAL, makes the others follow it,
// and returns it. It leaves the old primary as it is, running or not.
//
// It refuses unless a majority of the nodes are reachable standbys: every
// majority includes a node that has each acknowledged commit.
func (c *Cluster) Failover(ctx context.Context) (*Process, error) {
	if c.state.Options.Patroni {
		return nil, ErrManagedByPatroni
	}
	standbys := slices.DeleteFunc(c.listNodeStatuses(ctx), func(status nodeStatus) bool { return status.isPrimary })
	if majority := len(c.Nodes)/2 + 1; len(standbys) < majority {
		return nil, fmt.Errorf("a failover could lose commits: %d standbys are reachable, and %d are needed", len(standbys), majority)
	}
	for index, standby := range standbys {
		var err error
		if standbys[index], err = standby.node.disconnectStandby(ctx); err != nil {
			return nil, fmt.Errorf("disconnect %s: %w", standby.node.Name, err)
		}
	}
	primary := slices.MaxFunc(standbys, func(a, b nodeStatus) int { return cmp.Compare(a.receivedLSN, b.receivedLSN) }).node
	// The slots come first, so that promotion removes no WAL that the others need.
	for _, standby := range standbys {
		if standby.node != primary {
			if err := primary.createSlot(ctx, standby.node.Name); err != nil {
				return nil, err
			}
		}
	}
	if err := primary.GetInstance().Promote(ctx); err != nil {
		return nil, err
	}
	for _, standby := range standbys {
		if node := standby.node; node != primary {
			if err := errors.Join(node.configureStandby(ctx, primary), node.GetInstance().Reload()); err != nil {
				return nil, err
			}
		}
	}
	return primary, nil
}

// disconnectStandby stops replication and returns the final status. A standby
// that was just restarted may hold more WAL than it has replayed, so this waits
// until replay needs more.
func (p *Process) disconnectStandby(ctx context.Context) (status nodeStatus, err error) {
	instance := p.GetInstance()
	if err := errors.Join(instance.Configure(postgres.Settings{"primary_conninfo": "", "primary_slot_name": ""}), instance.Reload()); err != nil {
		return status, err
	}
	err = waitUntil(ctx, func(ctx context.Context) (bool, error) {
		var isIdle bool
		err := p.query(ctx, `SELECT current_setting('primary_conninfo') = '' AND `+isWaitingForWAL, nil, &isIdle)
		if err != nil || !isIdle {
			return false, err
		}
		status, err = p.getNodeStatus(ctx)
		return err == nil && !status.isReceiving, err
	})
	return status, err
}

// Rejoin makes node a running standby of the current primary, whatever its
// state. It copies the primary again if the node is too far behind, or if it
// missed a failover and so may have WAL that the primary lacks.
func (c *Cluster) Rejoin(ctx context.Context, node *Process) error {
	if c.state.Options.Patroni {
		return ErrManagedByPatroni
	}
	primary, err := c.FindPrimary(ctx)
	if err != nil {
		return err
	}
	if primary == node {
		return fmt.Errorf("%s is the current primary", node.Name)
	}
	if node.getTimelineOnDisk() > primary.getTimelineOnDisk() {
		return fmt.Errorf("%s has a later timeline than %s, the only reachable primary", node.Name, primary.Name)
	}
	if node.isStandbyOnDisk() && node.getTimelineOnDisk() == primary.getTimelineOnDisk() {
		if err := node.Kill(ctx); err != nil {
			return err
		}
		if err := node.configureStandby(ctx, primary); err != nil {
			return err
		}
		if err := node.Start(ctx); err != nil {
			return err
		}
		if err := node.waitForStreaming(ctx, primary); !errors.Is(err, errCannotStream) {
			return err
		}
	}
	if err := node.WipeDisk(ctx); err != nil {
		return err
	}
	return node.Start(ctx)
}

var errCannotStream = errors.New("the standby keeps failing to stream")

// waitForStreaming returns errCannotStream if the standby has replayed all that
// it has and keeps retrying, as it does when the primary has removed the next WAL.
func (p *Process) waitForStreaming(ctx context.Context, primary *Process) error {
	// At one sample in each pollInterval, this spans at least five retries.
	const maxIdleSampleCount = 40
	idleSampleCount := 0
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		var isStreaming, isIdle bool
		err := errors.Join(
			primary.query(ctx, `SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming')`, []any{p.Name}, &isStreaming),
			p.query(ctx, `SELECT `+isWaitingForWAL, nil, &isIdle))
		if isIdle {
			idleSampleCount++
		}
		if idleSampleCount > maxIdleSampleCount || !p.IsRunning() {
			return true, errCannotStream
		}
		return isStreaming && err == nil, err
	})
}
