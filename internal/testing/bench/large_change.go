package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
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
	// largeDrainTimeout limits the wait for the customers' backlog after a step.
	largeDrainTimeout = time.Minute

	stepQuiet       = "quiet"
	stepLive        = "live"
	stepCredit      = "credit"
	attachedJobsSQL = `SELECT job_id::text FROM pgland_shadow.attachments`
)

// LargeChange describes a comparison of ways to change RowCount rows under load.
type LargeChange struct {
	// RowCount is the number of accounts, and of ledger entries.
	RowCount int64 `json:"row_count"`
	// ColdRowCount is the number of ledger entries that the step "cold" updates.
	ColdRowCount int64 `json:"cold_row_count"`
	// CreditRowCount, unless it is 0, restricts the step "credit" to that many of the accounts that customers write.
	CreditRowCount int64   `json:"credit_row_count,omitempty"`
	Rate           float64 `json:"rate"`
	// HotRowRate and ConnectionCount follow from Rate if they are 0.
	HotRowRate      float64  `json:"hot_row_rate,omitempty"`
	ConnectionCount int      `json:"connection_count,omitempty"`
	Steps           []string `json:"steps"`
	// LandTimeout limits the wait from a landing request to its verdict, except for a series.
	LandTimeout time.Duration `json:"land_timeout_ns"`

	BackfillSessionCount int   `json:"backfill_session_count"`
	BackfillBatchRows    int64 `json:"backfill_batch_rows"`
	// BackfillMaxLatency pauses the backfill while customers' transactions start later than this.
	BackfillMaxLatency time.Duration `json:"backfill_max_latency_ns"`
}

// NewLargeChange returns the default comparison.
func NewLargeChange() LargeChange {
	return LargeChange{
		RowCount:             1_000_000,
		Rate:                 workload.ReferenceRate,
		Steps:                []string{stepLive, "cold", methodBackfill, methodPlain, stepCredit, "delete"},
		LandTimeout:          time.Hour,
		BackfillSessionCount: 8,
		BackfillBatchRows:    1000,
		BackfillMaxLatency:   100 * time.Millisecond,
	}
}

type largeRunner struct {
	runner
	LargeChange
	api  *client.Client
	load *workload.Load
	// checker is nil with SkipsChecker.
	checker       *checker.Checker
	customerDelay customerDelay
	phases        phaseRecorder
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
// A partial credit is rehearsed under the load, because its plan depends on that.
func (r *largeRunner) rehearseUpdates(ctx context.Context) {
	r.rehearsals = map[string]*largeRehearsal{}
	for _, step := range r.Steps {
		_, method := parseLargeStep(step)
		if method == "" && r.rehearsals[step] == nil && (step != stepCredit || r.CreditRowCount == 0) {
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
		r.customerDelay.recordTransaction(transaction)
		r.phases.recordTransaction(transaction)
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
	return report, errors.Join(err, checkError, report.getLatencyError(), r.verifyRows(ctx), r.verifyScenarios(ctx))
}

func (r *largeRunner) startChecking(ctx context.Context, loadOptions *workload.LoadOptions, submitter *submitter) (func() (*checker.Report, error), error) {
	if r.SkipsChecker {
		finish, err := checker.WatchWaits(ctx, r.target.AdminURL)
		return func() (*checker.Report, error) { return finish(), nil }, err
	}
	runningChecker, err := r.startChecker(ctx, loadOptions, submitter)
	r.checker = runningChecker
	return func() (*checker.Report, error) {
		// The checker's own scan of every relation would wait for the removal of the shadow tables.
		cleanupError := r.waitForCleanup(ctx, `SELECT id::text FROM pgland_shadow.jobs`)
		report, err := runningChecker.Finish(ctx)
		return report, errors.Join(cleanupError, err)
	}, err
}

func (r *largeRunner) runSteps(ctx context.Context, report *LargeChangeReport) (err error) {
	_ = clock.Sleep(ctx, largeQuietDuration/2)
	for _, name := range slices.Concat([]string{stepQuiet}, r.Steps) {
		r.Logger.InfoContext(ctx, "running a step", "name", name)
		step := LargeStep{Name: name}
		switch name {
		case stepQuiet:
			err = r.measure(ctx, &step, func() error { return clock.Sleep(ctx, largeQuietDuration) })
		case stepSeries:
			err = r.landSeries(ctx, &step)
		case stepSeriesFaults:
			err = r.landSeries(ctx, &step, r.restartLeader, r.failOver)
		default:
			err = r.runScenarioStep(ctx, &step)
		}
		if name != stepQuiet {
			quiet := report.Steps[0].Load
			r.getMeter().drainBacklog(ctx, &step.Load, quiet, largeDrainTimeout)
			_, method := parseLargeStep(name)
			if method == "" && name != stepSeriesFaults {
				step.LatencyRises = r.compareCustomerLatencies(quiet, step.Load)
			}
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
		err = r.measure(ctx, step, func() error { return r.executeBackfill(ctx, r.target.AppURL, name, &r.customerDelay) })
	default:
		err = r.land(ctx, step)
	}
	if err == nil && (method != methodPlain || step.Outcome == "") {
		r.executionCounts[name]++
	}
	return err
}

func (r *largeRunner) getMeter() customerMeter { return customerMeter{load: r.load, logger: r.Logger} }

// measure sets step.Load, and step.Seconds unless run does.
func (r *largeRunner) measure(ctx context.Context, step *LargeStep, run func() error) (err error) {
	step.Load, err = r.getMeter().measureLoad(ctx, run)
	step.Seconds = cmp.Or(step.Seconds, step.Load.DurationSeconds)
	return err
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
	return r.measure(ctx, step, func() error { return r.landAndCleanUp(ctx, step, rehearsed.id) })
}

func (r *largeRunner) landAndCleanUp(ctx context.Context, step *LargeStep, proposalID string) error {
	// The verdict says whether the cancellation came in time.
	cancellation := time.AfterFunc(r.LandTimeout, func() { _, _ = r.api.Cancel(ctx, proposalID) })
	startedAt := time.Now()
	reported := ""
	r.phases.startPhase(getPhaseName(reported))
	defer func() { step.Phases = r.phases.takePhases() }()
	response, err := r.api.Land(ctx, proposalID, func(current *model.Proposal) {
		if current.Progress != reported {
			reported = current.Progress
			r.phases.startPhase(getPhaseName(reported))
			r.Logger.InfoContext(ctx, "landing", "elapsed", time.Since(startedAt).Round(time.Millisecond), "progress", reported)
		}
	})
	step.Seconds = time.Since(startedAt).Seconds()
	cancellation.Stop()
	r.phases.startPhase(phaseAfterVerdict)
	if err != nil {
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
	defer time.AfterFunc(afterVerdictDuration, func() { r.phases.startPhase(phaseCleanup) }).Stop()
	return r.waitForCleanup(ctx, attachedJobsSQL)
}

// waitForCleanup returns when sql selects no ID of a shadow job.
func (r *runner) waitForCleanup(ctx context.Context, sql string) error {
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
