package verify

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/verify/nodes"
)

const (
	standbyPollInterval = 50 * time.Millisecond
	// maxCountedIntervals caps what two consecutive samples add to a lower bound. In
	// a longer gap the whole node may have been paused, which is not a landing's doing.
	maxCountedIntervals = 7

	landingApplicationName = "pgland_landing"
	productPrefix          = "pgland_"
)

// sessionsSQL returns no rows unless a landing has a transaction open.
// pg_blocking_pids also names a session that is merely ahead in a lock's queue.
const sessionsSQL = `
	WITH sessions AS MATERIALIZED (
		SELECT pid, application_name, xact_start, query_start, wait_event_type, wait_event
		FROM pg_stat_get_activity(NULL) WHERE xact_start IS NOT NULL AND backend_type = 'client backend')
	SELECT pid, application_name, xact_start, coalesce(query_start, xact_start), clock_timestamp(), coalesce(wait_event, ''),
	       CASE WHEN application_name <> $1 THEN pg_blocking_pids(pid) END
	FROM sessions
	WHERE (wait_event_type = 'Lock' OR application_name = $1) AND EXISTS (SELECT FROM sessions WHERE application_name = $1)`

// session is a landing, or a session that waits for a lock.
type session struct {
	PID                              int32
	ApplicationName                  string
	TransactionStart, StatementStart time.Time
	// SampledAt, like the two starts, is on the node's clock.
	SampledAt time.Time
	WaitEvent string
	Blockers  []int32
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
	// The wait lies between notBefore and notAfter.
	notBefore, notAfter time.Time
	// The wait had begun by firstReceivedAt. It was certainly going on at countedUntil.
	firstReceivedAt, countedUntil time.Time
	lowerBound                    time.Duration
}

// waitSampler attributes the lock waits on one node to landings. Its times are
// on the checker's monotonic clock.
type waitSampler struct {
	node       nodes.Node
	interval   time.Duration
	lastSentAt time.Time
	open       map[waitKey]*wait
	// The remaining fields can be read once run has returned.
	finished    []*wait
	sampleCount int64
	maxGap      time.Duration
}

func newWaitSampler(node nodes.Node, interval time.Duration) *waitSampler {
	return &waitSampler{node: node, interval: interval, open: map[waitKey]*wait{}}
}

func (s *waitSampler) run(ctx context.Context) {
	s.node.Poll(ctx, s.interval, sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		if connection.PgConn().ParameterStatus("in_hot_standby") == "on" {
			nodes.Sleep(ctx, standbyPollInterval)
			return connection.Ping(ctx)
		}
		sentAt := time.Now()
		rows, _ := connection.Query(ctx, sessionsSQL, landingApplicationName)
		sessions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[session])
		if err == nil {
			s.addSample(sessions, sentAt, time.Now())
		}
		return err
	}, func() {
		s.finishWaits(nil, time.Now())
		s.lastSentAt = time.Time{}
	})
}

// addSample takes the sessions as they were at some moment from sentAt to receivedAt.
func (s *waitSampler) addSample(sessions []session, sentAt, receivedAt time.Time) {
	if s.lastSentAt.IsZero() {
		s.lastSentAt = sentAt
	}
	s.sampleCount++
	s.maxGap = max(s.maxGap, receivedAt.Sub(s.lastSentAt))
	current := attributeWaits(sessions)
	s.finishWaits(current, receivedAt)
	for key, waiter := range current {
		if ongoing := s.open[key]; ongoing != nil {
			ongoing.lowerBound += min(sentAt.Sub(ongoing.countedUntil), maxCountedIntervals*s.interval)
			ongoing.countedUntil = sentAt
		} else {
			// The wait began after the previous sample, the statement and the landing.
			maxAge := waiter.SampledAt.Sub(time.UnixMicro(max(key.statementStart, key.landingStart)))
			notBefore := getLater(s.lastSentAt, sentAt.Add(-max(maxAge, 0)))
			s.open[key] = &wait{waitKey: key, waitEvent: waiter.WaitEvent, notBefore: notBefore, firstReceivedAt: receivedAt, countedUntil: receivedAt}
		}
	}
	s.lastSentAt = sentAt
}

func (s *waitSampler) finishWaits(current map[waitKey]session, endedBy time.Time) {
	for key, ongoing := range s.open {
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
				if !strings.HasPrefix(waiter.ApplicationName, productPrefix) {
					waits[waitKey{waiter.PID, landing.PID, waiter.StatementStart.UnixMicro(), landing.TransactionStart.UnixMicro()}] = waiter
				}
			}
		}
	}
	return waits
}
