package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
)

const partitionDuration = 10 * time.Second

// Event is a fault that the run injected, or a change of role that it observed.
type Event struct {
	Name string `json:"name"`
	// Seconds counts from the first submission.
	Seconds float64 `json:"time_s"`
}

// listRoleChanges returns an event for each sample with a new leader or primary.
func listRoleChanges(samples []Sample) []Event {
	var events []Event
	holders := map[string]string{}
	for _, sample := range samples {
		for _, role := range [][2]string{{"leader", sample.Services.Leader}, {"primary", sample.Services.Primary}} {
			name, holder := role[0], role[1]
			if holder != "" && holders[name] != "" && holder != holders[name] {
				events = append(events, Event{fmt.Sprintf("new %s %s", name, holder), sample.Seconds})
			}
			holders[name] = cmp.Or(holder, holders[name])
		}
	}
	return events
}

// injectFaults returns when it has injected the scenario's faults, or ctx ends.
// A fault that has begun is always completed.
func (r *runner) injectFaults(ctx context.Context, report *Report) {
	startTime := time.Now()
	for _, fault := range []struct {
		name   string
		delay  time.Duration
		inject func(context.Context) error
	}{
		{"leader killed", r.scenario.ServerKillDelay, r.restartLeader},
		{"primary killed", r.scenario.FailoverDelay, r.failOver},
		{"network partitioned", r.scenario.PartitionDelay, r.partitionNetwork},
	} {
		if fault.delay == 0 {
			continue
		}
		// A fault that the previous one's recovery delayed is still injected.
		if remaining := fault.delay - time.Since(startTime); remaining > 0 && clock.Sleep(ctx, remaining) != nil {
			report.Failures = append(report.Failures, fmt.Sprintf("the proposals ended before the fault %q at %s", fault.name, fault.delay))
			return
		}
		r.Logger.InfoContext(ctx, "injecting a fault", "name", fault.name)
		report.Events = append(report.Events, Event{fault.name, time.Since(startTime).Seconds()})
		faultContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.scenario.ProposalTimeout)
		if err := fault.inject(faultContext); err != nil {
			report.Failures = append(report.Failures, fmt.Sprintf("the cluster did not recover from the fault %q: %v", fault.name, err))
		}
		cancel()
	}
}

// restartLeader starts the killed server only after another has taken over.
func (r *runner) restartLeader(ctx context.Context) error {
	cluster := r.target.Cluster
	leader, err := cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if err := leader.Kill(ctx); err != nil {
		return err
	}
	_, err = cluster.WaitForLeader(ctx)
	return errors.Join(err, leader.Restart(ctx))
}

func (r *runner) failOver(ctx context.Context) error {
	killed, err := r.killPrimaryAndPromote(ctx)
	if err != nil {
		return err
	}
	return r.target.Cluster.Rejoin(ctx, killed)
}

// partitionNetwork separates the leading server and a standby from all other processes for partitionDuration.
func (r *runner) partitionNetwork(ctx context.Context) error {
	cluster := r.target.Cluster
	leader, err := cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	primary, err := cluster.FindPrimary(ctx)
	if err != nil {
		return err
	}
	names := []string{leader.Name}
	if index := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Process) bool { return node.Name != primary.Name }); index >= 0 {
		names = append(names, cluster.Nodes[index].Name)
	}
	if err := cluster.Isolate(names...); err != nil {
		return err
	}
	defer cluster.Heal()
	return clock.Sleep(ctx, partitionDuration)
}

// killPrimaryAndPromote leaves the killed node down.
func (r *runner) killPrimaryAndPromote(ctx context.Context) (killed *devcluster.Process, err error) {
	primary, err := r.target.Cluster.FindPrimary(ctx)
	if err != nil {
		return nil, err
	}
	if err := primary.Kill(ctx); err != nil {
		return nil, err
	}
	_, err = r.target.Cluster.Failover(ctx)
	return primary, err
}
