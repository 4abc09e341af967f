package devcluster

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/pgland/pgland/internal/base/postgres"
)

// Defaults and limits of the counts in [Options].
const (
	DefaultNodeCount       = 3
	DefaultServerCount     = 2
	DefaultBranchHostCount = 1
	maxNodeCount           = 7
	maxServiceCount        = 32
)

// Options describes a cluster. Start from [DefaultOptions].
type Options struct {
	// Executable is the path of the pgland program that the processes run.
	Executable string `json:"executable"`
	// NodeCount is the number of database nodes: the primary and its standbys.
	NodeCount int `json:"node_count"`
	// ServerCount and BranchHostCount may be 0.
	ServerCount     int `json:"server_count"`
	BranchHostCount int `json:"branch_host_count"`
	// Patroni runs the nodes under Patroni and three etcd members, which fail
	// over by themselves.
	Patroni bool `json:"patroni"`
	// NoNodeAgents leaves out the agent that otherwise runs beside each node.
	NoNodeAgents bool `json:"no_node_agents"`
	// Detached lets the processes outlive the caller.
	Detached bool `json:"detached"`
	// Partitionable puts a TCP proxy on every link, for [Cluster.Partition].
	// The proxies run in the caller, so it excludes Detached.
	Partitionable bool `json:"partitionable"`

	// Settings replace default PostgreSQL settings on every node.
	Settings postgres.Settings `json:"settings"`
	// PreallocatedWALBytes is the WAL space that each node without Patroni gets
	// before it starts. See [postgres.Instance.PreallocateWAL].
	PreallocatedWALBytes int64 `json:"preallocated_wal_bytes"`
	// WALDirectory, unless it is empty, holds the WAL of the nodes without Patroni.
	// The PostgreSQL account must be able to reach it by this absolute path.
	WALDirectory string `json:"wal_directory"`
	// StandbyWALDirectory, unless it is empty, replaces WALDirectory for all nodes but the first.
	// Their flushes then do not queue with the first node's on one device (journal/scorecard.md).
	StandbyWALDirectory string `json:"standby_wal_directory"`
	// BranchHostDirectory, unless it is empty, replaces the cluster's directory as
	// the parent of the branch hosts'. It is absolute, without symbolic links.
	BranchHostDirectory string `json:"branch_host_directory"`
	// BranchHostCPUs, unless it is empty, confines the branch hosts to a list of
	// cores such as "24-31". A nice value would have no effect on a kernel with
	// autogroups, because each PostgreSQL process starts its own session.
	BranchHostCPUs string `json:"branch_host_cpus"`
	// WaitsForCPU keeps the servers' default max_scheduling_delay, which protects
	// customers' waits on a saturated machine. It is off because a local cluster shares
	// its cores with compilers and tests. Turn it on to measure (journal/landing-latency.md).
	WaitsForCPU bool `json:"waits_for_cpu"`
	// ServerTOML and BranchHostTOML are merged over the generated configuration.
	ServerTOML     string `json:"server_toml"`
	BranchHostTOML string `json:"branch_host_toml"`
	// Environment maps a process name ("server1") or a [Kind] ("server") to
	// NAME=VALUE entries for the start of those processes by [Up].
	Environment map[string][]string `json:"-"`

	// NoLoopFile keeps branch hosts off btrfs loop files, which root otherwise gets.
	NoLoopFile bool `json:"no_loop_file"`
	// LoopFileBytes is the size of each sparse loop file. If it is 0, it is the
	// free space of the directory's file system, and at least 256 GB.
	LoopFileBytes int64 `json:"loop_file_bytes"`
	// NodeLoopFileBytes, unless it is 0, puts each node on an ext4 loop file of
	// that size, which can fill up or lose power. It needs root.
	NodeLoopFileBytes int64 `json:"node_loop_file_bytes"`

	// Logger receives progress messages. It may be nil.
	Logger *slog.Logger `json:"-"`
}

// DefaultOptions returns the options of plain `pgland dev up`.
func DefaultOptions(executable string) Options {
	return Options{
		Executable:      executable,
		NodeCount:       DefaultNodeCount,
		ServerCount:     DefaultServerCount,
		BranchHostCount: DefaultBranchHostCount,
	}
}

// Validate reports the first invalid option.
func (o Options) Validate() error {
	switch {
	case o.NodeCount < 1 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("the number of nodes is %d, but must be from 1 to %d", o.NodeCount, maxNodeCount)
	case o.Patroni && o.NodeCount != 3 && o.NodeCount != 5:
		return fmt.Errorf("the number of nodes is %d, but must be 3 or 5 with Patroni", o.NodeCount)
	case o.ServerCount < 0 || o.ServerCount > maxServiceCount:
		return fmt.Errorf("the number of servers is %d, but must be from 0 to %d", o.ServerCount, maxServiceCount)
	case o.BranchHostCount < 0 || o.BranchHostCount > maxServiceCount:
		return fmt.Errorf("the number of branch hosts is %d, but must be from 0 to %d", o.BranchHostCount, maxServiceCount)
	case o.Partitionable && o.Detached:
		return errors.New("the options Partitionable and Detached exclude each other")
	}
	return nil
}
