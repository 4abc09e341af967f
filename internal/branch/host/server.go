package host

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/scram"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	// maxReuseWALBytes bounds the WAL, and so the dead rows, that a server's
	// earlier branches have left.
	maxReuseWALBytes = 16 << 20
	// sessionExitTimeout is how long a closed branch's sessions may take to exit.
	sessionExitTimeout  = 250 * time.Millisecond
	sessionPollInterval = time.Millisecond
)

// These statements run as a superuser. They write to the catalogs directly, so
// that they fire no event trigger and change no schema version.
const (
	disabledLibrary = "dblink and postgres_fdw are disabled on a branch"
	// isolationSQL removes the ways to other servers. A transaction that is only
	// prepared has not committed, and nobody would ever release its locks.
	isolationSQL = `
WITH foreign_tables AS (
  UPDATE pg_foreign_data_wrapper SET fdwhandler = 0 WHERE fdwhandler <> 0
), remote_functions AS (
  UPDATE pg_proc SET probin = '` + disabledLibrary + `'
  WHERE oid >= 16384 AND probin IN ('$libdir/dblink', '$libdir/postgres_fdw', 'dblink', 'postgres_fdw')
), credentials AS (
  UPDATE pg_user_mapping SET umoptions = NULL
)
SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database()`

	// loginSQL makes role $1 with verifier $2 the only login. If $3, it also
	// revokes setval, whose effect a rollback would leave to the next branch. A
	// proposal role needs CONNECT only here, since its runner logs in on the primary.
	loginSQL = `
WITH sequences AS (
  UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)]
  WHERE $3 AND proname = 'setval' AND oid < 16384
), logins AS (
  UPDATE pg_authid SET rolpassword = CASE WHEN rolname = $1 THEN $2 END, rolvaliduntil = NULL,
    -- The clients of a recorded branch log in as the proposal role itself.
    rolcanlogin = rolcanlogin OR (rolname = $1 AND rolname IN (SELECT role_name FROM pgland.roles)), rolconnlimit = -1
  WHERE rolname = $1 OR rolpassword IS NOT NULL
  RETURNING oid, rolname, rolcanlogin
)
SELECT CASE WHEN rolname IN (SELECT role_name FROM pgland.roles) AND NOT has_database_privilege(oid, current_database(), 'CONNECT')
            THEN format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), rolname) END,
       pg_current_xact_id()::text::bigint, pg_current_wal_insert_lsn()
FROM logins WHERE rolname = $1 AND rolcanlogin`

	// reuseSQL returns NULL while a session other than $3 exists. It then returns whether
	// every transaction after $1 has aborted, and the WAL has not passed $2. The one that
	// authorized a runner's session has rewritten that role's row, and changed nothing.
	reuseSQL = `
SELECT CASE WHEN pg_current_wal_insert_lsn() > $2::pg_lsn THEN false
            WHEN EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend' AND pid NOT IN (pg_backend_pid(), $3)) THEN NULL
            ELSE NOT EXISTS (SELECT FROM generate_series($1::bigint + 1, pg_current_xact_id()::text::bigint - 1) id
                             WHERE pg_xact_status(id::text::xid8) <> 'aborted' AND NOT EXISTS (
                               SELECT FROM pg_authid WHERE starts_with(rolname, 'pgland_run_') AND xmin = id::text::xid8::xid)) END`
)

// setupSettings override those of the database and of the superuser.
var setupSettings = map[string]string{
	"application_name":              "pgland_branch_setup",
	"client_encoding":               "UTF8",
	"default_transaction_read_only": "off",
	"event_triggers":                "off",
	"idle_session_timeout":          "0",
	"jit":                           "off",
	"role":                          "none",
	"search_path":                   "pg_catalog, pg_temp",
	"statement_timeout":             "1min",
	"track_counts":                  "off",
	"transaction_timeout":           "0",
}

// server is a promoted clone. It serves one branch at a time, and another
// afterwards if the first committed nothing. One goroutine uses it at a time.
type server struct {
	*replica.Clone
	// method says how the server was started, until its first branch is closed.
	method   string
	database string
	// initialBytes is the apparent size of the data directory at the promotion.
	initialBytes int64
	// admin is the host's own session. No superuser can log in after it.
	admin *pgx.Conn
	// loginTransactionID is the last transaction before the current branch's.
	loginTransactionID int64
	// maxReuseLSN is 0 until the first branch.
	maxReuseLSN wal.LSN
	// hasDemotedProcess prevents reuse, because an ordinary user cannot raise a priority again. Any goroutine may use it.
	hasDemotedProcess atomic.Bool

	// sessionMutex guards the remaining fields, because a branch can be dropped during its task.
	sessionMutex sync.Mutex
	idleSession  hostapi.IdleSession
	isDestroyed  bool
}

// startServer returns an isolated server to which nobody can log in.
func (h *host) startServer(ctx context.Context, reservation *replica.Reservation) (*server, error) {
	startedAt := time.Now()
	var prefetchers sync.WaitGroup
	defer prefetchers.Wait()
	clone, err := reservation.Start(func(dataDirectory string) { h.catalogs.startPrefetch(&prefetchers, dataDirectory) })
	if err != nil {
		return nil, err
	}
	promotedAt := time.Now()
	started := &server{Clone: clone, method: reservation.Method}
	initialBytes := make(chan int64, 1)
	go func() { initialBytes <- h.storage.GetSize(clone.DataDirectory) }()
	if started.database, err = h.getDatabaseName(); err == nil {
		err = started.isolate(ctx)
	}
	if err == nil {
		err = h.catalogs.updatePaths(ctx, started.admin)
	}
	if err == nil && clone.HasNetwork() && !h.config.AllowSharedNetwork {
		err = checkNetworkCode(ctx, started.admin)
	}
	if err != nil {
		started.destroy()
		return nil, fmt.Errorf("configure the branch: %w", err)
	}
	h.lowerPriority(clone.GetPID())
	started.initialBytes = <-initialBytes
	h.logger.Debug("started a server", "lsn", clone.Position.LSN, "method", reservation.Method, "start", promotedAt.Sub(startedAt), "setup", time.Since(promotedAt))
	return started, nil
}

func (s *server) isolate(ctx context.Context) error {
	config, err := hostapi.NewTunnelConfig("branch", s.Dial)
	if err != nil {
		return err
	}
	config.User, config.Database, config.RuntimeParams = s.Superuser, s.database, setupSettings
	if s.admin, err = pgx.ConnectConfig(ctx, config); err != nil {
		return err
	}
	if err := errors.Join(s.WriteFile("pg_hba.conf", "local all all scram-sha-256\n"), s.Reload()); err != nil {
		return err
	}
	rows, _ := s.admin.Query(ctx, isolationSQL)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, statement := range statements {
		_, rollbackErr := s.admin.Exec(ctx, statement)
		err = errors.Join(err, rollbackErr)
	}
	return err
}

func (s *server) hasExited() bool {
	select {
	case <-s.Exited():
		return true
	default:
		return false
	}
}

func (s *server) isUsed() bool { return s.maxReuseLSN != 0 }

// grantLogin makes the request's role with password the server's only login.
func (s *server) grantLogin(ctx context.Context, request hostapi.OpenRequest, password string) error {
	verifier, err := scram.BuildVerifier(password)
	if err != nil {
		return err
	}
	var grantSQL *string
	var insertLSN wal.LSN
	err = s.admin.QueryRow(ctx, loginSQL, request.LoginRole, verifier, request.RollsBack && !s.isUsed()).Scan(&grantSQL, &s.loginTransactionID, &insertLSN)
	if errors.Is(err, pgx.ErrNoRows) {
		return hostapi.NewError(http.StatusUnprocessableEntity, "role %q does not exist or cannot log in", request.LoginRole)
	}
	if err == nil && grantSQL != nil {
		_, err = s.admin.Exec(ctx, *grantSQL)
	}
	if !s.isUsed() {
		s.maxReuseLSN = insertLSN + maxReuseWALBytes
	}
	if !request.RollsBack {
		s.closeAdmin()
	}
	return err
}

// isReusable reports whether the server still has exactly the rows of its branch
// point. The caller has closed the tunnels of its last branch.
func (s *server) isReusable(ctx context.Context) bool {
	if s.hasDemotedProcess.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sessionExitTimeout)
	defer cancel()
	for {
		var isReusable *bool
		if err := s.admin.QueryRow(ctx, reuseSQL, s.loginTransactionID, s.maxReuseLSN, s.getIdleSessionPID()).Scan(&isReusable); err != nil {
			return false
		}
		if isReusable != nil {
			return *isReusable
		}
		time.Sleep(sessionPollInterval)
	}
}

func (s *server) closeAdmin() {
	if s.admin != nil {
		_ = s.admin.PgConn().Conn().Close() // The session is idle, or its server is about to end.
	}
}

func (s *server) destroy() {
	s.sessionMutex.Lock()
	s.isDestroyed = true
	closeIdleSession(s.idleSession)
	s.sessionMutex.Unlock()
	s.closeAdmin()
	s.Destroy()
}
