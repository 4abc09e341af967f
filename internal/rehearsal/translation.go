package rehearsal

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
)

// verifyTranslation returns a *model.Refusal if a statement that the parser has omitted or
// rewritten can change the result, under the schema of connection.
func verifyTranslation(ctx context.Context, connection *pgx.Conn, program *execution.Program, executed *footprint.Footprint) error {
	return cmp.Or(program.VerifyInnerCommit(ctx, connection, executed.SchemaObjects), program.VerifyCopyViews(ctx, connection),
		program.VerifyApplicationName(ctx, connection, executed.SchemaObjects))
}
