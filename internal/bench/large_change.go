package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/internal/verify"
	"github.com/pgland/pgland/internal/workload"
	"github.com/pgland/pgland/model"
)

const (
	ledgerRowsPerAccount = 8
	datasetSessionCount  = 8
	timelineInterval     = time.Second
	largeQuietDuration   = 8 * time.Second
	cleanupTimeout       = 15 * time.Minute
	// plainTimeout ends a plain UPDATE, during which customers stand still.
	plainTimeout = 10 * time.Minute
)

// LargeChangeSteps are the steps of RunLargeChange, in their default order.
var LargeChangeSteps = []string{"live", "cold", "backfill", "plain", "credit", "delete"}

// LargeChange describes a comparison of ways to change RowCount rows under load.
type LargeChange struct {
	// RowCount is the number of accounts, and of ledger entries.
	RowCount int64 `json:"row_count"`
	// ColdRowCount is the number of ledger entries that the step "cold" updates.
	ColdRowCount int64   `json:"cold_row_count"`
	Rate         float64 `json:"rate"`
	// HotRowRate and ConnectionCount follow from Rate if they are 0.
	HotRowRate      float64  `json:"hot_row_rate,omitempty"`
	ConnectionCount int      `json:"connection_count,omitempty"`
	Steps           []string `json:"steps"`

	BackfillSessionCount int   `json:"backfill_session_count"`
	BackfillBatchRows    int64 `json:"backfill_batch_rows"`
	// BackfillMaxLatency pauses the backfill while customers' transactions start later than this.
	BackfillMaxLatency time.Duration `json:"backfill_max_latency_ns"`
}

// LargeStep is the measurement of one step.
type LargeStep struct {
	Name string `json:"name"`
	// Outcome is the strategy of a landing, or how a baseline ended.
	Outcome          string  `json:"outcome"`
	RehearsalSeconds float64 `json:"rehearsal_s,omitempty"`
	// Seconds runs from the landing request to the verdict, or to a baseline's last commit.
	Seconds           float64  `json:"duration_s"`
	FenceMilliseconds float64  `json:"fence_ms,omitempty"`
	Attempts          []string `json:"attempts,omitempty"`
	// Load is what customers got meanwhile.
	Load workload.LoadResult `json:"load"`
}

// LargeChangeReport is the result of RunLargeChange.
type LargeChangeReport struct {
	LargeChange LargeChange    `json:"scenario"`
	Steps       []LargeStep    `json:"steps"`
	Checker     *verify.Report `json:"checker"`
}

type largeRunner struct {
	runner
	LargeChange
	api  *client.Client
	load *workload.Load
	// checker is nil with SkipsChecker.
	checker *verify.Checker
	// customerDelay is how late, in nanoseconds, the last ordinary transaction started.
	customerDelay atomic.Int64
	// executionCounts has the number of times that each scenario was applied.
	executionCounts map[string]int
	// rehearsals has those that were made in advance, by step.
	rehearsals map[string]*largeRehearsal
}

type largeRehearsal struct {
	id       string
	duration time.Duration
	err      error
}

func (r *largeRunner) rehearse(ctx context.Context, step string) largeRehearsal {
	startedAt := time.Now()
	response, err := r.api.Rehearse(ctx, client.Submission{Source: r.getSource(step)}, nil)
	if err != nil {
		return largeRehearsal{err: err}
	}
	return largeRehearsal{id: response.ID, duration: time.Since(startedAt)}
}

// rehearseUpdates rehearses the landings before the load starts, which keeps the ledger at its size.
func (r *largeRunner) rehearseUpdates(ctx context.Context) {
	r.rehearsals = map[string]*largeRehearsal{}
	for _, step := range r.Steps {
		_, method := parseLargeStep(step)
		if method == "" && r.rehearsals[step] == nil {
			r.Logger.InfoContext(ctx, "rehearsing", "step", step)
			r.rehearsals[step] = new(r.rehearse(ctx, step))
		}
	}
}

// RunLargeChange needs a database with no dataset, a new one from GetDatasetOptions, or
// that of an earlier run without the step "delete". With Options.SkipsChecker it
// still attributes lock waits and verifies every row, but replays no log.
func RunLargeChange(ctx context.Context, target Target, change LargeChange, options Options) (*LargeChangeReport, error) {
	for _, step := range change.Steps {
		name, method := parseLargeStep(step)
		switch {
		case largeScenarios[name].table == "" || !slices.Contains([]string{"", methodPlain, methodBackfill}, method):
			return nil, fmt.Errorf("unknown step %q: --help lists the steps", step)
		case step == stepSeriesFaults && target.Cluster == nil:
			return nil, fmt.Errorf("the step %s kills processes, so it cannot use an existing cluster", step)
		case step == stepSeriesFaults:
			options.ExpectsFaults = true
		}
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	r := &largeRunner{LargeChange: change, executionCounts: map[string]int{}, runner: runner{Options: options, target: target, scenario: Scenario{
		AccountCount: change.GetDatasetOptions().AccountCount, Rate: change.Rate, Seed: 1, ProposalTimeout: time.Hour,
		HotRowRate: change.HotRowRate, ConnectionCount: change.ConnectionCount,
	}}}
	if err := r.createAccounts(ctx); err != nil {
		return nil, fmt.Errorf("create the dataset: %w", err)
	}
	var err error
	if r.api, err = client.New(target.Client); err != nil {
		return nil, err
	}
	defer r.api.Close()
	submitter, loadOptions := &submitter{api: r.api, scenario: r.scenario, logger: r.Logger}, r.getLoadOptions()
	if err := waitForFirstBranch(ctx, submitter.api, datasetWarmUpSQL, submitter.scenario.ProposalTimeout); err != nil {
		return nil, err
	}
	finishChecking, err := r.startChecking(ctx, &loadOptions, submitter)
	if err != nil {
		return nil, err
	}
	r.rehearseUpdates(ctx)
	record := loadOptions.OnTransaction
	loadOptions.OnTransaction = func(transaction workload.Transaction) {
		if transaction.IsSynchronous {
			r.customerDelay.Store(int64(transaction.StartedAt.Sub(transaction.ScheduledAt)))
		}
		if record != nil {
			record(transaction)
		}
	}
	report := &LargeChangeReport{LargeChange: change}
	if r.load, err = workload.StartLoad(ctx, loadOptions); err == nil {
		backgroundContext, stopBackground := context.WithCancel(ctx)
		var background errgroup.Group
		background.Go(func() error { return r.runBackground(backgroundContext) })
		err = r.runSteps(ctx, report)
		stopBackground()
		err = errors.Join(err, background.Wait())
		r.load.Stop()
	}
	r.Logger.InfoContext(ctx, "checking the promises")
	var checkError error
	if report.Checker, checkError = finishChecking(); report.Checker != nil && len(report.Checker.Violations) > 0 {
		checkError = fmt.Errorf("promises were broken: %v", report.Checker.Violations)
	}
	return report, errors.Join(err, checkError, r.verifyRows(ctx), r.verifyScenarios(ctx))
}

func (r *largeRunner) startChecking(ctx context.Context, loadOptions *workload.LoadOptions, submitter *submitter) (func() (*verify.Report, error), error) {
	if r.SkipsChecker {
		finish, err := verify.WatchWaits(ctx, r.target.AdminURL)
		return func() (*verify.Report, error) { return finish(), nil }, err
	}
	checker, err := r.startChecker(ctx, loadOptions, submitter)
	r.checker = checker
	return func() (*verify.Report, error) {
		// The checker's own scan of every relation would wait for the removal of the shadow tables.
		cleanupError := r.waitForCleanup(ctx, `SELECT id::text FROM pgland_shadow.jobs`)
		report, err := checker.Finish(ctx)
		return report, errors.Join(cleanupError, err)
	}, err
}

func (r *largeRunner) runSteps(ctx context.Context, report *LargeChangeReport) (err error) {
	_ = clock.Sleep(ctx, largeQuietDuration/2)
	for _, name := range slices.Concat([]string{"quiet"}, r.Steps) {
		r.Logger.InfoContext(ctx, "running a step", "name", name)
		step := LargeStep{Name: name}
		switch name {
		case "quiet":
			err = r.measure(ctx, &step, func() error { return clock.Sleep(ctx, largeQuietDuration) })
		case stepSeries:
			err = r.landSeries(ctx, &step)
		case stepSeriesFaults:
			err = r.landSeries(ctx, &step, r.restartLeader, r.failOver)
		default:
			err = r.runScenarioStep(ctx, &step)
		}
		report.Steps = append(report.Steps, step)
		if r.Logger.InfoContext(ctx, step.format()); err != nil {
			return fmt.Errorf("step %s: %w", name, err)
		}
	}
	return nil
}

func (r *largeRunner) runScenarioStep(ctx context.Context, step *LargeStep) (err error) {
	name, method := parseLargeStep(step.Name)
	scenario := largeScenarios[name]
	if name == "delete" {
		err = r.verifyRows(ctx)
	}
	switch {
	case err != nil:
	case method == methodPlain:
		err = r.measure(ctx, step, func() error {
			return r.executePlain(ctx, step, scenario.table, r.formatSQL(name, scenario.changeSQL, "true"))
		})
	case method == methodBackfill:
		backfill := rangeJob{1, r.getLastID(name), max(1, r.BackfillBatchRows/scenario.rowsPerID), r.BackfillSessionCount, func() bool {
			return time.Duration(r.customerDelay.Load()) > r.BackfillMaxLatency
		}}
		err = r.measure(ctx, step, func() error {
			return backfill.execute(ctx, r.target.AppURL+"&synchronous_commit=off", r.formatSQL(name, scenario.changeSQL, "id BETWEEN $1 AND $2"))
		})
	default:
		err = r.land(ctx, step)
	}
	if err == nil && (method != methodPlain || step.Outcome == "") {
		r.executionCounts[name]++
	}
	return err
}

// measure first lets customers catch up with the previous step, and logs a timeline.
func (r *largeRunner) measure(ctx context.Context, step *LargeStep, run func() error) error {
	for deadline, isBehind := time.Now().Add(time.Minute), true; isBehind && time.Now().Before(deadline); {
		if err := clock.Sleep(ctx, timelineInterval); err != nil {
			return err
		}
		isBehind = time.Duration(r.customerDelay.Load()) > 10*time.Millisecond
	}
	r.load.TakeResult()
	step.Load = r.load.TakeResult()
	startedAt, finished := time.Now(), make(chan error)
	go func() { finished <- run() }()
	for ticks := time.Tick(timelineInterval); ; {
		select {
		case err := <-finished:
			step.Seconds = time.Since(startedAt).Seconds()
			step.Load.Append(r.load.TakeResult())
			return err
		case <-ticks:
			interval := r.load.TakeResult()
			step.Load.Append(interval)
			r.Logger.InfoContext(ctx, "customers", "rate", int(interval.GetRate()), "hot_row_rate", int(interval.GetHotRowRate()),
				"median_ms", int(interval.Latency.GetMilliseconds(50)), "max_ms", int(interval.Latency.GetMilliseconds(100)))
		}
	}
}

// executePlain takes the table's lock first, because it would lose a deadlock otherwise.
func (r *largeRunner) executePlain(ctx context.Context, step *LargeStep, table, sql string) error {
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for {
		_, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; LOCK %s IN EXCLUSIVE MODE; %s", plainTimeout.Milliseconds(), table, sql), pgx.QueryExecModeSimpleProtocol)
		if err == nil {
			step.Outcome = ""
		} else if step.Outcome = err.Error(); isRetryable(err) {
			continue
		}
		return ctx.Err()
	}
}

// takeRehearsal returns the rehearsal that was made in advance for step, or a new one.
func (r *largeRunner) takeRehearsal(ctx context.Context, step *LargeStep) *largeRehearsal {
	rehearsed := r.rehearsals[step.Name]
	delete(r.rehearsals, step.Name)
	if rehearsed == nil {
		rehearsed = new(r.rehearse(ctx, step.Name))
	}
	step.RehearsalSeconds = rehearsed.duration.Seconds()
	return rehearsed
}

func (r *largeRunner) land(ctx context.Context, step *LargeStep) error {
	rehearsed := r.takeRehearsal(ctx, step)
	if rehearsed.err != nil {
		return rehearsed.err
	}
	var response *model.Proposal
	if err := r.measure(ctx, step, func() (err error) {
		startedAt, reported := time.Now(), ""
		response, err = r.api.Land(ctx, rehearsed.id, func(current *model.Proposal) {
			if current.Progress != reported {
				reported = current.Progress
				r.Logger.InfoContext(ctx, "landing", "elapsed", time.Since(startedAt).Round(time.Millisecond), "progress", reported)
			}
		})
		return err
	}); err != nil {
		return err
	}
	for _, attempt := range response.Attempts {
		if attempt.Stage == model.StageLanding {
			step.Attempts = append(step.Attempts, attempt.Outcome)
			r.Logger.InfoContext(ctx, "attempt", "outcome", attempt.Outcome, "detail", attempt.Detail)
		}
	}
	if step.Outcome, step.FenceMilliseconds = string(response.Strategy), response.Verdict.FenceMilliseconds; response.Verdict.Refusal != nil {
		return response.Verdict.Refusal
	}
	return r.waitForCleanup(ctx, `SELECT job_id::text FROM pgland_shadow.attachments`)
}

// waitForCleanup returns when sql selects no ID of a shadow job.
func (r *largeRunner) waitForCleanup(ctx context.Context, sql string) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	for {
		jobIDs, err := queryText(ctx, r.target.AdminURL, sql)
		if err != nil {
			return fmt.Errorf("wait for the removal of the shadow tables: %w", err)
		} else if jobIDs == "" {
			return nil
		}
		_ = clock.Sleep(ctx, timelineInterval) // The next query reports the end of ctx.
	}
}

func (s LargeStep) format() string {
	return fmt.Sprintf("%-8s %6.1f s  %6.0f writes/s  hot %5.0f/s  p99.9 %6.1f ms  max %7.1f ms  errors %v  %s rehearsal %.0f s  fence %.1f ms  attempts %d",
		s.Name, s.Seconds, s.Load.GetRate(), s.Load.GetHotRowRate(), s.Load.Latency.GetMilliseconds(99.9), s.Load.Latency.GetMilliseconds(100),
		s.Load.ErrorCounts, s.Outcome, s.RehearsalSeconds, s.FenceMilliseconds, len(s.Attempts))
}

// FormatText formats the report for a terminal.
func (r *LargeChangeReport) FormatText() string {
	lines := []string{fmt.Sprintf("%d rows, %.0f customer writes/s", r.LargeChange.RowCount, r.LargeChange.Rate)}
	for _, step := range r.Steps {
		lines = append(lines, step.format())
	}
	if r.Checker != nil && r.Checker.LandedCount > 0 {
		lines = append(lines, r.Checker.String())
	} else if r.Checker != nil {
		lines = append(lines, fmt.Sprintf("longest wait on a landing: %.1f to %.1f ms; %d violations",
			r.Checker.Waits.LowerBoundMilliseconds, r.Checker.Waits.UpperBoundMilliseconds, len(r.Checker.Violations)))
	}
	return strings.Join(lines, "\n") + "\n"
}
