// Package branch opens branches on the fleet of branch hosts.
//
// A branch is a private, writable copy of the database as of one WAL position,
// alone on its PostgreSQL server. [Fleet.Open] chooses a host from the registry
// on the primary, and waits while none can serve. The returned [Branch] renews
// its lease until it is closed, so a host drops the branches of a dead server.
//
// The subpackages implement the host: host is the process and its API, replica
// keeps a fresh copy of the database, wal receives and serves the primary's
// WAL, and storage clones directories.
package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/model"
)

const (
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// queryTimeout bounds each query of the primary, which may be unreachable.
	queryTimeout = 5 * time.Second
	// failurePenaltyDuration is how long other hosts are preferred to one that failed.
	failurePenaltyDuration = hostapi.HeartbeatTimeout
)

// Config is a server's configuration of the fleet.
type Config struct {
	// TLSCAFile verifies the certificates of branch hosts. If it is empty, the
	// system's roots do.
	TLSCAFile string `toml:"tls_ca_file"`
}

// DefaultConfig returns the default Config.
func DefaultConfig() Config { return Config{} }

// Validate reports an unusable TLSCAFile.
func (c Config) Validate() error {
	_, err := hostapi.NewClient(c.TLSCAFile)
	return err
}

// Request says which branch to open.
type Request struct {
	// Principal is the name against which hosts count their per-principal limit.
	Principal string
	// LoginRole is the only role that can log in to the branch.
	LoginRole string
	// MinLSN is a position of the primary. The branch includes every commit that ends at or before it.
	// If a failover has discarded it, the branch includes the new primary's
	// current position. With 0, the branch is at most 30 seconds old.
	MinLSN pglogrepl.LSN
	// RollsBack says that the caller will commit nothing and needs no setval. The
	// branch can then reuse the server of an earlier one that did the same, whose
	// only trace is that sequences have advanced. Hosts verify the rollbacks.
	RollsBack bool
	// LogsWrites makes the function pgland.drain_write_log return each written row. It excludes RollsBack.
	LogsWrites bool
	// HasBaseline adds a second server at the same branch point; see [Branch.GetBaselineConfig].
	HasBaseline bool
	// OnWait, if set, is called on the goroutine of Open whenever the reason
	// for waiting changes.
	OnWait func(status string)
}

// Fleet places branches on hosts. It is safe for concurrent use.
type Fleet struct {
	database hostapi.Database
	client   *hostapi.Client

	mutex sync.Mutex
	usage map[string]hostUsage
}

// hostUsage is what a Fleet knows about a host more recently than its heartbeat.
type hostUsage struct {
	branchCount int
	failedAt    time.Time
}

// NewFleet returns the fleet that is registered in database.
func NewFleet(database hostapi.Database, config Config) (*Fleet, error) {
	client, err := hostapi.NewClient(config.TLSCAFile)
	if err != nil {
		return nil, err
	}
	return &Fleet{database: database, client: client, usage: map[string]hostUsage{}}, nil
}

// Close closes idle connections to hosts. Open branches are unaffected.
func (f *Fleet) Close() { f.client.Close() }

// ListHosts returns the last heartbeat of every host, ordered by name.
func (f *Fleet) ListHosts(ctx context.Context) ([]model.BranchHost, error) {
	registrations, err := hostapi.ListRegistrations(ctx, f.database)
	hosts := make([]model.BranchHost, len(registrations))
	for index, registration := range registrations {
		hosts[index] = registration.BranchHost
	}
	return hosts, err
}

// ProbeHosts returns an error if hosts are ready, and none of them answers this server.
func (f *Fleet) ProbeHosts(ctx context.Context) error {
	queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	hosts, _ := hostapi.ListRegistrations(queryContext, f.database) // Without the database, no host is known to be ready.
	hosts = slices.DeleteFunc(hosts, func(host hostapi.Registration) bool { return host.State != model.BranchHostReady })
	probeContext, cancelProbes := context.WithCancel(ctx)
	defer cancelProbes()
	results := make(chan error, len(hosts))
	for _, host := range hosts {
		go func() { results <- f.checkHealth(probeContext, host) }()
	}
	var failure error
	for range hosts {
		if failure = <-results; failure == nil {
			break
		}
	}
	return failure
}

func (f *Fleet) checkHealth(ctx context.Context, host hostapi.Registration) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return f.client.Call(ctx, host, http.MethodGet, "/healthz", nil, nil)
}

// RequestError means that no host can serve a request, so a retry is pointless.
type RequestError struct{ Detail string }

func (e *RequestError) Error() string { return "open a branch: " + e.Detail }

// Open returns a new branch. It retries until ctx ends, unless the error is a
// *RequestError. The branch outlives ctx, and the caller must close it.
func (f *Fleet) Open(ctx context.Context, request Request) (*Branch, error) {
	var lastStatus string
	reportWait := func(status string) {
		if status != lastStatus && ctx.Err() == nil {
			lastStatus = status
			if request.OnWait != nil {
				request.OnWait(status)
			}
		}
	}
	backoff := clock.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}
	for retryCount := 0; ; retryCount++ {
		branch, err := f.tryHosts(ctx, request, reportWait)
		if _, isPermanent := errors.AsType[*RequestError](err); err == nil || isPermanent {
			return branch, err
		}
		reportWait("waiting for a branch host: " + err.Error())
		if clock.Sleep(ctx, backoff.GetDelay(retryCount)) != nil {
			return nil, fmt.Errorf("open a branch (%s): %w", cmp.Or(lastStatus, err.Error()), context.Cause(ctx))
		}
	}
}

// positionQuery returns a flushed position, which is at least $1 if the primary's WAL reaches that far. Hosts
// receive only flushed WAL, and an asynchronous commit can precede $1.
const positionQuery = `
	SELECT CASE WHEN $1::pg_lsn > pg_current_wal_flush_lsn() AND $1::pg_lsn <= pg_current_wal_insert_lsn()
	            THEN pg_logical_emit_message(false, 'pgland.flush', '', true) ELSE pg_current_wal_flush_lsn() END, ` + primary.TimelineSQL

// tryHosts asks each ready host once, in order of preference.
func (f *Fleet) tryHosts(ctx context.Context, request Request, reportWait func(string)) (*Branch, error) {
	queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	message := hostapi.OpenRequest{
		Principal: request.Principal, LoginRole: request.LoginRole,
		RollsBack: request.RollsBack, LogsWrites: request.LogsWrites, HasBaseline: request.HasBaseline,
	}
	err := f.database.QueryRow(queryContext, positionQuery, request.MinLSN).Scan(&message.MinLSN, &message.Timeline)
	if err != nil {
		return nil, fmt.Errorf("read the primary's position: %w", err)
	}
	message.MinLSN = min(message.MinLSN, request.MinLSN)
	hosts, err := hostapi.ListRegistrations(queryContext, f.database)
	if err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		return nil, errors.New("none is registered; start `pgland branch-host`")
	}

	var causes []string
	hosts = slices.DeleteFunc(hosts, func(host hostapi.Registration) bool {
		if host.State != model.BranchHostReady {
			causes = append(causes, strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", host.Name, host.State, host.Detail), ": "))
		}
		return host.State != model.BranchHostReady
	})
	for len(hosts) > 0 && ctx.Err() == nil {
		index := f.reserveHost(hosts)
		host := hosts[index]
		hosts = slices.Delete(hosts, index, index+1)
		response, err := f.openOnHost(ctx, host, message, reportWait)
		if err == nil {
			return f.newBranch(host, request.LoginRole, response)
		}
		f.releaseHost(host.Name, ctx.Err() == nil)
		if failure, ok := errors.AsType[*hostapi.Error](err); ok && failure.Status == http.StatusUnprocessableEntity {
			return nil, &RequestError{Detail: failure.Detail}
		}
		causes = append(causes, fmt.Sprintf("%s: %v", host.Name, err))
	}
	slices.Sort(causes)
	return nil, errors.New(strings.Join(causes, "; "))
}

// reserveHost counts a branch for the best of hosts, and returns its index.
func (f *Fleet) reserveHost(hosts []hostapi.Registration) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	getLoad := func(host hostapi.Registration) float64 {
		usage := f.usage[host.Name]
		// This fleet's own count has double weight, because it is never stale.
		load := float64(host.BranchCount+2*usage.branchCount) / float64(3*max(host.MaxBranchCount, 1))
		if time.Since(usage.failedAt) < failurePenaltyDuration {
			load++
		}
		return load
	}
	best := slices.MinFunc(hosts, func(a, b hostapi.Registration) int {
		return cmp.Or(cmp.Compare(getLoad(a), getLoad(b)), cmp.Compare(b.FreeBytes, a.FreeBytes))
	})
	usage := f.usage[best.Name]
	usage.branchCount++
	f.usage[best.Name] = usage
	return slices.IndexFunc(hosts, func(host hostapi.Registration) bool { return host.Name == best.Name })
}

func (f *Fleet) releaseHost(name string, hasFailed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	usage := f.usage[name]
	usage.branchCount--
	if hasFailed {
		usage.failedAt = time.Now()
	}
	f.usage[name] = usage
}

// openOnHost waits for as long as host answers its health check, because a
// plain copy of a large database has no useful timeout.
func (f *Fleet) openOnHost(ctx context.Context, host hostapi.Registration, message hostapi.OpenRequest, reportWait func(string)) (hostapi.OpenResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var response hostapi.OpenResponse
	result := make(chan error, 1)
	go func() { result <- f.client.Call(ctx, host, http.MethodPost, "/v1/branches", message, &response) }()
	for {
		select {
		case err := <-result:
			return response, err
		case <-time.After(hostapi.HeartbeatInterval):
		}
		reportWait("creating a branch on " + host.Name)
		if err := f.checkHealth(ctx, host); err != nil {
			cancel()
			if <-result == nil {
				return response, nil
			}
			return response, fmt.Errorf("health check failed: %w", err)
		}
	}
}
