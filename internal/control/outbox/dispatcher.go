package outbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/model"
)

const (
	minRetryDelay = 250 * time.Millisecond
	// reservedSlotDivisor keeps a quarter of the concurrency for the first
	// effects of each proposal, which then need not wait for slow attempts.
	reservedSlotDivisor = 4
	// renewalsPerLease is how often a lease is extended during its duration.
	renewalsPerLease = 5
	// shutdownTimeout is the time for recording the results of the last attempts.
	shutdownTimeout = 3 * time.Second
)

// dispatcher delivers the effects of one destination. Destinations share no
// queue and no goroutine, so a dead one delays no other.
type dispatcher struct {
	outbox      *Outbox
	name        string
	destination Destination
	sender      sender
	wakeups     chan struct{}
	finished    chan result

	// The remaining fields belong to the goroutine of dispatchEffects.

	running    map[*claim]struct{}
	unrecorded []result
	renewedAt  time.Time
	// prefersRetries alternates, so neither retries nor large proposals starve.
	prefersRetries bool
	// failureCount counts consecutive attempts that must be retried.
	failureCount      int
	isDatabaseFailing bool
}

// dispatchEffects runs until ctx ends and its attempts have finished.
func (d *dispatcher) dispatchEffects(ctx context.Context) {
	// An interrupted attempt can leave an email in doubt, so attempts and the
	// recording of their results outlive ctx.
	attemptCtx := context.WithoutCancel(ctx)
	updateCtx, cancelUpdates := extendContext(ctx, d.destination.Timeout.Duration()+shutdownTimeout)
	defer cancelUpdates()
	defer d.sender.closeIdleConnections()

	ticker := time.NewTicker(d.outbox.pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		for _, claim := range d.updateQueue(updateCtx, d.destination.Concurrency-len(d.running)) {
			d.running[claim] = struct{}{}
			go func() { d.finished <- d.attemptDelivery(attemptCtx, claim) }()
		}
		d.waitForWork(ctx, ticker.C)
	}
	for len(d.running) > 0 {
		select {
		case finished := <-d.finished:
			d.collectResult(finished)
		case <-ticker.C:
			d.updateQueue(updateCtx, 0)
		}
	}
	if len(d.unrecorded) > 0 {
		defer time.AfterFunc(shutdownTimeout, cancelUpdates).Stop()
		d.updateQueue(updateCtx, 0)
	}
}

// extendContext returns a context that is cancelled delay after parent.
func extendContext(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(delay, cancel) })
	return ctx, func() { stop(); cancel() }
}

// waitForWork returns after a result, a wakeup or a poll tick. While every
// attempt fails it ignores results, which limits a dead destination to one
// batch of attempts per tick.
func (d *dispatcher) waitForWork(ctx context.Context, ticks <-chan time.Time) {
	for {
		isDue := true
		select {
		case result := <-d.finished:
			d.collectResult(result)
			isDue = false
		case <-d.wakeups:
		case <-ticks:
		case <-ctx.Done():
		}
		for len(d.finished) > 0 {
			d.collectResult(<-d.finished)
		}
		if isDue || d.failureCount < d.destination.Concurrency {
			return
		}
	}
}

func (d *dispatcher) collectResult(finished result) {
	delete(d.running, finished.claim)
	d.unrecorded = append(d.unrecorded, finished)
	d.outbox.metrics.attempts.WithLabelValues(d.name, string(finished.state)).Inc()
	d.failureCount++
	if finished.state != model.DeliveryPending {
		d.failureCount = 0
	}
	// Of consecutive retries, only the 1st, 2nd, 4th, 8th and so on are logged.
	if finished.err != nil && d.failureCount&(d.failureCount-1) == 0 {
		// Nothing can remove row values from a log. The key, a recipient and a reply can hold them.
		cause := "see `pgland effects list`"
		if networkError, isNetworkError := errors.AsType[net.Error](finished.err); isNetworkError {
			cause = networkError.Error()
		}
		d.outbox.logger.Warn("effect not delivered", "destination", d.name, "proposal", finished.claim.proposalID,
			"delivery", finished.claim.id, "attempt", finished.claim.attemptCount,
			"state", finished.state, "error", cause)
	}
}

// updateQueue records results, renews leases and claims up to claimLimit
// effects. After an error the results are kept for the next call.
func (d *dispatcher) updateQueue(ctx context.Context, claimLimit int) []*claim {
	update := queueUpdate{
		destination: d.name, leaseDuration: d.outbox.leaseDuration, results: d.unrecorded,
		claimLimit: claimLimit, reservedCount: d.destination.Concurrency / reservedSlotDivisor, prefersRetries: d.prefersRetries,
	}
	d.prefersRetries = !d.prefersRetries
	if time.Since(d.renewedAt) >= update.leaseDuration/renewalsPerLease {
		d.renewedAt = time.Now()
		update.renewals = slices.Collect(maps.Keys(d.running))
		update.cleansUp = true
	}
	claims, err := applyUpdate(ctx, d.outbox.pool, update)
	if err != nil && !d.isDatabaseFailing {
		d.outbox.logger.Warn("outbox cannot be updated", "destination", d.name, "error", err)
	}
	if d.isDatabaseFailing = err != nil; !d.isDatabaseFailing {
		for _, recorded := range d.unrecorded {
			d.outbox.process.openTokens.Delete(recorded.claim.token)
		}
		d.unrecorded = nil
	}
	if len(claims) > 0 {
		failpoint.Inject("outbox_after_claim")
	}
	return claims
}

func (d *dispatcher) attemptDelivery(ctx context.Context, claim *claim) result {
	if claim.restartAge != nil && d.destination.Type == TypeSMTP {
		outcome := newRestartOutcome(*claim.restartAge)
		return result{claim: claim, outcome: outcome, retryDelay: outcome.minRetryDelay}
	}
	failpoint.Inject("outbox_before_send")
	ctx, cancel := context.WithTimeout(ctx, d.destination.Timeout.Duration())
	defer cancel()
	startedAt := time.Now()
	outcome := d.sendEffect(ctx, claim)
	d.outbox.metrics.attemptDuration.WithLabelValues(d.name).Observe(time.Since(startedAt).Seconds())
	failpoint.Inject("outbox_after_send")
	backoff := clock.Backoff{MinDelay: minRetryDelay, MaxDelay: d.outbox.maxRetryDelay}
	retryDelay := max(backoff.GetDelay(claim.attemptCount-1), outcome.minRetryDelay)
	return result{claim: claim, outcome: outcome, retryDelay: retryDelay}
}

// recordSubmission returns nil if the caller may send the final dot now.
func (d *dispatcher) recordSubmission(ctx context.Context, claim *claim) error {
	select {
	case d.outbox.submissionSlots <- struct{}{}:
		defer func() { <-d.outbox.submissionSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	leaseDuration := d.outbox.leaseDuration
	leaseEnd := time.Now().Add(leaseDuration)
	ctx, cancel := context.WithDeadline(ctx, leaseEnd)
	defer cancel()
	d.outbox.process.openTokens.Store(claim.token, true)
	isChanged, err := executeConfirmed(ctx, d.outbox.pool, markSubmittingQuery, claim.id, claim.token, leaseDuration, d.outbox.process.id)
	if err != nil {
		return fmt.Errorf("record the attempt on a majority: %w", err)
	}
	failpoint.Inject("outbox_before_final_dot")
	// After a pause of this process the email can be in doubt, and an operator
	// may have sent it again. The clock is read because timers fire late.
	if !isChanged || time.Now().After(leaseEnd) {
		return errClaimLost
	}
	return ctx.Err()
}

// sendEffect turns a panic of the sender into a failed attempt, which is in doubt if the sender had announced its irreversible step.
func (d *dispatcher) sendEffect(ctx context.Context, claim *claim) (sent outcome) {
	failedState := model.DeliveryPending
	err := panics.Call(func() error {
		sent = d.sender.sendEffect(ctx, claim.effect, func(ctx context.Context) error {
			failedState = model.DeliveryInDoubt
			return d.recordSubmission(ctx, claim)
		})
		return nil
	})
	if recovered := panics.Find(err); recovered != nil {
		d.outbox.logger.Error("a delivery panicked", "destination", d.name, "value", recovered.Value, "stack", recovered.Stack)
		return outcome{state: failedState, err: recovered}
	}
	return sent
}
