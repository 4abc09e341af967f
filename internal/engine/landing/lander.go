package landing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// Options has a Lander's dependencies.
type Options struct {
	Fences         *fence.Runner
	Pool           *primary.Pool
	Index          *seal.Index
	Clock          *TransactionClock
	ValidateEffect func(model.Effect) error
	// Load bounds the replication lag at each commit, and tells when pages need a dry run. It may be nil.
	Load   *primaryload.Monitor
	Arming ArmingPolicy
}

// Lander holds what the landings on one primary share. It is safe for
// concurrent use.
type Lander struct {
	Options
	sessions             sessionPool
	gate                 gateMonitor
	arming               gateArming
	retryPeriod          time.Duration
	waitingObserverCount atomic.Int32
	observers            sync.WaitGroup
	// skipsVerification is true only in tests, which have no branches.
	skipsVerification bool

	catalogMutex sync.Mutex
	// catalogs is by role, because the search path is.
	catalogs map[string]*catalog.Catalog
}

// NewLander returns a Lander for the current primary.
func NewLander(options Options) *Lander {
	return &Lander{
		Options: options, retryPeriod: defaultRetryPeriod, sessions: sessionPool{primary: options.Pool},
		catalogs: map[string]*catalog.Catalog{},
	}
}

// Close closes the Lander's sessions. The context of every landing must have ended.
func (l *Lander) Close() {
	l.observers.Wait()
	l.sessions.close()
}

// getCatalog returns the cached catalog of role, unless that is outdated or
// older than evidence.
func (l *Lander) getCatalog(ctx context.Context, role string, outdated *catalog.Catalog, evidence *rehearsal.Evidence) (*catalog.Catalog, error) {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	cached := l.catalogs[role]
	if cached != nil && cached != outdated && cached.SchemaVersion >= evidence.SchemaVersion && cached.SettingsDigest == evidence.Dependencies.SettingsDigest {
		return cached, nil
	}
	session, err := l.sessions.acquire(ctx, role)
	if err != nil {
		return nil, err
	}
	defer l.sessions.release(session)
	_, err = session.Matches(ctx, evidence.Dependencies) // The pool keeps only a session that made this call.
	if err != nil {
		return nil, err
	}
	loaded, err := catalog.Load(ctx, session.GetConnection())
	if err == nil {
		l.catalogs[role] = loaded
	}
	return loaded, err
}
