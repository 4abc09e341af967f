package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireRestrictions takes a part of each change's restriction, or "" if the change can be staged.
func (f *fixture) requireRestrictions(expectedRestrictions map[string]string) {
	for change, expected := range expectedRestrictions {
		restriction := f.rehearse(change).Evidence.Shadow.Restriction
		if expected == "" {
			assert.Nil(f.t, restriction, change)
		} else if assert.NotNil(f.t, restriction, change) {
			assert.Contains(f.t, restriction.Message, expected, change)
		}
	}
}

func TestLoopWhoseStableFunctionReadsItsWritesIsDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `
		CREATE TABLE entries (id bigserial PRIMARY KEY, item_id int, amount bigint); CREATE VIEW all_entries AS TABLE entries;
		CREATE TABLE rates (id int PRIMARY KEY, rate bigint); INSERT INTO rates SELECT id, 2 FROM items;
		CREATE FUNCTION get_sum(item int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT coalesce(sum(amount), 0) FROM entries WHERE item_id = item';
		CREATE FUNCTION get_view_sum(item int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT coalesce(sum(amount), 0) FROM all_entries WHERE item_id = item';
		CREATE FUNCTION get_rate(item int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT rate FROM rates WHERE id = item';
		CREATE FUNCTION add_entry(item int, value numeric) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries (item_id, amount) VALUES (item, value); END';`})
	formatLoop := func(body string) string {
		return `DO $$DECLARE item record; BEGIN FOR item IN SELECT id FROM items LOOP ` + body + `; END LOOP; END$$`
	}
	const restriction = "a function that reads"
	f.requireRestrictions(map[string]string{
		formatLoop(`INSERT INTO entries (item_id, amount) VALUES (item.id, get_sum(item.id) + 1)`):  restriction,
		formatLoop(`PERFORM add_entry(item.id, 1); IF get_sum(item.id) < 0 THEN RAISE 'x'; END IF`): restriction,
		formatLoop(`PERFORM add_entry(item.id, get_sum(item.id))`):                                  restriction,
		formatLoop(`PERFORM add_entry(item.id, get_view_sum(item.id))`):                             "reads",
		formatLoop(`PERFORM add_entry(item.id, get_rate(item.id))`):                                 "",
	})
}

func TestClockReadingsOfSeveralStatementsAreDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `
		CREATE TABLE fees (id int PRIMARY KEY, updated_at timestamptz); INSERT INTO fees SELECT id FROM items;
		CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := clock_timestamp(); RETURN NEW; END';
		CREATE TRIGGER stamp_row BEFORE UPDATE ON fees FOR EACH ROW EXECUTE FUNCTION stamp_row();
		CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz DEFAULT clock_timestamp()); CREATE TABLE receipts (LIKE events INCLUDING ALL);`})
	const (
		insertSQL   = `INSERT INTO events SELECT id FROM items;`
		restriction = "several statements or cascades read the clock"
	)
	f.requireRestrictions(map[string]string{
		insertSQL + `INSERT INTO events SELECT -id FROM fees`:   restriction,
		insertSQL + `INSERT INTO events SELECT -id FROM items`:  restriction,
		insertSQL + `INSERT INTO receipts SELECT id FROM fees`:  restriction,
		insertSQL + `INSERT INTO receipts SELECT id FROM items`: "",
		insertSQL + `UPDATE fees SET updated_at = NULL`:         "",
	})
}

func TestTriggersOfASortedUpdateAreDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: invoicesSQL + `
		ALTER TABLE invoices ADD numbered int, ADD logged int, ADD latest int, ADD plain int; INSERT INTO invoices SELECT id FROM items;
		CREATE TABLE totals (id int PRIMARY KEY, last_id int); INSERT INTO totals VALUES (1);
		CREATE FUNCTION set_last() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE totals SET last_id = NEW.id WHERE id = 1; RETURN NULL; END';
		CREATE TRIGGER numbered BEFORE UPDATE OF numbered ON invoices FOR EACH ROW EXECUTE FUNCTION assign_number();
		CREATE TRIGGER logged AFTER UPDATE OF logged ON invoices FOR EACH ROW EXECUTE FUNCTION log_invoice();
		CREATE TRIGGER latest AFTER UPDATE OF latest ON invoices FOR EACH ROW EXECUTE FUNCTION set_last();`})
	const (
		sortedSQL   = ` = 1 FROM (SELECT id FROM items ORDER BY value) sorted WHERE sorted.id = invoices.id`
		distinctSQL = `SELECT DISTINCT ON (id) id FROM items ORDER BY id, value`
		joinSQL     = `; UPDATE invoices SET logged = 1 FROM sorted WHERE sorted.id = invoices.id`
		restriction = "order of"
	)
	f.requireRestrictions(map[string]string{
		`UPDATE invoices SET numbered` + sortedSQL:                                                       restriction,
		`UPDATE invoices SET logged` + sortedSQL:                                                         restriction,
		`UPDATE invoices SET latest` + sortedSQL:                                                         restriction,
		`UPDATE invoices SET plain` + sortedSQL:                                                          "",
		`CREATE TEMP TABLE sorted AS SELECT id FROM items ORDER BY value` + joinSQL:                      restriction,
		`CREATE TEMP TABLE sorted AS ` + distinctSQL + joinSQL:                                           restriction,
		`UPDATE invoices SET logged = 1 FROM (` + distinctSQL + `) newest WHERE newest.id = invoices.id`: restriction,
		`UPDATE invoices SET plain = 1 FROM (` + distinctSQL + `) newest WHERE newest.id = invoices.id`:  "",
		`UPDATE invoices SET logged = 1 WHERE id IN (SELECT id FROM items ORDER BY value, id LIMIT 50)`:  restriction,
		`UPDATE invoices SET logged = 1 FROM (SELECT id, row_number() OVER (PARTITION BY value ORDER BY id) FROM items) newest
			WHERE newest.id = invoices.id AND row_number = 1`: "",
		`WITH updated AS (UPDATE invoices SET plain` + sortedSQL + ` RETURNING invoices.id) INSERT INTO invoice_log (id) SELECT id FROM updated`: restriction,
	})
}

func TestUpsertOfDifferentRowsWithOneKeyIsDeclined(t *testing.T) {
	t.Parallel()
	for amount, isDeclined := range map[string]bool{"9000": true, "100": false} {
		t.Run(amount, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE contracts (id int PRIMARY KEY, amount int);
				CREATE TABLE limits (id int PRIMARY KEY, amount int, token uuid DEFAULT gen_random_uuid());`})
			current := f.stage(f.submit(`CREATE TEMP TABLE candidates AS TABLE contracts; INSERT INTO candidates SELECT id, 100 FROM items;
				INSERT INTO limits SELECT * FROM candidates ON CONFLICT DO NOTHING`))
			f.write(`INSERT INTO contracts VALUES (7, ` + amount + `)`)
			_, err := f.finish(current)
			if isDeclined {
				require.ErrorContains(t, err, "two different rows")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestOrderOfTheStatementsThatFillATemporaryTableIsNotUsed(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	const fillSQL = `CREATE TEMP TABLE chosen AS SELECT id, value FROM items WHERE id < 9; INSERT INTO chosen SELECT id, value FROM items WHERE id >= 9;`
	f.requireRestrictions(map[string]string{
		fillSQL + `UPDATE items SET note = '' WHERE id IN (SELECT DISTINCT ON (value) id FROM chosen)`: "order of",
		fillSQL + `UPDATE items SET note = '' WHERE id IN (SELECT id FROM chosen)`:                     "",
	})
}

func TestMergeWhoseActionsFireDifferentColumnTriggersIsDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: invoicesSQL + `
		ALTER TABLE invoices ADD price int, ADD is_active bool; INSERT INTO invoices SELECT id FROM items;
		CREATE TRIGGER logged AFTER UPDATE OF price ON invoices FOR EACH ROW EXECUTE FUNCTION log_invoice();`})
	const mergeSQL = `MERGE INTO invoices USING items ON items.id = invoices.id WHEN MATCHED THEN UPDATE SET `
	f.requireRestrictions(map[string]string{
		mergeSQL + `price = value WHEN NOT MATCHED BY SOURCE THEN UPDATE SET is_active = false`:    "UPDATE OF",
		mergeSQL + `is_active = true WHEN NOT MATCHED BY SOURCE THEN UPDATE SET price = 0`:         "UPDATE OF",
		mergeSQL + `is_active = true WHEN NOT MATCHED BY SOURCE THEN UPDATE SET is_active = false`: "",
	})
}

func TestTriggerThatUpdatesOneRowWithDifferentValuesIsDeclined(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"range loop":    `DO $$BEGIN FOR low IN 0..200 BY 50 LOOP UPDATE orders SET state = state + 1 WHERE id >= low AND id < low + 50; END LOOP; END$$`,
		"sorted update": `UPDATE orders SET state = state + 1 FROM (SELECT id FROM orders ORDER BY id) sorted WHERE sorted.id = orders.id`,
		"no order":      `UPDATE orders SET state = state + 1`,
		"UNION ALL":     `INSERT INTO archived_orders SELECT * FROM orders WHERE id < 9 UNION ALL SELECT * FROM orders WHERE id >= 9`,
	} {
		for write, isDeclined := range map[string]bool{`UPDATE orders SET item_id = 8 WHERE id = 7`: true, `UPDATE orders SET item_id = 500 WHERE id = 7`: false} {
			t.Run(name, func(t *testing.T) {
				f := startScenario(t, scenario{schema: itemsSQL + `
					CREATE TABLE orders (id int PRIMARY KEY, item_id int, state int); CREATE INDEX ON orders (item_id); CREATE TABLE archived_orders (LIKE orders INCLUDING ALL);
					INSERT INTO orders SELECT i, i, i FROM generate_series(1, 200) i;
					CREATE FUNCTION copy_state() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE items SET value = NEW.state + 1 WHERE id = NEW.item_id; RETURN NULL; END';
					CREATE TRIGGER copy_state AFTER UPDATE OF state ON orders FOR EACH ROW EXECUTE FUNCTION copy_state();
					CREATE TRIGGER copy_state AFTER INSERT ON archived_orders FOR EACH ROW EXECUTE FUNCTION copy_state();`})
				current := f.stage(f.submit("-- pgland:overwrite items.value\n" + change))
				f.write(write)
				_, err := f.finish(current)
				if isDeclined {
					require.ErrorContains(t, err, "several times")
				} else {
					require.NoError(t, err)
				}
			})
		}
	}
}

func TestCommutativeTriggerUpdatesOfOneRowAreStaged(t *testing.T) {
	f := startScenario(t, scenario{schema: billingSQL + `ALTER TABLE wallets ADD updated_at timestamptz; UPDATE bills SET wallet_id = 1 + id % 7;` +
		formatRowTrigger("debit", "AFTER UPDATE ON bills",
			`UPDATE wallets SET balance = balance - NEW.id, updated_at = now() WHERE id = NEW.wallet_id;`)})
	f.requireRestrictions(map[string]string{
		`UPDATE bills SET is_paid = true`: "",
		`UPDATE bills SET is_paid = true FROM (SELECT id FROM bills ORDER BY id DESC) sorted WHERE sorted.id = bills.id`: "",
	})
}

// The rehearsed rows are numbered as plain SQL numbers them, and the comparison ignores identifiers.
func TestIdentifiersInTheOrderOfConcatenatedRowsAreDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: invoicesSQL})
	const (
		logSQL   = `INSERT INTO invoice_log (id) `
		unionSQL = `SELECT id FROM items WHERE id > 9 UNION ALL SELECT id FROM items WHERE id <= 9`
		copySQL  = "CREATE TEMP TABLE credits (item_id int);\nCOPY credits FROM STDIN;\n8\n7\n\\.\n"
	)
	f.requireRestrictions(map[string]string{
		logSQL + unionSQL: "UNION ALL",
		`WITH entries AS (` + unionSQL + `) ` + logSQL + `TABLE entries`:                                                                            "UNION ALL",
		`CREATE TEMP TABLE entries AS ` + unionSQL + `;` + logSQL + `TABLE entries`:                                                                 "UNION ALL",
		`CREATE TEMP TABLE entries AS SELECT id FROM items; INSERT INTO entries SELECT -id FROM items;` + logSQL + `TABLE entries`:                  "UNION ALL",
		`INSERT INTO invoices ` + unionSQL:                                                                                                          "",
		logSQL + unionSQL + ` ORDER BY 1`:                                                                                                           "",
		logSQL + `SELECT id FROM (` + unionSQL + `) entries GROUP BY id`:                                                                            "",
		logSQL + `SELECT id FROM items WHERE id IN (` + unionSQL + `)`:                                                                              "",
		logSQL + `SELECT items.id FROM items LEFT JOIN (` + unionSQL + `) blocked ON blocked.id = items.id + 9 WHERE blocked.id IS NULL`:            "",
		logSQL + `SELECT id * sign FROM items CROSS JOIN LATERAL (VALUES (1), (-1)) variants (sign)`:                                                "",
		copySQL + incrementSQL + logSQL + `SELECT id FROM credits JOIN items ON id = item_id`:                                                       "lines of COPY",
		copySQL + incrementSQL + logSQL + `SELECT item_id FROM credits`:                                                                             "",
		copySQL + `WITH credited AS (UPDATE items SET value = value + 1 FROM credits WHERE id = item_id RETURNING id) ` + logSQL + `TABLE credited`: "",
	})
}
