package replay

import (
	"strings"
	"unicode"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

// section is the text between two directives of a proposal file.
type section struct {
	// kind is "change", "check" or "effect".
	kind string
	// argument is the check's name or the effect's destination.
	argument string
	sql      string
}

// splitFile is the checker's own reading of a file that pgland accepted, so it
// validates nothing.
func splitFile(source string) ([]section, error) {
	source = strings.TrimPrefix(source, "\ufeff")
	scanned, err := pgquery.Scan(source)
	if err != nil {
		return nil, err
	}
	var sections []section
	current, start, end := section{kind: "change"}, int32(0), int32(0)
	closeSection := func() {
		if end > start {
			current.sql = source[start:end]
			sections = append(sections, current)
		}
	}
	for _, token := range scanned.GetTokens() {
		switch token.GetToken() {
		case pgquery.Token_SQL_COMMENT:
			if kind, argument := parseDirective(source[token.GetStart():token.GetEnd()]); kind == "change" || kind == "check" || kind == "effect" {
				closeSection()
				current, start = section{kind: kind, argument: argument}, token.GetEnd()
			}
		case pgquery.Token_C_COMMENT, pgquery.Token_ASCII_59:
			// A section ends before its trailing comments and semicolon.
		default:
			end = token.GetEnd()
		}
	}
	closeSection()
	return sections, nil
}

func parseDirective(comment string) (kind, argument string) {
	prefix, rest, _ := strings.Cut(strings.TrimLeft(comment, "-"), ":")
	if !strings.EqualFold(strings.TrimSpace(prefix), "pgland") {
		return "", ""
	}
	words := append(strings.FieldsFunc(rest, unicode.IsSpace), "", "")
	return strings.ToLower(words[0]), words[1]
}
