package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/faults"
	"github.com/pgland/pgland/internal/testing/workload"
)

// minLoadShare is the share of the target rate below which the checker rejects
// a run as too weak to prove anything.
const minLoadShare = 0.25

// Target is a running cluster.
type Target struct {
	// AdminURL is a superuser's URL that lists every database node.
	AdminURL string
	// AppURL connects as the role that owns the dataset and runs the proposals.
	AppURL string
	Client client.Config
	// EffectsPath is the log of the receivers. Without it, effects are not timed.
	EffectsPath string
	// Executable, unless it is empty, is the pgland program whose `init` enrols the
	// dataset. It lets one benchmark measure other versions of pgland.
	Executable string
	// Cluster is nil unless the target is a development cluster. Faults and the
	// figures of single processes need it.
	Cluster *devcluster.Cluster
}

// NewTarget returns the target for a development cluster.
func NewTarget(cluster *devcluster.Cluster) Target {
	return Target{
		AdminURL: cluster.GetDatabaseURL(), AppURL: cluster.GetAppURL(), EffectsPath: cluster.GetEffectsPath(),
		Client: client.Config{URL: cluster.GetAPIURL(), Token: cluster.GetToken()}, Cluster: cluster,
	}
}

// Options configures Run.
type Options struct {
	// SkipsChecker runs without package checker, which needs every database node,
	// the receivers' log and disk space for two copies of the database.
	SkipsChecker bool
	// SkipsStorageCheck is checker.Config.SkipsStorageCheck.
	SkipsStorageCheck bool
	// MaxCustomerWait is checker.Config.MaxCustomerWait. No command sets it.
	MaxCustomerWait time.Duration
	// ExpectsFaults means that another tool kills servers or database nodes. Customers
	// may then lose their connections, and Report.Events lists the changes of role.
	ExpectsFaults bool
	// Calibrates lowers the rate first, if the database cannot sustain it.
	Calibrates bool
	// WorkDirectory holds the checker's files. Empty means the system's default.
	WorkDirectory string
	// OnMeasured, unless it is nil, receives the report before the checker's
	// validation, which can take longer than the run.
	OnMeasured func(*Report)
	// Logger receives progress. Nil discards it.
	Logger *slog.Logger
}

type runner struct {
	Options
	target   Target
	scenario Scenario
	layout   workload.Layout
	// runID makes names unique among the runs on one database.
	runID string
}

// Run creates the dataset unless the database has one, and runs the scenario.
// An error means that it could not finish; the report, unless it is nil, then has
// what was measured until then. Wrong results are in Report.Err.
func Run(ctx context.Context, target Target, scenario Scenario, options Options) (*Report, error) {
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	if !options.SkipsChecker && !scenario.MeasuresOverhead && target.EffectsPath == "" {
		return nil, errors.New("the checker needs the receivers' log: set PGLAND_DEV_EFFECTS or pass --no-checker")
	}
	if scenario.injectsFaults() && target.Cluster == nil {
		return nil, errors.New("--kill-server, --failover and --partition need a cluster that the benchmark starts: use --expect-faults and another tool")
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	r := &runner{Options: options, target: target, scenario: scenario, runID: strconv.FormatInt(time.Now().UnixMilli(), 36)}
	if err := r.prepareDatabase(ctx); err != nil {
		return nil, err
	}
	if options.Calibrates {
		if err := r.calibrateRate(ctx); err != nil {
			return nil, err
		}
	}
	report := &Report{Scenario: r.scenario, CPUCount: runtime.NumCPU()}
	var err error
	if report.PostgresVersion, err = queryText(ctx, target.AdminURL, "SHOW server_version"); err != nil {
		return nil, err
	}
	if scenario.MeasuresOverhead {
		report.Overhead, err = r.measureOverhead(ctx)
	} else {
		err = r.runPhases(ctx, report)
	}
	report.evaluateTargets()
	return report, cmp.Or(ctx.Err(), err)
}

func (r *runner) prepareDatabase(ctx context.Context) (err error) {
	r.layout, err = workload.ReadLayout(ctx, r.target.AppURL)
	if errors.Is(err, workload.ErrNoDataset) {
		r.layout, err = r.createDataset(ctx, r.target.AppURL)
	}
	if err != nil {
		return err
	}
	r.scenario.AccountCount = r.layout.AccountCount
	if r.scenario.RunsReports {
		if _, err := queryText(ctx, r.target.AppURL, "SELECT ''", backgroundTablesSQL); err != nil {
			return fmt.Errorf("create the table for the reference load's DDL: %w", err)
		}
	}
	if !r.SkipsChecker {
		if err := checker.CreateProbeTables(ctx, r.target.AdminURL); err != nil {
			return fmt.Errorf("create the checker's tables: %w", err)
		}
	}
	if err := r.target.enrolTables(ctx); err != nil {
		return fmt.Errorf("enrol the dataset: %w", err)
	}
	return nil
}

func (t Target) enrolTables(ctx context.Context) error {
	if t.Executable == "" {
		_, err := install.Install(ctx, t.AdminURL, install.Options{})
		return err
	}
	command := exec.CommandContext(ctx, t.Executable, "init")
	command.Env = append(os.Environ(), "DATABASE_URL="+t.AdminURL)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (r *runner) createDataset(ctx context.Context, databaseURL string) (workload.Layout, error) {
	return workload.CreateDataset(ctx, databaseURL, workload.DatasetOptions{
		AccountCount: r.scenario.AccountCount, Seed: int64(r.scenario.Seed), Logger: r.Logger,
	})
}

func (r *runner) getLoadOptions() workload.LoadOptions {
	return workload.LoadOptions{
		DatabaseURL: r.target.AppURL, Rate: r.scenario.Rate, HotRowRate: r.scenario.HotRowRate, Seed: r.scenario.Seed,
		ConnectionCount: r.scenario.ConnectionCount, HotRowConnectionCount: r.scenario.HotRowConnectionCount,
	}
}

func (r *runner) calibrateRate(ctx context.Context) error {
	r.Logger.InfoContext(ctx, "calibrating", "rate", r.scenario.Rate)
	calibration, err := workload.Calibrate(ctx, r.getLoadOptions(), r.scenario.QuietDuration)
	if err != nil {
		return err
	}
	if calibration.RecommendedRate == 0 {
		return fmt.Errorf("the database sustained none of the rates tried, the lowest of which was %.0f", calibration.Steps[len(calibration.Steps)-1].TargetRate)
	}
	r.scenario.Rate = calibration.RecommendedRate
	return nil
}

func (r *runner) runPhases(ctx context.Context, report *Report) error {
	batches, err := r.scenario.generateBatches(r.layout, r.runID)
	if err != nil {
		return err
	}
	batches, err = r.scenario.insertExtraProposals(r.layout, r.runID, batches)
	if err != nil {
		return err
	}
	api, err := client.New(r.target.Client)
	if err != nil {
		return err
	}
	defer api.Close()
	submitter := &submitter{api: api, scenario: r.scenario, logger: r.Logger}
	r.Logger.InfoContext(ctx, "waiting for the first branch")
	if err := waitForFirstBranch(ctx, api, datasetWarmUpSQL, r.scenario.ProposalTimeout); err != nil {
		return err
	}
	// The baselines precede the checker, because plain transactions can block and
	// deadlock customers.
	if err := r.measureBaselines(ctx, report); err != nil {
		return fmt.Errorf("measure the baselines: %w", err)
	}

	loadOptions := r.getLoadOptions()
	var checker *checker.Checker
	if !r.SkipsChecker {
		if checker, err = r.startChecker(ctx, &loadOptions, submitter); err != nil {
			return fmt.Errorf("start the checker: %w", err)
		}
		defer checker.Close()
	}
	outcomes, err := r.measureProposals(ctx, report, loadOptions, submitter, checker, batches)
	if err != nil {
		return err
	}
	report.UnfinishedCount = len(slices.Concat(batches...)) - len(outcomes)
	report.addOutcomes(outcomes)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if r.target.EffectsPath != "" {
		if err := report.addEffectLatencies(ctx, r.target.EffectsPath, outcomes); err != nil {
			return err
		}
	}
	if report.evaluateTargets(); r.OnMeasured != nil {
		r.OnMeasured(report)
	}

	if checker != nil {
		r.Logger.InfoContext(ctx, "checking the promises")
		// The measurements are worth reporting even if the checker cannot finish.
		if report.Checker, err = checker.Finish(ctx); err != nil {
			report.Failures = append(report.Failures, "the checker could not finish: "+err.Error())
		}
	}
	return r.checkInvariants(ctx, report)
}

// startChecker also connects the load and the submitter to the checker.
func (r *runner) startChecker(ctx context.Context, loadOptions *workload.LoadOptions, submitter *submitter) (*checker.Checker, error) {
	config := checker.Config{
		AdminURL: r.target.AdminURL, ServerURLs: strings.Split(r.target.Client.URL, ","), Token: r.target.Client.Token,
		EffectsPath: r.target.EffectsPath, WorkDirectory: r.WorkDirectory, MaxCustomerWait: r.MaxCustomerWait,
		MinCustomerWriteRate: minLoadShare * r.scenario.Rate, TagColumn: "tag", SkipsStorageCheck: r.SkipsStorageCheck,
	}
	if r.scenario.FailoverDelay > 0 || r.ExpectsFaults {
		config.ExpectedErrorCodes = faults.DatabaseErrorCodes
	}
	for _, invariant := range workload.Invariants {
		if invariant.IsCheap {
			config.Invariants = append(config.Invariants, invariant.SQL)
		}
	}
	r.Logger.InfoContext(ctx, "starting the checker")
	checker, err := checker.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	submitter.onResponse = checker.RecordProposal
	loadOptions.OnTransaction = faults.NewTransactionRecorder(checker)
	return checker, nil
}

func (r *runner) checkInvariants(ctx context.Context, report *Report) error {
	// Index scans need no temporary files, which would take gigabytes at 50 GB.
	const plannerSettings = "SET enable_hashagg = off; SET enable_hashjoin = off; SET enable_sort = off"
	failures, err := listBrokenInvariants(ctx, r.target.AppURL, plannerSettings)
	report.Failures = append(report.Failures, failures...)
	return err
}

// listBrokenInvariants describes each invariant of the dataset that does not hold. It executes plannerSettings before each query.
func listBrokenInvariants(ctx context.Context, databaseURL, plannerSettings string) (failures []string, err error) {
	for _, invariant := range workload.Invariants {
		violations, err := queryText(ctx, databaseURL, invariant.SQL+" LIMIT 5", plannerSettings)
		if err != nil {
			return failures, fmt.Errorf("check the invariant %s: %w", invariant.Name, err)
		}
		if violations != "" {
			failures = append(failures, fmt.Sprintf("the invariant %s does not hold: %s", invariant.Name, violations))
		}
	}
	return failures, nil
}

// queryText runs sql in a new session, after setupStatements, and joins the rows of its one column.
func queryText(ctx context.Context, databaseURL, sql string, setupStatements ...string) (string, error) {
	conn, err := workload.Connect(ctx, databaseURL)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	for _, statement := range setupStatements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return "", err
		}
	}
	rows, _ := conn.Query(ctx, sql)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return strings.Join(values, "; "), err
}

func listValidProposals(batches [][]workload.Proposal) []workload.Proposal {
	return slices.DeleteFunc(slices.Concat(batches...), func(proposal workload.Proposal) bool {
		return proposal.Expected != workload.ExpectLanded
	})
}
