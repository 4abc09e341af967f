package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// migrationEvidence is the stored evidence of a migration's rehearsal.
type migrationEvidence struct {
	// Evidence is that of the first data change.
	rehearsal.Evidence
	// Parts has nil for a data change.
	Parts []*schemastep.Step `json:"migration_parts"`
	// Changes is by the part's number. It is nil unless the file has several data changes.
	Changes map[int]rehearsedChange `json:"migration_changes,omitempty"`
	// Sequences has, by the part's number, the new sequences that a data change uses, with their positions before it.
	Sequences map[int]execution.SequencePositions `json:"migration_sequences,omitempty"`
	// SeedingParts has the number of each data change that draws at most maxSeededValueCount values from one of those,
	// if the file or a foreign key can refer to them.
	SeedingParts []int `json:"migration_seeding_parts,omitempty"`
}

// maxSeededValueCount is the number of a new sequence's values up to which a file can be expected to refer to them by constants.
const maxSeededValueCount = 1000

// rehearsedChange is what the drift limit and the overwrite rule compare a data change with.
type rehearsedChange struct {
	Result   model.Result       `json:"result"`
	Baseline overwrite.Baseline `json:"baseline"`
	// sequences is its entry of [migrationEvidence.Sequences].
	sequences execution.SequencePositions
	// isSeeding is true for one of [migrationEvidence.SeedingParts].
	isSeeding bool
	// earlier has the earlier data changes by the numbers of their parts.
	earlier map[int]rehearsedChange
}

// migrationRehearsal commits the parts of a file on the branch, in their order.
type migrationRehearsal struct {
	*rehearser
	request  rehearsalRequest
	schema   *migration.Rehearser
	update   store.Update
	evidence migrationEvidence
	parts    []model.MigrationPart
}

func (s *rehearser) rehearseMigration(ctx context.Context, request rehearsalRequest, connConfig *pgx.ConnConfig, file *proposal.File) (store.Update, error) {
	r := &migrationRehearsal{rehearser: s, request: request, schema: &migration.Rehearser{Config: connConfig, Role: request.Job.Role, ProposalID: request.Job.ProposalID}}
	r.update = store.Update{State: model.StateRehearsed, RehearsedTimeout: s.Config.RehearsedTimeout.Duration(), Rehearsal: &store.Rehearsal{
		EvidenceFormat: rehearsal.EvidenceFormat, TableOIDs: map[string]uint32{},
		Report: model.Rehearsal{
			BranchPoint: request.Branch.Response.Point, BranchHost: request.Branch.Host, ReadTables: []string{}, AppliedProposalIDs: request.AppliedIDs,
			Result: model.Result{Tables: []model.TableResult{}, Checks: []model.CheckResult{}, Effects: []model.EffectResult{}},
		},
	}}
	for _, section := range file.Migration.Sections {
		r.schema.FileStatements = append(r.schema.FileStatements, section.SchemaStatements...)
	}
	r.evidence.Sequences = map[int]execution.SequencePositions{}
	if len(file.Migration.ListChangeSources()) > 1 {
		r.evidence.Changes = map[int]rehearsedChange{}
	}
	for index := 0; index < len(file.Migration.Sections) && r.update.Refusal == nil; index++ {
		err := r.rehearseSection(ctx, file.Migration.Sections[index:])
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if isRefusal && index > 0 { // The report has the rows of the earlier data changes.
			r.update.Refusal = refusal
			r.parts = append(r.parts, model.MigrationPart{Line: refusal.Line, Description: "the part that failed", IsRefused: true})
		} else if err != nil {
			return store.Update{}, err
		}
	}
	report := &r.update.Rehearsal.Report
	report.Result.Notes = file.Notes
	report.MigrationParts = r.parts
	for _, table := range r.schema.ChangedTables {
		report.Result.Objects = append(report.Result.Objects, model.ObjectChange{Kind: model.ObjectSchemaStep, Name: table})
	}
	for _, table := range r.schema.AffectedTables {
		if !slices.Contains(r.schema.ChangedTables, table) {
			report.Result.Objects = append(report.Result.Objects, model.ObjectChange{Kind: model.ObjectAffectedTable, Name: table})
		}
	}
	var err error
	r.update.Rehearsal.Evidence, err = json.Marshal(r.evidence)
	return r.update, err
}

// rehearseSection rehearses the first of sections, which are those that remain.
func (r *migrationRehearsal) rehearseSection(ctx context.Context, sections []proposal.MigrationSection) error {
	section := sections[0]
	steps, err := r.schema.Apply(ctx, section.SchemaStatements)
	for _, step := range steps {
		r.evidence.Parts = append(r.evidence.Parts, &step)
		r.parts = append(r.parts, model.MigrationPart{Line: step.Line, Description: step.Description, Statements: step.ListStatements()})
	}
	if err == nil {
		err = r.schema.CheckChange(section.BlockStatements)
	}
	if err != nil || section.ChangeSource == "" {
		return err
	}
	update, evidence, err := r.rehearseChange(ctx, section.ChangeSource, sections[1:])
	if err != nil {
		return err
	}
	update.Refusal = cmp.Or(update.Refusal, r.schema.CheckOverwrites(evidence.Baseline.ListRisks()))
	isFirst := !slices.Contains(r.evidence.Parts, nil)
	r.evidence.Parts = append(r.evidence.Parts, nil)
	r.parts = append(r.parts, model.MigrationPart{Line: section.ChangeLine, Description: "the data change", IsChange: true, IsRefused: update.Refusal != nil})
	if r.evidence.Changes != nil {
		r.evidence.Changes[len(r.parts)] = rehearsedChange{Result: update.Rehearsal.Report.Result, Baseline: evidence.Baseline}
		evidence.Baseline = nil
	}
	if isFirst {
		r.update = update
		r.evidence.Evidence = evidence
		return nil
	}
	r.update.Refusal = update.Refusal
	err = r.appendRowLog(ctx, r.update.Rehearsal, update.Rehearsal)
	mergeRehearsal(r.update.Rehearsal, update.Rehearsal)
	return err
}

// mergeRehearsal adds the rehearsal of a later data change to total. It modifies no slice of total.
func mergeRehearsal(total, later *store.Rehearsal) {
	result := &total.Report.Result
	result.Tables = slices.Clone(result.Tables)
	for _, table := range later.Report.Result.Tables {
		index := slices.IndexFunc(result.Tables, func(earlier model.TableResult) bool { return earlier.Table == table.Table })
		if index < 0 {
			result.Tables = append(result.Tables, table)
			continue
		}
		// The samples stay those of the first change, because the table's columns can differ.
		result.Tables[index].Inserted += table.Inserted
		result.Tables[index].Updated += table.Updated
		result.Tables[index].Deleted += table.Deleted
	}
	result.Objects = slices.Concat(result.Objects, later.Report.Result.Objects)
	result.MayNotify = result.MayNotify || later.Report.Result.MayNotify
	result.DurationMilliseconds += later.Report.Result.DurationMilliseconds
	total.Report.ReadTables = slices.Compact(slices.Sorted(slices.Values(slices.Concat(total.Report.ReadTables, later.Report.ReadTables))))
	total.Report.OverwriteRisks = slices.Concat(total.Report.OverwriteRisks, later.Report.OverwriteRisks)
	if total.Report.Plan == nil || total.Report.Plan.Risk == nil && later.Report.Plan != nil && later.Report.Plan.Chance < total.Report.Plan.Chance {
		total.Report.Plan = later.Report.Plan
	}
	total.ObjectOIDs = slices.Concat(total.ObjectOIDs, later.ObjectOIDs)
	total.HasUnknownRelations = total.HasUnknownRelations || later.HasUnknownRelations
	maps.Copy(total.TableOIDs, later.TableOIDs)
}

// rehearseChange commits the data change in source on the branch, unless laterSections is empty.
func (r *migrationRehearsal) rehearseChange(ctx context.Context, source string, laterSections []proposal.MigrationSection) (store.Update, rehearsal.Evidence, error) {
	file, err := parseSource(source)
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	session, err := execution.Connect(ctx, r.schema.Config, r.request.Job.Role, "pgland_rehearsal")
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	defer session.Close()
	tables, err := catalog.Load(ctx, session.GetConnection())
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	sequences, err := r.schema.ReadNewSequences(ctx, session.GetConnection())
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	isCommitted := false
	rehearsed, err := rehearsal.RunWithCatalog(ctx, session, tables, file, rehearsal.Hooks{
		ValidateEffect: r.Effects.ValidateEffect, IsolatedSequences: sequences,
		Inspectors: []func(*rehearsal.Rehearsal) error{func(*rehearsal.Rehearsal) error { return r.recordUsedSequences(ctx, session, file, sequences) }},
		Replay: func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
			isCommitted = len(laterSections) > 0 && rehearsed.FailedCheck == nil
			if !isCommitted {
				return nil
			}
			batch := &pgx.Batch{}
			batch.Queue(`SELECT pgland.end_branch_execution($1)`, replay.Transaction.Secret)
			batch.Queue(`COMMIT`)
			return replay.Transaction.Send(ctx, batch)
		},
	})
	rehearsal.SetErrorScope(ctx, session, file, tables, err)
	if err == nil && !isCommitted && len(laterSections) > 0 && rehearsed.FailedCheck == nil {
		err = fmt.Errorf("a second execution of the data change of proposal %s failed", r.request.Job.ProposalID)
	}
	if err == nil {
		err = migration.CheckSessionState(ctx, session.GetConnection(), file, rehearsed.Evidence.Footprint, laterSections)
	}
	if err != nil {
		return store.Update{}, rehearsal.Evidence{}, err
	}
	update, err := r.buildRehearsalUpdate(ctx, r.request.Job, r.request.AppliedIDs, session, rehearsed, r.request.Branch)
	update.ReadAccess = nil // The new tables have other OIDs on the primary.
	return update, rehearsed.Evidence, err
}

// countDrawnValuesSQL returns the number of values by which the sequence $1 has moved from the position $2, which can be NULL, to $3.
// Its second column is true if a foreign key references the sequence's table, or if the sequence has no table.
const countDrawnValuesSQL = `
	SELECT (($3::pg_catalog.numeric - coalesce($2::pg_catalog.numeric, seqstart::pg_catalog.numeric - seqincrement)) / seqincrement)::bigint, NOT EXISTS (
	  SELECT FROM pg_catalog.pg_depend
	  WHERE classid = 'pg_catalog.pg_class'::pg_catalog.regclass AND objid = seqrelid AND refclassid = classid
	    AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE confrelid = refobjid))
	FROM pg_catalog.pg_sequence WHERE seqrelid = $1::pg_catalog.text::pg_catalog.regclass`

// recordUsedSequences follows the first execution of the next part. initial has the positions that preceded it.
func (r *migrationRehearsal) recordUsedSequences(ctx context.Context, session *execution.Session, change *proposal.File, initial execution.SequencePositions) error {
	current, err := r.schema.ReadNewSequences(ctx, session.GetConnection())
	used := maps.Clone(initial)
	maps.DeleteFunc(used, func(name string, position *int64) bool {
		return current[name] == nil || position != nil && *position == *current[name]
	})
	if len(used) > 0 {
		r.evidence.Sequences[len(r.parts)+1] = used
	}
	for name := range used {
		var valueCount int64
		var isReferenced bool
		err = session.GetConnection().QueryRow(ctx, countDrawnValuesSQL, name, used[name], current[name]).Scan(&valueCount, &isReferenced)
		if err != nil || valueCount <= maxSeededValueCount && (isReferenced || canNameDrawnValue(r.request.Job.Source, change, *current[name])) {
			r.evidence.SeedingParts = append(r.evidence.SeedingParts, len(r.parts)+1)
			break
		}
	}
	return err
}
