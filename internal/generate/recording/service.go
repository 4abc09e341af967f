// Package recording provides recorded branches: branches to which any
// PostgreSQL client can connect, and whose record becomes a proposal file.
//
// The server that receives the request for a branch owns it. It holds the
// branch's lease and carries its connections, so the branch closes with that
// server. The record is on the primary, on a majority of the database nodes
// before each commit is acknowledged, so any server can turn it into a file,
// also after the branch has closed.
//
// The subpackage proxy speaks the protocol, record writes the file, and replay
// compares it with the session, whose written rows writelog summarizes.
package recording

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/generate/recording/proxy"
	"github.com/pgland/pgland/model"
)

const (
	heartbeatInterval = 2 * time.Second
	// heartbeatTimeout is the silence of its owner after which a branch is reported closed.
	heartbeatTimeout = 20 * time.Second
	deletionInterval = 10 * time.Minute
	// openTimeout is how long a new branch may wait for a branch host.
	openTimeout = 10 * time.Minute
)

var (
	errDropped       = errors.New("it was dropped, or its principal has no valid token left")
	errServerStopped = errors.New("its server stopped")
)

// Options are the arguments of [New].
type Options struct {
	Config     Config
	ServerName string
	Listener   *Listener
	Pool       *primary.Pool
	Fleet      *branch.Fleet
	Logger     *slog.Logger
}

// Owner is the principal on whose branches an operation acts.
type Owner struct{ Principal, Role string }

// Service manages recorded branches. It is safe for concurrent use.
type Service struct {
	options Options
	store   store
	proxy   *proxy.Server
	workers sync.WaitGroup

	mutex sync.Mutex
	// owned maps the ID of each branch of this server to the function that closes it.
	owned     map[string]context.CancelCauseFunc
	isStopped bool
}

// New returns a service. The caller must call Run.
func New(options Options) *Service {
	return &Service{
		options: options, store: store{options.Pool}, owned: map[string]context.CancelCauseFunc{},
		proxy: &proxy.Server{TLSConfig: options.Listener.tlsConfig, Logger: options.Logger},
	}
}

// Run serves clients until ctx ends, then closes this server's branches and returns nil.
func (s *Service) Run(ctx context.Context) error {
	s.workers.Go(func() { s.proxy.Serve(ctx, s.options.Listener) })
	heartbeats, deletions := time.Tick(heartbeatInterval), time.Tick(deletionInterval)
	for ctx.Err() == nil {
		var err error
		select {
		case <-ctx.Done():
		case <-heartbeats:
			err = s.sendHeartbeat(ctx)
		case <-deletions:
			err = s.store.deleteExpired(ctx, s.options.Config.Retention.Duration())
		}
		if err != nil {
			s.options.Logger.Debug("cannot maintain the recorded branches", "error", err)
		}
	}
	s.mutex.Lock()
	s.isStopped = true
	for _, closeBranch := range s.owned {
		closeBranch(errServerStopped)
	}
	s.mutex.Unlock()
	s.workers.Wait()
	return nil
}

func (s *Service) sendHeartbeat(ctx context.Context) error {
	s.mutex.Lock()
	owned := maps.Clone(s.owned)
	s.mutex.Unlock()
	if len(owned) == 0 {
		return nil
	}
	liveIDs, err := s.store.renew(ctx, slices.Collect(maps.Keys(owned)))
	for id, closeBranch := range owned {
		if err == nil && !slices.Contains(liveIDs, id) {
			closeBranch(errDropped)
		}
	}
	return err
}

// Create starts to open a branch that includes every commit so far, and does not
// wait for it. If owner has a branch with this name, Create returns that one.
func (s *Service) Create(ctx context.Context, owner Owner, name string) (*model.RecordedBranch, error) {
	id, limits := rand.Text(), s.options.Config
	minLSN, err := s.store.insert(ctx, id, owner, name, s.options.ServerName, limits)
	// The row can be committed although the wait for the standbys failed.
	if minLSN != 0 {
		s.startBranch(id, owner, minLSN)
	}
	if err != nil {
		return nil, err
	}
	created, err := s.Get(ctx, owner, name)
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("%w: max_branches_per_principal is %d, and max_branches is %d", ErrTooManyBranches, limits.MaxBranchesPerPrincipal, limits.MaxBranches)
	}
	return created, err
}

func (s *Service) startBranch(id string, owner Owner, minLSN pglogrepl.LSN) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return // The missing heartbeat closes the branch.
	}
	lifetime, closeBranch := context.WithCancelCause(context.Background())
	s.owned[id] = closeBranch
	s.workers.Go(func() {
		closeBranch(s.serveBranch(lifetime, id, owner, minLSN))
		cause := context.Cause(lifetime)
		s.options.Logger.Info("closed a recorded branch", "principal", owner.Principal, "cause", cause)
		ctx, cancel := context.WithTimeout(context.Background(), heartbeatInterval)
		defer cancel()
		_ = s.store.setState(ctx, id, model.RecordedBranch{State: model.BranchClosed, Detail: cause.Error()}, nil) // The missing heartbeat closes it too.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.owned, id)
	})
}

// serveBranch opens a branch, and returns the reason why it has ended.
func (s *Service) serveBranch(ctx context.Context, id string, owner Owner, minLSN pglogrepl.LSN) error {
	openContext, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	opened, err := s.options.Fleet.Open(openContext, branch.Request{
		Principal: owner.Principal, LoginRole: owner.Role, MinLSN: minLSN, LogsWrites: true, HasBaseline: true,
		OnWait: func(status string) {
			_ = s.store.setState(openContext, id, model.RecordedBranch{State: model.BranchOpening, Detail: status}, nil) // It is only progress.
		},
	})
	if err != nil {
		return err
	}
	defer opened.Close(ctx)
	ctx, closeRecorder := context.WithCancelCause(ctx)
	defer func() { closeRecorder(err) }()
	config := opened.ConnConfig
	recorder, err := proxy.NewRecorder(ctx, config, s.options.Config.MaxRecordBytes, branchStore{store: s.store, id: id})
	if err != nil {
		return err
	}
	password, err := s.store.derivePassword(ctx, id)
	if err != nil {
		return err
	}
	sslMode := "disable"
	if s.options.Listener.tlsConfig != nil {
		sslMode = "verify-full"
	}
	s.proxy.Register(password, recorder)
	location := url.URL{
		Scheme: "postgresql", User: url.User(owner.Role), Host: s.options.Listener.address,
		Path: "/" + config.Database, RawQuery: "sslmode=" + sslMode,
	}
	err = retry(ctx, func(ctx context.Context) error {
		return s.store.setState(ctx, id, model.RecordedBranch{State: model.BranchOpen, URL: location.String(), BranchPoint: &opened.Point}, new(opened.GetHandle()))
	})
	for err == nil {
		select {
		case <-recorder.Done():
			err = recorder.Err()
		case <-time.After(heartbeatInterval):
			if err = opened.Err(ctx); recorder.GetIdleTime() > s.options.Config.IdleTimeout.Duration() {
				err = fmt.Errorf("it had no connection for idle_timeout (%s)", s.options.Config.IdleTimeout)
			}
		}
	}
	return err
}

// Get returns one branch of owner, with its connection string.
func (s *Service) Get(ctx context.Context, owner Owner, name string) (*model.RecordedBranch, error) {
	branches, err := s.store.list(ctx, owner, name)
	if err == nil && len(branches) == 0 {
		err = ErrNotFound
	}
	if err != nil {
		return nil, err
	}
	return &branches[0], nil
}

// List returns owner's branches without their connection strings, newest first.
func (s *Service) List(ctx context.Context, owner Owner) ([]model.RecordedBranch, error) {
	branches, err := s.store.list(ctx, owner, "")
	for index := range branches {
		branches[index].URL = ""
	}
	return branches, err
}

// Drop deletes a branch and its record, and reports whether it existed. Another
// server's branch closes at that server's next heartbeat or commit.
func (s *Service) Drop(ctx context.Context, owner Owner, name string) (existed bool, err error) {
	id, err := s.store.delete(ctx, owner, name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if closeBranch := s.owned[id]; closeBranch != nil {
		closeBranch(errDropped)
	}
	return id != "", err
}
