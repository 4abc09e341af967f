package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/pgland/pgland/internal/testing/workload"
)

// hotRowRecord sums what customers added to the hot row, which has no ledger entries.
type hotRowRecord struct {
	initialBalance     int64
	acknowledgedAmount atomic.Int64
	unknownAmount      atomic.Int64
	// mayLoseCommits is true once a failover may have lost the row's asynchronous commits.
	mayLoseCommits bool
}

func (h *hotRowRecord) recordTransaction(transaction workload.Transaction) {
	switch transaction.Outcome {
	case workload.OutcomeAcknowledged:
		h.acknowledgedAmount.Add(transaction.HotRowAmount)
	case workload.OutcomeUnknown:
		h.unknownAmount.Add(transaction.HotRowAmount)
	case workload.OutcomeFailed:
	}
}

// readHotRowWithoutProposals returns the hot row's balance less the changes of the proposals
// whose markers exist. One snapshot reads both, so a proposal needs no verdict.
func (r *scorecardRunner) readHotRowWithoutProposals(ctx context.Context) (int64, error) {
	terms := []string{"balance"}
	for _, outcome := range r.outcomes {
		if outcome.proposal.HotRowChangeSQL != "" {
			terms = append(terms, fmt.Sprintf("CASE WHEN EXISTS (SELECT FROM proposal_markers WHERE name = '%s') THEN %s ELSE 0 END",
				outcome.proposal.Name, outcome.proposal.HotRowChangeSQL))
		}
	}
	text, err := queryText(ctx, r.target.AppURL, fmt.Sprintf("SELECT (%s)::text FROM accounts WHERE id = %d", strings.Join(terms, " - "), workload.HotAccountID))
	if err != nil {
		return 0, fmt.Errorf("read the hot row: %w", err)
	}
	return strconv.ParseInt(text, 10, 64)
}

// verifyHotRow requires each acknowledged write of a customer in the hot row's balance
// exactly once. No such write may be in flight.
func (r *scorecardRunner) verifyHotRow(ctx context.Context) error {
	balance, err := r.readHotRowWithoutProposals(ctx)
	if err != nil {
		return err
	}
	amount := balance - r.hotRow.initialBalance
	minAmount := r.hotRow.acknowledgedAmount.Load()
	maxAmount := minAmount + r.hotRow.unknownAmount.Load()
	if r.hotRow.mayLoseCommits {
		minAmount = 0
	}
	if amount < minAmount || amount > maxAmount {
		r.report.addFailuref("the hot row's balance has %d from customers, expected %d to %d", amount, minAmount, maxAmount)
	}
	return nil
}
