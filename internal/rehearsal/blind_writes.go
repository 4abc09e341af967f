package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/model"
)

// ReanalyzeBlindWrites returns what e.BlindWrites would be under the schema and the settings of connection.
// It returns a *model.Refusal if a rehearsal under them would refuse the file's translation.
func (e *Evidence) ReanalyzeBlindWrites(ctx context.Context, connection *pgx.Conn, file *proposal.File, tables *catalog.Catalog) ([]execution.BlindWrite, error) {
	analysis, err := analyzeFile(ctx, connection, file.QualifyImages(tables.IsAmbiguous), tables)
	if err != nil {
		return nil, err
	}
	writes, err := exemptDerivedColumns(ctx, connection, tables, analysis.BlindWrites, e.AccessedTables)
	if err != nil {
		return nil, err
	}
	for _, write := range e.BlindWrites {
		if write.HasLiteralValues { // Only a trace finds some of these.
			writes = append(writes, write)
		}
	}
	program, err := execution.NewProgram(file, tables, nil)
	if err != nil {
		return nil, err
	}
	return writes, verifyTranslation(ctx, connection, program, analysis.Complete(e.AccessedTables, nil))
}

// analyzeFile returns a defect of file as a *model.Refusal.
func analyzeFile(ctx context.Context, connection *pgx.Conn, file *proposal.File, tables *catalog.Catalog) (*footprint.Analysis, error) {
	analysis, err := footprint.Analyze(ctx, connection, file, tables)
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		return nil, &model.Refusal{Reason: model.ReasonSQLError, Message: fileError.Message, Line: fileError.Line}
	} else if err != nil {
		return nil, fmt.Errorf("analyse the proposal: %w", err)
	}
	return analysis, nil
}

// exemptDerivedColumns completes writes for the tables that hidden writes reached, which
// are known only after an execution. It ignores those of writtenOIDs that are not root tables.
func exemptDerivedColumns(
	ctx context.Context, connection *pgx.Conn, tables *catalog.Catalog, writes []execution.BlindWrite, writtenOIDs []uint32,
) ([]execution.BlindWrite, error) {
	if !slices.ContainsFunc(writes, func(write execution.BlindWrite) bool { return write.Table == "" }) {
		return writes, nil
	}
	for _, oid := range writtenOIDs {
		root := tables.GetRoot(oid)
		if root == nil || root.OID != oid {
			continue
		}
		columns, err := footprint.ListDerivedColumns(ctx, connection, tables, oid)
		if err != nil {
			return nil, fmt.Errorf("analyse the triggers: %w", err)
		}
		if len(columns) > 0 {
			writes = append(writes, execution.BlindWrite{StatementIndex: footprint.InTrigger, Table: root.QualifiedName, Columns: columns, Kind: footprint.BlindExempt})
		}
	}
	return writes, nil
}
