package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCapturedRowsOfATableWithRowSecurityDoNotCommit(t *testing.T) {
	f := newFixture(t, `CREATE TABLE salaries (id int PRIMARY KEY, amount int); ALTER TABLE salaries ENABLE ROW LEVEL SECURITY`)
	f.requireLanded(f.prepare(`INSERT INTO salaries VALUES (1, 100); UPDATE accounts SET balance = balance + 1 WHERE id = 1`))
	assert.Equal(t, "accounts", f.queryText(`SELECT string_agg(leaf_oid::regclass::text, ',') FROM pgland.captured_rows`))
}
