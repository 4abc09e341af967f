package auth

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// RemoveUnreadableSamples removes the sample rows, keys and values of each table that the
// proposal's role cannot now read in full. An execution reports only what the role
// can read then, so this applies later revocations and row security to the history.
func RemoveUnreadableSamples(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	for _, stage := range []model.Stage{model.StageRehearsal, model.StageLanding} {
		removals := listRemovals(proposal, stage)
		if len(removals) == 0 {
			continue
		}
		readableNames, err := ListReadableTables(ctx, database, proposal, stage, slices.Collect(maps.Keys(removals)))
		if err != nil {
			return err
		}
		for name, functions := range removals {
			if !slices.Contains(readableNames, name) {
				for _, removeValues := range functions {
					removeValues()
				}
			}
		}
	}
	return nil
}

func describeHiddenDetails(role, table string) string {
	return fmt.Sprintf("the details are hidden, because role %q cannot read every row of %s", role, table)
}

// listRemovals returns, by the table's qualified name, functions that remove its values from proposal:
// those of the verdict's result for StageLanding, and all others for StageRehearsal. A refusal can quote the first rehearsal.
func listRemovals(proposal *model.Proposal, stage model.Stage) map[string][]func() {
	removals := map[string][]func(){}
	add := func(table string, valueCount int, removeValues func()) {
		if table != "" && valueCount > 0 {
			removals[table] = append(removals[table], removeValues)
		}
	}
	addResult := func(result *model.Result) {
		for index := 0; result != nil && index < len(result.Tables); index++ {
			table := &result.Tables[index]
			add(table.Table, len(table.Samples), func() { table.Samples, table.Columns = nil, nil })
		}
	}
	if stage == model.StageLanding {
		if proposal.Verdict != nil {
			addResult(proposal.Verdict.Result)
		}
		return removals
	}
	if proposal.Rehearsal != nil {
		addResult(&proposal.Rehearsal.Result)
		plan := proposal.Rehearsal.Plan
		if plan != nil && plan.Risk != nil {
			add(plan.Risk.Table, len(plan.Risk.Keys), func() { plan.Risk.Keys = nil })
		}
	}
	for _, attempt := range proposal.Attempts {
		for index, conflict := range attempt.Conflicts {
			add(conflict.Table, len(conflict.Keys), func() { attempt.Conflicts[index].Keys = nil })
		}
	}
	if proposal.Verdict != nil && proposal.Verdict.Refusal != nil {
		refusal := proposal.Verdict.Refusal
		add(refusal.Table, len(refusal.Keys), func() {
			refusal.Keys = nil
			refusal.Message = describeHiddenDetails(proposal.Role, refusal.Table)
		})
	}
	return removals
}

// ListReadableTables returns those of the qualified names of which the proposal's role can now read every
// row and column. It omits a name that meant another table in a rehearsal: in the last one for StageLanding, and otherwise in any.
func ListReadableTables(ctx context.Context, database catalog.Querier, proposal *model.Proposal, stage model.Stage, names []string) (readableNames []string, err error) {
	err = database.QueryRow(ctx, `
		SELECT array_agg(name) FROM unnest((SELECT $1::text[])) name, pgland.find_table_oid(name) table_oid
		WHERE (SELECT pgland.can_role_read_table(r.oid, table_oid) FROM pg_catalog.pg_roles r WHERE r.rolname = $2 AND table_oid IS NOT NULL)
		  AND NOT EXISTS (
		    SELECT FROM pgland.rehearsals WHERE proposal_id = $3 AND report -> 'table_oids' ? name
		      AND (NOT $4 OR number = (SELECT max(number) FROM pgland.rehearsals WHERE proposal_id = $3))
		      AND (report -> 'table_oids' ->> name)::oid IS DISTINCT FROM table_oid AND report ->> 'database_identity' = pgland.get_database_identity())`,
		names, proposal.Role, proposal.ID, stage == model.StageLanding).Scan(&readableNames)
	if err != nil {
		return nil, fmt.Errorf("check the privileges on sampled tables: %w", err)
	}
	return readableNames, nil
}
