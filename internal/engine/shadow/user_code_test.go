package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The landing reads roles, so it locks catalogs that other tests write on the shared server.
func TestIndexPredicateOfACopyRunsWithoutPglandsPrivileges(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, `
		CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		  ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), 'a superuser ran the code of a user';
		  ASSERT session_user <> 'pgland' OR NOT has_function_privilege(to_regproc('pgland_shadow.adopt_job'), 'EXECUTE'), 'the code of a user can act as pgland';
		  RETURN 5;
		END $$;
		CREATE INDEX ON accounts (balance) WHERE balance > get_limit();`)
	f.requireMirror()
	assert.Equal(t, int64(accountCount), f.requireLanded(f.stage(f.submit(addPoint))).Tables[0].Updated)
}

func TestOwnerOfTheMirrorGainsNoPrivilege(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	var errorCodes []string
	f.beforeSwap = func() {
		customer := pgtest.Connect(t, f.AppURL)
		for _, query := range []string{
			`SELECT format('ALTER FUNCTION %s SECURITY INVOKER', oid::regprocedure) FROM pg_proc WHERE proname ^@ 'mirror_' AND pg_get_userbyid(proowner) = 'app'`,
			// The mirror's code is given this secret.
			`SELECT format('SELECT pgland_shadow.delete_effects(%s, %L, NULL, NULL)', job_id, pgland.derive_secret(secret_seed)) FROM pgland_shadow.mirrors`,
		} {
			_, err := customer.Exec(t.Context(), "BEGIN; "+f.queryText(query))
			errorCodes = append(errorCodes, sqlstate.GetCode(err))
			pgtest.Execute(t, customer, `ROLLBACK`)
		}
	}
	f.requireLanded(f.stage(f.submit(addPoint)))
	assert.Equal(t, []string{"42501", "42501"}, errorCodes)
}
