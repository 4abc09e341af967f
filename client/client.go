// Package client is the Go client of the pgland HTTP API.
//
//	api, err := client.New(client.GetEnvironmentConfig())
//	...
//	proposal, err := api.Run(ctx, client.Submission{Source: source}, nil)
//	...
//	if proposal.State == model.StateRefused { ... }
//
// A refusal is a verdict, not an error: it is returned as a proposal in
// [model.StateRefused].
//
// Servers are interchangeable, so a [Client] is given all of them. It sends each
// request to the server that answered last, and moves to the next one when that
// server fails, reports that the database is unavailable, or stays silent. Every
// request is idempotent, and a submission keeps one idempotency key across its
// retries, so a retry never creates a second proposal.
//
// Every failed request returns an [*Error]. Its OutcomeUnknown field says whether
// the operation may nevertheless take effect.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/pgland/pgland/internal/base/cafile"
)

// Defaults for the zero values in [Config].
const (
	DefaultResponseTimeout = 1500 * time.Millisecond
	DefaultRetryTimeout    = 2 * time.Minute
	DefaultConnectTimeout  = 5 * time.Second
)

// maxIdleConnections is the number of connections kept open to each server. Each
// concurrent wait occupies one.
const maxIdleConnections = 256

// Config configures a [Client].
type Config struct {
	// URL is the base URL of a server, or several separated by commas.
	URL string
	// Token is the bearer token, from `pgland token create`.
	Token string
	// CAFile is a PEM file with the certificate authorities to trust instead of
	// the system's.
	CAFile string
	// ResponseTimeout is how long a server may stay silent before the request
	// moves to the next one. It doubles after each round in which a server timed
	// out, so a slow server is not mistaken for a stopped one forever.
	// Default: DefaultResponseTimeout.
	ResponseTimeout time.Duration
	// RetryTimeout is how long one request is retried. A wait consists of many
	// short requests, so this is the longest outage that it survives.
	// Default: DefaultRetryTimeout.
	RetryTimeout time.Duration
	// ConnectTimeout replaces RetryTimeout until the client has connected to any
	// server once, so that a wrong URL fails quickly. Default: RetryTimeout if
	// that is set, otherwise DefaultConnectTimeout.
	ConnectTimeout time.Duration
	// OnRetry, if set, is called with the cause of each failed attempt that is
	// going to be retried.
	OnRetry func(cause error)
}

// GetEnvironmentConfig reads PGLAND_URL, PGLAND_TOKEN and PGLAND_CA_FILE.
func GetEnvironmentConfig() Config {
	return Config{URL: os.Getenv("PGLAND_URL"), Token: os.Getenv("PGLAND_TOKEN"), CAFile: os.Getenv("PGLAND_CA_FILE")}
}

// Client calls the API of one pgland installation. It is safe for concurrent use.
type Client struct {
	config     Config
	servers    []*url.URL
	httpClient *http.Client
	// preferredIndex is the index in servers of the server to try first.
	preferredIndex atomic.Int64
	hasConnected   atomic.Bool
}

// New validates config and returns a client. It does not connect.
func New(config Config) (*Client, error) {
	servers, err := parseServerURLs(config.URL)
	if err != nil {
		return nil, err
	}
	config.Token = strings.TrimSpace(config.Token)
	if config.Token == "" {
		return nil, errors.New("no token: set PGLAND_TOKEN to a token from `pgland token create`")
	}
	if strings.ContainsFunc(config.Token, unicode.IsControl) {
		return nil, errors.New("the token contains a control character")
	}
	config.ResponseTimeout = cmp.Or(config.ResponseTimeout, DefaultResponseTimeout)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, config.RetryTimeout, DefaultConnectTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)

	tlsConfig, err := cafile.LoadTLSConfig("CA file", config.CAFile)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		TLSClientConfig:     tlsConfig,
		// A proxy that ignores the header Expect gets the body on a retry, once the response timeout has grown beyond this.
		ExpectContinueTimeout: 2 * time.Second,
	}
	httpClient := &http.Client{
		Transport: transport,
		// Following a redirect would turn a POST into a GET.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Client{config: config, servers: servers, httpClient: httpClient}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

func parseServerURLs(list string) ([]*url.URL, error) {
	var servers []*url.URL
	for _, text := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		server, err := url.Parse(text)
		if err != nil || (server.Scheme != "http" && server.Scheme != "https") || server.Host == "" {
			return nil, fmt.Errorf("server URL number %d is invalid: expected http://HOST:PORT or https://HOST:PORT", len(servers)+1)
		}
		servers = append(servers, server)
	}
	if len(servers) == 0 {
		return nil, errors.New("no server URL: set PGLAND_URL, for example with eval \"$(pgland dev env --dir DIRECTORY)\"")
	}
	return servers, nil
}
