package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestUnvalidatedNotNullConstraintMakesNoKey(t *testing.T) {
	t.Parallel()
	connection := pgtest.Connect(t, installtest.NewDatabase(t, `CREATE TABLE cards (code text UNIQUE); INSERT INTO cards VALUES (NULL), (NULL);`).AppURL)
	var isSupported bool
	require.NoError(t, connection.QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int >= 180000`).Scan(&isSupported))
	if !isSupported {
		t.Skip("NOT NULL constraints are always valid before PostgreSQL 18")
	}
	_, err := connection.Exec(t.Context(), `ALTER TABLE cards ADD NOT NULL code NOT VALID`)
	require.NoError(t, err)
	tables, err := catalog.Load(t.Context(), connection)
	require.NoError(t, err)
	assert.False(t, tables.FindTable("", "cards").Columns[0].IsNotNull)
	assert.Empty(t, tables.FindTable("", "cards").Key)
}
