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

// removeUnreadableErrorDetail removes the DETAIL of a PostgreSQL error, which can quote a row, unless the role can
// now read each of the error's tables or a partitioned table above it.
func removeUnreadableErrorDetail(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	if proposal.Verdict == nil || proposal.Verdict.Refusal == nil {
		return nil
	}
	refusal := proposal.Verdict.Refusal
	step, primaryMessage, hasDetail := catalog.SplitErrorMessage(refusal.Message)
	if hasDetail && refusal.SQLState != "" && refusal.Table != "" {
		table, err := findUnreadableErrorTable(ctx, database, proposal)
		if err != nil {
			return err
		}
		if table != "" {
			refusal.Message = fmt.Sprintf("%s failed: %s: %s", step, primaryMessage, describeHiddenDetails(proposal.Role, table))
		}
	}
	if catalog.CanQuoteAnyTable(refusal.SQLState, refusal.Table) {
		return removeErrorAfterRevoke(ctx, database, proposal)
	}
	return nil
}

// removeErrorAfterRevoke removes the text of an error such as a failed cast or a RAISE,
// if the role has since lost a privilege on a relation that the proposal can have read.
func removeErrorAfterRevoke(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var found *catalog.ErrorTables
	err := database.QueryRow(ctx, `SELECT (SELECT refusal -> 'error_tables' FROM pgland.verdicts WHERE proposal_id = $1 AND refusal ? 'encrypted')`, proposal.ID).Scan(&found)
	if err != nil || found == nil || len(found.ReadPrivileges) == 0 {
		return err
	}
	relation, err := found.FindLostPrivilege(ctx, database, proposal.Role)
	if relation == "" {
		return err
	}
	refusal := proposal.Verdict.Refusal
	step, _, _ := strings.Cut(refusal.Message, ": ")
	refusal.Message = step + ": " + describeHiddenDetails(proposal.Role, relation)
	if proposal.Series == nil || proposal.Rehearsal == nil { // The hint of a stopped series is pgland's own.
		refusal.Hint = ""
	}
	return nil
}

// findUnreadableErrorTable returns a table of the proposal's refusal that is unknown or that its role cannot read, or else "".
func findUnreadableErrorTable(ctx context.Context, database catalog.Querier, proposal *model.Proposal) (string, error) {
	refusal := proposal.Verdict.Refusal
	var found *catalog.ErrorTables
	var databaseIdentity string
	var wasRehearsed bool
	err := database.QueryRow(ctx, `
		SELECT (SELECT refusal -> 'error_tables' FROM pgland.verdicts WHERE proposal_id = $1), pgland.get_database_identity(), EXISTS (
		  SELECT FROM pgland.rehearsals, jsonb_each_text(nullif(report -> 'table_oids', 'null')) tables (name, table_oid)
		  WHERE proposal_id = $1 AND table_oid IS NOT NULL AND $2 IN (name, array_to_string(parse_ident(name), '.')))`,
		proposal.ID, refusal.Table).Scan(&found, &databaseIdentity, &wasRehearsed)
	if err != nil {
		return "", fmt.Errorf("read the tables of a refusal: %w", err)
	}
	// A table that did not exist outside the proposal's transaction was created by the proposal.
	isOwnTable := strings.HasPrefix(refusal.Table, "pg_temp") || (found != nil && len(found.Tables) == 0 && !wasRehearsed)
	if isOwnTable {
		return "", nil
	}
	hasValidOIDs := found != nil && found.DatabaseIdentity == databaseIdentity
	if found == nil { // An earlier version stored the verdict.
		found, err = catalog.FindErrorTables(ctx, database, refusal.Table, refusal.SQLState, refusal.Message)
	}
	if err != nil || len(found.Tables) == 0 || found.LacksForeignKey {
		return refusal.Table, err
	}
	for _, table := range found.Tables {
		canRead, err := canReadErrorTable(ctx, database, proposal, table, hasValidOIDs)
		if err != nil || !canRead {
			return table.QualifiedName, err
		}
	}
	return "", nil
}

// canReadErrorTable identifies table and its ancestors by their OIDs if hasValidOIDs is true, and otherwise by their names.
func canReadErrorTable(ctx context.Context, database catalog.Querier, proposal *model.Proposal, table catalog.ErrorTable, hasValidOIDs bool) (canRead bool, err error) {
	if !hasValidOIDs {
		readableNames, err := ListReadableTables(ctx, database, proposal, model.StageRehearsal, slices.Collect(maps.Keys(table.OIDs)))
		return len(readableNames) > 0, err
	}
	err = database.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_catalog.pg_roles r, unnest($2::oid[]) table_oid WHERE r.rolname = $1 AND pgland.can_role_read_table(r.oid, table_oid))`,
		proposal.Role, slices.Collect(maps.Values(table.OIDs))).Scan(&canRead)
	if err != nil {
		return false, fmt.Errorf("check the privileges on %s: %w", table.QualifiedName, err)
	}
	return canRead, nil
}

// stagedErrorPrefixes precede the DETAIL of an error of a shadow table, which does not name the original table.
var stagedErrorPrefixes = []string{"a staged row violates a constraint: ", "two of its rows conflict: "}

// planErrorPrefixes precede an error that ruled out a plan, and that can quote any table that the proposal reads.
var planErrorPrefixes = []string{"because that fails: ", "could not be compared on a branch: ", "its updates cannot be queued: "}

// addStagedErrorRemovals adds to removals the removal of each such text, for each table of the rehearsal that it can quote.
func addStagedErrorRemovals(removals map[string][]func(), proposal *model.Proposal) {
	if proposal.Rehearsal == nil {
		return
	}
	var texts []*string
	for index := range proposal.Attempts {
		texts = append(texts, &proposal.Attempts[index].Detail)
	}
	if proposal.Verdict != nil && proposal.Verdict.Refusal != nil {
		texts = append(texts, &proposal.Verdict.Refusal.Message)
	}
	if plan := proposal.Rehearsal.Plan; plan != nil && plan.Risk != nil {
		texts = append(texts, &plan.Risk.Message)
	}
	var writtenTables []string
	for _, written := range proposal.Rehearsal.Result.Tables {
		writtenTables = append(writtenTables, written.Table)
	}
	addRemovals := func(text *string, prefixes, tables []string) {
		for _, prefix := range prefixes {
			if !strings.Contains(*text, prefix) {
				continue
			}
			for _, table := range tables {
				removals[table] = append(removals[table], func() {
					before, _, hasDetail := strings.Cut(*text, prefix) // Another removal can have replaced text.
					if hasDetail {
						*text = before + prefix + describeHiddenDetails(proposal.Role, "the proposal's tables")
					}
				})
			}
		}
	}
	for _, text := range texts {
		addRemovals(text, stagedErrorPrefixes, writtenTables)
		addRemovals(text, planErrorPrefixes, slices.Concat(writtenTables, proposal.Rehearsal.ReadTables))
	}
}
