package workload

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// ErrorCodePgbench counts the failures that pgbench logs without a SQLSTATE.
const ErrorCodePgbench = "pgbench_failure"

// ScriptOptions configures RunScripts.
type ScriptOptions struct {
	// PgbenchPath is the pgbench executable.
	PgbenchPath string
	DatabaseURL string
	// Scripts are pgbench script files, each optionally followed by @WEIGHT.
	Scripts []string
	// Rate is in transactions per second.
	Rate float64
	// ConnectionCount defaults to 8.
	ConnectionCount int
	Seed            uint64
	// Duration is rounded up to whole seconds.
	Duration time.Duration
}

// RunScripts drives any schema with pgbench as an open loop. pgbench does not
// report row counts, so the result counts each transaction as one row write. It
// does not reconnect either: a failover is an error. The end of ctx ends the load early.
func RunScripts(ctx context.Context, options ScriptOptions) (LoadResult, error) {
	if _, err := parsePrimaryConfig(options.DatabaseURL); err != nil {
		return LoadResult{}, err
	}
	directory, err := os.MkdirTemp("", "pgland-bench-")
	if err != nil {
		return LoadResult{}, err
	}
	defer func() { _ = os.RemoveAll(directory) }()

	options.ConnectionCount = cmp.Or(options.ConnectionCount, minConnectionCount)
	seconds := int((options.Duration + time.Second - 1) / time.Second)
	arguments := []string{
		"--no-vacuum", "--protocol=prepared", "--log", "--failures-detailed",
		"--log-prefix=" + filepath.Join(directory, "log"),
		fmt.Sprintf("--client=%d", options.ConnectionCount), fmt.Sprintf("--jobs=%d", min(options.ConnectionCount, 4)),
		fmt.Sprintf("--rate=%f", options.Rate), fmt.Sprintf("--time=%d", seconds), fmt.Sprintf("--random-seed=%d", options.Seed),
	}
	for _, script := range options.Scripts {
		arguments = append(arguments, "--file="+script)
	}
	command := exec.CommandContext(ctx, options.PgbenchPath, arguments...)
	// pgbench expands a URL in PGDATABASE, which keeps the password out of the process list.
	command.Env = append(os.Environ(), "PGDATABASE="+options.DatabaseURL, "PGAPPNAME="+ApplicationName, "PGTARGETSESSIONATTRS=primary")
	// SIGALRM is pgbench's own timer for --time.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGALRM) }
	startedAt := time.Now()
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, ctx.Err()) {
		return LoadResult{}, fmt.Errorf("pgbench: %w: %s", err, strings.TrimSpace(string(output)))
	}

	result := newLoadResult(options.Rate)
	result.DurationSeconds = min(float64(seconds), time.Since(startedAt).Seconds())
	logs, err := os.ReadDir(directory)
	if err != nil {
		return LoadResult{}, err
	}
	for _, log := range logs {
		if err := addPgbenchLog(&result, filepath.Join(directory, log.Name())); err != nil {
			return LoadResult{}, err
		}
	}
	return result, nil
}

// addPgbenchLog reads lines whose third field is either the microseconds since
// the scheduled start or the type of failure.
func addPgbenchLog(result *LoadResult, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()

	failureCodes := map[string]string{"serialization": "40001", "deadlock": "40P01"}
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		fields := strings.Fields(lines.Text())
		if len(fields) < 3 {
			return fmt.Errorf("the pgbench log line %q has fewer than 3 fields", lines.Text())
		}
		transaction := Transaction{Outcome: OutcomeFailed, ErrorCode: ErrorCodePgbench}
		if microseconds, err := strconv.ParseInt(fields[2], 10, 64); err == nil {
			transaction = Transaction{Outcome: OutcomeAcknowledged, RowWriteCount: 1}
			transaction.EndedAt = transaction.ScheduledAt.Add(time.Duration(microseconds) * time.Microsecond)
		} else if code, ok := failureCodes[fields[2]]; ok {
			transaction.ErrorCode = code
		}
		result.addTransaction(&transaction)
	}
	return lines.Err()
}
