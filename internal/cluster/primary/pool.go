package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/control/encryption"
)

// primaryWaitTimeout is how long a statement waits for a primary to appear.
const primaryWaitTimeout = 2 * time.Second

var (
	// ErrNoPrimary means that no host is currently usable as the primary.
	// Nothing was sent, so a retry is safe.
	ErrNoPrimary = errors.New("no primary is available")
	// ErrPrimaryLost is the cause of a context from [Pool.WatchPrimary] whose
	// primary was replaced or stopped answering.
	ErrPrimaryLost = errors.New("the primary changed or stopped answering")
	// ErrPooler means that a host is a connection pooler, which shares sessions
	// and can drop their startup parameters.
	ErrPooler = errors.New("the host is a connection pooler such as PgBouncer: connect to the PostgreSQL nodes directly")
	// ErrClosed is returned after [Pool.Close].
	ErrClosed = errors.New("the connection pool is closed")
)

// Pool is a connection pool that follows the primary. It is safe for
// concurrent use.
//
// Its sessions ignore the defaults of the database and the role: they use READ
// COMMITTED, synchronous_commit=on, a search_path of pg_catalog and a
// statement_timeout of 30 s. A commit waits for the synchronous standbys until
// the caller's context ends.
type Pool struct {
	logger     *slog.Logger
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	history    *history // nil without WithHistory
	cipher     atomic.Pointer[encryption.Cipher]
	freshness  freshness
	senders    senderObservations
	// trustsStandbyNames is set by [WithTrustedStandbyNames].
	trustsStandbyNames bool
	// findRestoreCause is nil if the Pool may use a restored database.
	findRestoreCause restoreCauseFinder

	mutex   sync.Mutex
	hosts   []*host
	current *epoch // nil while there is no primary
	// highestTimeline is the highest timeline seen on any writable host.
	highestTimeline uint32
	// confirmedTimeline is the highest timeline on which Confirm has succeeded.
	confirmedTimeline uint32
	// probed is closed and replaced after every probe.
	probed   chan struct{}
	isClosed bool
}

// Connect starts following the cluster at url, a libpq connection string with
// one or more hosts. It returns when every host has been probed once. An error
// wraps [ErrNoPrimary] if a later call could succeed with the same url.
func Connect(ctx context.Context, url string, logger *slog.Logger, options ...Option) (*Pool, error) {
	hosts, err := parseHosts(url)
	if err != nil {
		return nil, err
	}
	probeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	pool := &Pool{logger: logger, cancel: cancel, hosts: hosts, probed: make(chan struct{})}
	pool.freshness.turn = semaphore.NewWeighted(1)
	for _, option := range options {
		option(pool)
	}
	if pool.history != nil {
		pool.goroutines.Go(func() { pool.saveHistory(probeCtx) })
		pool.goroutines.Go(func() { pool.confirmPeriodically(probeCtx) })
	}
	for _, host := range hosts {
		pool.goroutines.Go(func() { pool.runProbes(probeCtx, host) })
	}
	if err := pool.waitForFirstProbes(ctx); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

func (p *Pool) waitForFirstProbes(ctx context.Context) error {
	for {
		p.mutex.Lock()
		isComplete, probed := p.hasProbedAllHosts(), p.probed
		p.mutex.Unlock()
		if isComplete {
			break
		}
		select {
		case <-probed:
		case <-ctx.Done():
			return fmt.Errorf("connect to the primary: %w", context.Cause(ctx))
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return nil
	}
	for _, host := range p.hosts {
		if err := getPermanentError(host.err); err != nil {
			return fmt.Errorf("connect to %s: %w", host.address, err)
		}
	}
	return p.describeMissingPrimary()
}

// Close closes every connection, including those that are in use.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.endEpoch(ErrClosed)
	p.mutex.Unlock()
	p.cancel()
	p.goroutines.Wait()
}

// getEpoch returns the current epoch, or the reason why there is none, and a
// channel that is closed when the answer may have changed.
func (p *Pool) getEpoch() (*epoch, <-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed:
		return nil, nil, ErrClosed
	case p.current == nil:
		return nil, p.probed, p.describeMissingPrimary()
	}
	return p.current, nil, nil
}

func (p *Pool) waitForEpoch(ctx context.Context) (*epoch, error) {
	var timeout <-chan time.Time
	for {
		current, probed, err := p.getEpoch()
		if !errors.Is(err, ErrNoPrimary) {
			return current, cmp.Or(err, verifyPin(ctx, current))
		}
		if timeout == nil {
			timeout = time.After(primaryWaitTimeout)
		}
		select {
		case <-probed:
		case <-timeout:
			return nil, err
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// Node identifies a primary.
type Node struct {
	// Address is the host and port from the connection string.
	Address  string
	Timeline uint32
}

// GetNode returns the current primary, without waiting for one.
func (p *Pool) GetNode() (Node, error) {
	current, _, err := p.getEpoch()
	if err != nil {
		return Node{}, err
	}
	return Node{Address: current.host.address, Timeline: current.timeline}, nil
}

// WatchPrimary returns a child of ctx that is cancelled with the cause
// [ErrPrimaryLost] when the current primary is replaced, restarts or stops
// answering. It waits up to 2 s for a primary. Unless it returns an error, the
// caller must call the cancel function.
func (p *Pool) WatchPrimary(ctx context.Context) (context.Context, context.CancelFunc, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return nil, nil, err
	}
	child, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(current.ctx, func() { cancel(context.Cause(current.ctx)) })
	return child, func() { stop(); cancel(nil) }, nil
}

// GetConnConfig returns a copy of the connection settings for the current
// primary only. Of the session settings of a [Pool] it has only the search_path, so a session
// gets the other defaults of its role and database. The session's socket is closed
// when this primary is lost, and the copy cannot connect after that. Keep its
// DialFunc, OnNotice and AfterConnect.
func (p *Pool) GetConnConfig() (*pgx.ConnConfig, error) {
	current, _, err := p.getEpoch()
	if err != nil {
		return nil, err
	}
	return current.connConfig.Copy(), nil
}

// ListNodeConfigs returns a configuration for each host of the connection string,
// whatever its role, with the session settings of a [Pool].
func (p *Pool) ListNodeConfigs(applicationName string) []*pgx.ConnConfig {
	configs := make([]*pgx.ConnConfig, len(p.hosts))
	for index, host := range p.hosts {
		configs[index] = host.getSessionConfig(applicationName)
	}
	return configs
}

// OpenSession opens a connection outside the pool, with the session settings
// of a [Pool], for LISTEN or session-level locks. The caller closes it. Its
// socket is closed when this primary is lost.
func (p *Pool) OpenSession(ctx context.Context, applicationName string) (*pgx.Conn, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return nil, err
	}
	config := current.connConfig.Copy()
	maps.Copy(config.RuntimeParams, serviceSettings)
	config.RuntimeParams["application_name"] = applicationName
	return pgx.ConnectConfig(ctx, config)
}

// Acquire returns a connection to the current primary. The caller releases it.
func (p *Pool) Acquire(ctx context.Context) (*pgxpool.Conn, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return nil, err
	}
	return current.pool.Acquire(ctx)
}

// Begin starts a READ COMMITTED transaction on the current primary.
func (p *Pool) Begin(ctx context.Context) (pgx.Tx, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return nil, err
	}
	return current.pool.Begin(ctx)
}

// Exec is [pgxpool.Pool.Exec] on the current primary.
func (p *Pool) Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return pgconn.CommandTag{}, err
	}
	return current.pool.Exec(ctx, sql, arguments...)
}

// Query is [pgxpool.Pool.Query] on the current primary. As in pgx, the rows
// are never nil and repeat the error.
func (p *Pool) Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error) {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return failedRows{err}, err
	}
	return current.pool.Query(ctx, sql, arguments...)
}

// QueryRow is [pgxpool.Pool.QueryRow] on the current primary.
func (p *Pool) QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return failedRows{err}
	}
	return current.pool.QueryRow(ctx, sql, arguments...)
}

// SendBatch is [pgxpool.Pool.SendBatch] on the current primary.
func (p *Pool) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	current, err := p.waitForEpoch(ctx)
	if err != nil {
		return failedBatch{err}
	}
	return current.pool.SendBatch(ctx, batch)
}
