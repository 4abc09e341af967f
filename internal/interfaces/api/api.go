// Package api serves pgland's HTTP API and its OpenAPI document.
//
// The API keeps no state. Each request is authenticated on the primary and
// answered from it, so every server gives the same answers, and each operation is
// idempotent, so a client may repeat it on any server.
//
// An [API] exists before the database is reachable. Until [API.SetBackend] is
// called, and whenever there is no primary, it answers 503 without waiting.
//
// To add an operation, call addOperation. It requires a token, limits the time
// spent in the database, converts errors, and records logs and metrics. A handler
// passes every record that it returns through the principal's filter.
package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/version"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/generate/recording"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// The defaults of [Config].
const (
	DefaultMaxFileBytes                 = proposal.MaxFileBytes
	DefaultMaxOpenProposals             = 5000
	DefaultMaxOpenProposalsPerPrincipal = 1000
	DefaultDatabaseTimeout              = duration.Duration(5 * time.Second)
)

const (
	securitySchemeName = "bearer"
	// maxConcurrentWrites is well below the pool's default size. A write holds a
	// connection while it waits for the standbys, and if they are silent, reads
	// and the scheduler's heartbeats must still get one.
	maxConcurrentWrites = 6
)

// Config holds the limits of the API.
type Config struct {
	// MaxFileBytes is the size of the largest proposal file.
	MaxFileBytes int `toml:"max_file_bytes"`
	// MaxOpenProposals is the number of proposals without a verdict, across all
	// servers, at which submissions are rejected.
	MaxOpenProposals int `toml:"max_open_proposals"`
	// MaxOpenProposalsPerPrincipal is the same for the proposals of one principal.
	MaxOpenProposalsPerPrincipal int `toml:"max_open_proposals_per_principal"`
	// DatabaseTimeout is how long a request waits for a primary that is
	// reachable but slow, or for its standbys, before it is answered with 503.
	DatabaseTimeout duration.Duration `toml:"database_timeout"`
}

// DefaultConfig returns the default limits.
func DefaultConfig() Config {
	return Config{
		MaxFileBytes: DefaultMaxFileBytes, DatabaseTimeout: DefaultDatabaseTimeout,
		MaxOpenProposals: DefaultMaxOpenProposals, MaxOpenProposalsPerPrincipal: DefaultMaxOpenProposalsPerPrincipal,
	}
}

// Validate reports the first invalid setting.
func (c Config) Validate() error {
	switch {
	case c.MaxFileBytes < 1 || c.MaxFileBytes > proposal.MaxFileBytes:
		return fmt.Errorf("max_file_bytes is %d, expected 1 to %d", c.MaxFileBytes, proposal.MaxFileBytes)
	case c.MaxOpenProposals < 1:
		return fmt.Errorf("max_open_proposals is %d, expected at least 1", c.MaxOpenProposals)
	case c.MaxOpenProposalsPerPrincipal < 1:
		return fmt.Errorf("max_open_proposals_per_principal is %d, expected at least 1", c.MaxOpenProposalsPerPrincipal)
	case c.DatabaseTimeout <= 0 || c.DatabaseTimeout.Duration() > maxWait:
		return fmt.Errorf("database_timeout is %s, expected more than 0s and at most %s", c.DatabaseTimeout, maxWait)
	}
	return nil
}

// Options are the arguments of [New].
type Options struct {
	Config Config
	// Destinations are the effect destinations that a proposal may name.
	Destinations []string
	Logger       *slog.Logger
	// Registry receives the API's metrics, and is served at /metrics.
	Registry *prometheus.Registry
}

// Backend holds the services from which the API answers.
type Backend struct {
	Pool       *primary.Pool
	Store      *store.Store
	Outbox     *outbox.Outbox
	Fleet      *branch.Fleet
	Recordings *recording.Service
}

// API is the HTTP handler of a server.
type API struct {
	options Options
	mux     *http.ServeMux
	huma    huma.API
	metrics *metrics
	// writeSlots admits maxConcurrentWrites requests that change something.
	writeSlots *semaphore.Weighted
	// rowLogSlots admits maxRowLogReaders requests.
	rowLogSlots *semaphore.Weighted
	// availability holds either a backend or the reason why there is none.
	availability atomic.Pointer[availability]
	// draining ends when the server starts to shut down.
	draining      context.Context
	startDraining context.CancelFunc
}

type availability struct {
	backend *Backend
	cause   error
}

// New returns an API without a backend.
func New(options Options) *API {
	api := &API{options: options, mux: http.NewServeMux(), metrics: newMetrics(options.Registry), writeSlots: semaphore.NewWeighted(maxConcurrentWrites)}
	api.rowLogSlots = semaphore.NewWeighted(maxRowLogReaders)
	api.draining, api.startDraining = context.WithCancel(context.Background())
	api.SetUnavailable(errors.New("the server is starting"))

	config := huma.DefaultConfig("pgland", version.GetVersion())
	// huma's documentation page loads scripts from another host.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	// A misspelt parameter, such as lnad=true, must not be ignored.
	config.RejectUnknownQueryParameters = true
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}}
	api.huma = humago.New(api.mux, config)

	api.addProposalOperations()
	api.addReviewOperations()
	api.addRowOperations()
	api.addBranchOperations()
	api.addDeliveryOperations()
	api.addStatusOperation()
	api.mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	api.mux.HandleFunc("GET /readyz", api.serveReadiness)
	api.mux.Handle("GET /metrics", promhttp.HandlerFor(options.Registry, promhttp.HandlerOpts{}))
	api.mux.HandleFunc("/", serveUnknownOperation)
	return api
}

func serveUnknownOperation(writer http.ResponseWriter, request *http.Request) {
	problem := newProblem(model.ErrorInvalidRequest, "the API has no operation %s %.200q", request.Method, request.URL.Path)
	problem.Status = http.StatusNotFound
	writeProblem(writer, problem.setHint("/openapi.json lists the operations. PGLAND_URL ends with the port, not with /v1."))
}

// SetBackend makes the API answer from backend.
func (a *API) SetBackend(backend *Backend) { a.availability.Store(&availability{backend: backend}) }

// SetUnavailable makes the API answer 503 because of cause.
func (a *API) SetUnavailable(cause error) { a.availability.Store(&availability{cause: cause}) }

// StartDraining ends all long polls and rejects new requests with 503, which
// moves clients to another server.
func (a *API) StartDraining() { a.startDraining() }

func (a *API) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	a.mux.ServeHTTP(writer, request)
}

// CallDatabase calls use with the primary, under the time limit of a request. It
// is for handlers outside this package, which pass its error to [WriteError].
func (a *API) CallDatabase(ctx context.Context, use func(context.Context, catalog.Querier) error) error {
	backend, err := a.getBackend()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, a.options.Config.DatabaseTimeout.Duration())
	defer cancel()
	return use(ctx, backend.Pool)
}

// getBackend returns the backend if a request can succeed now.
func (a *API) getBackend() (*Backend, error) {
	if a.draining.Err() != nil {
		return nil, newShutdownProblem()
	}
	current := a.availability.Load()
	if current.backend == nil {
		problem := convertError(current.cause)
		if problem.Code != model.ErrorUnavailable {
			problem = newProblem(model.ErrorUnavailable, "the server cannot use the database: its log has the cause")
		}
		return nil, problem
	}
	if _, err := current.backend.Pool.GetNode(); err != nil {
		return nil, newProblem(model.ErrorUnavailable, "the database has no primary")
	}
	return current.backend, nil
}

func (a *API) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if _, err := a.getBackend(); err != nil {
		writeProblem(writer, convertError(err))
		return
	}
	fmt.Fprintln(writer, "ready")
}

func newShutdownProblem() *problemError {
	return newProblem(model.ErrorUnavailable, "the server is shutting down")
}
