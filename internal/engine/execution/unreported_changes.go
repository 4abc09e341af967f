package execution

// This file detects the changes of the catalog that fire no event trigger, and so leave the schema version as it was.

import (
	"slices"

	"github.com/jackc/pgx/v5"
)

// QueueFenceCheck follows a fence's locks. It repeats the part of the audit that other
// sessions can invalidate, because no step, and so no audit, need follow.
func (t *Transaction) QueueFenceCheck(batch *pgx.Batch) { t.queueUnreportedChangeCheck(batch) }

// queueUnreportedChangeCheck fails with ErrSchemaChanged if such a change has affected
// the program's objects since its first call, or if the proposal has used a table that the catalog lacks.
func (t *Transaction) queueUnreportedChangeCheck(batch *pgx.Batch) {
	dependencies := t.program.Dependencies
	if t.options.IsRehearsal || dependencies == nil || dependencies.IsOpaque {
		t.queueUnknownTableCheck(batch)
	}
	if t.options.IsRehearsal {
		return // Nothing else commits on a branch.
	}
	var objectOIDs []uint32
	if dependencies != nil {
		objectOIDs = dependencies.ObjectOIDs
	}
	batch.Queue(`SELECT pgland.hash_unreported_state($1, $2)`, objectOIDs, t.session.role).QueryRow(func(row pgx.Row) error {
		var hash int64
		err := row.Scan(&hash)
		switch {
		case err != nil:
			return err
		case t.audit.unreportedStateHash == nil:
			t.audit.unreportedStateHash = &hash
		case hash != *t.audit.unreportedStateHash:
			return ErrSchemaChanged
		}
		return nil
	})
}

// queueUnknownTableCheck ignores the tables that the transaction has created, which pgland.audit_schema examines.
func (t *Transaction) queueUnknownTableCheck(batch *pgx.Batch) {
	batch.Queue(`SELECT table_oid FROM pgland.list_locked_tables() WHERE NOT pgland.is_own_version(row_xmin)`).Query(func(rows pgx.Rows) error {
		oids, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
		if err == nil && slices.ContainsFunc(oids, func(oid uint32) bool { return t.program.Catalog.GetTable(oid) == nil }) {
			return ErrSchemaChanged
		}
		return err
	})
}

// queueDetachCheck fails with ErrSchemaChanged if the catalog has a partition among objectOIDs, or any if that is nil, in the wrong tree.
func (t *Transaction) queueDetachCheck(batch *pgx.Batch, objectOIDs []uint32) {
	expectedOIDs := slices.DeleteFunc(slices.Clone(t.program.Catalog.DetachingOIDs), func(oid uint32) bool {
		return objectOIDs != nil && !slices.Contains(objectOIDs, oid)
	})
	batch.Queue(`SELECT pg_catalog.unnest(pgland.list_detaching_partitions($1))`, objectOIDs).Query(func(rows pgx.Rows) error {
		oids, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
		if err == nil && !slices.Equal(oids, expectedOIDs) {
			return ErrSchemaChanged
		}
		return err
	})
}
