package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/pgtest"
)

const (
	// Deferred triggers count, sum and maximize lines into invoices. That fires one that sums invoices into customers, and that
	// one appends to a ledger. tags has no key, and a product has an audit trail, and references with actions.
	triggerSchemaSQL = stampSQL + `
		CREATE TABLE customers (id int PRIMARY KEY, total int NOT NULL DEFAULT 0, updated_at timestamptz, top_note int);
		CREATE TABLE ledger (amount int, customer_id int); CREATE TABLE audit (id serial PRIMARY KEY, product_id int, content jsonb);
		CREATE TABLE invoices (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, total int NOT NULL DEFAULT 0, note int,
		  line_count int NOT NULL DEFAULT 0, updated_at timestamptz, max_amount int);
		CREATE TABLE products (id int PRIMARY KEY, sku int UNIQUE);
		CREATE TABLE lines (id int PRIMARY KEY, invoice_id int NOT NULL REFERENCES invoices ON DELETE CASCADE, amount int NOT NULL,
		  sku int REFERENCES products (sku) ON UPDATE SET NULL ON DELETE SET NULL);
		CREATE TABLE tags (id int UNIQUE, sku int REFERENCES products (sku) ON UPDATE CASCADE ON DELETE CASCADE, label int);
		CREATE FUNCTION sum_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE invoices i SET total = (SELECT coalesce(sum(amount), 0) FROM lines WHERE invoice_id = i.id),
		    max_amount = (SELECT max(amount) FROM lines WHERE invoice_id = i.id) WHERE id IN (OLD.invoice_id, NEW.invoice_id);
		  RETURN NULL;
		END $$;
		CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE invoices SET line_count = line_count - 1 WHERE id = OLD.invoice_id;
		  UPDATE invoices SET line_count = line_count + 1 WHERE id = NEW.invoice_id;
		  RETURN NULL;
		END $$;
		CREATE CONSTRAINT TRIGGER count_lines AFTER INSERT OR UPDATE OF invoice_id OR DELETE ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_lines();
		CREATE TRIGGER stamp BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE FUNCTION sum_invoices() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE customers SET total = total - OLD.total WHERE id = OLD.customer_id AND OLD.total <> 0;
		  UPDATE customers SET total = total + NEW.total WHERE id = NEW.customer_id AND NEW.total <> 0;
		  RETURN NULL;
		END $$;
		CREATE FUNCTION append_entry() RETURNS trigger LANGUAGE plpgsql AS
		  'DECLARE customer customers := coalesce(NEW, OLD); BEGIN INSERT INTO ledger VALUES (NEW.total - OLD.total, customer.id); RETURN NULL; END';
		CREATE FUNCTION append_audit() RETURNS trigger LANGUAGE plpgsql AS
		  'DECLARE content jsonb := to_jsonb(OLD); BEGIN INSERT INTO audit VALUES (DEFAULT, coalesce(NEW.id, OLD.id), content); RETURN NULL; END';
		CREATE TRIGGER append_audit AFTER INSERT OR UPDATE OR DELETE ON products FOR EACH ROW EXECUTE FUNCTION append_audit();
		CREATE FUNCTION find_top_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE customers SET top_note = (SELECT max(note) FROM invoices) WHERE id = 1 AND top_note IS DISTINCT FROM (SELECT max(note) FROM invoices);
		  RETURN NULL;
		END $$;
		CREATE TRIGGER find_top_note AFTER INSERT OR UPDATE OF note OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION find_top_note();
		CREATE CONSTRAINT TRIGGER sum_lines AFTER INSERT OR UPDATE OF invoice_id, amount OR DELETE ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sum_lines();
		CREATE TRIGGER sum_invoices AFTER INSERT OR UPDATE OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION sum_invoices();
		CREATE TRIGGER stamp BEFORE UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE TRIGGER append_entry AFTER UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION append_entry();
		INSERT INTO customers VALUES (1), (2)`
	triggerRowsSQL = `
		DELETE FROM invoices; DELETE FROM tags; DELETE FROM products; DELETE FROM ledger; DELETE FROM audit;
		INSERT INTO products SELECT id, id FROM generate_series(1, 5) id;
		INSERT INTO invoices SELECT id, 1 + id % 2 FROM generate_series(1, 5) id;
		INSERT INTO lines SELECT id, 1 + id / 2, 10 * id, id FROM generate_series(1, 4) id;
		INSERT INTO tags SELECT id, id FROM generate_series(1, 3) id`
	inconsistencyQuery = `
		SELECT (SELECT count(*) FROM invoices i WHERE max_amount IS DISTINCT FROM (SELECT max(amount) FROM lines WHERE invoice_id = i.id)) + count(*) FROM customers c
		WHERE total <> (SELECT coalesce(sum(amount), 0) FROM ledger WHERE customer_id = c.id) OR id = 1 AND top_note IS DISTINCT FROM (SELECT max(note) FROM invoices)`
	triggerStateQuery = `
		SELECT json_object_agg(format('%s id=%s', name, content -> 'id'), content) FROM (
		  SELECT 'customers', to_jsonb(r) - 'updated_at' FROM customers r UNION ALL SELECT 'invoices', to_jsonb(r) - 'updated_at' FROM invoices r
		  UNION ALL SELECT 'products', to_jsonb(r) FROM products r UNION ALL SELECT 'lines', to_jsonb(r) FROM lines r
		  UNION ALL SELECT 'tags', to_jsonb(r) FROM tags r) contents (name, content)`
)

var triggerStatementTemplates = []string{
	`INSERT INTO lines VALUES (#, #, #, #)`,
	`UPDATE lines SET amount = amount + # WHERE id <= #`,
	`UPDATE lines SET invoice_id = # WHERE id = #`,
	`UPDATE lines SET sku = # WHERE id >= #`,
	`DELETE FROM lines WHERE id = #`,
	`INSERT INTO invoices VALUES (#, 1)`,
	`UPDATE invoices SET customer_id = 3 - customer_id WHERE id = #`,
	`UPDATE invoices SET note = # WHERE id >= #`,
	`UPDATE invoices SET note = # WHERE id = #`,
	`DELETE FROM invoices WHERE id = #`,
	`UPDATE products SET sku = # WHERE id = #`,
	`WITH deleted AS (DELETE FROM products WHERE id = # RETURNING *) INSERT INTO products SELECT id + 10, sku FROM deleted`,
	`DELETE FROM products WHERE id = #`,
	`INSERT INTO tags SELECT id, sku FROM products WHERE sku >= # ON CONFLICT DO NOTHING`,
	`UPDATE tags SET label = # WHERE id <= #`,
}

func TestUndoBesideTriggersAndCascadesLandsOnlyTheInverse(t *testing.T) {
	f := newFixture(t, triggerSchemaSQL)
	readState := func() state { return pgtest.QueryValue[state](f.t, f.customer, triggerStateQuery) }
	// A write that leaves the totals unchanged still changes these times.
	readTimes := func() string {
		return pgtest.QueryValue[string](f.t, f.customer, `SELECT concat(ARRAY(SELECT updated_at FROM customers ORDER BY id), ARRAY(SELECT updated_at FROM invoices ORDER BY id))`)
	}
	outcomeCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		pgtest.Execute(f.t, f.customer, triggerRowsSQL)
		original := readState()
		source := drawScript(t, triggerStatementTemplates, 1, 4)
		writes, _, refusal := f.commit(t, source)
		require.NoError(t, refusal)
		landed, landedTimes := readState(), readTimes()
		customerScript := drawScript(t, triggerStatementTemplates, 0, 2)
		pgtest.Execute(f.t, f.customer, customerScript)
		current, currentTimes := readState(), readTimes()
		expected, conflicts := revertState(original, landed, current)

		file, err := f.buildUndo(t, writes)
		if err != nil {
			require.ErrorContains(t, err, "changed no value")
			require.Equal(t, original, landed)
			return
		}
		t.Log(source, customerScript, file.Source)
		_, failingKeys, refusal := f.commit(t, file.Source)
		if refusal != nil {
			require.NotEqual(t, []any{landed, landedTimes}, []any{current, currentTimes}, "refused without a later write: %v %v", refusal, failingKeys)
			outcomeCounts["refused"]++
			return
		}
		require.Empty(t, conflicts)
		require.Equal(t, expected, readState())
		require.Zero(t, pgtest.QueryValue[int](f.t, f.customer, inconsistencyQuery))
		outcomeCounts["restored"]++
	})
	t.Log(outcomeCounts)
	require.Len(t, outcomeCounts, 2)
}
