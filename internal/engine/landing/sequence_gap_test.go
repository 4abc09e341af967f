package landing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGapOfARangeCrossesNoLimitThatPlainSQLKeeps(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		schema   string
		position int
	}{
		"digit": {`CREATE TABLE invoices (id bigserial CHECK (id < 100000), account_id int)`, 96_990},
		"partition": {`CREATE TABLE invoices (id bigserial, account_id int) PARTITION BY RANGE (id);
			CREATE TABLE invoices_1 PARTITION OF invoices FOR VALUES FROM (1) TO (203010)`, 200_000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			// landAt inserts 3,000 rows, and returns the number of skipped values.
			landAt := func(position int, seed uint64) string {
				f.write(`TRUNCATE invoices RESTART IDENTITY`)
				current := f.lander.NewLanding(f.prepare(bulkCreditSQL+`INSERT INTO invoices (account_id) SELECT id FROM accounts, generate_series(1, 100) WHERE id <= 30`, 0))
				defer current.Close(t.Context())
				f.write(fmt.Sprintf(`SELECT setval('invoices_id_seq', %d)`, position))
				current.ForcePlan(seed)
				_, err := f.attemptUntilVerdict(current)
				require.NoError(t, err)
				return f.queryText(fmt.Sprintf(`SELECT min(id) - 1 - %d FROM invoices`, position))
			}
			// Only some plans use a range, and a dry run of another skips 3,000 values.
			for seed := range uint64(8) {
				gap := landAt(50_000, seed)
				if gap != "0" && gap != "3000" {
					assert.Equal(t, "4", landAt(test.position, seed))
					return
				}
			}
			require.Fail(t, "no plan used a range")
		})
	}
}
