package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/dev/receiver"
)

const (
	// DatabaseName is the database in which pgland is installed.
	DatabaseName = "app"
	// AppRole is the role of the cluster's token. It is no superuser, but it can
	// read and write whatever the superuser creates.
	AppRole = "app"
)

var (
	// ErrNoCluster means that a directory holds no cluster.
	ErrNoCluster = errors.New("there is no development cluster")
	// ErrAlreadyRunning means that Up found running processes of the cluster.
	ErrAlreadyRunning = errors.New("a development cluster is already running")
)

// Cluster is a handle on a development cluster. Its methods may be called
// concurrently, as long as they change different processes.
type Cluster struct {
	// Directory is absolute, with symbolic links resolved.
	Directory string

	Nodes []*Process
	// NodeAgents has the agent of each of Nodes, or is empty.
	NodeAgents  []*Process
	Servers     []*Process
	BranchHosts []*Process
	// EtcdMembers is empty without Patroni.
	EtcdMembers []*Process
	Receiver    *Process

	state   state
	logger  *slog.Logger
	network *network
}

// Open returns the cluster in directory, whether or not it is running.
// Processes that the handle starts outlive the caller.
func Open(directory string) (*Cluster, error) {
	resolved, err := resolveDirectory(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoCluster, directory)
	} else if err != nil {
		return nil, err
	}
	loaded, err := loadState(resolved)
	if err != nil {
		return nil, err
	}
	loaded.Options.Detached = true
	return newCluster(resolved, loaded), nil
}

func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

func newCluster(directory string, initial state) *Cluster {
	c := &Cluster{Directory: directory, state: initial, logger: initial.Options.Logger}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	newProcesses := func(kind Kind, count int) []*Process {
		processes := make([]*Process, count)
		for index := range processes {
			processes[index] = c.newProcess(kind, fmt.Sprint(kind, index+1))
		}
		return processes
	}
	c.Nodes = newProcesses(KindNode, initial.Options.NodeCount)
	if !initial.Options.NoNodeAgents {
		c.NodeAgents = newProcesses(KindNodeAgent, initial.Options.NodeCount)
	}
	c.Servers = newProcesses(KindServer, initial.Options.ServerCount)
	c.BranchHosts = newProcesses(KindBranchHost, initial.Options.BranchHostCount)
	c.Receiver = c.newProcess(KindReceiver, string(KindReceiver))
	if initial.Options.Patroni {
		c.EtcdMembers = newProcesses(KindEtcd, etcdMemberCount)
	}
	return c
}

// ListProcesses returns every process of the cluster, running or not.
func (c *Cluster) ListProcesses() []*Process {
	return slices.Concat(c.EtcdMembers, c.Nodes, c.NodeAgents, []*Process{c.Receiver}, c.BranchHosts, c.Servers)
}

// GetProcess returns the process called name, or nil.
func (c *Cluster) GetProcess(name string) *Process {
	for _, p := range c.ListProcesses() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// IsRunning reports whether any process of the cluster is running.
func (c *Cluster) IsRunning() bool {
	return slices.ContainsFunc(c.ListProcesses(), (*Process).IsRunning)
}

// GetOptions returns the options with which the cluster was last started.
func (c *Cluster) GetOptions() Options { return c.state.Options }

// GetBinaries returns the cluster's PostgreSQL installation.
func (c *Cluster) GetBinaries() postgres.Binaries { return c.state.Binaries }

// GetStorageDescription says how branches are made and, if by copying, why.
func (c *Cluster) GetStorageDescription() string { return c.state.Storage }

// GetToken returns an API token for [AppRole].
func (c *Cluster) GetToken() string { return c.state.Token }

// GetEffectsPath returns the effects log. See [receiver.ReadDeliveries].
func (c *Cluster) GetEffectsPath() string { return filepath.Join(c.Directory, effectsFileName) }

// GetAPIURL returns the URLs of all servers, separated by commas.
func (c *Cluster) GetAPIURL() string {
	urls := make([]string, len(c.Servers))
	for index, server := range c.Servers {
		urls[index] = server.GetURL()
	}
	return strings.Join(urls, ",")
}

// GetDatabaseURL returns the superuser's URL. Like the other database URLs, it
// lists every node, selects the primary, and is never partitioned.
func (c *Cluster) GetDatabaseURL() string {
	return c.formatDatabaseURL(nil, postgres.Superuser, c.state.SuperuserPassword)
}

// GetAppURL returns the database URL of [AppRole].
func (c *Cluster) GetAppURL() string {
	return c.formatDatabaseURL(nil, AppRole, c.state.AppPassword)
}

// GetServiceURL returns the database URL of pgland's own login.
func (c *Cluster) GetServiceURL() string {
	return c.formatDatabaseURL(nil, install.ServiceRole, c.state.ServicePassword)
}

// formatDatabaseURL returns the URL that source uses. A nil source is the user.
func (c *Cluster) formatDatabaseURL(source *Process, role, password string) string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = c.network.getAddress(source, node, mainPort)
	}
	return postgres.FormatURL(role, password, DatabaseName, addresses...)
}

// GetEnvironment returns the variables of `pgland dev env`, as NAME=VALUE.
func (c *Cluster) GetEnvironment() []string {
	binaryDirectory := c.state.Binaries.Directory
	searchPath := slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(entry string) bool { return entry == binaryDirectory })
	return []string{
		"PGLAND_URL=" + c.GetAPIURL(),
		"PGLAND_TOKEN=" + c.GetToken(),
		"DATABASE_URL=" + c.GetDatabaseURL(),
		"PATH=" + strings.Join(slices.Insert(searchPath, 0, binaryDirectory), string(filepath.ListSeparator)),
		"PGLAND_DEV_EFFECTS=" + c.GetEffectsPath(),
	}
}

// Install does what `pgland init` does, with approval off. Call it after creating tables.
func (c *Cluster) Install(ctx context.Context) error {
	options := install.Options{Roles: []string{AppRole}, Password: c.state.ServicePassword, ClusterSize: len(c.Nodes), DisablesApproval: true}
	if _, err := install.Install(ctx, c.GetDatabaseURL(), options); err != nil {
		return fmt.Errorf("install pgland: %w", err)
	}
	return nil
}

// SetReceiverBehavior makes a destination slow, failing or ambiguous, until the
// next call or a restart of the receiver.
func (c *Cluster) SetReceiverBehavior(ctx context.Context, destination string, behavior receiver.Behavior) error {
	return receiver.SetBehavior(ctx, c.getReceiverConfig(), destination, behavior)
}
