package rehearsal

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// CanNotify reports whether file can send a notification or run code that is not analyzed, under the schema and the settings of connection.
// For a file with \gset, the result holds under [proposal.File.RequireNumericVariables].
func CanNotify(ctx context.Context, connection *pgx.Conn, file *proposal.File, tables *catalog.Catalog) (bool, error) {
	static := file.ReplaceVariablesByParameters()
	if static != nil {
		file = static
	}
	analysis, err := analyzeFile(ctx, connection, file.QualifyImages(tables.IsAmbiguous), tables)
	if _, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		return true, nil
	} else if err != nil {
		return true, err
	}
	return analysis.IsOpaque() || analysis.Complete(nil, nil).SendsNotifications, nil
}
