package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// migrationEvidence is the stored evidence of a migration's rehearsal.
type migrationEvidence struct {
	rehearsal.Evidence
	// Parts has nil for the data change.
	Parts []*schemastep.Step `json:"migration_parts"`
}

func (e *migrationEvidence) addSteps(steps []schemastep.Step) {
	for index := range steps {
		e.Parts = append(e.Parts, &steps[index])
	}
}

// rehearseMigration commits the parts of file on the branch, in their order.
func (s *rehearser) rehearseMigration(ctx context.Context, request rehearsalRequest, connConfig *pgx.ConnConfig, file *proposal.File) (store.Update, error) {
	schema := &migration.Rehearser{Config: connConfig, Role: request.Job.Role, ProposalID: request.Job.ProposalID}
	steps, err := schema.Apply(ctx, file.Migration.Before)
	if err != nil {
		return store.Update{}, err
	}
	var evidence migrationEvidence
	evidence.addSteps(steps)
	update := store.Update{State: model.StateRehearsed, RehearsedTimeout: s.Config.RehearsedTimeout.Duration(), Rehearsal: &store.Rehearsal{
		EvidenceFormat: rehearsal.EvidenceFormat, TableOIDs: map[string]uint32{},
		Report: model.Rehearsal{
			BranchPoint: request.Branch.Response.Point, BranchHost: request.Branch.Host, ReadTables: []string{}, AppliedProposalIDs: request.AppliedIDs,
			Result: model.Result{Tables: []model.TableResult{}, Checks: []model.CheckResult{}, Effects: []model.EffectResult{}},
		},
	}}
	if file.Migration.ChangeSource != "" {
		update, evidence.Evidence, err = s.rehearseMigrationChange(ctx, request, connConfig, file.Migration)
		if err != nil {
			return store.Update{}, err
		}
		evidence.Parts = append(evidence.Parts, nil)
		update.Refusal = cmp.Or(update.Refusal, schema.CheckOverwrites(evidence.Baseline.ListRisks()))
	}
	if update.Refusal == nil {
		steps, err = schema.Apply(ctx, file.Migration.After)
		update.Refusal, _ = errors.AsType[*model.Refusal](err)
		if err != nil && update.Refusal == nil {
			return store.Update{}, err
		}
		evidence.addSteps(steps)
	}
	report := &update.Rehearsal.Report
	report.Result.Notes = file.Notes
	for _, table := range schema.ChangedTables {
		report.Result.Objects = append(report.Result.Objects, model.ObjectChange{Kind: model.ObjectSchemaStep, Name: table})
	}
	for _, step := range evidence.Parts {
		part := model.MigrationPart{Line: file.Migration.ChangeLine, Description: "the data change", IsChange: true}
		if step != nil {
			part = model.MigrationPart{Line: step.Line, Description: step.Description, Statements: step.ListStatements()}
		}
		report.MigrationParts = append(report.MigrationParts, part)
	}
	update.Rehearsal.Evidence, err = json.Marshal(evidence)
	return update, err
}

// rehearseMigrationChange commits the data change on the branch if schema statements follow it.
func (s *rehearser) rehearseMigrationChange(
	ctx context.Context, request rehearsalRequest, connConfig *pgx.ConnConfig, parsed *proposal.Migration,
) (store.Update, rehearsal.Evidence, error) {
	file, err := parseSource(parsed.ChangeSource)
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	session, err := execution.Connect(ctx, connConfig, request.Job.Role, "pgland_rehearsal")
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	defer session.Close()
	tables, err := catalog.Load(ctx, session.GetConnection())
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	isCommitted := false
	rehearsed, err := rehearsal.RunWithCatalog(ctx, session, tables, file, rehearsal.Hooks{
		ValidateEffect: s.Effects.ValidateEffect,
		Replay: func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
			isCommitted = len(parsed.After) > 0 && rehearsed.FailedCheck == nil
			if !isCommitted {
				return nil
			}
			batch := &pgx.Batch{}
			batch.Queue(`SELECT pgland.end_branch_execution($1)`, replay.Transaction.Secret)
			batch.Queue(`COMMIT`)
			return replay.Transaction.Send(ctx, batch)
		},
	})
	if err == nil && !isCommitted && len(parsed.After) > 0 && rehearsed.FailedCheck == nil {
		err = fmt.Errorf("a second execution of the data change of proposal %s failed", request.Job.ProposalID)
	}
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	update, err := s.buildRehearsalUpdate(ctx, request.Job, request.AppliedIDs, session, rehearsed, request.Branch)
	update.ReadAccess = nil // The new tables have other OIDs on the primary.
	return update, rehearsed.Evidence, err
}
