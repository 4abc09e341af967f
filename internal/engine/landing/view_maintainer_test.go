package landing

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestViewMaintainerStopsWaitingForASecondBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source := ViewSource{OpenBranch: func(ctx context.Context) (*ScanBranch, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		viewMaintainer := &ViewMaintainer{lander: NewLander(Options{}), source: source}
		require.ErrorContains(t, viewMaintainer.moveToNewBranch(t.Context()), "no second branch")
	})
}
