package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// Each subtest shows one of the README's known issues. It is skipped only after it has seen exactly that symptom.
func TestKnownIssues(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, issue := range []struct {
		name      string
		reproduce func(t *testing.T, h *harness)
	}{
		{"successor that resets a generated value", reproduceSuccessorOverwrite},
		{"dynamic batch loop beside an unrelated function", reproduceDynamicLoopRefusal},
	} {
		t.Run(issue.name, func(t *testing.T) {
			subtest := *h
			subtest.t = t
			issue.reproduce(t, &subtest)
		})
	}
}

func reproduceSuccessorOverwrite(t *testing.T, h *harness) {
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, frozen_at timestamptz); INSERT INTO cards VALUES (1)`)
	first := h.rehearseAfter("", `UPDATE cards SET frozen_at = now() WHERE id = 1`)
	second := h.rehearseAfter(first.ID, `UPDATE cards SET frozen_at = NULL WHERE id = 1`)
	h.landWithReason(first.ID, "")
	h.landWithReason(second.ID, model.ReasonOverwrite)
	t.Skip("expected failure: the predecessor's value counts as a customer's write")
}

func reproduceDynamicLoopRefusal(t *testing.T, h *harness) {
	h.execute(`CREATE FUNCTION set_tenant(id text) RETURNS text LANGUAGE sql RETURN set_config('app.tenant', id, true)`)
	proposal, err := h.api.Run(h.ctx, client.Submission{Source: `DO $$ BEGIN FOR index IN 1..2 LOOP
		EXECUTE format('UPDATE %I SET balance = balance + 1 WHERE id = %s', 'accounts', index); COMMIT; END LOOP; END $$`}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonUnsupported, proposal.Reason)
	require.Contains(t, proposal.Verdict.Refusal.Message, "COMMIT")
	t.Skip("expected failure: the loop is refused for a function that it never calls")
}
