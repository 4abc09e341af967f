package shadow_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/shadow"
	"github.com/pgland/pgland/model"
)

func (f *fixture) rehearseInParts(source string) (*rehearsal.Rehearsal, error) {
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err)
	session := f.connectRunner()
	defer session.Close()
	tables, err := catalog.Load(f.t.Context(), session.GetConnection())
	require.NoError(f.t, err)
	f.config.MinSplitRehearsalRows = 0
	split, err := shadow.PlanSplitRehearsal(f.t.Context(), func(context.Context) (*execution.Session, error) { return f.connectRunner(), nil },
		tables, file, acceptEffect, f.config)
	if err != nil {
		return nil, err
	}
	return split.Run(f.t.Context())
}

func TestRehearsalInPartsEqualsTheWhole(t *testing.T) {
	f := newFixture(t, "")
	sources := maps.Clone(changes)
	sources["delete"] = `DELETE FROM ledger WHERE account_id > 3000`
	sources["one partition"] = `UPDATE ledger SET amount = amount + id WHERE day = 2`
	sources["checks and effects"] = creditChange + `
		-- pgland:check balanced
		SELECT 1 FROM pgland_new.accounts HAVING sum(balance) <> 525000;
		-- pgland:check no_marker
		SELECT name FROM markers;
		-- pgland:effect webhook
		SELECT 'balance-' || id AS idempotency_key, to_jsonb(balance) AS payload FROM pgland_new.accounts WHERE id % 1000 = 0`
	sources["failing checks"] = addPoint + `-- pgland:check last
		SELECT id FROM pgland_new.accounts WHERE id = 4999;
		-- pgland:check count
		SELECT count(*), sum(points) FROM accounts HAVING count(*) > 0`
	for name, source := range sources {
		whole := f.rehearse(source)
		split, err := f.rehearseInParts(source)
		require.NoError(t, err, name)
		assert.Equal(t, formatCounts(&whole.Result), formatCounts(&split.Result), name)
		assert.Equal(t, whole.Result.Checks, split.Result.Checks, name)
		assert.Equal(t, whole.FailedCheck, split.FailedCheck, name)
		assert.ElementsMatch(t, whole.Effects, split.Effects, name)
		assert.Equal(t, whole.ReadTables, split.ReadTables, name)
		assert.ElementsMatch(t, whole.Evidence.Footprint.ListWrittenTables(), split.Evidence.Footprint.ListWrittenTables(), name)
		assert.Subset(t, split.Evidence.AccessedTables, whole.Evidence.AccessedTables, name)
		for _, table := range split.Result.Tables {
			assert.NotEmpty(t, table.Samples, name)
		}
	}
}

func TestRehearsalInPartsRefusesOrDeclines(t *testing.T) {
	f := newFixture(t, "")
	_, err := f.rehearseInParts(`UPDATE accounts SET points = points + 1 / (id - 4000)`)
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, "22012", refusal.SQLState)
	for _, source := range []string{
		`UPDATE accounts SET handle = -handle`, `UPDATE accounts SET points = 5`, `UPDATE accounts SET points = points + 1 WHERE id < 10`,
		`INSERT INTO markers SELECT id / 2 FROM accounts`, `INSERT INTO ledger (account_id, amount) SELECT 1, balance FROM accounts`,
	} {
		_, err := f.rehearseInParts(source)
		assert.ErrorIs(t, err, shadow.ErrNotSplit, source)
	}
}

func TestSlowChangeOfFewRowsIsFirstTriedInPlace(t *testing.T) {
	f := newFixture(t, "")
	for source, expected := range map[string]bool{addPoint: true, `UPDATE accounts SET points = points + 1 WHERE id < 100`: false} {
		assert.Equal(t, expected, shadow.IsPreferred(&f.rehearse(source).Evidence, f.config, time.Hour), source)
	}
}
