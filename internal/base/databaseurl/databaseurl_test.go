package databaseurl_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/databaseurl"
)

func TestPasswordFromTheEnvironmentArrivesUnchanged(t *testing.T) {
	const password = `a b+c&d=e'f\g%20@/?é`
	t.Setenv(databaseurl.PasswordVariable, password)
	for _, connectionString := range []string{
		"postgres://pgland@db1:5432,db2:5433/payments",
		"postgresql://pgland:outdated@db1/payments?sslmode=disable",
		"postgres://pgland@db1/payments?password=outdated",
		"host=db1,db2 user=pgland password=outdated dbname=payments",
	} {
		config, err := pgconn.ParseConfig(databaseurl.ApplyEnvironment(connectionString))
		require.NoError(t, err, connectionString)
		assert.Equal(t, []string{password, "pgland", "payments"}, []string{config.Password, config.User, config.Database}, connectionString)
	}
}

func TestValidateDoesNotQuoteThePassword(t *testing.T) {
	t.Parallel()
	for _, connectionString := range []string{"postgres://pgland:hunter2@db1:port/payments", "postgres://db1/payments?password=hunter2&sslmode=maybe", "password=hunter2 host"} {
		err := databaseurl.Validate(connectionString)
		require.ErrorContains(t, err, "database_url")
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestValidateNamesAnUnsupportedParameter(t *testing.T) {
	t.Parallel()
	require.NoError(t, databaseurl.Validate("postgres://db1/payments?sslmode=require&pool_max_conns=4&work_mem=8MB"))
	require.ErrorContains(t, databaseurl.Validate("postgres://db1/payments?keepalives_idle=5"), "parameter keepalives_idle")
}
