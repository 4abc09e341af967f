package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// overlapper is the part of a footprint that admission needs.
type overlapper[T any] interface{ Overlaps(other T) bool }

// attemptClass says how long an attempt is expected to keep its admission.
type attemptClass int

const (
	// attemptUncontended takes milliseconds.
	attemptUncontended attemptClass = iota
	// attemptFast may first wait for the fences' budget.
	attemptFast
	// attemptSlow also has steps before its fence.
	attemptSlow
)

// admissionQueue decides when a landing attempt may start. Attempts whose
// footprints overlap run one at a time, and all others in parallel. Submitters
// alternate, each with its oldest landing request first.
//
// A proposal leaves the queue between attempts, so one that
// waits for a customer delays nobody. For the same reason, a fast attempt passes
// those that are waiting for a slow one, and an uncontended attempt waits only for
// its own class and for running slow ones. Locks in the database keep it apart from the rest.
type admissionQueue[T overlapper[T]] struct {
	capacity int

	mutex   sync.Mutex
	running []*admissionTicket[T]
	// waiting is ordered by compareTickets.
	waiting []*admissionTicket[T]
	// admittedAt has the time of each submitter's last admission.
	admittedAt map[string]time.Time
	// penaltyWaivedAt is the time of the last waiver by waiveOldestPenalty.
	penaltyWaivedAt time.Time
}

type admissionTicket[T any] struct {
	submitter   string
	requestedAt time.Time
	enteredAt   time.Time
	footprint   T
	class       attemptClass
	admitted    chan struct{}
	// overlaps caches comparisons, which can be slow for large footprints.
	overlaps map[*admissionTicket[T]]bool
}

// enter returns when the attempt may start. The caller calls leave after it.
func (q *admissionQueue[T]) enter(ctx context.Context, submitter string, requestedAt time.Time, footprint T, class attemptClass) (leave func(), err error) {
	ticket := &admissionTicket[T]{submitter, requestedAt, time.Now(), footprint, class, make(chan struct{}), map[*admissionTicket[T]]bool{}}
	leave = func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		isTicket := func(other *admissionTicket[T]) bool { return other == ticket }
		q.running, q.waiting = slices.DeleteFunc(q.running, isTicket), slices.DeleteFunc(q.waiting, isTicket)
		ticket.overlaps = nil
		if class == attemptSlow {
			q.promoteUncontended()
		}
		q.admit()
	}
	q.mutex.Lock()
	if q.admittedAt == nil {
		q.admittedAt = map[string]time.Time{}
	}
	q.waiting = append(q.waiting, ticket)
	q.admit()
	q.mutex.Unlock()
	select {
	case <-ticket.admitted:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

// promoteUncontended puts the uncontended attempts that have waited for one slow attempt ahead
// of the next. Later ones keep their position, so they cannot starve it.
func (q *admissionQueue[T]) promoteUncontended() {
	for _, ticket := range q.waiting {
		if ticket.class == attemptUncontended {
			ticket.requestedAt = time.Time{}
		}
	}
}

// waiveOldestPenalty orders one penalized attempt by its entry, once it has waited for queuePenalty. Otherwise its
// wait in a busy queue would grow with each failure. penaltyWaiverInterval limits the share of such attempts.
func (q *admissionQueue[T]) waiveOldestPenalty() {
	now := time.Now()
	if now.Sub(q.penaltyWaivedAt) < penaltyWaiverInterval {
		return
	}
	var oldest *admissionTicket[T]
	for _, ticket := range q.waiting {
		if ticket.requestedAt.After(ticket.enteredAt) && (oldest == nil || ticket.enteredAt.Before(oldest.enteredAt)) {
			oldest = ticket
		}
	}
	if oldest != nil && now.Sub(oldest.enteredAt) >= queuePenalty {
		oldest.requestedAt = oldest.enteredAt
		q.penaltyWaivedAt = now
	}
}

// compareTickets counts a request as no older than its submitter's last admission.
func (q *admissionQueue[T]) compareTickets(first, second *admissionTicket[T]) int {
	getPosition := func(ticket *admissionTicket[T]) time.Time {
		if admittedAt := q.admittedAt[ticket.submitter]; admittedAt.After(ticket.requestedAt) {
			return admittedAt
		}
		return ticket.requestedAt
	}
	return cmp.Or(getPosition(first).Compare(getPosition(second)), first.requestedAt.Compare(second.requestedAt))
}

// admit starts each waiting attempt that overlaps no running or older one that it must wait for.
func (q *admissionQueue[T]) admit() {
	q.waiveOldestPenalty()
	slices.SortStableFunc(q.waiting, q.compareTickets)
	// Each ticket in blocked is in delayed, if it waits for a slow attempt, or else in imminent.
	var blocked, delayed, imminent []*admissionTicket[T]
	for _, ticket := range q.waiting {
		overlaps := func(other *admissionTicket[T]) bool {
			result, isKnown := ticket.overlaps[other]
			if !isKnown {
				result = ticket.footprint.Overlaps(other.footprint)
				ticket.overlaps[other] = result
			}
			return result
		}
		overlapsSlow := func(other *admissionTicket[T]) bool { return other.class == attemptSlow && overlaps(other) }
		if slices.ContainsFunc(q.running, overlapsSlow) || ticket.class == attemptSlow && slices.ContainsFunc(delayed, overlaps) {
			blocked, delayed = append(blocked, ticket), append(delayed, ticket)
			continue
		}
		rivals, capacity := slices.Concat(q.running, imminent), q.capacity
		if ticket.class == attemptUncontended {
			rivals = slices.DeleteFunc(rivals, func(other *admissionTicket[T]) bool { return other.class != attemptUncontended })
		} else {
			capacity -= capacity / 4 // Attempts that wait for the budget must not occupy every session.
		}
		if len(q.running) >= capacity || slices.ContainsFunc(rivals, overlaps) {
			blocked, imminent = append(blocked, ticket), append(imminent, ticket)
			continue
		}
		q.running = append(q.running, ticket)
		q.admittedAt[ticket.submitter] = time.Now()
		close(ticket.admitted)
	}
	q.waiting = blocked
}

// Each failure after unpenalizedAttemptCount lets the requests of the next queuePenalty pass.
const (
	unpenalizedAttemptCount = 2
	queuePenalty            = 30 * time.Second
	penaltyWaiverInterval   = 10 * time.Second
)

// getRetryPosition returns the requestedAt of the attempt that follows attemptCount failures.
// Proposals that cannot land on an overloaded primary must not stop the others.
func getRetryPosition(attemptCount int) time.Time {
	return time.Now().Add(time.Duration(max(attemptCount-unpenalizedAttemptCount, 0)) * queuePenalty)
}
