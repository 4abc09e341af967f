// Package auth identifies the callers of the API and decides what they may see.
//
// A bearer token stands for a [Principal]: a name, a kind and one database role.
// Only the token's hash is stored. Every request looks its token up on the
// primary, so a revocation applies to all servers at once.
//
// Authorization follows PostgreSQL's role membership. Every principal sees that
// a proposal exists, with its title, state and counts. Its SQL and data, and the
// right to land or cancel it, belong to principals whose role is the proposal's
// role or a member of it. A token's scopes narrow that further.
package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// Kind says whether a principal is a person or a program.
type Kind string

// The kinds of principals.
const (
	KindPerson Kind = "person"
	KindAgent  Kind = "agent"
)

// Principal is an authenticated caller.
type Principal struct {
	Name string
	Kind Kind
	// ActsFor is the person for whom an agent acts. It is empty for a person, and for a token of an earlier release.
	ActsFor string
	// Role is the database role as which the principal's proposals run.
	Role string
	// Scopes are those of the token, as [Scope] values.
	Scopes  []string
	tokenID string
	// accessibleRoles are the proposal roles whose privileges Role can use.
	accessibleRoles []string
}

// CanAccess reports whether the principal may read, land and cancel the proposals
// that run as role.
func (p *Principal) CanAccess(role string) bool { return slices.Contains(p.accessibleRoles, role) }

// TokenError is the rejection of a token. A retry is pointless.
type TokenError struct {
	// Cause completes the sentence "the token ...".
	Cause string
}

func (e *TokenError) Error() string { return "the token " + e.Cause }

// Authenticate returns the principal of a token. It returns a [*TokenError] if the
// token is not valid, and any other error if that could not be determined.
func Authenticate(ctx context.Context, database catalog.Querier, secret string) (*Principal, error) {
	return findPrincipal(ctx, database, `token_hash = $1`, hashSecret(secret), "is unknown")
}

// findPrincipal returns the principal of the token that satisfies condition, whose
// parameter is $1. missingCause is the TokenError's Cause if there is no such token.
func findPrincipal(ctx context.Context, database catalog.Querier, condition string, argument any, missingCause string) (*Principal, error) {
	var principal Principal
	var isRevoked, isExpired bool
	// A membership with neither INHERIT nor SET gives no access to the role's data.
	err := database.QueryRow(ctx, `
		SELECT id, principal, kind, coalesce(acts_for, ''), role_name::text, scopes, revoked_at IS NOT NULL, coalesce(expires_at <= now(), false),
			ARRAY(SELECT target.rolname::text
				FROM pgland.roles
				JOIN pg_catalog.pg_roles target ON target.rolname = roles.role_name AND target.oid = coalesce(roles.role_oid, target.oid)
				JOIN pg_catalog.pg_roles member ON member.rolname = tokens.role_name
				WHERE pg_catalog.pg_has_role(member.oid, target.oid, 'USAGE, SET'))
		FROM pgland.tokens WHERE `+condition, argument,
	).Scan(&principal.tokenID, &principal.Name, &principal.Kind, &principal.ActsFor, &principal.Role,
		&principal.Scopes, &isRevoked, &isExpired, &principal.accessibleRoles)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, &TokenError{Cause: missingCause}
	case err != nil:
		return nil, fmt.Errorf("look up the token: %w", err)
	case isRevoked:
		return nil, &TokenError{Cause: "was revoked"}
	case isExpired:
		return nil, &TokenError{Cause: "has expired"}
	case !principal.CanAccess(principal.Role):
		return nil, &TokenError{Cause: fmt.Sprintf("belongs to role %q, which no longer exists", principal.Role)}
	}
	return &principal, nil
}

func hashSecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}
