package web_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/interfaces/web"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/pgtest/servertest"
)

const (
	glewlwydConfiguration = `
		bind_address = "127.0.0.1"; port = %[1]d; external_url = "http://127.0.0.1:%[1]d"; api_prefix = "api"; login_url = "login.html";
		log_mode = "console"; log_level = "ERROR"; cookie_secure = 0; admin_scope = "g_admin"; profile_scope = "g_profile";
		user_module_path = "%[2]s/user"; client_module_path = "%[2]s/client"; user_auth_scheme_module_path = "%[2]s/scheme"; plugin_module_path = "%[2]s/plugin";
		database = {type = "postgre"; conninfo = %[3]q};`

	// The user property user-code, which the default schema has, holds the claim email_verified.
	glewlwydPlugin = `{"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": {
		"iss": %q, "jwt-type": "rsa", "jwt-key-size": "256", "key": %q, "cert": %q, "jwks-show": true,
		"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600, "auth-type-code-enabled": true,
		"auth-type-token-enabled": false, "auth-type-id-token-enabled": true, "auth-type-none-enabled": false, "auth-type-password-enabled": false,
		"auth-type-client-enabled": false, "auth-type-refresh-enabled": false, "pkce-allowed": true, "pkce-required": true, "email-claim": "mandatory",
		"claims": [{"name": "email_verified", "user-property": "user-code", "type": "boolean", "boolean-value-true": "true", "boolean-value-false": "false", "mandatory": true}]}}`
)

// glewlwyd is an OpenID provider on loopback.
type glewlwyd struct{ url string }

func startGlewlwyd(t *testing.T) glewlwyd {
	t.Helper()
	root := servertest.FindRoot(t)
	database := pgtest.NewDatabase(t)
	database.Exec(t, `CREATE EXTENSION pgcrypto`)
	for _, name := range []string{"pgsql", "postgre.default.sql"} {
		schemaSQL, err := os.ReadFile(root + "/usr/share/dbconfig-common/data/glewlwyd/install/" + name)
		require.NoError(t, err)
		database.Exec(t, string(schemaSQL))
	}
	port := servertest.ReservePort(t)
	files := map[string]string{"glewlwyd.conf": fmt.Sprintf(glewlwydConfiguration, port, root+"/usr/lib/glewlwyd", database.URL)}
	servertest.Start(t, servertest.NewDirectory(t), port, files, root+"/usr/bin/glewlwyd", "--config-file=glewlwyd.conf")
	return glewlwyd{fmt.Sprint("http://127.0.0.1:", port)}
}

// callAPI sends a request such as "POST /user".
func (g glewlwyd) callAPI(t *testing.T, httpClient *http.Client, line, body string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, g.url+"/api"+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	answer, _ := io.ReadAll(received.Body)
	require.Equal(t, http.StatusOK, received.StatusCode, "%s: %s", line, answer)
}

func formatGlewlwydPlugin(t *testing.T, issuer string) string {
	t.Helper()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
	require.NoError(t, err)
	return fmt.Sprintf(glewlwydPlugin, issuer, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}),
		pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey}))
}

func TestSignInWithGlewlwyd(t *testing.T) {
	t.Parallel()
	provider := startGlewlwyd(t)
	issuer := provider.url + "/api/oidc"
	f := newSessionFixture(t, func(settings *web.Config) {
		settings.OIDCIssuer = issuer
		settings.OIDCClientID = "pgland"
		settings.OIDCClientSecret = "client-secret"
	})
	admin := newHTTPClient(t)
	provider.callAPI(t, admin, "POST /auth", `{"username": "admin", "password": "password"}`) // The schema file creates this account.
	provider.callAPI(t, admin, "POST /mod/plugin", formatGlewlwydPlugin(t, issuer))
	provider.callAPI(t, admin, "POST /scope", `{"name": "email", "password_required": true}`)
	provider.callAPI(t, admin, "POST /client", fmt.Sprintf(`{"client_id": "pgland", "confidential": true, "password": "client-secret", "enabled": true, "scope": [],
		"authorization_type": ["code"], "token_endpoint_auth_method": ["client_secret_basic"], "redirect_uri": ["%s/session/oidc/callback"]}`, f.url))

	const returnPath = "/proposals/abc/rows?key=7"
	for index, test := range []struct {
		email        string
		isVerified   bool
		expectedPath string
	}{
		{reviewerEmail, true, returnPath},
		{reviewerEmail, false, "/?sign_in_error=unverified"},
		{"visitor@example.com", true, "/?sign_in_error=unknown"},
	} {
		credentials := fmt.Sprintf(`"username": "user%d", "password": "user-password"`, index)
		provider.callAPI(t, admin, "POST /user", fmt.Sprintf(`{%s, "email": %q, "user-code": "%t", "scope": ["openid", "email"]}`, credentials, test.email, test.isVerified))
		user := newHTTPClient(t)
		loginPage, err := url.Parse(f.sendRequest(t, user, "GET /session/oidc/start?return="+url.QueryEscape(returnPath)).finalURL)
		require.NoError(t, err)
		require.Equal(t, "/login.html", loginPage.Path, loginPage)

		// These are the requests of the provider's login page.
		provider.callAPI(t, user, "POST /auth", "{"+credentials+"}")
		provider.callAPI(t, user, "PUT /auth/grant/pgland", `{"scope": "openid email"}`)
		assert.Equal(t, f.url+test.expectedPath, sendRequest(t, user, http.MethodGet, loginPage.Query().Get("callback_url")+"&g_continue").finalURL)
		assert.Equal(t, test.expectedPath == returnPath, f.getIdentityStatus(t, user) == http.StatusOK)
	}
}
