package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// CheckSessionState takes a data change, its footprint, and the sections that follow it. It returns a *model.Refusal
// if the change can make a setting that one of those could read, other than by a top-level SET, which they repeat.
func CheckSessionState(ctx context.Context, connection *pgx.Conn, file *proposal.File, executed *footprint.Footprint, laterSections []proposal.MigrationSection) error {
	if len(laterSections) == 0 || !executed.ChangesSettings {
		return nil
	}
	var line int
	var texts []string
	for index, statement := range file.Statements {
		parsed, err := syntax.Parse(statement.SQL)
		if err != nil {
			return err
		}
		isRepeated := parsed[0].Node.GetVariableSetStmt() != nil || parsed[0].Node.GetConstraintsSetStmt() != nil
		if !isRepeated && executed.MayChangeSettings(footprint.Origin{Part: footprint.PartChange, Index: index}) {
			texts = append(texts, statement.SQL)
			if line == 0 {
				line = statement.Line
			}
		}
	}
	if line == 0 {
		return nil
	}
	storedTexts, err := execution.ListStoredCode(ctx, connection, executed.SchemaObjects)
	if err != nil {
		return err
	}
	// A setting of the application's own is visible only through a function.
	readsCustomSettings := slices.ContainsFunc(laterSections, func(section proposal.MigrationSection) bool {
		return section.ChangeSource != "" || slices.ContainsFunc(section.SchemaStatements, schemastep.Statement.CanEvaluateCall)
	})
	for _, text := range slices.Concat(texts, storedTexts) {
		for _, name := range proposal.ListChangedSettings(text) {
			if readsCustomSettings || !strings.Contains(name, ".") {
				return &model.Refusal{
					Reason: model.ReasonUnsupported, Line: line,
					Message: fmt.Sprintf("the statement can change a setting (%.60q), which the parts from line %d on would not see, because each has its own session",
						name, laterSections[0].SchemaStatements[0].Line),
					Hint: "Use SET, or move the schema statements before all data statements, or submit the later statements as their own file.",
				}
			}
		}
	}
	return nil
}
