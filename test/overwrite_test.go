package test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestReportListsTheWrittenColumnFirstWithItsDirective(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	const source = "UPDATE wallets SET points = 1, status = 'paid' WHERE id = 1; DELETE FROM accounts WHERE id = 10; UPDATE accounts SET balance = balance + 1"
	ctx, stopCustomer := context.WithCancel(h.ctx)
	var customer sync.WaitGroup
	defer customer.Wait()
	defer stopCustomer()
	customer.Go(func() {
		for ctx.Err() == nil {
			_, _ = h.database.Exec(h.ctx, `UPDATE wallets SET status = md5(status) WHERE id = 1`)
		}
	})
	var rehearsed *model.Proposal
	h.waitUntil("the servers have measured the table's write rate", func() bool {
		rehearsed = h.rehearseAfter("", source)
		return rehearsed.Rehearsal.OverwriteRisks[0].HasChanged
	})
	stopCustomer()
	customer.Wait()
	var directives []string
	for _, risk := range rehearsed.Rehearsal.OverwriteRisks {
		directives = append(directives, risk.Directive)
	}
	require.Equal(t, []string{
		"-- pgland:overwrite public.wallets.status", "-- pgland:overwrite public.wallets.points", "-- pgland:overwrite public.accounts.*",
	}, directives)
	require.Contains(t, h.landWithReason(rehearsed.ID, model.ReasonOverwrite).Verdict.Refusal.Hint, directives[0])

	allowed := h.rehearseAfter("", directives[0]+"\n"+source)
	h.execute(`UPDATE wallets SET status = 'frozen' WHERE id = 1`)
	h.landWithReason(allowed.ID, "")
}
