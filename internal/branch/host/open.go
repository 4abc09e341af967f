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
	if err := h.branches.reserve(request.Principal); err != nil {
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
	acquired, err := h.servers.acquire(ctx, requirement, request.RollsBack)
	if err != nil {
		return nil, err
	}
	point := acquired.GetPoint(request.MinLSN)
	response := &hostapi.OpenResponse{
		ID: rand.Text(), Database: acquired.database, Password: rand.Text(), LeaseDuration: h.config.LeaseDuration.Duration(),
		Point: model.BranchPoint{LSN: point.LSN.String(), Timeline: point.Timeline.ID, Time: requirement.GetTime(acquired.Clone)},
	}
	err = errors.Join(h.replica.UpdateSettings(ctx, acquired.Clone), acquired.grantLogin(ctx, request, response.Password))
	if err != nil {
		h.servers.discard(acquired)
		return nil, fmt.Errorf("configure the branch: %w", err)
	}
	h.metrics.openSeconds.WithLabelValues(acquired.method).Observe(time.Since(startedAt).Seconds())
	h.logger.Debug("opened a branch", "principal", request.Principal, "lsn", point.LSN, "method", acquired.method, "duration", time.Since(startedAt))
	h.branches.add(&branch{id: response.ID, principal: request.Principal, server: acquired, point: point, rollsBack: request.RollsBack})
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
	if h.isDraining.Load() || h.isStopping.Load() {
		return hostapi.NewError(http.StatusServiceUnavailable, "the host is draining")
	}
	hasSpace, err := h.hasFreeSpace(h.config.MinFreeDiskMegabytes << 20)
	if err == nil && !hasSpace {
		return hostapi.NewError(http.StatusServiceUnavailable, "the host is full: it has less than min_free_disk_mb (%d)", h.config.MinFreeDiskMegabytes)
	}
	return err
}
