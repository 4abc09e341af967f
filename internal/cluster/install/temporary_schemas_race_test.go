package install_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Each new session gets the next of the connection slots, whose schemas do not exist yet.
func TestNewSessionsCreateTemporaryTablesDuringTheFirstInstallation(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0, postgres.Settings{"max_connections": "1000"}).Primary
	observer := node.Connect(t)
	var isInstalled atomic.Bool
	var sessionCount atomic.Int64
	var customers sync.WaitGroup
	customers.Go(func() {
		for !isInstalled.Load() {
			var isCreating bool
			err := observer.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_stat_activity
				WHERE application_name = 'pgland_install' AND state = 'active' AND query LIKE '%max_slot_count%')`).Scan(&isCreating)
			if !assert.NoError(t, err) {
				return
			}
			if !isCreating || sessionCount.Add(1) > 3 {
				continue
			}
			customers.Go(func() {
				connection, err := pgx.Connect(t.Context(), node.URL)
				if assert.NoError(t, err) {
					defer connection.Close(t.Context())
					_, err = connection.Exec(t.Context(), `CREATE TEMPORARY TABLE input (id int)`)
					assert.NoError(t, err)
				}
			})
		}
	})
	installtest.InstallInto(t, node.Database, "")
	isInstalled.Store(true)
	customers.Wait()
	assert.Positive(t, sessionCount.Load())
}

// pg_dump keeps its locks on the catalogs of roles.
func TestFirstInstallationCancelsNoReaderOfAStandby(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"hot_standby_feedback": "on", "max_standby_streaming_delay": "0"})
	reader := cluster.Standbys[0].Connect(t)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM pg_roles`)
	installtest.InstallInto(t, cluster.Primary.Database, "")
	cluster.Primary.Exec(t, `SET synchronous_commit = remote_apply; CREATE TABLE replayed ()`)
	pgtest.Execute(t, reader, `SELECT FROM pg_roles`)
}
