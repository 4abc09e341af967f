package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func formatRowTrigger(name, event, body string) string {
	return fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s RETURN NEW; END$$;
		CREATE TRIGGER %[1]s %[3]s FOR EACH ROW EXECUTE FUNCTION %[1]s();`, name, body, event)
}

const (
	billingSQL = `CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets SELECT generate_series(1, 100), 100;
		CREATE TABLE bills (id int PRIMARY KEY, wallet_id int, is_paid bool); INSERT INTO bills SELECT id, id, false FROM wallets;
		CREATE TABLE postings (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), wallet_id int, amount int);`
	debitWalletSQL = `UPDATE wallets SET balance = balance - 1 WHERE id = NEW.wallet_id;`
)

// The rehearsed rows give the same result in either order, so the comparison finds none of these.
func TestConsequencesThatCanObserveEachOtherAreDeclined(t *testing.T) {
	t.Parallel()
	const (
		paySQL      = `UPDATE bills SET is_paid = true`
		payLoopSQL  = `DO $$BEGIN FOR low IN 0..100 BY 10 LOOP UPDATE bills SET is_paid = true WHERE id >= low AND id < low + 10; END LOOP; END$$`
		postSQL     = `INSERT INTO postings (wallet_id, amount) VALUES (NEW.wallet_id, 1);`
		requireSQL  = `IF (SELECT balance FROM wallets WHERE id = NEW.wallet_id) < 0 THEN RAISE 'overdrawn'; END IF;`
		sumSQL      = `UPDATE wallets SET balance = (SELECT sum(amount) FROM postings WHERE wallet_id = NEW.wallet_id) WHERE id = NEW.wallet_id;`
		countSQL    = `UPDATE wallets SET balance = (SELECT count(*) FROM bills WHERE wallet_id = NEW.wallet_id AND is_paid) WHERE id = NEW.wallet_id;`
		purgeSQL    = `DELETE FROM users WHERE id <= 50`
		usersSQL    = `CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users SELECT generate_series(1, 100);`
		orderError  = "can depend on the order"
		walletError = "reads public.wallets"

		receiptsSQL  = `CREATE TABLE receipts (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY REFERENCES receipts);`
		receiptSQL   = `INSERT INTO receipts VALUES (NEW.id);`
		surchargeSQL = `IF NEW.id > 100 THEN INSERT INTO lines VALUES (NEW.id); END IF;`
		issueSQL     = `INSERT INTO receipts SELECT id FROM bills`
	)
	formatChild := func(name, definitions, values string) string {
		return fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, %s); INSERT INTO %[1]s SELECT id, %[3]s FROM users;`, name, definitions, values)
	}
	formatOwned := func(name string) string {
		return formatChild(name, `user_id int REFERENCES users ON DELETE CASCADE, wallet_id int`, `id, id`)
	}
	formatRecount := func(tableName string) string {
		return formatRowTrigger("recount", "AFTER DELETE ON reviews",
			`UPDATE wallets SET balance = (SELECT count(*) FROM `+tableName+` WHERE wallet_id = OLD.wallet_id) WHERE id = OLD.wallet_id;`)
	}
	for name, test := range map[string]struct{ schema, change, expectedRestriction string }{
		"counter below a BEFORE trigger": {
			formatRowTrigger("pay", "BEFORE UPDATE ON bills", postSQL) + formatRowTrigger("require_funds", "BEFORE INSERT ON postings", requireSQL) +
				formatRowTrigger("debit", "AFTER INSERT ON postings", debitWalletSQL), paySQL, walletError,
		},
		"counter that a later batch reads": {
			formatRowTrigger("require_funds", "BEFORE UPDATE ON bills", requireSQL) + formatRowTrigger("debit", "AFTER UPDATE ON bills", debitWalletSQL), payLoopSQL, walletError,
		},
		"counter in a batch loop":     {formatRowTrigger("debit", "AFTER UPDATE ON bills", debitWalletSQL), payLoopSQL, ""},
		"sum of a trigger's rows":     {formatRowTrigger("pay", "AFTER UPDATE ON bills", postSQL+sumSQL), paySQL, orderError},
		"count of a statement's rows": {formatRowTrigger("recount", "AFTER UPDATE ON bills", countSQL), paySQL, ""},
		"count of a batch's rows":     {formatRowTrigger("recount", "AFTER UPDATE ON bills", countSQL), payLoopSQL, orderError},
		"count of a cascade's rows":   {usersSQL + formatOwned("reviews") + formatOwned("votes") + formatRecount("reviews"), purgeSQL, orderError},
		"count of a later cascade's rows": {
			usersSQL + formatOwned("reviews") + formatOwned("votes") + `UPDATE votes SET wallet_id = 0;` + formatRecount("votes"), purgeSQL, orderError,
		},
		"SET NULL and a deeper cascade": {
			usersSQL + formatOwned("posts") + formatChild("comments", `post_id int REFERENCES posts ON DELETE CASCADE, author_id int REFERENCES users ON DELETE SET NULL`, `id, id`) +
				formatRowTrigger("record_history", "AFTER UPDATE OR DELETE ON comments", `INSERT INTO postings (wallet_id, amount) VALUES (OLD.id, OLD.author_id);`), purgeSQL, orderError,
		},
		"SET NULL and a cascade of one level": {
			usersSQL + formatChild("comments", `owner_id int REFERENCES users ON DELETE CASCADE, author_id int REFERENCES users ON DELETE SET NULL`, `id, 101 - id`) +
				formatRowTrigger("record_history", "AFTER UPDATE ON comments", `INSERT INTO postings (wallet_id) VALUES (OLD.id);`), purgeSQL, orderError,
		},
		"SET NULL and a cascade without a trigger": {
			usersSQL + formatChild("comments", `owner_id int REFERENCES users ON DELETE CASCADE, author_id int REFERENCES users ON DELETE SET NULL`,
				`id, CASE WHEN id < 9 THEN id WHEN id > 50 THEN id - 50 END`), purgeSQL, orderError,
		},
		"credit of a row whose delete is observed": {
			usersSQL + formatOwned("profiles") + `ALTER TABLE wallets ADD FOREIGN KEY (id) REFERENCES profiles ON DELETE CASCADE;` +
				formatRowTrigger("refund", "AFTER DELETE ON users", `UPDATE wallets SET balance = balance + 1 WHERE id = OLD.id + 50;`) +
				formatRowTrigger("pay_out", "AFTER DELETE ON wallets", `INSERT INTO postings (wallet_id, amount) VALUES (OLD.id, OLD.balance);`), purgeSQL, orderError,
		},
		"identifiers below a sorted update's trigger": {
			`CREATE TABLE receipts (number bigserial PRIMARY KEY, wallet_id int);` + formatRowTrigger("debit", "AFTER UPDATE ON bills", debitWalletSQL) +
				formatRowTrigger("issue_receipt", "AFTER UPDATE ON wallets", `INSERT INTO receipts (wallet_id) VALUES (NEW.id);`),
			paySQL + ` FROM (SELECT id FROM bills ORDER BY id DESC) sorted WHERE sorted.id = bills.id`, "in the order of ORDER BY",
		},
		"two SET NULL": {
			usersSQL + formatChild("comments", `editor_id int REFERENCES users ON DELETE SET NULL, author_id int REFERENCES users ON DELETE SET NULL`, `id, id`), purgeSQL, orderError,
		},
		"two cascades": {
			usersSQL + formatOwned("posts") + formatChild("comments", `post_id int REFERENCES posts ON DELETE CASCADE, author_id int REFERENCES users ON DELETE CASCADE`, `id, 101 - id`) +
				formatRowTrigger("record_history", "AFTER DELETE ON comments", `INSERT INTO postings (wallet_id) VALUES (OLD.id);`), purgeSQL, "",
		},
		"SET NULL and a cascade under a constraint": {
			usersSQL + formatChild("tasks", `author_id int REFERENCES users ON DELETE CASCADE, reviewer_id int REFERENCES users ON DELETE SET NULL,
				is_approved bool CHECK (NOT is_approved OR reviewer_id IS NOT NULL)`, `id, 101 - id, false`), purgeSQL, orderError,
		},
		"child before its parent": {receiptsSQL + formatRowTrigger("pay", "AFTER UPDATE ON bills", surchargeSQL+receiptSQL), paySQL, orderError},
		"child before its parent, under a deferred key": {
			receiptsSQL + `ALTER TABLE lines ALTER CONSTRAINT lines_id_fkey DEFERRABLE INITIALLY DEFERRED;` +
				formatRowTrigger("pay", "AFTER UPDATE ON bills", surchargeSQL+receiptSQL), paySQL, "",
		},
		"child before the statement's row": {receiptsSQL + formatRowTrigger("charge", "BEFORE INSERT ON receipts", surchargeSQL), issueSQL, orderError},
		"child after the statement's row":  {receiptsSQL + formatRowTrigger("charge", "AFTER INSERT ON receipts", `INSERT INTO lines VALUES (NEW.id);`), issueSQL, ""},
		"parent after the statement's row": {
			receiptsSQL + issueSQL + `;` + formatRowTrigger("issue", "AFTER INSERT ON lines", `IF NEW.id > 100 THEN `+receiptSQL+` END IF;`), `INSERT INTO lines SELECT id FROM bills`, orderError,
		},
		"unique value of a trigger's update": {
			`UPDATE wallets SET balance = id * 10; ALTER TABLE wallets ADD UNIQUE (balance);` + formatRowTrigger("debit", "AFTER UPDATE ON bills", debitWalletSQL), paySQL, "unique or foreign key column",
		},
		"condition on a column that the target's trigger sets": {
			`ALTER TABLE wallets ADD is_open bool DEFAULT true;` + formatRowTrigger("close_wallet", "BEFORE UPDATE ON wallets", `NEW.is_open := NEW.balance > 0;`) +
				formatRowTrigger("debit", "AFTER UPDATE ON bills", `UPDATE wallets SET balance = balance - 100 WHERE id = NEW.wallet_id AND is_open;`), paySQL, "a column that it sets",
		},
		"two counters that assign constants": {
			`ALTER TABLE wallets ADD is_used bool;` + formatRowTrigger("pay", "AFTER UPDATE ON bills",
				`UPDATE wallets SET balance = balance + 1, is_used = true WHERE id = NEW.id; UPDATE wallets SET balance = balance + 1, is_used = false WHERE id = OLD.id;`), paySQL, orderError,
		},
		"delete that a trigger can skip": {
			formatRowTrigger("keep_wallet", "BEFORE DELETE ON wallets", `INSERT INTO postings (wallet_id) VALUES (OLD.id); IF OLD.id > 1 THEN RETURN OLD; END IF;`) +
				formatRowTrigger("remove_wallet", "AFTER UPDATE ON bills", `DELETE FROM wallets WHERE id = NEW.wallet_id;`), paySQL, "BEFORE DELETE",
		},
		"check above a cascade": {
			usersSQL + formatOwned("orders") + formatChild("shipments", `order_id int REFERENCES orders ON DELETE CASCADE`, `id`) + formatOwned("addresses") +
				formatChild("parcels", `shipment_id int REFERENCES shipments ON DELETE CASCADE, address_id int REFERENCES addresses`, `id, NULL`), purgeSQL, orderError,
		},
		"SET NULL between batches": {
			`ALTER TABLE bills ADD parent_id int REFERENCES bills ON DELETE SET NULL;`,
			`DO $$BEGIN FOR low IN 0..100 BY 10 LOOP DELETE FROM bills WHERE id >= low AND id < low + 10 AND parent_id IS NULL; END LOOP; END$$`, orderError,
		},
		"function that reads batches through a view": {
			`CREATE VIEW all_bills AS TABLE bills; CREATE FUNCTION get_paid(bill int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT is_paid FROM all_bills WHERE id = bill';`,
			`DO $$BEGIN FOR low IN 0..100 BY 10 LOOP UPDATE bills SET is_paid = NOT get_paid(wallet_id) WHERE id >= low AND id < low + 10; END LOOP; END$$`, "is a view",
		},
		"upsert beside a delete": {
			"", `WITH moved AS (DELETE FROM bills RETURNING *) INSERT INTO bills SELECT -id, wallet_id FROM moved ON CONFLICT DO NOTHING`, "ON CONFLICT",
		},
		"delete beside an upsert": {
			"", `WITH added AS (INSERT INTO bills SELECT -id, id FROM wallets ON CONFLICT DO NOTHING) UPDATE bills SET is_paid = true`, "ON CONFLICT",
		},
	} {
		t.Run(name, func(t *testing.T) {
			startScenario(t, scenario{schema: billingSQL + test.schema}).requireRestrictions(map[string]string{test.change: test.expectedRestriction})
		})
	}
}

func TestLaterStatementDoesNotRepeatTheTriggerUpdatesOfAnEarlierOne(t *testing.T) {
	schemaSQL := billingSQL + `CREATE TABLE refunds (id int PRIMARY KEY, wallet_id int);` + formatRowTrigger("debit", "AFTER INSERT ON postings", debitWalletSQL)
	f := startScenario(t, scenario{schema: schemaSQL})
	current := f.stage(f.submit(`INSERT INTO postings (wallet_id) SELECT wallet_id FROM refunds; INSERT INTO postings (wallet_id) SELECT wallet_id FROM bills`))
	f.write(`INSERT INTO refunds VALUES (1, 5)`)
	f.requireLanded(current)
	assert.Equal(t, "98", f.queryText(`SELECT balance FROM wallets WHERE id = 5`))
}

func TestTriggerUpdateThatReadsANestedCounterIsDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: billingSQL + `CREATE TABLE totals (id int PRIMARY KEY, update_count int); INSERT INTO totals SELECT id, 0 FROM wallets;` +
		formatRowTrigger("debit", "AFTER UPDATE ON bills", `UPDATE wallets SET balance = balance - (SELECT update_count FROM totals WHERE id = NEW.wallet_id) WHERE id = NEW.wallet_id;`) +
		formatRowTrigger("count_update", "AFTER UPDATE ON wallets", `UPDATE totals SET update_count = update_count + 1 WHERE id = NEW.id;`)})
	f.requireRestrictions(map[string]string{`UPDATE bills SET is_paid = true`: "can depend on the order"})
}

func TestInlinedFunctionDoesNotReadAWithQuery(t *testing.T) {
	f := startScenario(t, scenario{schema: billingSQL +
		`CREATE FUNCTION count_bills(wallet int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM bills WHERE wallet_id = wallet';`})
	const changeSQL = `WITH %s AS (DELETE FROM bills RETURNING *) INSERT INTO postings (wallet_id, amount) SELECT wallet_id, count_bills(wallet_id) FROM %[1]s`
	f.requireRestrictions(map[string]string{fmt.Sprintf(changeSQL, "bills"): "the name of one of its WITH queries", fmt.Sprintf(changeSQL, "deleted"): ""})
}

func TestObservedUpdatesOfOneRowAreDeclinedUnlessTheyAreInterchangeable(t *testing.T) {
	t.Parallel()
	const (
		checkSQL  = `ALTER TABLE wallets ADD CHECK (balance >= 0), ADD posting_count int DEFAULT 0;`
		paySQL    = "-- pgland:overwrite bills.is_paid\nUPDATE bills SET is_paid = true"
		creditSQL = `UPDATE wallets SET balance = balance + 2 WHERE id = NEW.wallet_id;`
		countSQL  = `UPDATE wallets SET posting_count = posting_count + 1 WHERE id = NEW.wallet_id;`
		postSQL   = `INSERT INTO postings (wallet_id, amount) VALUES (NEW.wallet_id, -NEW.id / 100)`
	)
	postingTriggerSQL := formatRowTrigger("post", "AFTER INSERT ON postings", `UPDATE wallets SET balance = balance + NEW.amount WHERE id = NEW.wallet_id;`)
	for name, test := range map[string]struct {
		triggers   string
		isDeclined bool
	}{
		"debit and credit": {formatRowTrigger("pay", "AFTER UPDATE ON bills", `IF NEW.id > 100 THEN `+creditSQL+` ELSE `+debitWalletSQL+` END IF;`), true},
		"counter beside a column trigger": {
			formatRowTrigger("pay", "AFTER UPDATE ON bills", `IF NEW.id <> 5 THEN `+debitWalletSQL+` END IF; IF NEW.id = 5 THEN `+countSQL+` END IF;`) +
				formatRowTrigger("record", "AFTER UPDATE OF balance ON wallets", `INSERT INTO postings (wallet_id, amount) VALUES (NEW.id, NEW.posting_count);`), true,
		},
		"counter beside a constraint": {formatRowTrigger("pay", "AFTER UPDATE ON bills", debitWalletSQL+`IF NEW.id > 100 THEN `+countSQL+` END IF;`), true},
		"branch without a call":       {formatRowTrigger("pay", "AFTER UPDATE ON bills", `IF NEW.id > 1000 THEN `+creditSQL+` ELSE `+debitWalletSQL+` END IF;`), false},
		"two inserts of one call": {
			postingTriggerSQL + formatRowTrigger("pay", "AFTER UPDATE ON bills", postSQL+`; INSERT INTO postings (wallet_id, amount) VALUES (NEW.wallet_id, NEW.id / 100 * 2);`), true,
		},
		"two rows of one insert": {postingTriggerSQL + formatRowTrigger("pay", "AFTER UPDATE ON bills", postSQL+`, (NEW.wallet_id, NEW.id / 100 * 2);`), true},
		"amounts of one sign":    {postingTriggerSQL + formatRowTrigger("pay", "AFTER UPDATE ON bills", postSQL+`;`), true},
		"amounts of both signs": {
			formatRowTrigger("pay", "AFTER UPDATE ON bills", `UPDATE wallets SET balance = balance + (NEW.id - 50) WHERE id = NEW.wallet_id;`), true,
		},
		"constraint that is no bound": {
			`ALTER TABLE wallets ADD CHECK (balance <> 13);` + postingTriggerSQL + formatRowTrigger("pay", "AFTER UPDATE ON bills", postSQL+`;`), true,
		},
		"equal amounts": {formatRowTrigger("pay", "AFTER UPDATE ON bills", debitWalletSQL), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: billingSQL + `DELETE FROM bills WHERE id = 100;` + checkSQL + test.triggers})
			current := f.stage(f.submit(paySQL))
			f.write(`INSERT INTO bills VALUES (500, 5, false)`)
			_, err := f.finish(current)
			if test.isDeclined {
				assert.ErrorContains(t, err, "cannot be staged")
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

func TestUsualFormsOfACounterAreStaged(t *testing.T) {
	t.Parallel()
	for _, assignments := range []string{
		`balance = balance - OLD.id + NEW.id * 2`, `balance = NEW.id + balance`,
		`balance = balance + CASE WHEN NEW.id > 50 THEN NEW.id ELSE -1 END`, `balance = balance + NEW.id, used_at = now(), is_used = true`,
	} {
		t.Run(assignments, func(t *testing.T) {
			f := startScenario(t, scenario{schema: billingSQL + `ALTER TABLE wallets ADD used_at timestamptz, ADD is_used bool; UPDATE bills SET wallet_id = 1 + id % 7;` +
				formatRowTrigger("debit", "AFTER UPDATE ON bills", `UPDATE wallets SET `+assignments+` WHERE id = NEW.wallet_id;`)})
			f.requireRestrictions(map[string]string{`UPDATE bills SET is_paid = true`: ""})
		})
	}
}

// Each wallet has one bill until a customer adds a second. The expected balance is that of plain SQL in another database.
func TestDifferentAdditionsToOneRowAreStagedOnlyIfTheyAreExactAndUnobserved(t *testing.T) {
	t.Parallel()
	const (
		centsSQL  = `ALTER TABLE wallets ALTER balance TYPE numeric(6, 2);`
		domainSQL = `CREATE DOMAIN nonnegative AS int CHECK (VALUE >= 0);`
		paySQL    = `UPDATE bills SET is_paid = true`
		insertSQL = `INSERT INTO bills VALUES (501, 5, false)`
	)
	for name, test := range map[string]struct {
		schema     string
		value      string
		isDeclined bool
	}{
		"integers":                {"", `balance + NEW.id`, false},
		"cents":                   {centsSQL, `balance + NEW.id * 0.01`, false},
		"no scale":                {`ALTER TABLE wallets ALTER balance TYPE numeric;`, `balance + NEW.id * 1.005`, false},
		"plain index":             {`CREATE INDEX ON wallets (balance);`, `balance + NEW.id`, false},
		"rounded to cents":        {centsSQL, `balance + NEW.id * 1.005`, true},
		"rounded to an integer":   {"", `balance + NEW.id / 2.0`, true},
		"floating-point amount":   {`ALTER TABLE wallets ALTER balance TYPE numeric;`, `balance + NEW.id::float8`, true},
		"partial sum overflows":   {`ALTER TABLE wallets ALTER balance TYPE smallint;`, `balance + CASE NEW.id WHEN 5 THEN -30000 WHEN 501 THEN 32700 ELSE 0 END`, true},
		"exceeds the precision":   {centsSQL, `balance + CASE NEW.id WHEN 5 THEN -9000 WHEN 501 THEN 9950 ELSE 0 END`, true},
		"domain":                  {domainSQL + `ALTER TABLE wallets ALTER balance TYPE nonnegative;`, `balance + NEW.id`, true},
		"generated column":        {domainSQL + `ALTER TABLE wallets ADD available nonnegative GENERATED ALWAYS AS (balance) STORED;`, `balance + NEW.id`, true},
		"expression index":        {`CREATE INDEX ON wallets ((1 / balance));`, `balance + NEW.id`, true},
		"product":                 {"", `balance * 2 + NEW.id`, true},
		"product of equal values": {"", `balance * 2 + NEW.wallet_id`, false},
	} {
		t.Run(name, func(t *testing.T) {
			schemaSQL := billingSQL + test.schema + formatRowTrigger("pay", "AFTER UPDATE ON bills", `UPDATE wallets SET balance = `+test.value+` WHERE id = NEW.wallet_id;`)
			f := startScenario(t, scenario{schema: schemaSQL})
			current := f.stage(f.submit("-- pgland:overwrite bills.is_paid\n" + paySQL))
			f.write(insertSQL)
			_, err := f.finish(current)
			if test.isDeclined {
				require.ErrorContains(t, err, "one row of public.wallets several times")
				return
			}
			require.NoError(t, err)
			serial := &fixture{Database: installtest.NewDatabase(t, schemaSQL+insertSQL+`;`+paySQL), t: t}
			const balancesSQL = `SELECT array_agg(balance ORDER BY id) FROM wallets`
			assert.Equal(t, serial.queryText(balancesSQL), f.queryText(balancesSQL))
		})
	}
}
