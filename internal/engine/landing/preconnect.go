package landing

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/sql/catalog"
)

const preconnectedSessionCount = 3

// Preconnect opens at once the sessions that the first landing would open one after another,
// for the role with the most open proposals. Just after a failover, each can take half a second.
func (l *Lander) Preconnect(ctx context.Context) error {
	rows, _ := l.Pool.Query(ctx, `
		SELECT role_name FROM pgland.proposals WHERE state IN ('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing')
		GROUP BY role_name ORDER BY count(*) DESC LIMIT 1`)
	roles, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(roles) == 0 {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return l.preloadCatalog(ctx, roles[0], 0) })
	for range preconnectedSessionCount {
		group.Go(func() error { return l.Fences.AddWatchdog(ctx) })
		group.Go(func() error { return l.sessions.addSpare(ctx, roles[0]) })
	}
	return group.Wait()
}

// PrepareForSubmission follows a submission. During the rehearsal of the newest proposal, it loads the
// catalog and opens the session that the landing will need, if DDL or an earlier proposal has ended those.
func (l *Lander) PrepareForSubmission(ctx context.Context) error {
	var role *string
	var schemaVersion int64
	err := l.Pool.QueryRow(ctx, `
		SELECT (SELECT CASE WHEN state IN ('queued', 'rehearsing') THEN role_name END FROM pgland.proposals ORDER BY sequence_number DESC LIMIT 1),
		  pgland.count_schema_changes()`).Scan(&role, &schemaVersion)
	if err != nil || role == nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return l.preloadCatalog(ctx, *role, schemaVersion) })
	if !l.sessions.hasSession(*role) {
		group.Go(func() error { return l.sessions.addSpare(ctx, *role) })
	}
	return group.Wait()
}

// preloadCatalog caches a catalog of role with at least schemaVersion. Landings can use the earlier one meanwhile.
func (l *Lander) preloadCatalog(ctx context.Context, role string, schemaVersion int64) error {
	l.catalogMutex.Lock()
	earlier := l.catalogs[role]
	l.catalogMutex.Unlock()
	if earlier != nil && earlier.SchemaVersion >= schemaVersion {
		return nil
	}
	session, err := l.sessions.connect(ctx, role)
	if err != nil {
		return err
	}
	defer session.Close()
	loaded, err := catalog.Load(ctx, session.GetConnection())
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if err == nil && l.catalogs[role] == earlier {
		l.catalogs[role] = loaded
	}
	return err
}
