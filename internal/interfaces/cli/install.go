package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/databaseurl"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/interfaces/report"
)

const initDescription = `Install or upgrade pgland in DATABASE_URL, and enrol its tables.

New tables are enrolled automatically. init is idempotent, and keeps the roles, the
cluster size and the password unless they are given.

The password of pgland's logins is read from PGLAND_DATABASE_PASSWORD. Without it,
the first installation generates one and prints it.

Each proposal needs another person's approval until "pgland policy set" changes that.`

func newInitCommand() *cobra.Command {
	var options install.Options
	command := &cobra.Command{
		Use:   "init",
		Short: "Install pgland into DATABASE_URL and enrol its tables",
		Long:  initDescription,
		RunE: func(command *cobra.Command, _ []string) error {
			url, err := getDatabaseURL()
			if err != nil {
				return err
			}
			if command.Flags().Changed("cluster-size") && options.ClusterSize < 1 {
				return newUsageError("--cluster-size is %d, expected at least 1", options.ClusterSize)
			}
			options.Password = os.Getenv(databaseurl.PasswordVariable)
			summary, err := install.Install(command.Context(), url, options)
			if err != nil {
				// The logins can exist although enrolment failed, and no later run knows their password.
				writeGeneratedPassword(command.ErrOrStderr(), summary)
				return err
			}
			return printResult(command, summary, func(output io.Writer) { writeInstallSummary(output, summary) })
		},
	}
	command.Flags().StringArrayVar(&options.Roles, "role", nil, "existing database role as which proposals may run (repeatable)")
	command.Flags().IntVar(&options.ClusterSize, "cluster-size", 0, "number of database nodes, which defines the majority (default: the primary and its connected standbys)")
	command.Flags().BoolVar(&options.AllowsAllTablesPublication, "allow-all-tables-publication", false, "install although a publication FOR ALL TABLES will include pgland's tables")
	command.Flags().BoolVar(&options.IsRestored, "restored", false, "treat the database as restored: cancel open proposals and mark pending effects in_doubt")
	return command
}

func writeInstallSummary(output io.Writer, summary install.Summary) {
	fmt.Fprintln(output, "pgland is installed.")
	report.WriteTable(output, "  ", [][]string{
		{"Schema version", fmt.Sprintf("%d (migrations applied now: %d)", summary.SchemaVersion, summary.AppliedMigrations)},
		{"Enrolled tables", fmt.Sprintf("%d (enrolled now: %d)", summary.TableCount, summary.NewTableCount)},
		{"Proposal roles", strings.Join(summary.Roles, ", ")},
		{"Cluster size", strconv.Itoa(summary.ClusterSize)},
	})
	writeGeneratedPassword(output, summary)
	if adoption := summary.Adoption; adoption != nil {
		fmt.Fprintf(output, "The database is not the original: %s.\nOpen proposals cancelled: %d. Undelivered effects now in_doubt: %d.\n"+
			"Revoke again any token that was revoked after the backup.\n", adoption.Cause, adoption.CancelledProposalCount, adoption.InDoubtEffectCount)
	}
	if len(summary.Roles) == 0 {
		fmt.Fprintln(output, "No proposal can run until you add a role with `pgland init --role ROLE`.")
	}
}

func writeGeneratedPassword(output io.Writer, summary install.Summary) {
	if summary.GeneratedPassword != "" {
		fmt.Fprintf(output, "Servers and branch hosts log in as %s with this password, which cannot be shown again:\n  %s=%s\n",
			install.ServiceRole, databaseurl.PasswordVariable, summary.GeneratedPassword)
	}
}

func newUninstallCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "uninstall",
		Short: "Remove every pgland object from DATABASE_URL, including the history of proposals",
		RunE: func(command *cobra.Command, _ []string) error {
			url, err := getDatabaseURL()
			if err != nil {
				return err
			}
			if err := install.Uninstall(command.Context(), url, isForced); err != nil {
				return err
			}
			return printResult(command, map[string]bool{"installed": false}, func(output io.Writer) {
				fmt.Fprintln(output, "pgland is uninstalled.")
			})
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "uninstall although servers are running or effects are undelivered")
	return command
}
