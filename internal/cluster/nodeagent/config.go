package nodeagent

import (
	"errors"
	"log/slog"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/databaseurl"
)

// Config is the configuration file of `pgland node-agent`.
type Config struct {
	// DatabaseURL logs in to the PostgreSQL node on this machine as the role pgland.
	DatabaseURL string     `toml:"database_url"`
	LogLevel    slog.Level `toml:"log_level"`
}

// Validate reports the first invalid setting.
func (c Config) Validate() error {
	if c.DatabaseURL == "" {
		return errors.New(`database_url is required, for example "postgres://pgland@localhost/payments"`)
	}
	err := databaseurl.Validate(c.DatabaseURL)
	if err != nil {
		return err
	}
	parsed, err := pgconn.ParseConfig(c.DatabaseURL)
	if err != nil {
		return err
	}
	for _, fallback := range parsed.Fallbacks {
		if fallback.Host != parsed.Host || fallback.Port != parsed.Port {
			return errors.New("database_url lists several hosts, and must name only the node on this machine")
		}
	}
	return nil
}
