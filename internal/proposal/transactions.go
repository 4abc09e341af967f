package proposal

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// transactionTracker follows the transactions that psql would run for a script.
type transactionTracker struct {
	// beginLine is that of the BEGIN that has no COMMIT yet, and commitLine that of the last COMMIT. Either can be 0.
	beginLine  int
	commitLine int
}

// trackTransactions follows a statement of the file, after it has been added. isExecuted is false if it was omitted.
func (p *fileParser) trackTransactions(statement fileStatement, isExecuted bool) {
	line := p.getLine(statement.start)
	switch control := statement.node.GetTransactionStmt(); control.GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		p.transactions.beginLine = line
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		p.transactions = transactionTracker{}
		if control.Chain {
			p.transactions.beginLine = line
		}
		if len(p.file.Statements) > 0 {
			p.transactions.commitLine = line
		}
	}
	switch {
	case !isExecuted:
	case hasCommitInBody(statement.node):
		p.file.InnerCommitLine = line
	case p.transactions.commitLine > 0:
		p.file.InnerCommitLine = max(p.file.InnerCommitLine, p.transactions.commitLine)
	}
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
	for index := 1; index < len(tokens); index++ {
		if tokens[index].Token == pg.Token_COMMIT && precedesStatement([]byte(body), tokens[index-1]) {
			return true
		}
	}
	return false
}

// checkOpenTransaction rejects a script whose last transaction psql would roll back.
func (p *fileParser) checkOpenTransaction() error {
	if p.transactions.beginLine == 0 {
		return nil
	}
	return newError(p.transactions.beginLine,
		"this transaction has no COMMIT, so psql would roll it back; add COMMIT or delete BEGIN, and use `pgland submit` to see the result without landing it")
}

// FindTransactionState returns the first construct in SQL or PL/pgSQL code whose effect a COMMIT would end, or "".
// It also searches string literals, which can be parts of dynamic SQL and therefore cannot be parsed.
func FindTransactionState(code string) string {
	tokens, _ := syntax.Scan(code) // Text that cannot be scanned is no SQL.
	for index, token := range tokens {
		next := pg.Token_NUL
		if index+1 < len(tokens) {
			next = tokens[index+1].Token
		}
		switch {
		case token.Token == pg.Token_SET && next == pg.Token_LOCAL:
			return "SET LOCAL"
		case token.Token == pg.Token_SET && next == pg.Token_CONSTRAINTS:
			return "SET CONSTRAINTS"
		case token.Token == pg.Token_ON && next == pg.Token_COMMIT && (index+2 == len(tokens) || tokens[index+2].Token != pg.Token_PRESERVE):
			return "ON COMMIT"
		case token.Token == pg.Token_IDENT && getTokenText([]byte(code), token) == "set_config" && !endsWithFalse(tokens[index+1:]):
			return "set_config with is_local"
		case token.Token == pg.Token_SCONST:
			text, _ := syntax.GetStringConstant(syntax.ParseExpression(code[token.Start:token.End]))
			if found := FindTransactionState(text); found != "" {
				return found
			}
		}
	}
	return ""
}

// endsWithFalse reports whether the last argument of the list that begins tokens is the literal false.
func endsWithFalse(tokens []*syntax.Token) bool {
	depth := 0
	end := slices.IndexFunc(tokens, func(token *syntax.Token) bool {
		switch token.Token {
		case pg.Token_ASCII_40:
			depth++
		case pg.Token_ASCII_41:
			depth--
		}
		return depth == 0
	})
	return end >= 2 && tokens[end-1].Token == pg.Token_FALSE_P && tokens[end-2].Token == pg.Token_ASCII_44
}
