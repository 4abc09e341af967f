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
	// variablePrefix is the argument of the \gset that ends the statement, or nil.
	variablePrefix *string
}

// extractSQL returns source without its meta-commands and the rows of its COPY statements, and those rows in the order of the statements.
// Each \gset becomes a statement after its own, and each use of its variables a placeholder.
func extractSQL(source string) (sql string, copyData []string, err error) {
	script, err := psql.Resolve(source, psql.Options{})
	if err != nil {
		return "", nil, err
	}
	var text strings.Builder
	var results psql.ResultTracker
	for segment := range psql.NewScanner(script.Text).ListSegments {
		replacement := segment.Text
		switch segment.Kind {
		case psql.SegmentData:
			data, _ := segment.GetData()
			copyData = append(copyData, data)
			continue
		case psql.SegmentCommand:
			replacement, err = translateCommand(segment, &results)
			if err != nil {
				return "", nil, err
			}
			text.WriteString(replacement)
			continue
		case psql.SegmentVariable:
			variable, isAssigned := results.FindVariable(segment.Text)
			if isAssigned {
				replacement = formatPlaceholder(variable.Name, segment.Text[1])
			}
		case psql.SegmentSQL:
		}
		results.AddSQL(replacement)
		text.WriteString(replacement)
	}
	return text.String(), copyData, nil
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
		prefix, isAssignment := strings.CutPrefix(parsed.Stmt.GetVariableShowStmt().GetName(), assignmentMarker)
		if isAssignment {
			statements[len(statements)-1].variablePrefix = &prefix
		} else if parsed.Stmt.GetTransactionStmt() == nil {
			statements = append(statements, next)
		}
	}
	return statements, copyData, err
}

// executeChange executes the statements of change as role.
func executeChange(ctx context.Context, transaction pgx.Tx, role string, change section) error {
	variables := change.variables
	_, err := transaction.Exec(ctx, "SET LOCAL SESSION AUTHORIZATION "+pgx.Identifier{role}.Sanitize())
	for index := 0; err == nil && index < len(change.statements); index++ {
		next := change.statements[index]
		switch {
		case next.isCopy:
			_, err = transaction.Conn().PgConn().CopyFrom(ctx, strings.NewReader(next.copyData), next.sql)
		case next.variablePrefix != nil:
			err = variables.assignResult(*next.variablePrefix, transaction.Conn().PgConn().ExecParams(ctx, variables.substitute(next.sql), nil, nil, nil, nil).Read())
		default:
			_, err = transaction.Exec(ctx, variables.substitute(next.sql))
		}
	}
	return err
}
