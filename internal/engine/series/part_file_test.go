package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestPartKeepsTheLocksAndTheIsolationLevelOfItsFile(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE "Rates" (id int PRIMARY KEY)`)
	division, err := bindSource(t, connectRunner(t, database).GetConnection(), batchAccounts+`SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
		-- pgland:lock-independent
		LOCK ONLY public."Rates" IN SHARE MODE; LOCK accounts; UPDATE accounts SET balance = balance + 1`)
	require.NoError(t, err)
	source, err := division.FormatPart(series.KeyRange{IsLast: true})
	require.NoError(t, err)
	part, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	assert.True(t, part.SelectsIsolationLevel)
	assert.True(t, part.IsLockIndependent)
	assert.Equal(t, []proposal.TableLock{
		{Schema: "public", Table: "Rates", Mode: "SHARE"}, {Table: "accounts", IncludesChildren: true, Mode: "ACCESS EXCLUSIVE"},
	}, part.TableLocks)
}
