package proposal

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// transactionTracker follows the transactions that psql would run for a script.
type transactionTracker struct {
	// beginLine is that of the BEGIN that has no COMMIT yet, and commitLine that of the last COMMIT. Either can be 0.
	beginLine  int
	commitLine int
	// autocommitLine is that of the last write outside a transaction block, which psql commits at once. It can be 0.
	autocommitLine int
	// isEmpty is true if an ignored statement began the transaction, and only such statements have followed.
	isEmpty bool
	// autocommitChanges is in the order of the file.
	autocommitChanges []autocommitChange
}

// autocommitChange is an assignment to psql's variable AUTOCOMMIT. While that is off, a statement begins a transaction.
type autocommitChange struct {
	line int
	isOn bool
}

// trackAutocommit follows the arguments of \set or \unset. A value that is not plainly true counts as false.
func (t *transactionTracker) trackAutocommit(line int, arguments string) {
	if words := strings.Fields(strings.ReplaceAll(arguments, "'", "")); len(words) > 0 && words[0] == "AUTOCOMMIT" {
		isOn := len(words) == 2 && slices.Contains([]string{"on", "true", "yes", "1"}, strings.ToLower(words[1]))
		t.autocommitChanges = append(t.autocommitChanges, autocommitChange{line: line, isOn: isOn})
	}
}

func (t *transactionTracker) isAutocommitOff(line int) (isOff bool) {
	for _, change := range t.autocommitChanges {
		if change.line < line {
			isOff = !change.isOn
		}
	}
	return isOff
}

// trackTransactions follows a statement of the file, after it has been added. isExecuted is false if it was omitted.
func (p *fileParser) trackTransactions(statement fileStatement, isExecuted bool) {
	line := p.getLine(statement.start)
	switch control := statement.node.GetTransactionStmt(); control.GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		p.transactions.beginLine, p.transactions.isEmpty = line, false
		p.transactions.commitLine = max(p.transactions.commitLine, p.transactions.autocommitLine)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		p.transactions.beginLine = 0
		if control.Chain {
			p.transactions.beginLine = line
		}
		if len(p.file.Statements) > 0 {
			p.transactions.commitLine = line
		}
	}
	if statement.node.GetTransactionStmt() == nil && p.transactions.beginLine == 0 && p.transactions.isAutocommitOff(line) {
		p.transactions.beginLine, p.transactions.isEmpty = line, true
	}
	p.transactions.isEmpty = p.transactions.isEmpty && !isExecuted
	if isExecuted && p.transactions.beginLine == 0 && p.mayWritePermanentTable(statement.node) {
		p.transactions.autocommitLine = line
	}
	switch {
	case !isExecuted:
	case hasCommitInBody(statement.node):
		p.file.InnerCommitLine = line
	case p.transactions.commitLine > 0:
		p.file.InnerCommitLine = max(p.file.InnerCommitLine, p.transactions.commitLine)
	}
}

var writeKeywordPattern = regexp.MustCompile(`(?i)\b(insert|update|delete|merge|execute|call)\b`)

// mayWritePermanentTable reports whether statement is a CALL or a DO block with a writing keyword, or has a write whose target is not temporary.
func (p *fileParser) mayWritePermanentTable(statement *pg.Node) bool {
	if block := statement.GetDoStmt(); block != nil {
		body, _ := syntax.GetDoBlock(block)
		return writeKeywordPattern.MatchString(body)
	}
	return syntax.Contains(statement, func(node any) bool {
		switch node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CopyStmt:
			write, hasTarget := node.(interface{ GetRelation() *pg.RangeVar })
			return hasTarget && write.GetRelation() != nil && !p.validator.isTemporaryRelation(write.GetRelation())
		case *pg.CallStmt:
			return true
		}
		return false
	})
}

func hasCommitInBody(statement *pg.Node) bool {
	block := statement.GetDoStmt()
	if function := statement.GetCreateFunctionStmt(); function.GetIsProcedure() {
		block = &pg.DoStmt{Args: function.Options}
	}
	if block == nil {
		return false
	}
	body, _ := syntax.GetDoBlock(block)
	tokens, _ := syntax.Scan(body) // The validation reports an error.
	for index, isStart := range findStatementStarts([]byte(body), tokens) {
		if isStart && tokens[index].Token == pg.Token_COMMIT {
			return true
		}
	}
	return false
}

// checkOpenTransaction rejects a script whose last transaction psql would roll back.
func (p *fileParser) checkOpenTransaction() error {
	if p.transactions.beginLine == 0 || p.transactions.isEmpty {
		return nil
	}
	return newError(p.transactions.beginLine,
		"this transaction has no COMMIT, so psql would roll it back; add COMMIT, or delete BEGIN or AUTOCOMMIT, and use `pgland submit` to see the result without landing it")
}
