// Package web serves the review page, and signs browsers in.
//
// The page is static: embedded JavaScript modules that call the same HTTP API as
// every other client, so it has no authorization logic of its own. This package
// adds only a session cookie in front of that API.
//
// Invariants:
//
//  1. Users' text never becomes markup. The scripts create text nodes only, and
//     the Content-Security-Policy makes the browser reject every HTML sink.
//  2. The cookie authenticates a request only if that has [pageHeader]. Another
//     origin cannot send the header without a CORS preflight, which is never
//     granted. Writes are also checked against Sec-Fetch-Site and Origin.
//  3. A server keeps no sign-in state, so any server can answer any step.
package web

import (
	"embed"
	"log/slog"
	"net/http"
	"strings"

	"github.com/pgland/pgland/internal/interfaces/api"
)

const (
	// pageHeader marks the requests of the page's scripts.
	pageHeader = "Pgland-Page"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed assets
var assets embed.FS

// pagePatterns are the paths that assets/main.js renders.
var pagePatterns = []string{"/{$}", "/proposals/{id}", "/proposals/{id}/rows", "/effects", "/fences", "/schedule", "/audit"}

type handler struct {
	config Config
	api    *api.API
	logger *slog.Logger
}

// NewHandler returns a handler that serves the page, and passes every other
// request to backend.
func NewHandler(config Config, backend *api.API, logger *slog.Logger) http.Handler {
	h := &handler{config: config, api: backend, logger: logger}
	mux := http.NewServeMux()
	for _, pattern := range pagePatterns {
		mux.HandleFunc("GET "+pattern, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "assets/page.html")
		})
	}
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	mux.HandleFunc("GET /session/methods", h.serveSignInMethods)
	mux.HandleFunc("POST /session", h.signInWithToken)
	mux.HandleFunc("DELETE /session", h.signOut)
	if config.OIDCIssuer != "" {
		flow := &oidcFlow{handler: h}
		mux.HandleFunc("GET "+oidcStartPath, flow.startSignIn)
		mux.HandleFunc("GET "+oidcCallbackPath, flow.finishSignIn)
	}
	mux.HandleFunc("/", h.forwardToAPI)
	return setSecurityHeaders(http.NewCrossOriginProtection().Handler(mux))
}

func setSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

// forwardToAPI turns the page's session cookie into the API's credentials.
func (h *handler) forwardToAPI(writer http.ResponseWriter, request *http.Request) {
	if secret := h.getCookie(request, sessionCookie); secret != "" && request.Header.Get(pageHeader) != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", api.SessionScheme+" "+secret)
	}
	h.api.ServeHTTP(writer, request)
}

func (h *handler) isSecure(request *http.Request) bool {
	return request.TLS != nil || strings.HasPrefix(h.config.PublicURL, "https:")
}
