package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

const (
	// confirmationTimeout is how long a read waits for a verdict to be confirmed.
	confirmationTimeout = 3 * time.Second
	pollInterval        = 500 * time.Millisecond
	unconfirmedProgress = "waiting for a majority of the database nodes"
)

const (
	summaryColumns = `p.id, p.title, p.state, coalesce(v.refusal ->> 'reason', ''), p.strategy, p.progress, p.version,
		p.submitter, coalesce(p.acts_for, ''), p.role_name, p.land_requested_by IS NOT NULL, p.submitted_at, p.deadline,
		CASE WHEN p.state = 'rehearsed' AND p.series_id IS NULL OR pgland.is_started_without_approvers(p.id, p.state, p.strategy) THEN pgland.get_approval(p.id)
		  ELSE (SELECT pgland.describe_approval(a) || CASE WHEN p.lacked_approval THEN '{"state": "insufficient"}' ELSE '{}' END::jsonb
		    FROM pgland.approvals a WHERE proposal_id = coalesce(p.series_id, p.id)
		      AND (SELECT approved_at <> ALL (lapsed_approval_times) FROM pgland.proposals WHERE id = a.proposal_id) ORDER BY approved_at DESC LIMIT 1) END,
		v.confirmed IS FALSE, r.confirmed IS FALSE, coalesce(p.after_id, ''),
		p.after_id IS NOT NULL AND p.state IN ('queued', 'rehearsed') AND NOT pgland.is_unblocked(p.after_id, NULL),
		CASE p.strategy WHEN 'series' THEN pgland.describe_series(p.id) END,
		CASE WHEN p.series_id IS NOT NULL THEN jsonb_build_object('series_id', p.series_id, 'number', p.part_number) END, coalesce(p.reverts_id, ''),
		coalesce((SELECT id FROM pgland.proposals undo JOIN pgland.verdicts ON proposal_id = id WHERE reverts_id = p.id AND undo.state = 'landed' AND confirmed), ''),
		pgland.describe_revision(p.change_key, p.revision_number), p.ticket_url,
		v.proposal_id IS NULL AND EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = p.id),
		EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = p.series_id), ` + holdColumns
	summaryJoins = ` LEFT JOIN pgland.verdicts v ON v.proposal_id = p.id
		LEFT JOIN pgland.rehearsals r ON r.proposal_id = p.id AND r.number = 1 `
)

type proposalRow struct {
	model.Proposal
	// position is the cursor in a list.
	position              int64
	hasUnconfirmedVerdict bool
}

// scanProposal reads summaryColumns, then extraColumns, and hides what is not confirmed.
func (p *proposalRow) scanProposal(cipher *encryption.Cipher, row pgx.Row, extraColumns ...any) error {
	var hasUnconfirmedRehearsal bool
	var hasOpenPredecessor bool
	var isSeriesPaused bool
	var isDeadlineStopped bool
	err := row.Scan(append([]any{
		&p.ID, &p.Title, &p.State, &p.Reason, &p.Strategy, &p.Progress, &p.Version,
		&p.Submitter, &p.ActsFor, &p.Role, &p.LandRequested, &p.SubmittedAt, &p.Deadline, &p.Approval, &p.hasUnconfirmedVerdict, &hasUnconfirmedRehearsal,
		&p.AfterID, &hasOpenPredecessor, &p.Series, &p.Part, &p.RevertsID, &p.RevertedByID, &p.Revision, &p.TicketURL, &p.Paused, &isSeriesPaused,
		&p.LandingTimes, &p.Hold, &p.Override, &isDeadlineStopped,
	}, extraColumns...)...)
	err = cmp.Or(err, cipher.DecryptText(&p.Progress))
	if isDeadlineStopped {
		p.Deadline = time.Time{}
	}
	switch {
	case p.hasUnconfirmedVerdict && p.LandRequested:
		p.State, p.Reason, p.Progress, p.Verdict = model.StateLanding, "", unconfirmedProgress, nil
	case p.hasUnconfirmedVerdict || (hasUnconfirmedRehearsal && !p.State.IsFinal()):
		p.State, p.Reason, p.Progress, p.Verdict, p.Rehearsal = model.StateRehearsing, "", unconfirmedProgress, nil, nil
		p.Approval, p.ReviewHash = nil, ""
	case p.State.IsFinal():
		p.Deadline = time.Time{}
	case p.LandRequested && p.NeedsApproval():
		p.Progress = "waiting for approval by " + p.Approval.DescribeMissingApprovers()
	case p.Hold != nil && p.LandRequested && p.State == model.StateLanding && p.Progress != "":
		p.Progress = p.Hold.Describe() + "; " + p.Progress
	case p.Hold != nil && p.LandRequested:
		p.Progress = p.Hold.Describe()
	case isSeriesPaused && p.State == model.StateRehearsed:
		p.Progress = "its series is paused"
	case hasOpenPredecessor && (p.LandRequested || p.State == model.StateQueued):
		p.Progress = "waiting for proposal " + p.AfterID
	}
	return err
}

// GetProposal returns the whole record. If there is a verdict that is not yet
// confirmed, it waits briefly and then returns ErrUnconfirmed: the verdict may
// have been reported before a failover, so it must not appear to be absent.
func (s *Store) GetProposal(ctx context.Context, id string) (model.Proposal, error) {
	row, err := s.waitForProposal(ctx, id, confirmationTimeout, func(row proposalRow) bool { return !row.hasUnconfirmedVerdict })
	if err == nil && row.hasUnconfirmedVerdict {
		return model.Proposal{}, ErrUnconfirmed
	}
	return row.Proposal, err
}

// WaitForChange is GetProposal after the proposal's version differs from
// version or timeout has passed. A failover can lower the version.
func (s *Store) WaitForChange(ctx context.Context, id string, version int64, timeout time.Duration) (model.Proposal, error) {
	row, err := s.waitForProposal(ctx, id, timeout, func(row proposalRow) bool { return row.Version != version && !row.hasUnconfirmedVerdict })
	if err == nil && row.hasUnconfirmedVerdict {
		return s.GetProposal(ctx, id)
	}
	return row.Proposal, err
}

func (s *Store) waitForProposal(ctx context.Context, id string, timeout time.Duration, isDone func(proposalRow) bool) (proposalRow, error) {
	if !isValidID(id) {
		return proposalRow{}, ErrNotFound
	}
	changed, unsubscribe := s.Subscribe(id)
	defer unsubscribe()
	expired := time.After(timeout)
	for {
		row, err := s.readProposal(ctx, id)
		if err != nil || isDone(row) {
			return row, err
		}
		select {
		case <-ctx.Done():
			return proposalRow{}, ctx.Err()
		case <-expired:
			return row, nil
		case <-changed:
		case <-time.After(pollInterval):
		}
	}
}

func (s *Store) readProposal(ctx context.Context, id string) (row proposalRow, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return proposalRow{}, err
	}
	var details encryptedDetails
	var landedRange string
	batch := &pgx.Batch{}
	batch.Queue(genericPlansSQL)
	batch.Queue(`
		SELECT `+summaryColumns+`, p.drift_max_count, v.confirmed IS TRUE AND v.retained_since IS NULL,
		  (SELECT array_agg(id ORDER BY sequence_number) FROM pgland.proposals
		   WHERE after_id = p.id AND series_id IS NULL AND coalesce(after_id, series_id) IS NOT NULL AND state IN ('queued', 'rehearsing', 'rehearsed')),
		  (WITH RECURSIVE dependents (id) AS (
		     SELECT p.id UNION SELECT successor.id FROM dependents JOIN pgland.proposals successor ON successor.after_id = dependents.id
		     WHERE series_id IS NULL AND coalesce(after_id, series_id) IS NOT NULL AND state IN ('queued', 'rehearsing', 'rehearsed'))
		   SELECT count(*) - 1 FROM dependents),
		  EXISTS (SELECT FROM pgland.erasures WHERE proposal_id = coalesce(p.series_id, p.id)),
		  p.encrypted_source, p.drift_percent, r.report - 'encrypted', r.report, v.refusal, v.result,
		  coalesce(CASE WHEN p.state = 'rehearsed' OR pgland.is_started_without_approvers(p.id, p.state, p.strategy) THEN pgland.get_review_hash(p.id) END, ''),
		  coalesce((SELECT jsonb_agg(attempt ORDER BY sequence_number) FROM pgland.attempts WHERE proposal_id = p.id), '[]')
		    || coalesce(CASE WHEN v.confirmed THEN v.attempts END, '[]'),
		  CASE WHEN v.confirmed THEN jsonb_build_object(
		    'decided_at', v.decided_at, 'executed_at', v.executed_at,
		    'transaction_id', v.transaction_id::text::numeric, 'fence_ms', v.fence_milliseconds) END,
		  coalesce(CASE p.strategy WHEN 'series' THEN pgland.get_landed_range(p.id) END, ''), `+duplicatesColumn+`
		FROM pgland.proposals p`+summaryJoins+`WHERE p.id = $1`, id,
	).QueryRow(func(found pgx.Row) error {
		return row.scanProposal(cipher, found, &row.DriftMaxCount, &row.ValuesRemoved, &row.SuccessorIDs, &row.DependentCount, &row.IsErasure,
			&row.Source, &row.DriftPercent, &row.Rehearsal, &details.report, &details.refusal, &details.result, &row.ReviewHash, &details.attempts, &row.Verdict,
			&landedRange, &row.Duplicates)
	})
	err = s.pool.SendBatch(ctx, batch).Close()
	if errors.Is(err, pgx.ErrNoRows) {
		return proposalRow{}, ErrNotFound
	}
	if err == nil {
		err = details.decryptInto(cipher, &row.Proposal)
	}
	if err == nil && landedRange != "" {
		err = cipher.DecryptText(&landedRange)
		err = cmp.Or(err, json.Unmarshal([]byte(landedRange), row.Series))
	}
	return row, err
}
