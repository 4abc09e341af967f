package changefeed_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// panickingConsumer panics in its first call of ApplyChange.
type panickingConsumer struct {
	*recorder
	hasPanicked atomic.Bool
}

func (c *panickingConsumer) ApplyChange(change *changefeed.Change) {
	if !c.hasPanicked.Swap(true) {
		panic("injected defect")
	}
	c.recorder.ApplyChange(change)
}

func TestPanicEndsTheCoverageAndTheFeedRestarts(t *testing.T) {
	t.Parallel()
	f := &fixture{recorder: newRecorder(), cluster: installCluster(t, 0, itemsSchema)}
	f.feed = runFeed(t, getServiceURL(f.cluster), &panickingConsumer{recorder: f.recorder}, changefeed.Config{})
	pgtest.ReceiveValue(t, f.starts)
	f.cluster.Primary.Exec(t, `INSERT INTO items VALUES (1, 'a')`)
	require.ErrorContains(t, pgtest.ReceiveValue(t, f.gaps), "injected defect")
	pgtest.ReceiveValue(t, f.starts)
	waitForCoverage(t, f.feed)
	f.cluster.Primary.Exec(t, `INSERT INTO items VALUES (2, 'b')`)
	assert.Equal(t, []string{"insert items new(*id=2 note=b)"}, f.syncChanges(t))
}
