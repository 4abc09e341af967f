package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

// In place, now() is the start of the verdict's transaction. Under shadow it is the end of the hold.
func TestTransactionThatBeganDuringAHoldCannotLandInPlace(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	admin := f.Connect(t)
	for _, column := range []string{"staged_for", "land_at"} {
		for strategy, mayLand := range map[string]bool{"direct": false, "optimistic": false, "shadow": true} {
			transaction, err := admin.Begin(t.Context())
			require.NoError(t, err)
			_, err = transaction.Exec(t.Context(), `UPDATE pgland.proposals SET strategy = $1, `+column+` = clock_timestamp()`, strategy)
			require.NoError(t, err)
			_, err = transaction.Exec(t.Context(), setLandedSQL)
			if mayLand {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, "PL006", strategy)
			}
			require.NoError(t, transaction.Rollback(t.Context()))
		}
	}
}
