package proposal

import (
	"slices"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// CodeWords has the tokens of SQL or PL/pgSQL code in lower case, including those of the bodies that it defines.
type CodeWords struct {
	words []string
	// literalWords has the words of its other string literals. A part of dynamic SQL cannot be scanned.
	literalWords []string
}

// ListCodeWords scans code. If that fails, as for another language, all of it counts as dynamic SQL.
func ListCodeWords(code string) (result CodeWords) {
	tokens, err := syntax.Scan(code)
	if err != nil {
		return CodeWords{words: []string{"execute"}, literalWords: splitWords(code)}
	}
	definesBody := false
	for index, token := range tokens {
		isBlock := index > 0 && tokens[index-1].Token == pg.Token_DO && (token.Token == pg.Token_SCONST || token.Token == pg.Token_LANGUAGE)
		definesBody = (definesBody || isBlock || token.Token == pg.Token_CREATE) && token.Token != pg.Token_ASCII_59
		if token.Token != pg.Token_SCONST {
			result.words = append(result.words, strings.Trim(getTokenText([]byte(code), token), `"`))
			continue
		}
		text, _ := syntax.GetStringConstant(syntax.ParseExpression(code[token.Start:token.End]))
		if definesBody {
			body := ListCodeWords(text)
			result.words = append(result.words, body.words...)
			result.literalWords = append(result.literalWords, body.literalWords...)
		} else {
			result.words = append(result.words, "''")
			result.literalWords = append(result.literalWords, splitWords(text)...)
		}
	}
	return result
}

func splitWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return character != '_' && !unicode.IsLetter(character) })
}

// HasDynamicSQL reports whether the code can execute a string.
func (c CodeWords) HasDynamicSQL() bool { return slices.Contains(c.words, "execute") }

// FindTransactionState returns the first construct whose effect a COMMIT would end, or "".
func (c CodeWords) FindTransactionState(searchesLiterals bool) string {
	words := c.words
	if searchesLiterals {
		words = slices.Concat(words, c.literalWords)
	}
	for index := range words {
		startsWith := func(phrase ...string) bool {
			return slices.Equal(words[index:min(len(words), index+len(phrase))], phrase)
		}
		switch {
		case startsWith("set", "local"):
			return "SET LOCAL"
		case startsWith("set", "constraints"):
			return "SET CONSTRAINTS"
		case startsWith("on", "commit") && !startsWith("on", "commit", "preserve"):
			return "ON COMMIT"
		case startsWith("set_config") && !endsWithFalse(words[index+1:]):
			return "set_config with is_local"
		}
	}
	return ""
}

var transactionIDFunctions = []string{"txid_current", "txid_current_if_assigned", "pg_current_xact_id", "pg_current_xact_id_if_assigned"}

// FindTransactionIDFunction returns a function that the code names and that returns the ID of the current transaction, or "".
func (c CodeWords) FindTransactionIDFunction(searchesLiterals bool) string {
	for _, name := range transactionIDFunctions {
		if slices.Contains(c.words, name) || searchesLiterals && slices.Contains(c.literalWords, name) {
			return name
		}
	}
	return ""
}

// endsWithFalse reports whether the last argument of the list that begins words is the literal false.
func endsWithFalse(words []string) bool {
	depth := 0
	end := slices.IndexFunc(words, func(word string) bool {
		switch word {
		case "(":
			depth++
		case ")":
			depth--
		}
		return depth == 0
	})
	return end >= 2 && words[end-1] == "false" && words[end-2] == ","
}
