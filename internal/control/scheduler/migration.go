package scheduler

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// migrationJob adds the parts of one claimed migration, one at a time, until it has a verdict.
type migrationJob struct {
	seriesJob
	// parts is [migrationEvidence.Parts].
	parts []*schemastep.Step
}

func (j *migrationJob) run(ctx context.Context) error {
	stored, err := j.Store.GetRehearsal(ctx, j.ProposalID, 1)
	if err != nil {
		return err
	}
	var evidence struct {
		Parts []*schemastep.Step `json:"migration_parts"`
	}
	err = json.Unmarshal(stored.Evidence, &evidence)
	if err != nil {
		return err
	}
	j.parts = evidence.Parts
	signalled, unsubscribe := j.Store.Subscribe(store.SignalLandingWork)
	defer unsubscribe()
	for {
		current, err := j.Store.ListCurrentParts(ctx, j.ProposalID)
		if err != nil {
			return err
		}
		var landed store.Part
		if len(current) > 0 && current[0].Verdict == model.StateLanded {
			landed = current[0]
			current = current[1:]
		}
		switch {
		case landed.Number == len(j.parts):
			return j.finishSeries(ctx)
		case len(current) == 0:
			err = j.addNextPart(ctx, landed, stored.Report.MigrationParts[landed.Number])
		case current[0].Verdict == model.StateRefused:
			return j.refuseMigration(ctx, current[0])
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-signalled:
		case <-time.After(pollInterval):
		}
	}
}

func (j *migrationJob) addNextPart(ctx context.Context, landed store.Part, described model.MigrationPart) error {
	timeout := j.Config.RehearsedTimeout.Duration()
	err := j.Store.SetSeriesProgress(ctx, j.Lease, fmt.Sprintf("part %d of %d: %s", landed.Number+1, len(j.parts), described.Description), timeout)
	if err != nil {
		return err
	}
	part := store.MigrationPart{Title: described.Description}
	step := j.parts[landed.Number]
	if step == nil {
		file, err := parseSource(j.Source)
		if err != nil {
			return err
		}
		part.Source = file.Migration.ChangeSource
	} else {
		encoded, err := json.Marshal(step)
		if err != nil {
			return err
		}
		part.Source = strings.Join(slices.Concat(step.Settings, step.ListStatements()), ";\n") + ";\n"
		part.Step = string(encoded)
		part.NeedsCleanup = len(step.Builds) > 0
	}
	return j.Store.AddMigrationPart(ctx, j.Lease, landed, part, timeout)
}

// refuseMigration gives the migration the reason of its refused part.
func (j *migrationJob) refuseMigration(ctx context.Context, part store.Part) error {
	failed, err := j.Store.GetProposal(ctx, part.ID)
	if err != nil {
		return err
	}
	if failed.State != model.StateRefused {
		return fmt.Errorf("part %s has the state %s, expected refused", failed.ID, failed.State)
	}
	refusal := failed.Verdict.Refusal
	if step := j.parts[part.Number-1]; step != nil {
		refusal.Line = step.Line
	}
	refusal.Hint = strings.TrimSpace(fmt.Sprintf("%s The migration stopped at part %d of %d: `pgland show %s` has it.", refusal.Hint, part.Number, len(j.parts), failed.ID))
	if part.Number > 1 {
		refusal.Hint += " The earlier parts stay, so delete their statements before you submit the file again."
	}
	return refusal
}

// applyMigrationLimits measures the drift and the overwrites of a migration's data change from the rehearsal that was approved.
func (j *landingJob) applyMigrationLimits(ctx context.Context, request *landing.Request) error {
	approved, err := j.loadSeriesRehearsal(ctx, j.SeriesID)
	if err != nil {
		return err
	}
	hasAllRows := request.AuthorResult.HasAllRows
	request.AuthorResult = approved.result
	request.AuthorResult.HasAllRows = hasAllRows
	request.AuthorEvidence = new(*request.AuthorEvidence)
	request.AuthorEvidence.Baseline = approved.baseline
	return nil
}

// isKeyRangePart reports whether job is a part of a series that has a range of keys.
func isKeyRangePart(job store.Job) bool { return job.SeriesID != "" && !job.IsMigration }
