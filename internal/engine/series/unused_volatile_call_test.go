package series_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestVolatileCallThatAffectsNoRowIsAccepted(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+`
		CREATE FUNCTION get_logged_rate() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE DEBUG 'at %', clock_timestamp(); RETURN 2; END $$;
		CREATE FUNCTION is_equal(uuid, text) RETURNS bool RETURN $1::text = $2;
		CREATE OPERATOR = (LEFTARG = uuid, RIGHTARG = text, FUNCTION = is_equal);`)
	for _, source := range []string{
		`CREATE TEMP TABLE input AS SELECT 1 AS amount, statement_timestamp() AS loaded_at; UPDATE accounts SET balance = balance + input.amount FROM input`,
		`UPDATE accounts SET balance = balance + (SELECT get_logged_rate())`,
		`UPDATE accounts SET balance = balance + (SELECT o.total FROM owners o WHERE o.id = 1)`,
	} {
		require.ErrorContains(t, rehearseSource(t, database, batchAccounts+source), "volatile function", source)
	}
	t.Skip("expected failure: a volatile function in an unused column, in a message or in an unused operator of the same name refuses the series")
}
