package rehearsal

import (
	"context"
	"errors"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// SetErrorScope completes the model.CodeError of failure, if it has one. That is the error of a rehearsal of file in session, which has been rolled back.
func SetErrorScope(ctx context.Context, session *execution.Session, file *proposal.File, tables *catalog.Catalog, failure error) {
	refusal, isRefusal := errors.AsType[*model.Refusal](failure)
	if !isRefusal || refusal.CodeError == nil {
		return
	}
	refusal.CodeError.Scope = &model.ErrorScope{}
	analysis, err := analyzeFile(ctx, session.GetConnection(), file.QualifyImages(tables.IsAmbiguous), tables)
	if err == nil {
		refusal.CodeError.Scope = NewErrorScope(analysis.Complete(nil, nil))
	}
}

// NewErrorScope returns the objects that an execution with the footprint executed can use. executed can be nil.
func NewErrorScope(executed *footprint.Footprint) *model.ErrorScope {
	if executed == nil || executed.IsOpaque {
		return &model.ErrorScope{}
	}
	return &model.ErrorScope{ObjectOIDs: executed.SchemaObjects}
}
