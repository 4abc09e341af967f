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
)

const policySetDescription = `Change the approval policy. It applies at once to every proposal that has not started to land.

The file of --rules replaces all rules. It has one section per rule, and "*" matches everything:

  [[rule]]
  name = "small-refunds"
  principals = ["refund-bot"]
  tables = ["public.accounts", "public.ledger"]
  destinations = ["webhook"]
  max_rows = 20`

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
	rulesPath := command.Flags().String("rules", "", "TOML file of the rules that approve automatically")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		change, err = buildPolicyChange(*mode, *rulesPath)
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

func buildPolicyChange(mode, rulesPath string) (change approval.Change, err error) {
	switch {
	case mode == "required" || mode == "off":
		change.IsRequired = new(mode == "required")
	case mode != "":
		return change, newUsageError("--approval is %q, expected required or off", mode)
	case rulesPath == "":
		return change, newUsageError("expected --approval or --rules")
	}
	if rulesPath != "" {
		var file struct {
			Rules []approval.Rule `toml:"rule"`
		}
		if err := tomlfile.Load(rulesPath, &file); err != nil {
			return change, err
		}
		change.Rules = &file.Rules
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
		case !policy.IsRequired:
			fmt.Fprintln(output, "Approval is off: every proposal can land without one.")
		case len(policy.Rules) == 0:
			fmt.Fprintln(output, "Approval is required for every proposal.")
		default:
			fmt.Fprintln(output, "Approval is required, unless one of these rules covers the proposal.")
		}
		if len(policy.Rules) == 0 {
			return
		}
		rows := [][]string{{"RULE", "PRINCIPALS", "TABLES", "DESTINATIONS", "MAX ROWS"}}
		for _, rule := range policy.Rules {
			rows = append(rows, []string{
				rule.Name, strings.Join(rule.Principals, ", "), strings.Join(rule.Tables, ", "),
				cmp.Or(strings.Join(rule.Destinations, ", "), "-"), strconv.FormatInt(rule.MaxRows, 10),
			})
		}
		report.WriteTable(output, "", rows)
	})
}
