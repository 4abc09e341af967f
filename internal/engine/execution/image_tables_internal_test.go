package execution

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestOnlyQueriesThatCanJoinNeedImageTables(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string]bool{
		`SELECT id FROM a`: false,
		`SELECT 1 WHERE (SELECT sum(x) FROM a) - (SELECT sum(x) FROM b) <> (SELECT count(*) FROM c)`: false,
		`SELECT 1 WHERE EXISTS (SELECT FROM a JOIN b USING (id)) OR EXISTS (SELECT FROM c)`:          true,
		`SELECT 1 FROM a WHERE x > (SELECT max(x) FROM b WHERE b.id = a.id)`:                         true,
		`WITH c AS (TABLE a) SELECT 1 WHERE EXISTS (SELECT FROM c WHERE id NOT IN (TABLE b))`:        true,
	} {
		assert.Equal(t, expected, hasSeveralRelations(proposal.Query{SQL: sql}), sql)
	}
}
