package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/declaration"
)

// The transaction that starts the mirror commits without a verdict.
func TestSkippedTriggerFiresForCustomersUnderTheMirror(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION add_points() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.points := NEW.points + 100; RETURN NEW; END';
		CREATE TRIGGER add_points BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION add_points()`)
	require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.Skippable, "accounts.add_points"))
	f.requireMirror()
	f.afterMirrorStart = func() { f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`) }
	f.requireLanded(f.newLanding(f.submit("-- pgland:skip-trigger accounts.add_points\nUPDATE accounts SET points = points + 1")))
	assert.Equal(t, "{101,1}", f.queryText(`SELECT array_agg(points ORDER BY id) FROM accounts WHERE id <= 2`))
}
