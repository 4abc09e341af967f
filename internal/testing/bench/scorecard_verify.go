package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	markersPerProposal = 2
	// writtenRowsSQL counts the rows that have a proposal's name.
	writtenRowsSQL = `SELECT coalesce(jsonb_object_agg(name, row_count), '{}') FROM (
		SELECT name, count(*) AS row_count FROM proposal_markers GROUP BY 1
		UNION ALL SELECT reference, count(*) FROM ledger WHERE reference LIKE '%` + liveCreditKind + `' GROUP BY 1) counts`
)

// commitRecord holds the tags of the customers' synchronous commits that were acknowledged.
type commitRecord struct {
	mutex sync.Mutex
	tags  []int64
}

func (c *commitRecord) recordTransaction(transaction workload.Transaction) {
	if !transaction.IsSynchronous || transaction.Outcome != workload.OutcomeAcknowledged {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tags = append(c.tags, transaction.Tag)
}

// listPossibleCounts returns the values that a count may have if the proposal's landing
// raises it from 0 to landedCount. Without a verdict, both are possible.
func (o *outcome) listPossibleCounts(landedCount int64) []int64 {
	switch {
	case o.err != nil:
		return []int64{0, landedCount}
	case o.isLanded():
		return []int64{landedCount}
	}
	return []int64{0}
}

// verifyResults compares the database and the receivers' log with what clients were
// told. The load must have stopped. Wrong results go to the report's failures.
func (r *scorecardRunner) verifyResults(ctx context.Context) error {
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	failures, err := listBrokenInvariants(ctx, r.target.AppURL, "SET work_mem = '256MB'")
	r.report.Failures = append(r.report.Failures, failures...)
	return errors.Join(err, r.verifyProposalRows(ctx, conn), r.verifyCustomerCommits(ctx, conn), r.verifyHotRow(ctx), r.verifyEffects(ctx))
}

// verifyProposalRows requires the rows of each landed proposal exactly once, and none of a refused one.
func (r *scorecardRunner) verifyProposalRows(ctx context.Context, conn *pgx.Conn) error {
	var rowCounts map[string]int64
	if err := conn.QueryRow(ctx, writtenRowsSQL).Scan(&rowCounts); err != nil {
		return fmt.Errorf("count the proposals' rows: %w", err)
	}
	for _, outcome := range r.outcomes {
		expectedCounts := outcome.listPossibleCounts(markersPerProposal)
		switch outcome.proposal.Kind {
		case partLarge:
			continue
		case liveCreditKind:
			expectedCounts = outcome.listPossibleCounts(r.report.Scorecard.CreditRowCount)
		}
		name := outcome.proposal.Name
		if !slices.Contains(expectedCounts, rowCounts[name]) {
			r.report.addFailuref("%d rows have the name of the proposal %s, but its verdict allows only the counts %v", rowCounts[name], name, expectedCounts)
		}
	}
	return nil
}

func (r *scorecardRunner) verifyCustomerCommits(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, "SELECT tag FROM ledger WHERE tag IS NOT NULL")
	storedTags, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil {
		return fmt.Errorf("read the ledger's tags: %w", err)
	}
	slices.Sort(storedTags)
	lostCount := 0
	for _, tag := range r.commits.tags {
		_, isStored := slices.BinarySearch(storedTags, tag)
		if !isStored {
			lostCount++
		}
	}
	r.report.VerifiedCommitCount += len(r.commits.tags) - lostCount
	if lostCount > 0 {
		r.report.addFailuref("the ledger lacks %d of %d acknowledged commits of customers", lostCount, len(r.commits.tags))
	}
	return nil
}

// verifyEffects requires every effect of the landed proposals, and none of a refused one.
func (r *scorecardRunner) verifyEffects(ctx context.Context) error {
	var effects Report
	if err := effects.addEffectLatencies(ctx, r.target.EffectsPath, r.outcomes); err != nil {
		return err
	}
	r.report.Failures = append(r.report.Failures, effects.Failures...)
	deliveries, err := receiver.ReadDeliveries(r.target.EffectsPath)
	if err != nil {
		return err
	}
	for _, outcome := range r.outcomes {
		if outcome.err != nil || outcome.isLanded() {
			continue
		}
		for _, delivery := range deliveries {
			if strings.HasPrefix(delivery.IdempotencyKey, outcome.proposal.Name+"-") {
				r.report.addFailuref("the effect %s of a refused proposal was delivered", delivery.IdempotencyKey)
			}
		}
	}
	return nil
}

// readPointsRange returns the least and the greatest value of accounts.points.
func (r *scorecardRunner) readPointsRange(ctx context.Context) (minPoints, maxPoints int64, err error) {
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close(ctx)
	var accountCount int64
	err = conn.QueryRow(ctx, "SELECT min(points), max(points), count(*) FROM accounts").Scan(&minPoints, &maxPoints, &accountCount)
	if err == nil && accountCount != r.layout.AccountCount {
		err = fmt.Errorf("the table accounts has %d rows, expected %d", accountCount, r.layout.AccountCount)
	}
	return minPoints, maxPoints, err
}

// verifyPoints requires that every account has gained the same one of possibleGains since it had initialPoints.
func (r *scorecardRunner) verifyPoints(ctx context.Context, initialPoints int64, possibleGains []int64) error {
	minPoints, maxPoints, err := r.readPointsRange(ctx)
	if err != nil {
		return err
	}
	if minPoints != maxPoints || !slices.Contains(possibleGains, minPoints-initialPoints) {
		r.report.addFailuref("the accounts gained %d to %d points, expected the same one of %v in all", minPoints-initialPoints, maxPoints-initialPoints, possibleGains)
	}
	return nil
}
