package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

const (
	// The delay between two rounds over all servers doubles between these bounds.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 400 * time.Millisecond
	// maxTimeoutFactor bounds the growth of Config.ResponseTimeout.
	maxTimeoutFactor = 16
	maxProblemBytes  = 1 << 20
)

// request is one idempotent API call.
type request struct {
	method string
	path   string
	query  url.Values
	header http.Header
	body   []byte
	// pollDuration is how long the server may hold the response back.
	pollDuration time.Duration
}

// attemptError is the failure of a request on one server.
type attemptError struct {
	problem model.Problem
	cause   error
	// isRetryable is true if another server, or a later attempt, can succeed.
	isRetryable bool
	// mayHaveActed is true if the server may have executed the request.
	mayHaveActed bool
}

// call sends request to one server after another until one gives a final answer.
func call[Response any](ctx context.Context, c *Client, request request) (*Response, error) {
	startedAt := time.Now()
	timeout := c.config.ResponseTimeout
	backoff := clock.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}
	outcomeUnknown := false
	for retryCount := 0; ; retryCount++ {
		var failure *attemptError
		hasTimedOut := false
		firstIndex := int(c.preferredIndex.Load())
		for offset := range c.servers {
			index := (firstIndex + offset) % len(c.servers)
			response := new(Response)
			if failure = c.sendAttempt(ctx, c.servers[index], request, timeout, response); failure == nil {
				c.preferredIndex.Store(int64(index))
				return response, nil
			}
			outcomeUnknown = outcomeUnknown || (failure.mayHaveActed && request.method != http.MethodGet)
			if !failure.isRetryable || ctx.Err() != nil {
				return nil, &Error{Problem: failure.problem, OutcomeUnknown: outcomeUnknown, cause: failure.cause}
			}
			hasTimedOut = hasTimedOut || errors.Is(failure.cause, context.DeadlineExceeded)
			if c.config.OnRetry != nil {
				c.config.OnRetry(&failure.problem)
			}
		}
		if time.Since(startedAt) >= c.getRetryTimeout() {
			return nil, &Error{Problem: failure.problem, OutcomeUnknown: outcomeUnknown, cause: failure.cause}
		}
		if clock.Sleep(ctx, backoff.GetDelay(retryCount)) != nil {
			return nil, &Error{Problem: failure.problem, OutcomeUnknown: outcomeUnknown, cause: ctx.Err()}
		}
		if hasTimedOut {
			timeout = min(2*timeout, maxTimeoutFactor*c.config.ResponseTimeout)
		}
	}
}

func (c *Client) getRetryTimeout() time.Duration {
	if c.hasConnected.Load() {
		return c.config.RetryTimeout
	}
	return c.config.ConnectTimeout
}

// sendAttempt sends request to server once and decodes a successful answer into response.
func (c *Client) sendAttempt(ctx context.Context, server *url.URL, request request, timeout time.Duration, response any) *attemptError {
	timeout += request.pollDuration
	attemptContext, deadline, cancel := withTransferDeadline(ctx, timeout)
	defer cancel()
	var isConnected atomic.Bool
	attemptContext = httptrace.WithClientTrace(attemptContext, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		isConnected.Store(true)
		c.hasConnected.Store(true)
	}})

	failure, err := c.exchangeMessages(attemptContext, server, request, response, deadline)
	if err == nil {
		return failure
	}
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	err = cmp.Or(context.Cause(attemptContext), err)
	failure = &attemptError{
		problem:      model.Problem{Code: model.ErrorUnavailable, Detail: fmt.Sprintf("server %s: %v", server.Host, err)},
		cause:        err,
		isRetryable:  true,
		mayHaveActed: isConnected.Load(),
	}
	switch _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); {
	case ctx.Err() != nil:
		failure.cause = ctx.Err()
	case errors.Is(err, context.DeadlineExceeded):
		failure.problem.Detail = fmt.Sprintf("server %s did not answer within %s", server.Host, timeout)
	case isCertificateError:
		failure.problem.Hint = "Set PGLAND_CA_FILE to the certificate authority that signed the server's certificate."
	case !failure.mayHaveActed:
		failure.problem.Hint = "Check PGLAND_URL, and that `pgland server` is running."
	}
	return failure
}

// exchangeMessages returns an attemptError if the server answered with an error
// status, and an error if no complete answer arrived. progress receives both bodies as they are transferred.
func (c *Client) exchangeMessages(ctx context.Context, server *url.URL, request request, response any, progress io.Writer) (*attemptError, error) {
	target := server.JoinPath(request.path)
	target.RawQuery = request.query.Encode()
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, target.String(), bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	if len(request.body) > 0 {
		httpRequest.Body = io.NopCloser(io.TeeReader(httpRequest.Body, progress))
	}
	if request.header != nil {
		httpRequest.Header = request.header.Clone()
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	if len(request.body) > minTransferBytesPerSecond {
		// The kernel of a paused server would accept megabytes, and each would extend the deadline.
		httpRequest.Header.Set("Expect", "100-continue")
	}
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()

	status := httpResponse.StatusCode
	if status == http.StatusNotModified && request.header.Get("If-None-Match") != "" {
		return nil, nil // The response keeps its zero value.
	}
	if status >= http.StatusOK && status < http.StatusMultipleChoices {
		body, err := io.ReadAll(io.TeeReader(httpResponse.Body, progress))
		if err != nil {
			return nil, err
		}
		if file, isRaw := response.(*[]byte); isRaw {
			*file = body
			return nil, nil
		}
		return nil, json.Unmarshal(body, response)
	}
	isServerError := status >= http.StatusInternalServerError
	failure := &attemptError{mayHaveActed: isServerError}
	err = json.NewDecoder(io.LimitReader(httpResponse.Body, maxProblemBytes)).Decode(&failure.problem)
	if err != nil || failure.problem.Code == "" {
		// A proxy, or a service other than pgland, has answered.
		failure.problem = model.Problem{Code: model.ErrorUnavailable, Detail: fmt.Sprintf("server %s answered %s", server.Host, httpResponse.Status)}
	}
	failure.problem.Status = status
	failure.isRetryable = (isServerError && failure.problem.Code != model.ErrorInternal) || status == http.StatusRequestTimeout
	return failure, nil
}
