package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestInvalidUndoDirectivesAreRejected(t *testing.T) {
	t.Parallel()
	for directives, expected := range map[string]string{
		"-- pgland:reverts":                        "needs one name",
		"-- pgland:reverts a\n-- pgland:reverts b": "duplicate pgland:reverts",
		"-- pgland:reverts a\n-- pgland:batch t":   "cannot be combined with pgland:batch",
		"-- pgland:accept ledger":                  "needs one SCHEMA.TABLE",
		"-- pgland:accept public.ledger":           "which the file does not have",
	} {
		_, err := proposal.Parse([]byte(directives + "\nDELETE FROM t"))
		assert.ErrorContains(t, err, expected, directives)
	}
}
