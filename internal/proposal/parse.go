package proposal

import (
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// section is the text from a change, check or effect directive to the next one.
type section struct {
	directive
	start, end int
}

type fileParser struct {
	text           string
	newlineOffsets []int
	file           File
	hasDrift       bool
	validator      validator
}

// Parse parses and validates a proposal file. Every error is an *[Error].
func Parse(source []byte) (*File, error) {
	text, err := Decode(source)
	if err != nil {
		return nil, err
	}
	p := &fileParser{text: text, newlineOffsets: listNewlineOffsets(text), file: File{Drift: Drift{Percent: DefaultDriftPercent}}}
	sections, err := p.splitSections()
	if err != nil {
		return nil, err
	}
	for _, current := range sections {
		if err := p.parseSection(current); err != nil {
			return nil, err
		}
	}
	if len(p.file.Statements) == 0 {
		return nil, newError(0, "the file has no change statement")
	}
	if err := p.validator.checkPendingDrops(); err != nil {
		return nil, err
	}
	return &p.file, nil
}

// Decode returns source as UTF-8 text without a byte order mark. It keeps line
// endings, because those in a string literal are data. Every error is an *[Error].
func Decode(source []byte) (string, error) {
	if len(source) > MaxFileBytes {
		return "", newError(0, "the file is larger than the limit of %d bytes", MaxFileBytes)
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), source)
	if err != nil {
		return "", newError(0, "cannot decode the file: %v", err)
	}
	text := string(decoded)
	for index, line := range splitLines(text) {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return "", newError(index+1, "the line is not valid UTF-8 or contains a NUL byte; save the file as UTF-8")
		}
	}
	return text, nil
}

var lineEndingReplacer = strings.NewReplacer("\r\n", "\r\n", "\r", "\n")

// splitLines splits text at LF, CR LF and CR. The CR of a CR LF stays in its line.
func splitLines(text string) []string {
	return strings.Split(lineEndingReplacer.Replace(text), "\n")
}

// listNewlineOffsets returns the offset of each line's end.
func listNewlineOffsets(text string) (offsets []int) {
	offset := -1
	for _, line := range splitLines(text) {
		offset += len(line) + 1
		offsets = append(offsets, offset)
	}
	return offsets
}

func (p *fileParser) getLine(offset int) int {
	index, _ := slices.BinarySearch(p.newlineOffsets, offset)
	return index + 1
}

// splitSections applies the directives that set an option, and splits the text
// at the others. Text before the first of those belongs to the change.
func (p *fileParser) splitSections() ([]section, error) {
	tokens, err := syntax.ScanWithComments(p.text)
	if err != nil {
		return nil, p.convertError(err, 0)
	}
	if err := p.checkTokens(tokens); err != nil {
		return nil, err
	}
	sections := []section{{directive: directive{name: directiveChange}}}
	for _, token := range tokens {
		line := p.getLine(int(token.Start))
		if !syntax.IsComment(token) {
			continue
		}
		found, err := parseComment(p.text[token.Start:token.End], line)
		if err != nil {
			return nil, err
		}
		switch found.name {
		case directiveChange, directiveCheck, directiveEffect:
			sections[len(sections)-1].end = int(token.Start)
			sections = append(sections, section{directive: found, start: int(token.End)})
		case directiveTitle:
			err = p.setTitle(found)
		case directiveDrift:
			err = p.setDrift(found)
		case directiveOverwrite:
			err = p.addOverwrite(found)
		}
		if err != nil {
			return nil, err
		}
	}
	sections[len(sections)-1].end = len(p.text)
	return sections, nil
}

func (p *fileParser) parseSection(current section) error {
	text := p.text[current.start:current.end]
	statements, err := syntax.Parse(text)
	if err != nil {
		return p.convertError(err, current.start)
	}
	queries := make([]Query, len(statements))
	for index, statement := range statements {
		queries[index] = Query{SQL: text[statement.Start:statement.End], Line: p.getLine(current.start + statement.Start)}
		err := p.validator.validate(statement.Node, validationContext{
			isQuery: current.name != directiveChange,
			getLine: func(location int32) int { return p.getLine(current.start + max(int(location), statement.Start)) },
		})
		if err != nil {
			return err
		}
	}
	if current.name == directiveChange {
		return p.addStatements(current.directive, queries)
	}
	if len(queries) == 0 {
		return newError(current.line, "pgland:%s has no query", current.name)
	}
	if len(queries) > 1 {
		return newError(queries[1].Line, "pgland:%s takes one query; give this one its own directive", current.name)
	}
	return p.addQuery(current.directive, queries[0], statements[0].Node.GetSelectStmt())
}

func (p *fileParser) addStatements(found directive, statements []Query) error {
	if found.argument != "" {
		return newError(found.line, "pgland:change takes no argument, found %.60q; start the SQL on the next line", found.argument)
	}
	for _, statement := range statements {
		if len(p.file.Statements) == MaxStatements {
			return newError(statement.Line, "the change has more than %d statements; use multi-row statements", MaxStatements)
		}
		p.file.Statements = append(p.file.Statements, Statement(statement))
	}
	return nil
}

func (p *fileParser) addQuery(found directive, query Query, tree *pg.SelectStmt) error {
	name, err := parseName(found)
	if err != nil {
		return err
	}
	if len(p.file.Checks)+len(p.file.Effects) == MaxQueries {
		return newError(found.line, "the file has more than %d checks and effects", MaxQueries)
	}
	if found.name == directiveEffect {
		p.file.Effects = append(p.file.Effects, Effect{Destination: name, Query: query})
		return checkEffectColumns(tree, query.Line)
	}
	if slices.ContainsFunc(p.file.Checks, func(check Check) bool { return check.Name == name }) {
		return newError(found.line, "duplicate check name %q", name)
	}
	p.file.Checks = append(p.file.Checks, Check{Name: name, Query: query})
	return nil
}

// checkEffectColumns rejects an effect query whose output columns all have
// known names that lack a required one. The database decides the other cases.
func checkEffectColumns(tree *pg.SelectStmt, line int) error {
	var names []string
	for _, target := range tree.TargetList {
		name, isKnown := getColumnName(target.GetResTarget())
		if !isKnown {
			return nil
		}
		names = append(names, name)
	}
	for _, required := range []string{"idempotency_key", "payload"} {
		if len(names) > 0 && !slices.Contains(names, required) {
			return newError(line, "the effect query returns no column named %s; it needs AS idempotency_key and AS payload", required)
		}
	}
	return nil
}

// getColumnName returns the name of an output column, as far as it can be one that
// an effect requires.
func getColumnName(target *pg.ResTarget) (name string, isKnown bool) {
	if target.Name != "" {
		return target.Name, true
	}
	switch node := syntax.Unwrap(target.Val).(type) {
	case *pg.ColumnRef:
		last := node.Fields[len(node.Fields)-1].GetString_()
		return last.GetSval(), last != nil
	case *pg.FuncCall:
		_, name = syntax.SplitName(node.Funcname)
		return name, true
	case *pg.A_Expr, *pg.A_Const:
		return "", true
	}
	return "", false
}
