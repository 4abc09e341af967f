package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/sql/schemastep"
)

// maintenanceLockWait exceeds the default deadlock_timeout, after which PostgreSQL cancels an autovacuum that has the table.
const maintenanceLockWait = 1500 * time.Millisecond

// runFence commits transaction in a fence, with the step's verdict if isLast.
func (w *stepWorker) runFence(ctx context.Context, transaction schemastep.Transaction, isLast bool) error {
	fences := w.lander.Fences
	connection := w.session.GetConnection()
	// LOCK TABLE needs more privileges than a foreign key does.
	rows, _ := connection.Query(ctx, `
		SELECT name FROM pg_catalog.unnest($1::pg_catalog.text[]) name
		WHERE name <> '' AND pg_catalog.has_table_privilege(pg_catalog.to_regclass(nullif(name, '')), 'UPDATE, DELETE, TRUNCATE, MAINTAIN')`,
		append([]string{transaction.Table}, transaction.ReferencedTables...))
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	finish, err := fences.WaitForBudget(ctx)
	if err != nil {
		return err
	}
	defer finish()
	return fences.Run(ctx, fence.Transaction{Connection: connection, LockWait: maintenanceLockWait}, func(ctx context.Context, guard *fence.Guard) error {
		err := w.prepareFence(ctx, guard, transaction, tables, isLast)
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		err = guard.StartFence(ctx, batch, fence.Fence{IsExclusive: true, IsCharged: true, IsRelaxed: true})
		if err != nil {
			return err
		}
		batch.Queue(`SELECT pg_catalog.set_config('lock_timeout', $1, true), pg_catalog.set_config('pgland.fence_started_at', pg_catalog.date_part('epoch', pg_catalog.clock_timestamp())::pg_catalog.numeric::pg_catalog.text, true)`,
			fmt.Sprint(fences.GetWaitLimit().Milliseconds()*2/3))
		// Customers write the tables in an unknown order. The opposite one would deadlock in every attempt.
		rand.Shuffle(len(tables), func(left, right int) { tables[left], tables[right] = tables[right], tables[left] })
		for _, table := range tables {
			if !slices.Contains(transaction.ReferencedTables, table) {
				break
			}
			batch.Queue(fmt.Sprintf("LOCK TABLE %s IN %s MODE", table, transaction.ReferenceLockMode))
		}
		for _, sql := range transaction.Statements {
			batch.Queue(sql)
		}
		if isLast {
			batch.Queue(`SELECT pgland.insert_schema_verdict($1, $2)`, w.session.secret, w.ProposalID)
		}
		guard.QueueCommit(batch)
		return connection.SendBatch(ctx, batch).Close()
	})
}

// prepareFence does the work that blocks no customer. tables has those that the role can lock.
func (w *stepWorker) prepareFence(ctx context.Context, guard *fence.Guard, transaction schemastep.Transaction, tables []string, isLast bool) error {
	for _, table := range tables {
		guard.SetActivity("waiting for a vacuum or a schema change of " + table)
		err := w.session.execute(ctx, "LOCK TABLE "+table+" IN SHARE UPDATE EXCLUSIVE MODE")
		if err != nil {
			return err
		}
	}
	guard.SetActivity("changing the schema")
	if slices.Contains(tables, transaction.Table) {
		err := w.session.warmUp(ctx, transaction.Table)
		if err != nil {
			return err
		}
	}
	if !w.isCleanup {
		preparation := `SELECT pgland.prepare_schema_build($1, $2, $3)`
		if isLast {
			preparation = `SELECT pgland.prepare_schema_verdict($1, $2, $3)`
		}
		_, err := w.session.GetConnection().Exec(ctx, preparation, w.session.secret, w.ProposalID, w.Token)
		if err != nil {
			return err
		}
	}
	return nil
}
