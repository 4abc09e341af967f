package landing

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAPlainBatchLoopGetsASuggestedStatement(t *testing.T) {
	const purge = `DELETE FROM t WHERE id IN (SELECT id FROM t WHERE is_old ORDER BY id LIMIT batch_size FOR UPDATE);`
	for statements, expected := range map[string]string{
		purge: `DELETE FROM t WHERE id IN (SELECT id FROM t WHERE is_old);`,
		`WITH b AS (SELECT id FROM t WHERE x IS NULL LIMIT 1000) UPDATE t SET x = 1 FROM b WHERE t.id = b.id;`: `WITH b AS (SELECT id FROM t WHERE x IS NULL) ` +
			`UPDATE t SET x = 1 FROM b WHERE t.id = b.id;`,
		purge + `INSERT INTO progress VALUES (1);`:                                    ``,
		purge + `PERFORM record_progress();`:                                          ``,
		`DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id > batch_size LIMIT 9);`: ``,
		`UPDATE t SET x = (SELECT x FROM u ORDER BY x LIMIT 1) WHERE x IS NULL;`:      ``,
	} {
		assert.Equal(t, expected, suggestUnbatchedStatement(`DO $$ DECLARE batch_size int := 1000; BEGIN LOOP `+statements+` EXIT WHEN NOT FOUND; END LOOP; END $$`))
	}
}
