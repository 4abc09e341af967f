package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/vault"
	"github.com/pgland/pgland/model"
)

const (
	// confirmationTimeout is how long a read waits for a verdict to be confirmed.
	confirmationTimeout = 3 * time.Second
	pollInterval        = 500 * time.Millisecond
	unconfirmedProgress = "waiting for a majority of the database nodes"
	approvalProgress    = "waiting for approval by another person"
)

// ErrInvalidCursor means that a cursor did not come from ListProposals.
var ErrInvalidCursor = errors.New("the cursor is not valid")

const (
	summaryColumns = `p.sequence_number, p.id, p.title, p.state, coalesce(v.refusal ->> 'reason', ''), p.strategy, p.progress, p.version,
		p.submitter, p.role_name, p.land_requested_by IS NOT NULL, p.submitted_at, p.deadline,
		CASE p.state WHEN 'rehearsed' THEN pgland.get_approval(p.id)
		  ELSE (SELECT pgland.describe_approval(a) FROM pgland.approvals a WHERE proposal_id = p.id ORDER BY approved_at DESC LIMIT 1) END,
		v.confirmed IS FALSE, r.confirmed IS FALSE`
	summaryJoins = ` LEFT JOIN pgland.verdicts v ON v.proposal_id = p.id
		LEFT JOIN pgland.rehearsals r ON r.proposal_id = p.id AND r.number = 1 `
)

type proposalRow struct {
	model.Proposal
	sequenceNumber        int64
	hasUnconfirmedVerdict bool
}

// scanProposal reads summaryColumns, then extraColumns, and hides what is not confirmed.
func (p *proposalRow) scanProposal(cipher *vault.Cipher, row pgx.Row, extraColumns ...any) error {
	var hasUnconfirmedRehearsal bool
	err := row.Scan(append([]any{
		&p.sequenceNumber, &p.ID, &p.Title, &p.State, &p.Reason, &p.Strategy, &p.Progress, &p.Version,
		&p.Submitter, &p.Role, &p.LandRequested, &p.SubmittedAt, &p.Deadline, &p.Approval, &p.hasUnconfirmedVerdict, &hasUnconfirmedRehearsal,
	}, extraColumns...)...)
	switch {
	case p.hasUnconfirmedVerdict && p.LandRequested:
		p.State, p.Reason, p.Progress, p.Verdict = model.StateLanding, "", unconfirmedProgress, nil
	case p.hasUnconfirmedVerdict || (hasUnconfirmedRehearsal && !p.State.IsFinal()):
		p.State, p.Reason, p.Progress, p.Verdict, p.Rehearsal = model.StateRehearsing, "", unconfirmedProgress, nil, nil
		p.Approval, p.ReviewHash = nil, ""
	case p.State.IsFinal():
		p.Deadline = time.Time{}
	case p.LandRequested && p.NeedsApproval():
		p.Progress = approvalProgress
	}
	return cmp.Or(err, cipher.DecryptText(&p.Progress))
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
	err = row.scanProposal(cipher, s.pool.QueryRow(ctx, `
		SELECT `+summaryColumns+`, p.encrypted_source, p.drift_percent, r.report - 'encrypted', r.report, v.refusal, v.result,
		  coalesce(CASE p.state WHEN 'rehearsed' THEN pgland.get_review_hash(p.id) END, ''),
		  coalesce((SELECT jsonb_agg(attempt ORDER BY sequence_number) FROM pgland.attempts WHERE proposal_id = p.id), '[]')
		    || coalesce(CASE WHEN v.confirmed THEN v.attempts END, '[]'),
		  CASE WHEN v.confirmed THEN jsonb_build_object(
		    'decided_at', v.decided_at, 'executed_at', v.executed_at,
		    'transaction_id', v.transaction_id::text::numeric, 'fence_ms', v.fence_milliseconds) END
		FROM pgland.proposals p`+summaryJoins+`WHERE p.id = $1`, id),
		&row.Source, &row.DriftPercent, &row.Rehearsal, &details.report, &details.refusal, &details.result, &row.ReviewHash, &details.attempts, &row.Verdict)
	if errors.Is(err, pgx.ErrNoRows) {
		return proposalRow{}, ErrNotFound
	}
	if err == nil {
		err = details.decryptInto(cipher, &row.Proposal)
	}
	return row, err
}

// ListProposals returns up to limit proposals, newest first, without their
// details. Empty states means every state, and an empty cursor the first page.
func (s *Store) ListProposals(ctx context.Context, states []model.State, limit int, cursor string) (model.ProposalPage, error) {
	before := int64(math.MaxInt64)
	if cursor != "" {
		var err error
		if before, err = strconv.ParseInt(cursor, 10, 64); err != nil {
			return model.ProposalPage{}, ErrInvalidCursor
		}
	}
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return model.ProposalPage{}, err
	}
	// One index scan per state keeps the cost independent of the table's size.
	rows, _ := s.pool.Query(ctx, `
		SELECT `+summaryColumns+`
		FROM (SELECT p.* FROM (SELECT DISTINCT unnest(coalesce(nullif($1::text[], '{}'),
		                         '{queued, rehearsing, rehearsed, sealing, landing, landed, refused}'))) s (state),
		        LATERAL (SELECT * FROM pgland.proposals WHERE state = s.state AND sequence_number < $2
		                 ORDER BY sequence_number DESC LIMIT $3) p
		      ORDER BY sequence_number DESC LIMIT $3) p`+summaryJoins+`ORDER BY p.sequence_number DESC`, states, before, limit+1)
	found, err := pgx.CollectRows(rows, func(source pgx.CollectableRow) (row proposalRow, err error) {
		err = row.scanProposal(cipher, source)
		return row, err
	})
	if err != nil {
		return model.ProposalPage{}, fmt.Errorf("list proposals: %w", err)
	}
	page := model.ProposalPage{Proposals: []model.Proposal{}}
	if len(found) > limit {
		found = found[:limit]
		page.NextCursor = strconv.FormatInt(found[limit-1].sequenceNumber, 10)
	}
	for _, row := range found {
		if len(states) == 0 || slices.Contains(states, row.State) {
			page.Proposals = append(page.Proposals, row.Proposal)
		}
	}
	return page, nil
}
