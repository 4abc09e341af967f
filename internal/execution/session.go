package execution

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// closeTimeout bounds the goodbye to a server that may not be answering.
const closeTimeout = time.Second

// startupSettings override the defaults of the database. No timer may raise an
// error inside the proposal's code, which could catch it; the timers that are
// used end the session.
var startupSettings = map[string]string{
	"client_encoding":                     "UTF8",
	"client_min_messages":                 "error",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"extra_float_digits":                  "1",
	"idle_in_transaction_session_timeout": "30s",
	"idle_session_timeout":                "0",
	"jit":                                 "off",
	"lock_timeout":                        "0",
	"standard_conforming_strings":         "on",
	"statement_timeout":                   "0",
	"synchronous_commit":                  "off",
	"transaction_timeout":                 "0",
}

// applyRoleSettings gives the session the settings that affect the meaning of
// SQL and that a login as the proposal's role would have. SET ROLE does not.
const applyRoleSettings = `
	SELECT pg_catalog.set_config(name, value, false)
	FROM (SELECT split_part(setting, '=', 1) AS name, substr(setting, strpos(setting, '=') + 1) AS value
	      FROM pg_catalog.pg_db_role_setting, unnest(setconfig) setting
	      WHERE setrole = (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = current_user)
	        AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
	      ORDER BY setdatabase) settings
	WHERE lower(name) IN ('search_path', 'timezone', 'datestyle', 'intervalstyle')
	   OR (name LIKE '%.%' AND name NOT LIKE 'pgland.%' AND name NOT IN (SELECT s.name FROM pg_catalog.pg_settings s));
	SET DateStyle = ISO`

// Session is a runner's connection. It is not safe for concurrent use.
type Session struct {
	connection *pgx.Conn
	role       string
}

// Connect opens a session with config, whose user is the runner of role.
func Connect(ctx context.Context, config *pgx.ConnConfig, role, applicationName string) (*Session, error) {
	config = config.Copy()
	// Unnamed statements cost no extra round trip, and a proposal cannot replace them.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	maps.Copy(config.RuntimeParams, startupSettings)
	config.RuntimeParams["role"] = role
	config.RuntimeParams["application_name"] = applicationName
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("log in as %s: %w", config.User, err)
	}
	session := &Session{connection: connection, role: role}
	if _, err := connection.Exec(ctx, applyRoleSettings); err != nil {
		session.Close()
		return nil, fmt.Errorf("apply the settings of role %s: %w", role, err)
	}
	return session, nil
}

// GetConnection returns the underlying connection.
func (s *Session) GetConnection() *pgx.Conn { return s.connection }

// Rollback ends the open transaction, if any. It closes the session if it fails.
func (s *Session) Rollback(ctx context.Context) {
	if s.connection.IsClosed() || s.connection.PgConn().TxStatus() == 'I' {
		return
	}
	if _, err := s.connection.Exec(ctx, `ROLLBACK`); err != nil {
		s.Close()
	}
}

// Reset removes the state that a proposal can leave in a session, except the
// names of custom settings, and keeps the caches. After an error the session must be closed.
func (s *Session) Reset(ctx context.Context) error {
	s.Rollback(ctx)
	seed := strconv.FormatFloat(rand.Float64(), 'f', -1, 64)
	_, err := s.connection.Exec(ctx, `RESET ROLE; RESET ALL; CLOSE ALL; DEALLOCATE ALL; UNLISTEN *; DISCARD TEMP; DISCARD SEQUENCES;
		SELECT pg_catalog.pg_advisory_unlock_all(), pg_catalog.setseed(`+seed+`); `+applyRoleSettings)
	return err
}

// Close ends the session, which rolls back an open transaction.
func (s *Session) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = s.connection.Close(ctx) // The socket is closed even if this fails.
}

// isEscaped reports whether pgland.escape_text may have changed one of values.
func (s *Session) isEscaped(values ...*string) bool {
	return s.connection.PgConn().ParameterStatus("server_encoding") != "UTF8" &&
		slices.ContainsFunc(values, func(value *string) bool { return value != nil && strings.Contains(*value, "<0x") })
}
