package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// migrationJob adds the parts of one claimed migration, one at a time, until it has a verdict.
type migrationJob struct {
	seriesJob
	// parts is [migrationEvidence.Parts].
	parts []*schemastep.Step
	// seedingParts is [migrationEvidence.SeedingParts].
	seedingParts []int
}

func (j *migrationJob) run(ctx context.Context) error {
	stored, err := j.Store.GetRehearsal(ctx, j.ProposalID, 1)
	if err != nil {
		return err
	}
	var evidence struct {
		Parts        []*schemastep.Step `json:"migration_parts"`
		SeedingParts []int              `json:"migration_seeding_parts"`
	}
	err = json.Unmarshal(stored.Evidence, &evidence)
	if err != nil {
		return err
	}
	j.parts = evidence.Parts
	j.seedingParts = evidence.SeedingParts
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
		case len(current) == 0 && slices.ContainsFunc(j.parts[landed.Number:], lacksDependencies):
			return &model.Refusal{
				Reason: model.ReasonDrift, Message: "an earlier release of pgland rehearsed the migration, and did not record the objects of its steps",
				Hint: "Submit the file again, without the statements of any part that has landed.",
			}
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

// lacksDependencies reports whether step, which is nil for a data change, is certain to be refused.
func lacksDependencies(step *schemastep.Step) bool { return step != nil && len(step.Dependencies) == 0 }

func (j *migrationJob) addNextPart(ctx context.Context, landed store.Part, described model.MigrationPart) error {
	if landed.Number == 0 { // Each step repeats this test, but its refusal would leave the earlier parts applied.
		err := migration.VerifyAffectedTables(ctx, j.Pool, j.ProposalID, j.parts)
		if err != nil {
			return err
		}
	}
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
		earlierChanges := slices.DeleteFunc(slices.Clone(j.parts[:landed.Number]), func(earlier *schemastep.Step) bool { return earlier != nil })
		part.Source = file.Migration.ListChangeSources()[len(earlierChanges)]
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
	if refusal.Reason == model.ReasonContention && slices.Contains(j.seedingParts, part.Number) {
		refusal.Hint += " A data change that gives a new table its first serial values cannot use shadow tables, so insert those rows before a schema statement, and the others after it."
	}
	refusal.Hint = strings.TrimSpace(fmt.Sprintf("%s The migration stopped at part %d of %d: `pgland show %s` has it.", refusal.Hint, part.Number, len(j.parts), failed.ID))
	if part.Number > 1 {
		refusal.Hint += " The earlier parts stay, so delete their statements before you submit the file again."
		earlier, refused := j.parts[part.Number-2], j.parts[part.Number-1]
		if earlier != nil && refused != nil && max(earlier.Line, earlier.LastLine) >= refused.Line && earlier.Line <= max(refused.Line, refused.LastLine) {
			refusal.Hint += fmt.Sprintf(" Line %d can be half applied, so keep what no landed part has done.", refused.Line)
		}
	}
	return refusal
}

// applyMigrationLimits measures the drift and the overwrites of a migration's data change from the rehearsal that was approved.
func (j *landingJob) applyMigrationLimits(ctx context.Context, request *landing.Request) error {
	approved, err := j.loadApprovedChange(ctx)
	if err != nil {
		return err
	}
	request.IsolatedSequences = approved.sequences
	if approved.isSeeding {
		request.Shadow = nil // No rollback restores the values that staging draws.
	}
	err = j.addOwnValues(ctx, approved)
	if err != nil {
		return err
	}
	hasAllRows := request.AuthorResult.HasAllRows
	request.AuthorResult = approved.Result
	request.AuthorResult.HasAllRows = hasAllRows
	request.AuthorEvidence = new(*request.AuthorEvidence)
	request.AuthorEvidence.Baseline = approved.Baseline
	return nil
}

// addOwnValues tells the baseline of approved which values the migration's earlier data changes have written.
func (j *landingJob) addOwnValues(ctx context.Context, approved rehearsedChange) error {
	if len(approved.earlier) == 0 || len(approved.Baseline) == 0 {
		return nil
	}
	ids, err := j.Store.ListLandedPartIDs(ctx, j.SeriesID)
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(approved.earlier)) {
		part, err := j.Store.GetProposal(ctx, ids[number])
		if err != nil {
			return err
		}
		var writes []rowlog.Write
		if part.Verdict != nil && part.Verdict.Result != nil && part.Verdict.Result.HasAllRows {
			writes, err = j.Store.ReadRowLog(ctx, part.ID, model.StageLanding, part.Verdict.Result)
		}
		if err == nil {
			err = approved.Baseline.AddOwnValues(writes, approved.earlier[number].Baseline)
		}
		if err != nil && !errors.Is(err, store.ErrValuesRemoved) {
			return err
		}
	}
	return nil
}

// loadApprovedChange returns what the migration's rehearsal has recorded for the job's part, and sets j.authorPoint.
func (j *landingJob) loadApprovedChange(ctx context.Context) (rehearsedChange, error) {
	stored, err := j.Store.GetRehearsal(ctx, j.SeriesID, 1)
	if err != nil {
		return rehearsedChange{}, err
	}
	j.authorPoint = stored.Report.BranchPoint
	var several struct {
		Changes      map[int]rehearsedChange             `json:"migration_changes"`
		Sequences    map[int]execution.SequencePositions `json:"migration_sequences"`
		SeedingParts []int                               `json:"migration_seeding_parts"`
	}
	err = json.Unmarshal(stored.Evidence, &several)
	if err != nil {
		return rehearsedChange{}, err
	}
	if several.Changes == nil {
		evidence, err := rehearsal.DecodeEvidence(stored.EvidenceFormat, stored.Evidence)
		change := rehearsedChange{Result: stored.Report.Result, Baseline: evidence.Baseline, isSeeding: len(several.SeedingParts) > 0}
		for _, positions := range several.Sequences {
			change.sequences = positions
		}
		return change, err
	}
	parts, err := j.Store.ListCurrentParts(ctx, j.SeriesID)
	index := slices.IndexFunc(parts, func(part store.Part) bool { return part.ID == j.ProposalID })
	if index < 0 {
		return rehearsedChange{}, cmp.Or(err, store.ErrLeaseLost)
	}
	number := parts[index].Number
	change := several.Changes[number]
	change.sequences = several.Sequences[number]
	change.isSeeding = slices.Contains(several.SeedingParts, number)
	change.earlier = several.Changes
	maps.DeleteFunc(change.earlier, func(otherNumber int, _ rehearsedChange) bool { return otherNumber >= number })
	return change, nil
}

// isKeyRangePart reports whether job is a part of a series that has a range of keys.
func isKeyRangePart(job store.Job) bool { return job.SeriesID != "" && !job.IsMigration }
