package approval

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// maxApproverCount limits [Requirement.ApproverCount].
const maxApproverCount = 100

// deleteFormerTablesSQL makes a replaced policy cover only the tables that now have its names. It takes the table of the other kind of policy.
const deleteFormerTablesSQL = `DELETE FROM pgland.policy_table_names WHERE listed_name IS NOT NULL AND listed_name NOT IN (SELECT unnest(tables) FROM %s)`

// Group is a named set of persons, such as the owners of some tables.
type Group struct {
	Name string `json:"name" toml:"name"`
	// Members are the names of principals.
	Members []string `json:"members" toml:"members"`
}

// Requirement makes the proposals that it matches need more approvers, or one from a
// group. It takes precedence over every [Rule], and applies even if approval is off.
type Requirement struct {
	Name string `json:"name" toml:"name"`
	// Tables matches a proposal whose landing may write any of them.
	Tables []string `json:"tables" toml:"tables"`
	// MinRows is the least total of row writes to Tables that matches, with the proposal's drift limit added.
	MinRows int64 `json:"min_rows" toml:"min_rows"`
	// ApproverCount is the number of different persons who must approve. 0 means 1.
	ApproverCount int `json:"approvers" toml:"approvers"`
	// Group, unless it is empty, must include one of the approvers.
	Group string `json:"group,omitempty" toml:"group"`
}

// validateNames requires that each of items has a name of its own. kind is their section in the file.
func validateNames[Item any](kind string, items []Item, getName func(Item) string) error {
	var names []string
	for index, item := range items {
		name := getName(item)
		switch {
		case name == "":
			return fmt.Errorf("%s %d has no name", kind, index+1)
		case slices.Contains(names, name):
			return fmt.Errorf("two %ss have the name %q", kind, name)
		}
		names = append(names, name)
	}
	return nil
}

func validateRequirements(requirements []Requirement, groups []Group) error {
	for _, group := range groups {
		if len(group.Members) == 0 || slices.Contains(group.Members, "") || slices.Contains(group.Members, Wildcard) {
			return fmt.Errorf("group %q has the members %q, expected the names of one or more persons", group.Name, group.Members)
		}
	}
	for _, requirement := range requirements {
		hasGroup := slices.ContainsFunc(groups, func(group Group) bool { return group.Name == requirement.Group })
		switch {
		case len(requirement.Tables) == 0:
			return fmt.Errorf("requirement %q needs tables: [%q] matches all", requirement.Name, Wildcard)
		case requirement.MinRows < 0:
			return fmt.Errorf("requirement %q has min_rows %d, expected at least 0", requirement.Name, requirement.MinRows)
		case requirement.ApproverCount < 0 || requirement.ApproverCount > maxApproverCount:
			return fmt.Errorf("requirement %q has approvers %d, expected 1 to %d", requirement.Name, requirement.ApproverCount, maxApproverCount)
		case requirement.Group != "" && !hasGroup:
			return fmt.Errorf("requirement %q names the group %q, which has no [[group]] section", requirement.Name, requirement.Group)
		}
	}
	return nil
}

func replaceRequirements(ctx context.Context, transaction pgx.Tx, requirements []Requirement, groups []Group) error {
	batch := &pgx.Batch{}
	groupNames := []string{}
	for _, group := range groups {
		batch.Queue(`
			INSERT INTO pgland.approval_groups AS g VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET members = $2 WHERE g <> excluded`,
			group.Name, group.Members)
		groupNames = append(groupNames, group.Name)
	}
	names := []string{}
	for _, requirement := range requirements {
		tables, err := resolveTables(ctx, transaction, requirement.Tables)
		if err != nil {
			return fmt.Errorf("requirement %q: %w", requirement.Name, err)
		}
		batch.Queue(`
			INSERT INTO pgland.approval_requirements AS r VALUES ($1, $2, array_remove($2::text[], '*')::regclass[]::oid[], $3, $4, nullif($5, ''))
			ON CONFLICT (name) DO UPDATE SET tables = $2, table_oids = excluded.table_oids, min_rows = $3, approver_count = $4, group_name = excluded.group_name
			WHERE r IS DISTINCT FROM excluded`, requirement.Name, tables, requirement.MinRows, max(requirement.ApproverCount, 1), requirement.Group)
		names = append(names, requirement.Name)
	}
	batch.Queue(`DELETE FROM pgland.approval_requirements WHERE name <> ALL ($1)`, names)
	batch.Queue(fmt.Sprintf(deleteFormerTablesSQL, "pgland.landing_windows"))
	batch.Queue(`DELETE FROM pgland.approval_groups WHERE name <> ALL ($1)`, groupNames)
	return transaction.SendBatch(ctx, batch).Close()
}
