package schemastep

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// FunctionSource is the body of one of the application's functions.
type FunctionSource struct{ Name, Body string }

// isReadByCode reports whether a function that the block's core names, or one that this can call, can read one of columns.
func (b *Block) isReadByCode(columns []string) bool {
	names := slices.Clone(b.behaviorNames)
	for index := 0; index < len(names); index++ {
		for _, function := range b.Functions {
			if function.Name != names[index] {
				continue
			}
			found, err := ListIdentifiers(function.Body)
			if err != nil || slices.ContainsFunc(columns, func(column string) bool { return readsColumn(function.Body, column) }) {
				return true
			}
			names = append(names, slices.DeleteFunc(found.Callable, func(name string) bool { return slices.Contains(names, name) })...)
		}
	}
	return false
}

// readsColumn reports whether body has the name column, other than to assign NEW's column or to test it for NULL.
func readsColumn(body, column string) bool {
	column = strings.ToLower(column)
	tokens, _ := syntax.Scan(body) // The caller has scanned it.
	words := []string{"", "", ""}
	for _, token := range tokens {
		word := strings.Trim(strings.ToLower(body[token.Start:max(token.Start, token.End)]), `"`)
		if token.Token == pg.Token_SCONST && strings.Contains(word, column) {
			return true
		}
		words = append(words, word)
	}
	words = append(words, "", "")
	for index := 3; index < len(words)-2; index++ {
		isOfNew := words[index-2] == "new" && words[index-1] == "."
		isAssigned := words[index+1] == ":=" || words[index+1] == "=" && slices.Contains([]string{";", "begin", "then", "else"}, words[index-3]) || words[index-3] == "into"
		isTested := words[index+1] == "is" && words[index+2] == "null"
		if words[index] == column && (!isOfNew || !isAssigned && !isTested) {
			return true
		}
	}
	return false
}
