package shadow_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
)

func (f *fixture) setPaused(request landing.Request, isPaused bool) {
	_, err := f.store.SetPaused(f.t.Context(), request.Lease.ProposalID, "operator", isPaused)
	require.NoError(f.t, err)
}

func TestPauseAfterThePreparationPreventsTheCommit(t *testing.T) {
	t.Parallel()
	for _, usesShadow := range []bool{true, false} {
		t.Run(map[bool]string{true: "shadow", false: "in place"}[usesShadow], func(t *testing.T) {
			f := newFixture(t, "")
			request := f.submit(addPoint)
			var current landing.Workspace = f.newLanding(request)
			if !usesShadow {
				clear(request.Evidence.Durations)
				current = f.startInPlaceLander().NewLanding(request)
			}
			defer current.Close(t.Context())
			_, err := current.Prepare(t.Context())
			require.NoError(t, err)
			f.setPaused(request, true)
			_, err = current.Attempt(t.Context())
			require.ErrorContains(t, err, "paused")
			assert.Equal(t, "0", f.queryText(`SELECT sum(points) FROM accounts`))

			f.setPaused(request, false)
			for err != nil && t.Context().Err() == nil {
				_, err = current.Prepare(t.Context())
				require.NoError(t, err)
				_, err = current.Attempt(t.Context())
			}
			assert.Equal(t, "5000", f.queryText(`SELECT sum(points) FROM accounts`))
		})
	}
}

func TestPauseEndsTheWaitForASnapshot(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint)
	beginBareSnapshot(t, f.AppURL)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "has an old snapshot") {
			f.setPaused(request, true)
		} else if progress == "staged; paused by operator" {
			cancel()
		}
	}
	current := f.newLanding(request)
	defer current.Close(t.Context())
	_, err := current.Prepare(ctx)
	require.ErrorIs(t, err, context.Canceled)
}
