package landing

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// refreshPauseFactor limits RefreshSessions to about 5% of the time during a series of DDL commands.
const refreshPauseFactor = 20

// RefreshSessions replaces the cached catalog and the idle sessions of each role with an open proposal
// after a schema change, so that the next landing need not. One goroutine calls it periodically.
func (l *Lander) RefreshSessions(ctx context.Context) error {
	startedAt := time.Now()
	roles := l.sessions.listIdleRoles()
	if len(roles) == 0 || startedAt.Before(l.nextRefreshAt) {
		return nil
	}
	var schemaVersion int64
	err := l.Pool.QueryRow(ctx, `
		SELECT pgland.get_schema_version(), array_agg(DISTINCT role_name) FROM pgland.proposals
		WHERE state IN ('queued', 'rehearsing', 'rehearsed') AND role_name = ANY ($1)`, roles).Scan(&schemaVersion, &roles)
	if err != nil {
		return err
	}
	l.catalogMutex.Lock()
	catalogs := maps.Clone(l.catalogs)
	l.catalogMutex.Unlock()
	for role, cached := range catalogs {
		if slices.Contains(roles, role) && cached.SchemaVersion < schemaVersion {
			err = errors.Join(err, l.refreshRole(ctx, role, cached))
			l.nextRefreshAt = time.Now().Add(refreshPauseFactor * time.Since(startedAt))
		}
	}
	return err
}

// refreshRole replaces the catalog outdated of role, and leaves a session idle that has compiled the fence's functions.
func (l *Lander) refreshRole(ctx context.Context, role string, outdated *catalog.Catalog) error {
	evidence := &rehearsal.Evidence{Footprint: &footprint.Footprint{}, Dependencies: &execution.Dependencies{}}
	tables, err := l.getCatalog(ctx, role, outdated, evidence)
	if err != nil {
		return err
	}
	empty := &attempt{Landing: l.NewLanding(Request{Role: role, File: &proposal.File{}, Evidence: evidence})}
	empty.program, err = execution.NewProgram(empty.request.File, tables)
	if err != nil {
		return err
	}
	empty.program.Dependencies = evidence.Dependencies
	empty.session, err = l.sessions.acquire(ctx, role)
	if err != nil {
		return err
	}
	defer l.sessions.release(empty.session)
	return empty.compileFunctions(ctx)
}
