package scheduler

// This file stops the gate and the change feed after Config.IdleTimeout, and starts them
// for the next proposal. internal/cluster/install/functions/11_arming.sql has the invariants.

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/store"
)

const (
	armingPollInterval = 20 * time.Millisecond
	// feedStartTimeout limits how long rehearsals wait for the change feed, which most landings do not need.
	feedStartTimeout = 10 * time.Second
)

// idleController owns the change feed during one term. One goroutine uses it.
type idleController struct {
	*term
	// stopFeed is nil while the feed is not running. It returns when the feed has stopped.
	stopFeed func()
	// activeAt is the last time at which a proposal was open, or lastSequenceNumber changed.
	activeAt           time.Time
	lastSequenceNumber int64
}

// runGateAndFeed returns when ctx ends.
func (t *term) runGateAndFeed(ctx context.Context) {
	submitted, unsubscribe := t.Store.Subscribe(store.SignalRehearsalWork)
	defer unsubscribe()
	controller := &idleController{term: t, activeAt: time.Now()}
	if t.Config.IdleTimeout == 0 {
		controller.startFeed(ctx)
		submitted = nil
	}
	t.repeat(ctx, "arm or disarm the gate", maintenanceInterval, submitted, controller.updateState)
	t.metrics.isIdle.Set(0)
}

func (c *idleController) updateState(ctx context.Context) error {
	var isArmed, isReady, hasOpenProposal bool
	var sequenceNumber int64
	err := c.Pool.QueryRow(ctx, `SELECT pgland.is_gate_armed(), pgland.is_gate_ready(), pgland.has_open_proposal(),
		(SELECT coalesce(max(sequence_number), 0) FROM pgland.proposals)`).Scan(&isArmed, &isReady, &hasOpenProposal, &sequenceNumber)
	if err != nil {
		return err
	}
	if hasOpenProposal || sequenceNumber != c.lastSequenceNumber {
		c.activeAt = time.Now()
		c.lastSequenceNumber = sequenceNumber
	}
	isNeeded := hasOpenProposal || c.Config.IdleTimeout == 0
	switch {
	case isReady && (isNeeded || time.Since(c.activeAt) < c.Config.IdleTimeout.Duration()):
		c.startFeed(ctx)
		return nil
	case isNeeded:
		return c.leaveIdleState(ctx)
	}
	return c.enterIdleState(ctx, isArmed)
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

// enterIdleState drops the slot instead of advancing it, because a new slot waits for the same transactions as arming does.
func (c *idleController) enterIdleState(ctx context.Context, isArmed bool) error {
	if isArmed {
		var isDisarmed bool
		err := c.Pool.QueryRow(ctx, `SELECT pgland.disarm_gate()`).Scan(&isDisarmed)
		if err != nil || !isDisarmed {
			return err
		}
	}
	if c.stopFeed != nil {
		c.stopFeed()
		c.stopFeed = nil
	}
	c.metrics.isIdle.Set(1)
	return install.DropFeedSlots(ctx, c.Pool, install.FeedSlotPrefix)
}

// leaveIdleState starts the feed before the gate is ready, so that it covers the next branch point.
func (c *idleController) leaveIdleState(ctx context.Context) error {
	var armingCount int64
	err := c.Pool.QueryRow(ctx, `SELECT pgland.arm_gate()`).Scan(&armingCount)
	if err == nil {
		err = c.waitForOpenWriters(ctx)
	}
	if err != nil {
		return err
	}
	c.startFeed(ctx)
	coverageContext, cancel := context.WithTimeout(ctx, feedStartTimeout)
	defer cancel()
	_, _ = c.feed.WaitForCoverage(coverageContext) // The feed logs its errors, and a seal reports the gap.
	return c.Pool.QueryRow(ctx, `SELECT pgland.mark_gate_ready($1)`, armingCount).Scan(nil)
}

func (c *idleController) waitForOpenWriters(ctx context.Context) error {
	var writerIDs []string
	for {
		err := c.Pool.QueryRow(ctx, `SELECT pgland.list_open_writers($1, true)`, writerIDs).Scan(&writerIDs)
		if err != nil || len(writerIDs) == 0 {
			return err
		}
		if err := clock.Sleep(ctx, armingPollInterval); err != nil {
			return err
		}
	}
}

// waitForGate precedes each rehearsal, whatever this server's Config.IdleTimeout is.
func (s *Scheduler) waitForGate(ctx context.Context, lease store.Lease) error {
	for pollCount := 0; ; pollCount++ {
		var isReady bool
		err := s.Pool.QueryRow(ctx, `SELECT pgland.is_gate_ready()`).Scan(&isReady)
		if err == nil && !isReady && pollCount == int(time.Second/armingPollInterval) {
			err = s.Store.Update(ctx, lease, store.Update{Progress: "waiting for the write transactions that began while pgland was idle"})
		}
		if err != nil || isReady {
			return err
		}
		if err := clock.Sleep(ctx, armingPollInterval); err != nil {
			return err
		}
	}
}
