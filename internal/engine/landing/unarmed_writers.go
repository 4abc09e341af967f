package landing

// An unarmed writer (gate_arming.go) can commit while the gate is closed, but only to the tables that it has
// already locked. A landing in place therefore passes it, and proves by observation that it used none of those tables.
//
// Invariants:
//
//  1. The writers' tables are listed after the gate has closed, and before the first fenced step and the feed's
//     marker. A writer that is missing from that list has ended, so its commit is visible and precedes the marker.
//  2. After its last step, the transaction has no lock on a listed table, and has never scanned one.
//  3. What other sessions have read for it, for a view or `drift none`, is tested by the rehearsal's footprint.
//  4. A refusal that precedes the validation counts as an error of an early step. See reviewError.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// schemaChangeOID stands for a schema change in the result of pgland.list_write_locks.
const schemaChangeOID = 0

// ErrUnarmedWriter means that an attempt did not start, because a transaction can commit without passing the gate.
var ErrUnarmedWriter = errors.New("a write transaction that began before the gate was armed is still open")

// readsInOtherSessions reports whether invariant 3 applies.
func (l *Landing) readsInOtherSessions() bool {
	return l.request.VerifyInFence != nil || len(l.listViewIndexes()) > 0
}

// listExpectedTables returns the relations whose unarmed writers are likely to fail the next attempt. nil stands for all.
func (l *Landing) listExpectedTables() []uint32 {
	evidence := l.request.Evidence
	if l.request.Staged != nil || l.readsInOtherSessions() && l.hasUnknownReads() {
		return nil
	}
	return slices.Concat([]uint32{schemaChangeOID}, evidence.AccessedTables, evidence.Footprint.SchemaObjects, l.unexpectedTables)
}

// hasUnknownReads is true if no footprint limits the reads of invariant 3. Those of `drift none` are the first rehearsal's.
func (l *Landing) hasUnknownReads() bool {
	return l.request.Evidence.Footprint.SchemaObjects == nil || l.request.VerifyInFence != nil && l.request.AuthorEvidence.RunID != l.request.Evidence.RunID
}

// findUnarmedWriter returns [ErrUnarmedWriter] unless the next attempt can be expected to pass all open unarmed writers.
func (l *Landing) findUnarmedWriter(ctx context.Context) error {
	var description *string
	err := l.lander.Pool.QueryRow(ctx, `
		SELECT min(CASE WHEN writer_pid IS NULL THEN 'it is a prepared transaction'
		                ELSE format('it runs in process %s (user "%s", application "%s")', writer_pid, usename, application_name) END)
		FROM pgland.list_write_locks(pgland.get_unarmed_writer_ids()) LEFT JOIN pg_stat_activity ON pid = writer_pid
		WHERE $1::oid[] IS NULL OR table_oid = ANY ($1)`, l.listExpectedTables()).Scan(&description)
	switch {
	case err != nil:
		return err
	case description != nil:
		return fmt.Errorf("%w: %s", ErrUnarmedWriter, *description)
	}
	// The last of them can just have ended, and only this call records that.
	return l.lander.WaitForArmedGate(ctx, 0)
}

// queueUnarmedWrites follows the closing of the gate or the barrier, and precedes the feed's marker.
func (a *attempt) queueUnarmedWrites(batch *pgx.Batch) {
	if a.barrier == nil && !a.passesUnarmedWriters {
		return
	}
	batch.Queue(`SELECT pgland.list_prepared_writes($1)`, a.transaction.Secret).QueryRow(func(row pgx.Row) error { return row.Scan(&a.ungatedWrites) })
}

// verifyUnarmedWrites follows the last step, and returns a *ContentionError unless invariants 2 and 3 hold. The barrier has its own test.
func (a *attempt) verifyUnarmedWrites(ctx context.Context) error {
	if a.barrier != nil || len(a.ungatedWrites) == 0 {
		return nil
	}
	usedOIDs, err := a.transaction.SelectAccessedTables(context.WithoutCancel(ctx), a.ungatedWrites)
	if err != nil {
		return err
	}
	a.unexpectedTables = append(a.unexpectedTables, usedOIDs...)
	isUsedElsewhere := func(oid uint32) bool {
		return oid == schemaChangeOID || a.readsInOtherSessions() && (a.hasUnknownReads() || a.request.Evidence.Footprint.DependsOnObject(oid))
	}
	if len(usedOIDs) == 0 && !slices.ContainsFunc(a.ungatedWrites, isUsedElsewhere) {
		return nil
	}
	return &ContentionError{Kind: ContentionConflict, Detail: "a transaction from before the gate was armed has written a table that the proposal uses"}
}
