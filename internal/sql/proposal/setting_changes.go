package proposal

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// ListChangedSettings returns the settings that SQL or PL/pgSQL code can change, also by the code
// in its string literals. A name is "" if it is not a constant, and has only a prefix if it has a dot.
func ListChangedSettings(code string) (names []string) {
	tokens, err := syntax.Scan(code)
	if err != nil {
		words := splitWords(code)
		if slices.Contains(words, "set_config") || len(words) > 0 && words[0] == "set" {
			return []string{""}
		}
		return nil
	}
	words := make([]string, len(tokens), len(tokens)+4)
	for index, token := range tokens {
		words[index] = strings.Trim(getTokenText([]byte(code), token), `"`)
	}
	words = append(words, "", "", "", "")
	for index, isStart := range findStatementStarts([]byte(code), tokens) {
		switch token := tokens[index]; {
		case token.Token == pg.Token_SCONST:
			text, _ := syntax.GetStringConstant(syntax.ParseExpression(code[token.Start:token.End]))
			if strings.Contains(strings.ToLower(text), "set") {
				names = append(names, ListChangedSettings(text)...)
			}
		case words[index] == "set_config" && strings.HasPrefix(words[index+2], "'") && words[index+3] == ",":
			names = append(names, strings.Trim(words[index+2], "'"))
		case words[index] == "set_config":
			names = append(names, "")
		case isStart && (words[index] == "set" || words[index] == "reset") && words[index+1] != "constraints":
			name := words[index+1:]
			if name[0] == "local" || name[0] == "session" {
				name = name[1:]
			}
			if name[1] == "." {
				name = []string{name[0] + "."}
			}
			names = append(names, name[0])
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, ".") && matchesAny(ignoredSettings, name) })
}

// ListWords returns the tokens of the code, and for dynamic SQL also the words of its string literals.
func (c CodeWords) ListWords() []string {
	if c.HasDynamicSQL() {
		return slices.Concat(c.words, c.literalWords)
	}
	return c.words
}
