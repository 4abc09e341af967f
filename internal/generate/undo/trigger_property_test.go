package undo_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// Deferred triggers count, sum and maximize lines into invoices. That fires one that sums invoices into customers, and that
	// one appends to a ledger. tags has no key, and a product has an audit trail, and references with actions. No trigger
	// resets was_large or first_line_at.
	triggerSchemaSQL = stampSQL + `
		CREATE TABLE customers (id int PRIMARY KEY, total int NOT NULL DEFAULT 0, updated_at timestamptz, top_note int);
		CREATE TABLE ledger (amount int, customer_id int); CREATE TABLE audit (id serial PRIMARY KEY, product_id int, content jsonb);
		CREATE TABLE invoices (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, total int NOT NULL DEFAULT 0, note int,
		  line_count int NOT NULL DEFAULT 0, updated_at timestamptz, max_amount int, first_line_at timestamptz);
		CREATE TABLE products (id int PRIMARY KEY, sku int UNIQUE);
		CREATE TABLE lines (id int PRIMARY KEY, invoice_id int NOT NULL REFERENCES invoices ON DELETE CASCADE, amount int NOT NULL,
		  sku int REFERENCES products (sku) ON UPDATE SET NULL ON DELETE SET NULL, was_large bool NOT NULL DEFAULT false);
		CREATE FUNCTION mark_large() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.was_large := NEW.was_large OR NEW.amount > 44; RETURN NEW; END';
		CREATE TRIGGER mark_large BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION mark_large();
		CREATE TABLE tags (id int UNIQUE, sku int REFERENCES products (sku) ON UPDATE CASCADE ON DELETE CASCADE, label int);
		CREATE FUNCTION sum_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE invoices i SET total = (SELECT coalesce(sum(amount), 0) FROM lines WHERE invoice_id = i.id),
		    max_amount = (SELECT max(amount) FROM lines WHERE invoice_id = i.id) WHERE id IN (OLD.invoice_id, NEW.invoice_id);
		  RETURN NULL;
		END $$;
		CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE invoices SET line_count = line_count - 1 WHERE id = OLD.invoice_id;
		  UPDATE invoices SET line_count = line_count + 1, first_line_at = coalesce(first_line_at, now()) WHERE id = NEW.invoice_id;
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
		BEGIN; DELETE FROM invoices; COMMIT; DELETE FROM tags; DELETE FROM products; DELETE FROM ledger; DELETE FROM audit;
		INSERT INTO products SELECT id, id FROM generate_series(1, 5) id;
		INSERT INTO invoices SELECT id, 1 + id % 2 FROM generate_series(1, 5) id;
		INSERT INTO lines SELECT id, 1 + id / 2, 10 * id, id FROM generate_series(1, 4) id;
		INSERT INTO tags SELECT id, id FROM generate_series(1, 3) id`
	inconsistencyQuery = `
		SELECT (SELECT count(*) FROM invoices i WHERE max_amount IS DISTINCT FROM (SELECT max(amount) FROM lines WHERE invoice_id = i.id)) + count(*) FROM customers c
		WHERE total <> (SELECT coalesce(sum(amount), 0) FROM ledger WHERE customer_id = c.id) OR id = 1 AND top_note IS DISTINCT FROM (SELECT max(note) FROM invoices)`
	triggerStateQuery = `
		SELECT json_object_agg(format('%s id=%s', name, content -> 'id'), content) FROM (
		  SELECT 'customers', to_jsonb(r) - 'updated_at' FROM customers r UNION ALL SELECT 'invoices', to_jsonb(r) - 'updated_at' - 'first_line_at' FROM invoices r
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

// applicationColumns has the columns that statements write, and no trigger. tableOrder has each table before those that reference it.
var (
	applicationColumns = map[string][]string{
		"products": {"id", "sku"}, "invoices": {"id", "customer_id", "note"}, "lines": {"id", "invoice_id", "amount", "sku"}, "tags": {"id", "sku", "label"},
	}
	tableOrder = []string{"products", "invoices", "lines", "tags"}
)

func (s state) selectApplicationColumns() state {
	selected := state{}
	for key, row := range s {
		table, _, _ := strings.Cut(key, " ")
		if applicationColumns[table] != nil {
			selected[key] = maps.Clone(row)
			maps.DeleteFunc(selected[key], func(column string, _ any) bool { return !slices.Contains(applicationColumns[table], column) })
		}
	}
	return selected
}

// formatInverse returns the statements with which an application would return from after to before.
func formatInverse(before, after state) string {
	var deletes, others []string
	for _, table := range tableOrder {
		for id := range 100 {
			key := fmt.Sprintf("%s id=%d", table, id)
			columns := slices.DeleteFunc(slices.Clone(applicationColumns[table]), func(column string) bool { return before[key][column] == after[key][column] })
			if table == "lines" && before[key] != nil && after[key] == nil {
				columns = append(columns, "was_large")
			}
			names := strings.Join(columns, ", ")
			document, _ := json.Marshal(before[key])
			query := fmt.Sprintf("SELECT %s FROM json_populate_record(NULL::%s, '%s')", names, table, document)
			switch {
			case len(columns) == 0:
			case before[key] == nil:
				deletes = slices.Insert(deletes, 0, fmt.Sprintf("DELETE FROM %s WHERE id = %d;", table, id))
			case after[key] == nil:
				others = append(others, fmt.Sprintf("INSERT INTO %s (%s) %s;", table, names, query))
			default:
				others = append(others, fmt.Sprintf("UPDATE %s SET (%s) = (%s) WHERE id = %d;", table, names, query, id))
			}
		}
	}
	return strings.Join(slices.Concat(deletes, others), "\n")
}

func (f *fixture) readTriggerState() state {
	return pgtest.QueryValue[state](f.t, f.customer, triggerStateQuery)
}

// buildPlainInverse executes each line of source and rolls back. It returns their inverses in reverse order.
func (f *fixture) buildPlainInverse(source string) (inverse string) {
	pgtest.Execute(f.t, f.customer, "BEGIN")
	defer pgtest.Execute(f.t, f.customer, "ROLLBACK")
	initial := f.readTriggerState()
	before := initial
	for statement := range strings.Lines(source) {
		pgtest.Execute(f.t, f.customer, statement)
		after := f.readTriggerState()
		inverse = formatInverse(before, after) + inverse
		before = after
	}
	// A reinserted row gets its original values, also if a trigger had changed one before the delete.
	for key, row := range initial {
		if strings.HasPrefix(key, "lines ") && before[key] == nil {
			inverse += fmt.Sprintf("UPDATE lines SET was_large = %v WHERE id = %v;", row["was_large"], row["id"])
		}
	}
	return inverse
}

// tryPlainSQL returns the state after sql and its deferred triggers, or nil if it fails. It rolls back.
func (f *fixture) tryPlainSQL(sql string) state {
	defer pgtest.Execute(f.t, f.customer, "ROLLBACK")
	if _, err := f.customer.Exec(f.t.Context(), "BEGIN;"+sql+"SET CONSTRAINTS ALL IMMEDIATE"); err != nil {
		return nil
	}
	return f.readTriggerState()
}

// The flag -rapid.checks sets the number of cases.
func TestUndoEqualsTheInverseInPlainSQL(t *testing.T) {
	f := newFixture(t, triggerSchemaSQL)
	f.auditTables = []string{"public.audit", "public.ledger"}
	outcomeCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) { outcomeCounts[f.compareUndoWithPlainSQL(t)]++ })
	t.Log(outcomeCounts)
	require.Greater(t, outcomeCounts[outcomeLanded], 5*outcomeCounts[outcomeFalseRefusal])
}

const (
	outcomeLanded       = "landed"
	outcomeFalseRefusal = "false refusal"
)

// compareUndoWithPlainSQL runs one case and returns its outcome.
func (f *fixture) compareUndoWithPlainSQL(t *rapid.T) string {
	pgtest.Execute(f.t, f.customer, triggerRowsSQL)
	original := f.readTriggerState().selectApplicationColumns()
	source := drawScript(t, triggerStatementTemplates, 1, 4)
	inverse := f.buildPlainInverse(source)
	if inverse == "" {
		t.Skip("the proposal changes nothing")
	}
	writes, _, refusal := f.commit(t, source)
	require.NoError(t, refusal)
	landed := f.readTriggerState().selectApplicationColumns()
	customerScript := drawScript(t, triggerStatementTemplates, 0, 2)
	pgtest.Execute(f.t, f.customer, customerScript)
	merged, conflicts := revertState(original, landed, f.readTriggerState().selectApplicationColumns())
	// The reference is valid if it keeps the customer's writes.
	reference := f.tryPlainSQL(inverse)
	isValid := len(conflicts) == 0 && reference != nil && maps.EqualFunc(merged, reference.selectApplicationColumns(), maps.Equal)
	const timesQuery = `SELECT coalesce(json_object_agg(id, first_line_at), '{}') FROM invoices`
	firstLineTimes := pgtest.QueryValue[map[string]any](f.t, f.customer, timesQuery)

	file, err := f.buildUndo(t, writes)
	if err != nil {
		require.Equal(t, original, landed, "%v", err)
		return "no net change"
	}
	t.Log(source, customerScript, inverse, file.Source)
	outcome := outcomeLanded
	_, _, refusal = f.commit(t, file.Source)
	if isValid && getAcceptLines(refusal) != "" {
		outcome = "landed with the printed directive"
		_, _, refusal = f.commit(t, file.Source+getAcceptLines(refusal))
	}
	switch {
	case refusal != nil && isValid:
		require.NotEqual(t, "SELECT;", customerScript, "refused without a later write: %v", refusal)
		f.t.Log(refusal)
		return outcomeFalseRefusal
	case refusal != nil:
		return "refused for a conflict"
	case isValid:
		require.Equal(t, reference, f.readTriggerState())
	}
	require.Empty(t, conflicts)
	require.Equal(t, merged, f.readTriggerState().selectApplicationColumns())
	require.Zero(t, pgtest.QueryValue[int](f.t, f.customer, inconsistencyQuery))
	for id, actual := range pgtest.QueryValue[map[string]any](f.t, f.customer, timesQuery) {
		require.Contains(t, []any{nil, actual}, firstLineTimes[id], "first_line_at of invoice %s", id)
	}
	return outcome
}
