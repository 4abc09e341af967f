package changefeed_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	waitTimeout  = 60 * time.Second
	pollInterval = 10 * time.Millisecond
	itemsSchema  = `CREATE TABLE items (id int PRIMARY KEY, note text)`
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// recorder is a Consumer that keeps the changes of committed transactions as text.
type recorder struct {
	starts chan changefeed.Position
	gaps   chan error

	mutex        sync.Mutex
	openChanges  []string
	changes      []string
	transactions []changefeed.Transaction
}

func newRecorder() *recorder {
	return &recorder{starts: make(chan changefeed.Position, 100), gaps: make(chan error, 100)}
}

func (r *recorder) StartCoverage(start changefeed.Position) { r.starts <- start }
func (r *recorder) EndCoverage(cause error)                 { r.gaps <- cause }

func (r *recorder) BeginTransaction(changefeed.Transaction) { r.openChanges = nil }

func (r *recorder) ApplyChange(change *changefeed.Change) {
	r.openChanges = append(r.openChanges, formatChange(change))
}

func (r *recorder) CommitTransaction(transaction changefeed.Transaction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changes = append(r.changes, r.openChanges...)
	r.transactions = append(r.transactions, transaction)
}

func (r *recorder) takeChanges() ([]string, []changefeed.Transaction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changes, transactions := r.changes, r.transactions
	r.changes, r.transactions = nil, nil
	return changes, transactions
}

var operationNames = map[changefeed.Operation]string{
	changefeed.OperationInsert: "insert", changefeed.OperationUpdate: "update", changefeed.OperationDelete: "delete",
	changefeed.OperationTruncate: "truncate", changefeed.OperationKeyless: "keyless", changefeed.OperationSchemaChange: "schema",
}

// formatChange marks the columns of the replica identity with "*".
func formatChange(change *changefeed.Change) string {
	if change.IsDeleteOnly {
		return fmt.Sprintf("keyless delete %d", change.RelationOID)
	}
	if change.Relation == nil {
		return fmt.Sprintf("%s %d", operationNames[change.Operation], change.RelationOID)
	}
	text := operationNames[change.Operation] + " " + change.Relation.Name
	if change.Relation.HasFullIdentity {
		text += " full"
	}
	return text + formatTuple("old", change.Relation, change.Old) + formatTuple("new", change.Relation, change.New)
}

func formatTuple(label string, relation *changefeed.Relation, tuple changefeed.Tuple) string {
	if tuple == nil {
		return ""
	}
	fields := make([]string, len(tuple))
	for index, value := range tuple {
		name := relation.Columns[index].Name
		if relation.Columns[index].IsIdentity {
			name = "*" + name
		}
		fields[index] = name + "=" + map[changefeed.ValueKind]string{
			changefeed.ValueAbsent: "<absent>", changefeed.ValueNull: "<null>", changefeed.ValueUnchanged: "<unchanged>",
			changefeed.ValueText: fmt.Sprintf("%.30s", value.Text),
		}[value.Kind]
	}
	return fmt.Sprintf(" %s(%s)", label, strings.Join(fields, " "))
}

// fixture is a private cluster with a running feed. Slot creation waits for the
// transactions of all databases, so tests that hold one open cannot share a server.
type fixture struct {
	*recorder
	cluster *pgtest.Cluster
	feed    *changefeed.Feed
}

func installCluster(t testing.TB, standbyCount int, schema string, settings ...postgres.Settings) *pgtest.Cluster {
	t.Helper()
	cluster := pgtest.NewCluster(t, standbyCount, settings...)
	installtest.InstallInto(t, cluster.Primary.Database, schema)
	for _, standby := range cluster.Standbys {
		cluster.Primary.WaitForStandby(t, standby)
	}
	return cluster
}

func getServiceURL(cluster *pgtest.Cluster) string {
	return cluster.GetRoleURL(install.ServiceRole, installtest.Password)
}

func runFeed(t testing.TB, url string, consumer changefeed.Consumer, config changefeed.Config) *changefeed.Feed {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), url, logger)
	require.NoError(t, err)
	feed := changefeed.New(pool, consumer, config, logger, nil)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { assert.NoError(t, feed.Run(t.Context())) })
	t.Cleanup(func() { goroutines.Wait(); pool.Close() })
	return feed
}

func waitForCoverage(t testing.TB, feed *changefeed.Feed) changefeed.Position {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	start, err := feed.WaitForCoverage(ctx)
	require.NoError(t, err)
	return start
}

func startFixture(t *testing.T, cluster *pgtest.Cluster) *fixture {
	t.Helper()
	f := &fixture{recorder: newRecorder(), cluster: cluster}
	f.feed = runFeed(t, getServiceURL(cluster), f.recorder, changefeed.Config{BlockSizeBytes: 256 << 10})
	require.Equal(t, waitForCoverage(t, f.feed), pgtest.ReceiveValue(t, f.starts))
	return f
}

func (f *fixture) syncChanges(t *testing.T) []string {
	t.Helper()
	_, err := f.feed.Sync(t.Context())
	require.NoError(t, err)
	changes, _ := f.takeChanges()
	return changes
}
