package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDurationsDoNotDependOnTheTextOfFloats(t *testing.T) {
	f := newFixture(t, "")
	rehearsed, err := f.rehearse(`SET extra_float_digits = -12; UPDATE accounts SET balance = balance + 1 WHERE id = 1; RESET extra_float_digits;`)
	require.NoError(t, err)
	for _, duration := range rehearsed.Evidence.Durations {
		assert.Less(t, duration.Abs(), 10*time.Minute)
	}
}
