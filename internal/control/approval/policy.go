// Package approval reads and changes the approval policy: whether proposals need
// an approval, the rules that grant one automatically, the requirements for more, and the landing windows.
//
// The policy is in the database and only an administrator can change it, so all
// servers apply the same one. The database also evaluates and enforces it;
// functions/50_approval.sql in package install states the invariants.
package approval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

// Wildcard matches every value in a list of a [Rule].
const Wildcard = "*"

// Policy decides which proposals need a person's approval.
type Policy struct {
	IsRequired bool `json:"approval_required"`
	RuleSet
	Windows []model.Window `json:"windows"`
}

// RuleSet is the content of a rules file.
type RuleSet struct {
	Rules        []Rule        `json:"rules" toml:"rule"`
	Requirements []Requirement `json:"requirements" toml:"requirement"`
	Groups       []Group       `json:"groups" toml:"group"`
}

// Rule approves the proposals that satisfy all of its fields.
type Rule struct {
	// Name appears on approved proposals and in the audit trail.
	Name string `json:"name" toml:"name"`
	// Principals are the submitters to which the rule applies.
	Principals []string `json:"principals" toml:"principals"`
	// Tables must include every table that the proposal writes, also through
	// triggers and cascades.
	Tables []string `json:"tables" toml:"tables"`
	// Destinations must include the destination of every effect.
	Destinations []string `json:"destinations" toml:"destinations"`
	// MaxRows limits the total of row writes, and separately that of effects,
	// each with the proposal's drift limit added.
	MaxRows int64 `json:"max_rows" toml:"max_rows"`
}

// Change is an update of the policy. A nil field keeps its value.
type Change struct {
	IsRequired *bool
	// Rules replaces all current rules, requirements and groups.
	Rules *RuleSet
	// Windows replaces all landing windows.
	Windows *[]model.Window
}

// Validate reports an invalid rule, requirement, group or window.
func (c Change) Validate() error {
	set := cmp.Or(c.Rules, &RuleSet{})
	return cmp.Or(
		validateWindows(*cmp.Or(c.Windows, &[]model.Window{})),
		validateNames("rule", set.Rules, func(rule Rule) string { return rule.Name }),
		validateNames("requirement", set.Requirements, func(requirement Requirement) string { return requirement.Name }),
		validateNames("group", set.Groups, func(group Group) string { return group.Name }),
		validateRules(set.Rules),
		validateRequirements(set.Requirements, set.Groups))
}

func validateRules(rules []Rule) error {
	for _, rule := range rules {
		switch {
		case len(rule.Principals) == 0 || len(rule.Tables) == 0:
			return fmt.Errorf("rule %q needs both principals and tables: [%q] matches all", rule.Name, Wildcard)
		case rule.MaxRows < 1:
			return fmt.Errorf("rule %q has max_rows %d, expected at least 1", rule.Name, rule.MaxRows)
		}
	}
	return nil
}

// GetPolicy returns the current policy.
func GetPolicy(ctx context.Context, connection *pgx.Conn) (policy Policy, err error) {
	err = connection.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM pgland.approval_policy WHERE NOT is_required),
		       (SELECT coalesce(jsonb_agg(r ORDER BY name), '[]') FROM pgland.approval_rules r),
		       (SELECT coalesce(jsonb_agg(r ORDER BY name), '[]')
		        FROM (SELECT name, tables, min_rows, approver_count AS approvers, group_name AS "group" FROM pgland.approval_requirements) r),
		       (SELECT coalesce(jsonb_agg(g ORDER BY name), '[]') FROM pgland.approval_groups g), (`+store.WindowsQuery+`)`,
	).Scan(&policy.IsRequired, &policy.Rules, &policy.Requirements, &policy.Groups, &policy.Windows)
	if err != nil {
		return Policy{}, fmt.Errorf("read the approval policy: %w", err)
	}
	return policy, nil
}

// SetPolicy applies change atomically through an administrator's connection, and
// starts the requested landings that no longer need a person's approval.
func SetPolicy(ctx context.Context, connection *pgx.Conn, change Change) error {
	if err := change.Validate(); err != nil {
		return err
	}
	err := pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(transaction pgx.Tx) error {
		// Concurrent changes would otherwise merge their rules. A lock on a table would wait
		// for a member of the schema dump role, which can lock tables but no row.
		if _, err := transaction.Exec(ctx, `SELECT FROM pgland.settings FOR NO KEY UPDATE`); err != nil {
			return err
		}
		if change.Rules != nil {
			if err := replaceRules(ctx, transaction, change.Rules.Rules); err != nil {
				return err
			}
			if err := replaceRequirements(ctx, transaction, change.Rules.Requirements, change.Rules.Groups); err != nil {
				return err
			}
		}
		if change.Windows != nil {
			if err := replaceWindows(ctx, transaction, *change.Windows); err != nil {
				return err
			}
		}
		if _, err := transaction.Exec(ctx, `SELECT pgland.record_policy_table_names()`); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, `
			INSERT INTO pgland.approval_policy AS p (is_required) SELECT $1 WHERE $1::boolean IS NOT NULL
			ON CONFLICT (is_singleton) DO UPDATE SET is_required = $1 WHERE p.is_required <> $1`, change.IsRequired)
		return err
	})
	if err != nil {
		return fmt.Errorf("change the approval policy: %w", err)
	}
	if err := store.ApplyPolicy(ctx, connection); err != nil {
		return fmt.Errorf("the policy is changed, but waiting proposals were not updated, so repeat the command: %w", err)
	}
	return nil
}

func replaceRules(ctx context.Context, transaction pgx.Tx, rules []Rule) error {
	names := []string{}
	for _, rule := range rules {
		tables, err := resolveTables(ctx, transaction, rule.Tables)
		if err != nil {
			return fmt.Errorf("rule %q: %w", rule.Name, err)
		}
		_, err = transaction.Exec(ctx, `
			INSERT INTO pgland.approval_rules AS r VALUES ($1, $2, $3, coalesce($4::text[], '{}'), $5)
			ON CONFLICT (name) DO UPDATE SET principals = $2, tables = $3, destinations = excluded.destinations, max_rows = $5
			WHERE r <> excluded`, rule.Name, rule.Principals, tables, rule.Destinations, rule.MaxRows)
		if err != nil {
			return err
		}
		names = append(names, rule.Name)
	}
	_, err := transaction.Exec(ctx, `DELETE FROM pgland.approval_rules WHERE name <> ALL ($1)`, names)
	return err
}

func resolveTables(ctx context.Context, transaction pgx.Tx, tables []string) (qualifiedNames []string, err error) {
	for _, table := range tables {
		name, err := resolveTable(ctx, transaction, table)
		if err != nil {
			return nil, fmt.Errorf("table %q: %w", table, err)
		}
		qualifiedNames = append(qualifiedNames, name)
	}
	return qualifiedNames, nil
}

// resolveTable returns the name under which reports count the writes to a table.
func resolveTable(ctx context.Context, transaction pgx.Tx, table string) (qualifiedName string, err error) {
	if table == Wildcard {
		return table, nil
	}
	// The session's search_path has only the system's schemas.
	var names []string
	err = transaction.QueryRow(ctx, `
		SELECT array_agg(pgland.format_table_name(nspname, relname) ORDER BY nspname)
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE parse_ident($1)::name[] IN (ARRAY[relname], ARRAY[nspname, relname])
		  AND relkind IN ('r', 'p') AND NOT relispartition AND pgland.is_user_schema(nspname)`, table).Scan(&names)
	switch {
	case err != nil:
		return "", err
	case len(names) == 0:
		return "", errors.New("it does not exist, or is a view or a partition")
	case len(names) > 1:
		return "", fmt.Errorf("several schemas have it: write %s", strings.Join(names, " or "))
	}
	return names[0], nil
}
