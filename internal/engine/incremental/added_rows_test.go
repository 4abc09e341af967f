package incremental

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
)

func TestTransferredViewGetsRowsForTheInputsOfTheOriginalTree(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `CREATE TABLE items (id int PRIMARY KEY, label text); INSERT INTO items VALUES (1)`)
	original := startHarness(t, connection, `UPDATE items SET label = 'new'`, 1).view
	transferred := transferView(t, original)
	rows := map[*relational.Input][]relational.Row{original.GetTree().GetTarget(): {{new("2")}}}
	require.NoError(t, transferred.AddRows(t.Context(), NewSessionReader(connection), rows))
	require.Len(t, transferred.ListKeys(), 2)
}
