package proposal

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// proceduralKeywords begin statements of PL/pgSQL that would mean something else in SQL.
var proceduralKeywords = []string{"begin", "end", "execute"}

// validateUnparsedBody validates each SQL statement that the tokens of body show. The PL/pgSQL
// parser has no catalog, so it fails for valid bodies too, such as one that assigns to a field of a %ROWTYPE variable.
func (v *validator) validateUnparsedBody(body string, line int, context validationContext) error {
	code := []byte(body)
	tokens, _ := syntax.Scan(body) // The rehearsal reports an error.
	isStart := findStatementStarts(code, tokens)
	end, validatedEnd := 0, 0
	for index, token := range tokens {
		keyword := getTokenText(code, token)
		if index < validatedEnd || !isStart[index] || slices.Contains(proceduralKeywords, keyword) {
			continue
		}
		for end < index || end < len(tokens) && tokens[end].Token != pg.Token_ASCII_59 {
			end++
		}
		if end == len(tokens) || token.KeywordKind == pg.KeywordKind_NO_KEYWORD && keyword != "perform" {
			continue
		}
		statements, err := syntax.Parse(strings.Replace(keyword, "perform", "select", 1) + body[token.End:tokens[end].Start])
		if err != nil || len(statements) != 1 {
			continue
		}
		if query := statements[0].Node.GetSelectStmt(); query != nil {
			query.IntoClause = nil // It names variables.
		}
		validatedEnd = end
		context.getLine = func(int32) int { return line + strings.Count(body[:token.Start], "\n") }
		if err := v.validate(statements[0].Node, context); err != nil {
			return err
		}
	}
	return nil
}
