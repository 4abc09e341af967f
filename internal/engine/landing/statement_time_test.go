package landing_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
)

// landWithForcedPlan repeats the attempt after contention, and reports whether the plan divided a step.
func (f *fixture) landWithForcedPlan(request landing.Request, seed uint64) (isDivided bool) {
	f.t.Helper()
	plain := f.lander.NewLanding(request)
	for attemptCount := 0; ; attemptCount++ {
		plain.ForcePlan(seed)
		current, chosen, err := plain.ChooseForm(f.t.Context())
		require.NoError(f.t, err)
		_, err = current.Attempt(f.t.Context())
		if attemptCount < 10 && errors.As(err, new(*landing.ContentionError)) {
			continue
		}
		require.NoError(f.t, err)
		for _, placement := range chosen.Steps {
			isDivided = isDivided || placement.IsDivided()
		}
		return isDivided
	}
}

func TestStatementStoresOneStatementTimestamp(t *testing.T) {
	t.Parallel()
	const (
		schema = `ALTER TABLE accounts ADD changed_at timestamptz DEFAULT statement_timestamp();
			CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed_at := statement_timestamp(); RETURN NEW; END';`
		trigger = `CREATE TRIGGER set_time BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION set_time();`
		update  = `UPDATE accounts SET balance = balance + 1`
	)
	for name, test := range map[string]struct {
		schema, source string
		isDivisible    bool
	}{
		"own expression": {source: update + `, changed_at = statement_timestamp()`},
		"default":        {source: update + `, changed_at = DEFAULT`},
		"default of a domain": {
			schema: `CREATE DOMAIN change_time AS timestamptz DEFAULT statement_timestamp(); ALTER TABLE accounts ALTER changed_at DROP DEFAULT, ALTER changed_at TYPE change_time;`,
			source: update + `, changed_at = DEFAULT`,
		},
		"trigger":               {schema: trigger, source: update},
		"trigger in a loop":     {schema: trigger, source: formatLoop(update + ` WHERE id = n;`)},
		"transaction timestamp": {source: update + `, changed_at = now()`, isDivisible: true},
		"unused default":        {source: update, isDivisible: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema+test.schema)
			f.queuesUpdates = true
			wasDivided := false
			for seed := range uint64(4) {
				wasDivided = f.landWithForcedPlan(f.prepare("-- pgland:overwrite accounts.changed_at\n"+test.source, 0), seed) || wasDivided
				assert.Equal(t, "1", f.queryText(`SELECT count(DISTINCT changed_at) FROM accounts WHERE balance > 100`), "seed %d", seed)
			}
			assert.Equal(t, test.isDivisible, wasDivided)
		})
	}
}
