package shadow_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/install"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/sqlstate"
)

// restoreDump restores a full dump of the database into a new one, and returns that and pg_restore's error.
func (f *fixture) restoreDump(arguments ...string) (*pgtest.Database, error) {
	path := filepath.Join(f.t.TempDir(), "dump")
	require.NoError(f.t, exec.CommandContext(f.t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--format=custom", "--file="+path, f.AdminURL).Run())
	restored := pgtest.NewDatabase(f.t)
	output, err := exec.CommandContext(f.t.Context(), f.Instance.Binaries.GetPath("pg_restore"), append(arguments, "--dbname="+restored.URL, path)...).CombinedOutput()
	f.t.Logf("%.500s", output)
	return restored, err
}

func TestDumpOfAStagedJobCanBeRestored(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE future_events PARTITION OF events FOR VALUES FROM (5000) TO (9000);`)
	current := f.stage(f.submit(addPoint + `UPDATE events SET amount = 1`))
	_, err := f.restoreDump("--single-transaction")
	require.NoError(t, err)
	f.requireLanded(current)
}

// This is expected to fail: a copy without rows has a placeholder, which violates its constraints.
func TestDumpOfAStagedJobThatEmptiesAPartitionCanBeRestored(t *testing.T) {
	f := newFixture(t, eventsSQL)
	current := f.stage(f.submit(`DELETE FROM events WHERE id < 2000`))
	defer current.Close(t.Context())
	_, err := f.restoreDump("--single-transaction")
	require.Error(t, err, "the known failure is gone: require a successful restore here")
	t.Skip("expected failure: pg_restore rejects the placeholder")
}

// The partition has no marker, because it was empty when the barrier passed.
func TestFirstRowOfAPartitionDelaysTheSwapUntilItIsMarked(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE future_events PARTITION OF events FOR VALUES FROM (5000) TO (9000);`)
	f.beforeSwap = func() {
		f.write(`INSERT INTO events VALUES (5000, 0)`)
		f.afterFence = func() { assert.Equal(t, "0", f.queryText(`SELECT sum(amount) FROM events`)) }
	}
	f.requireLanded(f.newLanding(f.submit(`UPDATE events SET amount = amount + 1`)))
	assert.Equal(t, "4501", f.queryText(`SELECT sum(amount) FROM events`))
}

func TestGuardInARestoredDumpIsInactive(t *testing.T) {
	f := newFixture(t, "")
	f.landAndStop(addPoint)
	restored, err := f.restoreDump("--no-privileges")
	require.NoError(t, err)
	assert.Equal(t, accountCount, pgtest.QueryValue[int](t, pgtest.Connect(t, restored.GetRoleURL(installtest.AppRole, installtest.Password)), `SELECT count(*) FROM accounts`))
}

func TestUninstallWaitsForSnapshotsThatAreOlderThanASwap(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	reader := f.landAndStop(addPoint)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, install.Uninstall(ctx, f.AdminURL, true))
	_, err := reader.Exec(t.Context(), readPointsSQL)
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// The old rows have a value in a dropped column, and none in a column that was added with a default.
func TestReplacedTableCanBeRead(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `ALTER TABLE items DROP value, ADD points int NOT NULL DEFAULT 7;`})
	f.landAndStop(`UPDATE items SET points = points + 1`)
	assert.Equal(t, "n9 7", f.queryText(`SELECT note || ' ' || points FROM `+f.getOwnName("items")+` WHERE id = 9`))
}
