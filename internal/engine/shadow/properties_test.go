package shadow

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestUnlistedCatalogPropertyIsARestriction(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `CREATE TABLE items (id int PRIMARY KEY, parent_id int REFERENCES items); CREATE STATISTICS ON id, parent_id FROM items`)
	items := &table{Table: &catalog.Table{OID: pgtest.QueryValue[uint32](t, connection, `SELECT 'items'::regclass::oid`)}}
	require.NoError(t, items.checkProperties(t.Context(), connection, allowedProperties))
	for kind, entry := range map[string]string{"column": "attmissingval", "index": "indoption", "dependency": "pg_statistic_ext"} {
		allowlist := maps.Clone(allowedProperties)
		allowlist[kind] = strings.Replace(allowlist[kind], entry, "", 1)
		require.ErrorContains(t, items.checkProperties(t.Context(), connection, allowlist), entry)
	}
	pgtest.Execute(t, connection, `ALTER TABLE items DISABLE TRIGGER ALL`)
	require.ErrorContains(t, items.checkProperties(t.Context(), connection, allowedProperties), "is_inactive_constraint")
}
