package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestFirstTemporaryTableOfASlotKeepsOtherSessionsPlans(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	node.Exec(t, `ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO PUBLIC, pg_monitor`)
	database := installtest.InstallInto(t, node.Database, `CREATE TABLE accounts (id int PRIMARY KEY)`)
	// The planner evaluates an immutable function, so the sequence counts the plans.
	database.Exec(t, `CREATE SEQUENCE plans; CREATE FUNCTION count_plans() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN nextval('plans'); END$$`)
	customer := database.Connect(t)
	pgtest.Execute(t, customer, `PREPARE counted AS SELECT count_plans(); EXECUTE counted`)
	const describeSchemaSQL = `SELECT concat_ws(' ', nspowner, (SELECT min(grantee) FROM aclexplode(nspacl) WHERE grantee <> nspowner)) FROM pg_namespace WHERE oid = pg_my_temp_schema()`
	for range 3 {
		worker := pgtest.Connect(t, database.AppURL)
		pgtest.Execute(t, worker, `CREATE TEMP TABLE workspace (document text); INSERT INTO workspace VALUES ('')`)
		assert.Equal(t, "10", pgtest.QueryValue[string](t, worker, describeSchemaSQL))
	}
	pgtest.Execute(t, customer, `EXECUTE counted`)

	assert.Equal(t, 1, pgtest.QueryValue[int](t, customer, `SELECT last_value FROM plans`))
}
