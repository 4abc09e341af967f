// Package checker checks promises P1 to P5 on a running cluster. It shares no
// logic with pgland's seal or landing. It knows pgland only through the public
// client, the receivers' log, the table pgland.verdicts and the application_name
// of landing sessions.
//
//	err := checker.CreateProbeTables(ctx, adminURL) // before pgland init
//	c, err := checker.Start(ctx, config)
//	defer c.Close()
//	// Run traffic and faults, and pass every response to a Record method.
//	report, err := c.Finish(ctx)
//	err = report.Err()
//
// During the run the checker only records. Finish then compares the record with
// the commit log (package commitlog) and with a model (package replay), and
// looks for physical damage on each node (package storage).
//
// An unknown outcome is modelled both ways: a request without a response may or
// may not have taken effect, and a node that did not answer may or may not have
// had a commit. So a reported violation is one that the record proves.
package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/checker/replay"
	"github.com/pgland/pgland/internal/testing/checker/storage"
	"github.com/pgland/pgland/model"
)

// Defaults for the zero values in Config.
const (
	DefaultMaxCustomerWait = 50 * time.Millisecond
	DefaultProbeInterval   = time.Second
	DefaultReadInterval    = 20 * time.Millisecond
	DefaultSampleInterval  = 3 * time.Millisecond
	DefaultSettleTimeout   = 2 * time.Minute
)

// Config describes the cluster and what the run must prove.
type Config struct {
	// AdminURL is a superuser's connection URL that lists every database node.
	AdminURL string
	// ServerURLs lists every pgland server. Each must be running at Finish.
	ServerURLs []string
	// Token must allow submitting, landing and listing all proposals.
	Token string
	// EffectsPath is the log of the receivers, which must run on this machine.
	EffectsPath string
	// WorkDirectory is where the checker creates its temporary directory. That
	// needs space for two copies of the database and for the run's WAL.
	WorkDirectory string
	// KeepsFailedRun keeps that directory if Finish fails or finds a violation.
	KeepsFailedRun bool

	// MinLandingCount fails a run with fewer landings, not counting the
	// checker's probes. It is at least 1.
	MinLandingCount int
	// MinCustomerWriteRate fails a run in whose commit log customers wrote fewer
	// rows per second, on average from Start to Finish. A run without any
	// customer write always fails.
	MinCustomerWriteRate float64

	// SkipsStorageCheck saves reading the whole database several times on each
	// node. The report then lists every node as unchecked.
	SkipsStorageCheck bool

	// MaxCustomerWait is the limit of P5. Default: DefaultMaxCustomerWait.
	MaxCustomerWait time.Duration
	// TagColumn names the column, of any table, into which the tags given to
	// [Checker.RecordCustomerCommit] were inserted.
	TagColumn string
	// ExpectedErrorCodes lists the customers' errors that injected faults explain.
	ExpectedErrorCodes []string
	// Invariants are cheap queries that return no rows in any snapshot. The P3
	// readers run them besides their own.
	Invariants []string
	// ChecksDrift holds each landing's logged writes to the drift limit. No proposal
	// may then move a row between partitions, or write a row twice in a shadow table.
	ChecksDrift bool
	// LargeProbeStatement, if set, is a bulk change for a second series of probes,
	// which take the slower strategies. It also adds the readers with old snapshots.
	LargeProbeStatement string
	// ForcesEverySwap forces every large probe to the shadow strategy, without a pause between them. That gives
	// more swaps, but leaves bulk landings in place untested. Set it for faults at the swap: see journal/fault-audit.md.
	ForcesEverySwap bool
	// ProbeInterval is the pause between the checker's own proposals, which the
	// P3 readers watch. Default: DefaultProbeInterval.
	ProbeInterval time.Duration
	// ReadInterval is the pause between a P3 reader's transactions. Default:
	// DefaultReadInterval.
	ReadInterval time.Duration
	// SampleInterval is the pause between samples of lock waits. Keep it below a
	// tenth of MaxCustomerWait. Default: DefaultSampleInterval.
	SampleInterval time.Duration
	// SettleTimeout is how long Finish waits for open proposals, and again for
	// missing effects. Default: DefaultSettleTimeout.
	SettleTimeout time.Duration
}

// Checker records one run. Its methods are safe for concurrent use.
type Checker struct {
	config    Config
	directory string
	nodes     []nodes.Node
	api       *client.Client
	recorder  *commitlog.Recorder
	startedAt time.Time
	hasFailed bool
	// earlierProposals holds the IDs of those that had a verdict before Start.
	earlierProposals map[string]bool

	history    history
	latencies  latencyLog
	violations violationList
	positions  []*positionLog
	waits      []*waitSampler
	readCounts readCounts
	// probeMutex is held for reading while a probe is open.
	probeMutex sync.RWMutex
	// largeProbeIndex is the number of large probes that have ended.
	largeProbeIndex atomic.Int64
	// largeProbeCounts is written only by runLargeProbes.
	largeProbeCounts map[string]int

	// Traffic is the probes and their readers. Samplers run until the last
	// effect has arrived.
	stopTraffic, stopSamplers func()
}

// Start copies the database and begins to record. The caller must call Close.
func Start(ctx context.Context, config Config) (*Checker, error) {
	config.MinLandingCount = max(config.MinLandingCount, 1)
	config.MaxCustomerWait = cmp.Or(config.MaxCustomerWait, DefaultMaxCustomerWait)
	config.ProbeInterval = cmp.Or(config.ProbeInterval, DefaultProbeInterval)
	config.ReadInterval = cmp.Or(config.ReadInterval, DefaultReadInterval)
	config.SampleInterval = cmp.Or(config.SampleInterval, DefaultSampleInterval)
	config.SettleTimeout = cmp.Or(config.SettleTimeout, DefaultSettleTimeout)
	c := &Checker{config: config, history: newHistory(), earlierProposals: map[string]bool{}, largeProbeCounts: map[string]int{}}
	var err error
	if c.nodes, err = nodes.Split(config.AdminURL); err != nil {
		return nil, err
	}
	if c.api, err = c.newClient(config.ServerURLs...); err != nil {
		return nil, err
	}
	// The verdicts of an earlier run's probes are gone if pgland was reinstalled.
	if err := c.executeOnPrimary(ctx, "DELETE FROM "+probeListTable); err != nil {
		return nil, fmt.Errorf("clear the list of probes, which CreateProbeTables creates: %w", err)
	}
	if c.directory, err = os.MkdirTemp(config.WorkDirectory, "checker-"); err != nil {
		return nil, err
	}
	if c.recorder, err = commitlog.StartRecorder(ctx, c.nodes, c.directory); err != nil {
		return nil, errors.Join(fmt.Errorf("start to record the commit log: %w", err), os.RemoveAll(c.directory))
	}
	c.startedAt = time.Now()

	traffic := []func(context.Context){c.runProbes}
	if config.LargeProbeStatement != "" {
		traffic = append(traffic, c.runLargeProbes)
		c.config.Invariants = append([]string{plainCounters.formatInvariant(), mirroredCounters.formatInvariant()}, config.Invariants...)
		for _, node := range c.nodes {
			traffic = append(traffic,
				func(ctx context.Context) { c.runSnapshotReader(ctx, node, copyKinds) },
				func(ctx context.Context) { c.runSnapshotReader(ctx, node, queryKinds) })
		}
	}
	var samplers []func(context.Context)
	for _, node := range c.nodes {
		positions, waits := &positionLog{node: node, interval: positionPeriod * config.SampleInterval}, newWaitSampler(node, config.SampleInterval, config.MaxCustomerWait)
		c.positions, c.waits = append(c.positions, positions), append(c.waits, waits)
		samplers = append(samplers, positions.run, waits.run)
		traffic = append(traffic, func(ctx context.Context) { c.runReader(ctx, node) })
	}
	earlier, err := listProposals(ctx, c.api, nil)
	for id, proposal := range earlier {
		c.earlierProposals[id] = proposal.State.IsFinal()
	}
	c.stopSamplers, c.stopTraffic = startGoroutines(ctx, samplers), startGoroutines(ctx, traffic)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// startGoroutines returns a function that stops them and waits.
func startGoroutines(ctx context.Context, functions []func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	for _, function := range functions {
		group.Go(func() { function(ctx) })
	}
	return func() { cancel(); group.Wait() }
}

// Close stops recording and removes the checker's files. It can be called twice.
func (c *Checker) Close() error {
	c.stopTraffic()
	c.stopSamplers()
	c.recorder.Stop()
	c.api.Close()
	if c.hasFailed && c.config.KeepsFailedRun {
		return nil
	}
	return os.RemoveAll(c.directory)
}

// Finish validates the run and closes the checker. Stop the traffic and end all
// faults first. An error, such as a gap in the commit log, means that nothing
// was proved. Violations are in the report.
func (c *Checker) Finish(ctx context.Context) (_ *Report, err error) {
	defer func() { err = errors.Join(err, c.Close()) }()
	finishedAt := time.Now()
	report := &Report{DurationSeconds: finishedAt.Sub(c.startedAt).Seconds(), StrategyCounts: map[model.Strategy]int{}}
	c.stopTraffic()
	if err := c.waitForOpenProposals(ctx); err != nil {
		return nil, err
	}
	var storageResult storage.Result
	var storageErr error
	var group sync.WaitGroup
	if c.config.SkipsStorageCheck {
		for _, node := range c.nodes {
			storageResult.UncheckedNodes = append(storageResult.UncheckedNodes, node.Address)
		}
	} else {
		group.Go(func() { storageResult, storageErr = storage.Check(ctx, c.nodes, c.config.SettleTimeout) })
	}
	err = c.checkPromises(ctx, report)
	group.Wait()
	report.Corruptions, report.UncheckedNodes = storageResult.Corruptions, storageResult.UncheckedNodes
	err = errors.Join(err, storageErr)
	if c.hasFailed = err != nil || len(report.Violations) > 0; err != nil {
		// Corruption also breaks the replay, and then is the cause to report.
		return nil, errors.Join(err, report.Err())
	}
	report.ValidationSeconds = time.Since(finishedAt).Seconds()
	return report, nil
}

func (c *Checker) checkPromises(ctx context.Context, report *Report) (err error) {
	log, err := c.recorder.Finish(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close(ctx)) }()
	database, err := replay.Open(ctx, log.Initial.GetURL(), log.Final.GetURL())
	if err != nil {
		return err
	}
	defer database.Close(ctx)
	facts, err := c.replayLog(ctx, log, database, report)
	if err != nil {
		return err
	}
	deliveries, err := c.waitForEffects(ctx, facts, report)
	if err != nil {
		return err
	}
	c.stopSamplers()
	if err := c.checkVerdicts(ctx, facts, report); err != nil {
		return err
	}
	c.checkDeliveries(facts, deliveries, report)
	c.checkWaits(report)
	report.PrimaryReadCount, report.StandbyReadCount = c.readCounts.primary.Load(), c.readCounts.standby.Load()
	report.LargeProbeCounts = c.largeProbeCounts
	report.CopyReadCount = c.readCounts.copy.completed.Load()
	report.RejectedCopyCount = c.readCounts.copy.rejected.Load()
	report.OldSnapshotQueryCount = c.readCounts.query.completed.Load()
	report.RejectedQueryCount = c.readCounts.query.rejected.Load()
	report.UndecidedRejectionCount = c.readCounts.undecided.Load()
	report.Violations, report.ViolationCounts = c.violations.getAll()
	report.Shortfalls = c.listShortfalls(report)
	return nil
}

func (c *Checker) listShortfalls(report *Report) []string {
	var shortfalls []string
	require := func(isSufficient bool, format string, arguments ...any) {
		if !isSufficient {
			shortfalls = append(shortfalls, fmt.Sprintf(format, arguments...))
		}
	}
	rate := float64(report.CustomerWriteCount) / report.DurationSeconds
	require(report.LandedCount >= c.config.MinLandingCount, "%d proposals landed, fewer than the minimum of %d", report.LandedCount, c.config.MinLandingCount)
	require(rate > 0 && rate >= c.config.MinCustomerWriteRate, "customers wrote %.0f rows/s, which must be positive and at least %.0f", rate, c.config.MinCustomerWriteRate)
	require(report.ProbeLandedCount > 0, "no probe proposal landed; call CreateProbeTables before pgland init")
	require(report.PrimaryReadCount > 0, "no reader completed a transaction on the primary")
	require(report.StandbyReadCount > 0 || len(c.nodes) == 1, "no reader completed a transaction on a standby")
	require(report.Waits.SampleCount > 0, "lock waits were never sampled")
	return shortfalls
}
