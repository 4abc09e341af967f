package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
		current := f.lander.NewLanding(f.prepare(source, 0))
		_, err := current.ChoosePlan(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expected, current.SelectLongLocks().Overlaps(fast), source)
	}
}
