package primary

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// applicationNamePrefix starts the application_name of every connection
	// that pgland opens.
	applicationNamePrefix = "pgland_"
	// defaultMaxConnections applies unless the URL sets pool_max_conns.
	defaultMaxConnections = 16
	// defaultConnectTimeout applies unless the URL sets connect_timeout.
	defaultConnectTimeout = 5 * time.Second
)

// SystemSearchPath is the search_path of every privileged session. With the database's, a
// role that can create a function or an operator could run it as the session's user.
const SystemSearchPath = "pg_catalog, pg_temp"

// serviceSettings are sent in the startup packet, where they take precedence
// over ALTER DATABASE, ALTER ROLE and postgresql.conf.
var serviceSettings = map[string]string{
	"array_nulls":                         "on",
	"client_encoding":                     "UTF8",
	"client_min_messages":                 "warning",
	"DateStyle":                           "ISO",
	"default_transaction_deferrable":      "off",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"idle_in_transaction_session_timeout": "5s",
	"idle_session_timeout":                "0",
	"IntervalStyle":                       "postgres",
	"jit":                                 "off",
	"lock_timeout":                        "10s",
	"quote_all_identifiers":               "off",
	"search_path":                         SystemSearchPath,
	"standard_conforming_strings":         "on",
	"statement_timeout":                   "30s",
	"synchronous_commit":                  "on",
	"TimeZone":                            "UTC",
	"transaction_timeout":                 "0",
	"transform_null_equals":               "off",
}

// ConnectNode opens a session with the settings of a [Pool] on the one host of url,
// whatever its role.
func ConnectNode(ctx context.Context, url, applicationName string) (*pgx.Conn, error) {
	hosts, err := parseHosts(url)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, hosts[0].getSessionConfig(applicationName))
}

func (h *host) getSessionConfig(applicationName string) *pgx.ConnConfig {
	config := h.config.ConnConfig.Copy()
	maps.Copy(config.RuntimeParams, serviceSettings)
	config.RuntimeParams["application_name"] = applicationName
	return config
}

// host is one entry of the connection string.
type host struct {
	address string
	// config connects to this host only.
	config *pgxpool.Config
	// probeRequests ends the wait for the next probe.
	probeRequests chan struct{}

	// The result of the last probe, guarded by Pool.mutex.
	isProbed bool
	state    hostState
	err      error
}

// parseHosts splits a multi-host connection string into one configuration per
// host. pgx represents both the other hosts and the TLS variants of one host
// (sslmode=prefer) as fallbacks; the variants stay with their host.
func parseHosts(url string) ([]*host, error) {
	base, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("parse the database URL: %w", err)
	}
	if !strings.Contains(url, "pool_max_conns") {
		base.MaxConns = defaultMaxConnections
	}
	connConfig := base.ConnConfig
	if connConfig.ConnectTimeout == 0 {
		connConfig.ConnectTimeout = defaultConnectTimeout
	}
	connConfig.ValidateConnect = nil // The probes replace target_session_attrs.
	connConfig.RuntimeParams["application_name"] = applicationNamePrefix + "server"
	installWarningRecorder(&connConfig.Config)

	var hosts []*host
	for _, target := range listTargets(connConfig) {
		address := formatAddress(target)
		if slices.ContainsFunc(hosts, func(known *host) bool { return known.address == address }) {
			continue
		}
		// pgx finds a client certificate by the address of a tls.Config, so the targets must be those of the copy.
		config := base.Copy()
		variants := slices.DeleteFunc(listTargets(config.ConnConfig), func(variant *pgconn.FallbackConfig) bool { return formatAddress(variant) != address })
		config.ConnConfig.Host, config.ConnConfig.Port = target.Host, target.Port
		config.ConnConfig.TLSConfig, config.ConnConfig.Fallbacks = variants[0].TLSConfig, variants[1:]
		hosts = append(hosts, &host{address: address, config: config, probeRequests: make(chan struct{}, 1)})
	}
	return hosts, nil
}

func listTargets(config *pgx.ConnConfig) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func formatAddress(target *pgconn.FallbackConfig) string {
	_, address := pgconn.NetworkAddress(target.Host, target.Port)
	return address
}
