// Package pgtest gives tests real PostgreSQL servers.
//
//	func TestMain(m *testing.M) { pgtest.Main(m) }
//
//	func TestQuery(t *testing.T) {
//		t.Parallel()
//		connection := pgtest.NewDatabase(t).Connect(t)
//		...
//	}
//
// [NewDatabase] creates a database on a server that all tests of the binary
// share. Roles and replication slot names are therefore shared too: use
// [NewName] for them. [NewCluster] starts servers for one test alone.
//
// Servers and their files are removed even if the test binary is killed.
package pgtest

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
)

// operationTimeout bounds each step of setup and cleanup on a busy machine.
const operationTimeout = 2 * time.Minute

var defaultSettings = postgres.Settings{
	"wal_level":                   "logical",
	"max_connections":             "500",
	"max_replication_slots":       "100",
	"max_wal_senders":             "100",
	"max_prepared_transactions":   "20",
	"shared_buffers":              "128MB",
	"fsync":                       "off",
	"wal_init_zero":               "off",
	"wal_keep_size":               "128MB",
	"max_slot_wal_keep_size":      "2GB",
	"wal_retrieve_retry_interval": "100ms",
	"log_line_prefix":             "%m [%p] %d %a ",
	// Keeps shared memory in the data directory, so a killed server leaves none in /dev/shm.
	"dynamic_shared_memory_type": "mmap",
}

var getSharedServer = sync.OnceValues(func() (*postgres.Instance, error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	instance, err := newInstance()
	if err != nil {
		return nil, err
	}
	return instance, startPrimary(ctx, instance, nil)
})

// Main runs the tests, removes the servers and exits. Call it from TestMain.
func Main(m *testing.M) {
	exitCode := m.Run()
	Shutdown()
	os.Exit(exitCode)
}

// NewName returns a unique SQL identifier that starts with prefix and needs no quotes.
func NewName(prefix string) string {
	return prefix + "_" + strings.ToLower(rand.Text()[:10])
}

// Database is one database and the superuser's access to it.
type Database struct {
	Name string
	// URL connects as the superuser, with its password.
	URL string
	// Instance is the server. Do not stop the shared one.
	Instance *postgres.Instance
}

// NewDatabase creates an empty database on the shared server. It is dropped,
// with its replication slots, when the test ends.
func NewDatabase(t testing.TB) *Database {
	t.Helper()
	return createDatabase(t, "")
}

// NewEncodedDatabase is NewDatabase with another server encoding.
func NewEncodedDatabase(t testing.TB, encoding string) *Database {
	t.Helper()
	return createDatabase(t, " ENCODING '"+encoding+"' LOCALE_PROVIDER libc LOCALE 'C'")
}

func createDatabase(t testing.TB, options string) *Database {
	t.Helper()
	instance, err := getSharedServer()
	require.NoError(t, err)
	name := NewName("test")
	require.NoError(t, execute(instance, "CREATE DATABASE "+name+" TEMPLATE template0"+options))
	t.Cleanup(func() {
		// A slot that a leaked connection holds active prevents the drop. The
		// database then goes with the server.
		if err := execute(instance, "DROP DATABASE IF EXISTS "+name+" WITH (FORCE)"); err != nil {
			t.Logf("database %s was not dropped: %v", name, err)
		}
	})
	return &Database{Name: name, URL: instance.GetURL(name), Instance: instance}
}

// GetRoleURL returns the URL with which role connects to the database.
func (d *Database) GetRoleURL(role, password string) string {
	return postgres.FormatURL(role, password, d.Name, d.Instance.GetAddress())
}

// Connect opens a superuser connection that is closed when the test ends.
func (d *Database) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	return Connect(t, d.URL)
}

// Exec runs one or more statements as the superuser.
func (d *Database) Exec(t testing.TB, sql string) {
	t.Helper()
	require.NoError(t, executeAt(d.URL, sql))
}

// Connect opens a connection to url that is closed when the test ends.
func Connect(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

// NewPool opens a pool of connections to url that is closed when the test ends.
func NewPool(t testing.TB, url string) *pgxpool.Pool {
	t.Helper()
	pool, err := pgxpool.New(context.Background(), url)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func execute(instance *postgres.Instance, sql string) error {
	return executeAt(instance.GetURL("postgres"), sql)
}

func executeAt(url, sql string) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, sql); err != nil {
		return fmt.Errorf("execute %.200q: %w", sql, err)
	}
	return nil
}

var findBinaries = sync.OnceValues(postgres.FindBinaries)

func newInstance() (*postgres.Instance, error) {
	binaries, err := findBinaries()
	if err != nil {
		return nil, err
	}
	directory, err := createDirectory()
	if err != nil {
		return nil, err
	}
	port, err := postgres.ReservePort()
	if err != nil {
		return nil, err
	}
	return &postgres.Instance{
		Binaries:      binaries,
		DataDirectory: filepath.Join(directory, "data"),
		LogPath:       filepath.Join(directory, "postgres.log"),
		Port:          port,
	}, nil
}

func startPrimary(ctx context.Context, instance *postgres.Instance, overrides postgres.Settings) error {
	if err := instance.Init(ctx); err != nil {
		return err
	}
	settings := maps.Clone(defaultSettings)
	maps.Copy(settings, overrides)
	if err := instance.Configure(settings); err != nil {
		return err
	}
	return instance.Start(ctx)
}
