package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestRowThatIsTooWideToCaptureUnderItsLockIsRefused(t *testing.T) {
	f := newFixture(t, `CREATE TABLE documents (id int PRIMARY KEY, revision int NOT NULL DEFAULT 0, body text);
		INSERT INTO documents VALUES (1, 0, repeat('x', 3000000)), (2, 0, repeat('x', 1000000));`)
	_, err := f.land(f.prepare(`UPDATE documents SET revision = revision + 1 WHERE id = 1`))
	assert.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "public.documents")
	f.requireLanded(f.prepare(`UPDATE documents SET revision = revision + 1 WHERE id = 2`))
	assert.Equal(t, "{0,1}", f.queryText(`SELECT array_agg(revision ORDER BY id) FROM documents`))
}
