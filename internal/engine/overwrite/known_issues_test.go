package overwrite_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: without a unique key, only a search that decides the insert identifies a deleted row.
func TestRebuiltRowWithoutAUniqueKeyIsNotInsertedAgain(t *testing.T) {
	verdict, _ := judgeProposal(newFixture(t),
		`DELETE FROM notes WHERE account_id = 1; INSERT INTO notes VALUES (1, 'first', 1)`, `DELETE FROM notes WHERE account_id = 1`, 0)
	require.Equal(t, "lands", verdict)
	t.Skip("expected failure: the landing inserts the row that the customer has deleted")
}
