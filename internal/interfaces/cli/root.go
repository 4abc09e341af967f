// Package cli implements the pgland command.
//
// Every command follows the same conventions. Results go to standard output and
// progress goes to standard error. With --json, standard output holds exactly
// one JSON object, also when the command fails. A command's RunE returns its
// error unprinted, and [Execute] reports it and chooses the exit code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/version"
	"github.com/pgland/pgland/model"
)

const rootDescription = `pgland rehearses a data change on a branch of a PostgreSQL database, then lands it
on the primary in one transaction.

Environment:
  PGLAND_URL       server URL, or several separated by commas
  PGLAND_TOKEN     bearer token
  PGLAND_CA_FILE   certificate authority of the servers (default: the system's)
  DATABASE_URL     administrator's connection, for init, doctor, uninstall, token, policy and branch-host drain

Exit codes: 0 success, 1 error or unknown outcome, 2 usage or invalid file, 3 refused.`

// Main runs the command line of this process and returns its exit code. The
// first SIGINT or SIGTERM cancels the command's context, and a second one
// terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Execute runs one command line and returns its exit code.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	output := &trackingWriter{destination: stdout}
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // cobra reads os.Args if given nil.
	root.SetIn(stdin)
	root.SetOut(output)
	root.SetErr(stderr)
	hasStarted := false
	prepareCommands(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		err = output.err
	} else if !hasStarted {
		err = &model.Problem{Code: errorUsage, Detail: err.Error(), Hint: fmt.Sprintf("See `%s --help`.", command.CommandPath())}
	}
	switch {
	case err == nil:
		return exitSuccess
	case errors.Is(err, errRefused):
		return exitRefused
	}
	failure := describeError(err)
	writeErrorText(stderr, failure)
	// Flags are not parsed after a usage error, so the arguments are searched too.
	if (isJSONOutput(command) || slices.Contains(arguments, "--json")) && !output.hasWritten {
		_ = writeJSON(stdout, map[string]*client.Error{"error": failure}) // The error is on stderr as well.
	}
	return getExitCode(failure.Code)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "pgland",
		Long:          rootDescription,
		Version:       version.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print the result or the error as one JSON object")
	addCommands(root)
	return root
}

// prepareCommands makes every command in the tree set hasStarted when it runs, so
// that any earlier error is known to be a usage error. It also makes a missing
// or unknown subcommand an error; cobra would print the help and succeed.
func prepareCommands(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.Args = cobra.MatchAll(checkArgumentCount, checkEmptyFlags)
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	} else if command.Run == nil {
		command.RunE = rejectMissingSubcommand
	}
	for _, child := range command.Commands() {
		prepareCommands(child, hasStarted)
	}
}

// checkArgumentCount compares arguments with the parameters in the command's Use
// line, in which brackets mark an optional one and flags come last.
func checkArgumentCount(command *cobra.Command, arguments []string) error {
	use, _, _ := strings.Cut(command.Use, " --")
	parameters := strings.Fields(use)[1:]
	if len(arguments) > len(parameters) {
		return fmt.Errorf("unexpected argument %.80q: expected `%s`", arguments[len(parameters)], command.UseLine())
	}
	if missing := parameters[len(arguments):]; len(missing) > 0 && !strings.HasPrefix(missing[0], "[") {
		return fmt.Errorf("the argument %s is missing: expected `%s`", missing[0], command.UseLine())
	}
	return nil
}

// nonEmptyFlags describes the expected value of each flag whose default must not replace an empty value, as that of an unset shell variable.
var nonEmptyFlags = map[string]string{
	"after":           "the ID of a proposal",
	"approval":        "required or off",
	"change":          "1 to 200 characters",
	"idempotency-key": "1 to 200 characters",
	"review-hash":     "the hash of the reviewed proposal",
	"rules":           "the path of a TOML file",
	"scope":           "at least one scope",
	"windows":         "the path of a TOML file",
}

func checkEmptyFlags(command *cobra.Command, _ []string) error {
	for _, name := range slices.Sorted(maps.Keys(nonEmptyFlags)) {
		if !command.Flags().Changed(name) {
			continue
		}
		value := command.Flags().Lookup(name).Value
		if value.String() == "" || value.Type() == "stringSlice" && value.String() == "[]" {
			return fmt.Errorf("--%s is empty, expected %s", name, nonEmptyFlags[name])
		}
	}
	return nil
}

func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("unknown command %q for %q", arguments[0], command.CommandPath())
	}
	command.PrintErrln(command.UsageString())
	return errors.New("a command is required")
}

// trackingWriter records whether anything was written, and the first error.
type trackingWriter struct {
	destination io.Writer
	hasWritten  bool
	err         error
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	count, err := w.destination.Write(data)
	if w.err == nil {
		w.err = err
	}
	return count, err
}
