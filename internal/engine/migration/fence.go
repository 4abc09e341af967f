package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/sql/schemastep"
)

// maintenanceLockWait exceeds the session's deadlock_timeout, after which PostgreSQL cancels an autovacuum that has the table.
const maintenanceLockWait = 1500 * time.Millisecond

// listLockableTables returns those of the quoted names on which the role can run LOCK TABLE. That needs more privileges than a foreign key does.
func (s *session) listLockableTables(ctx context.Context, names []string) ([]string, error) {
	rows, _ := s.GetConnection().Query(ctx, `
		SELECT name FROM pg_catalog.unnest($1::pg_catalog.text[]) name JOIN pg_catalog.pg_class ON oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(name)::pg_catalog.oid
		WHERE relkind OPERATOR(pg_catalog.=) ANY ('{r, p}'::pg_catalog."char"[]) AND pg_catalog.has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE, MAINTAIN')`, names)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// runFence commits transaction in a fence, with the step's verdict if isLast. It commits only if no other command has altered the tables since it called verify.
func (w *stepWorker) runFence(ctx context.Context, transaction schemastep.Transaction, isLast bool, verify func(context.Context) error) error {
	fences := w.lander.Fences
	connection := w.session.GetConnection()
	names := transaction.ListTables()
	if isLast {
		for _, build := range w.Step.Builds {
			names = append(names, build.Table)
		}
	}
	verifiedTables, err := w.session.listLockableTables(ctx, slices.Compact(slices.Sorted(slices.Values(names))))
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Clone(verifiedTables), func(table string) bool { return !slices.Contains(transaction.ListTables(), table) })
	isGuarded, err := w.needsGuard(ctx, transaction)
	if err == nil {
		err = w.waitForStandbyReaders(ctx, transaction)
	}
	if err != nil {
		return err
	}
	finish, err := fences.WaitForBudget(ctx)
	if err != nil {
		return err
	}
	defer finish()
	return fences.Run(ctx, fence.Transaction{Connection: connection, LockWait: maintenanceLockWait}, func(ctx context.Context, guard *fence.Guard) error {
		var baseline guardBaseline
		verified, err := w.verifyTables(ctx, guard, verifiedTables, verify)
		if err == nil {
			err = w.prepareFence(ctx, isLast)
		}
		if err == nil && isGuarded {
			err = w.session.beginGuard(ctx)
		}
		if err == nil && slices.Contains(tables, transaction.Table) {
			err = w.session.warmUp(ctx, transaction.Table)
		}
		if err == nil && isGuarded {
			baseline, err = w.session.readGuardBaseline(ctx)
		}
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
		queueStatements(batch, transaction, tables, baseline)
		batch.Queue(`SELECT pgland.require_other_change_count($1, $2::pg_catalog.oid[], $3)`, w.session.secret, verified.oids, verified.changeCount)
		if isGuarded {
			w.session.queueGuardEnd(batch, baseline)
		}
		if isLast {
			batch.Queue(`SELECT pgland.insert_schema_verdict($1, $2)`, w.session.secret, w.ProposalID)
		}
		guard.QueueCommit(batch)
		return connection.SendBatch(ctx, batch).Close()
	})
}

// needsGuard is false for a cleanup that reaches no code, so that it also runs for a role that has become read-only.
func (w *stepWorker) needsGuard(ctx context.Context, transaction schemastep.Transaction) (bool, error) {
	if !w.isCleanup {
		return true, nil
	}
	problem, err := findUnprovenCode(ctx, w.session, transaction.Statements...)
	return problem != "", err
}

// queueStatements takes those of transaction's tables that the role can lock.
func queueStatements(batch *pgx.Batch, transaction schemastep.Transaction, tables []string, baseline guardBaseline) {
	// Customers write the tables in an unknown order. The opposite one would deadlock in every attempt.
	rand.Shuffle(len(tables), func(left, right int) { tables[left], tables[right] = tables[right], tables[left] })
	// PostgreSQL fails a reader at once if it writes a table on which the step has one lock, and waits for a stronger one.
	canUpgradeLock := len(transaction.ExclusiveTables) > 0 &&
		(len(transaction.Statements)+len(transaction.ReferencedTables) > 1 || slices.ContainsFunc(transaction.Statements, schemastep.UpgradesOwnLock))
	for _, table := range tables {
		isReferenced := slices.Contains(transaction.ReferencedTables, table)
		if !isReferenced && !canUpgradeLock {
			break
		}
		switch {
		case canUpgradeLock && slices.Contains(transaction.ExclusiveTables, table):
			batch.Queue("LOCK TABLE ONLY " + table + " IN ACCESS EXCLUSIVE MODE")
		case isReferenced:
			batch.Queue(fmt.Sprintf("LOCK TABLE %s IN %s MODE", table, transaction.ReferenceLockMode))
		default:
			batch.Queue("LOCK TABLE ONLY " + table + " IN SHARE ROW EXCLUSIVE MODE")
		}
	}
	for index, sql := range transaction.Statements {
		if index > 0 {
			baseline.queueSettingsCheck(batch)
		}
		batch.Queue(sql)
	}
}

// verifiedState has the tables of a fence, and the result of pgland.count_other_changes when they were verified.
type verifiedState struct {
	oids        []uint32
	changeCount int64
}

// verifyTables calls verify while no other command can alter tables, which the role can lock. It keeps no lock:
// a reader that requests one in conflict with it, while the fence waits for that reader, would get a deadlock error at once.
func (w *stepWorker) verifyTables(ctx context.Context, guard *fence.Guard, tables []string, verify func(context.Context) error) (verified verifiedState, err error) {
	err = w.session.execute(ctx, "SAVEPOINT verification")
	for index := 0; err == nil && index < len(tables); index++ {
		guard.SetActivity("waiting for a vacuum or a schema change of " + tables[index])
		err = w.session.execute(ctx, "LOCK TABLE "+tables[index]+" IN SHARE UPDATE EXCLUSIVE MODE")
	}
	if err != nil {
		return verified, err
	}
	guard.SetActivity("changing the schema")
	verified.oids, err = w.session.resolveTables(ctx, tables...)
	if err == nil {
		err = w.session.GetConnection().QueryRow(ctx, `SELECT pgland.count_other_changes($1, $2::pg_catalog.oid[])`, w.session.secret, verified.oids).Scan(&verified.changeCount)
	}
	if err == nil {
		err = verify(ctx)
	}
	if err != nil {
		return verified, err
	}
	return verified, w.session.execute(ctx, "ROLLBACK TO verification", "RELEASE verification")
}

// prepareFence verifies the lease, which blocks no customer.
func (w *stepWorker) prepareFence(ctx context.Context, isLast bool) error {
	if w.isCleanup {
		return nil
	}
	preparation := `SELECT pgland.prepare_schema_build($1, $2, $3)`
	if isLast {
		preparation = `SELECT pgland.prepare_schema_verdict($1, $2, $3)`
	}
	_, err := w.session.GetConnection().Exec(ctx, preparation, w.session.secret, w.ProposalID, w.Token)
	return err
}

// waitForMaintenance waits for a vacuum or a schema change of table without a snapshot, for which a concurrent index build would wait in turn.
func (w *stepWorker) waitForMaintenance(ctx context.Context, table string) error {
	tables, err := w.session.listLockableTables(ctx, []string{table})
	if err != nil || len(tables) == 0 {
		return err
	}
	defer w.session.Rollback(ctx)
	return w.session.execute(ctx, "BEGIN", fmt.Sprint("SET LOCAL lock_timeout = ", maintenanceLockWait.Milliseconds()), "LOCK TABLE "+table+" IN SHARE UPDATE EXCLUSIVE MODE")
}

// waitForStandbyReaders fails if a standby's replay of transaction's lock could delay customers' commits.
func (w *stepWorker) waitForStandbyReaders(ctx context.Context, transaction schemastep.Transaction) error {
	tableOIDs, err := w.session.resolveTables(ctx, transaction.ListTables()...)
	if err != nil || len(tableOIDs) == 0 || w.lander.WaitForStandbyReaders == nil {
		return err
	}
	tableOIDs, err = queryCatalogValue[[]uint32](ctx, w.session, `SELECT pgland.list_inheritance_family($1::oid[])`, tableOIDs)
	if err != nil {
		return err
	}
	reader, err := w.lander.WaitForStandbyReaders(ctx, tableOIDs, maintenanceLockWait)
	if reader != "" {
		return errors.New(reader)
	}
	return err
}
