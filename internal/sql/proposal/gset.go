package proposal

// A landing computes the variables of \gset again. Each is a setting of the session, and a statement
// that uses one is dynamic SQL with the text that psql would send, so its types resolve as they would there.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const resultBlockPrefix = "DO "

// resultParser is the state for \gset. Its lists have what no statement has taken yet.
type resultParser struct {
	tracker     psql.ResultTracker
	references  []resultReference
	assignments []resultAssignment
}

// resultReference is a variable's placeholder in fileParser.text.
type resultReference struct {
	textRange
	psql.Segment
	number int
}

// resultAssignment is a \gset, whose semicolon is at offset in fileParser.text.
type resultAssignment struct {
	offset, line int
	variables    []psql.ResultVariable
}

// translateSegment returns the text for a segment of SQL or a variable at offset.
func (r *resultParser) translateSegment(segment psql.Segment, offset int) string {
	text := segment.Text
	if segment.Kind == psql.SegmentVariable {
		if variable, isFound := r.tracker.FindVariable(text); isFound {
			text = psql.FormatPlaceholder(text)
			r.references = append(r.references, resultReference{textRange{offset, offset + len(text)}, segment, variable.Number})
		}
	}
	r.tracker.AddSQL(text)
	return text
}

func (r *resultParser) addAssignment(command psql.Segment, offset int) error {
	_, arguments := command.GetCommand()
	variables, err := r.tracker.AssignVariables(arguments)
	if err != nil {
		return newError(command.Line, "%v", err)
	}
	r.assignments = append(r.assignments, resultAssignment{offset: offset, line: command.Line, variables: variables})
	return nil
}

// translateResults returns statement as a DO block if it assigns or uses a variable of \gset.
func (p *fileParser) translateResults(statement fileStatement) (block string, usesResults bool) {
	switch syntax.Unwrap(statement.node).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CallStmt, *pg.CreateTableAsStmt:
	default:
		return "", false
	}
	end := statement.start + len(statement.sql)
	var texts []string
	var references []resultReference
	position := statement.start
	p.results.references = slices.DeleteFunc(p.results.references, func(reference resultReference) bool {
		if reference.start < statement.start || reference.start >= end {
			return false
		}
		texts = append(texts, statement.sql[position-statement.start:reference.start-statement.start])
		references = append(references, reference)
		position = reference.end
		return true
	})
	translated := resultStatement{texts: append(texts, statement.sql[position-statement.start:]), references: references, variables: p.takeAssignment(end)}
	if references == nil && translated.variables == nil {
		return "", false
	}
	block = translated.formatBlock("", resultReference.formatValue)
	if p.file.resultStatements == nil {
		p.file.resultStatements = map[string]resultStatement{}
	}
	p.file.resultStatements[block] = translated
	return block, true
}

// resultStatement is a statement that assigns or uses a variable of \gset.
type resultStatement struct {
	// texts has the SQL before each of references, and that after the last.
	texts      []string
	references []resultReference
	variables  []psql.ResultVariable
}

// formatBlock returns the DO block that runs prologue, and then s.
func (s resultStatement) formatBlock(prologue string, formatValue func(resultReference) string) string {
	pieces := []string{syntax.QuoteLiteral(s.texts[0])}
	for index, reference := range s.references {
		pieces = append(pieces, formatValue(reference), syntax.QuoteLiteral(s.texts[index+1]))
	}
	body := "BEGIN " + prologue + "EXECUTE pg_catalog.array_to_string(ARRAY[" + strings.Join(pieces, ", ") + "], '')"
	if s.variables != nil {
		body = "DECLARE result record; " + body + " INTO STRICT result"
	}
	for _, variable := range s.variables {
		// concat uses the type's output function. The prefix tells an empty text from NULL, which unsets the variable.
		body += fmt.Sprintf("; PERFORM pg_catalog.set_config('psql.variable_%d', CASE pg_catalog.num_nulls(result.%[2]s) WHEN 0 THEN pg_catalog.concat('=', result.%[2]s) ELSE '' END, false)",
			variable.Number, syntax.QuoteIdentifier(variable.Column))
	}
	return resultBlockPrefix + syntax.QuoteLiteral(body+"; END")
}

// takeAssignment returns the variables of the \gset that ends the statement before end, or nil.
func (p *fileParser) takeAssignment(end int) []psql.ResultVariable {
	index := slices.IndexFunc(p.results.assignments, func(assignment resultAssignment) bool { return assignment.offset >= end })
	if index < 0 {
		return nil
	}
	assignment := p.results.assignments[index]
	tokens, _ := syntax.Scan(p.text[end:assignment.offset]) // The text has been scanned before.
	if len(tokens) > 0 {
		return nil
	}
	p.results.assignments = slices.Delete(p.results.assignments, index, index+1)
	return assignment.variables
}

// formatValue returns an expression for the substitute. psql leaves the reference to an unset variable as it is.
func (r resultReference) formatValue() string {
	value := fmt.Sprintf("pg_catalog.substr(nullif(pg_catalog.current_setting('psql.variable_%d'), ''), 2)", r.number)
	switch r.Text[1] {
	case '\'':
		value = "pg_catalog.quote_literal(" + value + ")"
	case '"':
		value = `'"' || pg_catalog.replace(` + value + `, '"', '""') || '"'`
	}
	return "coalesce(" + value + ", " + syntax.QuoteLiteral(r.Text) + ")"
}

// checkEndOfFile rejects what no statement has taken.
func (r *resultParser) checkEndOfFile() error {
	const message = `\gset and its variables work only in the queries and writes of the change; for a check or an effect, keep the value in a temporary table`
	switch {
	case len(r.references) > 0:
		return newError(r.references[0].Line, message)
	case len(r.assignments) > 0:
		return newError(r.assignments[0].line, message)
	}
	return nil
}
