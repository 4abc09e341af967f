package landing

// The gate costs every customer transaction CPU time, so on a busy database it is armed only around the
// landings that need it. This file has the policy. The fence itself verifies the state, as
// internal/cluster/install/functions/11_arming.sql describes. journal/idle-cost.md has the measurements.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

const (
	// An attempt waits for all unarmed writers for shortWriterTimeout, in which most end, and for those of its tables for armingTimeout.
	shortWriterTimeout    = 5 * time.Millisecond
	armingTimeout         = 50 * time.Millisecond
	minArmingPollInterval = time.Millisecond
	// ratePeriod is the time over which the rate of transactions is measured.
	ratePeriod = time.Second
)

// ArmingPolicy tells when the gate is disarmed. The zero value keeps it armed.
type ArmingPolicy struct {
	// DisarmTimeout is the time since a landing last needed the gate.
	DisarmTimeout time.Duration
	// MinTransactionRate is the number of write transactions per second. Below half of it, the gate is armed again.
	MinTransactionRate float64
}

// gateArming is the leader's view of pgland.gate_state.
type gateArming struct {
	// isReady is the last known result of pgland.is_gate_ready.
	isReady atomic.Bool

	// mutex serializes the changes of the state, and guards the remaining fields.
	mutex       sync.Mutex
	holderCount int
	// neededAt is the last time at which the gate was held, or was being armed.
	neededAt time.Time
	// armingCallAt is the start of the last call of pgland.arm_gate.
	armingCallAt time.Time
	// transactionRate is of the period that ended at rateSampledAt, with the ID sampledTransactionID. It is nil before that.
	transactionRate      *float64
	rateSampledAt        time.Time
	sampledTransactionID int64
}

// holdGate keeps the gate from being disarmed until release is called.
func (g *gateArming) holdGate() (release func()) {
	addHolders := func(count int) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.holderCount += count
		g.neededAt = time.Now()
	}
	addHolders(1)
	return func() { addHolders(-1) }
}

func (g *gateArming) recordTransactionID(transactionID int64, now time.Time) {
	elapsed := now.Sub(g.rateSampledAt)
	if elapsed < ratePeriod {
		return
	}
	if !g.rateSampledAt.IsZero() {
		g.transactionRate = new(float64(transactionID-g.sampledTransactionID) / elapsed.Seconds())
	}
	g.rateSampledAt = now
	g.sampledTransactionID = transactionID
}

// shouldBeArmed returns the state that follows isArmed.
func (g *gateArming) shouldBeArmed(policy ArmingPolicy, isArmed bool, now time.Time) bool {
	switch {
	case policy.DisarmTimeout == 0 || g.holderCount > 0:
		return true
	case g.transactionRate == nil:
		return isArmed
	case !isArmed:
		return *g.transactionRate < policy.MinTransactionRate/2
	}
	return *g.transactionRate < policy.MinTransactionRate || now.Sub(g.neededAt) < policy.DisarmTimeout
}

// updateArming applies the policy once.
func (l *Lander) updateArming(ctx context.Context) error {
	arming := &l.arming
	arming.mutex.Lock()
	defer arming.mutex.Unlock()
	var isArmed, isReady bool
	var transactionID int64
	err := l.Pool.QueryRow(ctx, `SELECT pgland.is_gate_armed(), pgland.is_gate_ready(), pg_snapshot_xmax(pg_current_snapshot())::text::bigint`).
		Scan(&isArmed, &isReady, &transactionID)
	if err != nil {
		return err
	}
	now := time.Now()
	arming.isReady.Store(isReady)
	arming.recordTransactionID(transactionID, now)
	switch shouldBeArmed := arming.shouldBeArmed(l.Arming, isArmed, now); {
	case isReady && !shouldBeArmed:
		arming.isReady.Store(false)
		return l.Pool.QueryRow(ctx, `SELECT pgland.disarm_gate()`).Scan(nil)
	case !isReady && (isArmed || shouldBeArmed):
		// Arming is always completed. A new start would add unarmed writers, so overlapping ones could starve a landing.
		return l.callArmGate(ctx)
	}
	return nil
}

// callArmGate arms the gate if necessary, and lists its unarmed writers. The caller has locked l.arming.mutex.
func (l *Lander) callArmGate(ctx context.Context) error {
	l.arming.armingCallAt = time.Now()
	l.arming.neededAt = time.Now()
	var writerIDs []string
	for writerIDs == nil {
		err := l.Pool.QueryRow(ctx, `SELECT pgland.arm_gate()`).Scan(&writerIDs)
		if err != nil {
			return fmt.Errorf("arm the gate: %w", err)
		}
	}
	l.arming.isReady.Store(len(writerIDs) == 0)
	return nil
}

// WaitForArmedGate arms the gate, and returns when it has no unarmed writer, or after timeout.
func (l *Lander) WaitForArmedGate(ctx context.Context, timeout time.Duration) (err error) {
	arming := &l.arming
	defer arming.holdGate()()
	for startedAt := time.Now(); err == nil && !arming.isReady.Load(); {
		// Each call reads the whole lock table, so waiting landings share them.
		pollInterval := minArmingPollInterval + time.Since(startedAt)/20
		arming.mutex.Lock()
		if !arming.isReady.Load() && (arming.armingCallAt.Before(startedAt) || time.Since(arming.armingCallAt) >= pollInterval) {
			err = l.callArmGate(ctx)
		}
		arming.mutex.Unlock()
		if err != nil || arming.isReady.Load() || time.Since(startedAt) >= timeout {
			break
		}
		err = clock.Sleep(ctx, pollInterval)
	}
	return err
}

// armGate precedes an attempt, after which the caller calls release. It returns [ErrUnarmedWriter] if the attempt's fence could not pass.
func (l *Landing) armGate(ctx context.Context) (release func(), err error) {
	closesGate, waitsForHolders := l.findGateUse()
	if !closesGate && !waitsForHolders {
		return func() {}, nil
	}
	release = l.lander.arming.holdGate()
	if !closesGate {
		return release, l.lander.WaitForArmedGate(ctx, 0)
	}
	for _, timeout := range []time.Duration{shortWriterTimeout, armingTimeout} {
		err = l.lander.WaitForArmedGate(ctx, timeout)
		if err == nil && !l.lander.arming.isReady.Load() {
			err = l.findUnarmedWriter(ctx)
		}
		if !errors.Is(err, ErrUnarmedWriter) {
			break
		}
	}
	return release, err
}

// findGateUse reports whether the next fence closes the gate or the barrier, and whether it waits until
// the holders of several busy rows have passed the gate. That wait only avoids deadlocks, so a first attempt does not arm the gate for it.
func (l *Landing) findGateUse() (closesGate, waitsForHolders bool) {
	if l.request.Staged != nil {
		return l.request.VerifyInFence != nil || l.request.Staged.NeedsGate(), false
	}
	locks, closesGate := l.planLocks(l.rowLocks, l.getStrategy() != model.StrategyDirect)
	return closesGate, l.hasContention && fence.WaitsForHolders(locks)
}
