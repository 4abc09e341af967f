package migration

// This file completes a step with what only its execution on the branch shows.

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/schemastep"
)

// useImplications precedes the builds of step. An earlier step can have dropped the index that implies the uniqueness of one.
func useImplications(ctx context.Context, current *session, step *schemastep.Step) error {
	step.Builds = slices.Clone(step.Builds)
	for buildIndex, build := range step.Builds {
		if build.Implication == nil {
			continue
		}
		isImplied := false
		for _, source := range build.Implication.Sources {
			var err error
			isImplied, err = queryCatalogValue[bool](ctx, current, `SELECT pgland.is_enforced_index(to_regclass($1), to_regclass($2), $3)`, source.Name, build.Table, source.Definition)
			if err != nil {
				return err
			}
			if isImplied {
				step.UseImplication(buildIndex, source)
				break
			}
		}
		if !isImplied && build.Implication.Conflict != nil {
			return newStatementRefusal(schemastep.Statement{Line: step.Line}, build.Implication.Conflict)
		}
	}
	return nil
}

// commitRecordingLocks is [session.commitGuarded] for transaction, and sets its ExclusiveTables.
func commitRecordingLocks(ctx context.Context, current *session, transaction *schemastep.Transaction) error {
	// A statement can rename its table.
	namesByOID := map[uint32][]string{}
	for _, name := range transaction.ListTables() {
		oids, err := current.resolveTables(ctx, name)
		if err != nil {
			return err
		}
		for _, oid := range oids {
			namesByOID[oid] = append(namesByOID[oid], name)
		}
	}
	defer current.Rollback(ctx)
	err := current.execute(ctx, "BEGIN")
	if err == nil {
		err = current.runGuarded(ctx, func() error { return current.execute(ctx, transaction.Statements...) })
	}
	if err != nil {
		return err
	}
	lockedOIDs, err := queryCatalog(ctx, current, pgx.RowTo[uint32],
		`SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock' ORDER BY 1`)
	if err != nil {
		return err
	}
	for _, oid := range lockedOIDs {
		transaction.ExclusiveTables = append(transaction.ExclusiveTables, namesByOID[oid]...)
	}
	return current.execute(ctx, "COMMIT")
}
