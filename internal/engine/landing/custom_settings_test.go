package landing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
)

// After a call of either function, the session reads app.tenant as an empty string instead of NULL.
const tenantFunctionsSQL = `
	CREATE FUNCTION get_suffix() RETURNS text LANGUAGE plpgsql STABLE SET app.tenant = 5 AS $$BEGIN RETURN '!'; END$$;
	CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql SET app.tenant = 5 AS $$BEGIN RETURN NEW; END$$;
	CREATE TRIGGER keep_row BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION keep_row();`

func TestViewSeesCustomSettingThatAFunctionDefined(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"function": `UPDATE notes SET note = note || get_suffix();`,
		"trigger":  `INSERT INTO notes VALUES (8, '');`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.Exec(t, tenantFunctionsSQL)
			request := f.prepare("-- pgland:drift 1000%\n"+statement+`UPDATE accounts SET balance = balance + 1 WHERE id = 1 OR id = 2 AND current_setting('app.tenant', true) = ''`, 1)
			request.Evidence.Rewrites[1].KeyedDuration = time.Millisecond
			f.requireLanded(request)
			assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM accounts WHERE balance = 101`))
		})
	}
}

func TestInterruptedTryDefinesNoCustomSetting(t *testing.T) {
	t.Parallel()
	const updateSQL = `UPDATE accounts SET balance = balance + num_nulls(current_setting('app.tenant', true)) WHERE id < 50;`
	for name, statement := range map[string]string{
		"function":   updateSQL + `UPDATE accounts SET status = status || get_suffix() WHERE id = 6;`,
		"set_config": updateSQL + `SELECT set_config('app.tenant', '5', true);`,
		"SHOW": `UPDATE accounts SET balance = balance + num_nulls(show_tenant()) WHERE id < 50;
			SELECT set_config('app.tenant', '5', true);`,
		"read in an argument": `UPDATE accounts SET status = status || '!' WHERE id < 50;
			SELECT set_config('app.tenant', num_nulls(current_setting('app.tenant', true))::text, true);
			UPDATE accounts SET balance = balance + current_setting('app.tenant')::int WHERE id < 50;`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL)
			f.Exec(t, tenantFunctionsSQL)
			f.Exec(t, `CREATE FUNCTION show_tenant(OUT tenant text) LANGUAGE plpgsql AS
				'BEGIN SHOW app.tenant INTO tenant; EXCEPTION WHEN undefined_object THEN NULL; END'`)
			f.lander.SetRetryPeriod(time.Minute)
			stepIndexes := []int{0, 1, 2, 3, 4}[:strings.Count(statement, ";")+2]
			request := f.prepare(`INSERT INTO ledger (account_id, amount) VALUES (99, 1);`+statement+`SELECT pause()`, stepIndexes...)
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(`UPDATE accounts SET status = 'viewed' WHERE id = 7`)
			require.NoError(t, pauser.Close(t.Context()))
			err := <-finished
			if err != nil {
				require.ErrorAs(t, err, new(*landing.ContentionError))
				f.requireLanded(request)
			}
			assert.Equal(t, "{101,101}", f.queryText(`SELECT array_agg(balance) FROM accounts WHERE id IN (6, 7)`))
		})
	}
}
