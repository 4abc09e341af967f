package hostapi

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/model"
)

const (
	// HeartbeatInterval is the time between a host's updates of its row.
	HeartbeatInterval = time.Second
	// HeartbeatTimeout is the age of the last heartbeat at which a host is offline.
	HeartbeatTimeout = 10 * time.Second
	// registrationRetention is how long the row of an offline host is kept.
	registrationRetention = 24 * time.Hour
)

// Database is a pool of the service role's connections to the current primary.
type Database interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// Registration is a row of pgland.branch_hosts.
type Registration struct {
	model.BranchHost
	// Token is derived from TokenSeed, and only the seed is stored, because a dump contains the row.
	Token, TokenSeed string
	// IsDraining is the operator's request, which the host may not have read yet.
	IsDraining bool
}

// DeriveToken returns the token that servers will send to a host that registers seed.
func DeriveToken(ctx context.Context, database Database, seed string) (token string, err error) {
	err = database.QueryRow(ctx, `SELECT pgland.derive_secret($1)`, seed).Scan(&token)
	return token, err
}

// ListRegistrations returns every host, ordered by name.
func ListRegistrations(ctx context.Context, database Database) ([]Registration, error) {
	rows, err := database.Query(ctx, `
		SELECT status, pgland.derive_secret(token_seed), is_draining, heartbeat_at, clock_timestamp() - heartbeat_at > $1
		FROM pgland.branch_hosts ORDER BY name`, HeartbeatTimeout)
	if err != nil {
		return nil, fmt.Errorf("list branch hosts: %w", err)
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Registration, error) {
		var host Registration
		var isOffline bool
		err := row.Scan(&host.BranchHost, &host.Token, &host.IsDraining, &host.HeartbeatAt, &isOffline)
		if isOffline {
			host.State, host.Detail = model.BranchHostOffline, "no heartbeat for more than "+HeartbeatTimeout.String()
		} else if host.IsDraining {
			host.State, host.Detail = model.BranchHostDraining, ""
		}
		return host, err
	})
}

// asynchronousCommit is a FROM item that keeps a statement from waiting for
// standbys. A lost heartbeat is repeated a second later.
const asynchronousCommit = `set_config('synchronous_commit', 'off', true)`

// Register writes the row of host. It fails if a running host at another URL
// has the same name.
func Register(ctx context.Context, database Database, host Registration) error {
	result, err := database.Exec(ctx, `
		WITH expired AS (
		  DELETE FROM pgland.branch_hosts WHERE name IN (
		    SELECT name FROM pgland.branch_hosts WHERE name <> $1 AND clock_timestamp() - heartbeat_at > $5 FOR UPDATE SKIP LOCKED))
		INSERT INTO pgland.branch_hosts AS host (name, token_seed, status) SELECT $1, $2, $3 FROM `+asynchronousCommit+`
		ON CONFLICT (name) DO UPDATE SET token_seed = excluded.token_seed, status = excluded.status, heartbeat_at = excluded.heartbeat_at
		WHERE host.status->'url' = excluded.status->'url' OR clock_timestamp() - host.heartbeat_at > $4`,
		host.Name, host.TokenSeed, host.BranchHost, HeartbeatTimeout, registrationRetention)
	if err != nil {
		return fmt.Errorf("register branch host %q: %w", host.Name, err)
	}
	if result.RowsAffected() == 0 {
		return fmt.Errorf("another running branch host has the name %q", host.Name)
	}
	return nil
}

// Unregister deletes the row of host, unless it records a request to drain.
func Unregister(ctx context.Context, database Database, host Registration) error {
	_, err := database.Exec(ctx, `
		DELETE FROM pgland.branch_hosts USING `+asynchronousCommit+` WHERE name = $1 AND token_seed = $2 AND NOT is_draining`,
		host.Name, host.TokenSeed)
	return err
}

// SetDraining stops or resumes the placement of branches on the host called name.
func SetDraining(ctx context.Context, database Database, name string, isDraining bool) error {
	result, err := database.Exec(ctx, `UPDATE pgland.branch_hosts SET is_draining = $2 WHERE name = $1`, name, isDraining)
	if err == nil && result.RowsAffected() == 0 {
		return fmt.Errorf("no branch host has the name %q", name)
	}
	return err
}
