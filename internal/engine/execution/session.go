package execution

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/model"
)

const (
	// closeTimeout bounds the goodbye to a server that may not be answering.
	closeTimeout = time.Second
	// maxLoginCount allows for one change of the role's settings between the two logins of Connect.
	maxLoginCount = 3
)

// ErrSessionNotReusable means that only a new session is free of a proposal's state.
var ErrSessionNotReusable = errors.New("the session has state that a reset does not remove")

// reservedSettings override those of the role and the database, and change no
// statement's result. No timer may raise an error inside the proposal's code,
// which could catch it; the timers that are used end the session.
var reservedSettings = map[string]string{
	"client_encoding":                     "UTF8",
	"client_min_messages":                 "error",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"idle_in_transaction_session_timeout": "30s",
	"idle_session_timeout":                "0",
	"jit":                                 "off",
	"lock_timeout":                        "0",
	"statement_timeout":                   "0",
	"synchronous_commit":                  "off",
	"transaction_timeout":                 "0",
}

// Session is a runner's connection, with the settings of a new session of the
// proposal's role. It is not safe for concurrent use.
type Session struct {
	connection *pgx.Conn
	valueLimit valueLimit
	// role is the session's current_user.
	role           string
	settingsDigest string
	// version is pgland.get_session_version() at the login.
	version string
	// hasSerializableDefault is pgland.has_serializable_default() at the login.
	hasSerializableDefault bool
	// isReadOnlyByTrigger and isSerializableByTrigger are the transaction defaults that an event trigger on login has set.
	isReadOnlyByTrigger     bool
	isSerializableByTrigger bool
	// hasLoginTrigger is true if the application's code ran at the login. A reset would remove its settings.
	hasLoginTrigger bool
	// loginTableOIDs lists the tables that this code wrote.
	loginTableOIDs []uint32

	// isUseKnown is true if Begin or Matches was called since the last Reset.
	isUseKnown    bool
	hasState      bool
	hasStalePlans bool
	// hasCompleteRehearsal is true from RecordRehearsal to ResetAfterRehearsal.
	hasCompleteRehearsal bool
	// dumps is empty unless the session has run opaque code, after which it is not reused.
	dumps dumpSummary
}

// Connect opens a session with config, whose user is the runner of role. Every
// session that runs a proposal's SQL as a runner comes from here.
//
// The role's settings must be startup parameters, and only a session can list
// them, so a role that has any needs a second login.
func Connect(ctx context.Context, config *pgx.ConnConfig, role, applicationName string) (*Session, error) {
	var settings map[string]string
	var loginTableOIDs []uint32
	for range maxLoginCount {
		session, err := logIn(ctx, config, role, applicationName, settings)
		if err != nil {
			return nil, fmt.Errorf("log in as %s: %w", config.User, err)
		}
		currentSettings, err := session.initialize(ctx, settings)
		if err == nil {
			err = session.verifyLoginTriggers(ctx)
		}
		loginTableOIDs = append(loginTableOIDs, session.loginTableOIDs...)
		session.loginTableOIDs = loginTableOIDs
		if err == nil && maps.Equal(currentSettings, settings) {
			return session, session.authorize(ctx)
		}
		session.Close()
		if err != nil {
			return nil, fmt.Errorf("apply the settings of role %s: %w", role, err)
		}
		settings = currentSettings
	}
	return nil, fmt.Errorf("the settings of role %s changed during each of %d logins", role, maxLoginCount)
}

func logIn(ctx context.Context, config *pgx.ConnConfig, role, applicationName string, settings map[string]string) (*Session, error) {
	config = config.Copy()
	// Unnamed statements cost no extra round trip, and a proposal cannot replace them.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	session := &Session{}
	limitMessages(&config.Config, &session.valueLimit)
	config.OnNotice = session.handleNotice
	// The parameters of the server's URL and environment, such as PGTZ, are not the role's.
	config.RuntimeParams = maps.Clone(reservedSettings)
	maps.Copy(config.RuntimeParams, settings)
	if settings["role"] != "none" {
		role = cmp.Or(settings["role"], role)
	}
	config.RuntimeParams["role"] = role
	config.RuntimeParams["application_name"] = applicationName
	connection, err := pgx.ConnectConfig(ctx, config)
	session.connection = connection
	session.role = role
	return session, err
}

// authorize makes the role the session_user. It closes the session if it fails.
func (s *Session) authorize(ctx context.Context) error {
	// Other logins of the runner wait for this transaction, so it is one message.
	_, err := s.connection.Exec(ctx, `INSERT INTO pgland.logins DEFAULT VALUES; RESET ROLE`)
	if err != nil {
		s.Close()
		return fmt.Errorf("set the session authorization: %w", translateError(err))
	}
	return nil
}

func (s *Session) verifySchemaUsage(row pgx.Row) error {
	var hasUsage bool
	err := row.Scan(&hasUsage)
	if err != nil || hasUsage {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Message: fmt.Sprintf("role %q lacks USAGE on the schema pgland", s.role), Hint: "Run `pgland init`, and submit it again.",
	}
}

// initialize returns the role's settings that can be startup parameters. The login had startupSettings.
func (s *Session) initialize(ctx context.Context, startupSettings map[string]string) (settings map[string]string, err error) {
	startupJSON, err := json.Marshal(startupSettings)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT current_user`).QueryRow(s.verifyLoginRole)
	batch.Queue(`SELECT pg_catalog.has_schema_privilege('pgland', 'USAGE')`).QueryRow(s.verifySchemaUsage)
	batch.Queue(`SELECT pg_catalog.current_setting('default_transaction_read_only')::pg_catalog.bool,
		pg_catalog.current_setting('default_transaction_isolation') OPERATOR(pg_catalog.=) 'serializable'`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.isReadOnlyByTrigger, &s.isSerializableByTrigger) })
	// A value of NULL restores the startup parameter.
	batch.Queue(`SELECT pg_catalog.set_config(name, NULL, false) FROM pg_catalog.unnest($1::pg_catalog.text[]) name WHERE `+install.HasLoginTriggerSQL,
		slices.Collect(maps.Keys(reservedSettings)))
	batch.Queue(`SELECT pgland.get_session_version(), pgland.has_serializable_default(), ` + install.HasLoginTriggerSQL).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.version, &s.hasSerializableDefault, &s.hasLoginTrigger) })
	batch.Queue(`SELECT pg_catalog.current_setting('pgland.login_tables', true)::pg_catalog.oid[]`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.loginTableOIDs) })
	batch.Queue(`SELECT pg_catalog.json_object_agg(name, value)
		FROM pgland.apply_login_settings(CASE WHEN `+install.HasLoginTriggerSQL+` THEN $1::pg_catalog.jsonb END)`, string(startupJSON)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&settings) })
	batch.Queue(`SELECT pg_catalog.set_config('pgland.settings_digest', pgland.compute_settings_digest(pg_catalog.current_setting('search_path')), false)`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.settingsDigest) })
	err = s.connection.SendBatch(ctx, batch).Close()
	return settings, err
}

// verifyLoginRole refuses a session in which an event trigger on login has set a role, which every RESET ROLE would remove.
func (s *Session) verifyLoginRole(row pgx.Row) error {
	var currentUser string
	err := row.Scan(&currentUser)
	if err != nil || currentUser == s.role {
		return err
	}
	return &model.Refusal{
		Reason:  model.ReasonUnsupported,
		Message: fmt.Sprintf("an event trigger on login changes the role from %s to %s, which a proposal's session cannot keep", s.role, currentUser),
		Hint:    "Use ALTER ROLE ... SET role instead.",
	}
}

// HasLoginTrigger reports whether an event trigger of the application ran during Connect.
func (s *Session) HasLoginTrigger() bool { return s.hasLoginTrigger }

// GetLoginTableOIDs returns the tables that the application's event triggers on login wrote during Connect.
func (s *Session) GetLoginTableOIDs() []uint32 { return s.loginTableOIDs }

// GetConnection returns the underlying connection.
func (s *Session) GetConnection() *pgx.Conn { return s.connection }

// IsCurrent reports whether a new or reset session works, and still equals one
// that Connect would return now.
func (s *Session) IsCurrent(ctx context.Context) bool {
	var version string
	err := s.connection.QueryRow(ctx, `SELECT pgland.get_session_version()`).Scan(&version)
	return err == nil && version == s.version
}

// recordUse notes that the session runs the SQL of a proposal with dependencies.
func (s *Session) recordUse(dependencies *Dependencies) {
	s.isUseKnown = true
	s.hasState = s.hasState || dependencies.leavesSessionState()
	s.hasStalePlans = s.hasStalePlans || dependencies == nil || dependencies.CallsImmutableFunction || dependencies.HasClockLiteral
}

// queuePlanDiscard removes the results of IMMUTABLE functions and of literals such as 'now'
// from the session's plans. It also removes the values of currval that a dry run has left.
func (s *Session) queuePlanDiscard(batch *pgx.Batch) {
	batch.Queue(`DISCARD SEQUENCES`)
	if s.hasStalePlans {
		batch.Queue(`DISCARD PLANS`)
	}
}

// Rollback ends the open transaction, if any. It closes the session if it fails.
func (s *Session) Rollback(ctx context.Context) {
	if s.connection.IsClosed() || s.connection.PgConn().TxStatus() == 'I' {
		return
	}
	_, err := s.connection.Exec(ctx, `ROLLBACK`)
	if err != nil {
		s.Close()
	}
}

// Reset prepares the session for another proposal, and keeps its caches. After an
// error, such as ErrSessionNotReusable, the session must be closed.
func (s *Session) Reset(ctx context.Context) error {
	s.Rollback(ctx)
	if s.hasState || s.hasLoginTrigger || !s.isUseKnown {
		return ErrSessionNotReusable
	}
	s.isUseKnown = false
	var hasLocalBuffers bool
	err := s.connection.QueryRow(ctx, `SELECT pgland.has_local_buffers()`).Scan(&hasLocalBuffers)
	if err != nil || hasLocalBuffers {
		return cmp.Or(err, ErrSessionNotReusable)
	}
	_, err = s.connection.Exec(ctx, fmt.Sprintf(`
		RESET ROLE; RESET ALL; CLOSE ALL; DEALLOCATE ALL; UNLISTEN *; DISCARD TEMP; DISCARD SEQUENCES;
		SELECT pg_catalog.pg_advisory_unlock_all(), pg_catalog.setseed(%.17f), pg_catalog.set_config('pgland.settings_digest', '%s', false);
		SELECT pgland.apply_login_settings()`, rand.Float64(), s.settingsDigest))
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
