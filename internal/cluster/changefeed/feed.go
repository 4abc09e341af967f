package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// The defaults of [Config].
const (
	DefaultServerTimeout  = 10 * time.Second
	DefaultBlockSizeBytes = 4 << 20
)

// reconnectDelay separates the end of one stream from the start of the next.
const reconnectDelay = 200 * time.Millisecond

var (
	// ErrNotStreaming means that the feed has no coverage now, or lost it
	// during the call.
	ErrNotStreaming = errors.New("the change feed is not streaming")
	// ErrLagLimit is the cause of a gap after the slot retained too much WAL.
	ErrLagLimit = errors.New("the replication slot exceeded its WAL limit")
	// ErrSlotLost is the cause of a gap after the server removed or invalidated
	// the slot.
	ErrSlotLost = errors.New("the replication slot was lost")

	errNotRunning   = errors.New("it is not running")
	errCreatingSlot = errors.New("its replication slot is being created, which waits for all open write transactions")
)

// Config holds the limits of a [Feed]. A zero field selects its default.
type Config struct {
	// IsLeader reports whether this Feed may take the database's persistent slot from any
	// other. If it is nil, the Feed uses only temporary slots.
	IsLeader func(context.Context) (bool, error)
	// MaxRetainedWALBytes is the amount of WAL that the slot may keep on the
	// primary, because the feed lags or a write transaction stays open. Past
	// it, the slot is dropped and coverage restarts. The default depends on the free space.
	MaxRetainedWALBytes int64
	// ServerTimeout is the time after which PostgreSQL drops the slot of a
	// silent feed, such as one in a paused process.
	ServerTimeout time.Duration
	// ReceiveBufferBytes makes the feed read in bursts through a buffer of this size.
	// Zero does so only over loopback.
	ReceiveBufferBytes int
	// BlockSizeBytes is the amount of an open transaction that PostgreSQL sends at once.
	// Sync waits for a block in progress, but PostgreSQL visits every subtransaction
	// of the transaction for each block. See journal/bugs/subtransactions-stall-feed.md.
	BlockSizeBytes int
}

// Feed streams changes to one [Consumer]. Its methods are safe for concurrent
// use, but only one call of Run may be active. Run can be called again.
type Feed struct {
	pool     *primary.Pool
	consumer Consumer
	config   Config
	logger   *slog.Logger
	metrics  *metrics
	state    atomic.Pointer[feedState]
	// failedReuseCount counts the reuses of a slot since the last start of coverage.
	failedReuseCount int
	// idleLimits belongs to CanStop.
	idleLimits retentionLimits
}

// feedState holds either the active stream or the reason why there is none.
type feedState struct {
	stream *stream
	cause  error
	// replaced is closed when this state is no longer current.
	replaced chan struct{}
}

// New returns a Feed that is not yet running. registerer may be nil.
func New(pool *primary.Pool, consumer Consumer, config Config, logger *slog.Logger, registerer prometheus.Registerer) *Feed {
	config.ServerTimeout = cmp.Or(config.ServerTimeout, DefaultServerTimeout)
	config.BlockSizeBytes = cmp.Or(config.BlockSizeBytes, DefaultBlockSizeBytes)
	feed := &Feed{pool: pool, consumer: consumer, config: config, logger: logger, metrics: newMetrics(registerer)}
	feed.setState(nil, errNotRunning)
	return feed
}

// Run streams until ctx ends, and reconnects after every failure. It returns nil.
func (f *Feed) Run(ctx context.Context) error {
	defer f.setState(nil, errNotRunning)
	var lastMessage string
	for {
		err := f.runStream(ctx)
		if ctx.Err() != nil {
			return nil
		}
		f.setState(nil, err)
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			f.logger.Warn("change feed interrupted", "error", err)
		}
		if clock.Sleep(ctx, reconnectDelay) != nil {
			return nil
		}
	}
}

func (f *Feed) setState(stream *stream, cause error) {
	if previous := f.state.Swap(&feedState{stream: stream, cause: cause, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Sync returns once every transaction that committed before the call, even
// asynchronously, has been delivered to the Consumer. The Consumer then has
// every commit between the start of its coverage and the returned position.
//
// It costs one round trip and one WAL flush on the primary, and waits for no
// standby. Without coverage it fails at once with [ErrNotStreaming]. Ending ctx
// does not disturb the feed.
func (f *Feed) Sync(ctx context.Context) (Position, error) {
	state := f.state.Load()
	if state.stream == nil {
		return Position{}, fmt.Errorf("%w: %w", ErrNotStreaming, state.cause)
	}
	timer := prometheus.NewTimer(f.metrics.syncDuration)
	defer timer.ObserveDuration()
	return state.stream.syncMarker(ctx)
}

// WaitForCoverage returns the start of the current coverage, and waits for one
// if there is none. A branch point can be sealed only if it is at or after it.
func (f *Feed) WaitForCoverage(ctx context.Context) (Position, error) {
	for {
		state := f.state.Load()
		if state.stream != nil {
			return state.stream.start, nil
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return Position{}, fmt.Errorf("%w: %w: %w", ctx.Err(), ErrNotStreaming, state.cause)
		}
	}
}

// IsStreaming reports whether the feed has coverage now.
func (f *Feed) IsStreaming() bool { return f.state.Load().stream != nil }
