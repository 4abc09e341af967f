package proposal

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// section is the text from a change, check or effect directive to the next one.
type section struct {
	directive
	start, end int
}

type fileParser struct {
	transactions transactionTracker
	// text is the file's SQL, without meta-commands and data.
	text           string
	newlineOffsets []int
	// omittedLines describes the data of each COPY, which text lacks.
	omittedLines []omittedLines
	// dataSegments holds the data of the COPY statements that are not parsed yet.
	dataSegments []psql.Segment
	file         File
	errors       []*Error
	acceptances  []acceptance
	hasDrift     bool
	validator    validator
	migration    migrationParser
	results      resultParser
	// statefulCommitLine is the line of a COMMIT that would end some state of its transaction, or 0.
	statefulCommitLine int
	// committingProcedures names the procedures of the file that have an omitted COMMIT, or call such a procedure.
	committingProcedures []string
}

// Parse parses and validates a proposal file. Every error is an *[Error].
func Parse(source []byte) (*File, error) {
	script, err := Resolve(source, psql.Options{})
	if err != nil {
		return nil, err
	}
	p := &fileParser{file: File{Drift: Drift{Percent: DefaultDriftPercent}}}
	p.addError(p.parseScript(script.Text))
	if len(p.errors) == 0 && len(p.file.Statements) == 0 && p.file.Migration == nil {
		p.addError(newError(0, "the file has no change statement"))
	}
	if len(p.errors) > 0 {
		slices.SortStableFunc(p.errors, func(left, right *Error) int { return left.Line - right.Line })
		p.errors[0].Others = p.errors[1:]
		return nil, p.errors[0]
	}
	slices.SortStableFunc(p.file.Notes, func(left, right model.LineMessage) int { return left.Line - right.Line })
	p.file.CreatedTableNames = p.validator.listPermanentTableNames()
	return &p.file, nil
}

func (p *fileParser) parseScript(script string) error {
	if err := p.extractSQL(script); err != nil {
		return err
	}
	if err := syntax.CheckOperatorCount(p.text); err != nil {
		return newError(0, "%v", err)
	}
	sections, err := p.splitSections()
	if err != nil {
		return err
	}
	for _, current := range sections {
		p.addError(p.parseSection(current))
	}
	p.addError(p.checkOpenTransaction())
	p.addError(p.checkTriggerSwitches())
	p.addError(p.applyUndoDirectives())
	p.addError(p.finishMigration(script))
	p.addError(p.results.checkEndOfFile())
	return p.validator.checkEndOfFile()
}

func (p *fileParser) addError(err error) {
	if fileError, ok := errors.AsType[*Error](err); ok && len(p.errors) < maxMessages {
		p.errors = append(p.errors, fileError)
	}
}

// addNote omits a repeated message once the file has maxMessages notes.
func (p *fileParser) addNote(line int, message string) {
	isRepeated := func(note model.LineMessage) bool { return note.Message == message }
	if len(p.file.Notes) < maxMessages || !slices.ContainsFunc(p.file.Notes, isRepeated) {
		p.file.Notes = append(p.file.Notes, model.LineMessage{Line: line, Message: message})
	}
}

// Resolve decodes source and makes it complete; see [psql.Resolve]. Every error is an *[Error].
func Resolve(source []byte, options psql.Options) (*psql.Script, error) {
	text, err := Decode(source)
	if err != nil {
		return nil, err
	}
	script, err := psql.Resolve(text, options)
	if scriptError, ok := errors.AsType[*psql.Error](err); ok {
		return nil, newError(scriptError.Line, "%v", scriptError)
	}
	return script, err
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
	for offset, character := range text {
		if character == 0 || character == utf8.RuneError && !strings.HasPrefix(text[offset:], string(utf8.RuneError)) {
			return "", newError(psql.CountLineEndings(text[:offset])+1, "the line is not valid UTF-8 or contains a NUL byte; save the file as UTF-8")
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
	lineCount, _ := slices.BinarySearch(p.newlineOffsets, offset)
	index, _ := slices.BinarySearchFunc(p.omittedLines, offset, func(lines omittedLines, offset int) int { return lines.offset - offset })
	if index > 0 {
		lineCount += p.omittedLines[index-1].totalCount
	}
	return lineCount + 1
}

// omittedLines are lines of the file that follow an offset of its SQL. totalCount includes the earlier ones.
type omittedLines struct{ offset, totalCount int }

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
		if found.name != "" {
			p.migration.directiveRanges = append(p.migration.directiveRanges, textRange{int(token.Start), int(token.End)})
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
		case directiveLockIndependent:
			err = setFlag(&p.file.IsLockIndependent, found)
		case directiveErasure:
			err = setFlag(&p.file.IsErasure, found)
		case directiveSkipTrigger:
			err = p.addSkippedTrigger(found)
		case directiveBatch:
			err = p.setBatch(found)
		case directiveMigration:
			err = p.setMigration(found, token)
		case directiveTarget:
			err = p.addTarget(found)
		case directiveReverts:
			err = p.setReverts(found)
		case directiveAccept:
			err = p.addAcceptance(found)
		}
		p.addError(err)
	}
	if p.file.Batch != nil && len(p.file.Targets) > 0 {
		p.addError(newError(p.file.Targets[0].Line, "pgland:target cannot be combined with pgland:batch"))
	}
	sections[len(sections)-1].end = len(p.text)
	return sections, nil
}

func (p *fileParser) parseSection(current section) error {
	if current.name == directiveChange && current.argument != "" {
		p.addError(newError(current.line, "pgland:change takes no argument, found %.60q; start the SQL on the next line", current.argument))
	}
	statements, isComplete := p.parseStatements(current.start, current.end)
	switch {
	case current.name == directiveChange:
		for _, statement := range statements {
			if len(p.file.Statements) >= MaxStatements {
				return newError(p.getLine(statement.start), "the change has more than %d statements; use multi-row statements", MaxStatements)
			}
			isExecuted, err := p.addChangeStatement(statement)
			p.addError(err)
			p.trackTransactions(statement, isExecuted)
		}
		return nil
	case !isComplete:
		return nil
	case len(statements) == 0:
		return newError(current.line, "pgland:%s has no query", current.name)
	}
	// A script's COMMIT can follow its checks.
	for _, statement := range statements[1:] {
		if p.migration.directiveLine > 0 && p.isSchemaStep(statement.node) {
			return newError(p.getLine(statement.start), "pgland:%s takes one query; put the line `-- pgland:change` before this statement", current.name)
		}
		if p.explainOmission(statement.node) != commitNote {
			return newError(p.getLine(statement.start), "pgland:%s takes one query; give this one its own directive", current.name)
		}
		p.addNote(p.getLine(statement.start), commitNote)
		p.trackTransactions(statement, false)
	}
	if err := p.validateStatement(statements[0], true); err != nil {
		return err
	}
	return p.addQuery(current.directive, Query{SQL: statements[0].sql, Line: p.getLine(statements[0].start)}, statements[0].node.GetSelectStmt())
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
