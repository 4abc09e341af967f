package branch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/model"
)

// ErrClosed is the result of [Branch.Err] after [Branch.Close].
var ErrClosed = errors.New("the branch is closed")

// Branch is an open branch.
type Branch struct {
	Point model.BranchPoint
	// Host is the name of the branch host.
	Host string
	// ConnConfig logs in as the request's LoginRole. Its DialFunc opens a tunnel
	// through the host, so it has no equivalent URL.
	ConnConfig *pgx.ConnConfig

	fleet        *Fleet
	registration hostapi.Registration
	path         string
	handle       Handle
	// isAttached is true if another server opened the branch, and will drop it.
	isAttached bool
	// lifetime ends when the branch is closed or lost, which closes its connections.
	lifetime  context.Context
	end       context.CancelCauseFunc
	renewer   sync.WaitGroup
	closeOnce sync.Once
}

func (f *Fleet) newBranch(host hostapi.Registration, loginRole string, response hostapi.OpenResponse) (*Branch, error) {
	branch := &Branch{Point: response.Point, Host: host.Name, fleet: f, registration: host, path: "/v1/branches/" + response.ID}
	branch.handle = Handle{Host: host.Name, LoginRole: loginRole, Response: response}
	config, err := branch.handle.NewConnConfig(func(ctx context.Context) (net.Conn, error) { return branch.dial(ctx, "") })
	if err != nil {
		f.releaseHost(host.Name, false)
		return nil, err
	}
	branch.ConnConfig = config
	branch.lifetime, branch.end = context.WithCancelCause(context.Background())
	branch.renewer.Go(func() { branch.renewLease(response.LeaseDuration) })
	return branch, nil
}

// GetBaselineConfig is ConnConfig for the second server of a branch that was opened with HasBaseline.
func (b *Branch) GetBaselineConfig() *pgx.ConnConfig {
	config := b.ConnConfig.Copy()
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return b.dial(ctx, "?baseline") }
	return config
}

// Handle lets another server use an open branch. It has the branch's password.
type Handle struct {
	Host      string               `json:"host"`
	LoginRole string               `json:"login_role"`
	Response  hostapi.OpenResponse `json:"response"`
}

// GetHandle returns the argument of [Fleet.Attach] for b.
func (b *Branch) GetHandle() Handle { return b.handle }

// Attach returns the branch of handle, which lasts until the server that opened it closes it.
// The caller must close the result too.
func (f *Fleet) Attach(ctx context.Context, handle Handle) (*Branch, error) {
	hosts, err := hostapi.ListRegistrations(ctx, f.database)
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(host hostapi.Registration) bool { return host.Name != handle.Host })
	if len(hosts) == 0 {
		return nil, fmt.Errorf("branch host %s is not registered", handle.Host)
	}
	attached, err := f.newBranch(hosts[f.reserveHost(hosts)], handle.LoginRole, handle.Response)
	if err == nil {
		attached.isAttached = true
	}
	return attached, err
}

// tunnel is a connection that is also closed when its branch ends.
type tunnel struct {
	net.Conn
	stopWatching func() bool
}

func (t tunnel) Close() error {
	t.stopWatching()
	return t.Conn.Close()
}

func (b *Branch) dial(ctx context.Context, query string) (net.Conn, error) {
	if err := context.Cause(b.lifetime); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hostapi.HeartbeatTimeout)
	defer cancel()
	connection, err := b.fleet.client.Dial(ctx, b.registration, b.path+"/connection"+query)
	if err != nil {
		return nil, err
	}
	return tunnel{connection, context.AfterFunc(b.lifetime, func() { _ = connection.Close() })}, nil
}

// renewLease runs until the branch ends. It ends the branch when the host has
// dropped it or stopped answering, so that no query waits for a dead host.
func (b *Branch) renewLease(leaseDuration time.Duration) {
	interval := min(leaseDuration/5, 2*time.Second)
	var silence time.Duration
	for {
		if clock.Sleep(b.lifetime, interval) != nil {
			return
		}
		sentAt := time.Now()
		err := b.sendRenewal(b.lifetime)
		// A pause of this process is no silence of the host.
		silence += interval + min(time.Since(sentAt), queryTimeout)
		if err == nil {
			silence = 0
		} else if silence > min(leaseDuration, hostapi.HeartbeatTimeout) {
			b.end(fmt.Errorf("branch host %s does not answer: %w", b.Host, err))
		}
	}
}

func (b *Branch) sendRenewal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	err := b.fleet.client.Call(ctx, b.registration, http.MethodPut, b.path+"/lease", nil, nil)
	b.endIfDropped(err)
	return err
}

// endIfDropped ends the branch if err is the host's report that it is gone.
func (b *Branch) endIfDropped(err error) {
	if failure, ok := errors.AsType[*hostapi.Error](err); ok {
		// A restarted host has a new token, and none of its earlier branches.
		if failure.Status == http.StatusGone || failure.Status == http.StatusUnauthorized {
			b.end(fmt.Errorf("branch host %s dropped the branch: %w", b.Host, err))
		}
	}
}

// Err returns why the branch is gone, such as an exceeded limit or a failover,
// or nil if the host does not report it gone. Call it after a connection to the
// branch has failed.
func (b *Branch) Err(ctx context.Context) error {
	if b.lifetime.Err() == nil {
		_ = b.sendRenewal(ctx) // It ends the lifetime if the branch is gone.
	}
	return context.Cause(b.lifetime)
}

// Close closes the branch's connections and drops it. After an error, the host
// drops the branch when its lease expires. Only the first call has an effect.
func (b *Branch) Close(ctx context.Context) (err error) {
	b.closeOnce.Do(func() {
		wasLost := b.lifetime.Err() != nil
		b.end(ErrClosed)
		b.renewer.Wait()
		defer b.fleet.releaseHost(b.Host, wasLost)
		if wasLost || b.isAttached {
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
		defer cancel()
		if err = b.fleet.client.Call(ctx, b.registration, http.MethodDelete, b.path, nil, nil); err != nil {
			err = fmt.Errorf("drop the branch on %s: %w", b.Host, err)
		}
	})
	return err
}
