package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

// Defaults for the zero values in TrafficOptions.
const (
	DefaultWriteRate       = 2000
	DefaultAuthorCount     = 4
	DefaultConnectionCount = 12
	DefaultMaxBacklog      = time.Second
)

const (
	maxMediumRowCount = 500
	// maxLargeProbeRowCount limits the time that the checker needs for a re-execution.
	maxLargeProbeRowCount = 10_000
	// cancelPercent of the proposals are cancelled while they run, which races
	// a refusal against the landing.
	cancelPercent  = 5
	maxCancelDelay = time.Second
	// maxAuthorWait keeps a few slow proposals from stopping the flow of new ones.
	maxAuthorWait = 15 * time.Second
	// driftingSourceFormat writes a number of rows that customers keep changing.
	driftingSourceFormat = "UPDATE accounts SET points = points + 1 WHERE id IN (%d, %d, %d) AND balance %% 2 = 0"
	driftInterval        = 2 * time.Second
	// drainTimeout limits the wait for the verdicts of the last proposals.
	drainTimeout = 5 * time.Minute
)

// DatabaseErrorCodes are the errors that customers get from faults of the database:
// a lost connection, a shutdown, a crash, a demoted primary, a full disk, and
// the warning from a synchronous commit that was interrupted.
var DatabaseErrorCodes = []string{workload.ErrorCodeConnection, "57P01", "57P02", "57P03", "25006", "53100", "01000"}

// TrafficOptions configures the clients of a run.
type TrafficOptions struct {
	// Checker names the cluster and what the run must prove.
	Checker checker.Config
	// DatabaseURL is the customers' connection URL. Its database has the dataset
	// of package workload.
	DatabaseURL string
	// Seed determines the customers' transactions and the proposals.
	Seed uint64
	// WriteRate is in customer row writes per second. Default: DefaultWriteRate.
	WriteRate float64
	// HotRowRate and HotRowConnectionCount are as in workload.LoadOptions.
	HotRowRate            float64
	HotRowConnectionCount int
	// ConnectionCount is the number of ordinary customer sessions. Default: DefaultConnectionCount.
	ConnectionCount int
	// MaxBacklog is how late a transaction can be before it is skipped. Default: DefaultMaxBacklog.
	MaxBacklog time.Duration
	// AuthorCount is the number of clients that submit proposals, each normally
	// one at a time. Default: DefaultAuthorCount.
	AuthorCount int
	// ProposalKinds is workload.GeneratorOptions.Kinds.
	ProposalKinds []string
	// SkipsProposals runs only the customers and the checker's observers, as a control.
	SkipsProposals bool
	// SkipsLargeProbes leaves out the bulk changes that take the shadow strategy.
	SkipsLargeProbes bool
	// LandsParts adds series and migrations. The database needs the tables of PrepareDatabase.
	LandsParts bool
	// HasDatabaseFaults excuses the customers' errors that such faults cause.
	HasDatabaseFaults bool
	// MeasuresResumptions lands five more proposals a second, to hold another tool's
	// faults to DefaultFailoverLimit and DefaultServerResumeLimit.
	MeasuresResumptions bool
}

// TrafficResult is what the clients and the checker saw.
type TrafficResult struct {
	ProposalCount int `json:"proposal_count"`
	// ValidCount counts the valid proposals that were not cancelled.
	ValidCount       int `json:"valid_count"`
	ValidLandedCount int `json:"valid_landed_count"`
	// ValidRefusals counts the others by "KIND: REASON". They break no promise.
	ValidRefusals map[string]int `json:"valid_refusals"`
	// SlowestSmallProposal is the one of workload.ClassSmall with the longest time from submission to verdict.
	SlowestSmallProposal TimedProposal `json:"slowest_small_proposal"`
	// Problems lists the proposals whose client got no verdict, and invalid ones that landed.
	Problems []string            `json:"problems"`
	Report   *checker.Report     `json:"checker"`
	Load     workload.LoadResult `json:"load"`
	// Resumptions is set with TrafficOptions.MeasuresResumptions.
	Resumptions []Resumption `json:"resumptions,omitempty"`
}

// TimedProposal has the time that a proposal's client waited for its verdict.
type TimedProposal struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"verdict_s"`
}

// Err is nil if every client got its verdict and the checker passed the run.
func (r *TrafficResult) Err() error {
	err := r.Report.Err()
	for _, problem := range r.Problems {
		err = errors.Join(err, errors.New(problem))
	}
	return err
}

// String summarizes the run.
func (r *TrafficResult) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d proposals in %.0f s; %d of %d valid proposals landed, refusals %v\n%s",
		r.ProposalCount, r.Report.DurationSeconds, r.ValidLandedCount, r.ValidCount, r.ValidRefusals, r.Report)
	fmt.Fprintf(&text, "longest time to the verdict of a small proposal: %.1f s (%s)\n", r.SlowestSmallProposal.Seconds, r.SlowestSmallProposal.Name)
	for _, resumption := range r.Resumptions {
		fmt.Fprintln(&text, resumption)
	}
	return text.String() + r.Load.String()
}

// Traffic is running customers and proposal authors, observed by a checker.
type Traffic struct {
	options TrafficOptions
	checker *checker.Checker
	load    *workload.Load
	api     *client.Client
	// stopAuthors lets each author finish its proposal. cancel does not.
	stopAuthors, cancel context.CancelFunc
	authors             sync.WaitGroup
	availability        availabilityLog
	// landedMigrationNumbers belongs to runParts until the authors have ended.
	landedMigrationNumbers []int

	mutex     sync.Mutex
	generator *workload.Generator
	random    *rand.Rand
	result    TrafficResult
	// landedGroups holds the groups of exclusive proposals of which one landed.
	landedGroups map[string]bool
}

// StartTraffic starts the checker and then the clients. The caller must call Close.
func StartTraffic(ctx context.Context, options TrafficOptions) (_ *Traffic, err error) {
	options.WriteRate = cmp.Or(options.WriteRate, DefaultWriteRate)
	options.Checker.TagColumn, options.Checker.ChecksDrift = "tag", true
	if options.HasDatabaseFaults {
		options.Checker.ExpectedErrorCodes = DatabaseErrorCodes
	}
	for _, invariant := range workload.Invariants {
		if invariant.IsCheap {
			options.Checker.Invariants = append(options.Checker.Invariants, invariant.SQL)
		}
	}
	t := &Traffic{options: options, random: newRandom(options.Seed), result: TrafficResult{ValidRefusals: map[string]int{}}, landedGroups: map[string]bool{}}
	layout, err := workload.ReadLayout(ctx, options.DatabaseURL)
	if err != nil {
		return nil, err
	}
	if t.generator, err = workload.NewGenerator(layout, workload.GeneratorOptions{
		Seed: options.Seed, RunID: fmt.Sprintf("faults%d", time.Now().UnixMilli()), Markers: true, MaxMediumRowCount: maxMediumRowCount,
		Kinds: options.ProposalKinds,
	}); err != nil {
		return nil, err
	}
	if !options.SkipsLargeProbes && !options.SkipsProposals {
		options.Checker.LargeProbeStatement = fmt.Sprintf("UPDATE accounts SET points = points + 1 WHERE id BETWEEN %d AND %d",
			layout.GetLiveAccountID(0), min(layout.GetFirstColdAccountID()-1, maxLargeProbeRowCount))
	}
	if t.api, err = t.newClient(); err != nil {
		return nil, err
	}
	if t.checker, err = checker.Start(ctx, options.Checker); err != nil {
		return nil, err
	}
	if t.load, err = workload.StartLoad(ctx, workload.LoadOptions{
		DatabaseURL: options.DatabaseURL, Rate: options.WriteRate, HotRowRate: options.HotRowRate, Seed: options.Seed,
		ConnectionCount: cmp.Or(options.ConnectionCount, DefaultConnectionCount), HotRowConnectionCount: options.HotRowConnectionCount,
		MaxBacklog: cmp.Or(options.MaxBacklog, DefaultMaxBacklog), OnTransaction: NewTransactionRecorder(t.checker),
	}); err != nil {
		return nil, errors.Join(err, t.checker.Close())
	}
	ctx, t.cancel = context.WithCancel(ctx)
	authorsCtx, stopAuthors := context.WithCancel(ctx)
	t.stopAuthors = stopAuthors
	if options.SkipsProposals {
		context.AfterFunc(authorsCtx, t.checker.PauseProbes())
		return t, nil
	}
	for range cmp.Or(options.AuthorCount, DefaultAuthorCount) {
		t.authors.Go(func() {
			for authorsCtx.Err() == nil {
				t.runNextProposals(ctx)
			}
		})
	}
	t.authors.Go(func() {
		for clock.Sleep(authorsCtx, driftInterval) == nil {
			// The checker judges the outcome.
			_, _ = t.runProposal(ctx, fmt.Sprintf(driftingSourceFormat, layout.GetLiveAccountID(0), layout.GetLiveAccountID(1), layout.GetLiveAccountID(2)), 0)
		}
	})
	if options.LandsParts {
		t.authors.Go(func() { t.runParts(ctx, authorsCtx) })
	}
	if options.MeasuresResumptions {
		if err := t.watchAvailability(ctx, authorsCtx); err != nil {
			return nil, errors.Join(err, t.Close())
		}
	}
	return t, nil
}

func newRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, 0))
}

// newClient prefers the servers in a random order, so that all of them get requests.
func (t *Traffic) newClient() (*client.Client, error) {
	urls := slices.Clone(t.options.Checker.ServerURLs)
	t.mutex.Lock()
	t.random.Shuffle(len(urls), func(a, b int) { urls[a], urls[b] = urls[b], urls[a] })
	t.mutex.Unlock()
	return client.New(client.Config{URL: strings.Join(urls, ","), Token: t.options.Checker.Token, RetryTimeout: client.DefaultRetryTimeout})
}

// NewTransactionRecorder returns the workload.LoadOptions.OnTransaction that
// passes the customers' transactions to checker.
func NewTransactionRecorder(checker *checker.Checker) func(workload.Transaction) {
	return func(transaction workload.Transaction) {
		// A one-second transaction would look like a stall. Those have their own session.
		if !transaction.IsDeliberatelySlow() {
			checker.RecordCustomerLatency(transaction.BackendPID, transaction.StartedAt, transaction.EndedAt)
		}
		if transaction.Outcome != workload.OutcomeAcknowledged {
			checker.RecordCustomerError(transaction.ErrorCode)
		} else if transaction.IsSynchronous {
			checker.RecordCustomerCommit(transaction.Tag)
		}
	}
}

func (t *Traffic) runNextProposals(ctx context.Context) {
	t.mutex.Lock()
	proposals := t.generator.GenerateNext()
	finished := make(chan struct{}, len(proposals))
	for _, proposal := range proposals {
		var cancelDelay time.Duration
		if t.random.IntN(100) < cancelPercent {
			cancelDelay = time.Duration(1 + t.random.Int64N(int64(maxCancelDelay)))
		}
		t.authors.Go(func() {
			startedAt := time.Now()
			response, err := t.runProposal(ctx, proposal.FormatSource(), cancelDelay)
			t.countOutcome(proposal, response, time.Since(startedAt), err)
			finished <- struct{}{}
		})
	}
	t.mutex.Unlock()
	for range proposals {
		select {
		case <-finished:
		case <-time.After(maxAuthorWait):
		}
	}
}

// runProposal cancels the proposal after cancelDelay, unless that is zero.
func (t *Traffic) runProposal(ctx context.Context, source string, cancelDelay time.Duration) (*model.Proposal, error) {
	api, err := t.newClient()
	if err != nil {
		return nil, err
	}
	defer api.Close()
	record := func(response *model.Proposal) { t.checker.RecordProposal(source, response) }
	response, err := api.Submit(ctx, client.Submission{Source: source, Land: true})
	if err != nil {
		return nil, err
	}
	record(response)
	var canceller sync.WaitGroup
	defer canceller.Wait()
	if id := response.ID; cancelDelay > 0 {
		canceller.Go(func() {
			_ = clock.Sleep(ctx, cancelDelay)
			cancelled, _ := t.api.Cancel(ctx, id)
			record(cancelled)
		})
	}
	response, err = api.WaitForVerdict(ctx, response.ID, record)
	record(response)
	return response, err
}

func (t *Traffic) countOutcome(proposal workload.Proposal, response *model.Proposal, elapsed time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := &t.result
	result.ProposalCount++
	if proposal.Class == workload.ClassSmall && elapsed.Seconds() > result.SlowestSmallProposal.Seconds {
		result.SlowestSmallProposal = TimedProposal{Name: proposal.Name, Seconds: elapsed.Seconds()}
	}
	if err != nil {
		result.Problems = append(result.Problems, fmt.Sprintf("the client of %s got no verdict: %v", proposal.Name, err))
		return
	}
	hasLanded := response.State == model.StateLanded
	switch {
	case response.Reason == model.ReasonCancelled:
	case proposal.Expected == workload.ExpectLanded:
		result.ValidCount++
		if hasLanded {
			result.ValidLandedCount++
		} else {
			result.ValidRefusals[proposal.Kind+": "+string(response.Reason)]++
		}
	case !hasLanded:
	case proposal.Expected == workload.ExpectOneOfGroup && !t.landedGroups[proposal.Group]:
		t.landedGroups[proposal.Group] = true
	case !proposal.NeedsHotRowWrites:
		// A fault can stop the hot row's writers, which makes such a proposal valid.
		result.Problems = append(result.Problems, fmt.Sprintf("%s (%s) landed, but is labelled %s", proposal.Name, response.ID, proposal.Expected))
	}
}

// GetProposalCount returns the number of proposals that have ended.
func (t *Traffic) GetProposalCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.result.ProposalCount
}

// Finish waits for the proposals in flight, stops the customers and validates the run.
func (t *Traffic) Finish(ctx context.Context) (*TrafficResult, error) {
	t.stopAuthors()
	defer time.AfterFunc(drainTimeout, t.cancel).Stop()
	t.authors.Wait()
	t.result.Load = t.load.Stop()
	var err error
	if t.result.Report, err = t.checker.Finish(ctx); err != nil {
		return nil, err
	}
	t.result.Resumptions = t.availability.listResumptions()
	t.result.Problems = slices.Concat(t.result.Problems, checkResumptions(t.result.Resumptions), t.listLeftovers(ctx), t.verifyMigrations(ctx))
	for _, address := range t.result.Report.UncheckedNodes {
		t.result.Problems = append(t.result.Problems, "the node "+address+" did not follow the primary at the end")
	}
	return &t.result, nil
}

// Close stops everything without validation. It can follow Finish.
func (t *Traffic) Close() error {
	t.cancel()
	t.authors.Wait()
	t.load.Stop()
	t.api.Close()
	return t.checker.Close()
}
