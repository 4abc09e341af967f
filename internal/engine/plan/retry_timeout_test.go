package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRetryTimeoutIsShortForASlowStatementAfterALock(t *testing.T) {
	t.Parallel()
	const contentionTimeout = 2 * time.Minute
	for inputs, expected := range map[string]time.Duration{
		"step Duration=2s NeedsFence=true":   minRetryTimeout,
		"step Duration=60ms NeedsFence=true": contentionTimeout,
	} {
		chosen := Choose(parseInputs(t, inputs))
		assert.Equal(t, expected, chosen.GetRetryTimeout(contentionTimeout), inputs)
	}
}
