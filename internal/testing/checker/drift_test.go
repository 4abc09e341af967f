package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

func TestOnlyWithdrawnInsertsAreExemptFromTheDriftLimit(t *testing.T) {
	newInsert := func(id string) commitlog.Change {
		return commitlog.Change{Table: "ledger", Operation: commitlog.Insert, New: commitlog.Row{{Name: "id", Value: id}, {Name: "amount", Value: "5"}}}
	}
	newDelete := func(table, id string) commitlog.Change {
		return commitlog.Change{Table: table, Operation: commitlog.Delete, OldKey: commitlog.Row{{Name: "id", Value: id}}}
	}
	describeDrift := func(changes ...commitlog.Change) string {
		rehearsed := rehearsedCounts{counts: writeCounts{"INSERT ledger": 1}}
		return rehearsed.describeDrift(countLanded(omitWithdrawnInserts(changes), nil, func(leaf string) string { return leaf }))
	}
	require.Empty(t, describeDrift(newInsert("1"), newDelete("ledger", "1"), newInsert("2")))
	require.Equal(t, "DELETE ledger: 1 landed, 0 rehearsed", describeDrift(newInsert("1"), newDelete("ledger", "2")))
	require.Equal(t, "DELETE ledger: 1 landed, 0 rehearsed", describeDrift(newDelete("ledger", "1"), newInsert("1")))
	require.Equal(t, "DELETE other: 1 landed, 0 rehearsed", describeDrift(newInsert("1"), newDelete("other", "1")))
}
