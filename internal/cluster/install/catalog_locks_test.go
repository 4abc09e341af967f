package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Such a lock would block VACUUM FULL of the catalog, and every login behind that command.
func TestTemporaryDDLKeepsNoCatalogLock(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`)
	admin := database.Connect(t)
	customer := pgtest.Connect(t, database.AppURL)
	for _, statement := range []string{
		`CREATE TEMPORARY TABLE report_rows (id serial PRIMARY KEY, amount int)`,
		`CREATE TEMPORARY TABLE copied_rows AS TABLE accounts`,
		`CREATE INDEX report_amounts ON report_rows (amount)`,
		`CREATE TRIGGER skip_updates BEFORE UPDATE ON report_rows FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
		`DROP TABLE report_rows`,
	} {
		pgtest.Execute(t, customer, `BEGIN; `+statement)
		assert.Empty(t, pgtest.QueryValue[[]string](t, admin,
			`SELECT array_agg(relation::regclass::text) FROM pg_locks WHERE pid = $1 AND relation < 16384`, customer.PgConn().PID()), statement)
		pgtest.Execute(t, customer, `COMMIT`)
	}
}
