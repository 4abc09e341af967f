package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/landing"
)

func TestSlowAttemptReservesOnlyRowsThatItIsKnownToLock(t *testing.T) {
	f := newFixture(t, "")
	fast := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 50`).Evidence.Footprint
	for source, expected := range map[string]bool{
		`UPDATE accounts SET balance = balance + 1 WHERE id BETWEEN 40 AND 60`: true,
		`UPDATE accounts SET balance = balance + 1 WHERE id BETWEEN 60 AND 80`: false,
		`UPDATE accounts SET balance = balance + 1 WHERE abs(id) = 7`:          false,
		`INSERT INTO notes SELECT 1, sum(balance) FROM accounts`:               false,
	} {
		assert.Equal(t, expected, landing.SelectLongLocks(f.prepare(source, 0).Evidence, 1, time.Second).Overlaps(fast), source)
	}
}
