package store

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

// A signal says that something may have changed. Its name is a proposal's ID or
// one of these, which contain a character that no ID has.
const (
	// SignalRehearsalWork means that a proposal needs a rehearsal.
	SignalRehearsalWork = ":rehearse"
	// SignalLandingWork means that a proposal was rehearsed or is to be landed.
	SignalLandingWork = ":land"
)

// formatVerdictSignal returns the name of the signal that follows the confirmation of a proposal's verdict.
func formatVerdictSignal(proposalID string) string { return proposalID + ":verdict" }

const (
	notificationChannel = "pgland"
	listenRetryDelay    = 200 * time.Millisecond
)

// Run receives other servers' signals until ctx ends, and returns nil. Signals
// can be lost, so every waiter also polls.
func (s *Store) Run(ctx context.Context) error {
	for {
		err := s.receiveSignals(ctx)
		if clock.Sleep(ctx, listenRetryDelay) != nil {
			return nil //nolint:nilerr // The end of ctx is no failure.
		}
		s.logger.Debug("reconnecting the notification listener", "error", err)
	}
}

func (s *Store) receiveSignals(ctx context.Context) error {
	connection, err := s.pool.OpenSession(ctx, "pgland_server")
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	if _, err := connection.Exec(ctx, `LISTEN `+notificationChannel); err != nil {
		return err
	}
	for {
		notification, err := connection.WaitForNotification(ctx)
		if err != nil {
			return err
		}
		name, senderID, _ := strings.Cut(notification.Payload, " ")
		if senderID != s.senderID {
			s.signals.send(name)
		}
	}
}

// Subscribe returns a channel that is ready after each signal with this name,
// and a function that ends the subscription.
func (s *Store) Subscribe(name string) (signalled <-chan struct{}, unsubscribe func()) {
	return s.signals.subscribe(name)
}

type signalHub struct {
	mutex       sync.Mutex
	subscribers map[string]map[chan struct{}]bool
}

func (h *signalHub) subscribe(name string) (<-chan struct{}, func()) {
	channel := make(chan struct{}, 1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.subscribers == nil {
		h.subscribers = map[string]map[chan struct{}]bool{}
	}
	if h.subscribers[name] == nil {
		h.subscribers[name] = map[chan struct{}]bool{}
	}
	h.subscribers[name][channel] = true
	return channel, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.subscribers[name], channel)
		if len(h.subscribers[name]) == 0 {
			delete(h.subscribers, name)
		}
	}
}

func (h *signalHub) send(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for channel := range h.subscribers[name] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}

// Wake sends a signal to this server's subscribers only.
func (s *Store) Wake(name string) { s.signals.send(name) }
