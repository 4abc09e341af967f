package store

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// removeUnreadableErrorText returns update.Refusal, or a copy without the text of an error that can quote a value which the proposal's role
// cannot read. PostgreSQL applies that role's privileges neither to a trigger's rows, nor to a SECURITY DEFINER function or a foreign key's action.
func (s *Store) removeUnreadableErrorText(ctx context.Context, proposalID string, update Update) (*model.Refusal, error) {
	refusal := update.Refusal
	if refusal == nil || refusal.CodeError == nil || refusal.Reason != model.ReasonSQLError {
		return refusal, nil
	}
	failure := refusal.CodeError
	if !failure.IsRaised && refusal.SQLState == pgerrcode.InsufficientPrivilege {
		return refusal, nil
	}
	functionOIDs, err := s.listPrivilegedFunctions(ctx, failure.Context)
	if err != nil {
		return nil, err
	}
	usedOIDs := update.getReadAccess().usedOIDs
	if failure.Scope != nil {
		usedOIDs = failure.Scope.ObjectOIDs
	}
	var table, sources string
	err = s.pool.QueryRow(ctx, `
		SELECT coalesce(pgland.find_unreadable_error_source($1, $2, $3, $4, $5), ''), coalesce(string_agg(prosrc, ' '), '') FROM pg_catalog.pg_proc WHERE oid = ANY ($3)`,
		proposalID, refusal.Table, functionOIDs, usedOIDs, failure.Scope != nil).Scan(&table, &sources)
	if err != nil {
		return nil, fmt.Errorf("find the tables that an error can quote: %w", err)
	}
	isComputed := func(text string) bool {
		return text != "" && !strings.Contains(sources, "'"+strings.ReplaceAll(text, "'", "''")+"'")
	}
	// PostgreSQL's message for a violated constraint has only names.
	hasValueInMessage := isComputed(failure.Message) && (failure.IsRaised || !pgerrcode.IsIntegrityConstraintViolation(refusal.SQLState))
	if table == "" {
		return refusal, nil
	}
	removed := *refusal
	if failure.IsRaised { // The options TABLE and SCHEMA of RAISE accept any value.
		removed.Table = ""
	}
	if !hasValueInMessage && !isComputed(failure.Detail) && !isComputed(failure.Hint) {
		return &removed, nil
	}
	removed.Message, _, _ = strings.Cut(refusal.Message, " failed: ")
	removed.Message += " failed: "
	if !hasValueInMessage {
		removed.Message += failure.Message + ": "
	}
	removed.Message += fmt.Sprintf("the details are hidden, because they can quote %s, which the proposal's role cannot read in full", table)
	removed.Hint = "The error arose in a trigger, a SECURITY DEFINER function or a foreign key's action. To see it, rehearse the file as a role that can read that table."
	return &removed, nil
}

// listPrivilegedFunctions returns the OIDs of the trigger functions and SECURITY DEFINER functions whose names occur in errorContext.
// That can have row values, so it is not sent to the database, which may log parameters.
func (s *Store) listPrivilegedFunctions(ctx context.Context, errorContext string) (oids []uint32, err error) {
	rows, _ := s.pool.Query(ctx, `
		SELECT p.oid, proname::text, lanname IN ('sql', 'plpgsql') AND strpos(nspname || proname, chr(10)) = 0
		FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace JOIN pg_catalog.pg_language l ON l.oid = prolang
		WHERE p.oid >= 16384 AND (prosecdef OR prorettype = 'pg_catalog.trigger'::pg_catalog.regtype) AND pgland.is_user_schema(nspname)`)
	var oid uint32
	var name string
	isTruncated := strings.HasSuffix(errorContext, "...")
	var hasFrameLine bool
	frameLines := selectFrameLines(errorContext)
	_, err = pgx.ForEachRow(rows, []any{&oid, &name, &hasFrameLine}, func() error {
		searched := errorContext
		if hasFrameLine {
			searched = frameLines
		}
		spellings := []string{name + "(", name + `"`, strings.ReplaceAll(name, `"`, `""`) + `"`}
		if isTruncated || slices.ContainsFunc(spellings, func(spelling string) bool { return strings.Contains(searched, spelling) }) {
			oids = append(oids, oid)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the functions in the context of an error: %w", err)
	}
	return oids, nil
}

// blockFramePattern matches the last line of the context of an error in a DO block, if the server's messages are in English.
var blockFramePattern = regexp.MustCompile(`(?:^|\n)PL/pgSQL function inline_code_block line [0-9]+ (?:at|during) [A-Za-z ]+$`)

// selectFrameLines returns the lines of errorContext that can name a running function in SQL or PL/pgSQL. The others only quote statements.
// It returns all lines unless the context is that of a DO block.
func selectFrameLines(errorContext string) string {
	if !blockFramePattern.MatchString(errorContext) {
		return errorContext
	}
	lines := slices.DeleteFunc(strings.Split(errorContext, "\n"), func(line string) bool { return !strings.Contains(line, "SQL function ") })
	return strings.Join(lines, "\n")
}
