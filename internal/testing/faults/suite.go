// Package faults injects seeded faults into a development cluster under load.
//
// Four concerns are kept apart. [Traffic] runs customers and proposal authors and
// knows no fault. [Run] injects faults and knows no promise. Package checker holds
// the model and the validation, and knows neither. So [Traffic] also works on a
// cluster whose faults come from elsewhere.
//
// Faults come one at a time, and each is followed by a landing, so a cluster that
// does not recover fails the run at the fault that broke it. The seed fixes the
// order of faults, their targets and durations, the customers' transactions and
// the proposals. It does not fix how the operating system interleaves them.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// Defaults for the zero values in Options.
const (
	DefaultMaxFaultDuration  = 6 * time.Second
	DefaultServerResumeLimit = 3 * time.Second
	DefaultFailoverLimit     = 2 * time.Second
)

const (
	// faultTimeout limits one fault together with the recovery from it.
	faultTimeout = 4 * time.Minute
	pollInterval = 10 * time.Millisecond
	// The loop files are sparse. A node's holds its WAL, a rewound copy of that, and the data.
	loopFileBytes     = 4 << 30
	nodeLoopFileBytes = 16 << 30
)

// Options configures Run.
type Options struct {
	// Traffic's seed also determines the faults. Run fills in the addresses.
	Traffic TrafficOptions
	// Kinds restricts the faults. The default is ListKinds.
	Kinds []string
	// The run goes on until it has reached both counts. The default of
	// MinFaultCount is one fault of each kind.
	MinFaultCount, MinProposalCount int
	// MaxFaultDuration is the longest time for which a fault stays in force once
	// it has had its effect. Default: DefaultMaxFaultDuration, which is longer
	// than every lease.
	MaxFaultDuration time.Duration
	// ServerResumeLimit is the time from the loss of the leader to the next
	// verdict. Default: DefaultServerResumeLimit.
	ServerResumeLimit time.Duration
	// FailoverLimit is the time from a new primary's first synchronous commit to
	// the next verdict. Default: DefaultFailoverLimit.
	FailoverLimit time.Duration
	// Failpoints is added to PGLAND_FAILPOINTS of each process that the suite starts.
	Failpoints string
	// Logger receives one line for each fault. It may be nil.
	Logger *slog.Logger
}

// Fault is the record of one injected fault.
type Fault struct {
	Kind      string    `json:"kind"`
	StartedAt time.Time `json:"started_at"`
	// Seconds includes the recovery.
	Seconds float64 `json:"duration_s"`
	// ResumeSeconds is set for the loss of a server and for a failover.
	ResumeSeconds float64 `json:"resume_s,omitempty"`
	// The next two run from the same moment to the last start and the last report of the interrupted rehearsals.
	RehearsalResumeSeconds float64 `json:"rehearsal_resume_s,omitempty"`
	RehearsalEndSeconds    float64 `json:"rehearsal_end_s,omitempty"`
}

// Result is the outcome of a run. [TrafficResult.Err] is its verdict.
type Result struct {
	TrafficResult
	Seed   uint64  `json:"seed"`
	Faults []Fault `json:"faults"`
}

// String summarizes the run.
func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d, %d faults, %s", r.Seed, len(r.Faults), &r.TrafficResult)
	for _, kind := range ListKinds() {
		var seconds []float64
		var worst Fault
		for _, fault := range r.Faults {
			if fault.Kind == kind && fault.ResumeSeconds > 0 {
				seconds = append(seconds, fault.ResumeSeconds)
				worst.RehearsalResumeSeconds = max(worst.RehearsalResumeSeconds, fault.RehearsalResumeSeconds)
				worst.RehearsalEndSeconds = max(worst.RehearsalEndSeconds, fault.RehearsalEndSeconds)
			}
		}
		if len(seconds) > 0 {
			fmt.Fprintf(&text, "landings resumed %.2f to %.2f s after %s (n=%d); rehearsals resumed within %.2f s and ended within %.2f s\n",
				slices.Min(seconds), slices.Max(seconds), kind, len(seconds), worst.RehearsalResumeSeconds, worst.RehearsalEndSeconds)
		}
	}
	return text.String()
}

// PrepareOptions changes the options of a cluster to those that Run needs for the
// given kinds of faults, or else for all.
func PrepareOptions(options devcluster.Options, kindNames ...string) devcluster.Options {
	options.Partitionable, options.LoopFileBytes = true, loopFileBytes
	needsNodeLoopFile := func(name string) bool { return kinds[name].needsLoopFile && kinds[name].affectsCustomers }
	if os.Geteuid() == 0 && (len(kindNames) == 0 || slices.ContainsFunc(kindNames, needsNodeLoopFile)) {
		options.NodeLoopFileBytes = nodeLoopFileBytes
	}
	return options
}

// PrepareDatabase creates and enrols the payments dataset and the checker's tables.
func PrepareDatabase(ctx context.Context, cluster *devcluster.Cluster, dataset workload.DatasetOptions) error {
	if _, err := workload.CreateDataset(ctx, cluster.GetAppURL(), dataset); err != nil {
		return err
	}
	if err := createCards(ctx, cluster.GetAppURL()); err != nil {
		return err
	}
	if err := checker.CreateProbeTables(ctx, cluster.GetDatabaseURL()); err != nil {
		return err
	}
	return cluster.Install(ctx)
}

// SetAddresses points config at cluster.
func SetAddresses(config *checker.Config, cluster *devcluster.Cluster) {
	config.AdminURL, config.ServerURLs = cluster.GetDatabaseURL(), strings.Split(cluster.GetAPIURL(), ",")
	config.Token, config.EffectsPath, config.WorkDirectory = cluster.GetToken(), cluster.GetEffectsPath(), cluster.Directory
}

// suite is the state of one run.
type suite struct {
	options Options
	cluster *devcluster.Cluster
	traffic *Traffic
	random  *rand.Rand
	// current is the fault in progress, and duration its drawn length.
	current       *Fault
	duration      time.Duration
	isAimedAtSwap bool
	problems      []string
}

// Run injects faults into a cluster made with PrepareOptions and PrepareDatabase.
// It needs at least two servers, built with the tag "failpoints". An error means
// that the run could not be completed; broken promises are in the result.
func Run(ctx context.Context, cluster *devcluster.Cluster, options Options) (_ *Result, err error) {
	if len(cluster.Servers) < 2 || len(cluster.Nodes) < 3 || len(cluster.BranchHosts) < 1 {
		return nil, errors.New("the fault suite needs at least 2 servers, 3 database nodes and 1 branch host")
	}
	if err := options.applyDefaults(cluster.BranchHosts[0].IsMounted(), len(cluster.NodeAgents) > 0); err != nil {
		return nil, err
	}
	SetAddresses(&options.Traffic.Checker, cluster)
	options.Traffic.DatabaseURL = cluster.GetAppURL()
	s := &suite{options: options, cluster: cluster, random: newRandom(options.Traffic.Seed)}
	if s.traffic, err = StartTraffic(ctx, options.Traffic); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.traffic.Close()) }()

	result := &Result{Seed: options.Traffic.Seed}
	// Each round has every kind once, in a new order.
	for round := []int{}; len(result.Faults) < options.MinFaultCount || s.traffic.GetProposalCount() < options.MinProposalCount; round = round[1:] {
		if len(round) == 0 {
			round = s.random.Perm(len(options.Kinds))
		}
		fault := Fault{Kind: options.Kinds[round[0]], StartedAt: time.Now()}
		if err := s.runFault(ctx, &fault); err != nil {
			return nil, fmt.Errorf("fault %d (%s) of seed %d: %w", len(result.Faults)+1, fault.Kind, result.Seed, err)
		}
		result.Faults = append(result.Faults, fault)
		options.Logger.Info("recovered", "number", len(result.Faults), "kind", fault.Kind, "duration_s", fault.Seconds,
			"resume_s", fault.ResumeSeconds, "rehearsal_resume_s", fault.RehearsalResumeSeconds, "proposal_count", s.traffic.GetProposalCount())
	}
	trafficResult, err := s.traffic.Finish(ctx)
	if err != nil {
		return nil, err
	}
	result.TrafficResult = *trafficResult
	result.Problems = append(result.Problems, s.problems...)
	if result.Report.ViolationCounts[checker.PromiseCustomerWait] > 0 {
		result.Problems = append(result.Problems, s.listCustomerErrors()...)
	}
	return result, nil
}

// listCustomerErrors quotes each node's first errors of customers, of which the
// checker knows only the codes. Serialization failures are allowed, and left out.
func (s *suite) listCustomerErrors() (messages []string) {
	const maxCountPerNode, contextLineCount = 5, 4
	for _, node := range s.cluster.Nodes {
		content, _ := os.ReadFile(node.LogPath) // The message is only a help.
		lines, count := strings.Split(string(content), "\n"), 0
		for index, line := range lines {
			if strings.Contains(line, " customer ERROR:") && !strings.Contains(line, "could not serialize") && count < maxCountPerNode {
				count++
				messages = append(messages, node.Name+" logged "+strings.Join(lines[index:min(index+contextLineCount, len(lines))], "\n"))
			}
		}
	}
	return messages
}

func (o *Options) applyDefaults(hasLoopFiles, hasNodeAgents bool) error {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if len(o.Kinds) == 0 {
		o.Kinds = slices.DeleteFunc(ListKinds(), func(name string) bool { return kinds[name].needsNodeAgents && !hasNodeAgents })
	}
	if !hasLoopFiles && len(o.Kinds) > 1 {
		o.Kinds = slices.DeleteFunc(slices.Clone(o.Kinds), func(name string) bool {
			if kinds[name].needsLoopFile {
				o.Logger.Warn("leaving out a fault that needs a loop file, which only root can mount", "kind", name)
			}
			return kinds[name].needsLoopFile
		})
	}
	for _, name := range o.Kinds {
		if kinds[name].inject == nil {
			return fmt.Errorf("unknown fault kind %q: the kinds are %s", name, strings.Join(ListKinds(), ", "))
		}
		if kinds[name].needsNodeAgents && !hasNodeAgents {
			return fmt.Errorf("the fault kind %q needs a cluster with node agents", name)
		}
		o.Traffic.HasDatabaseFaults = o.Traffic.HasDatabaseFaults || kinds[name].affectsCustomers
	}
	o.MinFaultCount = cmp.Or(o.MinFaultCount, len(o.Kinds))
	o.MaxFaultDuration = cmp.Or(o.MaxFaultDuration, DefaultMaxFaultDuration)
	o.ServerResumeLimit = cmp.Or(o.ServerResumeLimit, DefaultServerResumeLimit)
	o.FailoverLimit = cmp.Or(o.FailoverLimit, DefaultFailoverLimit)
	return nil
}

func (s *suite) runFault(ctx context.Context, fault *Fault) error {
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	s.current, s.duration = fault, time.Duration(s.random.Float64()*float64(s.options.MaxFaultDuration))
	s.isAimedAtSwap = kinds[fault.Kind].isAimedAtSwap
	if err := kinds[fault.Kind].inject(ctx, s); err != nil {
		return err
	}
	if err := s.restoreCluster(ctx); err != nil {
		return fmt.Errorf("restore the cluster: %w", err)
	}
	id, err := s.traffic.rehearseSmallProposal(ctx)
	if err == nil {
		_, err = s.traffic.landSmallProposal(ctx, id)
	}
	if err != nil {
		return fmt.Errorf("land a proposal after the fault: %w", err)
	}
	fault.Seconds = time.Since(fault.StartedAt).Seconds()
	return nil
}

// restoreCluster undoes partitions, pauses and crashes, as an operator would.
func (s *suite) restoreCluster(ctx context.Context) error {
	s.cluster.Heal()
	for _, member := range s.cluster.ListProcesses() {
		if err := member.Resume(); err != nil {
			return err
		}
		if !member.IsRunning() {
			if err := s.startProcess(ctx, member); err != nil {
				return err
			}
		}
	}
	if err := s.restoreReplication(ctx); err != nil {
		return err
	}
	for _, member := range s.cluster.ListProcesses() {
		if err := member.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *suite) startProcess(ctx context.Context, target *devcluster.Process, failpoints ...string) error {
	return target.Start(ctx, "PGLAND_FAILPOINTS="+strings.Join(append(failpoints, s.options.Failpoints), ","))
}

// keepFault lets the traffic run for the fault's drawn duration.
func (s *suite) keepFault(ctx context.Context) error { return clock.Sleep(ctx, s.duration) }

func waitUntil(ctx context.Context, isTrue func() bool) error {
	for !isTrue() {
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}
