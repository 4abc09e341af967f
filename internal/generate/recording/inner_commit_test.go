package recording_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestProceduralCodeCommitsOnABranch(t *testing.T) {
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE batches (id int UNIQUE DEFERRABLE INITIALLY DEFERRED); GRANT ALL ON batches TO PUBLIC`)
	f.run("a loop lands, and releases the writer's lock", func(t *testing.T, b *testBranch) {
		execute(t, b.connect(), `DO 'BEGIN FOR id IN 1..2 LOOP INSERT INTO batches VALUES (id); COMMIT; END LOOP; END'`)
		execute(t, b.connect(), `INSERT INTO batches VALUES (3)`)
		b.land()
		assert.Equal(t, "6", f.queryText(t, `SELECT sum(id)::text FROM batches`))
	})
	f.Exec(t, `CREATE PROCEDURE insert_twice() LANGUAGE sql AS 'INSERT INTO batches VALUES (8), (8)'`)
	f.run("a failed commit is no partial commit", func(t *testing.T, b *testBranch) {
		require.Contains(t, b.runPsql(`CALL insert_twice(); INSERT INTO batches VALUES (9);`), "duplicate key")
		b.land(b.omitRolledBackReads(1, 1))
	})
	f.Exec(t, `CREATE PROCEDURE commit_batch() LANGUAGE plpgsql AS 'BEGIN INSERT INTO batches VALUES (10); COMMIT; END'`)
	f.run("a stored procedure that commits is named", func(t *testing.T, b *testBranch) {
		execute(t, b.connect(), `CALL commit_batch()`)
		b.requireProblem("its procedure has committed")
	})
	f.run("a failure of the last commit is reported", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		_, err := connection.Exec(t.Context(), `DO 'BEGIN INSERT INTO batches VALUES (7); COMMIT; INSERT INTO batches VALUES (7); END'`)
		require.ErrorContains(t, err, "duplicate key")
		assert.EqualValues(t, 1, queryInteger(t, connection, `SELECT count(*) FROM batches WHERE id = 7`))
		assert.Contains(t, fmt.Sprint(b.getDraft(model.DraftOptions{}).Problems), "may have committed a part")
	})
}
