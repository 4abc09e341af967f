package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
)

const overheadRoundCount = 3

// OverheadReport compares the primary's CPU time under the same load in two
// databases of one cluster, of which only one has pgland installed. The two run
// alternately. The primary must be on this machine.
type OverheadReport struct {
	Plain     []CPUFigures `json:"plain"`
	Installed []CPUFigures `json:"installed"`
	// Ratio is the median, over the rounds, of the installed database's Database
	// plus Sessions to the plain one's Database.
	Ratio float64 `json:"ratio"`
}

// CPUFigures splits the CPU time of the primary's processes, in microseconds for
// each acknowledged row write.
type CPUFigures struct {
	// Rate is the achieved rate in row writes per second.
	Rate float64 `json:"rate"`
	// Database covers the customers' backends and the background processes.
	Database float64 `json:"database_us"`
	// Decoding covers pgland's logical replication sessions.
	Decoding float64 `json:"decoding_us"`
	// Sessions covers pgland's other sessions, including the branch hosts' streams.
	Sessions float64 `json:"pgland_sessions_us"`
}

func (r *runner) measureOverhead(ctx context.Context) (_ *OverheadReport, err error) {
	admin, err := workload.Connect(ctx, r.target.AdminURL)
	if err != nil {
		return nil, err
	}
	defer admin.Close(ctx)
	appConfig, err := pgx.ParseConfig(r.target.AppURL)
	if err != nil {
		return nil, err
	}
	plainName := "bench_plain_" + r.runID
	if _, err := admin.Exec(ctx, "CREATE DATABASE "+plainName+" TEMPLATE template0 OWNER "+pgx.Identifier{appConfig.User}.Sanitize()); err != nil {
		return nil, fmt.Errorf("create the database without pgland: %w", err)
	}
	defer func() {
		_, dropError := queryText(context.WithoutCancel(ctx), r.target.AdminURL, "DROP DATABASE "+plainName+" WITH (FORCE)")
		err = errors.Join(err, dropError)
	}()
	plainURL := replaceDatabase(r.target.AppURL, plainName)
	if _, err := r.createDataset(ctx, plainURL); err != nil {
		return nil, err
	}

	report := &OverheadReport{}
	var ratios []float64
	for round := range overheadRoundCount {
		r.Logger.InfoContext(ctx, "measuring CPU time", "round", round+1, "rate", r.scenario.Rate)
		plain, err := r.measureCPU(ctx, admin, plainURL)
		if err != nil {
			return nil, err
		}
		installed, err := r.measureCPU(ctx, admin, r.target.AppURL)
		if err != nil {
			return nil, err
		}
		report.Plain, report.Installed = append(report.Plain, plain), append(report.Installed, installed)
		ratios = append(ratios, (installed.Database+installed.Sessions)/plain.Database)
	}
	slices.Sort(ratios)
	report.Ratio = ratios[len(ratios)/2]
	return report, nil
}

// replaceDatabase appends a dbname parameter, which overrides any earlier name in
// either form of connection string.
func replaceDatabase(databaseURL, name string) string {
	switch {
	case !strings.HasPrefix(databaseURL, "postgres://") && !strings.HasPrefix(databaseURL, "postgresql://"):
		return databaseURL + " dbname=" + name
	case strings.Contains(databaseURL, "?"):
		return databaseURL + "&dbname=" + name
	}
	return databaseURL + "?dbname=" + name
}

func (r *runner) measureCPU(ctx context.Context, admin *pgx.Conn, databaseURL string) (CPUFigures, error) {
	options := r.getLoadOptions()
	options.DatabaseURL = databaseURL
	load, err := workload.StartLoad(ctx, options)
	if err != nil {
		return CPUFigures{}, err
	}
	defer load.Stop()
	_ = clock.Sleep(ctx, r.scenario.getWarmupDuration())

	before, err := readCPUTimes(ctx, admin)
	if err != nil {
		return CPUFigures{}, err
	}
	load.TakeResult()
	_ = clock.Sleep(ctx, r.scenario.QuietDuration)
	after, err := readCPUTimes(ctx, admin)
	if err != nil {
		return CPUFigures{}, err
	}
	result := load.TakeResult()

	var total, decoding, sessions float64
	for pid, process := range after {
		seconds := process.seconds - before[pid].seconds
		total += seconds
		if process.isDecoding {
			decoding += seconds
		} else if process.isPgland {
			sessions += seconds
		}
	}
	// The postmaster's figure now includes the whole life of each child that exited.
	for pid, process := range before {
		if _, isRunning := after[pid]; !isRunning {
			total -= process.seconds
		}
	}
	if result.RowWriteCount == 0 || total <= decoding+sessions {
		return CPUFigures{}, fmt.Errorf("%d row writes are too few to measure CPU time: raise the rate or the duration", result.RowWriteCount)
	}
	scale := 1e6 / float64(result.RowWriteCount)
	return CPUFigures{Rate: result.GetRate(), Database: (total - decoding - sessions) * scale, Decoding: decoding * scale, Sessions: sessions * scale}, nil
}

type processTime struct {
	seconds              float64
	isPgland, isDecoding bool
}

// readCPUTimes returns the CPU time of the postmaster, including its children
// that have exited, and of each running child.
func readCPUTimes(ctx context.Context, admin *pgx.Conn) (map[int]processTime, error) {
	var pglandPIDs, decodingPIDs []int
	err := admin.QueryRow(ctx, `SELECT array_agg(pid), array_agg(pid) FILTER (WHERE backend_type = 'walsender' AND datid IS NOT NULL)
		FROM pg_stat_activity WHERE starts_with(application_name, 'pgland_')`).Scan(&pglandPIDs, &decodingPIDs)
	if err != nil {
		return nil, err
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	stats := map[int]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.Comm == "postgres" {
			stats[stat.PID] = stat
		}
	}
	backend, isLocal := stats[int(admin.PgConn().PID())]
	if !isLocal {
		return nil, fmt.Errorf("backend process %d is not on this machine, so its CPU time cannot be read", admin.PgConn().PID())
	}
	times := map[int]processTime{}
	for pid, stat := range stats {
		if pid == backend.PPID || stat.PPID == backend.PPID {
			times[pid] = processTime{
				seconds:  getTreeCPUSeconds(stat),
				isPgland: slices.Contains(pglandPIDs, pid), isDecoding: slices.Contains(decodingPIDs, pid),
			}
		}
	}
	return times, nil
}
