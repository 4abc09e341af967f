package migration

import (
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// CheckSessionState takes a data change that another one follows, and its footprint. It returns a *model.Refusal if
// the change can make a setting other than by a top-level SET, which the later change repeats.
func CheckSessionState(file *proposal.File, executed *footprint.Footprint) error {
	for index, statement := range file.Statements {
		parsed, err := syntax.Parse(statement.SQL)
		if err != nil {
			return err
		}
		isRepeated := parsed[0].Node.GetVariableSetStmt() != nil || parsed[0].Node.GetConstraintsSetStmt() != nil
		if !isRepeated && executed.ChangesSettings && executed.MayChangeSettings(footprint.Origin{Part: footprint.PartChange, Index: index}) {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: statement.Line,
				Message: "the statement can change a setting, which the data change after the next schema statement would not see, because it has its own session",
				Hint:    "Use SET, or move the schema statements before or after all data statements.",
			}
		}
	}
	return nil
}
