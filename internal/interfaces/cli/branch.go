package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const branchCreateDescription = `Open a recorded branch and print its connection string.

  psql "$(pgland branch create fix-fees)"
  pgland branch propose fix-fees --output fix-fees.sql

The branch is a private copy of the database. Nothing done on it reaches the primary.
If you have an open branch with this NAME, its connection string is printed again.`

const branchProposeDescription = `Write what has been committed on a branch as a proposal file, to edit and submit.

Each result that a client saw becomes an assertion, so the proposal is refused with
stale_read if that result has changed by the time of the landing.
The file is first run at the branch point, and must reproduce the session there.
NAME can be left out if you have only one branch.`

func newBranchCommand() *cobra.Command {
	command := &cobra.Command{Use: "branch", Short: "Work on a recorded branch with any PostgreSQL client, and propose the result"}
	command.AddCommand(newBranchCreateCommand(), newBranchListCommand(), newBranchProposeCommand(), newBranchDropCommand())
	return command
}

func newBranchCreateCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use: "create [NAME]", Short: "Open a recorded branch and print its connection string", Long: branchCreateDescription,
	}, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		branch, err := api.CreateBranch(command.Context(), strings.Join(arguments, ""), func(status string) { command.PrintErrln(report.Escape(status)) })
		if err != nil {
			return err
		}
		return printResult(command, branch, func(output io.Writer) {
			command.PrintErrf("Branch %s is open. When you have finished: pgland branch propose %[1]s\n", branch.Name)
			fmt.Fprintln(output, branch.URL)
		})
	})
}

func newBranchListCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use: "list", Short: "List your recorded branches, newest first",
	}, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListBranches(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, list, func(output io.Writer) {
			rows := [][]string{{"NAME", "STATE", "STATEMENTS", "CREATED", "DETAIL"}}
			for _, branch := range list.Branches {
				rows = append(rows, []string{branch.Name, string(branch.State), strconv.Itoa(branch.StatementCount), report.FormatTime(branch.CreatedAt), branch.Detail})
			}
			report.WriteTable(output, "", rows)
		})
	})
}

func newBranchProposeCommand() *cobra.Command {
	command := &cobra.Command{Use: "propose [NAME]", Short: "Write a branch's record as a proposal file", Long: branchProposeDescription}
	var options model.DraftOptions
	path := command.Flags().StringP("output", "o", "-", "the file to create; - is standard output")
	command.Flags().StringVar(&options.Title, "title", "", "the proposal's title")
	command.Flags().IntSliceVar(&options.Omit, "omit", nil, "leave out the statements with these numbers")
	command.Flags().IntSliceVar(&options.Literal, "literal", nil, "the statements with these numbers are correct as written, although a value differs in the landing")
	command.Flags().StringSliceVar(&options.Unasserted, "unasserted", nil, "do not assert this `TABLE.COLUMN`, or the response of the statement with this number, because no write depends on it")
	command.Flags().StringSliceVar(&options.Unordered, "unordered", nil, "let a reserved key of this `TABLE.COLUMN` land after higher ones, because no consumer polls by that key")
	return setClientFunc(command, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			list, err := api.ListBranches(command.Context())
			if err != nil {
				return err
			} else if len(list.Branches) != 1 {
				return newUsageError("NAME is required, because you have %d branches", len(list.Branches))
			}
			arguments = []string{list.Branches[0].Name}
		}
		draft, err := api.GetDraft(command.Context(), arguments[0], options)
		if err != nil {
			return err
		}
		if len(draft.Problems) > 0 {
			return describeRecordProblems(draft.Problems)
		}
		if *path == "-" {
			return printResult(command, draft, func(output io.Writer) { fmt.Fprint(output, draft.Source) })
		}
		if err := createFile(*path, draft.Source); err != nil {
			return err
		}
		return printResult(command, draft, func(output io.Writer) {
			fmt.Fprintf(output, "Wrote %s. Add checks and effects, then: pgland submit %[1]s\n", report.Escape(*path))
		})
	})
}

// createFile never replaces a file, which may hold the author's edits.
func createFile(path, content string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return newUsageError("%s exists: remove it, or choose another --output", path)
	} else if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Close())
}

func describeRecordProblems(problems []model.RecordProblem) error {
	failure := &model.Problem{Code: model.ErrorInvalidFile, Detail: "the record cannot be replayed faithfully"}
	for _, problem := range problems {
		if problem.Statement == 0 {
			failure.Detail += "\n" + problem.Cause
			continue
		}
		failure.Detail += fmt.Sprintf("\nstatement %d: %s\n  %s", problem.Statement, problem.Cause, strings.Join(strings.Fields(problem.SQL), " "))
		failure.Hint = "Add --omit NUMBER if no written value depends on that statement, or repeat the work on a new branch."
	}
	return failure
}

func newBranchDropCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use: "drop NAME", Short: "Delete a branch and its record",
	}, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		dropped, err := api.DropBranch(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, dropped, func(output io.Writer) {
			if dropped.Existed {
				fmt.Fprintf(output, "Dropped branch %s.\n", dropped.Name)
			} else {
				fmt.Fprintf(output, "There is no branch %s.\n", dropped.Name)
			}
		})
	})
}
