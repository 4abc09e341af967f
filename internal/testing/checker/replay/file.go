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
	// statements is sql of a change.
	statements []statement
	// variables is shared by the sections of a file. Each execution assigns a variable before it uses it.
	variables scriptVariables
}

// splitFile is the checker's own reading of a file that pgland accepted, so it
// validates nothing.
func splitFile(source string) ([]section, error) {
	source, copyData, err := extractSQL(strings.TrimPrefix(source, "\ufeff"))
	if err != nil {
		return nil, err
	}
	scanned, err := pgquery.Scan(source)
	if err != nil {
		return nil, err
	}
	source = removeImageSchemas(source, scanned.GetTokens())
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
	variables := scriptVariables{}
	for index := 0; err == nil && index < len(sections); index++ {
		sections[index].variables = variables
		if sections[index].kind == "change" {
			sections[index].statements, copyData, err = splitStatements(sections[index].sql, copyData)
		}
	}
	return sections, err
}

// removeImageSchemas replaces "public." in pgland_new.public.TABLE by spaces, and likewise for
// pgland_old. The model has one pair of images for each name, those of the visible table.
func removeImageSchemas(source string, tokens []*pgquery.ScanToken) string {
	const schema = "public."
	for _, token := range tokens {
		for _, prefix := range []string{"pgland_old.", "pgland_new."} {
			rest, isQualified := strings.CutPrefix(source[token.GetStart():], prefix+schema)
			if isQualified {
				source = source[:token.GetStart()] + prefix + strings.Repeat(" ", len(schema)) + rest
			}
		}
	}
	return source
}

func parseDirective(comment string) (kind, argument string) {
	prefix, rest, _ := strings.Cut(strings.TrimLeft(comment, "-"), ":")
	if !strings.EqualFold(strings.TrimSpace(prefix), "pgland") {
		return "", ""
	}
	words := append(strings.FieldsFunc(rest, unicode.IsSpace), "", "")
	return strings.ToLower(words[0]), words[1]
}
