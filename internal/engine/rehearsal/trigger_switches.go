package rehearsal

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// isSwitchRestoredSQL is true if the role can disable the trigger $2 of the table $1, and ENABLE TRIGGER gives it and its copies their present state.
const isSwitchRestoredSQL = `
	SELECT pg_catalog.pg_has_role(relowner, 'USAGE') AND NOT EXISTS (
	  SELECT FROM pg_catalog.pg_trigger WHERE tgname = $2 AND tgenabled <> 'O' AND coalesce(pg_catalog.pg_partition_root(tgrelid), tgrelid) = c.oid)
	FROM pg_catalog.pg_class c WHERE oid = $1`

// verifyTriggerSwitchStates returns a *model.Refusal if the file's DISABLE TRIGGER would fail, or its ENABLE TRIGGER would leave another state.
func verifyTriggerSwitchStates(ctx context.Context, connection *pgx.Conn, program *execution.Program) error {
	for _, pair := range program.File.TriggerSwitches {
		table := program.Catalog.FindTable(pair.Schema, pair.Table) // The program has verified it.
		var isRestored bool
		err := connection.QueryRow(ctx, isSwitchRestoredSQL, table.OID, pair.Name).Scan(&isRestored)
		if err != nil {
			return fmt.Errorf("examine the trigger %s: %w", pair.Name, err)
		}
		if !isRestored {
			return newSwitchRefusal(pair, "the role does not own %s, or ENABLE TRIGGER would leave %s in another state than it has now", table.QualifiedName, pair.Name)
		}
	}
	return nil
}

// verifyTriggerSwitchScopes returns a *model.Refusal if a statement outside a pair can fire its trigger.
func verifyTriggerSwitchScopes(program *execution.Program, executed *footprint.Footprint) error {
	for _, pair := range program.File.TriggerSwitches {
		if pair.Schema == "" && executed.ChangesMeaning {
			return newSwitchRefusal(pair, "the file can change settings such as search_path, and the name %s has no schema", pair.Table)
		}
		table := program.Catalog.FindTable(pair.Schema, pair.Table)
		uses := executed.IndexUses()
		for index, statement := range program.File.Statements {
			isOutside := index < pair.StartIndex || index >= pair.EndIndex
			if isOutside && (len(executed.Uses) == 0 || uses.MayWrite(footprint.Origin{Part: footprint.PartChange, Index: index}, table.OID)) {
				return newSwitchRefusal(pair, "the statement of line %d can fire the trigger %s, and pgland skips a trigger only in the whole change", statement.Line, pair.Name)
			}
		}
	}
	return nil
}

func newSwitchRefusal(pair proposal.TriggerSwitch, format string, arguments ...any) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: pair.Line, Message: fmt.Sprintf(format, arguments...),
		Hint: fmt.Sprintf("To skip the trigger in the whole change, replace DISABLE TRIGGER and ENABLE TRIGGER with the line `%s`.", pair.FormatDirective()),
	}
}
