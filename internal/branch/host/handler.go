package host

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/model"
)

const maxRequestBytes = 16 << 10

// newHandler returns the API. Requests in flight are cancelled when lifetime ends.
func (h *host) newHandler(lifetime context.Context, registry *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, map[string]string{"status": "ok"})
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		state, code := h.getStatus().State, http.StatusServiceUnavailable
		if h.isDraining.Load() {
			state = model.BranchHostDraining
		} else if state == model.BranchHostReady && h.isRegistered.Load() {
			code = http.StatusOK
		}
		writeJSON(writer, code, map[string]any{"status": state})
	})
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		"POST /v1/branches":                h.handleOpen,
		"PUT /v1/branches/{id}/lease":      h.handleRenew,
		"DELETE /v1/branches/{id}":         h.handleDrop,
		"GET /v1/branches/{id}/connection": h.handleConnection,
		"POST /v1/branches/{id}/task":      h.handleTask,
		"GET /v1/wal":                      h.handleWAL,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithCancel(request.Context())
			defer cancel()
			defer context.AfterFunc(lifetime, cancel)()
			err := hostapi.NewError(http.StatusUnauthorized, "the bearer token is not this host's")
			if token := h.token.Load(); token != nil && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+*token)) == 1 {
				err = handle(writer, request.WithContext(ctx))
			}
			if err != nil {
				h.writeError(ctx, writer, err)
			}
		})
	}
	return mux
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client has gone.
}

func (h *host) writeError(ctx context.Context, writer http.ResponseWriter, err error) {
	failure, isExpected := errors.AsType[*hostapi.Error](err)
	if !isExpected {
		failure = &hostapi.Error{Status: http.StatusServiceUnavailable, Detail: err.Error()}
		if !errors.Is(err, replica.ErrNotReady) && ctx.Err() == nil {
			failure.Status = http.StatusInternalServerError
			h.logger.Error("request failed", "error", err)
		}
	}
	writeJSON(writer, failure.Status, failure)
}

func (h *host) handleOpen(writer http.ResponseWriter, request *http.Request) error {
	var message hostapi.OpenRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(&message); err != nil {
		return hostapi.NewError(http.StatusUnprocessableEntity, "invalid request body: %v", err)
	}
	// A plain copy can take longer than the server's timeouts.
	if err := clearDeadlines(writer); err != nil {
		return err
	}
	response, err := h.openBranch(request.Context(), message)
	if err == nil {
		writeJSON(writer, http.StatusCreated, response)
	}
	return err
}

func (h *host) handleRenew(writer http.ResponseWriter, request *http.Request) error {
	err := h.branches.renewLease(request.PathValue("id"))
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (h *host) handleDrop(writer http.ResponseWriter, request *http.Request) error {
	h.branches.closeForClient(request.PathValue("id"))
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (h *host) handleConnection(writer http.ResponseWriter, request *http.Request) error {
	server, release, err := h.branches.connect(request.Context(), request.PathValue("id"), request.URL.Query().Has("baseline"))
	if err != nil {
		return err
	}
	defer release()
	defer server.Close()
	client, err := upgradeConnection(writer, request)
	if err != nil {
		return err
	}
	defer client.Close()
	go func() {
		_, _ = io.Copy(server, client) // Either side reports the failure to its own caller.
		_ = server.Close()
	}()
	_, _ = io.Copy(client, server)
	return nil
}

func (h *host) handleWAL(writer http.ResponseWriter, request *http.Request) error {
	peer, err := upgradeConnection(writer, request)
	if err != nil {
		return err
	}
	h.logger.Debug("stopped sending WAL to another host", "cause", h.replica.ServeWAL(request.Context(), peer))
	return nil
}

// upgradeConnection takes over the request's socket, which has no deadline afterwards.
func upgradeConnection(writer http.ResponseWriter, request *http.Request) (net.Conn, error) {
	if request.Header.Get("Upgrade") != hostapi.UpgradeProtocol {
		return nil, hostapi.NewError(http.StatusUpgradeRequired, "the request needs the header Upgrade: %s", hostapi.UpgradeProtocol)
	}
	// The response follows Hijack, or the HTTP server could buffer the client's first byte.
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err == nil {
		// The tunnel's first read or write repeats any error.
		_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", hostapi.UpgradeProtocol)
	}
	return connection, err
}
