package outbox

// A restored disk snapshot equals a restarted database, although emails may have been
// sent after the snapshot. pgland.check_history records each restart that no running
// server observed, and the emails of the landings that were requested before it are not sent.

import (
	"errors"
	"time"

	"github.com/pgland/pgland/model"
)

// restartObserverTimeout is the time in which a running server can report that it observed a restart which a new server found first.
const restartObserverTimeout = 5 * time.Second

// restartAgeExpression is the time since the detection of the first unattended restart that affects the row e of pgland.effects, or NULL.
const restartAgeExpression = `(
  SELECT now() - detected_at FROM pgland.unattended_restarts r
  WHERE r.id > e.resolved_restart_id AND (e.sequence_number <= last_effect_number
    OR proposal_ids && (SELECT ARRAY[p.id, p.series_id] FROM pgland.proposals p WHERE p.id = e.proposal_id))
  ORDER BY r.id LIMIT 1)`

var errUnattendedRestart = errors.New("PostgreSQL restarted while no pgland server ran, or one of them was lost with it, so a restore may have erased the record of this email: resend it if the database was not restored")

// newRestartOutcome returns the outcome of an email for which restartAgeExpression is restartAge.
func newRestartOutcome(restartAge time.Duration) outcome {
	if restartAge < restartObserverTimeout {
		return outcome{state: model.DeliveryPending, err: errUnattendedRestart, minRetryDelay: time.Second}
	}
	return outcome{state: model.DeliveryInDoubt, err: errUnattendedRestart}
}
