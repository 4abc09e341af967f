package execution

import "github.com/jackc/pgx/v5"

// QueueHiddenRowDeletion deletes the captured rows of tables with row security. A
// landing sends it after its last audit.
func (t *Transaction) QueueHiddenRowDeletion(batch *pgx.Batch) {
	var leafOIDs []uint32
	for oid := range t.capture.leaves {
		if t.program.Catalog.GetTable(oid).HasRowSecurity {
			leafOIDs = append(leafOIDs, oid)
		}
	}
	if len(leafOIDs) > 0 {
		batch.Queue(`SELECT pgland.delete_captured_rows($1, $2)`, t.Secret, leafOIDs)
	}
}
