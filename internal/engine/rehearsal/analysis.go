package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// ReanalyzeOverwrites returns what e.Overwrites would be under the schema and the settings of connection.
// It returns a *model.Refusal if a rehearsal under them would refuse the file's translation.
func (e *Evidence) ReanalyzeOverwrites(ctx context.Context, connection *pgx.Conn, file *proposal.File, tables *catalog.Catalog) (overwrite.Analysis, error) {
	analysis, err := analyzeFile(ctx, connection, file.QualifyImages(tables.IsAmbiguous), tables)
	if err != nil {
		return overwrite.Analysis{}, err
	}
	program, err := execution.NewProgram(file, tables)
	if err != nil {
		return overwrite.Analysis{}, err
	}
	return analysis.Overwrites, cmp.Or(verifyTranslatedObjects(ctx, connection, program), verifyTranslation(ctx, connection, program, analysis.Complete(e.AccessedTables, nil)))
}

// analyzeFile returns a defect of file as a *model.Refusal.
func analyzeFile(ctx context.Context, connection *pgx.Conn, file *proposal.File, tables *catalog.Catalog) (*analyzer.Analysis, error) {
	analysis, err := analyzer.Analyze(ctx, connection, file, tables)
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		return nil, &model.Refusal{Reason: model.ReasonSQLError, Message: fileError.Message, Line: fileError.Line}
	} else if err != nil {
		return nil, fmt.Errorf("analyse the proposal: %w", err)
	}
	return analysis, nil
}
