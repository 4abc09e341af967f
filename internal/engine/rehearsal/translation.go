package rehearsal

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// verifyTranslation returns a *model.Refusal if a statement that the parser has omitted or
// rewritten can change the result, under the schema of connection.
func verifyTranslation(ctx context.Context, connection *pgx.Conn, program *execution.Program, executed *footprint.Footprint) error {
	return cmp.Or(program.VerifyInnerCommit(ctx, connection, executed), program.VerifyCopyViews(ctx, connection),
		program.VerifyApplicationName(ctx, connection, executed.SchemaObjects), verifyOmittedSavepoint(program.File.SavepointLine, executed),
		verifyTriggerSwitchScopes(program, executed))
}

// verifyTranslatedObjects is the part of that verification which precedes the execution. That disables triggers, and a failing DELETE would hide the cause.
func verifyTranslatedObjects(ctx context.Context, connection *pgx.Conn, program *execution.Program) error {
	return cmp.Or(verifyTruncations(ctx, connection, program.File), verifyTriggerSwitchStates(ctx, connection, program))
}

// verifyOmittedSavepoint returns a *model.Refusal if the file has a SAVEPOINT at line, and can observe it.
func verifyOmittedSavepoint(line int, executed *footprint.Footprint) error {
	if line == 0 || !executed.CanObserveSavepoints() {
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: line,
		Message: "SAVEPOINT would change the xmin of the written rows, and the proposal reads xmin or xmax, or has code that cannot be analysed",
		Hint:    "Delete SAVEPOINT and RELEASE. An error refuses the whole proposal in any case.",
	}
}
