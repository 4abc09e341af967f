package relational_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/relational"
)

// This is expected to fail: a common table expression is expanded at each reference, up to the limit of 1000 operators.
func TestSizeOfLoweredSQLIsLinearInTheDepthOfCommonTables(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	measureLoweredSize := func(depth int) int {
		sql := `WITH level_0 AS (SELECT id, balance FROM accounts)`
		for level := range depth {
			sql += fmt.Sprintf(`, level_%d AS (SELECT a.id, a.balance + b.balance AS balance FROM level_%d a JOIN level_%[2]d b USING (id))`, level+1, level)
		}
		analysis, err := relational.Analyze(t.Context(), connection, fmt.Sprintf(`%s SELECT sum(balance) FROM level_%d`, sql, depth))
		require.NoError(t, err)
		tree, err := relational.Lower(analysis)
		require.NoError(t, err)
		return len(tree.Restrict(relational.State{}, relational.Keys{}))
	}
	shallowSize, deepSize := measureLoweredSize(2), measureLoweredSize(6)
	require.Greater(t, deepSize, 10*shallowSize, "the known failure is gone: require linear growth here")
	t.Skipf("expected failure: the lowered SQL has %d bytes at depth 2, and %d at depth 6", shallowSize, deepSize)
}
