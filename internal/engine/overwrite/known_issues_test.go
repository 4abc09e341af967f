package overwrite_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: the rehearsal lists no key of a large table that the file does not read.
func TestUnconditionalInsertRestoresNoUnlistedKey(t *testing.T) {
	f := newFixture(t)
	f.Commit(`CREATE TABLE subscribers (id int PRIMARY KEY); INSERT INTO subscribers SELECT 2 * id FROM generate_series(1, 30000) id;
		CREATE TABLE signups (id int PRIMARY KEY); INSERT INTO signups VALUES (3)`)
	verdict, _ := judgeProposal(f, `INSERT INTO subscribers SELECT id FROM signups`, `DELETE FROM subscribers WHERE id = 4; INSERT INTO signups VALUES (4)`, 0)
	require.Equal(t, "lands", verdict)
	t.Skip("expected failure: the landing inserts the key that the customer has deleted")
}
