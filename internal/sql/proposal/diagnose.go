package proposal

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// syntaxHints explain a syntax error by characters in its line that editors,
// chat programs and other SQL dialects introduce.
var syntaxHints = []struct{ characters, hint string }{
	{"\u00a0\u200b\ufeff", "the line has a no-break or zero-width space, which SQL treats as a letter"},
	{"‘’“”", "the line has typographic quotes, which SQL treats as letters"},
	{"`", "the line has a backtick; delete Markdown fences, and quote names with \""},
}

// convertError locates and explains a syntax error in the text that begins at start.
func (p *fileParser) convertError(err error, start int) error {
	if syntaxError, ok := errors.AsType[*syntax.Error](err); ok {
		start += syntaxError.Offset
	}
	line := p.getLine(start)
	if strings.HasPrefix(p.text[start:], ":") {
		return newError(line, "%v; if that is a psql variable, give it a value with \\set or --set", err)
	}
	lineText := splitLines(p.text)[psql.CountLineEndings(p.text[:start])]
	for _, candidate := range syntaxHints {
		if strings.ContainsAny(lineText, candidate.characters) {
			return newError(line, "%v; %s", err, candidate.hint)
		}
	}
	return newError(line, "%v", err)
}

// checkTokens rejects a file that may have lost its line
// breaks. In such a file the first comment hides all that follows, including a
// WHERE clause, and the rest can still be valid SQL.
func (p *fileParser) checkTokens(tokens []*pg.ScanToken) error {
	isSingleLine := !strings.ContainsAny(strings.TrimRight(p.text, " \t\r\n"), "\r\n")
	for _, token := range tokens {
		if isSingleLine && token.Token == pg.Token_SQL_COMMENT {
			return newError(1, "the file is a single line with a -- comment, which hides the rest of that line; "+
				"delete the comment, or restore the line breaks that `curl -d` or an unquoted shell variable removed")
		}
	}
	return nil
}
