package faults

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pgland/pgland/internal/dev/devcluster"
)

const (
	maxClockSkewSeconds = 60
	rejoinTimeout       = 45 * time.Second
)

func newFailover(act action) func(context.Context, *suite) error {
	return func(ctx context.Context, s *suite) error {
		primary, err := s.findPrimary(ctx)
		if err != nil {
			return err
		}
		return s.runFailover(ctx, primary, func() error { return act(ctx, s, primary) })
	}
}

// keepOldPrimaryRunning promotes a standby while the old primary stays writable
// and reachable by every server, branch host and customer.
func keepOldPrimaryRunning(ctx context.Context, s *suite) error {
	primary, err := s.findPrimary(ctx)
	if err != nil {
		return err
	}
	isPatroni := s.cluster.GetOptions().Patroni
	var standbyNames []string
	for _, standby := range removeProcess(s.cluster.Nodes, primary) {
		standbyNames = append(standbyNames, standby.Name)
	}
	return s.runFailover(ctx, primary, func() error {
		if isPatroni {
			// A stopped Patroni neither renews its lease nor demotes its PostgreSQL.
			if err := primary.SignalMainProcess(syscall.SIGSTOP); err != nil {
				return err
			}
		}
		return s.cluster.Partition([]string{primary.Name}, standbyNames)
	})
}

func (s *suite) runFailover(ctx context.Context, oldPrimary *devcluster.Process, interrupt func() error) error {
	if err := s.cluster.WaitForFailoverCandidate(ctx); err != nil {
		return err
	}
	if err := s.measureResume(ctx, s.options.FailoverLimit, interrupt, func(ctx context.Context) (func() time.Time, error) {
		return s.watchNewPrimary(ctx, oldPrimary)
	}); err != nil {
		return err
	}
	// The old primary comes back, unless it was killed, and believes that it still is one.
	s.cluster.Heal()
	if err := errors.Join(oldPrimary.GetInstance().Resume(), s.keepFault(ctx)); err != nil {
		return err
	}
	switch {
	case !s.cluster.GetOptions().Patroni:
		return s.cluster.Rejoin(ctx, oldPrimary)
	case devcluster.IsPatroniOutdated():
		// If it were resumed, it could become the leader again and discard confirmed commits.
		return oldPrimary.Kill(ctx)
	default:
		return nil
	}
}

// restoreReplication waits for every standby, and rebuilds one that does not
// stream in time. Patroni does not notice every diverged timeline.
func (s *suite) restoreReplication(ctx context.Context) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, rejoinTimeout)
		_, err := s.cluster.WaitForReplication(attemptCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		primary, err := s.cluster.FindPrimary(ctx)
		if err != nil {
			continue
		}
		for _, node := range removeProcess(s.cluster.Nodes, primary) {
			// The division fails unless the node streams. One at a time keeps a majority of the disks.
			if execute(ctx, node, "SELECT 1 / count(*) FROM pg_stat_wal_receiver WHERE status = 'streaming'") != nil {
				s.options.Logger.Warn("rebuilding a standby that does not stream", "name", node.Name)
				if err := wipeDisk(ctx, s, node); err != nil {
					return err
				}
				break
			}
		}
	}
}

// loseQuorum leaves the primary without a reachable standby.
func loseQuorum(ctx context.Context, s *suite) error {
	standbys, err := s.listStandbys(ctx)
	for _, standby := range standbys {
		act := []action{killProcess, pauseProcess}[s.random.IntN(2)]
		err = errors.Join(err, act(ctx, s, standby))
	}
	return errors.Join(err, s.keepFault(ctx))
}

// dropSlots drops each of pgland's replication slots.
func dropSlots(ctx context.Context, s *suite) error {
	primary, err := s.findPrimary(ctx)
	if err != nil {
		return err
	}
	// A reader can reconnect between the termination and the drop.
	var lastErr error
	if err := waitUntil(ctx, func() bool {
		lastErr = execute(ctx, primary, `DO $$
			DECLARE slot record;
			BEGIN
			  FOR slot IN SELECT * FROM pg_replication_slots WHERE starts_with(slot_name, 'pgland') LOOP
			    PERFORM pg_terminate_backend(slot.active_pid, 5000);
			    PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = slot.slot_name AND NOT temporary;
			  END LOOP;
			  IF slot IS NULL THEN RAISE 'pgland has no replication slot'; END IF;
			END $$`)
		return lastErr == nil
	}); err != nil {
		return errors.Join(err, lastErr)
	}
	return s.keepFault(ctx)
}

// shiftStoredTimes moves every heartbeat and lease by the same offset. To pgland
// that looks like a step of the primary's clock, which a test on one machine
// must not change.
func shiftStoredTimes(ctx context.Context, s *suite) error {
	primary, err := s.findPrimary(ctx)
	if err != nil {
		return err
	}
	offsetSeconds := s.random.IntN(2*maxClockSkewSeconds+1) - maxClockSkewSeconds
	if err := execute(ctx, primary, fmt.Sprintf(`DO $$
		DECLARE target record;
		BEGIN
		  FOR target IN
		    SELECT table_name, column_name FROM information_schema.columns
		    WHERE table_schema = 'pgland' AND table_name IN ('servers', 'leader', 'branch_hosts', 'effects') AND udt_name = 'timestamptz'
		  LOOP
		    EXECUTE format($sql$UPDATE pgland.%%1$I SET %%2$I = %%2$I + interval '%d s' WHERE ctid = ANY (ARRAY(
		      SELECT ctid FROM pgland.%%1$I WHERE %%2$I > now() - interval '10 s' FOR NO KEY UPDATE SKIP LOCKED))$sql$, target.table_name, target.column_name);
		    COMMIT;
		  END LOOP;
		END $$`, offsetSeconds)); err != nil {
		return err
	}
	return s.keepFault(ctx)
}
