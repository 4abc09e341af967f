package record

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Parameter is the value of a placeholder such as $1.
type Parameter struct {
	// Value is in PostgreSQL's text format. NULL is nil.
	Value *string
	// Type is a type name in SQL syntax.
	Type string
}

// InlineParameters returns sql with typed literals instead of placeholders. It
// removes comments, which could otherwise be directives of the proposal file.
func InlineParameters(sql string, parameters []Parameter) (string, error) {
	tokens, err := syntax.ScanWithComments(sql)
	if err != nil {
		return "", err
	}
	replacements := map[int32]string{}
	var code []*syntax.Token
	var pendingSemicolons []*syntax.Token
	for _, token := range tokens {
		switch {
		case syntax.IsComment(token):
			replacements[token.Start] = " "
		case token.Token == pg.Token_ASCII_59:
			replacements[token.Start] = " "
			if len(code) > 0 {
				pendingSemicolons = append(pendingSemicolons, token)
			}
		default:
			for _, semicolon := range pendingSemicolons { // They are part of the statement, as in BEGIN ATOMIC.
				delete(replacements, semicolon.Start)
			}
			pendingSemicolons = nil
			code = append(code, token)
		}
	}
	for index, token := range code {
		text := sql[token.Start:max(token.Start, token.End)]
		if token.Token != pg.Token_PARAM {
			continue
		}
		if number, _ := strconv.Atoi(text[1:]); number >= 1 && number <= len(parameters) {
			literal := quoteValue(parameters[number-1].Value) + "::" + parameters[number-1].Type
			if needsParentheses(code, index) {
				literal = "(" + literal + ")"
			}
			replacements[token.Start] = literal
		}
	}
	return strings.TrimSpace(replaceTokens(sql, tokens, replacements)), nil
}

// needsParentheses reports whether a cast would be parsed differently from the
// placeholder at index, or would merge with a token next to it.
func needsParentheses(tokens []*syntax.Token, index int) bool {
	if index > 0 && slices.Contains([]pg.Token{pg.Token_FIRST_P, pg.Token_NEXT, pg.Token_OFFSET}, tokens[index-1].Token) {
		return true
	}
	if index+1 == len(tokens) {
		return false
	}
	next := tokens[index+1]
	// A name or keyword could continue the type's name, as in "interval day".
	return next.Token == pg.Token_ASCII_91 || next.Token == pg.Token_ASCII_46 || next.Token == pg.Token_IDENT ||
		next.KeywordKind != pg.KeywordKind_NO_KEYWORD && next.KeywordKind != pg.KeywordKind_RESERVED_KEYWORD
}

// replaceTokens replaces each token whose start offset is a key of replacements.
func replaceTokens(sql string, tokens []*syntax.Token, replacements map[int32]string) string {
	var result strings.Builder
	var offset int32
	for _, token := range tokens {
		if replacement, isReplaced := replacements[token.Start]; isReplaced {
			result.WriteString(sql[offset:token.Start])
			if token.Start > 0 && unicode.IsLetter(rune(sql[token.Start-1])) && replacement != " " {
				result.WriteByte(' ')
			}
			result.WriteString(replacement)
			offset = token.End
		}
	}
	return result.String() + sql[offset:]
}

func quoteValue(value *string) string {
	if value == nil {
		return "NULL"
	}
	return QuoteText(*value)
}

func needsEscape(character rune) bool { return character == '\\' || !unicode.IsGraphic(character) }

// QuoteText returns a string literal that is one line of printable characters.
func QuoteText(value string) string {
	if !strings.ContainsFunc(value, needsEscape) {
		return "'" + strings.ReplaceAll(value, "'", "''") + "'"
	}
	var result strings.Builder
	for _, character := range value {
		switch {
		case character == '\\' || character == '\'':
			result.WriteString(strings.Repeat(string(character), 2))
		case character == '\n':
			result.WriteString(`\n`)
		case unicode.IsGraphic(character):
			result.WriteRune(character)
		default:
			fmt.Fprintf(&result, `\U%08x`, character)
		}
	}
	return "E'" + result.String() + "'"
}

// ListSettingNames returns the custom settings that the body of a function names
// in set_config, current_setting or SET.
func ListSettingNames(body string) (names []string) {
	tokens, _ := syntax.Scan(body) // A body in another language may have no valid tokens.
	getWord := func(index int) string {
		if index >= len(tokens) {
			return ""
		}
		return strings.Trim(strings.ToLower(body[tokens[index].Start:max(tokens[index].Start, tokens[index].End)]), `'"`)
	}
	for index := range tokens {
		var name string
		switch getWord(index) {
		case "set_config", "current_setting":
			name = getWord(index + 2)
		case "set", "local", "session", "reset":
			for name = getWord(index + 1); getWord(index+2) == "."; index += 2 {
				name += "." + getWord(index+3)
			}
		}
		if IsCustomSetting(name) {
			names = append(names, name)
		}
		// A string can be dynamic SQL.
		if token := tokens[index]; token.Token == pg.Token_SCONST && strings.Contains(getWord(index), "set") {
			text, _ := syntax.GetStringConstant(syntax.ParseExpression(body[token.Start:token.End]))
			names = append(names, ListSettingNames(text)...)
		}
	}
	return names
}

// splitWithClause separates a statement from its WITH clause, which is returned
// without a trailing comma. It returns an empty clause if it finds no keyword
// that starts the statement.
func splitWithClause(sql string) (clause, body string) {
	tokens, _ := syntax.Scan(sql)
	keywords := []pg.Token{pg.Token_SELECT, pg.Token_INSERT, pg.Token_UPDATE, pg.Token_DELETE_P, pg.Token_MERGE, pg.Token_VALUES, pg.Token_TABLE}
	depth := 0
	for index, token := range tokens {
		switch {
		case tokens[0].Token != pg.Token_WITH:
			return "", sql
		case token.Token == pg.Token_ASCII_40:
			depth++
		case token.Token == pg.Token_ASCII_41:
			depth--
		case depth == 0 && slices.Contains(keywords, token.Token) && tokens[index-1].Token == pg.Token_ASCII_41:
			return strings.TrimSpace(sql[:token.Start]), sql[token.Start:]
		case depth == 0 && slices.Contains([]pg.Token{pg.Token_SELECT, pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT, pg.Token_INTO}, token.Token):
			return "", sql
		}
	}
	return "", sql
}
