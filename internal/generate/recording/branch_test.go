package recording_test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestProtocol(t *testing.T) {
	t.Parallel()
	f := newFixture(t)

	f.run("a cancel request interrupts the wait for the writer", func(t *testing.T, b *testBranch) {
		writer, waiter, observer := b.connect(), b.connect(), b.connect()
		execute(t, writer, `BEGIN; UPDATE accounts SET note = 'first' WHERE id = 1`)
		result := make(chan error)
		go func() {
			_, err := waiter.Exec(t.Context(), `UPDATE accounts SET note = 'cancelled' WHERE id = 2`)
			result <- err
		}()
		require.Eventually(t, func() bool {
			return queryInteger(t, observer, `SELECT count(*) FROM pg_locks WHERE NOT granted`) == 1
		}, waitTimeout, pollInterval)
		assert.EqualValues(t, 100, queryInteger(t, observer, `SELECT balance FROM accounts WHERE id = 1`), "readers do not wait")
		require.NoError(t, waiter.PgConn().CancelRequest(t.Context()))
		assert.Equal(t, "57014", sqlstate.GetCode(<-result))
		require.NoError(t, writer.Close(t.Context()))
		execute(t, waiter, `UPDATE accounts SET note = 'second' WHERE id = 3`)
		b.land()
		assert.Equal(t, "second", f.queryText(t, `SELECT string_agg(note, ' ') FROM accounts`))
	})

	f.run("a pipeline is one transaction", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		for _, divisor := range []int{0, 1} {
			batch := &pgx.Batch{}
			batch.Queue(`UPDATE accounts SET balance = balance + $1 WHERE id = 10`, 5)
			batch.Queue(`SELECT 1 / $1::integer`, divisor)
			batch.Queue(`UPDATE accounts SET balance = balance * $1 WHERE id = 10`, 2)
			assert.Equal(t, divisor == 0, connection.SendBatch(t.Context(), batch).Close() != nil)
		}
		_, err := connection.Exec(t.Context(), "SELECT 1; SELECT missing")
		failure, _ := errors.AsType[*pgconn.PgError](err)
		assert.EqualValues(t, 18, failure.Position)
		execute(t, connection, `VACUUM accounts`)
		execute(t, connection, `-- empty`)
		b.land()
		assert.Equal(t, "210", f.queryText(t, `SELECT balance FROM accounts WHERE id = 10`))
	})

	f.run("a result that is fetched in parts is recorded whole", func(t *testing.T, b *testBranch) {
		frontend := b.connect().PgConn().Frontend()
		for _, message := range []pgproto3.FrontendMessage{
			&pgproto3.Parse{Query: `SELECT id FROM accounts WHERE id IN (20, 21, 22)`}, &pgproto3.Bind{},
			&pgproto3.Execute{MaxRows: 1}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{},
		} {
			frontend.Send(message)
		}
		require.NoError(t, frontend.Flush())
		var types []byte
		for !bytes.HasSuffix(types, []byte("Z")) {
			message, err := frontend.Receive()
			require.NoError(t, err)
			encoded, err := message.Encode(nil)
			require.NoError(t, err)
			types = append(types, encoded[0])
		}
		assert.Equal(t, "12DsDsZ", string(types))
		b.runPsql(`UPDATE accounts SET note = 'x' WHERE id = 23`)
		b.requireStaleRead(`DELETE FROM accounts WHERE id = 22`, "it had the row (22)")
	})
}

func TestAccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE ROLE support NOLOGIN CONNECTION LIMIT 0; GRANT SELECT (id, note), UPDATE (note) ON accounts TO support;
		REVOKE CONNECT ON DATABASE `+f.Name+` FROM PUBLIC`)
	f.Install(t, "support")
	owner := f.api
	f.api = f.NewClient(t, client.Config{URL: f.url}, auth.TokenRequest{Principal: "sam", Kind: auth.KindAgent, Role: "support"})

	f.run("a client has the privileges of the principal's role", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		for _, sql := range []string{`SELECT balance FROM accounts`, `SET ROLE app`, `TABLE pgland.recorded_branches`, `RESET ROLE; TABLE orders`} {
			_, err := connection.Exec(t.Context(), sql)
			assert.Equal(t, "42501", sqlstate.GetCode(err), sql)
		}
		execute(t, connection, `UPDATE accounts SET note = $1 WHERE id = 1`, "called")
		b.land()
		assert.Equal(t, "false", f.queryText(t, `SELECT rolcanlogin FROM pg_roles WHERE rolname = 'support'`))
	})

	f.run("only its principal and its credentials reach a branch", func(t *testing.T, b *testBranch) {
		_, err := owner.GetDraft(t.Context(), b.Name, model.DraftOptions{})
		assert.Equal(t, model.ErrorNotFound, client.GetErrorCode(err))
		location, err := url.Parse(b.URL)
		require.NoError(t, err)
		password, _ := location.User.Password()
		for expected, user := range map[string]*url.Userinfo{"28P01": url.UserPassword("support", "wrong"), "28000": url.UserPassword("app", password)} {
			location.User = user
			_, err = pgx.Connect(t.Context(), location.String())
			assert.Equal(t, expected, sqlstate.GetCode(err))
		}
		list, err := f.api.ListBranches(t.Context())
		require.NoError(t, err)
		require.Len(t, list.Branches, 1)
		assert.Empty(t, list.Branches[0].URL)
		again, err := f.api.CreateBranch(t.Context(), b.Name, nil)
		require.NoError(t, err)
		assert.Equal(t, b.URL, again.URL)
		_, err = f.api.CreateBranch(t.Context(), "a/b c", nil)
		assert.Equal(t, model.ErrorInvalidRequest, client.GetErrorCode(err))

		connection := b.connect()
		f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'sam'`)
		require.Eventually(t, func() bool { return connection.Ping(t.Context()) != nil }, waitTimeout, pollInterval)
	})
}

func TestRecordOutlivesItsServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	b := f.createBranch(t)
	connection := b.connect()
	execute(t, connection, `UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	execute(t, connection, `BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 1`)
	f.stopServer()
	_, err := connection.Exec(t.Context(), `COMMIT`)
	assert.ErrorContains(t, err, "the branch is closed: its server stopped")

	f.url, _ = f.StartServer(t, nil)
	f.api = f.NewClient(t, client.Config{URL: f.url}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	_, err = f.api.CreateBranch(t.Context(), b.Name, nil)
	assert.ErrorContains(t, err, "is closed: its server stopped")
	b.land()
	assert.Equal(t, "101", f.queryText(t, `SELECT balance FROM accounts WHERE id = 1`))

	f.run("a commit that cannot be recorded is not acknowledged", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		f.Exec(t, `DELETE FROM pgland.recorded_branches`)
		tag, err := connection.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 1`)
		assert.ErrorContains(t, err, "the branch is closed")
		assert.Empty(t, tag.String())
	})

	f.run("a record with a gap is not proposed", func(t *testing.T, b *testBranch) {
		b.runPsql(`SELECT count(*) FROM items; DELETE FROM items;`)
		f.Exec(t, `DELETE FROM pgland.recorded_statements WHERE statement_number = 1`)
		_, err := f.api.GetDraft(t.Context(), b.Name, model.DraftOptions{})
		assert.ErrorContains(t, err, "it has 1 of 2 statements")
	})
}

func TestTLSAndLimits(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	source := httptest.NewTLSServer(http.NotFoundHandler())
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "server.crt"), filepath.Join(t.TempDir(), "server.key")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	serverURL, _ := f.StartServer(t, func(settings *config.Server) {
		settings.TLSCertFile, settings.TLSKeyFile = certificatePath, keyPath
		settings.Recording.MaxBranchesPerPrincipal, settings.Recording.MaxRecordBytes = 1, 1000
	})
	f.api = f.NewClient(t, client.Config{URL: serverURL, CAFile: certificatePath}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	b := f.createBranch(t)
	_, err = f.api.CreateBranch(t.Context(), "second", nil)
	assert.Equal(t, model.ErrorLimitExceeded, client.GetErrorCode(err))

	_, err = pgx.Connect(t.Context(), strings.Replace(b.URL, "sslmode=verify-full", "sslmode=disable", 1))
	assert.ErrorContains(t, err, "requires TLS")
	b.URL += "&sslrootcert=" + url.QueryEscape(certificatePath)
	assert.Contains(t, b.runPsql(`UPDATE accounts SET note = '`+strings.Repeat("x", 1000)+`' WHERE id = 1`), "UPDATE 1")
	_, err = pgtest.Connect(t, b.URL).Exec(t.Context(), `DELETE FROM accounts`)
	assert.ErrorContains(t, err, "max_record_bytes (1000)")
	b.land()
	assert.Equal(t, "200", f.queryText(t, `SELECT count(*) FROM accounts`))

	serverURL, _ = f.StartServer(t, func(settings *config.Server) { settings.Recording.IdleTimeout = 1 })
	f.api = f.NewClient(t, client.Config{URL: serverURL}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	_, _ = f.api.CreateBranch(t.Context(), "idle", nil) // It fails if the branch has already closed.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		idle, err := f.api.GetBranch(t.Context(), "idle")
		require.NoError(collect, err)
		assert.Contains(collect, idle.Detail, "idle_timeout")
	}, waitTimeout, pollInterval)
}
