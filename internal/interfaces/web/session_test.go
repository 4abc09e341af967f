package web_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/control/server"
	"github.com/pgland/pgland/internal/interfaces/web"
	"github.com/pgland/pgland/internal/testing/pgtest/servertest"
)

const reviewerEmail = "grace@example.com"

// sessionFixture is a server without a branch host, and an OIDC provider on loopback.
type sessionFixture struct {
	*installtest.Database
	url      string
	provider *mockoidc.MockOIDC
	token    *auth.CreatedToken
}

func newSessionFixture(t *testing.T, adjustments ...func(*web.Config)) *sessionFixture {
	t.Helper()
	f := &sessionFixture{Database: installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`)}
	var err error
	f.provider, err = mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, f.provider.Shutdown()) })
	f.token, err = auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: reviewerEmail, Kind: auth.KindPerson, AllowsOIDC: true})
	require.NoError(t, err)

	port := servertest.ReservePort(t)
	settings := config.DefaultServer()
	settings.DatabaseURL, settings.Listen = f.ServiceURL, fmt.Sprintf("127.0.0.1:%d", port)
	f.url = "http://" + settings.Listen
	settings.Web.PublicURL, settings.Web.OIDCIssuer = f.url, f.provider.Issuer()
	settings.Web.OIDCClientID, settings.Web.OIDCClientSecret = f.provider.ClientID, f.provider.ClientSecret
	for _, adjust := range adjustments {
		adjust(&settings.Web)
	}
	running, err := server.Listen(t.Context(), settings, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, running.Run(ctx)) })
	t.Cleanup(func() { cancel(); group.Wait() })
	require.Eventually(t, func() bool { return f.sendRequest(t, newHTTPClient(t), "GET /readyz").status == http.StatusOK }, waitTimeout, pollInterval)
	return f
}

func newHTTPClient(t *testing.T) *http.Client {
	t.Helper()
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	return &http.Client{Jar: jar, Transport: &http.Transport{DisableKeepAlives: true}}
}

type response struct {
	status int
	header http.Header
	body   string
	// finalURL is the URL after all redirects.
	finalURL string
}

// sendRequest sends a request such as "GET /audit" with headers such as "Name: value".
func (f *sessionFixture) sendRequest(t *testing.T, httpClient *http.Client, line string, headers ...string) response {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	return sendRequest(t, httpClient, method, f.url+path, headers...)
}

func sendRequest(t *testing.T, httpClient *http.Client, method, address string, headers ...string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, address, http.NoBody)
	require.NoError(t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{received.StatusCode, received.Header, string(body), received.Request.URL.String()}
}

func (f *sessionFixture) getIdentityStatus(t *testing.T, httpClient *http.Client, headers ...string) int {
	t.Helper()
	return f.sendRequest(t, httpClient, "GET /v1/identity", append(headers, "Pgland-Page: 1")...).status
}

func (f *sessionFixture) signIn(t *testing.T, httpClient *http.Client) *http.Cookie {
	t.Helper()
	signedIn := f.sendRequest(t, httpClient, "POST /session", "Authorization: Bearer "+f.token.Secret)
	require.Equal(t, http.StatusNoContent, signedIn.status, signedIn.body)
	cookie, err := http.ParseSetCookie(signedIn.header.Get("Set-Cookie"))
	require.NoError(t, err)
	return cookie
}

func (f *sessionFixture) queueUser(email string, isVerified bool) {
	f.provider.QueueUser(&mockoidc.MockUser{Subject: email, Email: email, EmailVerified: isVerified})
}

func TestSessionEndsWithSignOutExpiryOrRevocation(t *testing.T) {
	t.Parallel()
	f := newSessionFixture(t)
	for _, endSession := range []func(*http.Client){
		func(httpClient *http.Client) { f.sendRequest(t, httpClient, "DELETE /session") },
		func(*http.Client) { f.Exec(t, `UPDATE pgland.browser_sessions SET expires_at = now()`) },
		func(*http.Client) { f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now()`) },
	} {
		httpClient := newHTTPClient(t)
		cookie := f.signIn(t, httpClient)
		assert.True(t, cookie.HttpOnly)
		copiedCookie := "Cookie: " + cookie.Name + "=" + cookie.Value
		require.Equal(t, http.StatusOK, f.getIdentityStatus(t, newHTTPClient(t), copiedCookie))
		endSession(httpClient)
		require.Equal(t, http.StatusUnauthorized, f.getIdentityStatus(t, newHTTPClient(t), copiedCookie))
	}
}

func TestCookieIsSecureBehindATLSProxy(t *testing.T) {
	t.Parallel()
	f := newSessionFixture(t, func(settings *web.Config) { settings.PublicURL = "https://pgland.example.com" })
	cookie := f.signIn(t, newHTTPClient(t))
	assert.True(t, cookie.Secure)
	assert.Equal(t, http.StatusOK, f.getIdentityStatus(t, newHTTPClient(t), "Cookie: __Host-pgland_session="+cookie.Value))
	assert.Equal(t, http.StatusUnauthorized, f.getIdentityStatus(t, newHTTPClient(t), "Cookie: pgland_session="+cookie.Value))
}

func TestCookieAloneAuthorizesNothing(t *testing.T) {
	t.Parallel()
	f := newSessionFixture(t)
	httpClient := newHTTPClient(t)
	f.signIn(t, httpClient)
	const cancelRequest = "POST /v1/proposals/aaaaaaaaaaaa/cancel"
	assert.Equal(t, http.StatusNotFound, f.sendRequest(t, httpClient, cancelRequest, "Pgland-Page: 1", "Sec-Fetch-Site: same-origin").status)
	assert.Equal(t, http.StatusUnauthorized, f.sendRequest(t, httpClient, cancelRequest).status)
	assert.Equal(t, http.StatusUnauthorized, f.sendRequest(t, httpClient, "GET /v1/proposals").status)
	for _, header := range []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site", "Origin: https://other.example.com"} {
		for _, request := range []string{cancelRequest, "POST /session", "DELETE /session"} {
			assert.Equal(t, http.StatusForbidden, f.sendRequest(t, httpClient, request, "Pgland-Page: 1", header).status, "%s with %s", request, header)
		}
	}
	policy := f.sendRequest(t, httpClient, "GET /").header.Get("Content-Security-Policy")
	assert.Contains(t, policy, "default-src 'none'")
	assert.Contains(t, policy, "frame-ancestors 'none'")
	assert.NotContains(t, policy, "unsafe")
}

func TestOIDCAdmitsOnlyVerifiedAndRegisteredAddresses(t *testing.T) {
	t.Parallel()
	f := newSessionFixture(t)
	for _, request := range []auth.TokenRequest{{Principal: "linus@example.com"}, {Principal: "ken@example.com", AllowsOIDC: true}} {
		request.Kind = auth.KindPerson
		_, err := auth.CreateToken(t.Context(), f.Connect(t), request)
		require.NoError(t, err)
	}
	for _, test := range []struct {
		email                    string
		isVerified               bool
		returnPath, expectedPath string
	}{
		{"Grace@Example.com", true, "/audit", "/audit"},
		{reviewerEmail, true, "//other.example.com", "/"},
		{reviewerEmail, false, "/", "/?sign_in_error=unverified"},
		{"linus@example.com", true, "/", "/?sign_in_error=unknown"},
		{"\u212aen@example.com", true, "/", "/?sign_in_error=unknown"}, // The Kelvin sign, whose lower case is k.
	} {
		httpClient := newHTTPClient(t)
		httpClient.CheckRedirect = func(request *http.Request, _ []*http.Request) error {
			if request.URL.Hostname() != "127.0.0.1" {
				return fmt.Errorf("redirected to %s", request.URL)
			}
			return nil
		}
		f.queueUser(test.email, test.isVerified)
		assert.Equal(t, f.url+test.expectedPath, f.sendRequest(t, httpClient, "GET /session/oidc/start?return="+test.returnPath).finalURL, test)
		assert.Equal(t, !strings.Contains(test.expectedPath, "error"), f.getIdentityStatus(t, httpClient) == http.StatusOK, test)
	}
}

func TestOIDCRejectsAResponseToAnotherRequest(t *testing.T) {
	t.Parallel()
	f := newSessionFixture(t)
	for parameter, expectedError := range map[string]string{"state": "state", "nonce": "provider", "code_challenge": "provider"} {
		httpClient := newHTTPClient(t)
		httpClient.CheckRedirect = func(request *http.Request, earlier []*http.Request) error {
			if query := request.URL.Query(); len(earlier) == 1 {
				query.Set(parameter, "other")
				request.URL.RawQuery = query.Encode()
			}
			return nil
		}
		f.queueUser(reviewerEmail, true)
		assert.Equal(t, f.url+"/?sign_in_error="+expectedError, f.sendRequest(t, httpClient, "GET /session/oidc/start").finalURL, parameter)
		assert.Equal(t, http.StatusUnauthorized, f.getIdentityStatus(t, httpClient), parameter)
	}
	assert.Equal(t, f.url+"/?sign_in_error=state", f.sendRequest(t, newHTTPClient(t), "GET /session/oidc/callback?code=x&state=").finalURL)
}

func TestBrowserSignsInWithOIDCAndRejectsAnotherOrigin(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	f := newSessionFixture(t)
	b.runActions(chromedp.Navigate(f.url + "/audit"))
	f.queueUser("nobody@example.com", true)
	b.clickElement("#oidc")
	b.waitForText("Your email address has no access")
	b.saveScreenshot("sign-in")

	b.runActions(chromedp.Navigate(f.url + "/audit?principal=" + url.QueryEscape(reviewerEmail)))
	f.queueUser(reviewerEmail, true)
	b.clickElement("#oidc")
	b.waitForText("Audit trail", reviewerEmail, "method oidc")
	assert.Equal(t, "?principal="+url.QueryEscape(reviewerEmail), b.evaluate(`location.search`))
	id := b.evaluate(`fetch("/v1/proposals", {method: "POST", body: "DELETE FROM accounts", headers: {"Pgland-Page": "1", "Idempotency-Key": "k"}})
		.then((response) => response.json()).then(({id}) => id)`)

	// Another port of the same host is the same site, so the browser sends the cookie.
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<p>other</p>") }))
	defer otherOrigin.Close()
	b.runActions(chromedp.Navigate(otherOrigin.URL))
	for _, options := range []string{`mode: "no-cors"`, `headers: {"Pgland-Page": "1"}`} {
		b.evaluate(fmt.Sprintf(`fetch(%q, {method: "POST", credentials: "include", %s}).catch(String)`, f.url+"/v1/proposals/"+url.PathEscape(id)+"/cancel", options))
	}
	b.runActions(chromedp.Navigate(f.url + "/proposals/" + id))
	b.waitForText("In progress")

	b.clickElement("#sign-out")
	b.waitForText("Use single sign-on")
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	t.Parallel()
	for expected, settings := range map[string]web.Config{
		"public_url is \"http://pgland.example.com\"": {PublicURL: "http://pgland.example.com"},
		"without a path":       {PublicURL: "https://example.com/pgland"},
		"oidc_issuer is":       {OIDCIssuer: "http://id.example.com"},
		"must be set together": {OIDCClientID: "pgland"},
		"needs public_url":     {OIDCIssuer: "https://id.example.com", OIDCClientID: "pgland"},
	} {
		settings.SessionLifetime = web.DefaultSessionLifetime
		assert.ErrorContains(t, settings.Validate(), expected)
	}
}
