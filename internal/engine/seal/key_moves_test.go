package seal_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/engine/seal"
)

type stoppedFeed struct{}

func (stoppedFeed) Sync(context.Context) (changefeed.Position, error) {
	return changefeed.Position{}, changefeed.ErrNotStreaming
}

func TestMoveWatchIgnoresTheSummaryOfOneTransaction(t *testing.T) {
	t.Parallel()
	index := seal.NewIndex(seal.Options{})
	index.SetFeed(stoppedFeed{})
	index.StartCoverage(changefeed.Position{})
	watch := index.WatchMoves()
	defer watch.Close()
	watch.SetSource(seal.MoveSource{KeySource: seal.KeySource{Name: "items", Leaves: []uint32{20000}, Columns: []string{"id"}}})
	_, _, err := watch.TakeMoves(t.Context(), 7)
	require.ErrorIs(t, err, changefeed.ErrNotStreaming)
	for _, transactionID := range []uint64{7, 8} {
		index.BeginTransaction(changefeed.Transaction{ID: transactionID})
		index.ApplyChange(&changefeed.Change{Operation: changefeed.OperationKeyless, RelationOID: 20000})
		_, unknownTable := watch.ListMoves()
		require.Equal(t, transactionID == 8, unknownTable == "items")
	}
}
