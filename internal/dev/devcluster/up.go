package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/postgres"
)

// upTimeout allows for crash recovery and for copying a large database.
const upTimeout = 30 * time.Minute

// Up starts the cluster in directory and waits until all of it is ready. If the
// directory holds a stopped cluster, its data and secrets are kept.
//
// If Up fails, it stops what it started. If the cluster was new, it also removes
// the files that it created.
func Up(ctx context.Context, directory string, options Options) (*Cluster, error) {
	binaries, err := checkPrerequisites(&options)
	if err != nil {
		return nil, err
	}
	isNewDirectory := !exists(directory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the cluster's directory: %w", err)
	}
	if directory, err = resolveDirectory(directory); err != nil {
		return nil, err
	}
	unlock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer unlock()

	c, err := prepareCluster(ctx, directory, options, binaries)
	if err != nil {
		return nil, err
	}
	startContext, cancel := context.WithTimeoutCause(ctx, upTimeout, fmt.Errorf("timed out after %s", upTimeout))
	defer cancel()
	if err = c.start(startContext); err == nil {
		return c, nil
	}
	if ctx.Err() != nil {
		// The step's own error would only describe how it was aborted.
		err = fmt.Errorf("start the cluster: %w", ctx.Err())
	}
	cleanupErr := c.stop(context.WithoutCancel(ctx))
	if cleanupErr == nil && !c.state.IsInitialized {
		cleanupErr = c.removeFiles()
		if isNewDirectory {
			_ = os.Remove(directory)
		}
	}
	return nil, errors.Join(err, cleanupErr)
}

func checkPrerequisites(options *Options) (postgres.Binaries, error) {
	if err := options.Validate(); err != nil {
		return postgres.Binaries{}, err
	}
	if options.Patroni {
		if err := CheckPatroni(); err != nil {
			return postgres.Binaries{}, err
		}
	}
	executable, err := exec.LookPath(options.Executable)
	if err == nil {
		options.Executable, err = filepath.Abs(executable)
	}
	if err != nil {
		return postgres.Binaries{}, fmt.Errorf("find the pgland program: %w", err)
	}
	return postgres.FindBinaries()
}

// prepareCluster reconciles options with what the directory holds.
func prepareCluster(ctx context.Context, directory string, options Options, binaries postgres.Binaries) (*Cluster, error) {
	next, err := loadState(directory)
	if errors.Is(err, ErrNoCluster) {
		next = newState()
	} else if err != nil {
		return nil, err
	}
	var previousNames []string
	if err == nil {
		previous := newCluster(directory, next)
		if previous.IsRunning() {
			return nil, fmt.Errorf("%w in %s: stop it with `pgland dev down` first", ErrAlreadyRunning, directory)
		}
		// A crash may have left orphans and mounts.
		if err := previous.stop(ctx); err != nil {
			return nil, err
		}
		if next.IsInitialized {
			err = next.checkCompatibility(options, binaries)
		} else {
			err, next = previous.removeFiles(), newState()
		}
		if err != nil {
			return nil, err
		}
		previousNames = append(previousNames, effectsFileName)
	}
	next.Options, next.Binaries = options, binaries
	c := newCluster(directory, next)
	for _, name := range append(getNames(c.ListProcesses()), effectsFileName) {
		_, isOwn := next.Ports[name]
		if path := filepath.Join(directory, name); exists(path) && !isOwn && !slices.Contains(previousNames, name) {
			return nil, fmt.Errorf("%s exists and does not belong to a development cluster: use an empty directory", path)
		}
	}
	return c, nil
}

func (s *state) checkCompatibility(options Options, binaries postgres.Binaries) error {
	gainsStandbys := !options.Patroni && s.Options.NodeCount == 1
	if s.Options.Patroni != options.Patroni || s.Options.NodeCount != options.NodeCount && !gainsStandbys {
		return fmt.Errorf("the cluster was created with --patroni=%t --nodes=%d, which cannot change: use those or another directory",
			s.Options.Patroni, s.Options.NodeCount)
	}
	if s.Binaries.MajorVersion != binaries.MajorVersion {
		return fmt.Errorf("the cluster was created with PostgreSQL %d, but %s has %d: set %s=%s",
			s.Binaries.MajorVersion, binaries.Directory, binaries.MajorVersion, postgres.BinariesVariable, s.Binaries.Directory)
	}
	return nil
}

func (c *Cluster) start(ctx context.Context) error {
	if c.state.Options.Partitionable {
		c.network = newNetwork()
	}
	if err := errors.Join(c.reservePorts(), c.saveState()); err != nil {
		return err
	}
	c.logger.Info("starting the database", "nodes", len(c.Nodes), "postgres", c.state.Binaries.Directory)
	if err := c.startNodes(ctx); err != nil {
		return err
	}
	if err := c.prepareDatabase(ctx); err != nil {
		return err
	}
	for _, host := range c.BranchHosts {
		var err error
		if c.state.Storage, err = host.prepareStorage(ctx); err != nil {
			return fmt.Errorf("prepare the storage of %s: %w", host.Name, err)
		}
	}
	c.logger.Info("starting pgland", "servers", len(c.Servers), "branch_hosts", len(c.BranchHosts))
	stopCheckpoints := c.startBackupCheckpoints(ctx)
	err := c.startAll(ctx, slices.Concat([]*Process{c.Receiver}, c.NodeAgents, c.BranchHosts, c.Servers))
	stopCheckpoints()
	if err != nil {
		return err
	}
	if c.network != nil && c.network.err != nil {
		return c.network.err
	}
	if len(c.Servers) > 0 {
		if _, err := c.WaitForLeader(ctx); err != nil {
			return err
		}
	}
	c.state.IsInitialized = true
	return c.saveState()
}

// reservePorts keeps the ports of the last run where they are free, so that a
// shell's variables stay valid.
func (c *Cluster) reservePorts() error {
	if c.state.Ports == nil {
		c.state.Ports = map[string][]int{}
	}
	for _, p := range c.ListProcesses() {
		ports := make([]int, portsPerProcess)
		copy(ports, c.state.Ports[p.Name])
		for index, port := range ports {
			var err error
			if port != 0 {
				err = postgres.ReserveExactPort(port)
			}
			if err != nil && p.Kind == KindEtcd && index == secondPort {
				return fmt.Errorf("%s cannot change its peer port: %w", p.Name, err)
			}
			if port == 0 || err != nil {
				if ports[index], err = postgres.ReservePort(); err != nil {
					return err
				}
			}
		}
		c.state.Ports[p.Name] = ports
	}
	return nil
}

func (c *Cluster) startAll(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error {
			environment := c.state.Options.Environment
			if err := p.Start(ctx, slices.Concat(environment[string(p.Kind)], environment[p.Name])...); err != nil {
				return err
			}
			return p.WaitUntilReady(ctx)
		})
	}
	return group.Wait()
}

func (c *Cluster) startNodes(ctx context.Context) error {
	start := c.startPlainNodes
	if c.state.Options.Patroni {
		start = c.startPatroniNodes
	}
	if err := applyToProcesses(c.Nodes, func(node *Process) error { return node.mountNodeLoopFile(ctx) }); err != nil {
		return err
	}
	if err := start(ctx); err != nil {
		return err
	}
	_, err := c.WaitForReplication(ctx)
	return errors.Join(err, applyToProcesses(c.Nodes, (*Process).syncNodeLoopFile))
}

func (c *Cluster) startPatroniNodes(ctx context.Context) error {
	if err := c.startAll(ctx, c.EtcdMembers); err != nil {
		return err
	}
	if c.state.IsInitialized {
		return c.startAll(ctx, c.Nodes)
	}
	// A node whose first base backup finds no primary waits several seconds to retry.
	if err := c.startAll(ctx, c.Nodes[:1]); err != nil {
		return err
	}
	return c.startAll(ctx, c.Nodes[1:])
}

func (c *Cluster) startPlainNodes(ctx context.Context) error {
	if !c.state.IsInitialized {
		if err := c.Nodes[0].GetInstance().Init(ctx); err != nil {
			return err
		}
	}
	// A primary that a failover replaced has an earlier timeline.
	latestTimeline := 1
	for _, node := range c.Nodes {
		latestTimeline = max(latestTimeline, node.getTimelineOnDisk())
	}
	primaryIndex := slices.IndexFunc(c.Nodes, func(node *Process) bool {
		return !node.isStandbyOnDisk() && node.getTimelineOnDisk() == latestTimeline
	})
	if primaryIndex < 0 {
		return fmt.Errorf("no node in %s has the data directory of the primary of timeline %d", c.Directory, latestTimeline)
	}
	if err := c.Nodes[primaryIndex].Start(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, node := range c.Nodes {
		if index != primaryIndex {
			group.Go(func() error { return c.Rejoin(ctx, node) })
		}
	}
	return group.Wait()
}
