package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/receiver"
)

const (
	// maxFailpointCount spreads a failpoint over the first few times it is reached.
	maxFailpointCount = 3
	// failpointTimeout leaves the rest of faultTimeout for the recovery.
	failpointTimeout = 3 * time.Minute
	effectsInterval  = 500 * time.Millisecond
	// effectsSourceFormat has an effect for each destination. The generator's
	// emails are too rare to wait for.
	effectsSourceFormat = `UPDATE accounts SET points = points + 1 WHERE id = 1501;
-- pgland:effect webhook
SELECT '%[1]s' AS idempotency_key, jsonb_build_object('points', points) AS payload FROM pgland_new.accounts;
-- pgland:effect email
SELECT '%[1]s' AS idempotency_key, jsonb_build_object('to', 'a@example.com', 'subject', 'Points', 'body', points::text) AS payload FROM pgland_new.accounts;
`
)

func (s *suite) findLeader(ctx context.Context) (leader *devcluster.Process, err error) {
	err = waitUntil(ctx, func() bool {
		if status, err := s.traffic.api.GetStatus(ctx); err == nil {
			leader = s.cluster.GetProcess(status.Leader)
		}
		return leader != nil
	})
	return leader, err
}

// newLeaderLoss targets the leader, because no landing needs another server.
func newLeaderLoss(act action) func(context.Context, *suite) error {
	return func(ctx context.Context, s *suite) error {
		leader, err := s.findLeader(ctx)
		if err != nil {
			return err
		}
		var lostAt time.Time
		err = s.measureResume(ctx, s.options.ServerResumeLimit, func() error {
			lostAt = time.Now()
			return act(ctx, s, leader)
		}, func(context.Context) (func() time.Time, error) {
			return func() time.Time { return lostAt }, nil
		})
		return errors.Join(err, s.keepFault(ctx))
	}
}

// killServerDuringFreeze requires that no landing commits during a freeze, also under a new leader.
func killServerDuringFreeze(ctx context.Context, s *suite) error {
	const (
		reason = "fault suite"
		// The verdict of a whole series has no transaction ID, and writes nothing.
		countLandingsSQL = `SELECT count(transaction_id) FROM pgland.verdicts`
	)
	leader, err := s.findLeader(ctx)
	if err != nil {
		return err
	}
	state, err := s.traffic.api.Freeze(ctx, reason)
	if err != nil {
		return err
	}
	var initialCount, finalCount int
	err = errors.Join(s.traffic.queryValue(ctx, countLandingsSQL, &initialCount), killProcess(ctx, s, leader), waitUntil(ctx, func() bool {
		successor, err := s.findLeader(ctx)
		return err == nil && successor != leader
	}), s.keepFault(ctx), s.traffic.queryValue(ctx, countLandingsSQL, &finalCount))
	if err == nil && finalCount != initialCount {
		s.problems = append(s.problems, fmt.Sprintf("%d landings committed during the freeze %s", finalCount-initialCount, state.Freeze.ID))
	}
	_, unfreezeError := s.traffic.api.Unfreeze(ctx, state.Freeze.ID, reason)
	return errors.Join(err, unfreezeError)
}

// newFailpointFault leaves one server running until it reaches the failpoint, and
// then starts the others. A stopped server wakes up after they have taken over.
func newFailpointFault(name, signal string) func(context.Context, *suite) error {
	return func(ctx context.Context, s *suite) error {
		target := s.drawProcess(s.cluster.Servers)
		setting := fmt.Sprintf("%s=%s@%d", name, signal, 1+s.random.IntN(maxFailpointCount))
		for _, server := range s.cluster.Servers {
			if err := server.Stop(ctx); err != nil {
				return err
			}
		}
		if err := s.startProcess(ctx, target, setting); err != nil {
			return err
		}
		defer s.traffic.startEffectProposals(ctx)()
		waitContext, cancel := context.WithTimeout(ctx, failpointTimeout)
		defer cancel()
		err := waitUntil(waitContext, func() bool {
			main, isRunning := target.GetMainProcess()
			return !isRunning || main.IsPaused()
		})
		if err != nil {
			s.recordStall(ctx, fmt.Sprintf("%s did not reach the failpoint %s within %s: landings made no progress, or pgland was built without -tags failpoints",
				target.Name, setting, failpointTimeout))
			return target.Kill(ctx)
		}
		for _, server := range removeProcess(s.cluster.Servers, target) {
			if err := s.startProcess(ctx, server); err != nil {
				return err
			}
		}
		return s.keepFault(ctx)
	}
}

func newReceiverFault(mode receiver.Mode) func(context.Context, *suite) error {
	return func(ctx context.Context, s *suite) error {
		setMode := func(mode receiver.Mode) error {
			return errors.Join(
				s.cluster.SetReceiverBehavior(ctx, receiver.DestinationWebhook, receiver.Behavior{Mode: mode}),
				s.cluster.SetReceiverBehavior(ctx, receiver.DestinationEmail, receiver.Behavior{Mode: mode}))
		}
		if err := setMode(mode); err != nil {
			return err
		}
		_, err := s.traffic.runProposal(ctx, fmt.Sprintf(effectsSourceFormat, rand.Text()), 0)
		return errors.Join(err, s.keepFault(ctx), setMode(receiver.ModeNormal))
	}
}

// startEffectProposals lands proposals with effects until stop is called. The
// checker requires a verdict for one that stop abandons.
func (t *Traffic) startEffectProposals(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	t.authors.Go(func() {
		for clock.Sleep(ctx, effectsInterval) == nil {
			_, _ = t.runProposal(ctx, fmt.Sprintf(effectsSourceFormat, rand.Text()), 0)
		}
	})
	return stop
}
