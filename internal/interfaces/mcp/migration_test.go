package mcp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/approval"
)

func TestAgentsMigrationNeedsApprovalAndSaysWhatHasLanded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	migration := f.call("submit_proposal", arguments{"source": "-- pgland:migration\nALTER TABLE accounts ADD tier text;\nUPDATE accounts SET balance = balance - 100 WHERE id = 1;\n" + checkSource})
	f.Exec(t, `UPDATE accounts SET balance = 0 WHERE id = 1; INSERT INTO pgland.approval_rules VALUES ('all', '{*}', '{*}', '{*}', 1000000)`)
	require.Contains(t, f.call("land_proposal", arguments{"id": migration.ID}).NextStep, "pgland approve")

	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{IsRequired: new(false)}))
	stopped := f.call("wait_for_proposal", arguments{"id": migration.ID, "wait_seconds": 300})
	require.Equal(t, "check_failed", stopped.Refusal.Reason)
	require.Contains(t, stopped.NextStep, "A migration is not atomic")
	f.Exec(t, `SELECT tier FROM accounts`)
}
