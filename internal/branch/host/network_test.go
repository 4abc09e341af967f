package host

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestCodeThatMightUseTheNetworkIsNamed(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	admin := database.Connect(t)
	database.Exec(t, `CREATE EXTENSION citext; CREATE EXTENSION dblink; CREATE FUNCTION get_one() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'`)
	database.Exec(t, isolationSQL)
	require.NoError(t, checkNetworkCode(t.Context(), admin))

	database.Exec(t, `CREATE EXTENSION file_fdw; CREATE LANGUAGE untrusted HANDLER plpgsql_call_handler;
		CREATE FUNCTION send_message() RETURNS void LANGUAGE untrusted AS 'BEGIN END'`)
	assert.ErrorContains(t, checkNetworkCode(t.Context(), admin), "through the language untrusted, the library $libdir/file_fdw;")
}
