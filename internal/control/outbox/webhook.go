package outbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/pgland/pgland/model"
)

const (
	// maxResponseBytes is how much of a response is read, so that its
	// connection can be reused.
	maxResponseBytes     = 64 << 10
	maxRetryAfterSeconds = 3600
	idleConnTimeout      = 30 * time.Second
)

type webhookSender struct {
	url string
	// signer is nil if requests are not signed.
	signer *standardwebhooks.Webhook
	client *http.Client
}

// newWebhookSender never quotes the URL or the secret in an error, because both
// can be credentials.
func newWebhookSender(destination Destination, tlsConfig *tls.Config) (sender, error) {
	if destination.Address+destination.From+destination.TLS+destination.Username+destination.Password != "" {
		return nil, errors.New("address, from, tls, username and password do not apply to a webhook")
	}
	parsed, err := url.Parse(destination.URL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" {
		return nil, errors.New("url must be an absolute http or https URL")
	}
	signer, err := standardwebhooks.NewWebhook(destination.Secret)
	if destination.isUnsigned {
		signer = nil
	} else if err != nil {
		return nil, errors.New(`secret must be "whsec_" followed by base64, such as the output of "openssl rand -base64 32"`)
	}
	return &webhookSender{url: destination.URL, signer: signer, client: &http.Client{
		Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			TLSClientConfig:     tlsConfig,
			ForceAttemptHTTP2:   true,
			MaxIdleConnsPerHost: destination.Concurrency,
			IdleConnTimeout:     idleConnTimeout,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: destination.Timeout.Duration()},
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

func (s *webhookSender) closeIdleConnections() { s.client.CloseIdleConnections() }

func (s *webhookSender) sendEffect(ctx context.Context, effect model.Effect, _ func(context.Context) error) outcome {
	request, err := s.buildRequest(ctx, effect)
	if err != nil {
		return newRetryOutcome(err)
	}
	response, err := s.client.Do(request)
	if err != nil {
		if urlError, includesURL := errors.AsType[*url.Error](err); includesURL {
			err = urlError.Err
		}
		return newRetryOutcome(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // The status alone decides.
	if response.StatusCode/100 == 2 {
		return outcome{state: model.DeliveryDelivered}
	}
	result := newRetryOutcome(fmt.Errorf("HTTP status %d: %.200q", response.StatusCode, strings.TrimSpace(string(body))))
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil && seconds > 0 {
		result.minRetryDelay = time.Duration(min(seconds, maxRetryAfterSeconds)) * time.Second
	}
	return result
}

func (s *webhookSender) buildRequest(ctx context.Context, effect model.Effect) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(effect.Payload))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "pgland")
	request.Header.Set("Idempotency-Key", effect.IdempotencyKey)
	if s.signer == nil {
		return request, nil
	}
	messageID, now := computeMessageID(effect), time.Now()
	signature, err := s.signer.Sign(messageID, now, effect.Payload)
	if err != nil {
		return nil, err
	}
	request.Header.Set(standardwebhooks.HeaderWebhookID, messageID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return request, nil
}
