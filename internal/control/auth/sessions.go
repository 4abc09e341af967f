package auth

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// SignInMethod is the way in which a browser session was started.
type SignInMethod string

// The sign-in methods.
const (
	SignInToken SignInMethod = "token"
	SignInOIDC  SignInMethod = "oidc"
)

// FindOIDCPrincipal returns the principal of the newest valid token that allows
// OIDC for a verified email address, or a [*TokenError] if there is none.
//
// A person therefore has one name in the browser and on the command line, which
// the rule against approving one's own proposal depends on.
func FindOIDCPrincipal(ctx context.Context, database catalog.Querier, email string) (*Principal, error) {
	// The collation C folds only ASCII, so no other character can equal an ASCII letter.
	return findPrincipal(ctx, database, `
		allows_oidc AND lower(principal COLLATE "C") = lower($1 COLLATE "C") AND revoked_at IS NULL AND coalesce(expires_at > now(), true)
		ORDER BY created_at DESC LIMIT 1`, email, "does not exist for this email address")
}

// CreateSession returns the secret of a new browser session. The session acts as
// the principal's token, and ends with that token or after lifetime.
func CreateSession(ctx context.Context, database catalog.Querier, principal *Principal, method SignInMethod, lifetime time.Duration) (secret string, err error) {
	secret = rand.Text()
	// The commit is asynchronous, so that a person can read the status while the
	// database has no majority.
	err = executeStatement(ctx, database, `
		WITH expired AS (DELETE FROM pgland.browser_sessions WHERE session_hash IN (
		  SELECT session_hash FROM pgland.browser_sessions WHERE expires_at < now() FOR UPDATE SKIP LOCKED))
		INSERT INTO pgland.browser_sessions SELECT $1, $2, $3, now() + $4 FROM set_config('synchronous_commit', 'off', true)`,
		hashSecret(secret), principal.tokenID, method, lifetime)
	if err != nil {
		return "", fmt.Errorf("store the session: %w", err)
	}
	return secret, nil
}

// AuthenticateSession is [Authenticate] for the secret of a browser session.
func AuthenticateSession(ctx context.Context, database catalog.Querier, secret string) (*Principal, error) {
	return findPrincipal(ctx, database, `id = (SELECT token_id FROM pgland.browser_sessions s WHERE session_hash = $1 AND s.expires_at > now())`,
		hashSecret(secret), "has no such session")
}

// DeleteSession ends a browser session on all servers. It is idempotent.
func DeleteSession(ctx context.Context, database catalog.Querier, secret string) error {
	if err := executeStatement(ctx, database, `DELETE FROM pgland.browser_sessions WHERE session_hash = $1`, hashSecret(secret)); err != nil {
		return fmt.Errorf("delete the session: %w", err)
	}
	return nil
}

func executeStatement(ctx context.Context, database catalog.Querier, sql string, arguments ...any) error {
	rows, _ := database.Query(ctx, sql, arguments...)
	_, err := pgx.ForEachRow(rows, nil, func() error { return nil })
	return err
}
