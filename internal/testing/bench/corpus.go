package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/model"
)

const firstBranchTimeout = 10 * time.Minute

// CorpusOptions configures RunApplication.
type CorpusOptions struct {
	Options
	// Rate is in customers' transactions per second.
	Rate float64
	// ProposalTimeout is the longest wait from a submission to its verdict.
	ProposalTimeout time.Duration
	// QuietDuration is the length of the periods without proposals, before and after them.
	// With 0, P5 is not checked at the client.
	QuietDuration time.Duration
}

type corpusRunner struct {
	CorpusOptions
	api *client.Client
	// checker is nil with Options.SkipsChecker.
	checker *checker.Checker
}

// RunApplication creates the application in the empty database of a development
// cluster, and lands its proposals one at a time under its traffic.
func RunApplication(ctx context.Context, target Target, application *Application, options CorpusOptions) (report ApplicationReport, err error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	report.Name = filepath.Base(application.Directory)
	r := &corpusRunner{CorpusOptions: options}
	if r.api, err = client.New(target.Client); err != nil {
		return report, err
	}
	defer r.api.Close()
	if err := r.prepareCluster(ctx, target, application); err != nil {
		return report, err
	}
	if r.checker != nil {
		defer r.checker.Close()
	}

	if err := r.measureQuietPeriod(ctx, target, application, &report); err != nil {
		return report, err
	}
	if err := r.runProposals(ctx, target, application, &report); err != nil {
		return report, err
	}
	if err := r.measureQuietPeriod(ctx, target, application, &report); err != nil {
		return report, err
	}
	report.LatencyRises = r.compareCustomerLatencies(report.Quiet, report.Customers)
	if r.checker == nil {
		return report, nil
	}
	for code := range report.Customers.ErrorCounts {
		r.checker.RecordCustomerError(code)
	}
	r.Logger.InfoContext(ctx, "checking the promises")
	report.Checker, err = r.checker.Finish(ctx)
	return report, err
}

// measureQuietPeriod adds QuietDuration of traffic to report.Quiet.
func (r *corpusRunner) measureQuietPeriod(ctx context.Context, target Target, application *Application, report *ApplicationReport) error {
	if r.QuietDuration <= 0 {
		return nil
	}
	if r.checker != nil {
		resumeProbes := r.checker.PauseProbes()
		defer resumeProbes()
	}
	r.Logger.InfoContext(ctx, "measuring customers without proposals")
	trafficContext, cancel := context.WithTimeout(ctx, r.QuietDuration)
	defer cancel()
	result, err := application.runTraffic(trafficContext, target, r.Rate)
	report.Quiet.Append(result)
	return cmp.Or(err, ctx.Err())
}

func (r *corpusRunner) runProposals(ctx context.Context, target Target, application *Application, report *ApplicationReport) error {
	trafficContext, stopTraffic := context.WithCancel(ctx)
	defer stopTraffic()
	group, trafficContext := errgroup.WithContext(trafficContext)
	group.Go(func() (err error) {
		report.Customers, err = application.runTraffic(trafficContext, target, r.Rate)
		return err
	})
	_ = clock.Sleep(trafficContext, reportOffset)
	for _, file := range application.Proposals {
		outcome := r.runProposal(trafficContext, string(file.Data))
		if trafficContext.Err() != nil {
			break
		}
		outcome.Name = file.Name
		report.Outcomes = append(report.Outcomes, outcome)
		r.Logger.InfoContext(ctx, "proposal ended", "name", file.Name, "verdict", cmp.Or(outcome.Cause, "landed"), "strategy", outcome.Strategy,
			"row_count", outcome.RowCount, "rehearsal_ms", outcome.RehearsalMilliseconds, "land_ms", outcome.LandMilliseconds, "message", outcome.Message)
	}
	stopTraffic()
	return cmp.Or(group.Wait(), ctx.Err())
}

func (r *corpusRunner) prepareCluster(ctx context.Context, target Target, application *Application) (err error) {
	r.Logger.InfoContext(ctx, "creating the application", "directory", application.Directory)
	if err := application.createSchema(ctx, target.Cluster.GetBinaries(), target.AdminURL); err != nil {
		return err
	}
	if err := checker.CreateProbeTables(ctx, target.AdminURL); err != nil {
		return fmt.Errorf("create the checker's tables: %w", err)
	}
	if err := target.enrolTables(ctx); err != nil {
		return fmt.Errorf("enrol the application's tables: %w", err)
	}
	if err := waitForFirstBranch(ctx, r.api, "DELETE FROM corpus_slow_writes", firstBranchTimeout); err != nil || r.SkipsChecker {
		return err
	}
	r.checker, err = checker.Start(ctx, checker.Config{
		AdminURL: target.AdminURL, ServerURLs: strings.Split(target.Client.URL, ","), Token: target.Client.Token,
		EffectsPath: target.EffectsPath, WorkDirectory: r.WorkDirectory, MaxCustomerWait: r.MaxCustomerWait,
		MinCustomerWriteRate: minLoadShare * r.Rate, SkipsStorageCheck: r.SkipsStorageCheck,
	})
	return err
}

// runProposal rehearses and lands source, and cancels it after ProposalTimeout.
func (r *corpusRunner) runProposal(ctx context.Context, source string) (outcome CorpusOutcome) {
	limitedContext, cancel := context.WithTimeout(ctx, r.ProposalTimeout)
	defer cancel()
	var id string
	recordResponse := func(response *model.Proposal) {
		id = response.ID
		if r.checker != nil {
			r.checker.RecordProposal(source, response)
		}
	}
	startedAt := time.Now()
	proposal, err := r.api.Rehearse(limitedContext, client.Submission{Source: source}, recordResponse)
	outcome.RehearsalMilliseconds = time.Since(startedAt).Milliseconds()
	if err == nil && !proposal.State.IsFinal() {
		outcome.addRehearsal(proposal)
		startedAt = time.Now()
		proposal, err = r.api.Land(limitedContext, id, recordResponse)
		outcome.LandMilliseconds = time.Since(startedAt).Milliseconds()
	}
	if err != nil && id != "" && errors.Is(limitedContext.Err(), context.DeadlineExceeded) {
		_, _ = r.api.Cancel(ctx, id) // The verdict says whether it came in time.
		proposal, err = r.api.WaitForVerdict(ctx, id, recordResponse)
	}
	outcome.addVerdict(proposal, err)
	return outcome
}
