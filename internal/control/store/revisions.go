package store

import (
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// RevisionError means that a submission cannot be a revision of its change. Nothing was stored.
type RevisionError struct {
	Message string
	Hint    string
	// IsForbidden is true if the submitter may not replace the previous revision, and false if that has landed.
	IsForbidden bool
}

func (e *RevisionError) Error() string { return e.Message }

// duplicatesColumn has the newest open or landed proposals with the file of the open proposal p.
const duplicatesColumn = `CASE WHEN p.state IN ` + openStates + ` THEN (SELECT jsonb_agg(duplicate) FROM (
	SELECT id, EXISTS (SELECT FROM pgland.verdicts WHERE proposal_id = other.id AND confirmed OFFSET 0) AS has_landed FROM pgland.proposals other
	WHERE source_hash = p.source_hash AND state <> 'refused' AND series_id IS NULL AND id <> p.id ORDER BY sequence_number DESC LIMIT 5) duplicate) END`

// queueReferences stores the change key and the ticket of the proposal with id, if batch has inserted it.
func queueReferences(batch *pgx.Batch, id string, submission Submission) {
	if submission.TicketURL != "" {
		batch.Queue(`UPDATE pgland.proposals SET ticket_url = $2 WHERE id = $1`, id, submission.TicketURL)
	}
	if submission.ChangeKey != "" {
		batch.Queue(`SELECT pgland.add_revision(p, $2, $3) FROM pgland.proposals p WHERE id = $1`, id, submission.ChangeKey, submission.CanCancel)
	}
}

// convertRevisionError converts the errors of pgland.add_revision, and returns any other err unchanged.
func convertRevisionError(err error) error {
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return err
	}
	switch databaseError.Code {
	case sqlstate.RevisionUnconfirmed:
		return ErrUnconfirmed
	case sqlstate.RevisionLanded, sqlstate.RevisionForbidden:
		return &RevisionError{Message: databaseError.Message, Hint: databaseError.Hint, IsForbidden: databaseError.Code == sqlstate.RevisionForbidden}
	}
	return err
}
