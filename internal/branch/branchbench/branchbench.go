// Package branchbench measures how fast a running fleet opens branches.
package branchbench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// Options describes a run.
type Options struct {
	// DatabaseURL logs in as the service role.
	DatabaseURL        string
	Fleet              branch.Config
	Count, Concurrency int
	// Interval is the mean time between one client's requests. Each is uniformly
	// distributed from half to one and a half times that.
	Interval time.Duration
	// AllowOldData sends no minimum LSN.
	AllowOldData bool
	// HoldDuration, if positive, keeps every branch open until that long after the last one opened.
	HoldDuration time.Duration
	// Query is executed on each branch as Role.
	Role, Query string
	// Proposal, if set, is rehearsed after Query.
	Proposal *proposal.File
	// IsExclusive asks for unused servers, as a recorded branch does.
	IsExclusive bool
	Logger      *slog.Logger
}

// Distribution summarizes durations, in milliseconds.
type Distribution struct {
	P50 float64 `json:"p50_ms"`
	P90 float64 `json:"p90_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func (d Distribution) String() string {
	return fmt.Sprintf("p50 %.0f ms, p90 %.0f ms, p99 %.0f ms, max %.0f ms", d.P50, d.P90, d.P99, d.Max)
}

func summarizeDurations(durations []time.Duration) Distribution {
	slices.Sort(durations)
	getQuantile := func(fraction float64) float64 {
		return durations[int(math.Ceil(fraction*float64(len(durations))))-1].Seconds() * 1000
	}
	return Distribution{P50: getQuantile(0.5), P90: getQuantile(0.9), P99: getQuantile(0.99), Max: getQuantile(1)}
}

// Result is the outcome of a run in which every branch passed its check.
type Result struct {
	Count             int     `json:"count"`
	BranchesPerSecond float64 `json:"branches_per_second"`
	// Latency is the time from the request to the first query's result, and DataAge is measured then.
	Latency Distribution `json:"latency"`
	DataAge Distribution `json:"data_age"`
	// Total is the time from the request to the end of the work on the branch.
	Total      Distribution   `json:"total"`
	HostCounts map[string]int `json:"host_counts"`
}

func (r Result) String() string {
	return fmt.Sprintf("%d branches, %.1f a second, by host %v\nRequest to first query: %s\nRequest to end: %s\nData age: %s\n",
		r.Count, r.BranchesPerSecond, r.HostCounts, r.Latency, r.Total, r.DataAge)
}

// run is the state of one call of Run.
type run struct {
	Options
	pool     *primary.Pool
	fleet    *branch.Fleet
	catalogs rehearsal.CatalogCache

	mutex                   sync.Mutex
	latencies, ages, totals []time.Duration
	hostCounts              map[string]int
	held                    []*branch.Branch
}

// Run opens the branches. It fails if one lacks a commit that preceded its request.
func Run(ctx context.Context, options Options) (_ Result, err error) {
	r := &run{Options: options, hostCounts: map[string]int{}}
	if r.pool, err = primary.Connect(ctx, options.DatabaseURL, options.Logger); err != nil {
		return Result{}, err
	}
	defer r.pool.Close()
	if r.fleet, err = branch.NewFleet(r.pool, options.Fleet); err != nil {
		return Result{}, err
	}
	defer r.fleet.Close()
	defer func() {
		for _, held := range r.held {
			err = errors.Join(err, held.Err(ctx), held.Close(ctx))
		}
	}()

	startedAt := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range options.Concurrency {
		group.Go(func() error {
			if err := sleepUntil(groupContext, time.Now().Add(rand.N(options.Interval+1))); err != nil {
				return err
			}
			for index := nextIndex.Add(1); index <= int64(options.Count); index = nextIndex.Add(1) {
				due := time.Now().Add(options.Interval/2 + rand.N(options.Interval+1))
				if err := r.measureBranch(groupContext, index); err != nil || nextIndex.Load() >= int64(options.Count) {
					return err
				}
				if err := sleepUntil(groupContext, due); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	result := Result{
		Count: options.Count, BranchesPerSecond: float64(options.Count) / time.Since(startedAt).Seconds(),
		Latency: summarizeDurations(r.latencies), DataAge: summarizeDurations(r.ages), Total: summarizeDurations(r.totals), HostCounts: r.hostCounts,
	}
	if options.HoldDuration > 0 {
		options.Logger.Info("holding all branches open", "count", len(r.held), "duration", options.HoldDuration)
	}
	return result, sleepUntil(ctx, time.Now().Add(options.HoldDuration))
}

func sleepUntil(ctx context.Context, due time.Time) error {
	select {
	case <-time.After(time.Until(due)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *run) measureBranch(ctx context.Context, index int64) (err error) {
	var markerID string
	if err := r.pool.QueryRow(ctx, `SELECT pg_current_xact_id()::text FROM pg_logical_emit_message(true, 'pgland.bench', '')`).Scan(&markerID); err != nil {
		return err
	}
	startedAt := time.Now()
	request := branch.Request{Principal: fmt.Sprintf("bench-%d", index), LoginRole: install.RunnerPrefix + r.Role, RollsBack: !r.IsExclusive}
	request.OnWait = func(status string) { r.Logger.Info("waiting", "status", status) }
	if !r.AllowOldData {
		if err := r.pool.QueryRow(ctx, `SELECT pg_current_wal_flush_lsn()`).Scan(&request.MinLSN); err != nil {
			return err
		}
	}
	opened, err := r.fleet.Open(ctx, request)
	if err != nil {
		return err
	}
	defer func() {
		if r.HoldDuration == 0 || err != nil {
			err = errors.Join(err, opened.Close(ctx))
		}
	}()
	session, err := execution.Connect(ctx, opened.ConnConfig, r.Role, "pgland_bench")
	if err != nil {
		return err
	}
	defer session.Close()
	connection := session.GetConnection()
	if _, err := connection.Exec(ctx, r.Query); err != nil {
		return fmt.Errorf("first query: %w", err)
	}
	latency, age := time.Since(startedAt), time.Since(opened.Point.Time)

	if !r.AllowOldData {
		var status string
		if err := connection.QueryRow(ctx, `SELECT pg_xact_status($1::text::xid8)`, markerID).Scan(&status); err != nil || status != "committed" {
			return errors.Join(fmt.Errorf("the branch at %s lacks transaction %s, which committed before its request", opened.Point.LSN, markerID), err)
		}
	}
	if r.Proposal != nil {
		tables, err := r.catalogs.Load(ctx, connection, r.Role, opened.Point.Timeline)
		if err != nil {
			return err
		}
		rehearsed, err := rehearsal.RunWithCatalog(ctx, session, tables, r.Proposal, rehearsal.Hooks{ValidateEffect: func(model.Effect) error { return nil }})
		if err == nil && rehearsed.FailedCheck != nil {
			err = rehearsed.FailedCheck
		}
		if err != nil {
			return fmt.Errorf("rehearse the proposal: %w", err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals = append(r.totals, time.Since(startedAt))
	r.latencies, r.ages = append(r.latencies, latency), append(r.ages, age)
	r.hostCounts[opened.Host]++
	if r.HoldDuration > 0 {
		r.held = append(r.held, opened)
	}
	return nil
}
