package install

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestWaitNamesTheLockHolder(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, `CREATE TABLE orders (); CREATE TABLE unused ()`)
	reader := database.Connect(t)
	pgtest.Execute(t, reader, `SET application_name = report; BEGIN; TABLE orders`)
	admin, err := connectAdmin(t.Context(), database.URL)
	require.NoError(t, err)
	defer admin.Close(t.Context())
	assert.Contains(t, describeLockHolders(t.Context(), admin, "public.orders"),
		fmt.Sprintf("process %d of postgres, application 'report', idle in transaction", reader.PgConn().PID()))
	assert.Contains(t, describeLockHolders(t.Context(), admin, "public.unused"), "no session")
}
