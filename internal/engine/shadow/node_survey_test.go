package shadow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The survey fails, because pgland is not installed in the database.
func TestPrimaryThatDoesNotAnswerDelaysTheSwap(t *testing.T) {
	t.Parallel()
	nodes := nodeList{{nodeSession: nodeSession{config: pgtest.NewDatabase(t).Connect(t).Config()}}}
	blocker, err := nodes.findBlocker(t.Context(), nil)
	require.NoError(t, err)
	require.Contains(t, blocker, "the primary")
}
