package execution

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// loopCodeQuery returns the application's functions and relations that have one of the names $1 in lower case, or that implement
// such an operator. It has their code, and the name of a volatile function that can read a table.
const loopCodeQuery = `
	SELECT pgland.escape_text(CASE WHEN provolatile = 'v' THEN proname::text ELSE '' END), pgland.escape_text(coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), prosrc))
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang
	WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND pronamespace IN (SELECT oid FROM pg_catalog.pg_namespace WHERE pgland.is_user_schema(nspname))
	  AND prorettype <> 'pg_catalog.trigger'::pg_catalog.regtype
	  AND (pg_catalog.lower(proname) = ANY ($1::text[]) OR p.oid IN (SELECT oprcode FROM pg_catalog.pg_operator WHERE oprname = ANY ($1::text[])))
	UNION ALL
	SELECT '', pgland.escape_text(code) FROM pg_catalog.pg_class c, LATERAL (
	  SELECT pg_catalog.pg_get_viewdef(c.oid) WHERE relkind = 'v'
	  UNION ALL SELECT pg_catalog.pg_get_expr(polqual, polrelid) FROM pg_catalog.pg_policy WHERE polrelid = c.oid AND polname <> 'pgland_runner') definitions (code)
	WHERE c.oid >= 16384 AND pg_catalog.lower(relname) = ANY ($1::text[]) AND code IS NOT NULL`

// verifyCommittingLoops returns a *model.Refusal if the query of a loop with a COMMIT can call a volatile function of the application,
// or locks rows that the loop can write before it fetches them.
func (p *Program) verifyCommittingLoops(ctx context.Context, connection *pgx.Conn, executed *footprint.Footprint) error {
	for _, loop := range p.File.CommittingLoops {
		query, err := p.describeLoopQuery(ctx, connection, loop.Words)
		if err != nil {
			return fmt.Errorf("read the code that the loop of line %d can invoke: %w", loop.Line, err)
		}
		if name := query.volatileName; name != "" {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: loop.Line,
				Message: fmt.Sprintf("COMMIT would read the remaining rows of the loop's query, but the whole proposal is one transaction, in which the volatile function %s would see the loop's writes", name),
				Hint:    "Declare the function STABLE, or first store the query's rows in a temporary table.",
			}
		}
		isNamed := func(name string) bool { return slices.Contains(query.words, name) }
		if query.hasLockingClause && (executed.IsOpaque || slices.ContainsFunc(executed.TablesWrittenAhead, isNamed)) {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: loop.Line,
				Message: "COMMIT would read the remaining rows of the loop's query, but the whole proposal is one transaction, in which its locking clause would skip a row that the loop has written before it fetches it",
				Hint:    "Delete FOR UPDATE or FOR SHARE from the loop's query, because a proposal has the result that it would have alone. Or select from one table, and write only the current row by its key.",
			}
		}
	}
	return nil
}

// loopQuery describes the query of a loop, with the code that it can invoke.
type loopQuery struct {
	// volatileName is empty, or that of a volatile function. The other fields are then incomplete.
	volatileName     string
	hasLockingClause bool
	words            []string
}

// describeLoopQuery follows words through functions, views and policies, also the file's temporary ones.
func (p *Program) describeLoopQuery(ctx context.Context, connection *pgx.Conn, words []string) (loopQuery, error) {
	isLocking := hasLockingClause(words)
	for visitedCount := 0; visitedCount < len(words); {
		visitedCount = len(words)
		rows, _ := connection.Query(ctx, loopCodeQuery, words)
		codes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[invokedCode])
		if err != nil {
			return loopQuery{}, err
		}
		for _, definition := range p.File.ListTemporaryCode() {
			if slices.Contains(words, strings.ToLower(definition.Name)) {
				code := invokedCode{Text: definition.SQL}
				if definition.IsVolatile {
					code.Owner = definition.Name
				}
				codes = append(codes, code)
			}
		}
		for _, code := range codes {
			if code.Owner != "" {
				return loopQuery{volatileName: code.Owner}, nil
			}
			codeWords := proposal.ListCodeWords(code.Text).ListWords()
			isLocking = isLocking || hasLockingClause(codeWords)
			for _, word := range codeWords {
				if !slices.Contains(words, word) {
					words = append(slices.Clip(words), word)
				}
			}
		}
	}
	return loopQuery{hasLockingClause: isLocking, words: words}, nil
}

// hasLockingClause reports whether words has FOR UPDATE, FOR NO KEY UPDATE, FOR SHARE or FOR KEY SHARE.
func hasLockingClause(words []string) bool {
	for index := 1; index < len(words); index++ {
		if (words[index] == "update" || words[index] == "share") && (words[index-1] == "for" || words[index-1] == "key") {
			return true
		}
	}
	return false
}
