package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/model"
)

type effectKey struct{ destination, idempotencyKey string }

func (k effectKey) String() string { return fmt.Sprintf("%s %q", k.destination, k.idempotencyKey) }

type expectedEffect struct {
	proposalID string
	commit     pglogrepl.LSN
	payload    string
}

// normalizePayload makes equal payloads equal strings.
func normalizePayload(destination string, payload []byte) string {
	if destination == receiver.DestinationEmail {
		var email struct{ To, Subject, Body string }
		_ = json.Unmarshal(payload, &email)
		// SMTP changes the line endings.
		return fmt.Sprintf("%q %q %q", email.To, email.Subject, strings.TrimSpace(strings.ReplaceAll(email.Body, "\r\n", "\n")))
	}
	var value any
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		return string(payload)
	}
	normalized, _ := json.Marshal(value)
	return string(normalized)
}

// waitForEffects returns the receivers' log once it has every expected effect.
// An email that pgland shows as in doubt may or may not have arrived.
func (c *Checker) waitForEffects(ctx context.Context, facts *logFacts, report *Report) ([]receiver.Delivery, error) {
	for deadline := time.Now().Add(c.config.SettleTimeout); ; nodes.Sleep(ctx, settlePollInterval) {
		isAccountedFor, err := c.listEmailsInDoubt(ctx)
		if err != nil {
			return nil, err
		}
		report.EffectCount, report.InDoubtCount = len(facts.effects), len(isAccountedFor)
		deliveries, err := receiver.ReadDeliveries(c.config.EffectsPath)
		if err != nil {
			return nil, err
		}
		for _, delivery := range deliveries {
			isAccountedFor[effectKey{delivery.Destination, delivery.IdempotencyKey}] = true
		}
		var missing []effectKey
		for key := range facts.effects {
			if !isAccountedFor[key] {
				missing = append(missing, key)
			}
		}
		if len(missing) == 0 || time.Now().After(deadline) {
			for _, key := range missing {
				c.violations.addf(PromiseEffects, "%s of landed proposal %s did not arrive within %s", key, facts.effects[key].proposalID, c.config.SettleTimeout)
			}
			return deliveries, nil
		}
	}
}

func (c *Checker) listEmailsInDoubt(ctx context.Context) (map[effectKey]bool, error) {
	keys := map[effectKey]bool{}
	for options := (client.DeliveryOptions{State: model.DeliveryInDoubt}); ; {
		page, err := c.api.ListDeliveries(ctx, options)
		if err != nil {
			return nil, fmt.Errorf("list the deliveries in doubt: %w", err)
		}
		for _, delivery := range page.Deliveries {
			if delivery.Destination == receiver.DestinationEmail {
				keys[effectKey{delivery.Destination, delivery.IdempotencyKey}] = true
			}
		}
		if options.AfterID = page.NextAfterID; options.AfterID == 0 {
			return keys, nil
		}
	}
}

// checkDeliveries allows a webhook to repeat, because its receiver deduplicates
// by key. An SMTP server cannot.
func (c *Checker) checkDeliveries(facts *logFacts, deliveries []receiver.Delivery, report *Report) {
	isReceived, isFromEarlierRun := map[effectKey]bool{}, map[effectKey]bool{}
	for _, delivery := range deliveries {
		key := effectKey{delivery.Destination, delivery.IdempotencyKey}
		expected, isExpected := facts.effects[key]
		payload := normalizePayload(delivery.Destination, delivery.Payload)
		switch {
		case delivery.ReceivedAt.Before(c.startedAt):
			isFromEarlierRun[key] = true
		case isReceived[key] && key.destination == receiver.DestinationEmail:
			c.violations.addf(PromiseEffects, "%s arrived again at %s", key, formatTime(delivery.ReceivedAt))
		case isFromEarlierRun[key]:
		case !isExpected:
			c.violations.addf(PromiseEffects, "%s arrived at %s, but no landed proposal has that effect", key, formatTime(delivery.ReceivedAt))
		case payload != expected.payload:
			c.violations.addf(PromiseEffects, "%s of proposal %s arrived with the payload %.300s, expected %.300s", key, expected.proposalID, payload, expected.payload)
		case c.lackedMajority(expected.commit, delivery.ReceivedAt):
			c.violations.addf(PromiseEffects, "%s arrived at %s, before a majority had the commit of proposal %s at %s", key, formatTime(delivery.ReceivedAt), expected.proposalID, expected.commit)
		case isReceived[key]:
			report.RepeatedWebhookCount++
		}
		isReceived[key] = true
	}
}
