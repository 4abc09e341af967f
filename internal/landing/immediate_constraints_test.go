package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/pgtest"
)

// This is expected to fail: SET CONSTRAINTS ALL IMMEDIATE fires the deferred trigger that takes the gate's shared lock.
func TestGateIgnoresAnOpenTransactionWithImmediateConstraints(t *testing.T) {
	f := newFixture(t, "")
	const source = `UPDATE accounts SET balance = balance + 1 WHERE id % 50 = 0`
	customer := f.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO notes VALUES (1)`)
	f.requireLanded(f.prepare(source))
	request := f.prepare(source)
	pgtest.Execute(t, customer, `SET CONSTRAINTS ALL IMMEDIATE`)
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	require.ErrorAs(t, err, new(*landing.ContentionError), "the known failure is gone: require a landing here")
	pgtest.Execute(t, customer, `COMMIT`)
	f.requireLanded(request)
	t.Skip("expected failure: ", err)
}
