package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/verify/nodes"
	"github.com/pgland/pgland/internal/verify/storage"
)

const (
	standbyPollInterval = 50 * time.Millisecond
	// maxCountedIntervals caps what two consecutive samples add to a lower bound. In
	// a longer gap the whole node may have been paused, which is not a landing's doing.
	maxCountedIntervals = 7

	landingApplicationName = "pgland_landing"
	productPrefix          = "pgland_"
)

// session is a landing, or a session that waits for a lock.
type session struct {
	PID                              int32
	ApplicationName                  string
	TransactionStart, StatementStart time.Time
	// SampledAt, like the two starts, is on the node's clock.
	SampledAt time.Time
	WaitEvent string
	// Query is the beginning of a landing's statement.
	Query    string
	Blockers []int32
}

// waitKey identifies one customer statement and one landing transaction.
type waitKey struct {
	customerPID, landingPID      int32
	statementStart, landingStart int64
}

// wait is a run of consecutive samples with the same waitKey.
type wait struct {
	waitKey
	waitEvent string
	// landingActivities is what the landing was seen doing, without repetitions.
	landingActivities []string
	// longestGap is the longest time without a sample, up to the loss of the connection.
	longestGap time.Duration
	// The wait lies between notBefore and notAfter.
	notBefore, notAfter time.Time
	// The wait had begun by firstSeenAt. It was certainly going on at countedUntil.
	firstSeenAt, countedUntil time.Time
	lowerBound                time.Duration
}

// waitSampler attributes the lock waits on one node to landings. Its times are
// on the checker's monotonic clock.
type waitSampler struct {
	node          nodes.Node
	interval      time.Duration
	lastStartedAt time.Time
	open          map[waitKey]*wait
	// The remaining fields can be read once run has returned.
	finished    []*wait
	sampleCount int64
	maxGap      time.Duration
}

func newWaitSampler(node nodes.Node, interval time.Duration) *waitSampler {
	return &waitSampler{node: node, interval: interval, open: map[waitKey]*wait{}}
}

func (s *waitSampler) run(ctx context.Context) {
	var clock nodeClock
	s.node.Poll(ctx, 0, streamDuration+sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		if connection.PgConn().ParameterStatus("in_hot_standby") == "on" {
			nodes.Sleep(ctx, standbyPollInterval)
			return connection.Ping(ctx)
		}
		return streamSamples(ctx, connection.PgConn(), s.interval, func(next sample, receivedAt time.Time) {
			delay := clock.estimateDelay(next.EndedAt, receivedAt)
			s.addSample(next.Sessions, receivedAt.Add(next.StartedAt.Sub(next.EndedAt)-delay), receivedAt.Add(-delay))
		})
	}, func() {
		s.finishWaits(nil, time.Now())
		s.lastStartedAt = time.Time{}
	})
}

// addSample takes the sessions as they were at some moment from startedAt to endedAt.
func (s *waitSampler) addSample(sessions []session, startedAt, endedAt time.Time) {
	if s.lastStartedAt.IsZero() {
		s.lastStartedAt = startedAt
	}
	s.sampleCount++
	s.maxGap = max(s.maxGap, endedAt.Sub(s.lastStartedAt))
	current := attributeWaits(sessions)
	s.finishWaits(current, endedAt)
	for key, waiter := range current {
		if ongoing := s.open[key]; ongoing != nil {
			ongoing.lowerBound += min(startedAt.Sub(ongoing.countedUntil), maxCountedIntervals*s.interval)
			ongoing.countedUntil = startedAt
		} else {
			// The wait began after the previous sample, the statement and the landing.
			maxAge := waiter.SampledAt.Sub(time.UnixMicro(max(key.statementStart, key.landingStart)))
			notBefore := getLater(s.lastStartedAt, startedAt.Add(-max(maxAge, 0)))
			s.open[key] = &wait{waitKey: key, waitEvent: waiter.WaitEvent, notBefore: notBefore, firstSeenAt: endedAt, countedUntil: endedAt}
		}
	}
	for _, landing := range sessions {
		activity := fmt.Sprintf("%s in %q", cmp.Or(landing.WaitEvent, "CPU"), landing.Query)
		for key, ongoing := range s.open {
			if key.landingPID == landing.PID && !slices.Contains(ongoing.landingActivities, activity) {
				ongoing.landingActivities = append(ongoing.landingActivities, activity)
			}
		}
	}
	s.lastStartedAt = startedAt
}

func (s *waitSampler) finishWaits(current map[waitKey]session, endedBy time.Time) {
	for key, ongoing := range s.open {
		ongoing.longestGap = max(ongoing.longestGap, endedBy.Sub(s.lastStartedAt))
		if _, continues := current[key]; !continues {
			ongoing.notAfter = endedBy
			s.finished = append(s.finished, ongoing)
			delete(s.open, key)
		}
	}
}

// attributeWaits maps each customer that a landing blocks, directly or through
// other waiting sessions, to its session.
func attributeWaits(sessions []session) map[waitKey]session {
	blockedBy := map[int32][]session{}
	for _, waiter := range sessions {
		for _, blocker := range waiter.Blockers {
			blockedBy[blocker] = append(blockedBy[blocker], waiter)
		}
	}
	waits := map[waitKey]session{}
	for _, landing := range sessions {
		if landing.ApplicationName != landingApplicationName {
			continue
		}
		isVisited := map[int32]bool{}
		for queue := []int32{landing.PID}; len(queue) > 0; queue = queue[1:] {
			for _, waiter := range blockedBy[queue[0]] {
				if isVisited[waiter.PID] {
					continue
				}
				isVisited[waiter.PID], queue = true, append(queue, waiter.PID)
				if !strings.HasPrefix(waiter.ApplicationName, productPrefix) && waiter.ApplicationName != storage.ApplicationName {
					waits[waitKey{waiter.PID, landing.PID, waiter.StatementStart.UnixMicro(), landing.TransactionStart.UnixMicro()}] = waiter
				}
			}
		}
	}
	return waits
}
