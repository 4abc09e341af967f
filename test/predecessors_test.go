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

func TestSuccessorCannotOverwriteCustomerWrites(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const (
		freeze      = `UPDATE cards SET updated_at = now(), credit = credit + 5 WHERE id = 1`
		deposit     = `UPDATE cards SET credit = credit + 900 WHERE id = 1`
		resetCredit = `UPDATE cards SET credit = 0 WHERE id = 1`
		insert      = `INSERT INTO cards (id, credit) VALUES (random(2, 1000000000), 1)`
		// The deposit changes which of the two constants is inserted.
		selectConstant = `INSERT INTO cards (id, credit) SELECT 2, 500 FROM cards WHERE id = 1 AND credit > 120;
			INSERT INTO cards (id, credit) SELECT 2, 100 FROM cards WHERE id = 1 AND credit <= 120`
	)
	for _, test := range []struct {
		predecessors []string
		source       string
		// earlyWrite precedes the landings of the predecessors, and lateWrite follows them.
		earlyWrite, lateWrite string
		expected              model.Reason
	}{
		{[]string{freeze}, resetCredit, "", "", ""},
		{[]string{freeze, freeze}, resetCredit, "", "", ""},
		{[]string{selectConstant}, `UPDATE cards SET credit = 7 WHERE id = 2`, "", "", ""},

		{[]string{selectConstant}, `UPDATE cards SET credit = 7 WHERE id = 2`, deposit, "", model.ReasonOverwrite},
		{[]string{freeze}, resetCredit, deposit, "", model.ReasonOverwrite},
		{[]string{freeze}, resetCredit, "", deposit, model.ReasonOverwrite},
		{[]string{insert}, `UPDATE cards SET credit = 7 WHERE id > 1`, "", `UPDATE cards SET credit = 900`, model.ReasonOverwrite},
		{[]string{`INSERT INTO cards SELECT 2, now(), credit FROM cards`}, `UPDATE cards SET credit = 7 WHERE id = 2`, deposit, "", model.ReasonOverwrite},
		{[]string{`UPDATE cards SET updated_at = to_timestamp(credit)`}, `UPDATE cards SET updated_at = NULL`, deposit, "", model.ReasonOverwrite},
	} {
		h.execute(`DROP TABLE IF EXISTS cards; CREATE TABLE cards (id int PRIMARY KEY, updated_at timestamptz, credit int); INSERT INTO cards VALUES (1, NULL, 100)`)
		ids := []string{""}
		for _, source := range append(test.predecessors, test.source) {
			ids = append(ids, h.rehearseAfter(ids[len(ids)-1], source).ID)
		}
		h.execute(test.earlyWrite)
		for _, id := range ids[1 : len(ids)-1] {
			h.landWithReason(id, "")
		}
		h.execute(test.lateWrite)
		h.landWithReason(ids[len(ids)-1], test.expected)
	}
}
