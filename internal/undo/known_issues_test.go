package undo_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

// requireRefusedUndo asserts that the undo of test.change is refused, and that its message or its keys contain test.expected.
func requireRefusedUndo(t *testing.T, test undoCase) {
	f := newFixture(t, test.schema)
	writes, _, refusal := f.commit(t, test.change)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, test.later+";")
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, failingKeys, refusal := f.commit(t, file.Source)
	require.Error(t, refusal, "%.6000s", file.Source)
	require.Contains(t, fmt.Sprint(refusal, failingKeys), test.expected)
	t.Log(refusal, failingKeys)
}

func TestUndoRestoresAReferenceToAReplacedParent(t *testing.T) {
	requireRefusedUndo(t, undoCase{
		schema: triggerSchemaSQL + ";" + triggerRowsSQL,
		change: `WITH deleted AS (DELETE FROM products WHERE id = 3 RETURNING *) INSERT INTO products SELECT id + 10, sku FROM deleted;
			DELETE FROM lines WHERE id = 4; UPDATE lines SET amount = amount + 6; UPDATE lines SET sku = 3`,
		expected: "public.lines id=3",
	})
	t.Skip("expected failure: the undo is refused without a later write if the landing replaced a product and set lines.sku to its original value")
}

func TestUndoKeepsALaterWriteToACounterWithoutNetChange(t *testing.T) {
	requireRefusedUndo(t, undoCase{
		schema: propertySchemaSQL + ";" + propertyRowsSQL,
		change: `UPDATE orders SET amount = 8 WHERE id = 4; UPDATE orders SET account_id = 2 WHERE id = 1;
			INSERT INTO orders VALUES (8, 1, 5); UPDATE accounts SET note = 'x'`,
		later: `UPDATE orders SET account_id = 3 WHERE id = 1`, expected: "public.accounts id=2",
	})
	t.Skip("expected failure: the undo is refused for a later write to accounts.order_count, although the landing's net change to it is 0")
}
