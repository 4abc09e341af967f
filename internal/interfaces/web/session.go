package web

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/sql/catalog"
)

const sessionCookie = "pgland_session"

// getCookieName adds, under TLS, the prefix that keeps other hosts of the domain
// from setting the cookie.
func (h *handler) getCookieName(request *http.Request, name string) string {
	if h.isSecure(request) {
		return "__Host-" + name
	}
	return name
}

func (h *handler) getCookie(request *http.Request, name string) string {
	cookie, err := request.Cookie(h.getCookieName(request, name))
	if err != nil {
		return ""
	}
	return cookie.Value
}

// setCookie sets a cookie, or deletes it if lifetime is negative. SameSite is Lax
// because the redirect from an OIDC provider must carry the cookie.
func (h *handler) setCookie(writer http.ResponseWriter, request *http.Request, name, value string, lifetime time.Duration) {
	http.SetCookie(writer, &http.Cookie{
		Name: h.getCookieName(request, name), Value: value, Path: "/", MaxAge: int(lifetime.Seconds()),
		HttpOnly: true, Secure: h.isSecure(request), SameSite: http.SameSiteLaxMode,
	})
}

func (h *handler) serveSignInMethods(writer http.ResponseWriter, _ *http.Request) {
	methods := map[string]string{}
	if h.config.OIDCIssuer != "" {
		// The flow's cookie must belong to the origin of the redirect URI.
		methods["oidc_url"] = h.config.getOrigin() + oidcStartPath
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(methods) // It fails only if the client has disconnected.
}

// signInWithToken exchanges a bearer token for a session, so that the browser
// does not keep the token.
func (h *handler) signInWithToken(writer http.ResponseWriter, request *http.Request) {
	token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	if err := h.startSession(writer, request, auth.SignInToken, auth.Authenticate, token); err != nil {
		api.WriteError(writer, err)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

// principalFinder is [auth.Authenticate] or [auth.FindOIDCPrincipal].
type principalFinder func(ctx context.Context, database catalog.Querier, credential string) (*auth.Principal, error)

func (h *handler) startSession(writer http.ResponseWriter, request *http.Request, method auth.SignInMethod, find principalFinder, credential string) error {
	lifetime := h.config.SessionLifetime.Duration()
	err := h.api.CallDatabase(request.Context(), func(ctx context.Context, database catalog.Querier) error {
		principal, err := find(ctx, database, credential)
		if err != nil {
			return err
		}
		secret, err := auth.CreateSession(ctx, database, principal, method, lifetime)
		if err == nil {
			h.setCookie(writer, request, sessionCookie, secret, lifetime)
		}
		return err
	})
	if err != nil {
		h.logger.Info("a sign-in failed", "method", method, "remote_address", request.RemoteAddr, "error", err)
	}
	return err
}

func (h *handler) signOut(writer http.ResponseWriter, request *http.Request) {
	h.setCookie(writer, request, sessionCookie, "", -time.Second)
	err := h.api.CallDatabase(request.Context(), func(ctx context.Context, database catalog.Querier) error {
		return auth.DeleteSession(ctx, database, h.getCookie(request, sessionCookie))
	})
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}
