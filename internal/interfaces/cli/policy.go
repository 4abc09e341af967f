package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const policySetDescription = `Change the approval policy and the landing windows. A change applies at once.

The file of --rules replaces all rules, requirements and groups. A rule approves automatically,
and a requirement asks for more approvers or for one from a group. "*" matches everything:

  [[rule]]
  name = "small-refunds"
  principals = ["refund-bot"]
  tables = ["public.accounts", "public.ledger"]
  destinations = ["webhook"]
  max_rows = 20

  [[requirement]]
  name = "large-ledger-changes"
  tables = ["public.ledger"]
  min_rows = 100
  approvers = 2
  group = "ledger-owners"

  [[group]]
  name = "ledger-owners"
  members = ["grace@example.com", "lin@example.com"]

The file of --windows replaces all landing windows:

  [[window]]
  name = "weeknights"
  tables = ["public.ledger"]
  days = ["mon", "tue", "wed", "thu"]
  start = "22:00"
  end = "04:00"
  time_zone = "Europe/Berlin"`

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show and change the approval policy, through DATABASE_URL"}
	command.AddCommand(newPolicySetCommand(), &cobra.Command{
		Use: "show", Short: "Print the approval policy", RunE: connectAndRun(printPolicy),
	})
	return command
}

func newPolicySetCommand() *cobra.Command {
	var change approval.Change
	command := &cobra.Command{Use: "set", Short: "Change the approval policy", Long: policySetDescription}
	mode := command.Flags().String("approval", "", "required or off")
	rulesPath := command.Flags().String("rules", "", "TOML file of the rules, requirements and groups")
	windowsPath := command.Flags().String("windows", "", "TOML file of the landing windows")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		change, err = buildPolicyChange(*mode, *rulesPath, *windowsPath)
		return err
	}
	command.RunE = connectAndRun(func(command *cobra.Command, connection *pgx.Conn, arguments []string) error {
		if err := approval.SetPolicy(command.Context(), connection, change); err != nil {
			return err
		}
		return printPolicy(command, connection, arguments)
	})
	return command
}

func buildPolicyChange(mode, rulesPath, windowsPath string) (change approval.Change, err error) {
	switch {
	case mode == "required" || mode == "off":
		change.IsRequired = new(mode == "required")
	case mode != "":
		return change, newUsageError("--approval is %q, expected required or off", mode)
	case rulesPath == "" && windowsPath == "":
		return change, newUsageError("expected --approval, --rules or --windows")
	}
	if rulesPath != "" {
		change.Rules = &approval.RuleSet{}
		if err := tomlfile.Load(rulesPath, change.Rules); err != nil {
			return change, err
		}
	}
	if windowsPath != "" {
		var file struct {
			Windows []model.Window `toml:"window"`
		}
		if err := tomlfile.Load(windowsPath, &file); err != nil {
			return change, err
		}
		change.Windows = &file.Windows
	}
	return change, change.Validate()
}

func printPolicy(command *cobra.Command, connection *pgx.Conn, _ []string) error {
	policy, err := approval.GetPolicy(command.Context(), connection)
	if err != nil {
		return err
	}
	return printResult(command, policy, func(output io.Writer) {
		switch {
		case !policy.IsRequired && len(policy.Requirements) > 0:
			fmt.Fprintln(output, "Approval is off, except for the proposals that a requirement matches.")
		case !policy.IsRequired:
			fmt.Fprintln(output, "Approval is off: every proposal can land without one.")
		case len(policy.Rules) == 0:
			fmt.Fprintln(output, "Approval is required for every proposal.")
		default:
			fmt.Fprintln(output, "Approval is required, unless one of these rules covers the proposal.")
		}
		writeRuleSet(output, policy.RuleSet)
		report.WriteWindows(output, policy.Windows)
	})
}

func writeRuleSet(output io.Writer, set approval.RuleSet) {
	report.WriteSection(output, []string{"RULE", "PRINCIPALS", "TABLES", "DESTINATIONS", "MAX ROWS"}, set.Rules, func(rule approval.Rule) []string {
		return []string{
			rule.Name, strings.Join(rule.Principals, ", "), strings.Join(rule.Tables, ", "),
			cmp.Or(strings.Join(rule.Destinations, ", "), "-"), strconv.FormatInt(rule.MaxRows, 10),
		}
	})
	report.WriteSection(output, []string{"REQUIREMENT", "TABLES", "MIN ROWS", "APPROVERS", "GROUP"}, set.Requirements, func(requirement approval.Requirement) []string {
		return []string{
			requirement.Name, strings.Join(requirement.Tables, ", "), strconv.FormatInt(requirement.MinRows, 10),
			strconv.Itoa(requirement.ApproverCount), cmp.Or(requirement.Group, "-"),
		}
	})
	report.WriteSection(output, []string{"GROUP", "MEMBERS"}, set.Groups, func(group approval.Group) []string {
		return []string{group.Name, strings.Join(group.Members, ", ")}
	})
}
