package primary

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"
)

var errSilentStandbys = fmt.Errorf("%w: the standbys did not acknowledge a commit in time", ErrNoQuorum)

// freshness lets the callers of ConfirmMajority share one confirmation.
type freshness struct {
	// turn has a size of 1, and guards confirmedNumber.
	turn *semaphore.Weighted
	// callCount numbers the calls. The confirmation that succeeded last began after call confirmedNumber.
	callCount       atomic.Int64
	confirmedNumber int64
}

// ConfirmMajority returns nil only if a majority of the nodes followed the selected primary at some moment
// during the call. A later read from the Pool then sees every commit that any server confirmed before the call.
// A former primary answers reads for as long as it runs, and only a write shows that it has been replaced.
//
// The confirmation also makes durable what prepare has written on its connection. Concurrent
// calls share one confirmation, so all of them must pass the same prepare.
func (p *Pool) ConfirmMajority(ctx context.Context, prepare func(context.Context, *pgx.Conn) error) error {
	number := p.freshness.callCount.Add(1)
	if err := p.freshness.turn.Acquire(ctx, 1); err != nil {
		return errSilentStandbys
	}
	defer p.freshness.turn.Release(1)
	if p.freshness.confirmedNumber >= number {
		return nil
	}
	lastNumber := p.freshness.callCount.Load()
	// Without connected standbys, the commit would wait until ctx ends.
	if _, err := p.CheckQuorum(ctx); err != nil {
		return err
	}
	conn, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	if err = prepare(ctx, conn.Conn()); err == nil {
		err = p.Confirm(ctx, conn.Conn())
	}
	switch {
	case err == nil:
		p.freshness.confirmedNumber = lastNumber
	case ctx.Err() != nil:
		return errSilentStandbys
	}
	return err
}
