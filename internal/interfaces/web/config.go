package web

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/httpserver"
)

// DefaultSessionLifetime is the default of [Config.SessionLifetime].
const DefaultSessionLifetime = duration.Duration(12 * time.Hour)

// Config holds the settings of the web page.
type Config struct {
	// PublicURL is the origin at which browsers reach the servers. If it starts
	// with https, cookies are marked Secure even on a plaintext listener.
	PublicURL string `toml:"public_url"`
	// SessionLifetime is the time from a sign-in to the end of its session.
	SessionLifetime duration.Duration `toml:"session_lifetime"`
	// OIDCIssuer is the URL of an OpenID Connect provider. Empty disables OIDC.
	OIDCIssuer string `toml:"oidc_issuer"`
	// OIDCClientID and OIDCClientSecret are the registration at that provider. A
	// public client has no secret.
	OIDCClientID     string `toml:"oidc_client_id"`
	OIDCClientSecret string `toml:"oidc_client_secret"`
}

// DefaultConfig returns the settings for sign-in by token only.
func DefaultConfig() Config { return Config{SessionLifetime: DefaultSessionLifetime} }

// Validate reports the first invalid setting.
func (c Config) Validate() error {
	publicURL, isPublicURLSecure := parseSecureURL(c.PublicURL)
	_, isIssuerSecure := parseSecureURL(c.OIDCIssuer)
	switch {
	case c.SessionLifetime.Duration() < time.Minute:
		return fmt.Errorf("session_lifetime is %s, expected at least 1m", c.SessionLifetime)
	case c.PublicURL != "" && (!isPublicURLSecure || c.getOrigin() != publicURL.Scheme+"://"+publicURL.Host):
		return fmt.Errorf("public_url is %q, expected https://HOST[:PORT] without a path, or http on a loopback address", c.PublicURL)
	case c.OIDCIssuer != "" && !isIssuerSecure:
		return fmt.Errorf("oidc_issuer is %q, expected an https URL, or http on a loopback address", c.OIDCIssuer)
	case (c.OIDCIssuer == "") != (c.OIDCClientID == ""):
		return errors.New("oidc_issuer and oidc_client_id must be set together")
	case c.OIDCIssuer != "" && c.PublicURL == "":
		return errors.New("oidc_issuer needs public_url, to which the provider redirects the browser")
	}
	return nil
}

func (c Config) getOrigin() string { return strings.TrimSuffix(c.PublicURL, "/") }

// parseSecureURL reports whether text is a URL whose traffic no network can read.
func parseSecureURL(text string) (parsed *url.URL, isSecure bool) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" {
		return nil, false
	}
	return parsed, parsed.Scheme == "https" || (parsed.Scheme == "http" && httpserver.IsLoopback(parsed.Hostname()))
}
