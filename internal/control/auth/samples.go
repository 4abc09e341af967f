package auth

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// RemoveUnreadableSamples removes from proposal the sample rows, columns and keys that the principal cannot now read.
// Samples are stored whatever the author's privileges are, so every response that has a result needs this call.
func (p *Principal) RemoveUnreadableSamples(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var tables []StageTable
	var removals [][]func(TableAccess)
	for _, stage := range []model.Stage{model.StageRehearsal, model.StageLanding} {
		for name, functions := range listRemovals(proposal, stage, p.Role) {
			tables = append(tables, StageTable{stage, name})
			removals = append(removals, functions)
		}
	}
	accesses, err := p.ListTableAccess(ctx, database, proposal, tables)
	for index, access := range accesses {
		for _, removeValues := range removals[index] {
			removeValues(access)
		}
	}
	return err
}

func filterSamples(table *model.TableResult, access TableAccess) {
	hiddenColumns := access.ListHiddenColumns(table.Columns, table.ColumnNumbers)
	table.ColumnNumbers = nil
	if !access.IsComplete && len(hiddenColumns) == len(table.Columns) {
		table.Samples = nil
		table.Columns = nil
		return
	}
	isHidden := func(column string) bool { return slices.Contains(hiddenColumns, column) }
	table.HiddenColumns = hiddenColumns
	table.Columns = slices.DeleteFunc(table.Columns, isHidden)
	for _, sample := range table.Samples {
		for _, row := range []model.Row{sample.Before, sample.After} {
			maps.DeleteFunc(row, func(column string, _ *string) bool { return isHidden(column) })
		}
	}
}

func describeHiddenDetails(role, table string) string {
	return fmt.Sprintf("the details are hidden, because role %q cannot read every row of %s", role, table)
}

// findRehearsedTable returns the zero value unless the rehearsal of proposal has written the table.
func findRehearsedTable(proposal *model.Proposal, qualifiedName string) model.TableResult {
	for index := 0; proposal.Rehearsal != nil && index < len(proposal.Rehearsal.Result.Tables); index++ {
		if table := proposal.Rehearsal.Result.Tables[index]; table.Table == qualifiedName {
			return table
		}
	}
	return model.TableResult{}
}

// listRemovals returns, by the table's qualified name, functions that remove its unreadable values from proposal:
// those of the verdict's result for StageLanding, and all others for StageRehearsal. A refusal can quote the first rehearsal.
func listRemovals(proposal *model.Proposal, stage model.Stage, viewerRole string) map[string][]func(TableAccess) {
	removals := map[string][]func(TableAccess){}
	add := func(table string, valueCount int, removeValues func()) {
		if table == "" || valueCount == 0 {
			return
		}
		// A key or a message can quote a column that has since been dropped. filterSamples modifies these slices.
		stored := findRehearsedTable(proposal, table)
		columns, numbers := slices.Clone(stored.Columns), slices.Clone(stored.ColumnNumbers)
		removals[table] = append(removals[table], func(access TableAccess) {
			if !access.IsComplete || len(access.ListHiddenColumns(columns, numbers)) > 0 || len(columns) == 0 && access.HasRecentDrop {
				removeValues()
			}
		})
	}
	addResult := func(result *model.Result) {
		for index := 0; result != nil && index < len(result.Tables); index++ {
			table := &result.Tables[index]
			if len(table.Samples) > 0 {
				removals[table.Table] = append(removals[table.Table], func(access TableAccess) { filterSamples(table, access) })
			}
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
			refusal.Message = describeHiddenDetails(viewerRole, refusal.Table)
		})
	}
	return removals
}
