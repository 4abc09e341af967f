package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEmptyFlagDoesNotSelectItsDefault(t *testing.T) {
	t.Setenv("PGLAND_URL", "")
	t.Setenv("DATABASE_URL", "")
	for _, arguments := range [][]string{
		{"run", "-", "--idempotency-key"},
		{"submit", "-", "--idempotency-key"},
		{"run", "-", "--after"},
		{"approve", "k3x9w2mq7tzd", "--review-hash"},
		{"token", "create", "ada", "--scope"},
		{"policy", "set", "--approval", "required", "--rules"},
		{"policy", "set", "--rules", "rules.toml", "--approval"},
	} {
		var stderr strings.Builder
		exitCode := Execute(t.Context(), append(arguments, ""), strings.NewReader("SELECT 1"), io.Discard, &stderr)
		assert.Equal(t, 2, exitCode, arguments)
		assert.Contains(t, stderr.String(), arguments[len(arguments)-1]+" is empty")
	}
}
