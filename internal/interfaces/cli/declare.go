package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/interfaces/report"
)

func newDeclareCommand() *cobra.Command {
	var kind declaration.Kind
	command := &cobra.Command{
		Use:   "declare [KIND] [OBJECT]",
		Short: "Add, remove and list declarations about database objects, through DATABASE_URL",
		Long:  describeDeclarationKinds(),
	}
	isRemoval := command.Flags().Bool("remove", false, "remove the declaration")
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		if len(arguments) == 0 && !*isRemoval {
			return nil
		}
		if len(arguments) != 2 {
			return newUsageError("expected the arguments KIND and OBJECT, got %q", arguments)
		}
		kind, err = declaration.ParseKind(arguments[0])
		if err != nil {
			return newUsageError("%v", err)
		}
		return nil
	}
	command.RunE = connectAndRun(func(command *cobra.Command, connection *pgx.Conn, arguments []string) (err error) {
		switch {
		case *isRemoval:
			err = declaration.Remove(command.Context(), connection, kind, arguments[1])
		case len(arguments) > 0:
			err = declaration.Add(command.Context(), connection, kind, arguments[1])
		}
		if err != nil {
			return err
		}
		return printDeclarations(command, connection)
	})
	return command
}

func describeDeclarationKinds() string {
	var description strings.Builder
	description.WriteString("Declare a property of a database object that pgland cannot verify. Without arguments, list the declarations.\n\n")
	rows := [][]string{{"KIND", "OBJECT", "MEANING"}}
	for _, kind := range declaration.Kinds {
		rows = append(rows, []string{kind.Name, string(kind.ObjectType), kind.Description})
	}
	report.WriteTable(&description, "  ", rows)
	return description.String()
}

func printDeclarations(command *cobra.Command, connection *pgx.Conn) error {
	declarations, err := declaration.List(command.Context(), connection)
	if err != nil {
		return err
	}
	return printResult(command, map[string][]declaration.Declaration{"declarations": declarations}, func(output io.Writer) {
		if len(declarations) == 0 {
			fmt.Fprintln(output, "There are no declarations.")
			return
		}
		rows := [][]string{{"KIND", "OBJECT", "STATE", "DECLARED BY", "DECLARED AT"}}
		for _, entry := range declarations {
			state := "in effect"
			if entry.IsExpired {
				state = "expired"
			}
			rows = append(rows, []string{entry.Kind, entry.Object, state, entry.DeclaredBy, entry.DeclaredAt.Format(time.RFC3339)})
		}
		report.WriteTable(output, "", rows)
	})
}
