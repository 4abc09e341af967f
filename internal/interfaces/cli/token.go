package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/interfaces/report"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Create, list and revoke bearer tokens, through DATABASE_URL"}
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var request auth.TokenRequest
	command := &cobra.Command{
		Use:   "create PRINCIPAL",
		Short: "Create a token and print it, once",
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			request.Principal = arguments[0]
			err := request.Validate()
			if err == nil && request.Kind == auth.KindAgent && request.ActsFor == "" {
				return newUsageError("--kind agent needs --for PERSON: the person for whom it acts, who cannot approve its proposals")
			}
			return err
		},
		RunE: connectAndRun(func(command *cobra.Command, connection *pgx.Conn, _ []string) error {
			token, err := auth.CreateToken(command.Context(), connection, request)
			if err != nil {
				return err
			}
			return printResult(command, token, func(output io.Writer) {
				command.PrintErrf("Created token %s for %s %s with role %s. It cannot be shown again.\n", token.ID, token.Kind, token.Principal, report.Escape(token.Role))
				fmt.Fprintln(output, token.Secret)
			})
		}),
	}
	command.Flags().StringVar(&request.Role, "role", "", "database role of the principal's proposals (default: the only proposal role)")
	command.Flags().StringVar((*string)(&request.Kind), "kind", string(auth.KindPerson), "person or agent")
	command.Flags().StringVar(&request.ActsFor, "for", "", "the person for whom an agent acts, who cannot approve its proposals (required with --kind agent)")
	command.Flags().StringSliceVar(&request.Scopes, "scope", nil, "read, submit, land, cancel, approve, resolve, forget, freeze, override (default: the first seven for a person, the first four for an agent)")
	command.Flags().BoolVar(&request.AllowsOIDC, "oidc", false, "also let PRINCIPAL, an email address, sign in to the web page through OIDC")
	command.Flags().Var((*duration.Duration)(&request.Lifetime), "expires-in", "lifetime of the token, such as 30d; 0s means no expiry")
	return command
}

func newTokenListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the tokens, without their secrets",
		RunE: connectAndRun(func(command *cobra.Command, connection *pgx.Conn, _ []string) error {
			tokens, err := auth.ListTokens(command.Context(), connection)
			if err != nil {
				return err
			}
			return printResult(command, map[string][]auth.Token{"tokens": tokens}, func(output io.Writer) { writeTokens(output, tokens...) })
		}),
	}
}

func newTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token on all servers",
		RunE: connectAndRun(func(command *cobra.Command, connection *pgx.Conn, arguments []string) error {
			token, err := auth.RevokeToken(command.Context(), connection, arguments[0])
			if err != nil {
				return err
			}
			return printResult(command, token, func(output io.Writer) { writeTokens(output, *token) })
		}),
	}
}

func writeTokens(output io.Writer, tokens ...auth.Token) {
	formatOptionalTime := func(moment *time.Time) string {
		if moment == nil {
			return "-"
		}
		return report.FormatTime(*moment)
	}
	rows := [][]string{{"ID", "PRINCIPAL", "KIND", "ACTS FOR", "ROLE", "SCOPES", "OIDC", "CREATED", "EXPIRES", "REVOKED"}}
	for _, token := range tokens {
		rows = append(rows, []string{
			token.ID, token.Principal, string(token.Kind), cmp.Or(token.ActsFor, "-"), token.Role, strings.Join(token.Scopes, ","), strconv.FormatBool(token.AllowsOIDC),
			report.FormatTime(token.CreatedAt), formatOptionalTime(token.ExpiresAt), formatOptionalTime(token.RevokedAt),
		})
	}
	report.WriteTable(output, "", rows)
}
