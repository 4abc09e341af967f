package decompose_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestQueryIsInertUnlessItCanFailOrWrite(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	for sql, expected := range map[string]bool{
		`SELECT count(*) FROM accounts WHERE balance > 3::bigint AND seen < now() - interval '1 day'`:                    true,
		`SELECT status, sum(balance) FROM accounts JOIN customers USING (id) GROUP BY 1 ORDER BY 2 DESC LIMIT 10`:        true,
		`SELECT * FROM accounts WHERE id IN (1, 2) OR NOT EXISTS (SELECT 1 FROM customers WHERE risk BETWEEN 1.5 AND 2)`: true,
		`SELECT 1 / count(*) FROM accounts`:                  false,
		`SELECT status::int FROM accounts`:                   false,
		`SELECT (SELECT id FROM accounts WHERE balance < 0)`: false,
		`SELECT double(balance) FROM accounts`:               false,
		`SELECT * FROM accounts FOR UPDATE`:                  false,
		`SELECT * INTO TEMP copied FROM accounts`:            false,
		`SELECT * FROM open_accounts`:                        false,
		`SELECT pgland.assert_row_count('SELECT', 1)`:        false,
		`WITH d AS (DELETE FROM accounts) SELECT 1`:          false,
		`DELETE FROM accounts`:                               false,
	} {
		assert.Equal(t, expected, schema.IsInert(sql), sql)
	}
}
