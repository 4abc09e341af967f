package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

const (
	timedLandingInterval = 200 * time.Millisecond
	// rehearsedAheadCount keeps the time of a rehearsal out of the measurement.
	rehearsedAheadCount = 12
	commitTimeout       = 2 * time.Second

	causeFailover   = "a failover"
	causeLeaderLoss = "a change of leader"
)

// Resumption is the time for which landings stopped at a fault that another tool injected.
type Resumption struct {
	Cause     string    `json:"cause"`
	StartedAt time.Time `json:"started_at"`
	Seconds   float64   `json:"resume_s"`
}

// commitRun is a period in which one node accepted synchronous commits without a stall.
type commitRun struct {
	address         string
	firstAt, lastAt time.Time
}

// timedLanding has the leader that a server named just after the verdict.
type timedLanding struct {
	// decidedAt is on the primary's clock.
	decidedAt, landedAt time.Time
	leader              string
}

// availabilityLog infers failovers and losses of the leader from a client's view.
type availabilityLog struct {
	mutex    sync.Mutex
	runs     []commitRun
	landings []timedLanding
}

// watchAvailability commits on every node and lands small proposals until stopCtx ends.
func (t *Traffic) watchAvailability(ctx, stopCtx context.Context) error {
	list, err := nodes.Split(t.options.Checker.AdminURL)
	for _, node := range list {
		t.authors.Go(func() {
			node.Poll(stopCtx, pollInterval, commitTimeout, func(ctx context.Context, connection *pgx.Conn) error {
				tag, err := connection.Exec(ctx, commitSQL+" WHERE NOT pg_is_in_recovery()")
				if err == nil && tag.RowsAffected() > 0 {
					t.availability.addCommit(node.Address, time.Now())
				}
				return err
			}, func() {})
		})
	}
	rehearsed := make(chan string, rehearsedAheadCount)
	var rehearsers sync.WaitGroup
	for range rehearsedAheadCount {
		rehearsers.Go(func() {
			for clock.Sleep(stopCtx, pollInterval) == nil {
				if id, err := t.rehearseSmallProposal(ctx); err == nil {
					rehearsed <- id
				}
			}
		})
	}
	t.authors.Go(func() { rehearsers.Wait(); close(rehearsed) })
	t.authors.Go(func() {
		for id := range rehearsed {
			t.timeLanding(ctx, id)
		}
	})
	return err
}

func (t *Traffic) timeLanding(ctx context.Context, id string) {
	requestedAt := time.Now()
	verdict, err := t.landSmallProposal(ctx, id)
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.result.Problems = append(t.result.Problems, fmt.Sprintf("land the timed proposal %s: %v", id, err))
		return
	}
	landing := timedLanding{decidedAt: verdict.DecidedAt, landedAt: time.Now()}
	if status, err := t.api.GetStatus(ctx); err == nil {
		landing.leader = status.Leader
	}
	t.availability.landings = append(t.availability.landings, landing)
	_ = clock.Sleep(ctx, timedLandingInterval-time.Since(requestedAt))
}

func (l *availabilityLog) addCommit(address string, committedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.runs) - 1; last >= 0 && l.runs[last].address == address && committedAt.Sub(l.runs[last].lastAt) <= maxCommitStall {
		l.runs[last].lastAt = committedAt
	} else {
		l.runs = append(l.runs, commitRun{address, committedAt, committedAt})
	}
}

// listResumptions times a failover as the suite does. The loss of a leader runs from
// the previous verdict, and is left out if the database stalled too.
func (l *availabilityLog) listResumptions() (resumptions []Resumption) {
	findRun := func(moment time.Time) int {
		index, _ := slices.BinarySearchFunc(l.runs, moment, func(run commitRun, moment time.Time) int { return run.firstAt.Compare(moment) })
		return max(index-1, 0)
	}
	add := func(cause string, startedAt, landedAt time.Time) {
		resumptions = append(resumptions, Resumption{cause, startedAt, max(landedAt.Sub(startedAt), time.Millisecond).Seconds()})
	}
	for index := 1; index < len(l.runs); index++ {
		old := l.runs[index-1]
		// A verdict of the old primary is also reported after the failover.
		midpoint := old.lastAt.Add(l.runs[index].firstAt.Sub(old.lastAt) / 2)
		next := slices.IndexFunc(l.landings, func(landing timedLanding) bool {
			return landing.decidedAt.After(midpoint) && landing.landedAt.After(midpoint)
		})
		if old.address != l.runs[index].address && next >= 0 {
			add(causeFailover, l.runs[max(findRun(l.landings[next].landedAt), index)].firstAt, l.landings[next].landedAt)
		}
	}
	var previous timedLanding
	for _, landing := range l.landings {
		if landing.leader == "" {
			continue
		}
		if previous.leader != "" && previous.leader != landing.leader && findRun(previous.landedAt) == findRun(landing.landedAt) {
			add(causeLeaderLoss, previous.landedAt, landing.landedAt)
		}
		previous = landing
	}
	return resumptions
}

// checkResumptions returns a problem for each one over its default limit.
func checkResumptions(resumptions []Resumption) (problems []string) {
	limits := map[string]time.Duration{causeFailover: DefaultFailoverLimit, causeLeaderLoss: DefaultServerResumeLimit}
	for _, resumption := range resumptions {
		if limit := limits[resumption.Cause]; resumption.Seconds > limit.Seconds() {
			problems = append(problems, fmt.Sprintf("%s, over the limit of %s", resumption, limit))
		}
	}
	return problems
}

// String describes the resumption.
func (r Resumption) String() string {
	return fmt.Sprintf("landings resumed %.2f s after %s at %s", r.Seconds, r.Cause, r.StartedAt.UTC().Format(time.TimeOnly))
}
