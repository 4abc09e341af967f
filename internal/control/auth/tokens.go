package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// secretPrefix lets secret scanners recognize a token.
	secretPrefix       = "pgland_"
	tokenIDLength      = 10
	maxPrincipalLength = 100
	tokenColumns       = `id, principal, kind, coalesce(acts_for, ''), role_name::text, scopes, allows_oidc, created_at, expires_at, revoked_at`
)

// Token is the stored record of a token. It does not contain the secret.
type Token struct {
	ID         string     `json:"id"`
	Principal  string     `json:"principal"`
	Kind       Kind       `json:"kind"`
	ActsFor    string     `json:"acts_for,omitempty"`
	Role       string     `json:"role"`
	Scopes     []string   `json:"scopes"`
	AllowsOIDC bool       `json:"oidc,omitempty"`
	CreatedAt  time.Time  `json:"created_at"`
	ExpiresAt  *time.Time `json:"expires_at,omitempty"`
	RevokedAt  *time.Time `json:"revoked_at,omitempty"`
}

// CreatedToken is a new token with its secret, which cannot be read again.
type CreatedToken struct {
	Token
	Secret string `json:"token"`
}

// TokenRequest describes a token to create.
type TokenRequest struct {
	// Principal is the name recorded on proposals, such as an email address.
	Principal string
	Kind      Kind
	// ActsFor is the person for whom an agent acts, who cannot approve its proposals.
	ActsFor string
	// Role is a proposal role. It may be empty if there is only one.
	Role string
	// Scopes are [Scope] values. Empty selects the defaults for Kind.
	Scopes []string
	// AllowsOIDC lets the person whose verified email address is Principal sign in
	// to the web page through OIDC, with this token's role and scopes.
	AllowsOIDC bool
	// Lifetime is the time until the token expires. Zero means never.
	Lifetime time.Duration
}

// Validate reports the first invalid field.
func (r TokenRequest) Validate() error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) || character == utf8.RuneError }
	switch length := utf8.RuneCountInString(r.Principal); {
	case length == 0 || length > maxPrincipalLength || r.Principal != strings.TrimSpace(r.Principal) || strings.ContainsFunc(r.Principal, isUnprintable):
		return fmt.Errorf("principal is %q, expected 1 to %d printable characters without surrounding spaces", r.Principal, maxPrincipalLength)
	case r.Kind != KindPerson && r.Kind != KindAgent:
		return fmt.Errorf("kind is %q, expected %q or %q", r.Kind, KindPerson, KindAgent)
	case r.Kind == KindPerson && r.ActsFor != "":
		return fmt.Errorf("the token is for person %q, and only an agent can act for another person", r.Principal)
	case r.Lifetime < 0:
		return fmt.Errorf("lifetime is %s, expected a positive duration", r.Lifetime)
	case r.AllowsOIDC && (r.Kind != KindPerson || !strings.Contains(r.Principal, "@")):
		return fmt.Errorf("the token is for %s %q, and OIDC needs a person whose name is an email address", r.Kind, r.Principal)
	}
	return validateScopes(r.Kind, r.Scopes)
}

// CreateToken generates a token and stores its hash.
func CreateToken(ctx context.Context, database catalog.Querier, request TokenRequest) (*CreatedToken, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	role, err := resolveRole(ctx, database, request.Role)
	if err != nil {
		return nil, err
	}
	err = checkPersonExists(ctx, database, request.ActsFor)
	if err != nil {
		return nil, err
	}
	secret := secretPrefix + rand.Text()
	rows, _ := database.Query(ctx, `
		INSERT INTO pgland.tokens (id, token_hash, principal, kind, role_name, expires_at, scopes, allows_oidc, acts_for)
		VALUES ($1, $2, $3, $4, $5, now() + nullif($6::interval, '0'), $7, $8, nullif($9, ''))
		RETURNING `+tokenColumns,
		strings.ToLower(rand.Text()[:tokenIDLength]), hashSecret(secret), request.Principal, request.Kind, role, request.Lifetime,
		resolveScopes(request.Kind, request.Scopes), request.AllowsOIDC, request.ActsFor)
	token, err := pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[Token])
	if err != nil {
		return nil, fmt.Errorf("store the token: %w", err)
	}
	return &CreatedToken{Token: token, Secret: secret}, nil
}

// checkPersonExists rejects a misspelt name, which would leave the person free to approve. It accepts the empty name.
func checkPersonExists(ctx context.Context, database catalog.Querier, name string) error {
	var exists bool
	err := database.QueryRow(ctx, `SELECT $1 = '' OR EXISTS (
		SELECT FROM pgland.tokens WHERE kind = 'person' AND pgland.fold_name(principal) = pgland.fold_name($1))`, name).Scan(&exists)
	switch {
	case err != nil:
		return fmt.Errorf("look up the person %q: %w", name, err)
	case !exists:
		return fmt.Errorf("no person has the name %q: use one from `pgland token list`, or create that person's token first", name)
	}
	return nil
}

func resolveRole(ctx context.Context, database catalog.Querier, requestedRole string) (string, error) {
	rows, _ := database.Query(ctx, `SELECT role_name::text FROM pgland.roles ORDER BY 1`)
	roles, err := pgx.CollectRows(rows, pgx.RowTo[string])
	switch {
	case err != nil:
		return "", fmt.Errorf("list the proposal roles: %w", err)
	case len(roles) == 0:
		return "", errors.New("no proposal role exists: add one with `pgland init --role ROLE`")
	case requestedRole == "" && len(roles) == 1:
		return roles[0], nil
	case requestedRole == "":
		return "", fmt.Errorf("choose the token's role with --role: one of %q", roles)
	case !slices.Contains(roles, requestedRole):
		return "", fmt.Errorf("role %q is not one of the proposal roles %q: add it with `pgland init --role`", requestedRole, roles)
	}
	return requestedRole, nil
}

// ListTokens returns every token, including expired and revoked ones, oldest first.
func ListTokens(ctx context.Context, database catalog.Querier) ([]Token, error) {
	rows, _ := database.Query(ctx, `SELECT `+tokenColumns+` FROM pgland.tokens ORDER BY created_at, id`)
	tokens, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Token])
	if err != nil {
		return nil, fmt.Errorf("list the tokens: %w", err)
	}
	return tokens, nil
}

// RevokeToken invalidates the token with the given ID. It is idempotent.
func RevokeToken(ctx context.Context, database catalog.Querier, id string) (*Token, error) {
	if strings.HasPrefix(id, secretPrefix) { // Keep the secret out of messages and logs.
		return nil, errors.New("expected the ID of a token, not the token itself: see `pgland token list`")
	}
	rows, _ := database.Query(ctx, `UPDATE pgland.tokens SET revoked_at = coalesce(revoked_at, now()) WHERE id = $1 RETURNING `+tokenColumns, id)
	token, err := pgx.CollectExactlyOneRow(rows, pgx.RowToAddrOfStructByPos[Token])
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("no token has the ID %q: see `pgland token list`", id)
	}
	if err != nil {
		return nil, fmt.Errorf("revoke the token: %w", err)
	}
	return token, nil
}
