package undo_test

import (
	"fmt"
	"testing"
)

func TestUndoInsertsAParentFirstWhoseKeyHasAnotherText(t *testing.T) {
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ keyType, key, referenceType, reference string }{
		"a collation": {"text COLLATE any_case", "'ada'", "text COLLATE any_case", "'Ada'"},
		"a scale":     {"numeric", "50", "numeric", "50.00"},
		"padding":     {"char(5)", "'ada'", "varchar", "'ada'"},
		"a time zone": {"timestamptz", "'2020-01-01 00:00'", "timestamp", "'2020-01-01 00:00'"},
	} {
		cases[name] = undoCase{
			schema: fmt.Sprintf(`CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
				CREATE TABLE users (id %s PRIMARY KEY); INSERT INTO users VALUES (%s);
				CREATE TABLE orders (id int PRIMARY KEY, user_id %s REFERENCES users ON DELETE CASCADE); INSERT INTO orders VALUES (1, %s)`,
				test.keyType, test.key, test.referenceType, test.reference),
			change: `DELETE FROM users`, query: `SELECT count(*)::text FROM users, orders`, expected: "1",
		}
	}
	runUndoCases(t, cases)
}
