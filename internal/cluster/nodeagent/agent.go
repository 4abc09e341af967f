package nodeagent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	applicationName = "pgland_node_agent"
	// A poll costs about 0.8 ms of CPU time. quietPollInterval applies while a transaction is
	// guarded, and pollInterval while one polls for rows.
	quietPollInterval = 7 * time.Millisecond
	pollInterval      = 3 * time.Millisecond
	// standbyPollInterval is the delay with which the agent notices a promotion.
	standbyPollInterval = 50 * time.Millisecond
	// pollTimeout also ends a sleep in the database that a step of its clock has prolonged.
	pollTimeout    = 2 * time.Second
	maxPollAge     = 500 * time.Millisecond
	reconnectDelay = 250 * time.Millisecond
)

// Run serves the node of config until ctx ends, and reconnects whenever necessary.
func Run(ctx context.Context, config Config, logger *slog.Logger) {
	var lastMessage string
	for ctx.Err() == nil {
		current := &agent{logger: logger}
		err := current.serve(ctx, config.DatabaseURL)
		if ctx.Err() == nil && (err.Error() != lastMessage || current.polledAt.Load() != nil) {
			lastMessage = err.Error()
			logger.Warn("the node is not served", "error", err)
		}
		_ = clock.Sleep(ctx, reconnectDelay) // The loop's condition reports the end of ctx.
	}
}

// agent is one period in which the node is reachable.
type agent struct {
	logger *slog.Logger
	// polling reads the guarded transactions, and reporting publishes reports.
	polling     *pgx.Conn
	reporting   *pgx.Conn
	backends    *backendSet
	inheritance *inheritance
	policy      policy
	polledAt    atomic.Pointer[time.Time]
}

// serve always returns an error.
func (a *agent) serve(ctx context.Context, url string) (err error) {
	a.polling, err = primary.ConnectNode(ctx, url, applicationName)
	if err != nil {
		return err
	}
	defer a.polling.Close(ctx)
	a.reporting, err = primary.ConnectNode(ctx, url, reportApplicationName)
	if err != nil {
		return err
	}
	defer a.reporting.Close(ctx)

	var statusLine string
	var ownPIDs []int
	err = a.polling.QueryRow(ctx, `
		SELECT pgland.read_process_status(), array_agg(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND (usename = 'pgland' OR starts_with(usename, 'pgland_run_'))`).Scan(&statusLine, &ownPIDs)
	if err != nil {
		return fmt.Errorf("inspect the node, which needs the role pgland and `pgland init`: %w", err)
	}
	problem := a.takeControl(statusLine, ownPIDs)
	if problem != nil {
		a.logger.Error("fences get no priority", "error", problem)
		return a.publishReports(ctx, problem.Error())
	}
	a.logger.Info("the node is served", "postmaster_pid", a.backends.postmasterPID)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.publishReports(ctx, "") })
	a.inheritance = newInheritance(a.backends)
	group.Go(func() error { return a.inheritance.run(ctx) })
	group.Go(func() error { return runWriteBack(ctx, url, a.logger) })
	group.Go(func() error { return a.followTransactions(ctx) })
	return errors.Join(group.Wait(), a.backends.applyPriorities(nil))
}

// takeControl resets ownPIDs, whose priority an earlier agent may have left raised, and
// raises that of the agent's own backends.
func (a *agent) takeControl(statusLine string, ownPIDs []int) (err error) {
	a.backends, err = findBackends(int(a.polling.PgConn().PID()), statusLine)
	if err != nil {
		return err
	}
	for _, pid := range ownPIDs {
		priority := priorityNormal
		if pid == int(a.polling.PgConn().PID()) || pid == int(a.reporting.PgConn().PID()) {
			priority = priorityAgent
		}
		err = a.backends.setPriority(pid, priority)
		if err != nil {
			return err
		}
	}
	return a.backends.resetInheritedPriorities()
}

// watchRaisedBackends applies inheritance to the polling backend, and to the transactions that
// can hold customers' locks, with their watchdogs.
func (a *agent) watchRaisedBackends() {
	pids := []int{int(a.polling.PgConn().PID())}
	for _, current := range a.policy.histories {
		if current.last.LockingID != 0 || current.last.isUrgent() {
			pids = append(pids, current.last.PID, current.last.WatchdogPID)
		}
	}
	a.inheritance.setWatchedPIDs(pids)
}

func (a *agent) followTransactions(ctx context.Context) error {
	for {
		delay, err := a.poll(ctx)
		if err != nil {
			return err
		}
		a.polledAt.Store(new(time.Now()))
		err = clock.Sleep(ctx, delay)
		if err != nil {
			return err
		}
	}
}

// poll applies the policy once, and returns the delay until the next poll.
func (a *agent) poll(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	a.watchRaisedBackends()
	rows, _ := a.polling.Query(ctx, `SELECT * FROM pgland.list_guarded_transactions()`)
	transactions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Transaction])
	if err != nil {
		return 0, err
	}
	next := a.policy.decide(transactions, time.Now())
	err = a.backends.applyPriorities(next.priorities)
	if err != nil {
		return 0, err
	}
	a.watchRaisedBackends()
	if len(next.overduePIDs) > 0 {
		_, err = a.polling.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM unnest($1::integer[]) pid`, next.overduePIDs)
		a.logger.Warn("terminated sessions that blocked a customer past their deadline", "pids", next.overduePIDs)
	}
	if slices.ContainsFunc(transactions, func(transaction Transaction) bool { return transaction.IsSpinning }) {
		return pollInterval, err
	}
	if len(transactions) > 0 {
		return quietPollInterval, err
	}
	a.inheritance.setWatchedPIDs(nil)
	if a.polling.PgConn().ParameterStatus("in_hot_standby") == "on" {
		return standbyPollInterval, nil
	}
	startedAt := time.Now()
	_, err = a.polling.Exec(ctx, `CALL pgland.wait_for_guard()`)
	// Any session can take the lock for which the procedure waits.
	return pollInterval - time.Since(startedAt), err
}

// publishReports stays silent while polls are overdue, so that servers do not rely on the agent.
func (a *agent) publishReports(ctx context.Context, problem string) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	cpuMeter := pressureMeter{resource: "cpu"}
	ioMeter := pressureMeter{resource: "io"}
	for clock.Sleep(ctx, reportInterval) == nil {
		report := Report{Problem: problem, CPUPressure: cpuMeter.measurePercentage(system), IOPressure: ioMeter.measurePercentage(system)}
		if a.backends != nil {
			report.Volumes, err = listVolumes(int(a.reporting.PgConn().PID()))
			if err != nil {
				a.logger.Debug("the free space is unknown", "error", err)
			}
		}
		polledAt := a.polledAt.Load()
		if problem == "" && (polledAt == nil || time.Since(*polledAt) > maxPollAge) {
			continue
		}
		err = publishReport(ctx, a.reporting, report)
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
