package overwrite_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: only a unique key identifies a deleted row.
func TestDeletedRowWithoutAUniqueKeyIsNotInsertedAgain(t *testing.T) {
	verdict, _ := judgeProposal(newFixture(t),
		`INSERT INTO notes SELECT 1, 'first', 1 WHERE NOT EXISTS (SELECT FROM notes WHERE account_id = 1)`, `DELETE FROM notes WHERE account_id = 1`, 0)
	require.Equal(t, "lands", verdict)
	t.Skip("expected failure: the landing inserts the row that the customer has deleted")
}
