package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/model"
)

func (h *host) openBranch(ctx context.Context, request hostapi.OpenRequest) (_ *hostapi.OpenResponse, err error) {
	startedAt := time.Now()
	if err := h.checkAdmission(request); err != nil {
		return nil, err
	}
	if err := h.branches.waitAndReserve(ctx, request.Principal); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			h.branches.cancelReservation(request.Principal)
		}
	}()
	requirement, err := h.replica.AwaitWAL(ctx, request.Timeline, request.MinLSN)
	if err != nil {
		return nil, err
	}
	servers, err := h.acquireServers(ctx, requirement, request)
	if err != nil {
		return nil, err
	}
	acquired := servers[0]
	point := acquired.GetPoint(request.MinLSN)
	response := &hostapi.OpenResponse{
		ID: rand.Text(), Database: acquired.database, Password: rand.Text(), LeaseDuration: h.config.LeaseDuration.Duration(),
		Point: model.BranchPoint{LSN: point.LSN.String(), Timeline: point.Timeline.ID, Time: requirement.GetTime(acquired.Clone)},
	}
	if h.tasks != nil {
		response.TaskBuildID = h.tasks.GetBuildID()
	}
	for _, current := range servers {
		if request.LogsWrites {
			err = errors.Join(err, current.enableWriteLog(ctx, response.Password))
		}
		err = errors.Join(err, h.replica.UpdateSettings(ctx, current.Clone), current.grantLogin(ctx, request, response.Password))
	}
	if err != nil {
		for _, current := range servers {
			h.servers.discard(current)
		}
		return nil, fmt.Errorf("configure the branch: %w", err)
	}
	h.metrics.openSeconds.WithLabelValues(acquired.method).Observe(time.Since(startedAt).Seconds())
	h.logger.Debug("opened a branch", "principal", request.Principal, "lsn", point.LSN, "method", acquired.method, "duration", time.Since(startedAt))
	opened := &branch{id: response.ID, principal: request.Principal, server: acquired, point: point, rollsBack: request.RollsBack}
	if request.HasBaseline {
		opened.baseline = servers[1]
	}
	h.branches.add(opened)
	return response, nil
}

func (h *host) getDatabaseName() (string, error) {
	config, err := h.pool.GetConnConfig()
	if err != nil {
		return "", fmt.Errorf("%w: %w", replica.ErrNotReady, err)
	}
	return cmp.Or(config.Database, config.User), nil
}

func (h *host) checkAdmission(request hostapi.OpenRequest) error {
	if request.LoginRole == "" {
		return hostapi.NewError(http.StatusUnprocessableEntity, "login_role is required")
	}
	if request.RollsBack && (request.LogsWrites || request.HasBaseline) {
		return hostapi.NewError(http.StatusUnprocessableEntity, "rolls_back excludes logs_writes and has_baseline")
	}
	if h.isDraining.Load() || h.isStopping.Load() {
		return hostapi.NewError(http.StatusServiceUnavailable, "the host is draining")
	}
	return h.checkFreeSpace()
}

func (h *host) checkFreeSpace() error {
	hasSpace, err := h.hasFreeSpace(h.config.MinFreeDiskMegabytes << 20)
	if err == nil && !hasSpace {
		return hostapi.NewError(http.StatusServiceUnavailable, "the host is full: it has less than min_free_disk_mb (%d)", h.config.MinFreeDiskMegabytes)
	}
	return err
}
