package seal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestPreparedTransactionIsInProgressOnlyDuringItsCommit(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	database := installtest.InstallInto(t, cluster.Primary.Database, `CREATE TABLE items (id int PRIMARY KEY)`)
	customer, observer := pgtest.Connect(t, database.AppURL), pgtest.Connect(t, database.ServiceURL)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO items VALUES (1); PREPARE TRANSACTION 'order'`)
	require.NoError(t, seal.WaitForCommitsInProgress(t.Context(), observer))

	cluster.Standbys[0].Pause(t)
	commitErrors := make(chan error, 1)
	go func() {
		_, err := customer.Exec(t.Context(), `COMMIT PREPARED 'order'`)
		commitErrors <- err
	}()
	pgtest.WaitUntilTrue(t, observer, `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND starts_with(query, 'COMMIT')`)
	require.ErrorIs(t, seal.WaitForCommitsInProgress(t.Context(), observer), seal.ErrCommitInProgress)
	cluster.Standbys[0].Resume(t)
	require.NoError(t, pgtest.ReceiveValue(t, commitErrors))
	require.NoError(t, seal.WaitForCommitsInProgress(t.Context(), observer))
}

func TestUnarmedWriterIsInProgressOnlyDuringItsCommit(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	database := installtest.InstallInto(t, cluster.Primary.Database, `CREATE TABLE items (id int PRIMARY KEY)`)
	customer, observer := pgtest.Connect(t, database.AppURL), pgtest.Connect(t, database.ServiceURL)
	require.True(t, pgtest.QueryValue[bool](t, observer, `SELECT pgland.disarm_gate()`))
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO items VALUES (1)`)
	require.NoError(t, seal.WaitForCommitsInProgress(t.Context(), observer))

	cluster.Standbys[0].Pause(t)
	commitErrors := make(chan error, 1)
	go func() {
		_, err := customer.Exec(t.Context(), `COMMIT`)
		commitErrors <- err
	}()
	pgtest.WaitUntilTrue(t, observer, `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND starts_with(query, 'COMMIT')`)
	require.ErrorIs(t, seal.WaitForCommitsInProgress(t.Context(), observer), seal.ErrCommitInProgress)
	cluster.Standbys[0].Resume(t)
	require.NoError(t, pgtest.ReceiveValue(t, commitErrors))
	require.NoError(t, seal.WaitForCommitsInProgress(t.Context(), observer))
}
