package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestIndirectReferencesAreRejected(t *testing.T) {
	t.Parallel()
	for source, message := range map[string]string{
		`SELECT (1::bigint).pg_advisory_lock`:                                                    "function pg_advisory_lock is not allowed",
		`SELECT (1::bigint).abs.pg_try_advisory_lock`:                                            "function pg_try_advisory_lock is not allowed",
		`SELECT key.pg_advisory_lock FROM abs(1::bigint) key`:                                    "function pg_advisory_lock is not allowed",
		`DO $$ DECLARE token pgland.tokens%ROWTYPE; BEGIN NULL; END $$`:                          "schema pgland",
		`DO $$ DECLARE name "pgland" . tokens.principal%TYPE; BEGIN NULL; END $$`:                "schema pgland",
		`DO $$ DECLARE token PGLAND.tokens; BEGIN NULL; END $$`:                                  "schema pgland",
		`DO $$ DECLARE token pgland/**/.tokens; BEGIN NULL; END $$`:                              "schema pgland",
		`SET search_path = public, pgland`:                                                       "schema pgland",
		`SET LOCAL SCHEMA 'pgland'`:                                                              "schema pgland",
		`SELECT set_config('SEARCH_PATH', 'public, "pgland"', true)`:                             "schema pgland",
		`CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql SET search_path = pgland RETURN 1`: "schema pgland",
	} {
		requireError(t, source, 1, message)
	}
}

func TestNamesThatResembleIndirectReferencesAreAccepted(t *testing.T) {
	t.Parallel()
	for _, source := range []string{
		`SELECT r.http, r.dblink, (r).http_get, (r).setval, (r).lo_create, (r).*, r.* FROM requests r`,
		`SELECT pg_advisory_lock FROM settings`,
		`SELECT (1::bigint).pg_advisory_xact_lock`,
		`DO $$ DECLARE account public.pgland%ROWTYPE; BEGIN NULL; END $$`,
		`DO $$ DECLARE pgland accounts.name%TYPE; BEGIN NULL; END $$`,
		`DO $$ DECLARE name pgland.name%TYPE; BEGIN NULL; END $$`,
		`SET search_path = "$user", pgland_app, public`,
		`SET search_path = 'a, pgland'`,
		`SET search_path = DEFAULT`,
		`SET app.client = pgland`,
		`SELECT set_config('search_path', '', true)`,
		`SELECT set_config('search_path', current_schema, true)`,
		`SELECT set_config('search_path', '$user, public', true)`,
	} {
		_, err := proposal.Parse([]byte(source))
		assert.NoError(t, err, source)
	}
}
