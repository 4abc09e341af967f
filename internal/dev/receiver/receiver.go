// Package receiver implements the destinations of a development cluster: an
// HTTP webhook endpoint and an SMTP server.
//
// Each appends one JSON line to the effects log for every delivery that it
// accepts, duplicates included, before it acknowledges. A [Behavior] makes a
// destination slow, failing or ambiguous, for fault tests.
package receiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
)

// The names of the destinations, in the effects log and in the server's configuration.
const (
	DestinationWebhook = "webhook"
	DestinationEmail   = "email"
)

// WebhookPath is the path to which webhooks are posted.
const WebhookPath = "/webhook"

const (
	maxMessageBytes = 16 << 20
	readTimeout     = time.Minute
)

// Config configures [Run].
type Config struct {
	// HTTPAddress serves the webhook and the control endpoint.
	HTTPAddress string `toml:"http_address"`
	SMTPAddress string `toml:"smtp_address"`
	// WebhookSecret is the Standard Webhooks signing secret, "whsec_" and base64.
	WebhookSecret string `toml:"webhook_secret"`
	// ControlToken is the bearer token of the control endpoint.
	ControlToken string `toml:"control_token"`
	// EffectsPath is the effects log.
	EffectsPath string `toml:"effects_path"`
}

type receiver struct {
	config      Config
	logger      *slog.Logger
	verifier    *standardwebhooks.Webhook
	effectsFile *os.File
	// stopped is closed at shutdown, which ends the delays of slow deliveries.
	stopped <-chan struct{}

	mutex     sync.Mutex
	behaviors map[string]Behavior
}

// Run serves both destinations until ctx ends.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	if config.WebhookSecret == "" || config.ControlToken == "" {
		return errors.New("webhook_secret and control_token must not be empty")
	}
	verifier, err := standardwebhooks.NewWebhook(config.WebhookSecret)
	if err != nil {
		return fmt.Errorf("webhook_secret: %w", err)
	}
	effectsFile, err := os.OpenFile(config.EffectsPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("effects_path: %w", err)
	}
	defer effectsFile.Close()
	// SMTP listens first, so a reply from the health endpoint proves both ready.
	smtpListener, err := net.Listen("tcp", config.SMTPAddress)
	if err != nil {
		return fmt.Errorf("smtp_address: %w", err)
	}
	defer smtpListener.Close()
	httpListener, err := net.Listen("tcp", config.HTTPAddress)
	if err != nil {
		return fmt.Errorf("http_address: %w", err)
	}

	group, ctx := errgroup.WithContext(ctx)
	r := &receiver{
		config: config, logger: logger, verifier: verifier, effectsFile: effectsFile,
		stopped: ctx.Done(), behaviors: map[string]Behavior{},
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+WebhookPath, r.handleWebhook)
	routes.HandleFunc("PUT /control/{destination}", r.handleControl)
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	httpServer := &http.Server{Handler: http.MaxBytesHandler(routes, maxMessageBytes), ReadTimeout: readTimeout}
	smtpServer := r.newSMTPServer()
	context.AfterFunc(ctx, func() { _, _, _ = httpServer.Close(), smtpServer.Close(), smtpListener.Close() })
	group.Go(func() error { return httpServer.Serve(httpListener) })
	group.Go(func() error { return smtpServer.Serve(smtpListener) })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
