package series

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// returningKeyword is an occurrence of RETURNING that ends at the byte offset end.
type returningKeyword struct {
	end int32
	// aliases is the text of PostgreSQL 18's " WITH (OLD AS o, NEW AS n)" if that follows.
	aliases string
}

// restoreReturningAliases copies each WITH clause of RETURNING, which a parse tree lacks, from originalSQL to its deparsed form.
func restoreReturningAliases(originalSQL, deparsedSQL string) (string, error) {
	sources, err := listReturningKeywords(originalSQL)
	if err != nil || !slices.ContainsFunc(sources, func(source returningKeyword) bool { return source.aliases != "" }) {
		return deparsedSQL, err
	}
	targets, err := listReturningKeywords(deparsedSQL)
	if err != nil {
		return "", err
	}
	if len(targets) != len(sources) {
		return "", errors.New("the aliases of RETURNING WITH cannot be copied to the parts; use the names old and new")
	}
	for index, target := range slices.Backward(targets) {
		deparsedSQL = deparsedSQL[:target.end] + sources[index].aliases + deparsedSQL[target.end:]
	}
	return deparsedSQL, nil
}

func listReturningKeywords(sql string) (keywords []returningKeyword, err error) {
	tokens, err := syntax.Scan(sql)
	for index, token := range tokens {
		if token.Token != pg.Token_RETURNING {
			continue
		}
		keyword := returningKeyword{end: token.End}
		rest := tokens[index+1:]
		closingIndex := slices.IndexFunc(rest, func(next *syntax.Token) bool { return next.Token == pg.Token_ASCII_41 })
		if closingIndex > 1 && rest[0].Token == pg.Token_WITH && rest[1].Token == pg.Token_ASCII_40 {
			keyword.aliases = sql[token.End:rest[closingIndex].End]
		}
		keywords = append(keywords, keyword)
	}
	return keywords, err
}
