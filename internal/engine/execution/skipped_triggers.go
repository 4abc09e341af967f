package execution

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// verifySkippedTriggers returns a *model.Refusal if a directive skip-trigger names no table, or a partition.
func (p *Program) verifySkippedTriggers() error {
	for _, trigger := range p.File.SkippedTriggers {
		table := p.Catalog.FindTable(trigger.Schema, trigger.Table)
		if table == nil || table.OID != table.RootOID {
			return &model.Refusal{
				Reason: model.ReasonSQLError, Line: trigger.Line,
				Message: fmt.Sprintf("pgland:skip-trigger names the table %q, which does not exist or is a partition", trigger.Table),
			}
		}
	}
	return nil
}

// queueSkippedTriggers disables the file's skipped triggers until the verdict.
func (t *Transaction) queueSkippedTriggers(batch *pgx.Batch) {
	for _, trigger := range t.program.File.SkippedTriggers {
		table := t.program.Catalog.FindTable(trigger.Schema, trigger.Table)
		batch.Queue(`SELECT pgland.skip_trigger($1, $2, $3)`, t.Secret, table.OID, trigger.Name)
		t.QueueOwnWrites(batch)
	}
}
