package execution

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// SelectAccessedTables returns those of tableOIDs that the transaction has locked or scanned, also in a subtransaction
// that was rolled back. Unless it began with Options.RecordsAccesses, the session's earlier transactions can count too.
func (t *Transaction) SelectAccessedTables(ctx context.Context, tableOIDs []uint32) (accessedOIDs []uint32, err error) {
	rows, _ := t.session.connection.Query(ctx, `SELECT * FROM pgland.list_table_accesses($1)`, tableOIDs)
	var access tableAccess
	_, err = pgx.ForEachRow(rows, []any{&access.OID, &access.Count, &access.IsLocked}, func() error {
		if t.audit.isNewAccess(access) {
			accessedOIDs = append(accessedOIDs, access.OID)
		}
		return nil
	})
	return accessedOIDs, translateError(err)
}

func (a *audit) isNewAccess(access tableAccess) bool {
	return access.IsLocked || access.Count != a.initialAccessCounts[access.OID]
}
