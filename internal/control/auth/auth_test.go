package auth_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestTokenIsValidUntilItExpiresOrIsRevoked(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	admin, service := database.Connect(t), pgtest.Connect(t, database.ServiceURL)
	permanent, err := auth.CreateToken(t.Context(), admin, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	require.NoError(t, err)
	assert.Nil(t, permanent.ExpiresAt)
	expiring, err := auth.CreateToken(t.Context(), admin, auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, Lifetime: time.Hour})
	require.NoError(t, err)
	assert.Equal(t, time.Hour, expiring.ExpiresAt.Sub(expiring.CreatedAt))

	principal, err := auth.Authenticate(t.Context(), service, expiring.Secret)
	require.NoError(t, err)
	assert.Equal(t, []any{"bot", auth.KindAgent, installtest.AppRole}, []any{principal.Name, principal.Kind, principal.Role})

	var storedRows string
	require.NoError(t, admin.QueryRow(t.Context(), `SELECT string_agg(tokens::text || encode(token_hash, 'escape'), '') FROM pgland.tokens`).Scan(&storedRows))
	assert.NotContains(t, storedRows, strings.TrimPrefix(permanent.Secret, "pgland_"))

	database.Exec(t, `UPDATE pgland.tokens SET expires_at = now() WHERE principal = 'bot'`)
	revoked, err := auth.RevokeToken(t.Context(), admin, permanent.ID)
	require.NoError(t, err)
	revokedAgain, err := auth.RevokeToken(t.Context(), admin, permanent.ID)
	require.NoError(t, err)
	assert.Equal(t, revoked, revokedAgain)

	for secret, expectedCause := range map[string]string{permanent.Secret: "was revoked", expiring.Secret: "has expired", "": "is unknown", "\x00\xff": "is unknown"} {
		_, err := auth.Authenticate(t.Context(), service, secret)
		assert.Equal(t, &auth.TokenError{Cause: expectedCause}, err)
	}
	tokens, err := auth.ListTokens(t.Context(), admin)
	require.NoError(t, err)
	require.Len(t, tokens, 2)
	assert.Equal(t, *revoked, tokens[0])
}

func TestAccessFollowsRoleMembership(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	member, nominalMember, outsider := pgtest.NewName("member"), pgtest.NewName("nominal"), pgtest.NewName("outsider")
	database.Exec(t, `CREATE ROLE `+member+` IN ROLE app; CREATE ROLE `+outsider+`; CREATE ROLE `+nominalMember+`;
		GRANT app TO `+nominalMember+` WITH INHERIT false, SET false`)
	database.Install(t, member, nominalMember, outsider)
	admin, service := database.Connect(t), pgtest.Connect(t, database.ServiceURL)
	authenticateRole := func(role string) *auth.Principal {
		token, err := auth.CreateToken(t.Context(), admin, auth.TokenRequest{Principal: role, Kind: auth.KindPerson, Role: role})
		require.NoError(t, err)
		principal, err := auth.Authenticate(t.Context(), service, token.Secret)
		require.NoError(t, err)
		return principal
	}
	assert.True(t, authenticateRole(member).CanAccess(member))
	assert.True(t, authenticateRole(member).CanAccess("app"))
	assert.False(t, authenticateRole("app").CanAccess(member))
	assert.False(t, authenticateRole(nominalMember).CanAccess("app"))
	assert.False(t, authenticateRole(outsider).CanAccess("app"))
	database.Exec(t, `REVOKE app FROM `+member)
	assert.False(t, authenticateRole(member).CanAccess("app"))

	_, err := auth.CreateToken(t.Context(), admin, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	assert.ErrorContains(t, err, "choose the token's role")
}

func TestInvalidTokenRequestsStoreNothing(t *testing.T) {
	t.Parallel()
	admin := installtest.NewDatabase(t, "").Connect(t)
	for expected, request := range map[string]auth.TokenRequest{
		`principal is ""`:       {Kind: auth.KindPerson},
		`principal is "a\x1b"`:  {Principal: "a\x1b", Kind: auth.KindPerson},
		`kind is "robot"`:       {Principal: "ada", Kind: "robot"},
		`lifetime is -1s`:       {Principal: "ada", Kind: auth.KindPerson, Lifetime: -time.Second},
		`role "postgres" is no`: {Principal: "ada", Kind: auth.KindPerson, Role: "postgres"},
	} {
		_, err := auth.CreateToken(t.Context(), admin, request)
		assert.ErrorContains(t, err, expected)
	}
	tokens, err := auth.ListTokens(t.Context(), admin)
	require.NoError(t, err)
	assert.Empty(t, tokens)
}
