package host

// A recorded branch has a second server, its baseline, which stays at the branch
// point. The recording's proposal file is replayed there.

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sync"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
)

//go:embed write_log.sql
var writeLogSQL string

// acquireServers returns the server for request, followed by its baseline if request.HasBaseline.
func (h *host) acquireServers(ctx context.Context, requirement replica.Requirement, request hostapi.OpenRequest) ([]*server, error) {
	if !request.HasBaseline {
		acquired, err := h.servers.acquire(ctx, request.Principal, requirement, request.RollsBack)
		return []*server{acquired}, err
	}
	for {
		reservation := requirement.ReserveWithoutSpare()
		if reservation != nil {
			return h.startServerPair(ctx, reservation)
		}
		select {
		case <-requirement.Expired():
			return nil, fmt.Errorf("%w: replication is restarting", replica.ErrNotReady)
		default:
		}
		err := clock.Sleep(ctx, dispatchInterval)
		if err != nil {
			return nil, err
		}
	}
}

// startServerPair returns two servers with equal data.
func (h *host) startServerPair(ctx context.Context, reservation *replica.Reservation) ([]*server, error) {
	servers := make([]*server, 2)
	startErrors := make([]error, len(servers))
	var starters sync.WaitGroup
	for index := range servers {
		starters.Go(func() { servers[index], startErrors[index] = h.startServer(ctx, reservation) })
	}
	starters.Wait()
	err := errors.Join(startErrors...)
	if err == nil && servers[0].Position.LSN != servers[1].Position.LSN {
		err = fmt.Errorf("%w: a new snapshot was taken while the branch started", replica.ErrNotReady)
	}
	if err == nil {
		return servers, nil
	}
	for _, started := range servers {
		if started != nil {
			started.destroy()
		}
	}
	return nil, err
}

// enableWriteLog makes pgland.drain_write_log(password) return the rows that are written from now on.
func (s *server) enableWriteLog(ctx context.Context, password string) error {
	_, err := s.admin.Exec(ctx, writeLogSQL)
	if err == nil {
		_, err = s.admin.Exec(ctx, `INSERT INTO pgland.write_log_password VALUES (sha256($1))`, []byte(password))
	}
	return err
}
