package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestStatusAndRefusalNameWhatPreventsEveryProposal(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const source = `UPDATE accounts SET balance = balance + 1 WHERE id = 1`
	for expected, test := range map[string]struct{ faultSQL, repairSQL string }{
		"default_transaction_read_only": {`ALTER ROLE app SET default_transaction_read_only = on`, `ALTER ROLE app RESET default_transaction_read_only`},
		"USAGE":                         {`REVOKE USAGE ON SCHEMA pgland FROM PUBLIC`, `GRANT USAGE ON SCHEMA pgland TO app`},
	} {
		h.execute(test.faultSQL)
		status, err := h.api.GetStatus(h.ctx)
		require.NoError(t, err)
		assert.Contains(t, strings.Join(status.Problems, "\n"), expected)
		refused := h.runSource(source)
		assert.Equal(t, model.ReasonUnsupported, refused.Reason)
		assert.Contains(t, refused.Verdict.Refusal.Message, expected)
		h.execute(test.repairSQL)
		assert.Nil(t, h.runSource(source).Verdict.Refusal)
	}
}

// EXPLAIN ANALYZE fires no event trigger, so neither the change feed nor the gate covers its table.
func TestTableThatExplainAnalyzeCreatedIsRefused(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	require.Nil(t, h.runSource(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`).Verdict.Refusal)
	const dynamicSource = `DO $$ DECLARE name text := to_regclass('rates'); amount int := 1; BEGIN
		IF name IS NOT NULL THEN EXECUTE %s INTO amount; END IF; UPDATE accounts SET balance = balance + amount WHERE id = 1; END $$`
	sources := []string{
		fmt.Sprintf(dynamicSource, `'TABLE ' || name`),
		fmt.Sprintf(dynamicSource, `'UPDATE ' || name || ' SET factor = factor + 1 RETURNING factor'`),
	}
	earlierIDs := []string{h.rehearseAfter("", sources[0]).ID, h.rehearseAfter("", sources[1]).ID}
	h.execute(`SET LOCAL ROLE app; EXPLAIN ANALYZE CREATE TABLE rates AS SELECT 2 AS factor`)
	for _, id := range earlierIDs {
		proposal, err := h.api.Land(h.ctx, id, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonUnsupported, proposal.Reason, "%+v", proposal.Verdict.Refusal)
	}
	for _, source := range append(sources,
		`UPDATE accounts SET balance = balance + (TABLE rates) WHERE id = 1`, `UPDATE rates SET factor = factor + 1`, `INSERT INTO rates VALUES (3)`, `DELETE FROM rates`,
		"UPDATE accounts SET balance = balance + 1 WHERE id = 1;\n-- pgland:check rate\nSELECT * FROM rates WHERE factor > 2",
	) {
		proposal, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		if assert.Equal(t, model.ReasonUnsupported, proposal.Reason, source) {
			assert.Contains(t, proposal.Verdict.Refusal.Message, "not enrolled")
		}
	}
	assert.EqualValues(t, 2, h.queryInteger(`SELECT sum(factor) FROM rates`))
}
