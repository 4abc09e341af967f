package shadow_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// The date is June 1 in UTC, and June 2 in Berlin.
	setDateSQL       = `UPDATE accounts SET points = points + extract(day FROM timestamptz '2026-06-01 23:30Z' + id * interval '0')`
	setBonusSQL      = `UPDATE accounts SET points = points + current_setting('app.bonus')::int`
	optionalBonusSQL = `UPDATE accounts SET points = points + coalesce(nullif(current_setting('app.bonus', true), ''), '1')::int`
	listPointsSQL    = `SELECT array_agg(DISTINCT points) FROM accounts`
)

func TestJobIsNotResumedUnderOtherSettings(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	f.Exec(t, `ALTER ROLE app SET app.bonus = 1`)
	request := f.submit(setBonusSQL)
	request.AuthorResult.HasAllRows = false
	current := f.stage(request)
	stopped, stopServer := context.WithCancel(t.Context())
	stopServer()
	current.Close(stopped)
	f.Exec(t, `ALTER ROLE app SET app.bonus = 2`)

	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "{2}", f.queryText(listPointsSQL))
}

// The landing's session has the same settings as the first staging session had at its login.
func TestReloadThatIsRevertedDuringStagingAffectsNoRow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ source, originalValue, otherValue string }{
		"timezone":  {setDateSQL, "UTC", "Europe/Berlin"},
		"app.bonus": {setBonusSQL, "1", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := startLeaderOfCluster(t, 0, "")
			reloadSetting := func(value string) {
				f.Exec(t, `ALTER SYSTEM SET `+name+` = '`+value+`'`)
				f.Exec(t, `SELECT pg_reload_conf()`)
				f.waitUntil(`current_setting('` + name + `', true) = '` + value + `'`)
			}
			reloadSetting(test.originalValue)
			current := f.stage(f.submit(test.source))
			reloadSetting(test.otherValue)
			f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`)
			_, err := current.Prepare(t.Context())
			assert.NoError(t, err)
			reloadSetting(test.originalValue)

			f.requireLanded(current)
			assert.Equal(t, "{1}", f.queryText(listPointsSQL))
		})
	}
}

func TestSettingThatIsAddedAndRemovedDuringStagingAffectsNoRow(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	f.verifyTemporaryBonusAffectsNoRow()
}

func TestUnrelatedReloadDoesNotRestartStaging(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	current := f.stage(f.submit(`UPDATE accounts SET points = points + coalesce(current_setting('app.bonus', true), '1')::int`))
	f.Exec(t, `ALTER SYSTEM SET work_mem = '7MB'`)
	f.Exec(t, `SELECT pg_reload_conf()`)
	f.waitUntil(`current_setting('work_mem') = '7MB'`)
	f.requireLanded(current)
	assert.Equal(t, "1", f.getJobCount())
}

// The configuration files may name a tablespace on which the role lacks CREATE, but SET may not.
func TestConfiguredValueThatSetRejectsDoesNotPreventStaging(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	admin := f.Connect(t)
	for _, sql := range []string{
		`SET allow_in_place_tablespaces = on`, `CREATE TABLESPACE temporary_files LOCATION ''`, `ALTER SYSTEM SET temp_tablespaces = 'temporary_files'`, `SELECT pg_reload_conf()`,
	} {
		pgtest.Execute(t, admin, sql)
	}
	f.waitUntil(`current_setting('temp_tablespaces') = 'temporary_files'`)
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	assert.Equal(t, "{1}", f.queryText(listPointsSQL))
}

// PostgreSQL keeps a removed custom setting, with the empty string as its value.
func TestRemovedSettingThatIsRedefinedDuringStagingAffectsNoRow(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	f.reloadBonus(`SET app.bonus = 2`, "2")
	f.reloadBonus(`RESET app.bonus`, "")
	f.verifyTemporaryBonusAffectsNoRow()
}

// startLeaderWithLoginTrigger returns a fixture in which each login sets app.bonus to the amount in the table bonuses, which is 1.
func startLeaderWithLoginTrigger(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, `CREATE TABLE bonuses (id int PRIMARY KEY, amount int); INSERT INTO bonuses VALUES (1, 1);`)
	f.Exec(t, `CREATE FUNCTION load_bonus() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS
		$$BEGIN PERFORM set_config('app.bonus', amount::text, false) FROM public.bonuses; END$$;
		CREATE EVENT TRIGGER load_bonus ON login EXECUTE FUNCTION load_bonus()`)
	require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.HarmlessLoginTrigger, "load_bonus"))
	return f
}

func TestJobIsNotResumedUnderAnotherLoginSetting(t *testing.T) {
	f := startLeaderWithLoginTrigger(t)
	request := f.submit(setBonusSQL)
	request.AuthorResult.HasAllRows = false
	current := f.stage(request)
	stopped, stopServer := context.WithCancel(t.Context())
	stopServer()
	current.Close(stopped)
	f.write(`UPDATE bonuses SET amount = 2; UPDATE accounts SET balance = 7 WHERE id = 1`)

	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "{2}", f.queryText(listPointsSQL))
}

func TestSwapRequiresTheLoginSettingOfItsStaging(t *testing.T) {
	f := startLeaderWithLoginTrigger(t)
	current := f.stage(f.submit(setBonusSQL))
	f.write(`UPDATE bonuses SET amount = 2`)

	f.requireLanded(current)
	assert.Equal(t, "{2}", f.queryText(listPointsSQL))
}

func TestUnchangedLoginSettingDoesNotRestartStaging(t *testing.T) {
	f := startLeaderWithLoginTrigger(t)
	f.requireLanded(f.stage(f.submit(`SET app.extra = 2; ` + setBonusSQL + ` + current_setting('app.extra')::int`)))
	assert.Equal(t, "{3}", f.queryText(listPointsSQL))
	assert.Equal(t, "1", f.getJobCount())
}

// verifyTemporaryBonusAffectsNoRow defines app.bonus during a repair, and removes it before the swap.
func (f *fixture) verifyTemporaryBonusAffectsNoRow() {
	f.t.Helper()
	current := f.stage(f.submit(optionalBonusSQL))
	f.reloadBonus(`SET app.bonus = 2`, "2")
	f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`)
	_, err := current.Prepare(f.t.Context())
	require.NoError(f.t, err)
	f.reloadBonus(`RESET app.bonus`, "")

	f.requireLanded(current)
	assert.Equal(f.t, "{1}", f.queryText(listPointsSQL))
}

// reloadBonus applies ALTER SYSTEM with command, and waits until app.bonus has expectedValue.
func (f *fixture) reloadBonus(command, expectedValue string) {
	f.Exec(f.t, `ALTER SYSTEM `+command)
	f.Exec(f.t, `SELECT pg_reload_conf()`)
	f.waitUntil(`current_setting('app.bonus', true) = '` + expectedValue + `'`)
}

func TestReadOfASettingThatAFunctionDefinesIsARestriction(t *testing.T) {
	const change = `UPDATE items SET value = value + num_nulls(current_setting('app.tenant', true)) WHERE value < 0; UPDATE items SET note = note || get_suffix()`
	f := startScenario(t, scenario{schema: itemsSQL})
	f.Exec(t, `CREATE FUNCTION get_suffix() RETURNS text LANGUAGE plpgsql STABLE SET app.tenant = 5 AS $$BEGIN RETURN '!'; END$$`)
	refusal := f.rehearse(change).Evidence.Shadow.Restriction
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Message, "app.tenant")
	require.Nil(t, f.rehearse(`SET app.tenant = '';`+change).Evidence.Shadow.Restriction)
}
