package auth

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/model"
)

// RemoveUnreadableSamples removes the sample rows of each table that the
// proposal's role cannot now read in full. An execution samples only what the role
// can read then, so this applies later revocations and row security to the history.
func RemoveUnreadableSamples(ctx context.Context, database catalog.Querier, proposal *model.Proposal) error {
	var results []*model.Result
	if proposal.Rehearsal != nil {
		results = append(results, &proposal.Rehearsal.Result)
	}
	if proposal.Verdict != nil && proposal.Verdict.Result != nil {
		results = append(results, proposal.Verdict.Result)
	}
	var names []string
	for _, result := range results {
		for _, table := range result.Tables {
			if len(table.Samples) > 0 {
				names = append(names, table.Table)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	readableNames, err := ListReadableTables(ctx, database, proposal.Role, names)
	if err != nil {
		return err
	}
	for _, result := range results {
		for index, table := range result.Tables {
			if !slices.Contains(readableNames, table.Table) {
				result.Tables[index].Samples, result.Tables[index].Columns = nil, nil
			}
		}
	}
	return nil
}

// ListReadableTables returns those of the qualified names of which role can now read every row and column.
func ListReadableTables(ctx context.Context, database catalog.Querier, role string, names []string) (readableNames []string, err error) {
	err = database.QueryRow(ctx, `
		SELECT array_agg(name) FROM unnest((SELECT $1::text[])) name
		WHERE (
		  SELECT pgland.can_role_read_table(r.oid, c.oid)
		  FROM pg_catalog.pg_class c, pg_catalog.pg_roles r
		  WHERE c.relname = (parse_ident(name))[2]::name AND c.relnamespace = to_regnamespace(quote_ident((parse_ident(name))[1])) AND r.rolname = $2)`,
		names, role).Scan(&readableNames)
	if err != nil {
		return nil, fmt.Errorf("check the privileges on sampled tables: %w", err)
	}
	return readableNames, nil
}
