package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/landing"
)

// Writers of large objects and roles pass neither the gate nor the change feed.
func TestLandingExcludesWritersOfUntrackedData(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]struct{ value, write string }{
		"large object": {"encode(lo_get(7), 'escape')", "SELECT lo_put(7, 0, 'new')"},
		"database comment": {"(SELECT shobj_description(oid, 'pg_database') FROM pg_database WHERE datname = current_database())",
			"DO $$ BEGIN EXECUTE format('COMMENT ON DATABASE %I IS %L', current_database(), 'new'); END $$"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "SELECT lo_from_bytea(7, 'old')")
			request := f.prepare("UPDATE accounts SET status = coalesce(" + current.value + ", '') WHERE id = 1")
			writer, err := f.Connect(t).Begin(t.Context())
			require.NoError(t, err)
			_, err = writer.Exec(t.Context(), current.write)
			require.NoError(t, err)
			_, err = f.lander.NewLanding(request).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))

			require.NoError(t, writer.Commit(t.Context()))
			f.requireLanded(request)
			assert.Equal(t, "new", f.queryText("SELECT status FROM accounts WHERE id = 1"))
		})
	}
}
