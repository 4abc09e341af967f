package auth

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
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
	return removeUnreadableErrorDetail(ctx, database, proposal)
}

// removeUnreadableErrorDetail removes the DETAIL of a PostgreSQL error, which can quote a row, unless the role can
// now read the error's table or a partitioned table above it. Such an error has the table's name without quotes.
func removeUnreadableErrorDetail(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	if proposal.Verdict == nil || proposal.Verdict.Refusal == nil {
		return nil
	}
	refusal := proposal.Verdict.Refusal
	step, failure, _ := strings.Cut(refusal.Message, " failed: ")
	primaryMessage, _, hasDetail := strings.Cut(failure, ": ")
	if !hasDetail || refusal.SQLState == "" || refusal.Table == "" {
		return nil
	}
	// The error of a delete or an update of a referenced row has the referencing table. Only its message names the referenced one.
	var referencedTables []string
	err := database.QueryRow(ctx, `
		SELECT ARRAY(
		  SELECT referenced_schema.nspname || '.' || referenced.relname
		  FROM pg_constraint k JOIN pg_class c ON c.oid = k.conrelid JOIN pg_namespace n ON n.oid = c.relnamespace
		    JOIN pg_class referenced ON referenced.oid = k.confrelid JOIN pg_namespace referenced_schema ON referenced_schema.oid = referenced.relnamespace
		  WHERE $3 IN ('23001', '23503') AND n.nspname || '.' || c.relname = $1
		    AND strpos($2, '"' || k.conname || '"') > 0 AND strpos($2, '"' || referenced.relname || '"') > 0)`,
		refusal.Table, primaryMessage, refusal.SQLState).Scan(&referencedTables)
	if err != nil {
		return fmt.Errorf("find the referenced table of a refusal: %w", err)
	}
	for _, table := range append([]string{refusal.Table}, referencedTables...) {
		if isHidden, err := isErrorTableHidden(ctx, database, proposal, table); err != nil {
			return err
		} else if isHidden {
			refusal.Message = fmt.Sprintf("%s failed: %s: %s", step, primaryMessage, describeHiddenDetails(proposal.Role, table))
			break
		}
	}
	return nil
}

// isErrorTableHidden reports whether the proposal's role can read neither table, a name without quotes, nor an ancestor of it.
func isErrorTableHidden(ctx context.Context, database catalog.Querier, proposal *model.Proposal, table string) (bool, error) {
	// A table that neither exists nor is in a report was the proposal's own, such as a temporary one.
	var names []string
	err := database.QueryRow(ctx, `
		SELECT ARRAY(
		  SELECT pgland.format_table_name(ancestor_schema.nspname, ancestor.relname)
		  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		    JOIN pg_class ancestor ON ancestor.oid = ANY (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)))
		    JOIN pg_namespace ancestor_schema ON ancestor_schema.oid = ancestor.relnamespace
		  WHERE starts_with($1, n.nspname || '.') AND c.relname = substr($1, length(n.nspname) + 2)::name AND c.relpersistence <> 't'
		  UNION
		  SELECT name FROM pgland.rehearsals, jsonb_object_keys(nullif(report -> 'table_oids', 'null')) name
		  WHERE proposal_id = $2 AND array_to_string(parse_ident(name), '.') = $1)`, table, proposal.ID).Scan(&names)
	if err != nil {
		return false, fmt.Errorf("find the table of a refusal: %w", err)
	} else if len(names) == 0 {
		return false, nil
	}
	readableNames, err := ListReadableTables(ctx, database, proposal, model.StageRehearsal, names)
	return len(readableNames) == 0, err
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
