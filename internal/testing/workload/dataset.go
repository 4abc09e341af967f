package workload

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"
)

var (
	//go:embed tables.sql
	tablesSQL string
	//go:embed triggers.sql
	triggersSQL string
)

// indexStatements run concurrently, largest first. The ledger's indexes are
// built per partition, and attachIndexesSQL adopts them.
var indexStatements = []string{
	"ALTER TABLE ledger_0 ADD PRIMARY KEY (id); CREATE INDEX ON ledger_0 (account_id)",
	"ALTER TABLE ledger_1 ADD PRIMARY KEY (id); CREATE INDEX ON ledger_1 (account_id)",
	"ALTER TABLE ledger_2 ADD PRIMARY KEY (id); CREATE INDEX ON ledger_2 (account_id)",
	"ALTER TABLE ledger_3 ADD PRIMARY KEY (id); CREATE INDEX ON ledger_3 (account_id)",
	"ALTER TABLE accounts ADD PRIMARY KEY (id); CREATE INDEX ON accounts (customer_id)",
	"ALTER TABLE customers ADD PRIMARY KEY (id), ADD UNIQUE (external_id)",
	"ALTER TABLE cards ADD PRIMARY KEY (id); CREATE INDEX ON cards (account_id)",
	"ALTER TABLE card_limits ADD PRIMARY KEY (card_id, period)",
}

const attachIndexesSQL = "ALTER TABLE ledger ADD PRIMARY KEY (id); CREATE INDEX ON ledger (account_id)"

// SchemaSQL creates the complete schema with no rows.
var SchemaSQL = strings.Join([]string{tablesSQL, strings.Join(indexStatements, ";\n"), attachIndexesSQL, triggersSQL}, ";\n")

// Tables lists the root tables of the dataset.
var Tables = []string{
	"ledger", "accounts", "customers", "cards", "card_limits", "daily_totals",
	"reserves", "audit_log", "events", "proposal_markers", "dataset_info",
}

// entryAmountSQL is the amount of entry n of account a, for the seed $3: the
// opening balance, two fees, then payments.
const entryAmountSQL = `CASE WHEN n = 0 THEN 1000000000
	WHEN n <= 2 THEN -1 - (hashint8extended(a * 8 + n, $3) & 255)
	ELSE hashint8extended(a * 8 + n, $3) % 10000 END`

// chunkStatements insert everything that belongs to the accounts $1 to $2. The
// server computes the rows from the seed $3, so no data crosses the network.
var chunkStatements = []string{
	`INSERT INTO customers (id, external_id, email, country, risk_score, document)
	SELECT c, md5($3::bigint || '-customer-' || c)::uuid, 'customer' || c || '@example.com',
		(ARRAY['DE', 'DE', 'DE', 'FR', 'FR', 'GB', 'NL', 'SE'])[1 + (hashint8extended(c, $3) & 7)],
		hashint8extended(-c, $3) & 63, CASE WHEN c % 50 = 0 THEN repeat(md5($3 || '-' || c), 100) END
	FROM generate_series(($1::bigint + 1) / 2, ($2::bigint + 1) / 2) c`,

	`INSERT INTO accounts (id, customer_id, balance, credit_limit, updated_at, currency)
	SELECT a, (a + 1) / 2, (SELECT sum(` + entryAmountSQL + `) FROM generate_series(0, 7) n),
		1000 * (hashint8extended(-a, $3) & 15), '2026-01-01Z', (ARRAY['EUR', 'USD', 'GBP'])[1 + a % 3]
	FROM generate_series($1::bigint, $2::bigint) a`,

	`INSERT INTO ledger (id, account_id, amount, created_at, kind)
	SELECT i + 1, a, ` + entryAmountSQL + `, timestamptz '2025-01-01Z' + n * interval '720 hours',
		CASE WHEN n = 0 THEN 'opening' WHEN n <= 2 THEN 'fee' ELSE 'payment' END
	FROM generate_series(($1::bigint - 1) * 8, $2::bigint * 8 - 1) i, LATERAL (SELECT i / 8 + 1 AS a, i % 8 AS n) entry`,

	`WITH new_cards AS (
		INSERT INTO cards (id, account_id)
		SELECT md5($3::bigint || '-card-' || a)::uuid, a FROM generate_series($1::bigint, $2::bigint) a WHERE a % 4 = 0
		RETURNING id)
	INSERT INTO card_limits SELECT id, period, amount FROM new_cards, (VALUES ('day', 50000), ('month', 500000)) v (period, amount)`,
}

// chunkAccountCount is even, so that no customer spans two chunks.
const chunkAccountCount = 20_000

// DefaultParallelism is the default of DatasetOptions.Parallelism.
const DefaultParallelism = 8

// DatasetOptions configures CreateDataset.
type DatasetOptions struct {
	// AccountCount sets the size: see BytesPerAccount. It must be at least
	// MinAccountCount.
	AccountCount int64
	// Seed determines every value.
	Seed int64
	// Parallelism is the number of sessions. Zero means DefaultParallelism.
	Parallelism int
	// Replace drops an earlier dataset first. Tables that CreateDataset did not
	// create are never dropped.
	Replace bool
	// Logger receives progress. Nil discards it.
	Logger *slog.Logger
}

// CreateDataset creates and fills the tables, owned by the role of databaseURL.
// Run `pgland init` afterwards to enrol them.
func CreateDataset(ctx context.Context, databaseURL string, options DatasetOptions) (Layout, error) {
	if options.AccountCount < MinAccountCount {
		return Layout{}, fmt.Errorf("the account count %d is below the minimum of %d", options.AccountCount, MinAccountCount)
	}
	if options.Parallelism < 0 {
		return Layout{}, fmt.Errorf("the parallelism %d is negative", options.Parallelism)
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	layout := Layout{AccountCount: options.AccountCount, Seed: options.Seed}

	pool, err := openLoaderPool(ctx, databaseURL, cmp.Or(options.Parallelism, DefaultParallelism))
	if err != nil {
		return Layout{}, err
	}
	defer pool.Close()

	if err := createTables(ctx, pool, options.Replace); err != nil {
		return Layout{}, err
	}
	// Freezing precedes the indexes, whose builds would otherwise write every page
	// once more to set its hint bits.
	freezeStatements := []string{"VACUUM (FREEZE) ledger_0", "VACUUM (FREEZE) ledger_1", "VACUUM (FREEZE) ledger_2", "VACUUM (FREEZE) ledger_3"}
	var analyzeStatements []string
	for _, table := range Tables {
		analyzeStatements = append(analyzeStatements, "ANALYZE "+table)
		if table != "ledger" {
			freezeStatements = append(freezeStatements, "VACUUM (FREEZE) "+table)
		}
	}
	steps := []struct {
		name string
		jobs []job
	}{
		{"insert rows", listInsertJobs(layout)},
		{"freeze", listJobs(freezeStatements...)},
		{"build indexes", listJobs(indexStatements...)},
		{"add foreign keys and triggers", listJobs(attachIndexesSQL + ";\n" + triggersSQL)},
		{"analyze", listJobs(analyzeStatements...)},
		// This commit is synchronous, so the standbys have the whole dataset.
		{"wait for replication", listJobs(fmt.Sprintf(
			"SET LOCAL synchronous_commit = on; INSERT INTO dataset_info VALUES (%d, %d)", layout.AccountCount, layout.Seed))},
	}
	for _, step := range steps {
		logger.InfoContext(ctx, "creating the dataset", "step", step.name, "account_count", layout.AccountCount)
		if err := runJobs(ctx, pool, step.jobs); err != nil {
			return Layout{}, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return layout, nil
}

func openLoaderPool(ctx context.Context, databaseURL string, connectionCount int) (*pgxpool.Pool, error) {
	connConfig, err := parsePrimaryConfig(databaseURL)
	if err != nil {
		return nil, err
	}
	config, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		return nil, err
	}
	config.ConnConfig = connConfig
	config.MaxConns = int32(min(connectionCount, 1024))
	connConfig.RuntimeParams["synchronous_commit"] = "off"
	connConfig.RuntimeParams["maintenance_work_mem"] = "256MB"
	connConfig.RuntimeParams["work_mem"] = "64MB"
	connConfig.RuntimeParams["jit"] = "off"
	return pgxpool.NewWithConfig(ctx, config)
}

func createTables(ctx context.Context, pool *pgxpool.Pool, replace bool) error {
	var hasDataset bool
	err := pool.QueryRow(ctx, "SELECT to_regclass('dataset_info') IS NOT NULL AND to_regclass('proposal_markers') IS NOT NULL").Scan(&hasDataset)
	if err != nil {
		return err
	}
	script := tablesSQL
	if hasDataset {
		if !replace {
			return errors.New("the database already has a dataset: pass --replace to drop it")
		}
		script = "DROP TABLE " + strings.Join(Tables, ", ") + " CASCADE;\n" +
			"DROP FUNCTION IF EXISTS set_updated_at, audit_account, credit_account;\n" + script
	}
	// The script is one transaction: a name conflict leaves nothing behind.
	if _, err := pool.Exec(ctx, script); err != nil {
		return fmt.Errorf("create tables: %w", err)
	}
	return nil
}

type job struct {
	sql       string
	arguments []any
}

func listJobs(statements ...string) []job {
	jobs := make([]job, len(statements))
	for index, sql := range statements {
		jobs[index] = job{sql: sql}
	}
	return jobs
}

func listInsertJobs(layout Layout) []job {
	jobs := []job{
		{"INSERT INTO reserves SELECT 'reserve-' || n, 0 FROM generate_series(0, $1 - 1) n", []any{reserveCount}},
		{"SELECT setval(pg_get_serial_sequence('ledger', 'id'), $1)", []any{layout.AccountCount * entriesPerAccount}},
	}
	for firstID := int64(1); firstID <= layout.AccountCount; firstID += chunkAccountCount {
		lastID := min(firstID+chunkAccountCount-1, layout.AccountCount)
		for _, sql := range chunkStatements {
			jobs = append(jobs, job{sql, []any{firstID, lastID, layout.Seed}})
		}
	}
	return jobs
}

func runJobs(ctx context.Context, pool *pgxpool.Pool, jobs []job) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(int(pool.Config().MaxConns))
	for _, job := range jobs {
		group.Go(func() error {
			_, err := pool.Exec(ctx, job.sql, job.arguments...)
			return err
		})
	}
	return group.Wait()
}
