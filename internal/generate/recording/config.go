package recording

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/httpserver"
)

// The defaults of [Config].
const (
	DefaultMaxBranches             = 100
	DefaultMaxBranchesPerPrincipal = 8
	DefaultIdleTimeout             = duration.Duration(2 * time.Hour)
	DefaultMaxRecordBytes          = 16 << 20
	DefaultRetention               = duration.Duration(7 * 24 * time.Hour)
)

// Config configures the recorded branches of a server. They listen on the host
// of the API, with its certificate, so the API's rule about plaintext covers them.
type Config struct {
	// Port is the port for PostgreSQL clients. 0 chooses a free one.
	Port int `toml:"port"`
	// AdvertiseHost is the host in connection strings. It defaults to that of the
	// API's address, or to the machine's name if that is a wildcard.
	AdvertiseHost string `toml:"advertise_host"`
	// MaxBranches and MaxBranchesPerPrincipal limit the branches that are not
	// closed, across all servers, so that branch hosts keep room for rehearsals.
	MaxBranches             int `toml:"max_branches"`
	MaxBranchesPerPrincipal int `toml:"max_branches_per_principal"`
	// IdleTimeout is how long a branch stays open without a connection.
	IdleTimeout duration.Duration `toml:"idle_timeout"`
	// MaxRecordBytes is the size of a record at which its branch rejects statements.
	MaxRecordBytes int64 `toml:"max_record_bytes"`
	// Retention is how long the record of a closed branch is kept.
	Retention duration.Duration `toml:"retention"`
}

// DefaultConfig returns the default Config.
func DefaultConfig() Config {
	return Config{
		MaxBranches: DefaultMaxBranches, MaxBranchesPerPrincipal: DefaultMaxBranchesPerPrincipal, IdleTimeout: DefaultIdleTimeout,
		MaxRecordBytes: DefaultMaxRecordBytes, Retention: DefaultRetention,
	}
}

// Validate reports the first invalid setting.
func (c Config) Validate() error {
	switch {
	case c.Port < 0 || c.Port > math.MaxUint16:
		return fmt.Errorf("port is %d, expected 0 to %d", c.Port, math.MaxUint16)
	case c.MaxBranches < 0 || c.MaxBranchesPerPrincipal < 0:
		return fmt.Errorf("max_branches is %d and max_branches_per_principal is %d, expected at least 0", c.MaxBranches, c.MaxBranchesPerPrincipal)
	case c.IdleTimeout <= 0:
		return fmt.Errorf("idle_timeout is %s, expected more than 0s", c.IdleTimeout)
	case c.MaxRecordBytes < 1:
		return fmt.Errorf("max_record_bytes is %d, expected at least 1", c.MaxRecordBytes)
	case c.Retention.Duration() < time.Minute:
		return fmt.Errorf("retention is %s, expected at least 1m", c.Retention)
	}
	return nil
}

// Listener is the open socket for PostgreSQL clients.
type Listener struct {
	net.Listener
	// address is the HOST:PORT of connection strings.
	address   string
	tlsConfig *tls.Config
}

// Listen opens the socket. api is the valid configuration of the API's listener.
func Listen(ctx context.Context, config Config, api httpserver.Config) (*Listener, error) {
	tlsConfig, err := api.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(api.Listen)
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(config.Port)))
	if err != nil {
		return nil, fmt.Errorf("listen for the clients of recorded branches: %w", err)
	}
	if config.AdvertiseHost != "" {
		host = config.AdvertiseHost
	} else if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _ = os.Hostname()
	}
	_, port, _ := net.SplitHostPort(socket.Addr().String())
	return &Listener{Listener: socket, address: net.JoinHostPort(host, port), tlsConfig: tlsConfig}, nil
}
