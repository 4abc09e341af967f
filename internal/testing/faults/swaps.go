package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
)

// swapPollInterval is a fraction of a swap's fence.
const swapPollInterval = 2 * time.Millisecond

// swapTargetKinds each have a variant KIND_at_swap.
var swapTargetKinds = []string{
	"kill_server", "kill_primary", "kill_standby", "pause_standby", "partition_standby", "power_loss_primary", "power_loss_standby",
	"failover_after_kill", "failover_after_partition", "failover_after_power_loss", "old_primary_running",
}

// isSwappingSQL is true once the file of accounts is not $1. If $2, it is also true while a swap holds that table.
const isSwappingSQL = `SELECT relfilenode <> $1 OR $2 AND EXISTS (SELECT FROM pg_locks WHERE relation = oid AND mode = 'AccessExclusiveLock' AND granted)
	FROM pg_class WHERE oid = 'public.accounts'::regclass`

// waitForInjection returns at once, unless the current fault is aimed at a swap. It then
// returns either inside the fence of the next swap, or just after its commit.
func (s *suite) waitForInjection(ctx context.Context) error {
	if !s.isAimedAtSwap {
		return nil
	}
	primary, err := s.findPrimary(ctx)
	if err != nil {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, failpointTimeout)
	defer cancel()
	err = waitForSwap(waitContext, primary.GetURL(), s.random.IntN(2) == 0)
	if err != nil {
		s.recordStall(ctx, fmt.Sprintf("%s saw no swap within %s: %v", s.current.Kind, failpointTimeout, err))
	}
	return nil
}

func waitForSwap(ctx context.Context, primaryURL string, acceptsFence bool) error {
	connection, err := pgx.Connect(ctx, primaryURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var fileNumber uint32
	err = connection.QueryRow(ctx, "SELECT relfilenode FROM pg_class WHERE oid = 'public.accounts'::regclass").Scan(&fileNumber)
	for isSwapping := false; err == nil && !isSwapping; {
		_ = clock.Sleep(ctx, swapPollInterval) // The query returns the error of ctx.
		err = connection.QueryRow(ctx, isSwappingSQL, fileNumber, acceptsFence).Scan(&isSwapping)
	}
	return err
}
