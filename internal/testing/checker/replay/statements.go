package replay

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
	pgquery "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

// statement is one statement of a proposal file.
type statement struct {
	sql    string
	isCopy bool
	// copyData has the rows of COPY ... FROM STDIN.
	copyData string
}

// extractCopyData returns source without the rows of its COPY statements, and those rows in the order of the statements.
func extractCopyData(source string) (sql string, copyData []string) {
	var text strings.Builder
	for segment := range psql.NewScanner(source).ListSegments {
		if segment.Kind == psql.SegmentData {
			data, _ := segment.GetData()
			copyData = append(copyData, data)
		} else {
			text.WriteString(segment.Text)
		}
	}
	return text.String(), copyData
}

// splitStatements omits BEGIN, COMMIT and savepoints, which pgland ignores and which would end the checker's
// transaction. Each COPY in sql takes the first element of copyData, and remainingData has the others.
func splitStatements(sql string, copyData []string) (statements []statement, remainingData []string, err error) {
	tree, err := pgquery.Parse(sql)
	for _, parsed := range tree.GetStmts() {
		next := statement{sql: sql[parsed.StmtLocation:], isCopy: parsed.Stmt.GetCopyStmt().GetIsFrom() && len(copyData) > 0}
		if parsed.StmtLen > 0 {
			next.sql = next.sql[:parsed.StmtLen]
		}
		if next.isCopy {
			next.copyData = copyData[0]
			copyData = copyData[1:]
		}
		if parsed.Stmt.GetTransactionStmt() == nil {
			statements = append(statements, next)
		}
	}
	return statements, copyData, err
}

// executeChange executes the statements of change as role.
func executeChange(ctx context.Context, transaction pgx.Tx, role string, change section) error {
	_, err := transaction.Exec(ctx, "SET LOCAL SESSION AUTHORIZATION "+pgx.Identifier{role}.Sanitize())
	for index := 0; err == nil && index < len(change.statements); index++ {
		next := change.statements[index]
		if next.isCopy {
			_, err = transaction.Conn().PgConn().CopyFrom(ctx, strings.NewReader(next.copyData), next.sql)
		} else {
			_, err = transaction.Exec(ctx, next.sql)
		}
	}
	return err
}
