package install_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/interfaces/cli"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestAdministrativeCommandsIgnoreTheDefaultSearchPath(t *testing.T) {
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `
		INSERT INTO pgland.approval_rules VALUES ('any', '{*}', '{*}', '{}', 1);
		SET ROLE app;
		CREATE FUNCTION add_rule(jsonb, pgland.approval_rules) RETURNS jsonb LANGUAGE plpgsql AS $$ BEGIN RAISE '% ran the code of a user', current_user; END $$;
		CREATE AGGREGATE public.jsonb_agg(pgland.approval_rules) (sfunc = add_rule, stype = jsonb)`)
	t.Setenv("DATABASE_URL", database.AdminURL)
	var output strings.Builder
	assert.Zero(t, cli.Execute(t.Context(), []string{"policy", "show"}, strings.NewReader(""), &output, &output), output.String())
}

func TestPrivilegedLoginsFireNoEventTriggerOfTheApplication(t *testing.T) {
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0, postgres.Settings{"fsync": "on"}).Primary.Database, `CREATE TABLE login_log (role_name name)`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `GRANT INSERT ON login_log TO PUBLIC;
		CREATE FUNCTION log_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.login_log VALUES (current_user); END';
		ALTER FUNCTION log_login OWNER TO app;
		CREATE EVENT TRIGGER log_login ON login EXECUTE FUNCTION log_login()`)
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.HarmlessLoginTrigger, "log_login"))
	for _, url := range []string{database.AdminURL, database.ServiceURL} {
		t.Setenv("DATABASE_URL", url)
		for _, command := range []string{"doctor", "token list", "policy show"} {
			var output strings.Builder
			assert.Zero(t, cli.Execute(t.Context(), strings.Fields(command), strings.NewReader(""), &output, &output), output.String())
			assert.Empty(t, pgtest.QueryValue[[]string](t, admin, `WITH logins AS (DELETE FROM login_log RETURNING *) SELECT array_agg(role_name) FROM logins`), command)
		}
	}
	database.Connect(t)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM login_log`), "another client's login")
}

func TestConcurrentPolicyChangesDoNotMergeUnderRepeatableRead(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	first := database.Connect(t)
	pgtest.Execute(t, first, `BEGIN; SELECT FROM pgland.settings FOR NO KEY UPDATE; INSERT INTO pgland.approval_rules VALUES ('first', '{*}', '{*}', '{}', 1)`)
	second := database.Connect(t)
	pgtest.Execute(t, second, `SET default_transaction_isolation = 'repeatable read'`)
	isBlockedSQL := fmt.Sprintf(`SELECT pg_blocking_pids(%d) <> '{}'`, second.PgConn().PID())
	result := make(chan error, 1)
	go func() { result <- approval.SetPolicy(t.Context(), second, approval.Change{Rules: &approval.RuleSet{}}) }()
	pgtest.WaitUntilTrue(t, database.Connect(t), isBlockedSQL)
	pgtest.Execute(t, first, `COMMIT`)
	assert.NoError(t, <-result)
	assert.Zero(t, pgtest.QueryValue[int](t, first, `SELECT count(*) FROM pgland.approval_rules`))
}
