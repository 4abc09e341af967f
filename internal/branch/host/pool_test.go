package host

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPrincipalsAlternateInTheQueue(t *testing.T) {
	t.Parallel()
	var waiters []*waiter
	for _, principal := range "aaaabbc" {
		waiters = insertWaiter(waiters, &waiter{principal: string(principal)})
	}
	var order strings.Builder
	for _, queued := range waiters {
		order.WriteString(queued.principal)
	}
	assert.Equal(t, "abcabaa", order.String())
}
