package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/tools/txtar"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	// reportOffset is half of the time that an application's report.sql takes.
	reportOffset        = 2500 * time.Millisecond
	backgroundInterval  = 10 * time.Second
	trafficSessionCount = 16
	backgroundTablesSQL = `CREATE TABLE IF NOT EXISTS corpus_migrated (id int PRIMARY KEY); CREATE TABLE IF NOT EXISTS corpus_slow_writes (id serial PRIMARY KEY)`
	backgroundDDLSQL    = `ALTER TABLE corpus_migrated ADD value int; ALTER TABLE corpus_migrated DROP value`
	backgroundWriteSQL  = `INSERT INTO corpus_slow_writes DEFAULT VALUES; SELECT pg_sleep(1)`
	maxTrafficDuration  = 24 * time.Hour
)

// Application is one directory of a corpus. docs/design/benchmarks.md describes its files.
type Application struct {
	Directory string
	// Proposals are in the order in which they run.
	Proposals []txtar.File
	// traffic holds pgbench scripts, each named NAME@WEIGHT.
	traffic   []txtar.File
	reportSQL string
}

// LoadApplication reads the application in directory, and the files that its proposals name in \copy.
func LoadApplication(directory string) (*Application, error) {
	proposals, proposalsError := txtar.ParseFile(filepath.Join(directory, "proposals.sql"))
	traffic, trafficError := txtar.ParseFile(filepath.Join(directory, "traffic.sql"))
	report, reportError := os.ReadFile(filepath.Join(directory, "report.sql"))
	if err := errors.Join(proposalsError, trafficError, reportError); err != nil {
		return nil, err
	}
	readDataFile := func(path, _ string) (string, error) {
		data, err := os.ReadFile(filepath.Join(directory, path))
		return string(data), err
	}
	for index, file := range proposals.Files {
		script, err := psql.Resolve(string(file.Data), psql.Options{ReadFile: readDataFile})
		if err != nil {
			return nil, fmt.Errorf("read proposal %s: %w", file.Name, err)
		}
		proposals.Files[index].Data = []byte(script.Text)
	}
	return &Application{Directory: directory, Proposals: proposals.Files, traffic: traffic.Files, reportSQL: string(report)}, nil
}

func (a *Application) createSchema(ctx context.Context, binaries postgres.Binaries, adminURL string) error {
	command := exec.CommandContext(ctx, binaries.GetPath("psql"), "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--dbname="+adminURL,
		"--command="+backgroundTablesSQL, "--file="+filepath.Join(a.Directory, "schema.sql"), "--command=VACUUM ANALYZE")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run schema.sql: %w: %s", err, output)
	}
	return nil
}

// startReportsAndDDL runs overlapping reports on every running node, and DDL on an unrelated table. It returns the primary.
func startReportsAndDDL(ctx context.Context, group *errgroup.Group, target Target, reportSQL string) (nodes.Node, error) {
	nodeList, err := nodes.Split(target.AdminURL)
	if err != nil {
		return nodes.Node{}, err
	}
	primary, err := nodes.FindPrimary(ctx, nodeList)
	if err != nil {
		return primary, err
	}
	for _, node := range nodeList {
		if target.isNodeDown(node) {
			continue
		}
		for _, delay := range []time.Duration{0, reportOffset} {
			group.Go(func() error { return repeatStatement(ctx, node, reportSQL, delay, 0) })
		}
	}
	group.Go(func() error { return repeatStatement(ctx, primary, backgroundDDLSQL, 0, backgroundInterval) })
	return primary, nil
}

// isNodeDown reports whether node is a stopped node of a development cluster.
func (t Target) isNodeDown(node nodes.Node) bool {
	return t.Cluster != nil && slices.ContainsFunc(t.Cluster.Nodes, func(process *devcluster.Process) bool {
		return process.GetAddress() == node.Address && !process.IsRunning()
	})
}

// runTraffic runs the application's customers until ctx ends, beside overlapping
// reports on every node, slow write transactions, and DDL on an unrelated table.
func (a *Application) runTraffic(ctx context.Context, target Target, rate float64) (result workload.LoadResult, err error) {
	group, ctx := errgroup.WithContext(ctx)
	primary, err := startReportsAndDDL(ctx, group, target, a.reportSQL)
	if err != nil {
		return result, err
	}
	group.Go(func() error { return repeatStatement(ctx, primary, backgroundWriteSQL, 0, backgroundInterval) })
	group.Go(func() (err error) {
		result, err = a.runCustomers(ctx, target, rate)
		return err
	})
	err = group.Wait()
	return result, err
}

func (a *Application) runCustomers(ctx context.Context, target Target, rate float64) (workload.LoadResult, error) {
	options := workload.ScriptOptions{
		PgbenchPath: target.Cluster.GetBinaries().GetPath("pgbench"), DatabaseURL: target.AppURL,
		Rate: rate, ConnectionCount: trafficSessionCount, Duration: maxTrafficDuration,
	}
	for _, script := range a.traffic {
		name, _, _ := strings.Cut(script.Name, "@")
		if err := os.WriteFile(filepath.Join(target.Cluster.Directory, "script-"+name), script.Data, 0o600); err != nil {
			return workload.LoadResult{}, err
		}
		options.Scripts = append(options.Scripts, filepath.Join(target.Cluster.Directory, "script-"+script.Name))
	}
	return workload.RunScripts(ctx, options)
}

// repeatStatement executes sql on node after delay, and again after each interval.
// Without an interval it is a report, which uses the extended protocol as drivers do.
func repeatStatement(ctx context.Context, node nodes.Node, sql string, delay, interval time.Duration) error {
	for ; clock.Sleep(ctx, delay) == nil; delay = interval {
		err := node.WithApplicationName(workload.ApplicationName).WithConnection(ctx, func(connection *pgx.Conn) error {
			if interval == 0 {
				return connection.PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Read().Err
			}
			return connection.PgConn().Exec(ctx, sql).Close()
		})
		// Vacuum on the primary can cancel a report on a standby.
		if err != nil && ctx.Err() == nil && sqlstate.GetCode(err) != pgerrcode.SerializationFailure {
			return fmt.Errorf("execute %.60q on %s: %w", sql, node.Address, err)
		}
	}
	return nil
}
