package generatedmigrations

import (
	"flag"
	"fmt"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

var (
	firstSeed       = flag.Uint64("migrations.seed", 1, "the seed of the first case; each further case has the next one")
	caseCount       = flag.Uint64("migrations.cases", 20, "the number of cases")
	workerCount     = flag.Int("migrations.workers", min(2, runtime.NumCPU()), "the number of clusters")
	maxFailureCount = flag.Uint64("migrations.failures", 10, "the number of failed cases after which no further one starts")
	onlyDisturbance = flag.String("migrations.disturbance", "", "if not empty, the seeds with another disturbance are skipped, and still count as cases")
	executablePath  = flag.String("migrations.executable", "", "a pgland that was built with -tags failpoints; by default the test builds one")
)

const (
	outcomeLanded      = "landed"
	outcomeResubmitted = "landed after a resubmission"
	outcomeStopped     = "stopped"
	outcomeRejected    = "rejected"
	outcomeHarmful     = "rejected for a harmful gap"
	outcomeInvalid     = "invalid in psql"
	outcomeFailed      = "failed"

	// minRatedCaseCount is the number of cases from which half must land.
	minRatedCaseCount = 16
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func selectLandedOutcome(submissionCount int) string {
	if submissionCount > 1 {
		return outcomeResubmitted
	}
	return outcomeLanded
}

// connectUncached returns a session without prepared statements, whose result types the migrations would change.
func connectUncached(t *testing.T, databaseURL string) *pgx.Conn {
	t.Helper()
	config, err := pgx.ParseConfig(databaseURL)
	require.NoError(t, err)
	config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	return connection
}

func newRunner(t *testing.T) *runner {
	t.Helper()
	options := devcluster.DefaultOptions(*executablePath)
	options.Settings = postgres.Settings{"shared_buffers": "128MB", "max_wal_size": "512MB", "dynamic_shared_memory_type": "mmap"}
	if *executablePath == "" {
		options.Executable = devclustertest.BuildExecutable(t)
	}
	options.ServerCount = 1
	// The test compares results, and asserts no limit of time.
	options.ServerTOML = "scheduler.fence_timeout = '250ms'"
	options.Environment = map[string][]string{string(devcluster.KindServer): {"PGLAND_FAILPOINTS=long_fence=on"}}
	cluster := devclustertest.Up(t, options)
	api, err := cluster.NewClient()
	require.NoError(t, err)
	t.Cleanup(api.Close)
	created := &runner{api: api, logf: t.Logf, administrator: connectUncached(t, cluster.GetDatabaseURL()), customer: connectUncached(t, cluster.GetAppURL())}
	pgtest.Execute(t, created.administrator, "CREATE DATABASE reference TEMPLATE template0 OWNER "+devcluster.AppRole)
	referenceURL, err := url.Parse(cluster.GetAppURL())
	require.NoError(t, err)
	referenceURL.Path = "/reference"
	newDatabase := func(databaseURL string) *database {
		return &database{url: databaseURL, binaries: cluster.GetBinaries(), connection: connectUncached(t, databaseURL)}
	}
	created.subject = newDatabase(cluster.GetAppURL())
	created.reference = newDatabase(referenceURL.String())
	return created
}

func TestGeneratedMigrationsEqualPsql(t *testing.T) {
	var startedCount, writeCount, failureCount atomic.Uint64
	var mutex sync.Mutex
	outcomeCounts := map[string]uint64{}
	var group sync.WaitGroup
	for worker := range *workerCount {
		// Unlike t.Parallel, this is not limited by -parallel.
		group.Go(func() {
			t.Run(fmt.Sprint("worker ", worker), func(t *testing.T) {
				current := newRunner(t)
				for number := startedCount.Add(1); number <= *caseCount && failureCount.Load() < *maxFailureCount; number = startedCount.Add(1) {
					seed := *firstSeed + number - 1
					generated := generateCase(seed)
					if *onlyDisturbance != "" && generated.disturbance != disturbance(*onlyDisturbance) {
						continue
					}
					outcome, count, err := current.runCase(t.Context(), generated)
					t.Logf("seed %d (%s): %s, %d writes", seed, generated.disturbance, outcome, count)
					if err != nil {
						t.Errorf("seed %d (%s) %s\n%s\n%v", seed, generated.disturbance, generated.otherDDL, generated.formatFile(), err)
						outcome = outcomeFailed
						failureCount.Add(1)
					}
					writeCount.Add(uint64(count))
					mutex.Lock()
					outcomeCounts[outcome]++
					mutex.Unlock()
					if current.customer.IsClosed() || current.subject.connection.IsClosed() || current.administrator.IsClosed() {
						t.Fatal("a connection of this worker is closed")
					}
				}
			})
		})
	}
	group.Wait()
	t.Logf("%d writes, and these outcomes: %v", writeCount.Load(), outcomeCounts)
	if *caseCount >= minRatedCaseCount && *onlyDisturbance == "" && !t.Failed() {
		require.GreaterOrEqual(t, outcomeCounts[outcomeLanded]+outcomeCounts[outcomeResubmitted], *caseCount/2, "too few cases have landed")
	}
}
