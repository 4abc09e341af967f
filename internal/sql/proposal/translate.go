package proposal

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// A proposal has the result that it would have alone, in one transaction. This file
// removes what a script needs only when it runs beside others or in several.

const (
	beginNote  = "BEGIN is ignored: the whole proposal is one transaction."
	commitNote = "COMMIT is ignored: the whole proposal is one transaction."
	sleepNote  = "pg_sleep between batches is ignored: pgland paces the landing."
	// emptyStatement replaces an omitted statement of a PL/pgSQL body.
	emptyStatement = "NULL"
)

// ignoredSettings holds patterns for the settings that pgland controls and that no row depends on.
var ignoredSettings = []string{"*_timeout", "synchronous_commit", "application_name", "transaction_isolation", "default_transaction_isolation"}

// explainOmission returns the note for a statement that is not executed, or "".
func (p *fileParser) explainOmission(statement *pg.Node) string {
	if requestsSerializable(statement) {
		return ""
	}
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.TransactionStmt:
		switch node.Kind {
		case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
			return selectMessage(!isReadOnly(node.Options), beginNote)
		case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
			return commitNote
		case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE:
			return "The savepoint is ignored: an error refuses the whole proposal."
		}
	case *pg.VariableSetStmt:
		return selectMessage(isIgnoredSetting(node), "The setting is ignored: pgland controls it.")
	case *pg.LockStmt:
		return lockNote
	case *pg.VacuumStmt:
		return selectMessage(!p.validator.analyzesTemporaryTables(node), "VACUUM and ANALYZE of permanent tables are ignored: run them after the landing.")
	case *pg.ExplainStmt:
		return selectMessage(!slices.ContainsFunc(node.Options, func(option *pg.Node) bool { return option.GetDefElem().Defname == "analyze" }),
			"EXPLAIN is ignored: it does not execute its statement.")
	}
	return ""
}

// requestsSerializable reports whether statement selects the isolation level SERIALIZABLE.
func requestsSerializable(statement *pg.Node) bool {
	isSetting := slices.Contains([]string{"transaction", "session characteristics", "transaction_isolation", "default_transaction_isolation"},
		strings.ToLower(statement.GetVariableSetStmt().GetName()))
	return (isSetting || statement.GetTransactionStmt() != nil) && syntax.Contains(statement, func(node any) bool {
		constant, _ := node.(*pg.A_Const)
		return strings.EqualFold(constant.GetSval().GetSval(), "serializable")
	})
}

// selectsIsolationLevel reports whether statement sets the isolation level of the current transaction.
func selectsIsolationLevel(statement *pg.Node) bool {
	setting := statement.GetVariableSetStmt()
	options := statement.GetTransactionStmt().GetOptions()
	if strings.EqualFold(setting.GetName(), "transaction") {
		options = setting.Args
	}
	return strings.EqualFold(setting.GetName(), "transaction_isolation") && len(setting.Args) > 0 ||
		slices.ContainsFunc(options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "transaction_isolation" })
}

func isReadOnly(options []*pg.Node) bool {
	return slices.ContainsFunc(options, func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "transaction_read_only" && option.GetDefElem().Arg.GetAConst().GetIval().GetIval() == 1
	})
}

func isIgnoredSetting(statement *pg.VariableSetStmt) bool {
	value := ""
	if len(statement.Args) == 1 {
		value, _ = syntax.GetStringConstant(statement.Args[0])
	}
	switch name := strings.ToLower(statement.Name); name {
	case "transaction", "session characteristics":
		return !isReadOnly(statement.Args)
	case "client_encoding":
		return isUTF8(value)
	default:
		return !strings.Contains(name, ".") && matchesAny(ignoredSettings, name)
	}
}

// isSleep reports whether statement does nothing but call pg_sleep.
func isSleep(statement *pg.SelectStmt) bool {
	if len(statement.GetTargetList()) != 1 {
		return false
	}
	call := statement.TargetList[0].GetResTarget().Val.GetFuncCall()
	schema, name := syntax.SplitName(call.GetFuncname())
	return (schema == "" || schema == "pg_catalog") && (name == "pg_sleep" || name == "pg_sleep_for") && !syntax.Contains(statement, func(node any) bool {
		switch node.(type) {
		case *pg.FuncCall, *pg.RangeVar:
			return node != call
		}
		return false
	})
}

// translateText returns the text of a statement that begins at offset, with SKIP
// LOCKED and NOWAIT removed. In a DO block or a procedure it also removes omitted statements,
// and commitLine is that of a COMMIT among them.
func (p *fileParser) translateText(statement *pg.Node, sql string, offset int) (translated string, commitLine int) {
	block := statement.GetDoStmt()
	if statement.GetCreateFunctionStmt().GetIsProcedure() {
		block = &pg.DoStmt{Args: statement.GetCreateFunctionStmt().Options}
	}
	isBlock := block != nil
	hasLockingClause := syntax.Contains(statement, func(node any) bool {
		_, isLockingClause := node.(*pg.LockingClause)
		return isLockingClause
	})
	if !isBlock && !hasLockingClause {
		return sql, 0
	}
	text := []byte(sql)
	code, start := text, 0
	if isBlock {
		// A body in single quotes is found only if it has no escapes.
		body, _ := syntax.GetDoBlock(block)
		start = strings.Index(sql, body)
		if start < 0 {
			return sql, 0
		}
		code = text[start : start+len(body)]
		offset += start
	}
	tokens, _ := syntax.Scan(string(code)) // The validation reports an error.
	isStart := findStatementStarts(code, tokens)
	words := make([]string, len(tokens))
	for index, token := range tokens {
		words[index] = getTokenText(code, token)
	}
	var commitIndexes, utilityOffsets []int
	hasLoop := false
	for index, token := range tokens {
		hasLoop = hasLoop || getTokenText(code, token) == "loop"
		line := p.getLine(offset + int(token.Start))
		if policy := findWaitPolicy(tokens[index:]); len(policy) > 0 {
			replaceTokens(code, policy, "")
			p.addNote(line, "SKIP LOCKED and NOWAIT are ignored: the proposal has the result that it would have alone.")
		}
		if !isBlock || index == 0 || !isStart[index] {
			continue
		}
		switch p.omitBlockStatement(code, tokens[index:], line, hasLoop) {
		case sleepNote:
		case "":
			if slices.Contains(p.committingProcedures, getCalledTemporaryName(words[index:])) {
				commitIndexes = append(commitIndexes, index)
			}
		case commitNote:
			commitLine, commitIndexes = line, append(commitIndexes, index)
		default:
			utilityOffsets = append(utilityOffsets, start+int(token.Start))
		}
	}
	if function := statement.GetCreateFunctionStmt(); function != nil && len(commitIndexes) > 0 {
		_, name := syntax.SplitName(function.Funcname)
		p.committingProcedures = append(p.committingProcedures, strings.ToLower(name))
	}
	if index := findProtectedCommit(words, commitIndexes); index >= 0 {
		p.addError(newError(p.getLine(offset+int(tokens[index].Start)), protectedCommitMessage))
	}
	for _, index := range commitIndexes {
		for _, query := range listLoopQueries(words, isStart, index) {
			p.addCommittingLoop(CommittingLoop{Line: p.getLine(offset + int(tokens[index].Start)), Words: query})
		}
	}
	if len(utilityOffsets) > 0 && canReadOmittedRowCount(words, isStart) {
		return insertRowCountResets(text, utilityOffsets), commitLine
	}
	return string(text), commitLine
}

// findWaitPolicy returns the tokens SKIP LOCKED or NOWAIT of the locking clause that begins tokens.
func findWaitPolicy(tokens []*syntax.Token) []*syntax.Token {
	index := 0
	skipToken := func(kinds ...pg.Token) bool {
		isMatch := index < len(tokens) && slices.Contains(kinds, tokens[index].Token)
		if isMatch {
			index++
		}
		return isMatch
	}
	if !skipToken(pg.Token_FOR) {
		return nil
	}
	skipToken(pg.Token_NO)
	skipToken(pg.Token_KEY)
	if !skipToken(pg.Token_UPDATE, pg.Token_SHARE) {
		return nil
	}
	for hasName := skipToken(pg.Token_OF); hasName; hasName = skipToken(pg.Token_ASCII_44) {
		index++
	}
	start := index
	if skipToken(pg.Token_NOWAIT) || skipToken(pg.Token_SKIP) && skipToken(pg.Token_LOCKED) {
		return tokens[start:index]
	}
	return nil
}

// findStatementStarts returns, for each token of a PL/pgSQL body, whether a statement can begin with it.
// A declaration and the label after END LOOP are not statements.
func findStatementStarts(code []byte, tokens []*syntax.Token) []bool {
	isStart := make([]bool, len(tokens))
	isInDeclarations := false
	previous := ";"
	for index, token := range tokens {
		text := getTokenText(code, token)
		followsBoundary := slices.Contains([]string{";", "begin", "then", "else", "loop"}, previous)
		switch {
		case isInDeclarations:
			isInDeclarations = text != "begin" || previous != ";" && previous != "declare"
		case text == "declare":
			// After THEN or ELSE of a CASE expression it names a column, and an operator or a keyword such as END follows.
			precedesName := index+1 < len(tokens) && (tokens[index+1].Token == pg.Token_IDENT || tokens[index+1].KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD)
			isInDeclarations = previous == ">>" || followsBoundary && (precedesName || previous != "then" && previous != "else")
		case previous == "loop" && index > 2 && tokens[index-2].Token == pg.Token_END_P && tokens[index-3].Token == pg.Token_ASCII_59:
		default:
			isStart[index] = followsBoundary
		}
		previous = text
	}
	return isStart
}

func getTokenText(code []byte, token *syntax.Token) string {
	return strings.ToLower(string(code[token.Start:max(token.Start, token.End)]))
}

// omitBlockStatement replaces the PL/pgSQL statement that begins tokens by NULL, if it is one to omit.
func (p *fileParser) omitBlockStatement(code []byte, tokens []*syntax.Token, line int, hasLoop bool) (note string) {
	const maxTokenCount = 100
	keyword := getTokenText(code, tokens[0])
	if !slices.Contains([]string{"commit", "set", "reset", "lock", "analyze", "perform"}, keyword) {
		return ""
	}
	end := slices.IndexFunc(tokens[:min(len(tokens), maxTokenCount)], func(token *syntax.Token) bool { return token.Token == pg.Token_ASCII_59 })
	if end < 0 {
		return ""
	}
	statements, err := syntax.Parse(strings.Replace(keyword, "perform", "select", 1) + string(code[tokens[0].End:tokens[end].Start]))
	if err != nil {
		return ""
	}
	note = p.explainOmission(statements[0].Node)
	replacement := emptyStatement
	if hasLoop && isSleep(statements[0].Node.GetSelectStmt()) {
		note = sleepNote
		replacement = "PERFORM 1" // It sets FOUND and ROW_COUNT as the call does.
		end = findCallEnd(tokens[:end])
	}
	if note != "" {
		p.addTableLocks(statements[0].Node, len(p.file.Statements)+1)
		replaceTokens(code, tokens[:end], replacement)
		p.addNote(line, note)
	}
	return note
}

// findCallEnd returns the index after the parenthesis that closes the first one in tokens.
func findCallEnd(tokens []*syntax.Token) int {
	depth := 0
	return 1 + slices.IndexFunc(tokens, func(token *syntax.Token) bool {
		switch token.Token {
		case pg.Token_ASCII_40:
			depth++
		case pg.Token_ASCII_41:
			depth--
		default:
			return false
		}
		return depth == 0
	})
}

// replaceTokens overwrites tokens with replacement and spaces, so that offsets and lines are kept.
func replaceTokens(code []byte, tokens []*syntax.Token, replacement string) {
	for index := tokens[0].Start; index < tokens[len(tokens)-1].End; index++ {
		if code[index] != '\n' {
			code[index] = ' '
		}
	}
	copy(code[tokens[0].Start:], replacement)
}

// endsAtCommit reports whether node sets state that lasts until the end of its transaction.
func endsAtCommit(node any) bool {
	switch node := node.(type) {
	case *pg.VariableSetStmt:
		return node.IsLocal
	case *pg.ConstraintsSetStmt:
		return true
	case *pg.CreateStmt:
		return node.Oncommit >= pg.OnCommitAction_ONCOMMIT_DELETE_ROWS
	case *pg.IntoClause:
		return node.OnCommit >= pg.OnCommitAction_ONCOMMIT_DELETE_ROWS
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if name == "set_config" && len(node.Args) == 3 {
			isLocal := node.Args[2].GetAConst().GetBoolval()
			return isLocal == nil || isLocal.Boolval
		}
	}
	return false
}
