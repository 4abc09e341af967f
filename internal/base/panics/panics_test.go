package panics_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/panics"
)

func TestPanicOfAGoroutineReachesItsWaiterAfterAnEarlierError(t *testing.T) {
	t.Parallel()
	recovered := panics.Find(panics.Call(func() error {
		group, ctx := panics.NewGroup(t.Context())
		group.Go(func() error { return errors.New("first") })
		group.Go(func() error {
			<-ctx.Done()
			var nested panics.WaitGroup
			nested.Go(func() { panic("second") })
			nested.Wait()
			return nil
		})
		return group.Wait()
	}))
	require.NotNil(t, recovered)
	assert.Equal(t, "second", recovered.Value)
	assert.Contains(t, recovered.Stack, "panics_test.go")
}
