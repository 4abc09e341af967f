package receiver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// Mode is how a destination answers.
type Mode string

const (
	// ModeNormal records a delivery and acknowledges it.
	ModeNormal Mode = "normal"
	// ModeSlow records a delivery and acknowledges it after Behavior.Delay.
	ModeSlow Mode = "slow"
	// ModeFailing records nothing, and answers HTTP 500 or SMTP 451.
	ModeFailing Mode = "failing"
	// ModeAmbiguous records a delivery and closes the connection with no reply.
	ModeAmbiguous Mode = "ambiguous"
)

// DefaultSlowDelay is the delay of [ModeSlow] if Behavior.Delay is 0.
const DefaultSlowDelay = 2 * time.Second

// Behavior is the fault that a destination shows. The zero value is none.
type Behavior struct {
	Mode Mode `json:"mode"`
	// Delay passes between recording a delivery and answering.
	Delay time.Duration `json:"delay_nanoseconds"`
	// DeliveryCount limits the behavior to that many deliveries. 0 is no limit.
	DeliveryCount int `json:"delivery_count"`
}

// SetBehavior changes one destination of the receiver that runs with config.
func SetBehavior(ctx context.Context, config Config, destination string, behavior Behavior) error {
	body, err := json.Marshal(behavior)
	if err != nil {
		return err
	}
	location := "http://" + config.HTTPAddress + "/control/" + url.PathEscape(destination)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, location, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+config.ControlToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("set the behavior of %s: %w", destination, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("set the behavior of %s: %s: %s", destination, response.Status, bytes.TrimSpace(message))
	}
	return nil
}

func (r *receiver) handleControl(writer http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.config.ControlToken)) != 1 {
		http.Error(writer, "the bearer token is not control_token", http.StatusUnauthorized)
		return
	}
	destination := request.PathValue("destination")
	if destination != DestinationWebhook && destination != DestinationEmail {
		http.Error(writer, "destination must be webhook or email", http.StatusNotFound)
		return
	}
	var behavior Behavior
	if err := json.NewDecoder(request.Body).Decode(&behavior); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if !slices.Contains([]Mode{"", ModeNormal, ModeSlow, ModeFailing, ModeAmbiguous}, behavior.Mode) {
		http.Error(writer, "mode must be normal, slow, failing or ambiguous", http.StatusBadRequest)
		return
	}
	if behavior.Mode == ModeSlow {
		behavior.Delay = cmp.Or(behavior.Delay, DefaultSlowDelay)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.behaviors[destination] = behavior
	writer.WriteHeader(http.StatusNoContent)
}

// takeBehavior returns the behavior for one delivery, and counts that delivery.
func (r *receiver) takeBehavior(destination string) Behavior {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	behavior := r.behaviors[destination]
	switch {
	case behavior.DeliveryCount == 1:
		delete(r.behaviors, destination)
	case behavior.DeliveryCount > 1:
		behavior.DeliveryCount--
		r.behaviors[destination] = behavior
	}
	return behavior
}
