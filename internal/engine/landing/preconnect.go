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
	group.Go(func() error { return l.preloadCatalog(ctx, roles[0]) })
	for range preconnectedSessionCount {
		group.Go(func() error { return l.Fences.AddWatchdog(ctx) })
		group.Go(func() error { return l.sessions.addIdle(ctx, roles[0]) })
	}
	return group.Wait()
}

func (l *Lander) preloadCatalog(ctx context.Context, role string) error {
	l.catalogMutex.Lock()
	defer l.catalogMutex.Unlock()
	if l.catalogs[role] != nil {
		return nil
	}
	session, err := l.sessions.connect(ctx, role)
	if err != nil {
		return err
	}
	defer session.Close()
	loaded, err := catalog.Load(ctx, session.GetConnection())
	if err == nil {
		l.catalogs[role] = loaded
	}
	return err
}

func (p *sessionPool) addIdle(ctx context.Context, role string) error {
	session, err := p.connect(ctx, role)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, session)
	return nil
}
