package receiver

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// Delivery is one line of the effects log.
type Delivery struct {
	Destination    string `json:"destination"`
	IdempotencyKey string `json:"idempotency_key"`
	// Payload is a webhook's body, or an email's "to", "subject" and "body".
	Payload    json.RawMessage `json:"payload"`
	ReceivedAt time.Time       `json:"received_at"`
}

// ReadDeliveries returns the complete lines of the effects log at path.
func ReadDeliveries(path string) ([]Delivery, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the effects log: %w", err)
	}
	var deliveries []Delivery
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var delivery Delivery
		if err := json.Unmarshal(line, &delivery); err != nil {
			return nil, fmt.Errorf("line %d of %s: %w", len(deliveries)+1, path, err)
		}
		deliveries = append(deliveries, delivery)
	}
	return deliveries, nil
}

var (
	errFailing   = errors.New("the receiver is in failing mode")
	errAmbiguous = errors.New("the receiver is in ambiguous mode")
)

// accept records a delivery as the destination's behavior says. It returns
// errAmbiguous if the caller must drop the connection without a reply.
func (r *receiver) accept(destination, idempotencyKey string, payload []byte) error {
	behavior := r.takeBehavior(destination)
	if behavior.Mode == ModeFailing {
		return errFailing
	}
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(Delivery{destination, idempotencyKey, payload, time.Now().UTC()}); err != nil {
		return fmt.Errorf("encode the delivery: %w", err)
	}
	// One write to a file in append mode, so concurrent lines do not interleave.
	if _, err := r.effectsFile.Write(line.Bytes()); err != nil {
		return fmt.Errorf("append to the effects log: %w", err)
	}
	r.logger.Info("delivery recorded", "destination", destination, "idempotency_key", idempotencyKey, "mode", behavior.Mode)
	select {
	case <-time.After(behavior.Delay):
	case <-r.stopped:
	}
	if behavior.Mode == ModeAmbiguous {
		return errAmbiguous
	}
	return nil
}
