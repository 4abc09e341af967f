package outbox

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/cafile"
	"github.com/pgland/pgland/internal/base/duration"
)

// The defaults of [Config] and [Destination].
const (
	DefaultMaxRetryDelay      = time.Minute
	DefaultWebhookTimeout     = 15 * time.Second
	DefaultWebhookConcurrency = 32
	DefaultSMTPTimeout        = time.Minute
	DefaultSMTPConcurrency    = 8

	maxConcurrency = 1024
)

// The values of [Destination.Type].
const (
	TypeWebhook = "webhook"
	TypeSMTP    = "smtp"
)

// The values of [Destination.TLS].
const (
	// TLSStartTLS requires the STARTTLS command to succeed. It is the default.
	TLSStartTLS = "starttls"
	// TLSImplicit starts with a TLS handshake, as is usual on port 465.
	TLSImplicit = "implicit"
	// TLSNone sends in plain text.
	TLSNone = "none"
)

// Config is the outbox's part of the server configuration. Every server must
// have the same destinations.
type Config struct {
	// Destinations is keyed by the name that proposals use.
	Destinations map[string]Destination `toml:"destinations,omitempty"`
	// Channels receive notifications.
	Channels map[string]Channel `toml:"notifications,omitempty"`
	// PublicURL is the page's origin for the links in notifications, or empty.
	PublicURL string `toml:"-"`
	// MaxRetryDelay limits the delay between two attempts for one effect, which
	// doubles from 250 ms. Zero selects DefaultMaxRetryDelay.
	MaxRetryDelay duration.Duration `toml:"max_retry_delay,omitempty"`
	// StateDirectory is the server's state_directory. If it is empty, no later process can prove that this one has exited.
	StateDirectory string `toml:"-"`
}

// Destination is a webhook or an SMTP server. A zero field selects its default.
type Destination struct {
	// Type is TypeWebhook or TypeSMTP.
	Type string `toml:"type"`
	// Timeout bounds one attempt.
	Timeout duration.Duration `toml:"timeout,omitempty"`
	// Concurrency is the number of simultaneous attempts of each server.
	Concurrency int `toml:"concurrency,omitempty"`
	// CAFile is a PEM file that replaces the system's root certificates.
	CAFile string `toml:"ca_file,omitempty"`

	// URL receives a webhook's POST requests.
	URL string `toml:"url,omitempty"`
	// Secret signs them. It is "whsec_" followed by the key in base64.
	Secret string `toml:"secret,omitempty"`

	// Address is the host and port of an SMTP server.
	Address string `toml:"address,omitempty"`
	// From is the sender of every email, with or without a display name.
	From string `toml:"from,omitempty"`
	// TLS is TLSStartTLS, TLSImplicit or TLSNone.
	TLS string `toml:"tls,omitempty"`
	// Username and Password enable AUTH PLAIN.
	Username string `toml:"username,omitempty"`
	Password string `toml:"password,omitempty"`

	// isUnsigned is true for a webhook that needs no Secret.
	isUnsigned bool
}

// DefaultConfig returns a Config without destinations.
func DefaultConfig() Config {
	return Config{MaxRetryDelay: duration.Duration(DefaultMaxRetryDelay)}
}

// ListDestinations returns the names of the destinations in sorted order.
func (c Config) ListDestinations() []string { return slices.Sorted(maps.Keys(c.Destinations)) }

// Validate returns an error that names every invalid destination. It reads the
// CA files and opens no connection.
func (c Config) Validate() error {
	var problems []error
	for _, name := range c.ListDestinations() {
		if name != strings.ToLower(name) { // Directives are folded to lower case, so no proposal could name it.
			problems = append(problems, fmt.Errorf("destination %q must have a lower-case name", name))
		}
		if strings.HasPrefix(name, channelPrefix) {
			problems = append(problems, fmt.Errorf("destination %q must not start with %q", name, channelPrefix))
		}
		if _, err := newSender(c.Destinations[name]); err != nil {
			problems = append(problems, fmt.Errorf("destination %q: %w", name, err))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Channels)) {
		if err := c.Channels[name].validate(); err != nil {
			problems = append(problems, fmt.Errorf("notifications %q: %w", name, err))
		}
	}
	return errors.Join(problems...)
}

func (d Destination) applyDefaults() Destination {
	timeout, concurrency := DefaultWebhookTimeout, DefaultWebhookConcurrency
	if d.Type == TypeSMTP {
		timeout, concurrency = DefaultSMTPTimeout, DefaultSMTPConcurrency
	}
	if d.Timeout == 0 {
		d.Timeout = duration.Duration(timeout)
	}
	if d.Concurrency == 0 {
		d.Concurrency = concurrency
	}
	return d
}

func newSender(destination Destination) (sender, error) {
	destination = destination.applyDefaults()
	if destination.Concurrency < 1 || destination.Concurrency > maxConcurrency {
		return nil, fmt.Errorf("concurrency %d is not between 1 and %d", destination.Concurrency, maxConcurrency)
	}
	tlsConfig, err := cafile.LoadTLSConfig("ca_file", destination.CAFile)
	if err != nil {
		return nil, err
	}
	switch destination.Type {
	case TypeWebhook:
		return newWebhookSender(destination, tlsConfig)
	case TypeSMTP:
		return newSMTPSender(destination, tlsConfig)
	}
	return nil, fmt.Errorf("type %q is not %q or %q", destination.Type, TypeWebhook, TypeSMTP)
}
