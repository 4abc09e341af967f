package routine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// functionBody is a parsed function.
type functionBody struct {
	*syntax.Procedure
	statement *pg.CreateFunctionStmt
	// source is the text after AS. It is empty for a body in the SQL standard's form.
	source string
}

func parseBody(called *function) (*functionBody, error) {
	invisible := unsupported.New(unsupported.UseBuiltIns, "the SQL that function %s executes is not visible", called.Name)
	statements, err := syntax.Parse(called.Definition)
	if err != nil || len(statements) != 1 {
		return nil, invisible
	}
	body := &functionBody{statement: statements[0].Node.GetCreateFunctionStmt()}
	body.Procedure, err = syntax.ParseFunction(called.Definition, body.statement)
	if err != nil || body.HasDynamicSQL || body.TransactionControlLine != 0 {
		return nil, invisible
	}
	for _, option := range body.statement.Options {
		if option.GetDefElem().GetDefname() == "as" {
			body.source = strings.Join(syntax.GetNames(option.GetDefElem().Arg.GetList().GetItems()), "")
		}
	}
	// The text of EXECUTE is not rewritten, and GET DIAGNOSTICS shows the call stack.
	if slices.ContainsFunc(scanWords(body.source), func(next word) bool { return next.kind == pg.Token_EXECUTE || next.text == "diagnostics" }) {
		return nil, invisible
	}
	return body, nil
}

// word is a token. The text of an identifier or a keyword is as PostgreSQL folds it.
type word struct {
	kind  pg.Token
	text  string
	start int
	end   int
}

// scanWords takes sql that has been parsed, so scanning cannot fail.
func scanWords(sql string) []word {
	tokens, _ := syntax.Scan(sql)
	words := make([]word, len(tokens))
	for index, token := range tokens {
		words[index] = word{token.Token, normalizeIdentifier(sql[token.Start:token.End]), int(token.Start), int(token.End)}
	}
	return words
}

func normalizeIdentifier(text string) string {
	quoted, isQuoted := strings.CutPrefix(text, `"`)
	if isQuoted {
		return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
	}
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}

// hasPrefix reports whether words begin with the given texts. An empty text matches any word.
func hasPrefix(words []word, texts ...string) bool {
	return len(words) >= len(texts) &&
		slices.EqualFunc(words[:len(texts)], texts, func(next word, text string) bool { return text == "" || next.text == text })
}

// readName returns the possibly qualified name with which words begin, and its length in words.
func readName(words []word) (schema, name string, length int) {
	name = words[0].text
	for length = 1; hasPrefix(words[length:], ".", ""); length += 2 {
		schema = name
		name = words[length+1].text
	}
	return schema, name, length
}

// Rewrite returns sql, which has been inspected, with a constant for the transaction's
// time. Calls of functions that read that time go to their copies in schema.
func (i *Inspector) Rewrite(sql, schema string) string { return i.rewriteWords(sql, schema, nil) }

// ReplaceClock is like Rewrite, but leaves the calls of users' functions as they are.
func (i *Inspector) ReplaceClock(sql string) string { return i.rewriteWords(sql, "", nil) }

// rewriteWords also replaces the target of each INSERT by the result of getTarget, unless that is nil.
func (i *Inspector) rewriteWords(sql, schema string, getTarget func(schema, name string) string) string {
	var rewritten strings.Builder
	words := scanWords(sql)
	offset := 0
	for index := 0; index < len(words); {
		replacement, length := i.findReplacement(words[index:], schema)
		if getTarget != nil && index >= 2 && words[index-2].kind == pg.Token_INSERT && words[index-1].kind == pg.Token_INTO {
			tableSchema, tableName, nameLength := readName(words[index:])
			replacement = getTarget(tableSchema, tableName)
			length = nameLength
		}
		isLabel := index > 0 && words[index-1].kind == pg.Token_AS
		if replacement != "" && !isLabel {
			rewritten.WriteString(sql[offset:words[index].start] + " " + replacement)
			offset = words[index+length-1].end
		}
		index += length
	}
	return rewritten.String() + sql[offset:]
}

// findReplacement returns the text that replaces the first length words, or "" to keep them.
func (i *Inspector) findReplacement(words []word, copySchema string) (replacement string, length int) {
	constant := fmt.Sprintf("CAST('%s' AS pg_catalog.timestamptz)", i.now.UTC().Format(time.RFC3339Nano))
	typeName := clockKeywordTypes[words[0].kind]
	schema, name, length := readName(words)
	called := i.clockReaders[reference{kind: "function", schema: schema, name: name}]
	switch {
	case typeName != "" && hasPrefix(words[1:], "(", "", ")"):
		return fmt.Sprintf("CAST(%s AS pg_catalog.%s(%s))", constant, typeName, words[2].text), 4
	case typeName != "":
		return fmt.Sprintf("CAST(%s AS pg_catalog.%s)", constant, typeName), 1
	case called == nil:
	case called.IsBuiltIn && hasPrefix(words[length:], "(", ")"):
		return constant, length + 2
	case !called.IsBuiltIn && copySchema != "" && hasPrefix(words[length:], "("):
		return copySchema + "." + syntax.QuoteIdentifier(name), length
	}
	return "", length
}

// ListDefinitions returns the commands that create, in schema, the functions that the
// results of Rewrite call. A function comes after those that it calls.
func (i *Inspector) ListDefinitions(schema string) []string {
	copied := map[int]*function{}
	for _, called := range i.clockReaders {
		if !called.IsBuiltIn {
			copied[slices.Index(i.inspectionOrder, called.OID)] = called
		}
	}
	var definitions []string
	for _, position := range slices.Sorted(maps.Keys(copied)) {
		called := copied[position]
		definitions = append(definitions, i.buildCopy(called, schema))
	}
	return definitions
}

// buildCopy returns the definition of the rewritten function called, in schema.
func (i *Inspector) buildCopy(called *function, schema string) string {
	// pg_get_functiondef begins with CREATE OR REPLACE FUNCTION schema.name, and ends with the body.
	const headerLength = 7
	words := scanWords(called.Definition)
	header := "CREATE FUNCTION " + schema + "." + syntax.QuoteIdentifier(called.Name)
	body, _ := parseBody(called) // The inspection has parsed it.
	if body.source == "" {
		return header + i.Rewrite(called.Definition[words[headerLength].start:], schema)
	}
	signature := called.Definition[words[headerLength].start:words[len(words)-1].start]
	return header + i.Rewrite(signature, schema) + syntax.QuoteLiteral(i.Rewrite(body.source, schema))
}
