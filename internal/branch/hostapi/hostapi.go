// Package hostapi is the protocol between branch hosts and their clients: the
// registry on the primary, the messages of the HTTP API, and a [Client].
//
// A branch's PostgreSQL server has no network port. A client reaches it by
// upgrading an HTTP request to the host, so one port, one token and one TLS
// certificate cover the API and every branch.
package hostapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/cafile"
	"github.com/pgland/pgland/model"
)

// UpgradeProtocol is the value of the Upgrade header of a tunnel.
const UpgradeProtocol = "postgresql"

// MaxDataAge is the greatest age of the data with which a request is served.
// It leaves time to start a server within 30 s.
const MaxDataAge = 25 * time.Second

const (
	dialTimeout      = 5 * time.Second
	maxResponseBytes = 1 << 20
)

// OpenRequest is the body of POST /v1/branches.
type OpenRequest struct {
	Principal string `json:"principal"`
	LoginRole string `json:"login_role"`
	// MinLSN is a position on Timeline that the branch must include.
	MinLSN   pglogrepl.LSN `json:"min_lsn"`
	Timeline uint32        `json:"timeline"`
	// RollsBack permits a server that other such branches have used.
	RollsBack bool `json:"rolls_back"`
	// LogsWrites installs pgland.drain_write_log.
	LogsWrites bool `json:"logs_writes,omitempty"`
	// HasBaseline starts a second server at the same branch point.
	HasBaseline bool `json:"has_baseline,omitempty"`
}

// OpenResponse describes a new branch.
type OpenResponse struct {
	ID       string            `json:"id"`
	Point    model.BranchPoint `json:"point"`
	Database string            `json:"database"`
	Password string            `json:"password"`
	// LeaseDuration is the time within which the client must renew the lease.
	LeaseDuration time.Duration `json:"lease_duration_ns"`
	// TaskBuildID is empty if the host has no [TaskRunner].
	TaskBuildID string `json:"task_build_id,omitempty"`
}

// Error is an error response. Status 503 means that the host is busy or not
// ready, 410 that the branch is gone, and 422 that no host can serve the request.
type Error struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

func (e *Error) Error() string { return e.Detail }

// NewError returns an *Error with a formatted Detail.
func NewError(status int, format string, arguments ...any) error {
	return &Error{Status: status, Detail: fmt.Sprintf(format, arguments...)}
}

// Client calls the API of any host.
type Client struct{ transport *http.Transport }

// NewClient returns a client that trusts the certificates in caFile, or the
// system's if caFile is empty.
func NewClient(caFile string) (*Client, error) {
	tlsConfig, err := cafile.LoadTLSConfig("tls_ca_file", caFile)
	if err != nil {
		return nil, err
	}
	// Setting TLSClientConfig turns off HTTP/2, which has no Upgrade.
	return &Client{transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     30 * time.Second,
		MaxIdleConnsPerHost: 16,
	}}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Call sends body as JSON and decodes the response into result. Both may be nil.
func (c *Client) Call(ctx context.Context, host Registration, method, path string, body, result any) error {
	content, err := json.Marshal(body)
	if err != nil {
		return err
	}
	if body == nil {
		content = nil
	}
	request, err := newRequest(ctx, host, method, path, content)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return decodeError(response)
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(result)
}

// Dial opens a tunnel that carries the PostgreSQL protocol.
func (c *Client) Dial(ctx context.Context, host Registration, path string) (net.Conn, error) {
	// The client speaks first in the PostgreSQL protocol, so the transport has
	// buffered nothing beyond the response, and its socket can be used directly.
	var connection net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn },
	})
	request, err := newRequest(ctx, host, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", UpgradeProtocol)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		defer response.Body.Close()
		return nil, decodeError(response)
	}
	return connection, nil
}

// DialFunc opens a socket to a PostgreSQL server.
type DialFunc func(context.Context) (net.Conn, error)

// NewTunnelConfig returns the settings of a PostgreSQL connection whose socket
// comes from dial. hostName appears only in error messages.
func NewTunnelConfig(hostName string, dial DialFunc) (*pgx.ConnConfig, error) {
	// These values override the PG* environment variables, which are for the primary.
	config, err := pgx.ParseConfig("host=tunnel port=5432 user=pgland password=unset sslmode=disable sslnegotiation=postgres " +
		"channel_binding=disable target_session_attrs=any connect_timeout=0")
	if err != nil {
		return nil, err
	}
	config.Host, config.RuntimeParams = hostName, map[string]string{}
	config.LookupFunc = func(_ context.Context, name string) ([]string, error) { return []string{name}, nil }
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) }
	return config, nil
}

func newRequest(ctx context.Context, host Registration, method, path string, content []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(host.URL, "/")+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+host.Token)
	return request, nil
}

func decodeError(response *http.Response) error {
	failure := &Error{Detail: "unexpected response " + response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(failure) // The default Detail remains.
	failure.Status = response.StatusCode
	return failure
}
