package faults

import (
	"context"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/receiver"
)

// Failpoints lists every step from claim to effect acknowledgement at which a
// server can be made to crash or stop.
var Failpoints = []string{
	"scheduler_after_claim", "rehearsal_before_confirm", "landing_before_fence", "landing_inside_fence", "landing_after_commit",
	"landing_after_confirm", "outbox_after_claim", "outbox_before_send", "outbox_before_final_dot", "outbox_after_send",
}

// bulkFailpoints are reached by bulk changes, such as the checker's large probes.
var bulkFailpoints = []string{
	"landing_after_early_steps",
	"shadow_after_setup", "shadow_after_batch", "shadow_before_index_build", "shadow_after_staging", "shadow_before_last_round", "shadow_before_swap", "shadow_during_cleanup",
}

// kind is one kind of fault. After inject returns, the suite heals partitions,
// resumes paused processes and starts dead ones. inject undoes anything else.
type kind struct {
	inject func(context.Context, *suite) error
	// affectsCustomers is true if the fault itself can fail customers' transactions.
	affectsCustomers bool
	// needsLoopFile is true if only root can inject the fault.
	needsLoopFile bool
	// needsNodeAgents is true if the fault's target is a node agent.
	needsNodeAgents bool
	// isAimedAtSwap is true if the fault waits for a swap: see waitForInjection.
	isAimedAtSwap bool
}

// action takes a process out of service.
type action func(context.Context, *suite, *devcluster.Process) error

// selector chooses the target of an action.
type selector func(*suite, context.Context) (*devcluster.Process, error)

var kinds = buildKinds()

// ListKinds returns the names of all kinds of faults.
func ListKinds() []string { return slices.Sorted(maps.Keys(kinds)) }

func buildKinds() map[string]kind {
	all := map[string]kind{
		"old_primary_running":       {inject: keepOldPrimaryRunning, affectsCustomers: true},
		"lost_quorum":               {inject: loseQuorum, affectsCustomers: true},
		"lost_slot":                 {inject: dropSlots},
		"kill_server_during_freeze": {inject: killServerDuringFreeze},
		"clock_skew":                {inject: shiftStoredTimes},
		"kill_receiver":             {inject: newFault((*suite).getReceiver, killProcess)},
		"kill_node_agent":           {inject: newFault((*suite).findPrimaryAgent, killProcess), needsNodeAgents: true},
		"pause_node_agent":          {inject: newFault((*suite).findPrimaryAgent, pauseProcess), needsNodeAgents: true},

		"empty_disk_standby":     {inject: newFault((*suite).drawStandby, wipeDisk), affectsCustomers: true},
		"old_disk_standby":       {inject: newFault((*suite).drawStandby, restoreOldDisk), affectsCustomers: true},
		"empty_disk_branch_host": {inject: newFault((*suite).drawBranchHost, wipeDisk)},
		"old_disk_branch_host":   {inject: newFault((*suite).drawBranchHost, restoreOldDisk)},
		"full_disk_branch_host":  {inject: newFault((*suite).drawBranchHost, fillDisk), needsLoopFile: true},
	}
	for name, inject := range map[string]func(context.Context, *suite) error{
		"full_disk_primary":         newFault((*suite).findPrimary, fillDisk),
		"full_disk_standby":         newFault((*suite).drawStandby, fillDisk),
		"power_loss_primary":        newFault((*suite).findPrimary, cutPower),
		"power_loss_standby":        newFault((*suite).drawStandby, cutPower),
		"power_loss_all_nodes":      cutPowerOfAllNodes,
		"failover_after_power_loss": newFailover(cutPower),
	} {
		all[name] = kind{inject: inject, affectsCustomers: true, needsLoopFile: true}
	}
	for name, act := range map[string]action{"kill": killProcess, "pause": pauseProcess, "partition": isolateProcess} {
		all[name+"_server"] = kind{inject: newLeaderLoss(act)}
		all[name+"_branch_host"] = kind{inject: newFault((*suite).drawBranchHost, act)}
		all[name+"_standby"] = kind{inject: newFault((*suite).drawStandby, act), affectsCustomers: true}
		all[name+"_primary"] = kind{inject: newFault((*suite).findPrimary, act), affectsCustomers: true}
		all["failover_after_"+name] = kind{inject: newFailover(act), affectsCustomers: true}
	}
	for _, mode := range []receiver.Mode{receiver.ModeSlow, receiver.ModeFailing, receiver.ModeAmbiguous} {
		all[string(mode)+"_receiver"] = kind{inject: newReceiverFault(mode)}
	}
	for _, name := range slices.Concat(Failpoints, bulkFailpoints) {
		all["kill_at_"+name] = kind{inject: newFailpointFault(name, "kill")}
		all["stop_at_"+name] = kind{inject: newFailpointFault(name, "stop")}
	}
	for _, name := range swapTargetKinds {
		variant := all[name]
		variant.isAimedAtSwap = true
		all[name+"_at_swap"] = variant
	}
	return all
}

func newFault(selectTarget selector, act action) func(context.Context, *suite) error {
	return func(ctx context.Context, s *suite) error {
		target, err := selectTarget(s, ctx)
		if err != nil {
			return err
		}
		err = s.waitForInjection(ctx)
		if err != nil {
			return err
		}
		if err := act(ctx, s, target); err != nil {
			return err
		}
		return s.keepFault(ctx)
	}
}

func killProcess(ctx context.Context, s *suite, target *devcluster.Process) error {
	defer s.recordInterruption(target)()
	return target.Kill(ctx)
}

func pauseProcess(_ context.Context, s *suite, target *devcluster.Process) error {
	defer s.recordInterruption(target)()
	return target.Pause()
}

// recordInterruption tells the checker that target is being stopped, until end is
// called. Only a database node's stop can excuse a customer's wait.
func (s *suite) recordInterruption(target *devcluster.Process) (end func()) {
	if target.Kind != devcluster.KindNode {
		return func() {}
	}
	return s.traffic.checker.RecordInterruption()
}

func isolateProcess(_ context.Context, s *suite, target *devcluster.Process) error {
	return s.cluster.Isolate(target.Name)
}

func (s *suite) getReceiver(context.Context) (*devcluster.Process, error) {
	return s.cluster.Receiver, nil
}

func (s *suite) drawBranchHost(context.Context) (*devcluster.Process, error) {
	return s.drawProcess(s.cluster.BranchHosts), nil
}

func (s *suite) findPrimary(ctx context.Context) (*devcluster.Process, error) {
	return s.cluster.WaitForReplication(ctx)
}

// findPrimaryAgent returns the primary's node agent, because no landing needs another.
func (s *suite) findPrimaryAgent(ctx context.Context) (*devcluster.Process, error) {
	primary, err := s.findPrimary(ctx)
	if err != nil {
		return nil, err
	}
	return s.cluster.NodeAgents[slices.Index(s.cluster.Nodes, primary)], nil
}

func (s *suite) listStandbys(ctx context.Context) ([]*devcluster.Process, error) {
	primary, err := s.findPrimary(ctx)
	return removeProcess(s.cluster.Nodes, primary), err
}

func (s *suite) drawStandby(ctx context.Context) (*devcluster.Process, error) {
	standbys, err := s.listStandbys(ctx)
	return s.drawProcess(standbys), err
}

func (s *suite) drawProcess(processes []*devcluster.Process) *devcluster.Process {
	return processes[s.random.IntN(len(processes))]
}

func removeProcess(processes []*devcluster.Process, removed *devcluster.Process) []*devcluster.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *devcluster.Process) bool { return p == removed })
}
