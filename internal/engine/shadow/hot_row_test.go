package shadow_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// An index build holds a snapshot, during which the versions of a hot row cannot be pruned.
func TestIndexesOfALargeTableAreFilledBesideAHotRow(t *testing.T) {
	t.Parallel()
	for name, hasHotRow := range map[string]bool{"hot row": true, "no hot row": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, resumedSchemaSQL+`CREATE TABLE counters (id int PRIMARY KEY, amount int); INSERT INTO counters VALUES (1, 0);`)
			request := f.submit(`UPDATE accounts SET points = points + get_credit(id)`)
			f.Exec(t, `UPDATE pg_class SET reltuples = 3e6 WHERE oid = 'accounts'::regclass`)
			increment := func(connection *pgx.Conn, _ *rand.Rand) error {
				_, err := connection.Exec(t.Context(), `UPDATE counters SET amount = amount + 1; SELECT pg_sleep(0.005)`)
				return err
			}
			if hasHotRow {
				stop := f.startCustomers(slices.Repeat([]func(*pgx.Conn, *rand.Rand) error{increment}, 3)...)
				require.Eventually(t, func() bool {
					return f.stager.Load.Observe(t.Context(), true) == nil && f.stager.Load.HasHotRow()
				}, time.Minute, time.Millisecond)
				stop()
			}
			// Staging does not begin until this writer has ended.
			writer := f.Connect(t)
			pgtest.Execute(t, writer, `BEGIN; LOCK gates IN ROW EXCLUSIVE MODE`)
			current := f.newLanding(request)
			prepared := make(chan error, 1)
			go func() {
				_, err := current.Prepare(t.Context())
				prepared <- err
			}()
			f.waitUntil(`EXISTS (TABLE pgland_shadow.attachments)`)
			assert.Equal(t, hasHotRow, pgtest.QueryValue[bool](t, writer, `SELECT EXISTS (SELECT FROM pgland_shadow.relations WHERE kind = 'index')`))
			pgtest.Execute(t, writer, `COMMIT`)
			require.NoError(t, <-prepared)
			f.requireLanded(current)
			f.waitForCleanup()
			f.requireValidIndexes()
		})
	}
}
