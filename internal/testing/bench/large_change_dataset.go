package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
)

// GetDatasetOptions describes a dataset whose ledger has RowCount rows, or fewer if no step needs them.
func (c LargeChange) GetDatasetOptions() workload.DatasetOptions {
	if !slices.ContainsFunc(c.Steps, func(step string) bool { return step != stepSeries && step != stepSeriesFaults }) {
		return workload.DatasetOptions{AccountCount: workload.MinAccountCount, Seed: 1}
	}
	const maxUnchangedAccounts = 100_000
	if !c.usesTable("accounts", "ledger") {
		return workload.DatasetOptions{AccountCount: min(c.RowCount/ledgerRowsPerAccount, maxUnchangedAccounts), Seed: 1}
	}
	return workload.DatasetOptions{AccountCount: c.RowCount / ledgerRowsPerAccount, Seed: 1}
}

// getAccountCount is RowCount, unless the steps change only the ledger.
func (c LargeChange) getAccountCount() int64 {
	if c.usesTable("accounts") {
		return c.RowCount
	}
	return c.GetDatasetOptions().AccountCount
}

// createAccounts adds empty accounts to the dataset, unless an earlier run has.
func (r *largeRunner) createAccounts(ctx context.Context) error {
	layout, err := workload.ReadLayout(ctx, r.target.AppURL)
	if errors.Is(err, workload.ErrNoDataset) {
		layout, err = r.createDataset(ctx, r.target.AppURL)
	}
	switch {
	case err != nil:
		return err
	case layout.AccountCount == r.scenario.AccountCount:
	case layout.AccountCount == r.getAccountCount():
		points, err := queryText(ctx, r.target.AppURL, `SELECT points::text FROM accounts WHERE id = 1`)
		if err == nil {
			r.executionCounts[stepLive], err = strconv.Atoi(points)
		}
		return err
	default:
		return fmt.Errorf("the database has a dataset of %d accounts, and %d are required", layout.AccountCount, r.scenario.AccountCount)
	}
	_, err = queryText(ctx, r.target.AppURL, fmt.Sprintf(`INSERT INTO customers (id, external_id, email, country)
		SELECT c, gen_random_uuid(), 'customer' || c || '@example.com', 'DE' FROM generate_series((SELECT max(id) + 1 FROM customers), (%d + 15) / 16) c`,
		r.getAccountCount()))
	if err != nil {
		return err
	}
	err = r.fillTable(ctx, layout.AccountCount+1, r.getAccountCount(),
		`INSERT INTO accounts (id, customer_id, balance) SELECT a, (a + 15) / 16, 0 FROM generate_series($1::bigint, $2::bigint) a`)
	if err == nil {
		err = r.createScenarioTables(ctx)
	}
	if err != nil {
		return err
	}
	for _, sql := range []string{fmt.Sprintf("UPDATE dataset_info SET account_count = %d", r.getAccountCount()), "VACUUM (FREEZE, ANALYZE)"} {
		if _, err := queryText(ctx, r.target.AppURL, sql); err != nil {
			return err
		}
	}
	if err := checker.CreateProbeTables(ctx, r.target.AdminURL); err != nil {
		return err
	}
	if _, err := install.Install(ctx, r.target.AdminURL, install.Options{}); err != nil {
		return err
	}
	// The change feed would decode the dataset during the measurements. A new one starts here.
	for _, sql := range []string{`SELECT pg_terminate_backend(active_pid)::text FROM pg_replication_slots WHERE starts_with(slot_name, 'pgland_feed')`, `CHECKPOINT`} {
		if _, err := queryText(ctx, r.target.AdminURL, sql); err != nil {
			return err
		}
	}
	return nil
}

// fillTable executes sql, which fires no trigger, for the IDs from firstID to lastID.
func (r *largeRunner) fillTable(ctx context.Context, firstID, lastID int64, sql string) error {
	filling := rangeJob{firstID: firstID, lastID: lastID, batchRows: 100_000, sessionCount: datasetSessionCount}
	return filling.execute(ctx, r.target.AdminURL+"&session_replication_role=replica&synchronous_commit=off", sql)
}

// rangeJob divides a range of IDs into batches.
type rangeJob struct {
	firstID, lastID, batchRows int64
	sessionCount               int
	// isPaused may be nil.
	isPaused func() bool
}

// execute runs sql, whose parameters are the first and last ID of a batch, in parallel.
func (j rangeJob) execute(ctx context.Context, databaseURL, sql string) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range int64(j.sessionCount) {
		group.Go(func() error {
			conn, err := workload.Connect(ctx, databaseURL)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for id := j.firstID + index*j.batchRows; id <= j.lastID && ctx.Err() == nil; {
				if j.isPaused != nil && j.isPaused() {
					_ = clock.Sleep(ctx, 10*time.Millisecond)
				} else if _, err := conn.Exec(ctx, sql, id, min(id+j.batchRows-1, j.lastID)); err == nil {
					id += int64(j.sessionCount) * j.batchRows
				} else if !isRetryable(err) {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// verifyRows requires every point exactly once, and no lost write of a customer's.
// Once the ledger's first rows are deleted, only new accounts can be reconciled.
func (r *largeRunner) verifyRows(ctx context.Context) error {
	violations, err := queryText(ctx, r.target.AppURL, fmt.Sprintf(`
		(SELECT format('id=%%s points=%%s balance=%%s ledger=%%s', id, points, balance, total)
		 FROM accounts LEFT JOIN (SELECT account_id AS id, sum(amount) AS total FROM ledger GROUP BY 1) entries USING (id)
		 WHERE points <> %d OR (balance <> coalesce(total, 0) AND id <> %d AND (id > %d OR EXISTS (SELECT FROM ledger WHERE ledger.id = 1))) LIMIT 5)
		UNION ALL SELECT 'account_count=' || count(*) FROM accounts HAVING count(*) <> %d`,
		r.executionCounts[stepLive], workload.HotAccountID, r.scenario.AccountCount, r.getAccountCount()))
	if violations != "" {
		return fmt.Errorf("the rows are wrong: %s", violations)
	}
	return err
}
