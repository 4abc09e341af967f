package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// The predecessor's table raises the schema version on the successor's branch, and the migration does so on the primary.
func TestCatalogWithPredecessorsIsNotCached(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	first := h.rehearseAfter("", "CREATE TABLE accounts_before AS TABLE accounts")
	second := h.rehearseAfter(first.ID, "UPDATE accounts_before SET balance = balance + 1")
	h.execute("ALTER TABLE accounts ADD credit_limit int DEFAULT 0")
	unrelated := h.rehearseAfter("", "UPDATE accounts SET credit_limit = 500 WHERE id = 1")
	h.execute("UPDATE accounts SET credit_limit = 70 WHERE id = 1")
	h.landWithReason(unrelated.ID, model.ReasonOverwrite)
	h.landWithReason(first.ID, "")
	h.landWithReason(second.ID, "")
}

func TestDriftNoneNeedsLandedPredecessors(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const source = "-- pgland:drift none\nUPDATE accounts SET balance = balance * 2 WHERE id = 1"
	first := h.rehearseAfter("", "UPDATE accounts SET balance = balance + 50 WHERE id = 1")
	second, err := h.api.Rehearse(h.ctx, client.Submission{Source: source, AfterID: first.ID}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonUnsupported, second.Reason)
	require.Contains(t, second.Verdict.Refusal.Message, first.ID)
	h.landWithReason(first.ID, "")
	h.rehearseAfter(first.ID, source)
}
