package undo_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoInsertsAParentFirstWhoseKeyHasAnotherText(t *testing.T) {
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ keyType, key, referenceType, reference string }{
		"a collation": {"text COLLATE any_case", "'ada'", "text COLLATE any_case", "'Ada'"},
		"a scale":     {"numeric", "50", "numeric", "50.00"},
		"padding":     {"char(5)", "'ada'", "varchar", "'ada'"},
		"a date":      {"date", "'2020-01-01'", "timestamp", "'2020-01-01'"},
		"a time zone": {"timestamptz", "'2020-01-01 00:00'", "timestamp", "'2020-01-01 00:00'"},
	} {
		cases[name] = undoCase{
			schema: fmt.Sprintf(`CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
				CREATE TABLE users (id %s PRIMARY KEY); INSERT INTO users VALUES (%s);
				CREATE TABLE orders (id int PRIMARY KEY, user_id %s REFERENCES users ON DELETE CASCADE); INSERT INTO orders VALUES (1, %s)`,
				test.keyType, test.key, test.referenceType, test.reference),
			change: `DELETE FROM users`, query: `SELECT count(*)::text FROM users, orders`, expected: "1",
		}
		cases[name+" in an insert"] = undoCase{
			schema: strings.ReplaceAll(cases[name].schema, " ON DELETE CASCADE", "") + `; DELETE FROM orders; DELETE FROM users; ALTER TABLE orders RENAME TO visits`,
			change: fmt.Sprintf(`INSERT INTO users VALUES (%s); INSERT INTO visits VALUES (1, %s)`, test.key, test.reference),
			query:  `SELECT count(*)::text FROM users`, expected: "0",
		}
	}
	cases["a similar key that is another row's"] = undoCase{
		schema: `CREATE TABLE users (id text PRIMARY KEY, team_id int); CREATE TABLE teams (id int PRIMARY KEY, owner_id text REFERENCES users);
			ALTER TABLE users ADD FOREIGN KEY (team_id) REFERENCES teams; CREATE TABLE orders (id int PRIMARY KEY, user_id text REFERENCES users);
			INSERT INTO users VALUES ('ada'); INSERT INTO teams VALUES (1, 'ada'); INSERT INTO users VALUES ('Ada', 1); INSERT INTO orders VALUES (1, 'Ada')`,
		change: `DELETE FROM orders; DELETE FROM users WHERE id = 'Ada'; DELETE FROM teams`, query: `SELECT count(*)::text FROM users`, expected: "2",
	}
	runUndoCases(t, cases)
}

// This is expected to fail: the cascade would write the key's text, so the file assigns the reference before the key exists.
func TestUndoRestoresACascadedReferenceWithAnotherText(t *testing.T) {
	f := newFixture(t, `CREATE TABLE users (id int PRIMARY KEY, code numeric UNIQUE); INSERT INTO users VALUES (1, 5);
		CREATE TABLE posts (id int PRIMARY KEY, code numeric REFERENCES users (code) ON UPDATE CASCADE); INSERT INTO posts VALUES (1, 5.00)`)
	writes, _, refusal := f.commit(t, `UPDATE users SET code = 6`)
	require.NoError(t, refusal)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.Error(t, refusal)
	t.Skip("expected failure: ", refusal)
}
