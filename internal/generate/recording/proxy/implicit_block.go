package proxy

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// beginImplicitBlock gives the statements of a simple query the transaction block that LOCK and DECLARE need,
// and that the extended protocol does not begin. It leaves them as they are if they control the transaction.
func (s *session) beginImplicitBlock(statements []syntax.Statement) error {
	isFirst := s.server.TxStatus == 'I' && !s.transaction.hasOtherStatement
	s.transaction.hasOtherStatement = true
	if !isFirst || slices.ContainsFunc(statements, func(statement syntax.Statement) bool { return statement.Node.GetTransactionStmt() != nil }) {
		return nil
	}
	s.transaction.isImplicitBlock = true
	_, err := s.server.queryRow("BEGIN", nil, nil, nil)
	return err
}

// endImplicitTransaction has the effect of the client's Sync.
func (s *session) endImplicitTransaction() error {
	_, err := s.server.runToReady(&pgproto3.Sync{})
	if err == nil && s.transaction.isImplicitBlock {
		ending := "COMMIT"
		if s.hasFailed {
			ending = "ROLLBACK"
		}
		_, err = s.server.query(ending)
	}
	return err
}
