package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
)

// The ways to apply a scenario without pgland. Each is the suffix of a step's name.
const (
	methodPlain    = "plain"
	methodBackfill = "backfill"
)

const (
	largeReportSQL = `SELECT pg_sleep(5), (SELECT max(id) FROM customers)`
	// A scenario's own customer writes up to 10 rows in each trafficInterval.
	trafficInterval = 10 * time.Millisecond
)

// largeScenario is one large change. In its SQL, {rows} is the row count. {range} is
// true, or in a backfill the condition on the column id for one batch. {credited} selects the credited accounts.
type largeScenario struct {
	// table has the IDs by which a backfill proceeds, and rowsPerID of the changed rows belong to each.
	table     string
	rowsPerID int64
	// setupSQL runs once, and then fillSQL for each batch of IDs from $1 to $2, up to 1.1 times the changed ones.
	setupSQL  string
	fillSQL   string
	changeSQL string
	checkSQL  string
	// totalSQL selects the payload of an effect.
	totalSQL string
	// trafficSQL writes rows from the ID $1 on, if the reference load does not write table.
	trafficSQL string
	// violationsSQL returns wrong rows after $1 executions of changeSQL.
	violationsSQL string
}

var largeScenarios = map[string]largeScenario{
	stepLive: {
		table: "accounts", rowsPerID: 1, changeSQL: `UPDATE accounts SET points = points + 1 WHERE {range}`, checkSQL: `SELECT id FROM pgland_new.accounts WHERE points <= 0`,
	},
	"cold":   {table: "ledger", rowsPerID: 1, changeSQL: `UPDATE ledger SET reference = concat(reference, 'x') WHERE id <= {rows} AND {range}`},
	"delete": {table: "ledger", rowsPerID: 1, changeSQL: `DELETE FROM ledger WHERE id <= {rows} AND {range}`},
	stepCredit: {
		table: "accounts", rowsPerID: 1,
		changeSQL: `WITH credited AS (UPDATE accounts SET balance = balance + 5 WHERE {credited} AND {range} RETURNING id)
			INSERT INTO ledger (account_id, amount, kind) SELECT id, 5, 'bonus' FROM credited`,
		checkSQL:      `SELECT 1 WHERE (SELECT sum(balance) FROM pgland_new.accounts) - (SELECT sum(balance) FROM pgland_old.accounts) <> (SELECT sum(amount) FROM pgland_new.ledger)`,
		totalSQL:      `SELECT count(*), sum(amount) FROM pgland_new.ledger`,
		violationsSQL: `SELECT count(*) FROM ledger WHERE kind = 'bonus' HAVING count(*) <> $1 * {rows}`,
	},
	"reference": {
		table: "accounts", rowsPerID: 1,
		setupSQL: `CREATE TABLE regions (id serial PRIMARY KEY, country text UNIQUE); INSERT INTO regions (country) SELECT DISTINCT country FROM customers;
			ALTER TABLE accounts ADD region_id integer REFERENCES regions`,
		changeSQL: `UPDATE accounts SET region_id = found_id FROM (SELECT c.id AS owner_id, r.id AS found_id FROM customers c JOIN regions r USING (country)) found
			WHERE owner_id = customer_id AND region_id IS NULL AND {range}`,
		checkSQL:      `SELECT id FROM accounts WHERE region_id IS NULL`,
		totalSQL:      `SELECT region_id, count(*) FROM pgland_new.accounts GROUP BY 1`,
		violationsSQL: `SELECT a.id FROM accounts a JOIN customers c ON c.id = customer_id JOIN regions r USING (country) WHERE $1 > 0 AND region_id IS DISTINCT FROM r.id`,
	},
	"partitions": {
		table: "invoices", rowsPerID: 1,
		setupSQL: `CREATE TABLE invoices (id bigint PRIMARY KEY, account_id bigint, amount bigint, fee bigint, reminder_count integer DEFAULT 0) PARTITION BY RANGE (id);
			CREATE INDEX ON invoices (account_id);
			DO $$DECLARE width bigint := {rows} * 11 / 1000 + 1; BEGIN FOR number IN 0..99 LOOP
			  EXECUTE format('CREATE TABLE invoices_%s PARTITION OF invoices FOR VALUES FROM (%s) TO (%s)', number, number * width, (number + 1) * width);
			END LOOP; END$$`,
		fillSQL:       `INSERT INTO invoices SELECT id, id / 8, 100 + id % 900, 0 FROM generate_series($1::bigint, $2::bigint) id`,
		changeSQL:     `UPDATE invoices SET fee = fee + amount / 100 WHERE id <= {rows} * 11 / 10 AND id % 11 <> 0 AND {range}`,
		checkSQL:      `SELECT id FROM pgland_new.invoices WHERE fee > amount`,
		totalSQL:      `SELECT count(*), sum(fee) FROM pgland_new.invoices`,
		trafficSQL:    `UPDATE invoices SET reminder_count = reminder_count + 1 WHERE id BETWEEN $1 AND $1 + 9`,
		violationsSQL: `SELECT id FROM invoices WHERE fee <> $1 * (amount / 100) * (id % 11 <> 0)::integer`,
	},
	"purge": {
		table: "orders", rowsPerID: 4,
		setupSQL: `CREATE TABLE orders (id bigint PRIMARY KEY, is_expired boolean, view_count integer DEFAULT 0);
			CREATE TABLE order_lines (id bigint PRIMARY KEY, order_id bigint REFERENCES orders ON DELETE CASCADE, amount bigint); CREATE INDEX ON order_lines (order_id)`,
		fillSQL: `WITH added AS (INSERT INTO orders SELECT id, id % 11 <> 0 FROM generate_series($1::bigint, $2::bigint) id RETURNING id)
			INSERT INTO order_lines SELECT id * 3 + number, id, id % 900 FROM added, generate_series(0, 2) number ORDER BY 1`,
		changeSQL: "-- pgland:overwrite orders.*\n-- pgland:overwrite order_lines.*\nDELETE FROM orders WHERE is_expired AND {range}",
		checkSQL:  `SELECT id FROM pgland_old.orders WHERE NOT is_expired`,
		totalSQL:  `SELECT count(*), sum(amount) FROM pgland_old.order_lines`,
		trafficSQL: `WITH viewed AS (UPDATE orders SET view_count = view_count + 1 WHERE id BETWEEN $1 AND $1 + 1 RETURNING id)
			UPDATE order_lines SET amount = amount + 1 WHERE order_id IN (TABLE viewed)`,
		violationsSQL: `SELECT o.id FROM orders o FULL JOIN order_lines l ON order_id = o.id GROUP BY 1 HAVING count(l.id) <> 3 OR o.id IS NULL OR ($1 > 0 AND is_expired)`,
	},
	"archive": {
		table: "ledger", rowsPerID: 1, setupSQL: `CREATE TABLE ledger_archive (LIKE ledger, PRIMARY KEY (id))`,
		changeSQL: `WITH moved AS (DELETE FROM ledger WHERE id <= {rows} AND {range} RETURNING *) INSERT INTO ledger_archive SELECT * FROM moved`,
		checkSQL:  `SELECT 1 WHERE (SELECT sum(amount) FROM pgland_old.ledger) <> (SELECT sum(amount) FROM pgland_new.ledger_archive)`,
		totalSQL:  `SELECT count(*), sum(amount) FROM pgland_new.ledger_archive`,
		violationsSQL: `SELECT id FROM accounts LEFT JOIN (SELECT account_id AS id, sum(amount) FROM (TABLE ledger UNION ALL TABLE ledger_archive) entries GROUP BY 1) totals USING (id)
			WHERE balance <> coalesce(sum, 0) AND id <> 1 UNION ALL SELECT id FROM ledger WHERE $1 > 0 AND id <= {rows}`,
	},
}

// parseLargeStep returns the scenario of a step, and its method unless it is a landing.
func parseLargeStep(step string) (name, method string) {
	switch step {
	case methodPlain, methodBackfill:
		return stepLive, step
	case stepSeries, stepSeriesFaults:
		return stepLive, ""
	}
	name, method, _ = strings.Cut(step, "-")
	return name, method
}

func (c LargeChange) listScenarioNames() []string {
	var names []string
	for _, step := range c.Steps {
		name, _ := parseLargeStep(step)
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c LargeChange) usesTable(tables ...string) bool {
	return slices.ContainsFunc(c.listScenarioNames(), func(name string) bool { return slices.Contains(tables, largeScenarios[name].table) })
}

func (c LargeChange) getRowCount(name string) int64 {
	switch name {
	case "cold":
		return cmp.Or(c.ColdRowCount, c.RowCount)
	case stepCredit:
		return cmp.Or(c.CreditRowCount, c.RowCount)
	}
	return c.RowCount
}

// getCreditStride returns the distance between the IDs of a partial credit, which spreads them over the accounts that customers write.
func (c LargeChange) getCreditStride() int64 {
	return max(c.RowCount/2/c.getRowCount(stepCredit), 1)
}

func (c LargeChange) formatCreditCondition() string {
	if c.CreditRowCount == 0 {
		return "true"
	}
	return fmt.Sprintf("id IN (SELECT generate_series(%d, %d, %[1]d))", c.getCreditStride(), c.getLastID(stepCredit))
}

// getLastID returns the greatest ID that the scenario called name can change.
func (c LargeChange) getLastID(name string) int64 {
	if largeScenarios[name].fillSQL != "" {
		return c.RowCount / largeScenarios[name].rowsPerID * 11 / 10
	}
	if name == stepCredit {
		return c.getRowCount(name) * c.getCreditStride()
	}
	return c.getRowCount(name)
}

// formatSQL completes sql, which belongs to the scenario called name.
func (c LargeChange) formatSQL(name, sql, rangeCondition string) string {
	return strings.NewReplacer("{rows}", strconv.FormatInt(c.getRowCount(name), 10)+"::bigint", "{range}", rangeCondition,
		"{credited}", c.formatCreditCondition()).Replace(sql)
}

func (c LargeChange) getSource(step string) string {
	name, _ := parseLargeStep(step)
	scenario := largeScenarios[name]
	source := scenario.changeSQL + ";\n"
	if step == stepSeries || step == stepSeriesFaults {
		source = "-- pgland:batch accounts\n" + source
	}
	if scenario.checkSQL != "" {
		source += "-- pgland:check is_consistent\n" + scenario.checkSQL + ";\n"
	}
	if scenario.totalSQL != "" {
		source += fmt.Sprintf("-- pgland:effect webhook\nSELECT '%d' || total::text AS idempotency_key, to_jsonb(total) AS payload FROM (%s) total", rand.Uint64(), scenario.totalSQL)
	}
	return c.formatSQL(name, source, "true")
}

// createScenarioTables needs a database without them.
func (r *largeRunner) createScenarioTables(ctx context.Context) error {
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, backgroundTablesSQL)
	for _, name := range r.listScenarioNames() {
		scenario := largeScenarios[name]
		if err == nil {
			_, err = conn.Exec(ctx, r.formatSQL(name, scenario.setupSQL, ""))
		}
		if err == nil && scenario.fillSQL != "" {
			err = r.fillTable(ctx, 1, r.getLastID(name), scenario.fillSQL)
		}
	}
	return err
}

// runBackground runs reports, DDL and the scenarios' own customers until ctx ends.
// They start again after an error that an injected fault may explain.
func (r *largeRunner) runBackground(ctx context.Context) error {
	for {
		err := r.runBackgroundSessions(ctx)
		if !r.ExpectsFaults {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(timelineInterval):
			r.Logger.InfoContext(ctx, "restarting the reports and the DDL", "error", err)
		}
	}
}

func (r *largeRunner) runBackgroundSessions(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	_, err := startReportsAndDDL(ctx, group, r.target, largeReportSQL)
	for _, name := range r.listScenarioNames() {
		if err == nil && largeScenarios[name].trafficSQL != "" {
			group.Go(func() error { return r.runScenarioTraffic(ctx, name) })
		}
	}
	return cmp.Or(err, group.Wait())
}

func (r *largeRunner) runScenarioTraffic(ctx context.Context, name string) error {
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for clock.Sleep(ctx, trafficInterval) == nil {
		_, err = conn.Exec(ctx, largeScenarios[name].trafficSQL, 1+rand.Int64N(r.getLastID(name)))
		if err != nil && ctx.Err() == nil && !isRetryable(err) {
			return fmt.Errorf("write %s: %w", largeScenarios[name].table, err)
		}
	}
	return nil
}

func (r *largeRunner) verifyScenarios(ctx context.Context) error {
	for _, name := range r.listScenarioNames() {
		sql := strings.ReplaceAll(r.formatSQL(name, largeScenarios[name].violationsSQL, ""), "$1", strconv.Itoa(r.executionCounts[name]))
		if sql == "" {
			continue
		}
		violations, err := queryText(ctx, r.target.AppURL, `SELECT wrong::text FROM (`+sql+`) wrong LIMIT 5`)
		if err != nil || violations != "" {
			return cmp.Or(err, fmt.Errorf("the rows of %s are wrong: %s", name, violations))
		}
	}
	return nil
}
