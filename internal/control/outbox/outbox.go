package outbox

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	// defaultPollInterval bounds the delay of a retry that is due, and of an
	// effect whose confirmation woke no server.
	defaultPollInterval = 250 * time.Millisecond
	// defaultLeaseDuration is the time until the claims of a dead server expire.
	defaultLeaseDuration = 5 * time.Second
	// maxConcurrentSubmissions limits the pooled connections that emails can
	// occupy while they wait for standbys.
	maxConcurrentSubmissions = 4
)

// Outbox delivers effects and answers queries about them. It is safe for
// concurrent use, and any number of servers can run one on the same database.
type Outbox struct {
	pool            *primary.Pool
	logger          *slog.Logger
	metrics         *metrics
	process         *senderProcess
	dispatchers     []*dispatcher
	channels        map[string]Channel
	publicURL       string
	submissionSlots chan struct{}
	maxRetryDelay   time.Duration
	pollInterval    time.Duration
	leaseDuration   time.Duration
}

// New returns an Outbox that is not yet running. It fails if config is invalid.
// registerer may be nil.
func New(pool *primary.Pool, config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Outbox, error) {
	process, err := newSenderProcess(config.StateDirectory)
	if err != nil {
		return nil, err
	}
	outbox := &Outbox{
		pool: pool, logger: logger, process: process, metrics: newMetrics(registerer), channels: config.Channels, publicURL: config.PublicURL,
		submissionSlots: make(chan struct{}, maxConcurrentSubmissions),
		maxRetryDelay:   cmp.Or(config.MaxRetryDelay.Duration(), DefaultMaxRetryDelay),
		pollInterval:    defaultPollInterval,
		leaseDuration:   defaultLeaseDuration,
	}
	if failpoint.IsEnabled("defect_early_effect") {
		outbox.pollInterval = time.Millisecond // to see effects between commit and confirmation
	}
	destinations := map[string]Destination{}
	maps.Copy(destinations, config.Destinations)
	for name, channel := range config.Channels {
		destinations[channelPrefix+name] = channel.getDestination()
	}
	for name, destination := range destinations {
		destination = destination.applyDefaults()
		sender, err := newSender(destination)
		if err != nil {
			return nil, fmt.Errorf("destination %q: %w", name, err)
		}
		outbox.dispatchers = append(outbox.dispatchers, &dispatcher{
			outbox: outbox, name: name, destination: destination, sender: sender,
			wakeups: make(chan struct{}, 1), finished: make(chan result, destination.Concurrency), running: map[*claim]struct{}{},
		})
	}
	return outbox, nil
}

// Run delivers effects until ctx ends, through any database failure. It then
// waits for the running attempts, records their results and returns nil.
// Close the pool only afterwards.
func (o *Outbox) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	for _, dispatcher := range o.dispatchers {
		goroutines.Go(func() { dispatcher.dispatchEffects(ctx) })
	}
	goroutines.Go(func() { o.releasePeriodically(ctx) })
	goroutines.Go(func() { o.relayPeriodically(ctx) })
	o.reportBacklog(ctx)
	goroutines.Wait()
	return nil
}

// Wake makes the Outbox look for effects now instead of at its next poll. Call
// it after a verdict is marked as confirmed. It never blocks.
func (o *Outbox) Wake() {
	for _, dispatcher := range o.dispatchers {
		select {
		case dispatcher.wakeups <- struct{}{}:
		default:
		}
	}
}
