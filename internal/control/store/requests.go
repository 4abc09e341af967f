package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

const (
	idLength = 12
	// submissionTimeout is the deadline of a proposal until a server claims it.
	submissionTimeout = 6 * time.Hour
	// LandingTimeout is the time from the last of the landing request, the
	// rehearsal and the approval to the refusal of a proposal that cannot land.
	LandingTimeout = time.Hour
)

// Submission is a valid proposal file and its author.
type Submission struct {
	Submitter string
	// ActsFor, unless it is empty, is the person for whom Submitter acts.
	ActsFor        string
	Role           string
	IdempotencyKey string
	Title          string
	// Source is the file as UTF-8 text.
	Source string
	// DriftPercent is the file's drift limit.
	DriftPercent float64
	// DriftMaxCount is the N of the directive "drift max N", or 0.
	DriftMaxCount int64
	// HasRowValues makes Source expire with the proposal's other row values.
	HasRowValues bool
	// IsErasure is true for a file with an erasure directive.
	IsErasure bool
	// IsSeries is true for a file with a batch directive, and for one with schema steps, which also sets IsMigration.
	IsSeries    bool
	IsMigration bool
	// AfterID, unless it is empty, is the proposal that must land first.
	AfterID string
	// RevertsID, unless it is empty, is the landed proposal that the file undoes.
	RevertsID string
	// ChangeKey, unless it is empty, makes the proposal the newest revision of that change.
	ChangeKey string
	// CanCancel allows the proposal to replace an open revision of another submitter.
	CanCancel bool
	TicketURL string
	// Land requests the landing as soon as the rehearsal passes.
	Land bool
	// LandingTimes apply with Land.
	LandingTimes model.LandingTimes
	// MaxOpenProposals limits the open proposals of all submitters. 0 is no limit.
	MaxOpenProposals int
	// MaxOpenPerSubmitter limits those of Submitter. 0 is no limit.
	MaxOpenPerSubmitter int
}

// Submit stores a proposal durably. If the submitter has used the idempotency
// key before, it returns that proposal, and requests its landing if submission.Land is set.
func (s *Store) Submit(ctx context.Context, submission Submission) (model.Proposal, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return model.Proposal{}, err
	}
	err = s.checkPredecessor(ctx, submission.AfterID)
	if err != nil {
		return model.Proposal{}, err
	}
	sourceHash := computeSourceHash(submission.Source)
	newID := newProposalID()
	var id string
	var isSame, isLandRequested, isReverted, isSubmitterAtLimit bool
	batch := newWrite()
	batch.Queue(`
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, min_lsn, deadline,
		  land_requested_by, land_requested_at, drift_percent, source_hash, drift_max_count, source_has_row_values, strategy, after_id, reverts_id, acts_for, is_migration)
		SELECT $1, $2, $3, $4, $5, $6, pg_current_wal_insert_lsn(), now() + $7, CASE WHEN $8 THEN $2 END, CASE WHEN $8 THEN now() END, $10, $11, $12, $13,
		  CASE WHEN $14 THEN 'series' ELSE '' END, nullif($15, ''), nullif($17, ''), nullif($19, ''), $20
		WHERE ($9 = 0 OR (SELECT count(*) FROM pgland.proposals WHERE state IN `+openStates+`) < $9)
		  AND ($18 = 0 OR (SELECT count(*) FROM pgland.proposals WHERE state IN `+openStates+` AND submitter = $2) < $18)
		  AND (NOT $14 OR (SELECT count(*) FROM pgland.proposals WHERE state IN `+openStates+` AND strategy = 'series') < $16)
		  AND NOT EXISTS (SELECT FROM pgland.proposals WHERE reverts_id = $17 AND state = 'landed')
		ON CONFLICT (submitter, idempotency_key) DO NOTHING`,
		newID, submission.Submitter, submission.IdempotencyKey, submission.Role,
		submission.Title, cipher.EncryptText(submission.Source), submissionTimeout, submission.Land, submission.MaxOpenProposals,
		submission.DriftPercent, sourceHash, submission.DriftMaxCount, submission.HasRowValues, submission.IsSeries, submission.AfterID, MaxOpenSeriesCount,
		submission.RevertsID, submission.MaxOpenPerSubmitter, submission.ActsFor, submission.IsMigration)
	queueReferences(batch, newID, submission)
	if submission.IsErasure {
		batch.Queue(`INSERT INTO pgland.erasures SELECT id FROM pgland.proposals WHERE id = $1`, newID)
	}
	queueLandingTimes(batch, newID, submission.Submitter, submission.LandingTimes)
	batch.Queue(`
		SELECT coalesce(min(id), ''), coalesce(bool_and(source_hash = $3 AND role_name = $4 AND coalesce(after_id, '') = $5 AND coalesce(change_key, '') = $8), false),
		  count(land_requested_by) > 0, EXISTS (SELECT FROM pgland.proposals WHERE reverts_id = $6 AND state = 'landed'),
		  count(*) = 0 AND $7 > 0 AND (SELECT count(*) FROM pgland.proposals WHERE state IN `+openStates+` AND submitter = $1) >= $7
		FROM pgland.proposals WHERE submitter = $1 AND idempotency_key = $2`,
		submission.Submitter, submission.IdempotencyKey, sourceHash, submission.Role, submission.AfterID, submission.RevertsID, submission.MaxOpenPerSubmitter, submission.ChangeKey,
	).QueryRow(func(row pgx.Row) error {
		return row.Scan(&id, &isSame, &isLandRequested, &isReverted, &isSubmitterAtLimit)
	})
	switch err := s.sendDurableWrite(ctx, batch, SignalRehearsalWork); {
	case err != nil:
		return model.Proposal{}, fmt.Errorf("store the proposal: %w", convertRevisionError(err))
	case id == "" && isReverted:
		return model.Proposal{}, ErrAlreadyReverted
	case id == "" && isSubmitterAtLimit:
		return model.Proposal{}, ErrSubmitterLimit
	case id == "":
		return model.Proposal{}, ErrTooManyOpen
	case !isSame:
		return model.Proposal{}, ErrIdempotencyConflict
	}
	if submission.ChangeKey != "" {
		_, err = s.confirmRecords(ctx, false, `proposal_id IN (SELECT id FROM pgland.proposals WHERE change_key = $1)`, `false`, submission.ChangeKey)
		if err != nil {
			return model.Proposal{}, errors.Join(ErrUnconfirmed, err)
		}
	}
	if submission.Land && !isLandRequested {
		return s.RequestLanding(ctx, id, submission.Submitter, submission.LandingTimes)
	}
	return s.GetProposal(ctx, id)
}

// Cancel refuses an open proposal. It changes nothing if there is a verdict.
func (s *Store) Cancel(ctx context.Context, id, principal string) (model.Proposal, error) {
	return s.refuseOnRequest(ctx, id, principal, &model.Refusal{Reason: model.ReasonCancelled, Message: "cancelled by " + principal})
}

// Reject is Cancel for a reviewer, who gives a reason.
func (s *Store) Reject(ctx context.Context, id, principal, reason string) (model.Proposal, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return model.Proposal{}, err
	}
	refusal, err := cipher.EncryptRefusal(model.Refusal{
		Reason: model.ReasonRejected, Message: "rejected by " + principal + ": " + reason, Hint: "Address the reviewer's reason, and submit the file again.",
	})
	if err != nil {
		return model.Proposal{}, err
	}
	return s.refuseOnRequest(ctx, id, principal, refusal)
}

func (s *Store) refuseOnRequest(ctx context.Context, id, principal string, refusal any) (model.Proposal, error) {
	if !isValidID(id) {
		return model.Proposal{}, ErrNotFound
	}
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET cancelled_by = $2 WHERE id = $1 AND state IN `+openStates, id, principal)
	queueRefusal(batch, `id = $3`, refusal, nil, id)
	if err := s.sendWrite(ctx, s.pool, batch); err != nil {
		return model.Proposal{}, fmt.Errorf("store the refusal: %w", err)
	}
	if _, err := s.confirmRecords(ctx, false, `proposal_id = ANY (`+withPartIDs+`)`, `proposal_id = $1`, id); err != nil {
		return model.Proposal{}, errors.Join(ErrUnconfirmed, err)
	}
	proposal, err := s.GetProposal(ctx, id)
	if err == nil && !proposal.State.IsFinal() {
		return model.Proposal{}, fmt.Errorf("%w: a failover has discarded the refusal or its confirmation", ErrUnconfirmed)
	}
	return proposal, err
}

// queueRefusal refuses the open proposals that satisfy condition, whose
// parameters start at $3. The query returns their IDs. refusal is an encrypted
// document, or a *model.Refusal without row values.
func queueRefusal(batch *pgx.Batch, condition string, refusal any, result json.RawMessage, arguments ...any) *pgx.QueuedQuery {
	return batch.Queue(`
		WITH refused AS (
		  UPDATE pgland.proposals SET state = 'refused', progress = '', lease_owner = NULL, version = version + 1
		  WHERE state IN `+openStates+` AND `+condition+` RETURNING id)
		INSERT INTO pgland.verdicts (proposal_id, state, refusal, result) SELECT id, 'refused', $1, $2 FROM refused
		RETURNING proposal_id`, append([]any{refusal, result}, arguments...)...)
}

func newProposalID() string { return strings.ToLower(rand.Text()[:idLength]) }

func isValidID(id string) bool {
	return len(id) == idLength && strings.Trim(id, "abcdefghijklmnopqrstuvwxyz0123456789") == ""
}
