package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestCapturedRowsOfATableWithRowSecurityDoNotCommit(t *testing.T) {
	f := newFixture(t, `CREATE TABLE salaries (id int PRIMARY KEY, amount int); ALTER TABLE salaries ENABLE ROW LEVEL SECURITY`)
	f.requireLanded(f.prepare(`INSERT INTO salaries VALUES (1, 100); UPDATE accounts SET balance = balance + 1 WHERE id = 1`))
	assert.Equal(t, "accounts", f.queryText(`SELECT string_agg(leaf_oid::regclass::text, ',') FROM pgland.captured_rows`))
}

const hiddenRowsSchema = `
	CREATE TABLE cases (id int PRIMARY KEY, is_restricted boolean, amount int) PARTITION BY RANGE (id);
	CREATE TABLE low_cases PARTITION OF cases FOR VALUES FROM (0) TO (100);
	CREATE TABLE high_cases PARTITION OF cases DEFAULT;
	INSERT INTO cases VALUES (1, false, 1), (2, false, 2), (3, true, 3);
	ALTER TABLE cases ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY unrestricted ON cases USING (NOT is_restricted) WITH CHECK (true);`

const negativeAmountCheck = ";\n-- pgland:check no_negative_amount\nSELECT id FROM pgland_new.cases WHERE amount < 0"

func TestImageWithHiddenRowIsRefused(t *testing.T) {
	const insertSQL = `INSERT INTO cases VALUES (4, false, 4), (5, true, -5)`
	for name, source := range map[string]string{
		"check":  insertSQL + negativeAmountCheck,
		"effect": insertSQL + ";\n-- pgland:effect webhook\nSELECT id::text AS idempotency_key, '{}'::jsonb AS payload FROM pgland_new.cases",
		"joined image of many rows": `INSERT INTO cases SELECT id, id = 250, 1 FROM generate_series(10, 400) id;
-- pgland:check c
SELECT 1 FROM pgland_new.cases JOIN accounts USING (id) WHERE amount < 0`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := newFixture(t, hiddenRowsSchema).rehearse(source)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, model.ReasonSQLError, refusal.Reason)
			assert.Contains(t, refusal.Message, "row security hides")
		})
	}
}

func TestRowThatIsHiddenOnlyAtTheLandingIsRefused(t *testing.T) {
	f := newFixture(t, hiddenRowsSchema)
	request := f.prepare(`INSERT INTO cases SELECT 4, balance < 0, balance FROM accounts WHERE id = 1` + negativeAmountCheck)
	f.write(`UPDATE accounts SET balance = -1 WHERE id = 1`)
	assert.Contains(t, f.requireRefused(request, model.ReasonSQLError).Message, "row security hides")
}

func TestImageWithoutHiddenRowLands(t *testing.T) {
	f := newFixture(t, hiddenRowsSchema)
	for _, source := range []string{
		`UPDATE cases SET amount = amount + 1` + negativeAmountCheck,
		`UPDATE cases SET amount = amount + 1; UPDATE cases SET amount = amount + 1` + negativeAmountCheck,
		`UPDATE cases SET id = id + 100 WHERE id = 2` + negativeAmountCheck,
		`INSERT INTO cases VALUES (1, false, 1), (4, false, 4) ON CONFLICT (id) DO UPDATE SET amount = cases.amount + 1` + negativeAmountCheck,
		`INSERT INTO cases VALUES (5, false, 5); DELETE FROM cases WHERE id = 5; UPDATE cases SET amount = amount + 1` + negativeAmountCheck,
		`DELETE FROM cases WHERE id = 4` + negativeAmountCheck,
		`INSERT INTO cases SELECT id, false, 1 FROM generate_series(1000, 1400) id` + negativeAmountCheck,
		`DO $$ BEGIN INSERT INTO cases VALUES (6, true, 6); RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN INSERT INTO cases VALUES (6, false, 6); END $$` + negativeAmountCheck,
		`INSERT INTO cases VALUES (7, true, 7)`,
		"INSERT INTO cases VALUES (8, true, 8); UPDATE accounts SET balance = balance + 1 WHERE id = 1;\n-- pgland:check c\nSELECT id FROM pgland_new.accounts WHERE balance < 0",
	} {
		f.requireLanded(f.prepare(source))
	}
}
