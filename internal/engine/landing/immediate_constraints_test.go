package landing_test

import (
	"testing"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestGateIgnoresAnOpenTransactionWithImmediateConstraints(t *testing.T) {
	f := newFixture(t, "")
	customer := f.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO notes VALUES (1)`)
	pgtest.Execute(t, customer, `SET CONSTRAINTS ALL IMMEDIATE`)
	f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id % 50 = 0`))
	pgtest.Execute(t, customer, `COMMIT`)
}
