package landing_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const invoiceSchemaSQL = `
	CREATE TYPE region AS ENUM ('north', 'south', 'west');
	CREATE TABLE invoices (id int PRIMARY KEY, region region, code text, total numeric NOT NULL);
	CREATE TABLE lines (invoice_id int NOT NULL, position int, amount int, PRIMARY KEY (invoice_id, position));
	CREATE VIEW sales AS SELECT i.region, sum(l.amount) AS amount FROM invoices i JOIN lines l ON l.invoice_id = i.id GROUP BY i.region;
	CREATE FUNCTION reset_invoices() RETURNS void LANGUAGE sql BEGIN ATOMIC
	  DELETE FROM lines; DELETE FROM invoices;
	  INSERT INTO invoices SELECT id, CASE id % 2 WHEN 0 THEN 'north'::region END, 'c' || id, 2 FROM generate_series(1, 4) id;
	  INSERT INTO lines SELECT id, position, 1 FROM generate_series(1, 4) id, generate_series(1, 2) position;
	END;`

// drawInvoiceWrites returns up to maxCount statements on a few rows.
func drawInvoiceWrites(random *rand.Rand, maxCount int) string {
	statements := []string{"SELECT"}
	for range random.IntN(maxCount + 1) {
		statements = append(statements, fmt.Sprintf([]string{
			"UPDATE lines SET amount = nullif(%[3]d, 0) WHERE (invoice_id, position) = (%[1]d, %[2]d)",
			"INSERT INTO lines VALUES (%d, %d, %d) ON CONFLICT DO NOTHING",
			"DELETE FROM lines WHERE invoice_id = %d AND position >= %d - %d",
			"UPDATE lines SET invoice_id = %[2]d, position = (SELECT max(position) + 1 FROM lines) WHERE invoice_id = %[1]d AND position = %[3]d",
			"UPDATE invoices SET region = (enum_range(NULL::region))[%[3]d], total = %[2]d WHERE id = %[1]d",
			"UPDATE invoices SET code = 'c' || nullif(%[3]d, 0) WHERE id IN (%[1]d, %[2]d + 3)",
			"INSERT INTO invoices VALUES (%d, 'west', 'c5', %d + %d) ON CONFLICT DO NOTHING",
			"DELETE FROM invoices WHERE id = %d AND %d > %d",
		}[random.IntN(8)], 1+random.IntN(5), 1+random.IntN(3), random.IntN(3)))
	}
	return strings.Join(statements, ";\n")
}

// attemptWithWriteAfterScan lets a customer execute sql between the views' scan and the attempt.
func (f *fixture) attemptWithWriteAfterScan(current *landing.Landing, sql string) error {
	defer current.Close(f.t.Context())
	_, err := current.Prepare(f.t.Context())
	require.NoError(f.t, err)
	f.write(sql)
	_, err = current.Attempt(f.t.Context())
	return err
}

// Customers write before the scan, after it and just before the fence, and the
// change writes before and inside the fence.
func TestRepairedCheckDecidesLikeThePlainCheck(t *testing.T) {
	t.Parallel()
	const change = `INSERT INTO lines VALUES (1, 100, 0); INSERT INTO lines VALUES (2, 100, 1);`
	for name, check := range map[string]string{
		"duplicates":       `SELECT code FROM invoices GROUP BY code HAVING count(DISTINCT id) > 1`,
		"dependent column": `SELECT i.id FROM invoices i JOIN lines l ON l.invoice_id = i.id GROUP BY 1 HAVING sum(amount) > i.total + 1`,
		"outer join":       `SELECT id FROM invoices LEFT JOIN lines ON invoice_id = id WHERE amount IS DISTINCT FROM 2 GROUP BY id HAVING count(position) < 2`,
		"missing match":    `SELECT l.* FROM lines l LEFT JOIN invoices i ON i.id = l.invoice_id WHERE i.id IS NULL ORDER BY 1 LIMIT 5`,
		"joined rows":      `SELECT FROM invoices i, lines l WHERE l.invoice_id = i.id AND l.amount >= i.total`,
		"self join":        `SELECT a.id FROM invoices a JOIN invoices b USING (code) WHERE a.id < b.id`,
		"maximum":          `SELECT region AS area, code IS NULL FROM invoices GROUP BY area, code IS NULL HAVING max(total) <> min(total)`,
		"totals":           `SELECT region, count(*) FROM invoices JOIN lines ON invoice_id = id GROUP BY region HAVING count(amount) FILTER (WHERE total > 1) < 4`,
		"totals of a view": `SELECT * FROM sales WHERE amount > 5 OR amount < 4`,
		"one total":        `SELECT 1 FROM invoices JOIN lines ON invoice_id = id HAVING sum(amount * total) < 18`,
		"average":          `SELECT 1 FROM invoices JOIN lines ON invoice_id = id HAVING 9 / nullif(avg(amount), 0) > 10`,
		"filtered groups":  `SELECT code FROM (SELECT id, code, bool_or(amount > 1) FROM invoices JOIN lines ON invoice_id = id GROUP BY id) s WHERE bool_or`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, invoiceSchemaSQL)
			random := rand.New(rand.NewPCG(7, uint64(len(name))))
			verdicts := map[bool]bool{}
			for trial := 0; trial < 10 || len(verdicts) < 2; trial++ {
				require.Less(t, trial, 60, "the check never changed its result")
				f.write(`SELECT reset_invoices();` + drawInvoiceWrites(random, 1))
				current := f.lander.NewLanding(f.prepare(change+"\n-- pgland:check invariant\n"+check, 0, 2))
				f.beforeFence = func() { f.write(drawInvoiceWrites(random, 2)) }
				err := f.attemptWithWriteAfterScan(current, drawInvoiceWrites(random, 2))
				require.True(t, current.GetPlan().Steps[2].UsesView)
				if contention, ok := errors.AsType[*landing.ContentionError](err); ok && contention.Kind == landing.ContentionLock {
					continue
				} else if f.write(`BEGIN`); err != nil {
					requireRefusal(t, err, model.ReasonCheckFailed)
					f.write(change)
				}
				var fails bool
				require.NoError(t, f.customer.QueryRow(t.Context(), `SELECT EXISTS (`+check+`)`).Scan(&fails))
				f.write(`ROLLBACK`)
				require.Equal(t, fails, err != nil, "trial %d", trial)
				verdicts[fails] = true
			}
		})
	}
}

// The hashes make the whole check slower than any fence.
func TestGroupedCheckOnBusyTablesLands(t *testing.T) {
	f := newFixture(t, transferSchemaSQL)
	request := f.prepare(`INSERT INTO notes VALUES (3, '');
		-- pgland:check reconciled
		SELECT a.id FROM accounts a JOIN ledger l ON l.account_id = a.id
		GROUP BY a.id HAVING 100 + sum(l.amount) <> a.balance OR min(md5(repeat(l.id::text, 20000))) = ''`, 1)
	f.beforeFence = func() { f.write(transferSQL) }
	outcome, err := f.land(request)
	require.NoError(t, err)
	assert.Equal(t, model.StrategyOptimistic, outcome.Strategy)
}

func TestCheckAfterDynamicSQLUsesItsViewOnlyIfItsMeaningIsUnchanged(t *testing.T) {
	t.Parallel()
	const source = `DO $$ BEGIN EXECUTE (SELECT command FROM jobs); END $$;
		-- pgland:check c
		SELECT id FROM accounts WHERE balance < extract(hour FROM to_timestamp(id)) * 1000`
	for command, expected := range map[string]model.Reason{
		`SELECT 1`:                          "",
		`SET LOCAL timezone = "Asia/Tokyo"`: model.ReasonCheckFailed,
		`CREATE TEMP TABLE accounts AS SELECT 1 AS id, -1 AS balance`: model.ReasonCheckFailed,
	} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE jobs (id int PRIMARY KEY, command text); INSERT INTO jobs VALUES (1, 'SELECT');
				RESET ROLE; DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = UTC', current_database()); END $$`)
			request := f.prepare(source, 1)
			require.True(t, request.Evidence.Rewrites[1].HasView, request.Evidence.Rewrites[1].Restriction)
			f.write(`UPDATE jobs SET command = '` + command + `'`)
			if expected != "" {
				requireRefusal(t, f.landWithin(request, 5), expected)
				return
			}
			f.beforeFence = func() { f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 90`) }
			require.NoError(t, f.attemptOnce(request))
		})
	}
}

func TestStatementAfterDynamicSQLUsesItsViewOnlyIfItsMeaningIsUnchanged(t *testing.T) {
	t.Parallel()
	for command, expected := range map[string]string{`SELECT 1`: "100", `CREATE TEMP TABLE accounts AS SELECT 1 AS id, 1 AS balance`: "1"} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE jobs (id int PRIMARY KEY, command text); INSERT INTO jobs VALUES (1, 'SELECT');`)
			current := f.lander.NewLanding(f.prepareSlowSearch(`DO $$ BEGIN EXECUTE (SELECT command FROM jobs); END $$;
				INSERT INTO notes SELECT 9, count(*) FROM accounts WHERE balance > 0`))
			f.write(`UPDATE jobs SET command = '` + command + `'`)
			_, err := current.Attempt(t.Context())
			require.True(t, current.GetPlan().Steps[1].UsesView)
			if expected == "1" {
				requireContention(t, err, landing.ContentionPlan)
				_, err = current.Attempt(t.Context())
			}
			require.NoError(t, err)
			assert.Equal(t, expected, f.queryText(`SELECT note FROM notes WHERE account_id = 9`))
		})
	}
}

// The check of all 500,000 keys would exceed the fence.
func TestCheckThatFailsForManyRowsIsRefusedAsFailed(t *testing.T) {
	f := newFixture(t, `CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL); INSERT INTO stock VALUES (0, 1)`)
	request := f.prepare("INSERT INTO notes VALUES (3, '');\n-- pgland:check in_stock\nSELECT id FROM stock WHERE quantity < 0", 1)
	f.write(`INSERT INTO stock SELECT generate_series(1, 500000), -1`)
	f.warm()
	f.lander.Fences.Limits.FenceTimeout = 150 * time.Millisecond
	f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 90`)
	var err error
	for range 10 { // Any fence can time out on a busy machine.
		err = f.attemptOnce(request)
		if _, isContention := errors.AsType[*landing.ContentionError](err); !isContention {
			break
		}
	}
	requireRefusal(t, err, model.ReasonCheckFailed)
	require.ErrorContains(t, err, "at least 10 rows")
}
