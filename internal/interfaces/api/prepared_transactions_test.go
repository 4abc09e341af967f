package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/doctor"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestStatusNamesAPreparedTransactionThatHoldsTheGate(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"max_prepared_transactions": "2"})
	database := installtest.InstallInto(t, cluster.Primary.Database, `CREATE TABLE orders (id int PRIMARY KEY)`)
	f := serveDatabase(t, database)
	getProblems := func() string {
		status, err := f.client.GetStatus(t.Context())
		require.NoError(t, err)
		return strings.Join(status.Problems, "\n")
	}
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `BEGIN; TABLE orders; PREPARE TRANSACTION 'reader'`)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'writer'`)
	transactionID := pgtest.QueryValue[string](t, customer, `SELECT transaction::text FROM pg_prepared_xacts WHERE gid = 'writer'`)
	pgtest.WaitUntilTrue(t, customer, `SELECT max(prepared) < now() - interval '5 seconds' FROM pg_prepared_xacts`)
	assert.Contains(t, getProblems(), "prepared transaction "+transactionID+" ")
	findings, err := doctor.Run(t.Context(), database.AdminURL)
	require.NoError(t, err)
	assert.Contains(t, fmt.Sprint(findings), "prepared transaction "+transactionID+" ")

	pgtest.Execute(t, customer, `COMMIT PREPARED 'writer'`)
	assert.NotContains(t, getProblems(), "prepared transaction")
	pgtest.Execute(t, customer, `COMMIT PREPARED 'reader'`)
}

func TestStatusNeedsNoAccessToPreparedTransactions(t *testing.T) {
	t.Parallel()
	for _, object := range []string{"pg_prepared_xacts", "FUNCTION pg_prepared_xact"} {
		t.Run(object, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.Exec(t, `REVOKE ALL ON `+object+` FROM PUBLIC`)
			_, err := f.client.GetStatus(t.Context())
			require.NoError(t, err)
		})
	}
}
