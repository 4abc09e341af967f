package web

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/pgland/pgland/internal/control/auth"
)

const (
	oidcStartPath    = "/session/oidc/start"
	oidcCallbackPath = "/session/oidc/callback"
	// oidcCookie holds the state, nonce and PKCE verifier of one sign-in.
	oidcCookie         = "pgland_oidc"
	oidcCookieLifetime = 10 * time.Minute
	providerTimeout    = 10 * time.Second
)

// signInError is a value of the query parameter sign_in_error. assets/sign_in.js
// has the texts, so a link cannot make the page display a text of its own.
type signInError string

const (
	errorProvider    signInError = "provider"
	errorState       signInError = "state"
	errorUnverified  signInError = "unverified"
	errorUnknown     signInError = "unknown"
	errorUnavailable signInError = "unavailable"
)

// returnPathPattern admits only this origin's pages as the target after a sign-in.
var returnPathPattern = regexp.MustCompile(`^(/[a-z0-9]{1,20}){0,3}/?(\?[\w%+*.=&-]{1,1000})?$`)

// oidcFlow implements the authorization code flow with PKCE.
type oidcFlow struct {
	*handler
	// provider is discovered at the first sign-in, so that an outage of the
	// provider does not keep a server from starting.
	provider atomic.Pointer[oidc.Provider]
}

func addProviderClient(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout})
}

func (f *oidcFlow) discoverProvider(ctx context.Context) (*oidc.Provider, *oauth2.Config, error) {
	provider := f.provider.Load()
	if provider == nil {
		var err error
		if provider, err = oidc.NewProvider(ctx, f.config.OIDCIssuer); err != nil {
			return nil, nil, fmt.Errorf("discover the provider at oidc_issuer: %w", err)
		}
		f.provider.Store(provider)
	}
	return provider, &oauth2.Config{
		ClientID: f.config.OIDCClientID, ClientSecret: f.config.OIDCClientSecret, Endpoint: provider.Endpoint(),
		RedirectURL: f.config.getOrigin() + oidcCallbackPath, Scopes: []string{oidc.ScopeOpenID, "email"},
	}, nil
}

func (f *oidcFlow) startSignIn(writer http.ResponseWriter, request *http.Request) {
	_, client, err := f.discoverProvider(addProviderClient(request.Context()))
	if err != nil {
		f.rejectSignIn(writer, request, errorProvider, err)
		return
	}
	state, nonce, verifier := rand.Text(), rand.Text(), oauth2.GenerateVerifier()
	saved := url.Values{"state": {state}, "nonce": {nonce}, "verifier": {verifier}, "return": {getReturnPath(request.URL.Query())}}
	f.setCookie(writer, request, oidcCookie, saved.Encode(), oidcCookieLifetime)
	http.Redirect(writer, request, client.AuthCodeURL(state, oidc.Nonce(nonce), oauth2.S256ChallengeOption(verifier)), http.StatusSeeOther)
}

func (f *oidcFlow) finishSignIn(writer http.ResponseWriter, request *http.Request) {
	saved, _ := url.ParseQuery(f.getCookie(request, oidcCookie)) // A malformed cookie has no state.
	f.setCookie(writer, request, oidcCookie, "", -time.Second)
	query := request.URL.Query()
	if saved.Get("state") == "" || saved.Get("state") != query.Get("state") {
		f.rejectSignIn(writer, request, errorState, errors.New("the state parameter does not match the cookie"))
		return
	}
	claims, err := f.exchangeCode(addProviderClient(request.Context()), query, saved)
	if err != nil {
		f.rejectSignIn(writer, request, errorProvider, err)
		return
	}
	// Some providers send the claim as a string.
	if claims.EmailVerified != true && claims.EmailVerified != "true" {
		f.rejectSignIn(writer, request, errorUnverified, fmt.Errorf("the claim email_verified is not true for %q", claims.Email))
		return
	}
	err = f.startSession(writer, request, auth.SignInOIDC, auth.FindOIDCPrincipal, claims.Email)
	if _, isUnknown := errors.AsType[*auth.TokenError](err); isUnknown {
		f.rejectSignIn(writer, request, errorUnknown, fmt.Errorf("no valid token allows OIDC for %q", claims.Email))
	} else if err != nil {
		f.rejectSignIn(writer, request, errorUnavailable, err)
	} else {
		http.Redirect(writer, request, getReturnPath(saved), http.StatusSeeOther)
	}
}

type emailClaims struct {
	Email         string `json:"email"`
	EmailVerified any    `json:"email_verified"`
}

// exchangeCode returns the claims of the verified ID token for an authorization code.
func (f *oidcFlow) exchangeCode(ctx context.Context, query, saved url.Values) (claims emailClaims, err error) {
	if query.Has("error") {
		return claims, fmt.Errorf("the provider answered %.100q", query.Get("error"))
	}
	provider, client, err := f.discoverProvider(ctx)
	if err != nil {
		return claims, err
	}
	token, err := client.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(saved.Get("verifier")))
	if err != nil {
		return claims, fmt.Errorf("exchange the authorization code: %w", err)
	}
	encodedIDToken, _ := token.Extra("id_token").(string)
	idToken, err := provider.Verifier(&oidc.Config{ClientID: client.ClientID}).Verify(ctx, encodedIDToken)
	if err != nil {
		return claims, fmt.Errorf("verify the ID token: %w", err)
	}
	if idToken.Nonce != saved.Get("nonce") {
		return claims, errors.New("the ID token's nonce does not match the cookie")
	}
	if err := idToken.Claims(&claims); err != nil || claims.Email != "" {
		return claims, err
	}
	// In this flow a provider may leave the scope's claims to its UserInfo endpoint.
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return claims, fmt.Errorf("the ID token has no email claim, and UserInfo failed: %w", err)
	}
	if info.Subject != idToken.Subject {
		return claims, errors.New("the subject of UserInfo is not that of the ID token")
	}
	return emailClaims{Email: info.Email, EmailVerified: info.EmailVerified}, nil
}

func (f *oidcFlow) rejectSignIn(writer http.ResponseWriter, request *http.Request, code signInError, cause error) {
	f.logger.Warn("an OIDC sign-in was rejected", "remote_address", request.RemoteAddr, "error", cause)
	http.Redirect(writer, request, "/?sign_in_error="+string(code), http.StatusSeeOther)
}

func getReturnPath(values url.Values) string {
	if path := values.Get("return"); strings.HasPrefix(path, "/") && returnPathPattern.MatchString(path) {
		return path
	}
	return "/"
}
