package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/workload"
)

// addClusterFlags adds the flags that describe the cluster which useTarget starts.
func (f *runFlags) addClusterFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.usesExisting, "existing", false, "use the cluster that the environment names")
	f.addNewClusterFlags(flags)
	flags.StringVar(&f.executable, "pgland", "", "pgland executable (default the one beside this program); with --existing, it may be another version")
	flags.StringVar(&f.template, "template", "", "directory that keeps the dataset between runs; the first run creates it")
	for _, name := range []string{"keep", "setting", "wal-mb", "wal-dir", "standby-wal-dir", "branch-dir", "branch-cpus", "server-toml", "branch-host-toml", "template"} {
		command.MarkFlagsMutuallyExclusive("existing", name)
	}
}

// addNewClusterFlags adds those flags of addClusterFlags that suit a command which always starts its clusters.
func (f *runFlags) addNewClusterFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.keepsCluster, "keep", false, "keep the stopped cluster's data and logs")
	flags.StringToStringVar(&f.settings, "setting", nil, "PostgreSQL setting NAME=VALUE for every node")
	flags.Int64Var(&f.walMegabytes, "wal-mb", 0, "WAL to preallocate on each node (default 1 MB for each 30 writes/s of --rate)")
	flags.StringVar(&f.walDirectory, "wal-dir", "", "parent of the nodes' WAL, which the PostgreSQL account must reach (default --work-dir)")
	flags.StringVar(&f.standbyWALDirectory, "standby-wal-dir", "", "parent of the standbys' WAL, on another device than the primary's (default --wal-dir)")
	flags.StringVar(&f.branchDirectory, "branch-dir", "", "parent of the branch host's files (default --work-dir)")
	flags.StringVar(&f.branchCPUs, "branch-cpus", "", "cores to which the branch host is confined, such as 24-31")
	flags.StringVar(&f.serverTOML, "server-toml", "", "extra configuration of the servers")
	flags.StringVar(&f.branchHostTOML, "branch-host-toml", "", "extra configuration of the branch host")
}

// useTarget calls use with the existing cluster, or with one that lives as long
// as the call.
func (f *runFlags) useTarget(ctx context.Context, use func(bench.Target) error) (err error) {
	if f.usesExisting {
		databaseURL := os.Getenv("DATABASE_URL")
		config := client.GetEnvironmentConfig()
		if databaseURL == "" || config.URL == "" {
			return errors.New("--existing needs DATABASE_URL and PGLAND_URL: see `pgland dev env`")
		}
		return use(bench.Target{AdminURL: databaseURL, AppURL: databaseURL, Client: config, Executable: f.executable, EffectsPath: os.Getenv("PGLAND_DEV_EFFECTS")})
	}
	options, err := f.getClusterOptions()
	if err != nil {
		return err
	}
	directory, keepsFiles := cmp.Or(f.options.WorkDirectory, os.TempDir()), f.keepsCluster
	for _, path := range []*string{&directory, &options.WALDirectory, &options.StandbyWALDirectory, &options.BranchHostDirectory} {
		if *path == "" {
			continue
		}
		if *path, err = createRunDirectory(*path); err != nil {
			return err
		}
		defer func() {
			if !keepsFiles {
				err = errors.Join(err, os.RemoveAll(*path))
			}
		}()
	}
	if f.dataset != nil {
		if err := bench.PrepareCluster(ctx, directory, f.template, options.Executable, *f.dataset); err != nil {
			return err
		}
	}
	cluster, err := devcluster.Up(ctx, directory, options)
	if err != nil {
		return err
	}
	err = use(bench.NewTarget(cluster))

	ctx = context.WithoutCancel(ctx)
	if f.keepsCluster {
		f.options.Logger.InfoContext(ctx, "keeping the stopped cluster", "directory", directory)
		return errors.Join(err, cluster.Down(ctx))
	}
	destroyError := cluster.Destroy(ctx)
	keepsFiles = destroyError != nil // A file system may still be mounted there.
	return errors.Join(err, destroyError)
}

func createRunDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "pgland-bench-")
	if err != nil {
		return "", fmt.Errorf("create a directory for the cluster: %w", err)
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return "", err
	}
	// The PostgreSQL account passes through it to the WAL.
	if err := os.Chmod(directory, 0o711); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

func (f *runFlags) getClusterOptions() (devcluster.Options, error) {
	self, err := os.Executable()
	options := devcluster.DefaultOptions(cmp.Or(f.executable, filepath.Join(filepath.Dir(self), "pgland")))
	options.NodeCount = cmp.Or(f.nodeCount, options.NodeCount)
	options.Logger, options.Settings = f.options.Logger, f.settings
	options.PreallocatedWALBytes, options.WALDirectory = f.walMegabytes<<20, f.walDirectory
	options.StandbyWALDirectory = f.standbyWALDirectory
	options.BranchHostDirectory, options.BranchHostCPUs = f.branchDirectory, f.branchCPUs
	var fileSystem unix.Statfs_t
	_ = unix.Statfs(cmp.Or(f.branchDirectory, f.options.WorkDirectory, os.TempDir()), &fileSystem)
	options.NoLoopFile = fileSystem.Type == unix.BTRFS_SUPER_MAGIC
	options.ServerTOML = f.serverTOML
	options.BranchHostTOML = f.branchHostTOML
	options.Partitionable = f.isPartitionable
	options.WaitsForCPU = !f.ignoresCPULoad
	if f.omitsServices {
		options.ServerCount = 0
		options.BranchHostCount = 0
		options.NoNodeAgents = true
	}
	return options, err
}

// clusterFlags describes the cluster that useTarget starts.
type clusterFlags struct {
	usesExisting, keepsCluster    bool
	executable, template          string
	settings                      map[string]string
	walMegabytes                  int64
	walDirectory, branchDirectory string
	standbyWALDirectory           string
	branchCPUs                    string
	serverTOML, branchHostTOML    string
	nodeCount                     int
	omitsServices                 bool
	isPartitionable               bool
	// ignoresCPULoad lets landings start on a saturated machine.
	ignoresCPULoad bool
	// dataset is nil for a cluster with an empty database.
	dataset *workload.DatasetOptions
}
