package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/pgland/pgland/model"
)

var (
	// ErrSelfApproval means that the approver submitted the proposal, or that its submitter acts for the approver.
	ErrSelfApproval = errors.New("a proposal must be approved by a principal other than its submitter and the person for whom that acts")
	// ErrNotApprovable means that the proposal is not in the state rehearsed.
	ErrNotApprovable = errors.New("only a proposal in the state rehearsed can be approved")
	// ErrReviewHashMismatch means that the approver reviewed another file or other counts.
	ErrReviewHashMismatch = errors.New("review_hash is not that of the proposal's file and rehearsed counts")
)

// Approve durably records that approver reviewed the file and the counts that
// reviewHash identifies, and starts the landing if that is requested and needs no other approver. It changes
// nothing if approver has a valid approval with that hash, or an approved landing has started.
func (s *Store) Approve(ctx context.Context, id, approver, reviewHash string) (model.Proposal, error) {
	if !isValidID(id) {
		return model.Proposal{}, ErrNotFound
	}
	if err := s.checkApprover(ctx, id, approver); err != nil {
		return model.Proposal{}, err
	}
	const isApprovable = `(state = 'rehearsed' OR pgland.is_started_without_approvers(id, state, strategy))
		AND EXISTS (SELECT FROM pgland.rehearsals WHERE proposal_id = $1 AND number = 1 AND confirmed)`
	var exists, isApproved, isRehearsed bool
	batch := newWrite()
	batch.Queue(`SELECT FROM pgland.proposals WHERE id = $1 FOR NO KEY UPDATE`, id)
	// The wait for approval does not count towards the landing's position in the queue.
	// approved_at is part of the primary key, so it is read under the lock.
	batch.Queue(`
		WITH approved AS (
		  INSERT INTO pgland.approvals (proposal_id, review_hash, approver, approved_at)
		  SELECT id, $3, $2, clock_timestamp() FROM pgland.proposals
		  WHERE id = $1 AND `+isApprovable+` AND pgland.get_review_hash(id) = $3
		    AND NOT EXISTS (SELECT FROM pgland.list_valid_approvals($1) WHERE approver = $2)
		  RETURNING proposal_id)
		UPDATE pgland.proposals SET version = version + 1, land_requested_at = CASE WHEN land_requested_by IS NOT NULL THEN now() END
		WHERE id = (SELECT proposal_id FROM approved)`, id, approver, reviewHash)
	// The leader checks a held series and its parts again.
	batch.Queue(`UPDATE pgland.proposals SET policy_version = 0 WHERE id = ANY (ARRAY(
		SELECT id FROM pgland.proposals WHERE $1 IN (id, series_id) AND state IN `+openStates+`
		  AND EXISTS (SELECT FROM pgland.proposals WHERE id = $1 AND strategy = 'series' AND state IN ('sealing', 'landing')) ORDER BY id FOR NO KEY UPDATE))`, id)
	batch.Queue(`
		SELECT count(*) > 0, count(*) FILTER (WHERE `+isApprovable+`) > 0,
		       (pgland.find_stored_approval($1)).review_hash IS NOT DISTINCT FROM $2
		FROM pgland.proposals WHERE id = $1`, id, reviewHash,
	).QueryRow(func(row pgx.Row) error { return row.Scan(&exists, &isRehearsed, &isApproved) })
	queueLandingStart(batch, id)
	switch err := s.sendDurableWrite(ctx, batch, SignalLandingWork, id); {
	case err != nil:
		return model.Proposal{}, fmt.Errorf("store the approval: %w", err)
	case !exists:
		return model.Proposal{}, ErrNotFound
	case isApproved:
		return s.GetProposal(ctx, id)
	case isRehearsed:
		return model.Proposal{}, ErrReviewHashMismatch
	}
	return model.Proposal{}, ErrNotApprovable
}

// CheckRuleCoversNotifications returns a *model.Refusal if only a rule has approved the proposal id, and that rule lacks the destination "notify".
func (s *Store) CheckRuleCoversNotifications(ctx context.Context, id string) error {
	var rule string
	err := s.pool.QueryRow(ctx, `
		SELECT rule_name FROM pgland.find_stored_approval($1) WHERE rule_name IS NOT NULL AND pgland.list_approvers($1) = '{}'
		  AND NOT EXISTS (SELECT FROM pgland.approval_rules WHERE name = rule_name AND destinations && ARRAY['notify', '*'])`, id).Scan(&rule)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil
	case err != nil:
		return fmt.Errorf("read the rule that approved proposal %s: %w", id, err)
	}
	return &model.Refusal{
		Reason:  model.ReasonDrift,
		Message: fmt.Sprintf("the proposal can now send notifications, which its report did not show and the rule %q does not cover", rule),
		Hint:    "Submit the proposal again to review the current result.",
	}
}

// needsApprovalCondition is that of model.Proposal.NeedsApproval, for the proposal p.
const needsApprovalCondition = `p.state IN ('rehearsed', 'sealing', 'landing') AND CASE
	WHEN p.state = 'rehearsed' AND p.series_id IS NULL THEN pgland.get_approval(p.id) ->> 'state' = 'pending'
	ELSE pgland.is_started_without_approvers(p.id, p.state, p.strategy) END`

// CountPendingApprovals counts the proposals that need a person's approval.
func (s *Store) CountPendingApprovals(ctx context.Context) (count int64, err error) {
	err = s.pool.QueryRow(ctx, `SELECT count(*) FROM pgland.proposals p WHERE `+needsApprovalCondition).Scan(&count)
	return count, err
}

// checkApprover returns ErrSelfApproval if approver is the submitter or the person for whom that acts, ignoring case and Unicode
// normalization. The database's lower() folds only ASCII in the locale C.
func (s *Store) checkApprover(ctx context.Context, id, approver string) error {
	var submitter string
	var actsFor string
	err := s.pool.QueryRow(ctx, `SELECT submitter, coalesce(acts_for, '') FROM pgland.proposals WHERE id = $1`, id).Scan(&submitter, &actsFor)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return ErrNotFound
	case err != nil:
		return fmt.Errorf("read the submitter: %w", err)
	case foldName(submitter) == foldName(approver) || foldName(actsFor) == foldName(approver):
		return ErrSelfApproval
	}
	return nil
}

func foldName(name string) string { return norm.NFD.String(cases.Fold().String(norm.NFD.String(name))) }

// queueLandingStart moves a rehearsed proposal to StateSealing if its landing is
// requested and approved.
func queueLandingStart(batch *pgx.Batch, id string) {
	batch.Queue(`SELECT pgland.start_landing($1, $2)`, id, LandingTimeout)
}

// ApplyPolicy starts the requested landings that the approval policy now allows,
// and gives every rehearsed proposal a new version. Call it after a change of the
// policy has committed. Servers notice by polling.
func ApplyPolicy(ctx context.Context, connection *pgx.Conn) error {
	// Nothing would repeat a start that a failover has lost, so this keeps the session's synchronous commit.
	batch := &pgx.Batch{}
	// The locks wait for the transactions that may have read the old policy.
	batch.Queue(`
		UPDATE pgland.proposals SET version = version + 1 WHERE id = ANY (ARRAY(
		  SELECT id FROM pgland.proposals WHERE state IN ('rehearsing', 'rehearsed') ORDER BY id FOR NO KEY UPDATE))`)
	batch.Queue(`SELECT pgland.start_landing(id, $1) FROM pgland.proposals WHERE state = 'rehearsed'`, LandingTimeout)
	return connection.SendBatch(ctx, batch).Close()
}
