package rehearsal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestCatalogCacheNeverReturnsAnOutdatedCatalog(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	connection := pgtest.Connect(t, database.RunnerURL)
	var cache rehearsal.CatalogCache
	loadAfter := func(sql string, timelineID uint32) *catalog.Catalog {
		_, err := connection.Exec(t.Context(), sql)
		require.NoError(t, err)
		loaded, err := cache.Load(t.Context(), connection, installtest.AppRole, timelineID)
		require.NoError(t, err)
		return loaded
	}
	first := loadAfter("SET ROLE app", 1)
	assert.Same(t, first, loadAfter("", 1))
	assert.NotSame(t, first, loadAfter("", 2))
	database.Exec(t, "CREATE TABLE added (id int)")
	assert.NotNil(t, loadAfter("", 2).FindTable("", "added"))
	assert.NotNil(t, loadAfter("SET search_path = audit", 2).FindTable("", "changes"))
}
