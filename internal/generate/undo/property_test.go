package undo_test

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	propertySchemaSQL = `
		CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON DELETE SET NULL, rank int UNIQUE,
		  balance int, note text, order_count int NOT NULL DEFAULT 0);
		CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts ON DELETE CASCADE, amount int, note text) PARTITION BY RANGE (id);
		CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (4);
		CREATE TABLE orders_high (note text, amount int, account_id int NOT NULL, id int NOT NULL);
		ALTER TABLE orders ATTACH PARTITION orders_high DEFAULT;
		CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
		CREATE FUNCTION count_orders() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE accounts SET order_count = order_count - 1 WHERE id = OLD.account_id;
		  UPDATE accounts SET order_count = order_count + 1 WHERE id = NEW.account_id;
		  RETURN NULL;
		END $$;
		CREATE TRIGGER count_orders AFTER INSERT OR UPDATE OF account_id OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_orders()`
	propertyRowsSQL = `
		DELETE FROM accounts;
		INSERT INTO accounts SELECT id, nullif(id / 2, 0), id, 100 FROM generate_series(1, 5) id;
		INSERT INTO orders SELECT id, 1 + id % 3, 10 FROM generate_series(1, 5) id;
		INSERT INTO items SELECT id, 1 + id / 2 FROM generate_series(1, 5) id`
)

// In a statement, each # becomes a random number.
var statementTemplates = []string{
	`UPDATE accounts SET balance = balance + # WHERE id <= #`,
	`UPDATE accounts SET note = E'a''\\"\n#,(', balance = greatest(balance, 97 + id) WHERE id >= #`,
	`UPDATE accounts SET note = NULL WHERE id = #`,
	`UPDATE accounts SET rank = # WHERE id = #`,
	`UPDATE accounts SET rank = -rank; UPDATE accounts SET rank = # + rank + 10`,
	`UPDATE accounts SET rank = -rank WHERE id < 3; UPDATE accounts SET rank = 3 + rank WHERE id < 3`,
	`UPDATE accounts SET parent_id = # WHERE id = #`,
	`INSERT INTO accounts VALUES (#, #, #, #)`,
	`WITH deleted AS (DELETE FROM accounts WHERE id = # RETURNING *) INSERT INTO accounts SELECT id, NULL, 20 + #, balance, note FROM deleted`,
	`INSERT INTO accounts (id) SELECT generate_series(1, #) ON CONFLICT DO NOTHING`,
	`DELETE FROM accounts WHERE id IN (#, #)`,
	`INSERT INTO orders VALUES (#, #, #) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount`,
	`UPDATE orders SET account_id = # WHERE id = #`,
	`UPDATE orders SET note = '' WHERE id >= #`,
	`DELETE FROM orders WHERE id = #`,
	`INSERT INTO items VALUES (#, #)`,
	`DELETE FROM items WHERE id = #`,
}

// drawScript returns a block that skips each statement that violates a constraint.
func drawScript(t *rapid.T, templates []string, minCount, maxCount int) string {
	script := "SELECT;"
	for _, statement := range rapid.SliceOfN(rapid.SampledFrom(templates), minCount, maxCount).Draw(t, "templates") {
		for strings.Contains(statement, "#") {
			statement = strings.Replace(statement, "#", strconv.Itoa(rapid.IntRange(1, 8).Draw(t, "number")), 1)
		}
		script += "\nDO $$ BEGIN " + statement + "; EXCEPTION WHEN integrity_constraint_violation THEN END $$;"
	}
	return script
}

// state has the columns of each row, by "table key".
type state map[string]map[string]any

func (f *fixture) readState() state {
	return pgtest.QueryValue[state](f.t, f.customer, `
		SELECT coalesce(json_object_agg(format('public.%s id=%s', name, content -> 'id'), content), '{}') FROM (
		  SELECT 'accounts', to_json(r) FROM accounts r UNION ALL SELECT 'orders', to_json(r) FROM orders r
		  UNION ALL SELECT 'items', to_json(r) FROM items r) contents (name, content)`)
}

func getOrderCount(account map[string]any) float64 {
	count, _ := account["order_count"].(float64) // The column is NOT NULL.
	return count
}

// revertState is the model of an undo: a three-way merge of single values. A later increment of the trigger's counter stays.
func revertState(original, landed, current state) (expected state, conflicts []string) {
	expected = maps.Clone(current)
	keys := maps.Clone(original)
	maps.Copy(keys, landed)
	for key := range keys {
		hasConflict := false
		if original[key] == nil || landed[key] == nil {
			hasConflict = !maps.Equal(landed[key], current[key])
			expected[key] = original[key]
		} else {
			expected[key] = maps.Clone(current[key])
			for column, value := range original[key] {
				switch {
				case value == landed[key][column]:
				case column == "order_count" && current[key] == nil: // One of its orders has a conflict, or violates its foreign key.
				case column == "order_count":
					expected[key][column] = getOrderCount(current[key]) + getOrderCount(original[key]) - getOrderCount(landed[key])
				case current[key] == nil || current[key][column] != landed[key][column]:
					hasConflict = true
				default:
					expected[key][column] = value
				}
			}
		}
		if hasConflict {
			conflicts = append(conflicts, key)
		}
	}
	maps.DeleteFunc(expected, func(_ string, row map[string]any) bool { return row == nil })
	return expected, conflicts
}

func (s state) satisfiesConstraints() bool {
	ranks := map[any]bool{}
	for _, row := range s {
		for column, parent := range map[string]string{"parent_id": "accounts", "account_id": "accounts", "order_id": "orders"} {
			if row[column] != nil && s[fmt.Sprintf("public.%s id=%v", parent, row[column])] == nil {
				return false
			}
		}
		if row["rank"] != nil && ranks[row["rank"]] {
			return false
		}
		ranks[row["rank"]] = true
	}
	return true
}

// listInsertedAccounts runs source as plain SQL, rolls it back, and returns the keys of the accounts that it inserted.
func (f *fixture) listInsertedAccounts(source string) []string {
	pgtest.Execute(f.t, f.admin, `BEGIN; ALTER TABLE accounts ADD is_original bool DEFAULT true; ALTER TABLE accounts ALTER is_original DROP DEFAULT;`+source)
	defer pgtest.Execute(f.t, f.admin, `ROLLBACK`)
	return pgtest.QueryValue[[]string](f.t, f.admin, `SELECT ARRAY(SELECT 'public.accounts id=' || id FROM accounts WHERE is_original IS NULL)`)
}

func TestUndoRestoresEveryTableAndKeepsCustomersWrites(t *testing.T) {
	f := newFixture(t, propertySchemaSQL)
	outcomeCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		pgtest.Execute(f.t, f.customer, propertyRowsSQL)
		original := f.readState()
		source := drawScript(t, statementTemplates, 1, 6)
		insertedKeys := f.listInsertedAccounts(source)
		writes, _, refusal := f.commit(t, source)
		require.NoError(t, refusal)
		landed := f.readState()
		customerScript := drawScript(t, statementTemplates, 0, 2)
		pgtest.Execute(f.t, f.customer, customerScript)
		current := f.readState()
		expected, conflicts := revertState(original, landed, current)
		for _, key := range insertedKeys {
			// The counter of an account that was deleted and inserted again is the proposal's own value.
			landedCount := getOrderCount(landed[key])
			if original[key] != nil && getOrderCount(original[key]) != landedCount && getOrderCount(current[key]) != landedCount && current[key] != nil {
				conflicts = append(conflicts, key)
			}
		}

		file, err := f.buildUndo(t, writes)
		if err != nil {
			require.ErrorContains(t, err, "changed no value")
			require.Equal(t, original, landed)
			return
		}
		t.Log(source, customerScript, file.Source)
		_, failingKeys, refusal := f.commit(t, file.Source)
		if len(conflicts) == 0 && expected.satisfiesConstraints() {
			require.NoError(t, refusal, failingKeys)
			require.Equal(t, expected, f.readState())
			outcomeCounts["restored"]++
			return
		}
		require.Error(t, refusal, conflicts)
		if len(failingKeys) > 0 && len(conflicts) <= 10 {
			require.Subset(t, failingKeys, conflicts)
		}
		outcomeCounts["refused"]++
	})
	t.Log(outcomeCounts)
	require.Len(t, outcomeCounts, 2)
}
