package rehearsal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A row with a negative row_count would lower the counts that approval rules and the drift limit see.
func TestWriterOfAllDataCannotForgeCapturedRows(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL)
	database.Exec(t, `GRANT pg_write_all_data TO app`)
	for _, command := range []string{
		`INSERT INTO pgland.captured_rows (transaction_id, row_count) VALUES (pg_current_xact_id(), -1)`,
		`UPDATE pgland.captured_rows SET row_count = -1`,
		`DELETE FROM pgland.captured_rows`,
	} {
		_, err := rehearse(t, database, `UPDATE accounts SET balance = balance + 1; SELECT run('`+command+`')`)
		require.ErrorContains(t, err, "only pgland can write the table pgland.captured_rows", command)
	}
}
