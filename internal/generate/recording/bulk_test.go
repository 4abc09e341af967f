package recording_test

import (
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	_ "github.com/lib/pq"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// digestSQL omits the columns with generated values.
const digestSQL = `SELECT md5(concat(ARRAY(SELECT a FROM accounts a ORDER BY id), ARRAY(SELECT s FROM samples s ORDER BY id),
	ARRAY(SELECT m FROM marks m ORDER BY id), ARRAY(SELECT (order_id, name) FROM items ORDER BY 1)))`

// requireSameResult lands the record, and requires that the primary then has the branch's rows.
func (b *testBranch) requireSameResult() {
	b.t.Helper()
	var expected string
	require.NoError(b.t, b.connect().QueryRow(b.t.Context(), digestSQL).Scan(&expected))
	require.NotEqual(b.t, expected, b.fixture.queryText(b.t, digestSQL))
	b.land()
	assert.Equal(b.t, expected, b.fixture.queryText(b.t, digestSQL))
}

func TestCopyIsRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const awkwardText = "tab\t, \"quote\", \\N\r\n\\.\n-- pgland:drift none\né"

	f.run("psql", func(t *testing.T, b *testBranch) {
		output := b.runPsql("COPY accounts FROM stdin;\n900\t1\ta\\tb\n901\t2\t\\N\n\\.\n" +
			"\\copy accounts (note, id, balance) from stdin (format csv, delimiter ';', header match, force_null (note))\nnote;id;balance\r\n\"a\r\nb\";902;3\r\n\"\";903;4\r\n\\.\r\n" +
			"CREATE TEMP TABLE staged (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED);\nCOPY staged FROM stdin;\n1\n\\.\nCOPY staged FROM stdin;\n\\.\n" +
			"SET DateStyle = 'SQL, DMY';\nCOPY samples (id, moment) FROM stdin CSV;\n1,01/02/2027\n\\.\n" +
			"UPDATE accounts SET balance = doubled FROM staged WHERE staged.id = accounts.id;")
		assert.NotContains(t, output, "ERROR")
		b.requireSameResult()
	})

	f.run("binary format from pgx", func(t *testing.T, b *testBranch) {
		columns := []string{"body", "id", "data", "ratio", "moment", "tags", "document", "code", "flag", "span"}
		_, err := b.connect().CopyFrom(t.Context(), pgx.Identifier{"public", "samples"}, columns, pgx.CopyFromSlice(8000, func(index int) ([]any, error) {
			return []any{awkwardText, index + 10, []byte{0, 255}, 1 / float64(index+3), time.Unix(int64(index), 1000), []string{"a,b", ""}, map[string]int{"n": index}, "ab", nil, time.Hour}, nil
		}))
		require.NoError(t, err)
		b.requireSameResult()
	})

	f.run("lib/pq", func(t *testing.T, b *testBranch) {
		database, err := sql.Open("postgres", b.URL)
		require.NoError(t, err)
		defer database.Close()
		transaction, err := database.BeginTx(t.Context(), nil)
		require.NoError(t, err)
		statement, err := transaction.PrepareContext(t.Context(), `COPY marks (id, note) FROM STDIN`)
		require.NoError(t, err)
		defer statement.Close()
		for _, row := range [][]any{{1, awkwardText}, {2, nil}, {101, "deferred trigger"}, {}} {
			_, err = statement.ExecContext(t.Context(), row...)
			require.NoError(t, err)
		}
		require.NoError(t, transaction.Commit())
		b.requireSameResult()
	})

	f.run("COPY TO is a read", func(t *testing.T, b *testBranch) {
		output := b.runPsql("COPY items (name) TO stdout;\n\\copy (SELECT id, balance FROM accounts WHERE id = 5) to stdout csv\nUPDATE accounts SET balance = 105 WHERE id = 6;")
		assert.Equal(t, "5,100\nUPDATE 1\n", output)
		b.requireStaleRead(`UPDATE accounts SET balance = 1 WHERE id = 5`, "now has the row (5,1)")
	})
}

func TestCursorsAreRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)

	f.run("psql", func(t *testing.T, b *testBranch) {
		output := b.runPsql(`BEGIN; DECLARE first NO SCROLL CURSOR FOR SELECT id, balance FROM accounts ORDER BY id; FETCH 2 FROM first;
			UPDATE accounts SET balance = 7 WHERE id = 3; DECLARE "Second" SCROLL CURSOR FOR TABLE accounts ORDER BY id;
			FETCH first; MOVE LAST IN "Second"; FETCH ABSOLUTE 3 FROM "Second"; CLOSE ALL; COMMIT;
			DECLARE held CURSOR WITH HOLD FOR SELECT id FROM accounts WHERE id < 3 ORDER BY id; FETCH held; DELETE FROM accounts WHERE id = 2; FETCH ALL held; CLOSE held;
			BEGIN; DECLARE locked CURSOR FOR SELECT balance FROM accounts WHERE id > 197 ORDER BY id FOR UPDATE; FETCH locked;
			UPDATE accounts a SET balance = a.balance + 1 WHERE CURRENT OF locked RETURNING balance; MOVE locked; DELETE FROM accounts WHERE CURRENT OF locked; COMMIT;`)
		assert.Contains(t, output, "3|100\nMOVE 1\n3|7|\n")
		assert.Contains(t, output, "101\nUPDATE 1\nMOVE 1\nDELETE 1\nCOMMIT")
		b.requireSameResult()
	})

	f.run("parameters from pgx", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		execute(t, connection, `BEGIN`)
		execute(t, connection, `DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id = ANY ($1) ORDER BY id FOR UPDATE`, []int{10, 11})
		execute(t, connection, `UPDATE accounts SET balance = $1 WHERE CURRENT OF c`, queryInteger(t, connection, `FETCH c`)+5)
		execute(t, connection, `COMMIT`)
		b.requireStaleRead(`UPDATE accounts SET balance = 1 WHERE id = 10`, "now has the row (1)")
	})
}

func TestFailuresAreAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)

	f.run("failures that repeat", func(t *testing.T, b *testBranch) {
		output := b.runPsql(`INSERT INTO accounts VALUES (1, 0, '$sql$ $block$');
			BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2; SAVEPOINT a; SELECT 1 / balance FROM accounts WHERE id = 2; ROLLBACK TO a; COMMIT;
			BEGIN; DO $$ BEGIN RAISE SQLSTATE 'AB123'; END $$; ROLLBACK;` +
			"\nCOPY accounts (id, balance) FROM stdin CSV;\n1,5\n\\.\nCOPY accounts (id, balance) FROM stdin CSV;\nid,balance\n\\.\n" +
			`UPDATE accounts SET note = 'done' WHERE id = 1;`)
		assert.Equal(t, 5, strings.Count(output, "ERROR"), output)
		b.requireSameResult()
	})

	f.run("a failure that no longer occurs", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		_, err := connection.Exec(t.Context(), `INSERT INTO accounts VALUES ($1, 0)`, 150)
		require.ErrorContains(t, err, "duplicate key")
		execute(t, connection, `INSERT INTO marks VALUES (1, 'account 150 exists')`)
		b.requireStaleRead(`DELETE FROM accounts WHERE id = 150`, "it failed with SQLSTATE 23505 and now succeeds")
	})
}
