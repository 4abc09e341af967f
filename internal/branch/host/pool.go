package host

// Starting a server costs several times more than a small rehearsal, and under
// load a host can reach the present moment only a few times a second. Requests
// therefore queue for servers, which serve them one after another.
//
// Invariants:
//
//  1. A server has at most one branch, so rehearsals never see or block each other.
//  2. A server is reused only after server.isReusable, and only for a request
//     that rolls back.
//  3. A request waits for a server in use only while that server's branch is
//     younger than expectedBranchDuration or expectedFirstDuration, or
//     saturatedBranchDuration if cores are scarce. Otherwise another server is started.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	// queueLength is the number of requests that may wait for one server.
	queueLength            = 6
	expectedBranchDuration = 100 * time.Millisecond
	// expectedFirstDuration applies instead to a server's first branch, whose session is new.
	expectedFirstDuration   = 200 * time.Millisecond
	saturatedBranchDuration = time.Second
	// dispatchInterval is the time between dispatches while a request waits.
	dispatchInterval = 20 * time.Millisecond
	// At most maxIdleCount servers are kept, each for idleServerTimeout.
	maxIdleCount      = 6
	idleServerTimeout = 30 * time.Second
	// For prestartDuration after a request that accepts old data, prestartCount
	// unused servers are kept within prestartMaxAge of the newest snapshot.
	prestartDuration = 10 * time.Minute
	prestartCount    = 3
	prestartMaxAge   = 3 * time.Second
)

const methodReuse = "reuse"

// waiter is a request in the queue.
type waiter struct {
	principal   string
	requirement replica.Requirement
	rollsBack   bool
	queuedAt    time.Time
	// result receives one value when the waiter is removed from the queue.
	result chan assignment
}

type assignment struct {
	server *server
	err    error
}

// serverPool assigns servers to requests.
type serverPool struct {
	replica     *replica.Replica
	startServer func(context.Context, *replica.Reservation) (*server, error)
	// canPrestart is false if an unused server would cost a full copy.
	canPrestart bool
	wakeUp      chan struct{}

	mutex    sync.Mutex
	waiters  []*waiter
	starting map[*replica.Reservation]bool
	// idleSince has the servers without a branch, and busySince those whose branch rolls back.
	idleSince, busySince map[*server]time.Time
	prestartUntil        time.Time
	isClosed             bool
}

func newServerPool(startServer func(context.Context, *replica.Reservation) (*server, error), canPrestart bool) *serverPool {
	return &serverPool{
		startServer: startServer, canPrestart: canPrestart, wakeUp: make(chan struct{}, 1),
		starting: map[*replica.Reservation]bool{}, idleSince: map[*server]time.Time{}, busySince: map[*server]time.Time{},
	}
}

// notify causes a dispatch.
func (p *serverPool) notify() {
	select {
	case p.wakeUp <- struct{}{}:
	default:
	}
}

// acquire returns a server that meets requirement. The caller passes it to recycle or discard.
func (p *serverPool) acquire(ctx context.Context, principal string, requirement replica.Requirement, rollsBack bool) (*server, error) {
	queued := &waiter{principal: principal, requirement: requirement, rollsBack: rollsBack, queuedAt: time.Now(), result: make(chan assignment, 1)}
	p.mutex.Lock()
	p.waiters = insertWaiter(p.waiters, queued)
	if p.canPrestart && requirement.AcceptsOldData() {
		p.prestartUntil = time.Now().Add(prestartDuration)
	}
	p.mutex.Unlock()
	p.notify()

	var cause error
	select {
	case result := <-queued.result:
		return result.server, result.err
	case <-ctx.Done():
		cause = context.Cause(ctx)
	case <-requirement.Expired():
		cause = fmt.Errorf("%w: replication is restarting", replica.ErrNotReady)
	}
	p.mutex.Lock()
	p.finishWaiter(queued, assignment{err: cause})
	p.mutex.Unlock()
	result := <-queued.result
	return result.server, result.err
}

// getLongestWait returns the time for which the oldest request has been in the queue, or 0.
func (p *serverPool) getLongestWait() (longest time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queued := range p.waiters {
		longest = max(longest, time.Since(queued.queuedAt))
	}
	return longest
}

// insertWaiter puts the nth request of a principal before the (n+1)th of any other.
func insertWaiter(waiters []*waiter, added *waiter) []*waiter {
	counts := map[string]int{}
	insertionIndex := len(waiters)
	for index, queued := range waiters {
		counts[queued.principal]++
		if queued.principal == added.principal {
			insertionIndex = len(waiters)
		} else if counts[queued.principal] > counts[added.principal]+1 {
			insertionIndex = min(insertionIndex, index)
		}
	}
	return slices.Insert(waiters, insertionIndex, added)
}

// finishWaiter requires the mutex. It does nothing if finished has its result.
func (p *serverPool) finishWaiter(finished *waiter, result assignment) {
	if index := slices.Index(p.waiters, finished); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		finished.result <- result
	}
}

// recycle takes back the server of a closed branch.
func (p *serverPool) recycle(ctx context.Context, returned *server) {
	if !returned.isReusable(ctx) {
		p.discard(returned)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	returned.method = methodReuse
	delete(p.busySince, returned)
	p.addIdle(returned)
}

func (p *serverPool) discard(discarded *server) {
	p.mutex.Lock()
	delete(p.busySince, discarded)
	p.mutex.Unlock()
	discarded.destroy()
	p.notify()
}

// addIdle requires the mutex.
func (p *serverPool) addIdle(added *server) {
	if p.isClosed {
		added.destroy()
		return
	}
	p.idleSince[added] = time.Now()
	p.notify()
}

// run dispatches until ctx ends. It then destroys the idle servers.
func (p *serverPool) run(ctx context.Context) {
	var starters sync.WaitGroup
	for ctx.Err() == nil {
		p.mutex.Lock()
		p.assignIdleServers()
		p.removeIdleServers()
		p.reserveServers(func(reservation *replica.Reservation) {
			p.starting[reservation] = true
			starters.Go(func() { p.start(ctx, reservation) })
		})
		interval := time.Second
		if len(p.waiters) > 0 {
			interval = dispatchInterval
		}
		p.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-p.wakeUp:
		case <-time.After(interval):
		}
	}
	starters.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for idle := range p.idleSince {
		idle.destroy()
	}
}

func (p *serverPool) start(ctx context.Context, reservation *replica.Reservation) {
	started, err := p.startServer(ctx, reservation)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.starting, reservation)
	if err == nil {
		p.addIdle(started)
		return
	}
	// One request reports each failure, so that it can go to another host.
	p.prestartUntil = time.Time{}
	if len(p.waiters) > 0 {
		p.finishWaiter(p.waiters[0], assignment{err: err})
	}
	p.notify()
}

// listIdleServers returns the servers with the newest data first. A used server,
// whose caches are warm, counts as usedBonus newer than it is.
func (p *serverPool) listIdleServers(usedBonus time.Duration) []*server {
	getRank := func(idle *server) time.Time {
		if idle.isUsed() {
			return idle.Position.Time.Add(usedBonus)
		}
		return idle.Position.Time
	}
	return slices.SortedFunc(maps.Keys(p.idleSince), func(a, b *server) int { return getRank(b).Compare(getRank(a)) })
}

func (p *serverPool) assignIdleServers() {
	for _, idle := range p.listIdleServers(prestartMaxAge) {
		index := slices.IndexFunc(p.waiters, func(queued *waiter) bool {
			return queued.requirement.IsMetBy(idle.Clone) && (queued.rollsBack || !idle.isUsed())
		})
		if index < 0 || idle.hasExited() {
			continue
		}
		delete(p.idleSince, idle)
		if p.waiters[index].rollsBack {
			p.busySince[idle] = time.Now()
		}
		p.finishWaiter(p.waiters[index], assignment{server: idle})
	}
}

func (p *serverPool) removeIdleServers() {
	// A used server never displaces a prestarted one, which would be started again.
	for index, idle := range p.listIdleServers(-prestartMaxAge) {
		if index >= maxIdleCount || time.Since(p.idleSince[idle]) > idleServerTimeout || idle.hasExited() || idle.IsObsolete() {
			delete(p.idleSince, idle)
			idle.destroy()
		}
	}
}

// capacity is a server that will be available soon.
type capacity struct {
	position  wal.Position
	freeSlots int
	isUnused  bool
}

// listCapacities returns the servers for which a request may wait, oldest data
// first. If they already occupy half of the cores, further ones would only slow
// them down, so their queues are unbounded.
func (p *serverPool) listCapacities() (capacities []*capacity, isSaturated bool) {
	activeCount := len(p.starting)
	for _, since := range p.busySince {
		if time.Since(since) < saturatedBranchDuration {
			activeCount++
		}
	}
	maxDuration, slotCount := expectedBranchDuration, queueLength
	if isSaturated = activeCount >= getMaxActiveCount(); isSaturated {
		maxDuration, slotCount = saturatedBranchDuration, math.MaxInt
	}
	for busy, since := range p.busySince {
		if time.Since(since) < maxDuration || busy.method != methodReuse && time.Since(since) < expectedFirstDuration {
			capacities = append(capacities, &capacity{position: busy.Position, freeSlots: slotCount - 1})
		}
	}
	for reservation := range p.starting {
		capacities = append(capacities, &capacity{position: reservation.Position, freeSlots: slotCount, isUnused: true})
	}
	slices.SortFunc(capacities, func(a, b *capacity) int { return cmp.Compare(a.position.LSN, b.position.LSN) })
	return capacities, isSaturated
}

func getMaxActiveCount() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// reserveServers calls start for each further server that the queue needs.
func (p *serverPool) reserveServers(start func(*replica.Reservation)) {
	capacities, isSaturated := p.listCapacities()
	for _, queued := range p.waiters {
		index := slices.IndexFunc(capacities, func(candidate *capacity) bool {
			return candidate.freeSlots > 0 && queued.requirement.IsMetAt(candidate.position) && (queued.rollsBack || candidate.isUnused)
		})
		if index < 0 {
			// On a saturated host, later requests collect for the next start.
			if len(p.starting) >= getMaxActiveCount() || (isSaturated && queued.rollsBack && len(p.starting) > 0) {
				continue
			}
			reservation := queued.requirement.Reserve()
			if reservation == nil {
				continue
			}
			start(reservation)
			index, capacities = len(capacities), append(capacities, &capacity{position: reservation.Position, freeSlots: queueLength})
		}
		chosen := capacities[index]
		if chosen.freeSlots, chosen.isUnused = chosen.freeSlots-1, false; !queued.rollsBack {
			chosen.freeSlots = 0
		}
	}
	if len(p.waiters) == 0 && time.Now().Before(p.prestartUntil) {
		p.prestartServer(start)
	}
}

// prestartServer calls start if too few unused servers have recent data.
func (p *serverPool) prestartServer(start func(*replica.Reservation)) {
	reservation := p.replica.ReserveSnapshot()
	if reservation == nil {
		return
	}
	count := len(p.starting)
	for idle := range p.idleSince {
		if !idle.isUsed() && reservation.Position.Time.Sub(idle.Position.Time) < prestartMaxAge {
			count++
		}
	}
	if count < prestartCount {
		start(reservation)
	}
}
