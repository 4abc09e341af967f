package pgtest

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitTimeout is long because tests also run on busy machines.
const waitTimeout = time.Minute

// Execute runs one or more statements.
func Execute(t testing.TB, connection *pgx.Conn, sql string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}

// QueryValue returns the only column of a query's first row.
func QueryValue[T any](t testing.TB, connection *pgx.Conn, sql string, arguments ...any) (value T) {
	t.Helper()
	require.NoError(t, connection.QueryRow(t.Context(), sql, arguments...).Scan(&value), sql)
	return value
}

// WaitUntilTrue polls a query until it returns true.
func WaitUntilTrue(t testing.TB, connection *pgx.Conn, sql string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var isTrue bool
		require.NoError(c, connection.QueryRow(t.Context(), sql).Scan(&isTrue))
		require.True(c, isTrue, sql)
	}, waitTimeout, pollInterval)
}

// ReceiveValue returns the next value of channel, and fails the test if none arrives.
func ReceiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		require.FailNow(t, "no value was received")
	}
	return value
}
