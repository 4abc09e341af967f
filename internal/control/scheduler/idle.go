package scheduler

// This file stops the change feed after Config.IdleTimeout, and starts it for the next proposal.

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/control/store"
)

const (
	feedStartPollInterval = 20 * time.Millisecond
	// feedStartTimeout limits how long rehearsals wait for the change feed, which most landings do not need.
	feedStartTimeout = 10 * time.Second
)

// idleController owns the change feed during one term. One goroutine uses it.
type idleController struct {
	*term
	// stopFeed is nil while the feed is not running. It returns when the feed has stopped.
	stopFeed func()
	// activeAt is the last time at which a proposal was open, lastSequenceNumber changed, or the feed was resumed.
	activeAt           time.Time
	lastSequenceNumber int64
}

// runFeed returns when ctx ends.
func (t *term) runFeed(ctx context.Context) {
	submitted, unsubscribe := t.Store.Subscribe(store.SignalRehearsalWork)
	defer unsubscribe()
	controller := &idleController{term: t, activeAt: time.Now()}
	controller.startFeed(ctx)
	t.tasks.Go(func() { t.feed.CleanStandbys(ctx) })
	if t.Config.IdleTimeout == 0 {
		submitted = nil
	}
	t.repeat(ctx, "start or stop the change feed", maintenanceInterval, submitted, controller.updateState)
	t.metrics.isIdle.Set(0)
}

func (c *idleController) updateState(ctx context.Context) error {
	var isStopped, hasOpenProposal bool
	var sequenceNumber int64
	err := c.Pool.QueryRow(ctx, `SELECT is_feed_stopped, pgland.has_open_proposal(),
		(SELECT coalesce(max(sequence_number), 0) FROM pgland.proposals) FROM pgland.gate_state`).Scan(&isStopped, &hasOpenProposal, &sequenceNumber)
	if err != nil {
		return err
	}
	if hasOpenProposal || sequenceNumber != c.lastSequenceNumber {
		c.activeAt = time.Now()
		c.lastSequenceNumber = sequenceNumber
	}
	var canStop bool
	if !hasOpenProposal && c.Config.IdleTimeout > 0 && time.Since(c.activeAt) >= c.Config.IdleTimeout.Duration() {
		canStop, err = c.feed.CanStop(ctx)
	}
	switch {
	case err != nil:
		return err
	case canStop:
		return c.enterIdleState(ctx, isStopped)
	case isStopped:
		c.activeAt = time.Now()
		return c.leaveIdleState(ctx)
	}
	c.startFeed(ctx)
	return nil
}

func (c *idleController) startFeed(ctx context.Context) {
	c.metrics.isIdle.Set(0)
	if c.stopFeed != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	c.tasks.Go(func() {
		defer close(stopped)
		_ = c.feed.Run(ctx) // It returns nil.
	})
	c.stopFeed = func() {
		cancel()
		<-stopped
	}
}

// enterIdleState stops the feed if it is running, and advances its slot.
func (c *idleController) enterIdleState(ctx context.Context, isStopped bool) error {
	if !isStopped {
		err := c.Pool.QueryRow(ctx, `SELECT pgland.mark_feed_stopped()`).Scan(&isStopped)
		if err != nil || !isStopped {
			return err
		}
	}
	if c.stopFeed != nil {
		c.stopFeed()
		c.stopFeed = nil
	}
	c.metrics.isIdle.Set(1)
	return c.feed.AdvanceSlot(ctx)
}

// leaveIdleState starts the feed before rehearsals resume, so that it covers the next branch point.
func (c *idleController) leaveIdleState(ctx context.Context) error {
	c.startFeed(ctx)
	coverageContext, cancel := context.WithTimeout(ctx, feedStartTimeout)
	defer cancel()
	_, _ = c.feed.WaitForCoverage(coverageContext) // The feed logs its errors, and a seal reports the gap.
	_, err := c.Pool.Exec(ctx, `UPDATE pgland.gate_state SET is_feed_stopped = false`)
	return err
}

// waitForFeedStart precedes each rehearsal, whatever this server's Config.IdleTimeout is.
func (s *Scheduler) waitForFeedStart(ctx context.Context, lease store.Lease) error {
	for pollCount := 0; ; pollCount++ {
		var isStopped bool
		err := s.Pool.QueryRow(ctx, `SELECT is_feed_stopped FROM pgland.gate_state`).Scan(&isStopped)
		if err == nil && isStopped && pollCount == int(time.Second/feedStartPollInterval) {
			err = s.Store.Update(ctx, lease, store.Update{Progress: "waiting for the change feed, which was stopped while pgland was idle"})
		}
		if err != nil || !isStopped {
			return err
		}
		if err := clock.Sleep(ctx, feedStartPollInterval); err != nil {
			return err
		}
	}
}
