package analyzer

// A rollback discards a transactional logical message, so a trigger may emit one, as it may call pg_notify.

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const emitMessageFunction = "pg_logical_emit_message"

// isTransactionalMessage reports whether the literal arguments of a call make it emit a transactional message that is not one of pgland's.
func isTransactionalMessage(name string, arguments []*pg.Node) bool {
	if name != emitMessageFunction || len(arguments) < 2 {
		return false
	}
	prefix, isLiteral := syntax.GetStringConstant(arguments[1])
	return arguments[0].GetAConst().GetBoolval().GetBoolval() && isLiteral && !strings.HasPrefix(prefix, "pgland")
}

func newIrreversibleCallError(name string) error {
	message := fmt.Sprintf("a function, a trigger or dynamic SQL that the proposal invokes can call %s, whose effect a refusal could not undo", name)
	if name == emitMessageFunction {
		message += "; it is allowed if its first two arguments are true and a string literal that does not start with pgland"
	}
	return &proposal.Error{Message: message}
}
