package rehearsal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// maxCatalogAge bounds the age of the statistics that are cached with a catalog.
const maxCatalogAge = time.Minute

// CatalogCache keeps the last catalog of each role, whose loading would take a
// fifth of a small rehearsal. The zero value is ready for concurrent use.
type CatalogCache struct{ entries sync.Map }

type cachedCatalog struct {
	*catalog.Catalog
	timelineID uint32
	loadedAt   time.Time
}

// Load returns the catalog that connection sees as role. timelineID is that of
// the branch point, because a failover can repeat a schema version.
func (c *CatalogCache) Load(ctx context.Context, connection *pgx.Conn, role string, timelineID uint32) (*catalog.Catalog, error) {
	entry, _ := c.entries.Load(role)
	if cached, isCached := entry.(cachedCatalog); isCached && cached.timelineID == timelineID && time.Since(cached.loadedAt) < maxCatalogAge {
		var version int64
		var searchPath []string
		var settingsDigest string
		var tableCount int
		var detachingOIDs []uint32
		err := connection.QueryRow(ctx, `SELECT pgland.get_schema_version(), pg_catalog.current_schemas(false),
			coalesce(pg_catalog.current_setting('pgland.settings_digest', true), ''), pgland.count_user_tables(), pgland.list_detaching_partitions(NULL)`).
			Scan(&version, &searchPath, &settingsDigest, &tableCount, &detachingOIDs)
		if err != nil {
			return nil, err
		}
		if version == cached.SchemaVersion && slices.Equal(searchPath, cached.SearchPath) && settingsDigest == cached.SettingsDigest &&
			tableCount == len(cached.Tables) && slices.Equal(detachingOIDs, cached.DetachingOIDs) {
			return cached.Catalog, nil
		}
	}
	loaded, err := catalog.Load(ctx, connection)
	if err == nil {
		c.entries.Store(role, cachedCatalog{Catalog: loaded, timelineID: timelineID, loadedAt: time.Now()})
	}
	return loaded, err
}
