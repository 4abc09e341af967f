package devcluster

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/pgland/pgland/internal/base/postgres"
)

// Down stops every process and unmounts every loop file. It keeps the data for
// the next [Up], and it is idempotent.
func (c *Cluster) Down(ctx context.Context) error {
	unlock, err := lockDirectory(c.Directory)
	if err != nil {
		return err
	}
	defer unlock()
	return c.stop(ctx)
}

// Destroy kills every process and deletes the cluster's data. It is faster than
// Down, and is how a test ends.
func (c *Cluster) Destroy(ctx context.Context) error {
	err := applyToProcesses(c.ListProcesses(), func(p *Process) error {
		if p.Kind != KindNode {
			return p.Kill(ctx)
		}
		// Without its Patroni, PostgreSQL stays down after freeing its shared memory.
		if main, isRunning := p.readRecord(mainRecordName); isRunning {
			_ = main.Signal(syscall.SIGKILL)
		}
		return errors.Join(p.GetInstance().StopImmediately(ctx), p.Kill(ctx))
	})
	if err = errors.Join(err, c.stop(ctx)); err != nil {
		return err
	}
	return c.removeFiles()
}

func (c *Cluster) stop(ctx context.Context) error {
	c.Heal()
	// A paused standby would delay the shutdown of everything else.
	errs := []error{applyToProcesses(c.ListProcesses(), (*Process).Resume)}

	// The primary stops first, and sends its standbys all its WAL. Patroni would
	// answer that with a failover, so there it stops last.
	primary, _ := c.FindPrimary(ctx)
	standbys := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Process) bool { return node == primary })
	primaries := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Process) bool { return node != primary })
	nodeStages := [][]*Process{primaries, standbys}
	if c.state.Options.Patroni {
		slices.Reverse(nodeStages)
	}
	stages := slices.Concat([][]*Process{c.Servers, slices.Concat([]*Process{c.Receiver}, c.NodeAgents, c.BranchHosts)}, nodeStages, [][]*Process{c.EtcdMembers})
	for _, stage := range stages {
		errs = append(errs, applyToProcesses(stage, func(p *Process) error { return p.Stop(ctx) }))
	}
	for _, p := range c.ListProcesses() {
		anchor, _ := p.readRecord(anchorRecordName)
		errs = append(errs, anchor.Signal(syscall.SIGKILL), anchor.WaitForExit(ctx), p.unmount())
		for _, port := range c.state.Ports[p.Name] {
			postgres.ReleasePort(port)
		}
	}
	if c.network != nil {
		c.network.close()
	}
	return errors.Join(errs...)
}

// removeFiles removes what Up created, and nothing else in the directory.
func (c *Cluster) removeFiles() error {
	for _, host := range c.BranchHosts {
		if err := os.RemoveAll(host.Directory); err != nil {
			return err
		}
	}
	// Ports also names the processes of earlier runs with larger counts.
	for _, name := range append(slices.Collect(maps.Keys(c.state.Ports)), effectsFileName, stateFileName) {
		if err := os.RemoveAll(filepath.Join(c.Directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// applyToProcesses calls operation concurrently, and waits for every call.
func applyToProcesses(processes []*Process, operation func(*Process) error) error {
	errs := make([]error, len(processes))
	var group sync.WaitGroup
	for index, p := range processes {
		group.Go(func() { errs[index] = operation(p) })
	}
	group.Wait()
	return errors.Join(errs...)
}
