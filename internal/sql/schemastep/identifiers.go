package schemastep

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Identifiers has the names in SQL or PL/pgSQL code, as the catalog stores them. Keywords count as names.
type Identifiers struct {
	All []string
	// Callable has those that precede a parenthesis or follow a dot, and so can be a function's.
	Callable []string
}

// ListIdentifiers scans code. It ignores the contents of string literals.
func ListIdentifiers(code string) (found Identifiers, err error) {
	tokens, err := syntax.Scan(code)
	for index, token := range tokens {
		if token.Token != pg.Token_IDENT && token.Token != pg.Token_UIDENT && token.KeywordKind == pg.KeywordKind_NO_KEYWORD {
			continue
		}
		// The parser folds, unquotes and truncates the name. The scanner reports no end for some tokens.
		last := index
		if token.Token == pg.Token_UIDENT && index+2 < len(tokens) && tokens[index+1].Token == pg.Token_UESCAPE {
			last += 2
		}
		end := len(code)
		if last+1 < len(tokens) {
			end = int(tokens[last+1].Start)
		}
		_, name := syntax.SplitName(syntax.ParseExpression("qualifier." + code[token.Start:end]).GetColumnRef().GetFields())
		found.All = append(found.All, name)
		if index > 0 && tokens[index-1].Token == pg.Token_ASCII_46 || last+1 < len(tokens) && tokens[last+1].Token == pg.Token_ASCII_40 {
			found.Callable = append(found.Callable, name)
		}
	}
	slices.Sort(found.All)
	found.All = slices.Compact(found.All)
	return found, err
}
