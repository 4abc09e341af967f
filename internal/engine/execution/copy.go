package execution

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// checkCopyTargets refuses a COPY whose translation, an INSERT, would fire a rule.
// The file can change its search path, so tables of any schema count.
func (p *Program) checkCopyTargets() error {
	for _, target := range p.File.CopyTargets {
		for _, table := range p.Catalog.Tables {
			if table.HasInsertRule && table.Name == target.Table {
				return newCopyRuleRefusal(target, table.QualifiedName)
			}
		}
	}
	return nil
}

// VerifyCopyViews is checkCopyTargets for views, which the catalog does not have.
func (p *Program) VerifyCopyViews(ctx context.Context, connection *pgx.Conn) error {
	for _, target := range p.File.CopyTargets {
		var name *string
		err := connection.QueryRow(ctx, `SELECT min(c.oid::pg_catalog.regclass::text) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_rewrite ON ev_class = c.oid
			WHERE relname = $1 AND relkind = 'v' AND ev_type = '3'`, target.Table).Scan(&name)
		if err != nil {
			return fmt.Errorf("read the rules of views: %w", err)
		}
		if name != nil {
			return newCopyRuleRefusal(target, *name)
		}
	}
	return nil
}

func newCopyRuleRefusal(target proposal.CopyTarget, name string) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: target.Line, Table: name,
		Message: fmt.Sprintf("%s has a rule on INSERT, which COPY would bypass and pgland cannot", name),
		Hint:    "If the rule should apply, COPY into a temporary table and INSERT from it.",
	}
}

// findCopyTarget returns that of the COPY at line, or nil.
func findCopyTarget(file *proposal.File, line int) *proposal.CopyTarget {
	for index, target := range file.CopyTargets {
		if target.Line == line {
			return &file.CopyTargets[index]
		}
	}
	return nil
}

// describeCopyError returns the message for rows that PostgreSQL cannot convert.
func describeCopyError(target *proposal.CopyTarget, cause *pgconn.PgError) string {
	message := cause.Message
	if cause.Routine == "record_in" {
		message = fmt.Sprintf("the rows have %d fields, which does not fit the table's columns", target.FieldCount)
	}
	return "in the data of COPY, whose fields go to the columns by position: " + message + target.DelimiterAdvice
}
