package landing

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/execution"
)

const (
	// ApplicationName identifies landing sessions in pg_stat_activity.
	ApplicationName = "pgland_landing"
	// maxIdleSessions, over all roles, bounds the connections that wait for work.
	maxIdleSessions     = 8
	maxMeasurementCount = 2
	// connectInterval is about the CPU time of a new session's first attempt. Several
	// at once, as after a failover, would starve a fence and its watchdog.
	connectInterval  = 60 * time.Millisecond
	idlePollInterval = time.Millisecond
	resetTimeout     = 5 * time.Second
)

// guardedSession is a runner's session.
type guardedSession struct {
	*execution.Session
	role string
	// codeVersion is that of the login.
	codeVersion execution.CodeVersion
	// isWarm is true once the backend has compiled and planned the fence's own functions.
	isWarm bool
	// hasRunSteps is true once it has also loaded what every statement and trigger needs.
	hasRunSteps bool
	// loadedTables has the OIDs of the tables whose catalog entries it has loaded.
	loadedTables map[uint32]bool
}

// warmUp does nothing in an open transaction, whose now() it would change.
func (s *guardedSession) warmUp(ctx context.Context) error {
	if s.isWarm || s.GetConnection().PgConn().TxStatus() != 'I' {
		return nil
	}
	s.isWarm = true
	return s.WarmUp(ctx)
}

// addLoadedTables returns those of tableOIDs that were not yet loaded.
func (s *guardedSession) addLoadedTables(tableOIDs []uint32) (addedOIDs []uint32) {
	for _, oid := range tableOIDs {
		if !s.loadedTables[oid] {
			s.loadedTables[oid] = true
			addedOIDs = append(addedOIDs, oid)
		}
	}
	return addedOIDs
}

// sessionPool keeps sessions between landings.
type sessionPool struct {
	primary *primary.Pool
	resets  sync.WaitGroup

	mutex sync.Mutex
	// idle is ordered from the least to the most recently used.
	idle        []*guardedSession
	connectedAt time.Time
	// resetting lists the sessions that are about to become idle.
	resetting        []*guardedSession
	measurementSlots *semaphore.Weighted
}

// getMeasurementSlots returns a slot for each session that may read the age of rows at once.
func (p *sessionPool) getMeasurementSlots() *semaphore.Weighted {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.measurementSlots == nil {
		p.measurementSlots = semaphore.NewWeighted(maxMeasurementCount)
	}
	return p.measurementSlots
}

// takeIdle returns the most recently used session of role. Without one, it
// reports whether the caller may open a session now.
func (p *sessionPool) takeIdle(role string) (session *guardedSession, mayConnect bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, session := range slices.Backward(p.idle) {
		if session.role == role {
			p.idle = slices.Delete(p.idle, index, index+1)
			return session, false
		}
	}
	// A reset takes under a millisecond, and a new session tens of them.
	if slices.ContainsFunc(p.resetting, func(session *guardedSession) bool { return session.role == role }) {
		return nil, false
	}
	if mayConnect = time.Since(p.connectedAt) >= connectInterval; mayConnect {
		p.connectedAt = time.Now()
	}
	return nil, mayConnect
}

// acquire returns an idle session of role, or a new one.
func (p *sessionPool) acquire(ctx context.Context, role string) (*guardedSession, error) {
	for {
		session, mayConnect := p.takeIdle(role)
		switch {
		case mayConnect:
			return p.connect(ctx, role)
		case session != nil && (session.IsCurrent(ctx) || session.AcceptSchemaChanges(ctx, session.codeVersion)):
			return session, nil
		case session != nil:
			session.Close()
			continue
		}
		if err := clock.Sleep(ctx, idlePollInterval); err != nil {
			return nil, err
		}
	}
}

func (p *sessionPool) connect(ctx context.Context, role string) (*guardedSession, error) {
	config, err := p.primary.GetConnConfig()
	if err != nil {
		return nil, err
	}
	config.User = install.RunnerPrefix + role
	session, err := execution.Connect(ctx, config, role, ApplicationName)
	if err != nil {
		return nil, err
	}
	return &guardedSession{Session: session, role: role, codeVersion: session.ReadCodeVersion(ctx), loadedTables: map[uint32]bool{}}, nil
}

// release resets session in the background and keeps it if it still works.
func (p *sessionPool) release(session *guardedSession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resetting = append(p.resetting, session)
	p.resets.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
		defer cancel()
		err := session.Reset(ctx)
		p.mutex.Lock()
		p.resetting = slices.DeleteFunc(p.resetting, func(other *guardedSession) bool { return other == session })
		if err != nil {
			p.mutex.Unlock()
			session.Close()
			return
		}
		p.idle = append(p.idle, session)
		p.mutex.Unlock()
		p.evictSessions()
	})
}

// addSpare opens a warm session of role. acquire prefers the sessions that have landed a proposal.
func (p *sessionPool) addSpare(ctx context.Context, role string) error {
	session, err := p.connect(ctx, role)
	if err != nil {
		return err
	}
	err = session.warmUp(ctx)
	if err != nil {
		session.Close()
		return err
	}
	p.mutex.Lock()
	index := slices.IndexFunc(p.idle, func(other *guardedSession) bool { return other.role == role })
	if index < 0 {
		index = len(p.idle)
	}
	p.idle = slices.Insert(p.idle, index, session)
	p.mutex.Unlock()
	p.evictSessions()
	return nil
}

// hasSession reports whether a session of role is idle, or about to be.
func (p *sessionPool) hasSession(role string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(slices.Concat(p.idle, p.resetting), func(session *guardedSession) bool { return session.role == role })
}

// evictSessions closes the least recently used sessions beyond maxIdleSessions.
func (p *sessionPool) evictSessions() {
	p.mutex.Lock()
	evicted := slices.Clone(p.idle[:max(len(p.idle)-maxIdleSessions, 0)])
	p.idle = p.idle[len(evicted):]
	p.mutex.Unlock()
	for _, oldest := range evicted {
		oldest.Close()
	}
}

// close closes the idle sessions. No session may be in use.
func (p *sessionPool) close() {
	p.resets.Wait()
	for _, session := range p.idle {
		session.Close()
	}
	p.idle = nil
}
