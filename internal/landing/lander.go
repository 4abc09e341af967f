package landing

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/keylog"
	"github.com/pgland/pgland/internal/primary"
	"github.com/pgland/pgland/internal/seal"
	"github.com/pgland/pgland/model"
)

// Limits bounds what landings cost customers.
type Limits struct {
	// FenceTimeout bounds a fence: waiting for its locks and holding them.
	FenceTimeout time.Duration
	// FenceShare is the greatest share of time that fences may take.
	FenceShare float64
	// TransactionTimeout bounds a whole attempt.
	TransactionTimeout time.Duration
}

// GetStepBudget returns the time that fenced steps may take. The rest of the
// fence is for lock waits, a round trip and the commit.
func (l Limits) GetStepBudget() time.Duration { return l.FenceTimeout / 3 }

// Options has a Lander's dependencies.
type Options struct {
	Limits         Limits
	Pool           *primary.Pool
	Index          *seal.Index
	Keys           *keylog.Recorder
	ValidateEffect func(model.Effect) error
	// ObserveFence is called before every fence, and its result after it, committed or not.
	ObserveFence func() (finish func())
}

// Lander holds what the landings on one primary share. It is safe for
// concurrent use.
type Lander struct {
	Options
	sessions sessionPool
	fences   *fenceLimiter
	cache    cacheMonitor
	delay    delayMonitor
	queues   queueMonitor

	catalogMutex sync.Mutex
	// catalogs and schemas are by role, because the search path is.
	catalogs map[string]*catalog.Catalog
	schemas  map[string]*decompose.Schema
}

// NewLander returns a Lander for the current primary.
func NewLander(options Options) *Lander {
	lander := &Lander{
		Options: options, sessions: sessionPool{primary: options.Pool},
		catalogs: map[string]*catalog.Catalog{}, schemas: map[string]*decompose.Schema{},
	}
	lander.fences = newFenceLimiter(options.Limits.FenceShare, lander.waitForLockQueues)
	return lander
}

// getWatchdogLimits returns limits that equal the fence's own deadline, which acts
// first because the watchdog has to poll. Early steps may wait out a customer's
// transaction, because starting them again costs more. A customer waits less for
// them, because they rarely end in time, and stopping them takes two processes.
func (l *Lander) getWatchdogLimits(strategy model.Strategy, isDryRun bool) watchdogLimits {
	wait := applyDeadlineDefect(l.delay.shorten(l.Limits.FenceTimeout))
	limits := watchdogLimits{wait: wait, earlyWait: wait, lock: wait, transaction: l.Limits.TransactionTimeout, isDryRun: isDryRun}
	if strategy != model.StrategyDirect {
		limits.lock += 2 * time.Second
	}
	if strategy == model.StrategyOptimistic && !isDryRun {
		limits.earlyWait = wait * 2 / 3
	}
	return limits
}

// Close closes the Lander's sessions. No attempt may be running.
func (l *Lander) Close() { l.sessions.close() }

// getCatalog returns the cached catalog of role, unless that is outdated or
// older than minVersion.
func (l *Lander) getCatalog(ctx context.Context, connection *pgx.Conn, role string, outdated *catalog.Catalog, minVersion int64) (*catalog.Catalog, error) {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if cached := l.catalogs[role]; cached != nil && cached != outdated && cached.SchemaVersion >= minVersion {
		return cached, nil
	}
	loaded, err := catalog.Load(ctx, connection)
	if err == nil {
		l.catalogs[role] = loaded
	}
	return loaded, err
}

// getSchema returns the routines and triggers that belong to tables. If the
// schema has changed since, the transaction that uses them detects it.
func (l *Lander) getSchema(ctx context.Context, connection *pgx.Conn, role string, tables *catalog.Catalog) (*decompose.Schema, error) {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if cached := l.schemas[role]; cached != nil && cached.Catalog == tables {
		return cached, nil
	}
	loaded, err := decompose.LoadSchema(ctx, connection, tables)
	if err == nil {
		l.schemas[role] = loaded
	}
	return loaded, err
}
