package checker

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/checker/storage"
)

const (
	standbyPollInterval = 50 * time.Millisecond
	// maxCountedIntervals caps what two consecutive samples add to wait.runningTime.
	maxCountedIntervals = 7

	landingApplicationName  = "pgland_landing"
	watchdogApplicationName = "pgland_watchdog"
	productPrefix           = "pgland_"
)

// session is a landing, a watchdog, or a session that waits for a lock.
type session struct {
	PID             int32
	ApplicationName string
	// The times are on the node's clock. Blockers was read just after SampledAt.
	TransactionStart, StatementStart, SampledAt time.Time
	WaitEvent                                   string
	// Query is the beginning of a landing's statement.
	Query    string
	Blockers []int32
}

// waiter is a session that a landing blocks, directly or through other sessions.
type waiter struct {
	session
	// blockedSince is the latest start of the lock waits that lead to the landing,
	// on the node's clock. It is zero if one of them is unknown.
	blockedSince time.Time
}

// waitKey identifies one customer statement and one landing transaction.
type waitKey struct {
	customerPID, landingPID      int32
	statementStart, landingStart int64
}

// wait is a run of consecutive samples with the same waitKey.
type wait struct {
	waitKey
	waitEvent         string
	landing, watchdog timeline
	// The wait lies between notBefore and notAfter, and includes certainSince to
	// certainUntil. The sample that ended at firstSeenAt was the first to show it.
	notBefore, certainSince, firstSeenAt, certainUntil, notAfter time.Time
	// runningTime is the part between samples in which the node cannot have been paused.
	runningTime time.Duration
	longestGap  time.Duration
	// isCutOff is true if the connection was lost during the wait.
	isCutOff bool
}

// waitSampler attributes the lock waits on one node to landings. Its times are
// on the checker's monotonic clock.
type waitSampler struct {
	node          nodes.Node
	stream        *sampleStream
	limit         time.Duration
	lastStartedAt time.Time
	open          map[waitKey]*wait
	// watchdogPIDs has each landing process's watchdog, once that has waited for it.
	watchdogPIDs map[int32]int32
	// The remaining fields can be read once run has returned.
	finished    []*wait
	sampleCount int64
	maxGap      time.Duration
	// longGaps are those between samples that could hide a wait above limit.
	longGaps []interval
}

func newWaitSampler(node nodes.Node, interval, limit time.Duration) *waitSampler {
	return &waitSampler{node: node, stream: newSampleStream(interval, limit), limit: limit, open: map[waitKey]*wait{}, watchdogPIDs: map[int32]int32{}}
}

func (s *waitSampler) run(ctx context.Context) {
	var waker sync.WaitGroup
	defer waker.Wait()
	waker.Go(func() { s.node.Poll(ctx, s.stream.interval, sampleTimeout, s.stream.wakeAfterClockStep, func() {}) })
	var nodeTime nodeClock
	s.node.Poll(ctx, 0, streamDuration+sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		if connection.PgConn().ParameterStatus("in_hot_standby") == "on" {
			_ = clock.Sleep(ctx, standbyPollInterval) // Ping returns the same error.
			return connection.Ping(ctx)
		}
		return s.stream.read(ctx, connection.PgConn(), func(next sample, receivedAt time.Time) {
			s.addSample(next, receivedAt.Add(-nodeTime.estimateDelay(next.SentAt, receivedAt)))
		})
	}, func() {
		s.stream.latest.Store(nil)
		for _, ongoing := range s.open {
			ongoing.isCutOff = true
		}
		s.finishWaits(nil, time.Now())
		s.lastStartedAt = time.Time{}
	})
}

// addSample takes a sample, and its SentAt on the checker's clock.
func (s *waitSampler) addSample(next sample, sentAt time.Time) {
	if s.lastStartedAt.IsZero() {
		s.lastStartedAt = sentAt.Add(next.StartedAt.Sub(next.SentAt))
	}
	// The node's clock can step in the middle of a sample.
	convertTime := func(nodeTime time.Time) time.Time {
		return getLater(s.lastStartedAt, sentAt.Add(min(nodeTime.Sub(next.SentAt), 0)))
	}
	endedAt := convertTime(next.EndedAt)
	s.countSample(endedAt)
	current := attributeWaits(next)
	s.finishWaits(current, endedAt)
	for key, blocked := range current {
		sampledAt := convertTime(blocked.SampledAt)
		if ongoing := s.open[key]; ongoing != nil {
			ongoing.runningTime += min(sampledAt.Sub(ongoing.certainUntil), maxCountedIntervals*s.stream.interval)
			ongoing.certainUntil = sampledAt
			continue
		}
		started := &wait{waitKey: key, waitEvent: blocked.WaitEvent, notBefore: s.lastStartedAt,
			certainSince: endedAt, firstSeenAt: endedAt, certainUntil: endedAt}
		// The wait began after the statement and the landing. A start in the future
		// precedes a backward step of the clock.
		if earliest := time.UnixMicro(max(key.statementStart, key.landingStart)); !earliest.After(blocked.SampledAt) {
			started.notBefore = convertTime(earliest)
		}
		// An earlier blockedSince is from a wait that the landing did not cause at first.
		if since := convertTime(blocked.blockedSince); since.After(started.notBefore) {
			started.certainSince, started.certainUntil = since, sampledAt
			// A long gap can hide an earlier wait of the statement for another lock.
			if endedAt.Sub(s.lastStartedAt) <= maxCountedIntervals*s.stream.interval {
				started.notBefore = since
			}
		}
		s.open[key] = started
	}
	s.recordActivities(next, endedAt)
	s.lastStartedAt = convertTime(next.StartedAt)
}

func (s *waitSampler) countSample(endedAt time.Time) {
	s.sampleCount++
	gap := endedAt.Sub(s.lastStartedAt)
	if s.maxGap = max(s.maxGap, gap); gap > s.limit {
		s.longGaps = append(s.longGaps, interval{s.lastStartedAt, endedAt})
	}
}

func (s *waitSampler) recordActivities(next sample, sampledAt time.Time) {
	for _, observed := range next.Sessions {
		if observed.ApplicationName == watchdogApplicationName && len(observed.Blockers) > 0 {
			s.watchdogPIDs[observed.Blockers[0]] = observed.PID
		}
		for key, ongoing := range s.open {
			switch observed.PID {
			case key.landingPID:
				ongoing.landing.addSample(observed, next.Processes[observed.PID], sampledAt)
			case s.watchdogPIDs[key.landingPID]:
				ongoing.watchdog.addSample(observed, next.Processes[observed.PID], sampledAt)
			}
		}
	}
}

func (s *waitSampler) finishWaits(current map[waitKey]waiter, endedBy time.Time) {
	for key, ongoing := range s.open {
		ongoing.longestGap = max(ongoing.longestGap, endedBy.Sub(s.lastStartedAt))
		if _, continues := current[key]; !continues {
			ongoing.notAfter = endedBy
			ongoing.landing.extend(endedBy)
			ongoing.watchdog.extend(endedBy)
			s.finished = append(s.finished, ongoing)
			delete(s.open, key)
		}
	}
}

// attributeWaits finds each customer that a landing blocks.
func attributeWaits(next sample) map[waitKey]waiter {
	waits := map[waitKey]waiter{}
	for _, landing := range next.Sessions {
		if landing.ApplicationName != landingApplicationName {
			continue
		}
		// A breadth-first search reaches each session by its shortest chain.
		isVisited := map[int32]bool{}
		for queue := []waiter{{landing, landing.TransactionStart}}; len(queue) > 0; queue = queue[1:] {
			for _, observed := range next.Sessions {
				if isVisited[observed.PID] || !slices.Contains(observed.Blockers, queue[0].PID) {
					continue
				}
				blocked := waiter{session: observed}
				// A start after SampledAt belongs to the session's next wait.
				if start := next.WaitStarts[observed.PID]; !start.IsZero() && start.Before(observed.SampledAt) && !queue[0].blockedSince.IsZero() {
					blocked.blockedSince = getLater(start, queue[0].blockedSince)
				}
				isVisited[observed.PID], queue = true, append(queue, blocked)
				if !strings.HasPrefix(observed.ApplicationName, productPrefix) && observed.ApplicationName != storage.ApplicationName {
					waits[waitKey{observed.PID, landing.PID, observed.StatementStart.UnixMicro(), landing.TransactionStart.UnixMicro()}] = blocked
				}
			}
		}
	}
	return waits
}
