package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/faults"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	defaultFaultCount         = 200
	defaultFaultProposalCount = 5000
	defaultFaultAccountCount  = 20_000
	// A run must keep this share of its load, and land this share of its proposals.
	minLoadShare    = 0.25
	minLandingShare = 0.5
)

func newFaultsCommand() *cobra.Command {
	var (
		options   faults.Options
		cluster   = devcluster.DefaultOptions("")
		dataset   workload.DatasetOptions
		directory string
	)
	cluster.WaitsForCPU = true
	command := &cobra.Command{
		Use:   "faults",
		Short: "Inject seeded faults into a new local cluster under load, and check the five promises",
		Long: "Inject seeded faults into a new local cluster under load, and check the five promises.\n" +
			"A failed run keeps its directory, with every process's log.\n\nKinds:\n  " + strings.Join(faults.ListKinds(), "\n  "),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx := command.Context()
			if directory, err = os.MkdirTemp(directory, "pgland-faults-"); err != nil {
				return err
			}
			dataset.Seed, options.Logger = int64(options.Traffic.Seed), newLogger(command)
			setMinimums(&options.Traffic, options.MinProposalCount)
			options.Traffic.Checker.KeepsFailedRun = true
			started, err := devcluster.Up(ctx, directory, faults.PrepareOptions(cluster, options.Kinds...))
			if err != nil {
				return errors.Join(err, os.Remove(directory))
			}
			var result *faults.Result
			if err = faults.PrepareDatabase(ctx, started, dataset); err == nil {
				result, err = faults.Run(ctx, started, options)
			}
			if err == nil {
				err = errors.Join(printResult(command, result, result.String()), result.Err())
			}
			if ctx = context.WithoutCancel(ctx); err != nil {
				return errors.Join(err, fmt.Errorf("the logs are in %s", directory), started.Down(ctx))
			}
			return errors.Join(started.Destroy(ctx), os.RemoveAll(directory))
		},
	}
	flags := command.Flags()
	addTrafficFlags(command, &options.Traffic)
	flags.BoolVar(&options.Traffic.LandsParts, "parts", true, "also land series and migrations")
	flags.StringVar(&cluster.Executable, "pgland", "bin/pgland-failpoints", "pgland program built with -tags failpoints")
	flags.StringVar(&directory, "dir", "", "where to create the cluster's directory (default: the temporary directory)")
	flags.BoolVar(&cluster.Patroni, "patroni", false, "let Patroni and etcd manage the database nodes")
	flags.BoolVar(&cluster.NoNodeAgents, "no-node-agents", false, "run without node agents, and so without their faults")
	flags.IntVar(&cluster.NodeCount, "nodes", cluster.NodeCount, "number of database nodes")
	flags.Int64Var(&dataset.AccountCount, "accounts", defaultFaultAccountCount, "number of accounts in the dataset")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "kinds of faults (default: all)")
	flags.IntVar(&options.MinFaultCount, "faults", defaultFaultCount, "minimum number of faults")
	flags.IntVar(&options.MinProposalCount, "proposals", defaultFaultProposalCount, "minimum number of proposals")
	return command
}

func newCheckCommand() *cobra.Command {
	var (
		options  faults.TrafficOptions
		duration time.Duration
		prepares bool
	)
	command := &cobra.Command{
		Use:   "check",
		Short: "Run customers and proposals on an existing cluster, and check the five promises",
		Long: "Run customers and proposals on an existing cluster, and check the five promises.\n" +
			"Use it while another tool injects faults, and end them before --duration does.\n" +
			"A pause of the primary counts as a wait for any landing that blocks a customer just then.\n" +
			"It reads PGLAND_URL, PGLAND_TOKEN and PGLAND_DEV_EFFECTS. The database URL must be a superuser's and list every node.\n" +
			"Before the first run: pgland-bench dataset; pgland-bench check --prepare; pgland init.",
		Args: cobra.NoArgs,
	}
	getDatabaseURL := addDatabaseFlag(command)
	addTrafficFlags(command, &options)
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "how long to run the traffic")
	flags.BoolVar(&prepares, "prepare", false, "only create the checker's tables")
	flags.BoolVar(&options.SkipsLargeProbes, "no-large-probes", false, "leave out the checker's changes of 10,000 live rows, which can copy the whole table")
	flags.BoolVar(&options.SkipsProposals, "no-proposals", false, "measure the customers beside the checker alone; the run then fails for proving too little")
	flags.BoolVar(&options.HasDatabaseFaults, "database-faults", false, "excuse the customers' errors that crashes and failovers cause")
	flags.BoolVar(&options.MeasuresResumptions, "resume-limits", false, "require a verdict within 3 s of losing the leader, and 2 s after a failover")
	flags.StringVar(&options.Checker.WorkDirectory, "dir", "", "where to keep two copies of the database and the WAL (default: the temporary directory)")
	flags.IntVar(&options.Checker.MinLandingCount, "min-landings", 1, "fail a run with fewer landings")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		ctx, api := command.Context(), client.GetEnvironmentConfig()
		if prepares {
			return checker.CreateProbeTables(ctx, getDatabaseURL())
		}
		options.DatabaseURL, options.Checker.AdminURL = getDatabaseURL(), getDatabaseURL()
		options.Checker.ServerURLs, options.Checker.Token = strings.Split(api.URL, ","), api.Token
		options.Checker.EffectsPath = os.Getenv("PGLAND_DEV_EFFECTS")
		if _, err := os.Stat(options.Checker.EffectsPath); err != nil {
			return fmt.Errorf("PGLAND_DEV_EFFECTS must name the receivers' log: %w", err)
		}
		setMinimums(&options, 0)
		traffic, err := faults.StartTraffic(ctx, options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, traffic.Close()) }()
		if err := clock.Sleep(ctx, duration); err != nil {
			return err
		}
		result, err := traffic.Finish(ctx)
		if err != nil {
			return err
		}
		return errors.Join(printResult(command, result, result.String()), result.Err())
	}
	return command
}

func addTrafficFlags(command *cobra.Command, options *faults.TrafficOptions) {
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the run")
	flags.Float64Var(&options.WriteRate, "rate", faults.DefaultWriteRate, "customers' row writes per second")
	flags.Float64Var(&options.HotRowRate, "hot-row-rate", 0, hotRowRateUsage)
	flags.IntVar(&options.ConnectionCount, "connections", faults.DefaultConnectionCount, "number of ordinary customer sessions")
	flags.IntVar(&options.HotRowConnectionCount, "hot-row-connections", 0, hotRowConnectionsUsage)
	flags.DurationVar(&options.MaxBacklog, "max-backlog", faults.DefaultMaxBacklog, "delay after which a customer's transaction is skipped")
	flags.BoolVar(&options.Checker.ForcesEverySwap, "force-swaps", false, "force every large probe to the shadow strategy, instead of every second one")
	flags.StringSliceVar(&options.ProposalKinds, "proposal-kinds", nil, "kinds of proposal (default: all small and medium ones)")
	flags.IntVar(&options.AuthorCount, "authors", faults.DefaultAuthorCount, "number of clients that submit proposals")
}

func setMinimums(options *faults.TrafficOptions, proposalCount int) {
	options.Checker.MinCustomerWriteRate = minLoadShare * options.WriteRate
	options.Checker.MinLandingCount = max(options.Checker.MinLandingCount, int(minLandingShare*float64(proposalCount)))
}
