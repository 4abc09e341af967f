package generatedmigrations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

const (
	caseTimeout    = 5 * time.Minute
	cleanupTimeout = time.Minute
	pollInterval   = 10 * time.Millisecond
	writeInterval  = 15 * time.Millisecond
	// lastWriteID leaves wallets for the late writes, the violating row, and the comparison of an unwritten one.
	lastWriteID = walletCount - 20
	violatingID = walletCount - 1

	// buildCountSQL counts the indexes and constraints of unfinished steps.
	buildCountSQL = `SELECT count(*) FROM pgland.list_step_builds()`
	// ownConstraintSQL replaces the constraint of slowCheck.
	ownConstraintSQL = `ALTER TABLE wallets DROP CONSTRAINT IF EXISTS capped, ADD CONSTRAINT capped CHECK (balance < 3000) NOT VALID`
)

// runner has one cluster, and runs one case at a time.
type runner struct {
	api                *client.Client
	subject, reference *database
	customer           *pgx.Conn
	logf               func(format string, arguments ...any)
	// administrator can read pgland's tables.
	administrator *pgx.Conn
}

// caseRun is the state of one case.
type caseRun struct {
	*runner
	testCase
	writes []write
	// changingSubmissionCount counts the submissions with a landed part.
	changingSubmissionCount int
}

// runCase returns the case's outcome for the statistics, and an error if it breaks an invariant.
func (r *runner) runCase(ctx context.Context, current testCase) (outcome string, writeCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, caseTimeout)
	defer cancel()
	run := &caseRun{runner: r, testCase: current}
	err = r.subject.resetSchema(ctx, current.schema)
	if err == nil {
		_, err = r.customer.Exec(ctx, "SET search_path = "+current.schema)
	}
	if err == nil {
		outcome, err = run.submitUntilFinal(ctx)
	}
	return outcome, len(run.writes), err
}

func (r *caseRun) submitUntilFinal(ctx context.Context) (outcome string, err error) {
	expected, referenceError := r.reference.buildExpectation(ctx, r.testCase, 1)
	if referenceError != nil && !errors.Is(referenceError, errInvalidFile) {
		return "", referenceError
	} else if referenceError != nil && r.otherDDL == "" {
		return outcomeInvalid, nil
	}
	for submissionCount := 1; ; submissionCount++ {
		proposal, err := r.api.Rehearse(ctx, client.Submission{Source: r.formatFile()}, nil)
		switch {
		case err != nil:
			return "", err
		case proposal.Reason == model.ReasonUnsupported && r.hasHarmfulGap:
			return outcomeHarmful, r.waitForCleanup(ctx)
		case proposal.Reason == model.ReasonUnsupported, proposal.Reason == model.ReasonSQLError && referenceError != nil:
			r.logf("rehearsal %d: %s", submissionCount, proposal.Verdict.Refusal.Message)
			return outcomeRejected, r.waitForCleanup(ctx)
		case proposal.State != model.StateRehearsed:
			return "", fmt.Errorf("rehearsal %d was refused: %w", submissionCount, proposal.Verdict.Refusal)
		}
		current := r.disturbance
		if submissionCount > 1 {
			current = disturbanceNone
		}
		proposal, err = r.landProposal(ctx, proposal.ID, current, expected)
		if err != nil {
			return "", err
		}
		switch {
		case proposal.State == model.StateLanded && referenceError != nil:
			return "", fmt.Errorf("it has landed, but %w", referenceError)
		case proposal.State == model.StateLanded:
			return selectLandedOutcome(submissionCount), r.compareLanded(ctx, expected)
		case current == disturbanceNone:
			return "", fmt.Errorf("submission %d was refused without a disturbance: %w", submissionCount, proposal.Verdict.Refusal)
		case !r.isRepeatable && r.changingSubmissionCount > 0:
			return outcomeStopped, r.waitForCleanup(ctx)
		}
	}
}

// startTraffic writes until stop is called.
func (r *caseRun) startTraffic(ctx context.Context) (stop func() error) {
	sleepContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var err error
	group.Go(func() {
		// The interval grows, so that the wallets last for a slow landing.
		for err == nil && len(r.writes)+2 <= lastWriteID && clock.Sleep(sleepContext, writeInterval*time.Duration(1+len(r.writes)/150)) == nil {
			err = r.addWrite(ctx, false)
		}
	})
	return func() error {
		cancel()
		group.Wait()
		return err
	}
}

func (r *caseRun) addWrite(ctx context.Context, isLate bool) error {
	made, err := runWrite(ctx, r.customer, len(r.writes)%len(writeKinds), len(r.writes)+2)
	made.isLate = isLate
	r.writes = append(r.writes, made)
	return err
}

// landProposal returns the proposal with its verdict, and verifies invariants 3 and 4 if that is a refusal.
func (r *caseRun) landProposal(ctx context.Context, id string, current disturbance, expected *expectation) (proposal *model.Proposal, err error) {
	switch current {
	case disturbanceOtherDDL:
		err = r.subject.execute(ctx, r.otherDDL)
	case disturbanceViolation:
		err = r.subject.execute(ctx, fmt.Sprintf(`UPDATE wallets SET balance = %d WHERE id = %d`, violatingBalance, violatingID))
	default:
	}
	var initialDump string
	if err == nil && current != disturbanceNone {
		initialDump, err = r.subject.dumpSchema(ctx)
	}
	if err != nil {
		return nil, err
	}
	stopTraffic := r.startTraffic(ctx)
	_, err = r.api.RequestLanding(ctx, id)
	if err == nil && (current == disturbanceCancel || current == disturbanceTakeover) {
		err = r.cancelProposal(ctx, id, current)
	}
	if err == nil {
		proposal, err = r.api.WaitForVerdict(ctx, id, nil)
	}
	err = errors.Join(err, stopTraffic())
	if err != nil {
		return nil, err
	}
	if proposal.Series.LandedPartCount > 0 {
		r.changingSubmissionCount++
	}
	switch {
	case current == disturbanceTakeover:
		return &model.Proposal{State: model.StateRefused}, r.removeOwnConstraint(ctx)
	case current == disturbanceViolation && proposal.State == model.StateLanded:
		return nil, errors.New("it has landed although a row violates its check")
	case current == disturbanceNone || proposal.State == model.StateLanded:
		return proposal, nil
	case current == disturbanceViolation:
		err = r.subject.execute(ctx, fmt.Sprintf(`UPDATE wallets SET balance = 10 WHERE id = %d`, violatingID))
	}
	if proposal.Series.LandedPartCount > 0 {
		initialDump = ""
	}
	return proposal, errors.Join(err, r.verifyStopped(ctx, expected, initialDump))
}

// cancelProposal waits for a build or for cancelAfterCount parts. A takeover waits for the constraint of slowCheck.
func (r *caseRun) cancelProposal(ctx context.Context, id string, current disturbance) error {
	condition := fmt.Sprintf(`(%s) > 0 OR pgland.count_landed_parts(id) > %d`, buildCountSQL, r.cancelAfterCount)
	if current == disturbanceTakeover {
		condition = `EXISTS (SELECT FROM pgland.list_step_builds() JOIN pg_constraint c ON c.oid = object_oid WHERE pg_get_constraintdef(c.oid) LIKE '%delay_first%')`
	}
	err := r.waitForSQL(ctx, fmt.Sprintf(`SELECT state IN ('landed', 'refused') OR %s FROM pgland.proposals WHERE id = '%s'`, condition, id))
	if err == nil && current == disturbanceTakeover {
		// This lock delays the cleanup until the constraint is the operator's.
		err = r.subject.execute(ctx, `BEGIN; LOCK wallets IN ACCESS SHARE MODE`)
	}
	if err != nil {
		return err
	}
	_, err = r.api.Cancel(ctx, id)
	if proposal, getError := r.api.GetProposal(ctx, id); getError == nil && proposal.State == model.StateLanded {
		err = nil
	}
	if current == disturbanceTakeover {
		err = errors.Join(err, clock.Sleep(ctx, time.Duration(r.cancelAfterCount)*300*time.Millisecond), r.replaceConstraint(ctx))
	}
	return err
}

// replaceConstraint commits the open transaction with ownConstraintSQL.
func (r *caseRun) replaceConstraint(ctx context.Context) error {
	return errors.Join(r.subject.execute(ctx, ownConstraintSQL), r.subject.execute(ctx, "COMMIT"))
}

func (r *caseRun) waitForSQL(ctx context.Context, sql string) error {
	for deadline := time.Now().Add(cleanupTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		var isTrue bool
		err := r.administrator.QueryRow(ctx, sql).Scan(&isTrue)
		if err != nil || isTrue {
			return err
		}
	}
	return fmt.Errorf("this is still false after %s: %s", cleanupTimeout, sql)
}

func (r *caseRun) waitForCleanup(ctx context.Context) error {
	return r.waitForSQL(ctx, `SELECT (`+buildCountSQL+`) = 0 AND NOT EXISTS (SELECT FROM pgland.schema_cleanups JOIN pgland.proposals ON id = proposal_id WHERE state = 'refused')`)
}

// removeOwnConstraint fails if a cleanup has dropped the operator's constraint.
func (r *caseRun) removeOwnConstraint(ctx context.Context) error {
	err := r.waitForCleanup(ctx)
	if err != nil {
		return err
	}
	return r.subject.execute(ctx, `ALTER TABLE wallets DROP CONSTRAINT capped`)
}

// verifyStopped compares the schema with initialDump unless that is empty.
func (r *caseRun) verifyStopped(ctx context.Context, expected *expectation, initialDump string) error {
	counts, err := r.subject.countRules(ctx)
	if err != nil {
		return err
	}
	if counts.checkCount < expected.minRuleCounts.checkCount || counts.triggerCount < expected.minRuleCounts.triggerCount {
		return fmt.Errorf("the stopped file has left %+v, expected at least %+v", counts, expected.minRuleCounts)
	}
	for _, made := range r.writes {
		if made.kind != 0 || made.code != "" {
			continue
		}
		err = r.subject.connection.QueryRow(ctx, `SELECT FROM wallets WHERE id = $1`, -made.id).Scan()
		if err != nil {
			return fmt.Errorf("the inserted wallet %d: %w", -made.id, err)
		}
	}
	if !r.awaitsCleanup {
		return nil
	}
	err = r.waitForCleanup(ctx)
	if err != nil || initialDump == "" {
		return err
	}
	return r.compareSchema(ctx, initialDump)
}

func (r *caseRun) compareSchema(ctx context.Context, expected string) error {
	actual, err := r.subject.dumpSchema(ctx)
	if err != nil || actual == expected {
		return err
	}
	subtractLines := func(left, right string) []string {
		return slices.DeleteFunc(strings.Split(left, "\n"), func(line string) bool { return slices.Contains(strings.Split(right, "\n"), line) })
	}
	return fmt.Errorf("the schema has the lines %q, and lacks %q", subtractLines(actual, expected), subtractLines(expected, actual))
}

// compareLanded verifies invariants 1 and 2.
func (r *caseRun) compareLanded(ctx context.Context, expected *expectation) error {
	if r.changingSubmissionCount > 1 {
		repeated, err := r.reference.buildExpectation(ctx, r.testCase, r.changingSubmissionCount)
		if err != nil {
			return err
		}
		for outcome, canBeLate := range repeated.outcomes {
			expected.outcomes[outcome] = expected.outcomes[outcome] || canBeLate
		}
	}
	isSpanning, err := r.addSpanningOutcomes(ctx, expected)
	if err != nil {
		return err
	}
	spanningCount := 0
	err = r.waitForCleanup(ctx)
	for range writeKinds {
		err = errors.Join(err, r.addWrite(ctx, true))
	}
	err = errors.Join(err, r.compareSchema(ctx, expected.schemaDump))
	if err != nil {
		return err
	}
	rowsByID, err := r.subject.readRows(ctx)
	if err != nil {
		return err
	}
	for _, made := range r.writes {
		outcome := made.describeOutcome(rowsByID)
		if canBeLate, isExpected := expected.outcomes[outcome]; !isExpected || made.isLate && !canBeLate {
			alternatives := slices.DeleteFunc(slices.Sorted(maps.Keys(expected.outcomes)), func(other string) bool { return !strings.HasPrefix(other, fmt.Sprintf("kind %d,", made.kind)) })
			return fmt.Errorf("write %+v has the outcome\n%s\nexpected one of\n%s", made, outcome, strings.Join(alternatives, "\n"))
		}
		if isSpanning[outcome] {
			spanningCount++
		}
		delete(rowsByID, made.id)
	}
	// The customer has one session, so only one write can span each submission's commit.
	if spanningCount > r.changingSubmissionCount {
		return fmt.Errorf("%d writes ran the old function on the new table, expected at most %d", spanningCount, r.changingSubmissionCount)
	}
	if rowsByID[0] != expected.otherRows {
		return fmt.Errorf("the rows without an ID are %q, expected %q", rowsByID[0], expected.otherRows)
	}
	for id := 1; id <= walletCount; id++ {
		if isUnwritten := id == 1 || id >= len(r.writes)+2 && id != violatingID; isUnwritten && rowsByID[id] != expected.unwrittenRows {
			return fmt.Errorf("the unwritten ID %d has %q, expected %q", id, rowsByID[id], expected.unwrittenRows)
		}
	}
	return nil
}

// addSpanningOutcomes extends expected by the outcomes that only a call across the commit of delayEntryFunction's block has, and returns them.
func (r *caseRun) addSpanningOutcomes(ctx context.Context, expected *expectation) (map[string]bool, error) {
	isSpanning := map[string]bool{}
	delayed, isDelayed := r.delayEntryFunction()
	if !isDelayed {
		return isSpanning, nil
	}
	spanning, err := r.reference.buildExpectation(ctx, delayed, 1)
	if err != nil {
		return nil, err
	}
	for outcome := range spanning.outcomes {
		if _, isExpected := expected.outcomes[outcome]; !isExpected {
			expected.outcomes[outcome] = false
			isSpanning[outcome] = true
		}
	}
	return isSpanning, nil
}
