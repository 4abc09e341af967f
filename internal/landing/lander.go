package landing

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/keylog"
	"github.com/pgland/pgland/internal/primary"
	"github.com/pgland/pgland/internal/seal"
	"github.com/pgland/pgland/model"
)

// Options has a Lander's dependencies.
type Options struct {
	Fences         *fence.Runner
	Pool           *primary.Pool
	Index          *seal.Index
	Keys           *keylog.Recorder
	ValidateEffect func(model.Effect) error
}

// Lander holds what the landings on one primary share. It is safe for
// concurrent use.
type Lander struct {
	Options
	sessions sessionPool
	cache    cacheMonitor

	catalogMutex sync.Mutex
	// catalogs and schemas are by role, because the search path is.
	catalogs map[string]*catalog.Catalog
	schemas  map[string]*decompose.Schema
}

// NewLander returns a Lander for the current primary.
func NewLander(options Options) *Lander {
	return &Lander{
		Options: options, sessions: sessionPool{primary: options.Pool},
		catalogs: map[string]*catalog.Catalog{}, schemas: map[string]*decompose.Schema{},
	}
}

// Close closes the Lander's sessions. No attempt may be running.
func (l *Lander) Close() { l.sessions.close() }

// getCatalog returns the cached catalog of role, unless that is outdated or
// older than minVersion.
func (l *Lander) getCatalog(ctx context.Context, connection *pgx.Conn, role string, outdated *catalog.Catalog, minVersion int64) (*catalog.Catalog, error) {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if cached := l.catalogs[role]; cached != nil && cached != outdated && cached.SchemaVersion >= minVersion {
		return cached, nil
	}
	loaded, err := catalog.Load(ctx, connection)
	if err == nil {
		l.catalogs[role] = loaded
	}
	return loaded, err
}

// getSchema returns the routines and triggers that belong to tables. If the
// schema has changed since, the transaction that uses them detects it.
func (l *Lander) getSchema(ctx context.Context, connection *pgx.Conn, role string, tables *catalog.Catalog) (*decompose.Schema, error) {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if cached := l.schemas[role]; cached != nil && cached.Catalog == tables {
		return cached, nil
	}
	loaded, err := decompose.LoadSchema(ctx, connection, tables)
	if err == nil {
		l.schemas[role] = loaded
	}
	return loaded, err
}
