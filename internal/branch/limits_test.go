package branch_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// openAfterWait opens a branch, and calls unblock once the status contains expectedStatus.
func (f *fixture) openAfterWait(principal, expectedStatus string, unblock func()) *branch.Branch {
	f.t.Helper()
	hasWaited := false
	opened, err := f.fleet.Open(f.ctx, branch.Request{Principal: principal, LoginRole: runnerRole, OnWait: func(status string) {
		if !hasWaited && strings.Contains(status, expectedStatus) {
			hasWaited = true
			unblock()
		}
	}})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close(f.ctx) })
	require.True(f.t, hasWaited, "no status contained %q", expectedStatus)
	return opened
}

// getWaitStatus cancels a request once its status contains substring, and returns its error's text.
func (f *fixture) getWaitStatus(substring string) string {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	_, err := f.fleet.Open(ctx, branch.Request{LoginRole: runnerRole, OnWait: func(status string) {
		if strings.Contains(status, substring) {
			cancel()
		}
	}})
	require.ErrorIs(f.t, err, context.Canceled)
	return err.Error()
}

func TestOpenWaitsWithAStatus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	config := f.newConfig()
	config.MaxBranchCount, config.MaxBranchCountPerPrincipal = 2, 1

	assert.Contains(t, f.getWaitStatus("none is registered"), "start `pgland branch-host`")

	first := f.openAfterWait("ann", "none is registered", func() { branchtest.RunHost(t, config) })
	second := f.openAfterWait("ann", "max_branch_count_per_principal (1)", func() { require.NoError(t, first.Close(f.ctx)) })
	assert.ErrorIs(t, first.Err(f.ctx), branch.ErrClosed)
	third := f.openBranch(runnerRole)
	f.openAfterWait("bob", "max_branch_count (2)", func() { require.NoError(t, second.Close(f.ctx)) })

	require.NoError(t, hostapi.SetDraining(f.ctx, f.pool, config.Name, true))
	pgtest.Execute(t, f.connect(third), "SELECT 'a drained host keeps its branches'")
	require.NoError(t, third.Close(f.ctx))
	f.openAfterWait("eve", "is draining", func() { require.NoError(t, hostapi.SetDraining(f.ctx, f.pool, config.Name, false)) })
	assert.ErrorContains(t, hostapi.SetDraining(f.ctx, f.pool, "unknown", true), `no branch host has the name "unknown"`)
}

func TestFullDiskQueuesRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	full := f.newConfig()
	full.MinFreeDiskMegabytes, full.SpareCount = 1<<40, 0
	branchtest.RunHost(t, full)
	f.waitForHost(full.Name, func(host model.BranchHost) bool { return strings.Contains(host.Detail, "min_free_disk_mb") })
	other := f.newConfig()
	assert.Equal(t, other.Name, f.openAfterWait("ann", "min_free_disk_mb", func() { branchtest.RunHost(t, other) }).Host)
}

func TestRunawayRehearsalHarmsNoOtherBranch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	config := f.newConfig()
	config.MaxBranchDiskMegabytes, config.MaxBranchMemoryMegabytes = 64, 256
	branchtest.RunHost(t, config)
	neighbor, runaway := f.connect(f.openBranch(postgres.Superuser)), f.openBranch(postgres.Superuser)
	connection := f.connect(runaway)

	_, err := connection.Exec(f.ctx, "SELECT length(repeat('x', 500000000))")
	assert.ErrorContains(t, err, "out of memory")
	_, err = connection.Exec(f.ctx, "CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 50000); SELECT pg_sleep(1000)")
	require.Error(t, err)
	assert.ErrorContains(t, runaway.Err(f.ctx), "max_branch_disk_mb (64)")
	pgtest.Execute(t, neighbor, "UPDATE accounts SET balance = 1")
}

func TestHostCollectsExpiredBranches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	client, err := hostapi.NewClient("")
	require.NoError(t, err)
	defer client.Close()
	config := f.newConfig()
	config.SpareCount = 0
	defaults := config

	for _, limit := range []string{"lease_duration", "idle_timeout", "max_branch_lifetime"} {
		config = defaults
		*map[string]*duration.Duration{
			"lease_duration": &config.LeaseDuration, "idle_timeout": &config.IdleTimeout, "max_branch_lifetime": &config.MaxBranchLifetime,
		}[limit] = duration.Duration(time.Second)
		stop := branchtest.RunHost(t, config)
		f.waitForHost(config.Name, isReady)
		hosts, err := hostapi.ListRegistrations(f.ctx, f.pool)
		require.NoError(t, err)

		// This client never renews its lease, like a server that has died.
		var response hostapi.OpenResponse
		require.NoError(t, client.Call(f.ctx, hosts[0], http.MethodPost, "/v1/branches", hostapi.OpenRequest{Timeline: 1, LoginRole: runnerRole, MinLSN: f.getFlushLSN()}, &response))
		f.waitUntil("only the working copy remains", func() bool {
			entries, err := os.ReadDir(filepath.Join(config.DataDirectory, "volumes"))
			return err == nil && len(entries) == 1
		})
		assert.ErrorContains(t, client.Call(f.ctx, hosts[0], http.MethodPut, "/v1/branches/"+response.ID+"/lease", nil, nil), limit)
		f.waitForHost(config.Name, func(status model.BranchHost) bool { return status.BranchCount == 0 })
		stop()
	}
}
