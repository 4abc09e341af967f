package execution

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/model"
)

// checkCopyTargets refuses a COPY whose translation, an INSERT, would fire a rule.
// The file can change its search path, so tables of any schema count.
func (p *Program) checkCopyTargets() error {
	for _, target := range p.File.CopyTargets {
		for _, table := range p.Catalog.Tables {
			if table.HasInsertRule && table.Name == target.Table {
				return &model.Refusal{
					Reason: model.ReasonUnsupported, Line: target.Line, Table: table.QualifiedName,
					Message: fmt.Sprintf("%s has a rule on INSERT, which COPY would bypass and pgland cannot", table.QualifiedName),
					Hint:    "If the rule should apply, COPY into a temporary table and INSERT from it.",
				}
			}
		}
	}
	return nil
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
