package auth

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// RemoveUnreadableSamples removes the sample rows, keys and values of each table that the
// proposal's role cannot now read in full. An execution reports only what the role
// can read then, so this applies later revocations and row security to the history.
func RemoveUnreadableSamples(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var tables []stageTable
	var removals [][]func()
	for _, stage := range []model.Stage{model.StageRehearsal, model.StageLanding} {
		for name, functions := range listRemovals(proposal, stage) {
			tables = append(tables, stageTable{stage, name})
			removals = append(removals, functions)
		}
	}
	areReadable, err := checkTableAccess(ctx, database, proposal, tables)
	for index, isReadable := range areReadable {
		if !isReadable {
			for _, removeValues := range removals[index] {
				removeValues()
			}
		}
	}
	return err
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
	var tables []stageTable
	for _, name := range names {
		tables = append(tables, stageTable{stage, name})
	}
	areReadable, err := checkTableAccess(ctx, database, proposal, tables)
	for index, isReadable := range areReadable {
		if isReadable {
			readableNames = append(readableNames, names[index])
		}
	}
	return readableNames, err
}

// stageTable is the qualified name of a table in the values of one stage.
type stageTable struct {
	stage model.Stage
	name  string
}

// checkTableAccess returns for each of tables whether [ListReadableTables] includes it.
func checkTableAccess(ctx context.Context, database catalog.Querier, proposal *model.Proposal, tables []stageTable) (areReadable []bool, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	var names []string
	var areLanded []bool
	for _, table := range tables {
		names = append(names, table.name)
		areLanded = append(areLanded, table.stage == model.StageLanding)
	}
	err = database.QueryRow(ctx, `SELECT pgland.check_table_access($1, $2, $3, $4)`, proposal.ID, proposal.Role, names, areLanded).Scan(&areReadable)
	if err != nil {
		return nil, fmt.Errorf("check the privileges on sampled tables: %w", err)
	}
	return areReadable, nil
}
