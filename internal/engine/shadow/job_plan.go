package shadow

import (
	"context"
	"slices"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// buildPlan makes the plan for the primary's schema, and sets j.dependencies.
func (j *job) buildPlan(ctx context.Context, session *execution.Session) error {
	if err := j.chooseStagedTime(ctx); err != nil {
		return err
	}
	evidence := j.request.Evidence
	j.dependencies = execution.Dependencies{ObjectOIDs: slices.Clone(evidence.Dependencies.ObjectOIDs)}
	// The objects are known only after planning, and their version must be read before it.
	for objectCount := -1; objectCount != len(j.dependencies.ObjectOIDs); {
		objectCount = len(j.dependencies.ObjectOIDs)
		err := j.control.QueryRow(ctx, `SELECT pgland.get_object_version($1)`, j.dependencies.ObjectOIDs).Scan(&j.dependencies.ObjectVersion)
		if err != nil {
			return err
		}
		err = j.planOnce(ctx, session)
		if err != nil {
			return err
		}
		j.dependencies.ObjectOIDs = addDistinct(j.dependencies.ObjectOIDs, j.listObjectOIDs()...)
	}
	if err := j.waitForStagedTime(ctx); err != nil {
		return err
	}
	if !evidence.Shadow.IsCompared || j.expected.isOutdated {
		j.startComparison()
	}
	return j.chooseClock(ctx)
}

func (j *job) planOnce(ctx context.Context, session *execution.Session) error {
	connection := session.GetConnection()
	tables, err := catalog.Load(ctx, connection)
	if err != nil {
		return err
	}
	evidence := j.request.Evidence
	isCurrent, err := session.Matches(ctx, evidence.Dependencies)
	if err != nil {
		return err
	}
	overwrites := evidence.Overwrites
	if !isCurrent {
		overwrites, err = evidence.ReanalyzeOverwrites(ctx, connection, j.request.File, tables)
	}
	if err != nil {
		return err
	}
	program, err := execution.NewProgram(j.request.File, tables)
	if err != nil {
		return err
	}
	err = program.Overwrites.Prepare(ctx, connection, overwrites, j.request.AuthorEvidence.Baseline)
	if err != nil {
		return err
	}
	program.OldestRunningXID = j.request.OldestRunningXID
	expected := expectation{Evidence: evidence, writes: j.request.AuthorResult.Tables, isOutdated: !isCurrent, storesRows: j.request.AuthorResult.HasAllRows}
	if !j.needsAllLeaves {
		expected.accessedOIDs = evidence.AccessedTables
	}
	j.plan, err = newPlan(ctx, connection, program, expected, j.progress.now, j.stager.Config)
	if err != nil {
		return err
	}
	j.hasLoginTrigger = session.HasLoginTrigger()
	j.settingValues, err = j.readSettingValues(ctx, session)
	if err != nil {
		return err
	}
	return connection.QueryRow(ctx, listUndefinedSettingsSQL, j.routines.ListSettingNames()).Scan(&j.undefinedSettings)
}

// bindScripts builds the job's SQL.
func (j *job) bindScripts() {
	j.scripts = nil
	j.inPlaceScripts = nil
	for _, u := range j.units {
		j.scripts = append(j.scripts, j.newScript(u, j.id))
	}
	for _, added := range j.listInPlaceFragments() {
		j.inPlaceScripts = append(j.inPlaceScripts, j.newInPlaceScript(added, j.id))
	}
}
