package proposal

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const statefulCommitMessage = "COMMIT would end a SET LOCAL, SET CONSTRAINTS or ON COMMIT clause, but the whole proposal is one transaction; delete one of them"

// fileStatement is a statement and its position in fileParser.text.
type fileStatement struct {
	node *pg.Node
	sql  string
	// start is the offset of sql, and origin the offset from which node's locations count.
	start, origin int
}

// parseStatements parses p.text[start:end]. After a syntax error it parses each
// statement alone, and so adds the errors of all.
func (p *fileParser) parseStatements(start, end int) (statements []fileStatement, isComplete bool) {
	statements, err := parseText(p.text[start:end], start)
	if err == nil {
		return statements, true
	}
	for offset := start; offset < end && len(p.errors) < maxMessages; {
		_, length := syntax.ReadSpan(p.text[offset:end])
		offset += length
		if offset == end || p.text[offset-length:offset] == ";" {
			parsed, err := parseText(p.text[start:offset], start)
			if err != nil {
				p.addError(p.convertError(err, start))
			}
			statements = append(statements, parsed...)
			start = offset
		}
	}
	if len(p.errors) == 0 {
		p.addError(newError(p.getLine(end), "%v", err))
	}
	return statements, false
}

func parseText(text string, origin int) (statements []fileStatement, err error) {
	parsed, err := syntax.Parse(text)
	for _, statement := range parsed {
		statements = append(statements, fileStatement{node: statement.Node, sql: text[statement.Start:statement.End], start: origin + statement.Start, origin: origin})
	}
	return statements, err
}

func (p *fileParser) validateStatement(statement fileStatement, isQuery bool) error {
	return p.validator.validate(statement.node, validationContext{
		isQuery: isQuery,
		getLine: func(location int32) int { return p.getLine(max(statement.origin+int(location), statement.start)) },
	})
}

func countApplicationNames(sql string) int {
	return strings.Count(strings.ToLower(sql), "application_name")
}

// addStatement adds a statement of the change, as it is or translated.
func (p *fileParser) addStatement(statement fileStatement) error {
	line := p.getLine(statement.start)
	if note := p.explainOmission(statement.node); note != "" {
		p.addTableLocks(statement.node, len(p.file.Statements))
		p.file.SelectsIsolationLevel = p.file.SelectsIsolationLevel || len(p.file.Statements) == 0 && selectsIsolationLevel(statement.node)
		p.addNote(line, note)
		if setting := statement.node.GetVariableSetStmt(); strings.EqualFold(setting.GetName(), "application_name") && len(setting.Args) > 0 {
			p.file.ApplicationNameLine = line
		}
		if statement.node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT {
			p.file.SavepointLine = line
		}
		if note == commitNote && p.validator.hasTransactionState {
			p.statefulCommitLine = line
		}
		return nil
	}
	if alteration := statement.node.GetAlterTableStmt(); p.validator.switchesOnlyNamedTriggers(alteration) {
		return p.addTriggerSwitches(alteration, line)
	}
	if p.statefulCommitLine > 0 {
		p.addError(newError(p.statefulCommitLine, statefulCommitMessage))
		p.statefulCommitLine = 0
	}
	texts, err := p.translateStatement(statement, line)
	if statement.node.GetDoStmt() != nil && countApplicationNames(statement.sql) > countApplicationNames(strings.Join(texts, " ")) {
		p.file.ApplicationNameLine = line
	}
	for _, sql := range texts {
		isInternalDDL := statement.node.GetCopyStmt() != nil && strings.HasPrefix(sql, createTemporaryTablePrefix)
		p.file.Statements = append(p.file.Statements, Statement{SQL: sql, Line: line, IsInternalDDL: isInternalDDL})
	}
	if len(texts) > 0 && !strings.HasPrefix(texts[0], resultBlockPrefix) {
		p.file.Statements[len(p.file.Statements)-1].CreatedTableWrite = p.validator.findCreatedTableWrite(statement.node)
	}
	return err
}

func (p *fileParser) translateStatement(statement fileStatement, line int) ([]string, error) {
	if copyStatement := statement.node.GetCopyStmt(); copyStatement != nil {
		return p.translateCopy(copyStatement, line)
	}
	if truncation := statement.node.GetTruncateStmt(); p.validator.truncatesExistingTables(truncation) {
		return p.translateTruncate(truncation, line)
	}
	if texts, isTranslated := translateAdvisoryLock(statement.node); isTranslated {
		p.addNote(line, advisoryLockNote)
		return texts, nil
	}
	sql, commitLine := p.translateText(statement.node, statement.sql, statement.start)
	block, usesResults := p.translateResults(fileStatement{node: statement.node, sql: sql, start: statement.start})
	if sql != statement.sql {
		translated, err := parseText(sql, statement.start)
		if err != nil {
			return nil, p.convertError(err, statement.start)
		}
		statement = translated[0]
	}
	if err := p.validateStatement(statement, false); err != nil {
		return nil, err
	}
	if commitLine > 0 && p.validator.hasTransactionState {
		return nil, newError(commitLine, statefulCommitMessage)
	}
	if usesResults {
		return []string{block}, nil
	}
	return []string{statement.sql}, nil
}
