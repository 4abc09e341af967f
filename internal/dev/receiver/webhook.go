package receiver

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

func (r *receiver) handleWebhook(writer http.ResponseWriter, request *http.Request) {
	reject := func(status int, message string) {
		r.logger.Warn("webhook rejected", "status", status, "reason", message)
		http.Error(writer, message, status)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		reject(http.StatusBadRequest, err.Error())
		return
	}
	if err := r.verifier.Verify(body, request.Header); err != nil {
		reject(http.StatusUnauthorized, "invalid signature: "+err.Error())
		return
	}
	idempotencyKey := request.Header.Get("Idempotency-Key")
	if idempotencyKey == "" || !json.Valid(body) {
		reject(http.StatusBadRequest, "a webhook needs an Idempotency-Key header and a JSON body")
		return
	}
	switch err := r.accept(DestinationWebhook, idempotencyKey, body); {
	case errors.Is(err, errAmbiguous):
		panic(http.ErrAbortHandler)
	case err != nil:
		reject(http.StatusInternalServerError, err.Error())
	}
}
