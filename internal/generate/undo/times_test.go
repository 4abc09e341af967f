package undo_test

import (
	"fmt"
	"testing"
)

// buildInvoiceCase returns a case with two invoices and a BEFORE trigger that has events and body.
func buildInvoiceCase(events, body string, outcome undoCase) undoCase {
	outcome.schema = fmt.Sprintf(`
		CREATE TABLE invoices (id int PRIMARY KEY, status text, note text, paid_at timestamptz, paid_on date);
		INSERT INTO invoices VALUES (1, 'paid', '', '2020-03-05'), (2, 'open', '', NULL);
		CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
		CREATE TRIGGER set_time BEFORE %s ON invoices FOR EACH ROW EXECUTE FUNCTION set_time();`, body, events) + outcome.schema
	return outcome
}

func TestUndoLeavesNoTimeThatIsNotAModificationTime(t *testing.T) {
	const (
		setOrClear = `IF NEW.status <> OLD.status THEN NEW.paid_at := CASE WHEN NEW.status = 'paid' THEN now() END; END IF`
		reopen     = `UPDATE invoices SET status = 'open' WHERE id = 1`
		pay        = `UPDATE invoices SET status = 'paid' WHERE id = 2`
		setTime    = `UPDATE invoices SET paid_at = now() WHERE id = 2`
		firstTime  = `column "paid_at" of row id=1`
		secondTime = `column "paid_at" of row id=2`
	)
	runUndoCases(t, map[string]undoCase{
		"a time that the landing's trigger cleared": buildInvoiceCase(`UPDATE`, setOrClear, undoCase{change: reopen, expected: firstTime}),
		"the same beside a row that got the time":   buildInvoiceCase(`UPDATE`, setOrClear, undoCase{change: reopen + ";" + pay, expected: firstTime}),
		"a time that the undo alone sets, beside a row that always gets it": buildInvoiceCase(`UPDATE`, `IF NEW.status = 'paid' THEN NEW.paid_at := now(); END IF`,
			undoCase{schema: `INSERT INTO invoices VALUES (0, 'paid')`, change: `UPDATE invoices SET note = note WHERE id = 0;` + reopen, expected: firstTime}),
		"a later time that a customer entered": buildInvoiceCase(`UPDATE OF status`, `NEW.paid_at := now()`,
			undoCase{change: pay, later: `UPDATE invoices SET paid_at = '2020-04-01'`, expected: secondTime}),
		"a time that only the landing's trigger sets": buildInvoiceCase(`UPDATE`, `IF NEW.status = 'paid' THEN NEW.paid_at := now(); END IF`,
			undoCase{change: pay, expected: secondTime}),
		"a date that only the landing's trigger sets": buildInvoiceCase(`UPDATE`, `IF NEW.status = 'paid' THEN NEW.paid_on := now(); END IF`,
			undoCase{change: pay, expected: `column "paid_on" of row id=2`}),
		"a soft delete": buildInvoiceCase(`DELETE`, `UPDATE invoices SET paid_at = now() WHERE id = OLD.id`,
			undoCase{change: `DELETE FROM invoices WHERE id = 2;` + reopen, expected: secondTime}),
		"an own time that a trigger keeps": buildInvoiceCase(`UPDATE`, `NEW.paid_at := greatest(OLD.paid_at, NEW.paid_at)`, undoCase{change: setTime, expected: secondTime}),
		"an own time that a trigger fills": buildInvoiceCase(`UPDATE`, `NEW.paid_at := coalesce(NEW.paid_at, now())`, undoCase{change: setTime, expected: secondTime}),
		"a creation time": buildInvoiceCase(`INSERT OR UPDATE`, `NEW.paid_at := CASE TG_OP WHEN 'INSERT' THEN now() ELSE OLD.paid_at END`,
			undoCase{change: `DELETE FROM invoices WHERE id = 1`, expected: firstTime}),
		"a creation time beside a row without one": buildInvoiceCase(`INSERT OR UPDATE`, `NEW.paid_at := coalesce(OLD.paid_at, now())`,
			undoCase{change: `DELETE FROM invoices WHERE id = 1; UPDATE invoices SET note = 'x'`, expected: firstTime}),
		"a creation time beside a row that always gets a time": buildInvoiceCase(`INSERT OR UPDATE`,
			`IF OLD.status = 'paid' THEN RETURN NEW; END IF; NEW.paid_at := CASE WHEN TG_OP = 'INSERT' OR NEW.status = 'open' THEN now() END`,
			undoCase{
				schema: `CREATE FUNCTION keep_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.paid_at := OLD.paid_at; RETURN NEW; END';
					CREATE TRIGGER keep_time BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION keep_time()`,
				change: `DELETE FROM invoices WHERE id = 1`, expected: firstTime,
			}),
		"a creation time without a key": buildInvoiceCase(`INSERT`, `NEW.paid_at := now()`,
			undoCase{schema: `ALTER TABLE invoices DROP CONSTRAINT invoices_pkey`, change: `DELETE FROM invoices WHERE id = 1`, expected: "has a write in only one"}),
		"a cleared time without a key": buildInvoiceCase(`UPDATE`, setOrClear,
			undoCase{schema: `ALTER TABLE invoices DROP CONSTRAINT invoices_pkey`, change: reopen, expected: "has a write in only one"}),
		"two days without a key": {
			schema: `CREATE TABLE payments (id int PRIMARY KEY, day date, amount int); CREATE TABLE totals (day date, total int);
				INSERT INTO totals VALUES (current_date - 3, 100), (current_date, 100);
				CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
				  UPDATE totals SET total = total + NEW.amount WHERE day = NEW.day;
				  UPDATE totals SET total = total - OLD.amount WHERE day = current_date AND OLD.id IS NOT NULL; RETURN NULL; END';
				CREATE TRIGGER add_payment AFTER INSERT OR DELETE ON payments FOR EACH ROW EXECUTE FUNCTION add_payment()`,
			change: `INSERT INTO payments VALUES (1, current_date - 3, 5)`, expected: "has a write in only one",
		},
		"a changed time of a reattached row": {
			schema: `CREATE TABLE accounts (id int PRIMARY KEY, last_paid_at timestamptz);
				CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE SET NULL, paid_at timestamptz);
				CREATE FUNCTION copy_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET last_paid_at = NEW.paid_at WHERE id = NEW.account_id; RETURN NULL; END';
				CREATE TRIGGER copy_time AFTER INSERT OR UPDATE ON payments FOR EACH ROW EXECUTE FUNCTION copy_time();
				INSERT INTO accounts VALUES (1); INSERT INTO payments VALUES (1, 1, '2020-01-01')`,
			change: `DELETE FROM accounts`, later: `UPDATE payments SET paid_at = '2021-01-01'`, expected: "row id=1 of table public.payments has changed",
		},
	})
}

func TestUndoNeedsNoEditBesideEachFormOfModificationTime(t *testing.T) {
	const stamp = `NEW.paid_at := now()`
	cases := map[string]undoCase{}
	for triggerName, trigger := range map[string]struct{ events, body string }{
		"in updates":            {`UPDATE`, stamp},
		"also in inserts":       {`INSERT OR UPDATE`, stamp},
		"if the row changes":    {`UPDATE`, `IF NEW IS DISTINCT FROM OLD THEN NEW.paid_at := clock_timestamp(); END IF`},
		"unless it is assigned": {`UPDATE`, `IF NEW.paid_at IS NOT DISTINCT FROM OLD.paid_at THEN NEW.paid_at := now(); END IF`},
	} {
		for changeName, change := range map[string]string{
			"an unchanged row": `UPDATE invoices SET status = 'paid'`,
			"an assigned time": `UPDATE invoices SET status = 'void', paid_at = now()`,
			"a deleted row":    `DELETE FROM invoices WHERE id = 1`,
			"a replaced row":   `DELETE FROM invoices WHERE id = 1; INSERT INTO invoices VALUES (1, 'void', '')`,
		} {
			cases[changeName+", "+triggerName] = buildInvoiceCase(trigger.events, trigger.body,
				undoCase{change: change, query: `SELECT string_agg(status, ' ' ORDER BY id) FROM invoices`, expected: "paid open"})
		}
	}
	const statusQuery = `SELECT string_agg(status, ' ' ORDER BY id) FROM invoices`
	for name, test := range map[string]struct{ events, body, schema, change, later string }{
		"all rows deleted":                   {events: `INSERT OR UPDATE`, body: stamp, change: `DELETE FROM invoices`},
		"a date":                             {events: `UPDATE`, body: `NEW.paid_on := current_date`, change: `UPDATE invoices SET status = 'void'`},
		"an unchanged row and a column list": {events: `UPDATE OF status`, body: stamp, change: `UPDATE invoices SET status = 'paid'`},
		"an assigned time and a column list": {events: `UPDATE OF status`, body: stamp, change: `UPDATE invoices SET status = 'void', paid_at = now() WHERE id = 1`},
		"a later write of an older transaction": {
			events: `UPDATE`, body: stamp, change: `UPDATE invoices SET status = 'void'`,
			later: `ALTER TABLE invoices DISABLE TRIGGER set_time; UPDATE invoices SET paid_at = now() - interval '1 hour'; ALTER TABLE invoices ENABLE TRIGGER set_time`,
		},
		"an update and a delete without a key": {
			events: `UPDATE OF status`, body: stamp, schema: `ALTER TABLE invoices DROP CONSTRAINT invoices_pkey`,
			change: `UPDATE invoices SET status = 'void' WHERE id = 2; DELETE FROM invoices WHERE id = 1`,
		},
	} {
		cases[name] = buildInvoiceCase(test.events, test.body, undoCase{schema: test.schema, change: test.change, later: test.later, query: statusQuery, expected: "paid open"})
	}
	cases["two counters with a check, and a column list"] = undoCase{
		schema: stampSQL + `CREATE TABLE orders (id int PRIMARY KEY, net int, total int CHECK (total = net + 1), updated_at timestamptz);
			CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
			CREATE FUNCTION count_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET net = net + 1, total = total + 1; RETURN NULL; END';
			CREATE TRIGGER count_item AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION count_item(); INSERT INTO orders VALUES (1, 0, 1); INSERT INTO items VALUES (1, 1);
			CREATE TRIGGER stamp BEFORE UPDATE OF total ON orders FOR EACH ROW EXECUTE FUNCTION stamp()`,
		change: `DELETE FROM orders`, query: `SELECT orders::text FROM orders`, expected: "(1,1,2,)",
	}
	cases["the only parent, with a counter"] = undoCase{
		schema: stampSQL + `CREATE TABLE orders (id int PRIMARY KEY, item_count int, updated_at timestamptz);
			CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
			CREATE FUNCTION count_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET item_count = item_count + 1; RETURN NULL; END';
			CREATE TRIGGER count_item AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION count_item();
			CREATE TRIGGER stamp BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); INSERT INTO orders VALUES (1, 0); INSERT INTO items VALUES (1, 1)`,
		change: `DELETE FROM orders`, query: `SELECT item_count::text FROM orders`, expected: "1",
	}
	runUndoCases(t, cases)
}

func TestUndoFiresAColumnTriggerOnlyForTheRowsThatNeedItsColumn(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"in an update": buildInvoiceCase(`UPDATE OF status`, `NEW.paid_at := now()`, undoCase{
			change: `UPDATE invoices SET note = 'x' WHERE id = 1; UPDATE invoices SET status = 'paid' WHERE id = 2`,
			query:  `SELECT concat(paid_at::date, note) FROM invoices WHERE id = 1`, expected: "2020-03-05",
		}),
		"in a correction": buildInvoiceCase(`UPDATE OF status`, `NEW.paid_at := now()`, undoCase{
			schema: `CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := ''new''; RETURN NEW; END';
				CREATE TRIGGER set_note BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_note()`,
			change: `DELETE FROM invoices`, query: `SELECT concat(paid_at::date, note) FROM invoices WHERE id = 1`, expected: "2020-03-05",
		}),
	})
}

func TestUndoRefusesAClockColumnThatALaterTriggerAssigns(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"column assignment": `NEW.paid_at := OLD.paid_at; RETURN NEW`,
		"row assignment":    `NEW := OLD; RETURN NEW`,
		"RETURN OLD":        `RETURN OLD`,
	} {
		cases[name] = buildInvoiceCase(`INSERT OR UPDATE`, `NEW.paid_at := now()`, undoCase{
			schema: `CREATE FUNCTION keep_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + body + `; END';
				CREATE TRIGGER z_keep_time BEFORE UPDATE ON invoices FOR EACH ROW WHEN (OLD.status = 'paid') EXECUTE FUNCTION keep_time()`,
			change: `DELETE FROM invoices WHERE id = 1`, expected: `column "paid_at" of row id=1`,
		})
	}
	runUndoCases(t, cases)
}

func TestUndoRefusesATimeThatATriggerReplacesOnlyIfAssigned(t *testing.T) {
	const replaceTime = `IF NEW.paid_at IS DISTINCT FROM OLD.paid_at THEN NEW.paid_at := now(); END IF`
	update := undoCase{change: `UPDATE invoices SET paid_at = now() WHERE id = 1`, expected: `column "paid_at" of row id=1`}
	runUndoCases(t, map[string]undoCase{
		"comparison in the function": buildInvoiceCase(`UPDATE`, replaceTime, update),
		"comparison of documents":    buildInvoiceCase(`UPDATE`, `IF to_jsonb(NEW)->'paid_at' <> to_jsonb(OLD)->'paid_at' THEN NEW.paid_at := now(); END IF`, update),
		"comparison in another function": buildInvoiceCase(`UPDATE`, `IF has_other_time(NEW, OLD) THEN NEW.paid_at := now(); END IF`, undoCase{
			schema: `CREATE FUNCTION has_other_time(invoices, invoices) RETURNS boolean RETURN $1.paid_at <> $2.paid_at`, change: update.change, expected: update.expected,
		}),
		"UPDATE OF the column": buildInvoiceCase(`UPDATE OF paid_at`, `NEW.paid_at := now()`, update),
	})
}

func TestUndoLandsBesideATriggerThatComparesWholeRows(t *testing.T) {
	cases := map[string]undoCase{}
	for _, condition := range []string{
		`to_jsonb(NEW) - 'paid_at' IS DISTINCT FROM to_jsonb(OLD) - 'paid_at' OR NEW.id = 1`, `to_jsonb(NEW) <> to_jsonb(OLD)`, `NEW::text <> OLD::text`, `(NEW) IS DISTINCT FROM (OLD)`,
	} {
		cases[condition] = buildInvoiceCase(`UPDATE`, `IF `+condition+` THEN NEW.paid_at := now(); END IF`, undoCase{
			change: `UPDATE invoices SET note = 'x', paid_at = now() WHERE id = 1`, query: `SELECT note FROM invoices WHERE id = 1`,
		})
	}
	runUndoCases(t, cases)
}
