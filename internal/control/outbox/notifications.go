package outbox

// A notification is an effect without a proposal. Its event is confirmed on a majority of
// nodes before the effect is inserted, so it needs no verdict to be released. The event is
// deleted in the same transaction, and its ID is the idempotency key, so any number of
// servers can relay it, and a failover can only repeat it with the same key.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/model"
)

// TypeSlack is a value of [Channel.Type].
const TypeSlack = "slack"

const (
	// channelPrefix precedes a channel's name in the column destination.
	channelPrefix  = "notification:"
	relayBatchSize = 500
	// unusedEventRetention leaves the events to the servers that have channels, while configurations differ.
	unusedEventRetention = time.Minute
)

var allEvents = []model.Event{model.EventAwaitingApproval, model.EventLanded, model.EventRefused, model.EventEffectInDoubt}

// Channel receives notifications. No proposal can send an effect to it.
type Channel struct {
	// Type is TypeWebhook or TypeSlack.
	Type string `toml:"type"`
	// Events selects the notifications. Empty means all.
	Events []model.Event `toml:"events,omitempty"`
	// The other fields are those of a [Destination]. TypeSlack has no Secret, because its URL is one.
	URL     string            `toml:"url,omitempty"`
	Secret  string            `toml:"secret,omitempty"`
	Timeout duration.Duration `toml:"timeout,omitempty"`
	CAFile  string            `toml:"ca_file,omitempty"`
}

// getDestination allows one request at a time, because chat services limit the rate.
func (c Channel) getDestination() Destination {
	destination := Destination{Type: TypeWebhook, URL: c.URL, Secret: c.Secret, Timeout: c.Timeout, CAFile: c.CAFile}
	if c.Type == TypeSlack {
		destination.isUnsigned = true
		destination.Concurrency = 1
	}
	return destination
}

func (c Channel) validate() error {
	switch {
	case c.Type != TypeWebhook && c.Type != TypeSlack:
		return fmt.Errorf("type %q is not %q or %q", c.Type, TypeWebhook, TypeSlack)
	case c.Type == TypeSlack && c.Secret != "":
		return errors.New("secret does not apply to the type slack")
	case slices.ContainsFunc(c.Events, func(event model.Event) bool { return !slices.Contains(allEvents, event) }):
		return fmt.Errorf("events is %q, expected some of %q", c.Events, allEvents)
	}
	_, err := newSender(c.getDestination())
	return err
}

func (c Channel) formatPayload(notification model.Notification) ([]byte, error) {
	if c.Type == TypeSlack {
		return json.Marshal(buildSlackMessage(notification))
	}
	return json.Marshal(notification)
}

// relayPeriodically runs until ctx ends.
func (o *Outbox) relayPeriodically(ctx context.Context) {
	relay := o.relayEvents
	interval := o.pollInterval
	if len(o.channels) == 0 {
		relay = o.deleteUnusedEvents
		interval = unusedEventRetention
	}
	for lastMessage := ""; clock.Sleep(ctx, interval) == nil; {
		err := relay(ctx)
		if err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			o.logger.Warn("notifications are delayed", "error", err)
		}
	}
}

func (o *Outbox) deleteUnusedEvents(ctx context.Context) error {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('synchronous_commit', 'off', true)`)
	batch.Queue(`DELETE FROM pgland.notification_events WHERE id IN (
		SELECT id FROM pgland.notification_events WHERE occurred_at < now() - $1::interval FOR UPDATE SKIP LOCKED)`, unusedEventRetention)
	return o.pool.SendBatch(ctx, batch).Close()
}

// eventGroup has the queued events of one kind and proposal, for which one notification is sent.
type eventGroup struct {
	IDs []int64
	// Notification is nil if they need none.
	Notification *model.Notification
}

func (o *Outbox) relayEvents(ctx context.Context) error {
	cipher, err := o.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	connection, err := o.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	rows, _ := connection.Query(ctx, `
		SELECT array_agg(id), pgland.describe_notification(kind, proposal_id, (array_agg(occurrence ORDER BY id DESC))[1], max(occurred_at))
		FROM (SELECT * FROM pgland.notification_events ORDER BY id LIMIT $1) events GROUP BY kind, proposal_id ORDER BY kind, proposal_id`, relayBatchSize)
	groups, err := pgx.CollectRows(rows, pgx.RowToStructByPos[eventGroup])
	if err != nil || len(groups) == 0 {
		return err
	}
	effects, eventIDs, err := o.buildNotificationEffects(groups)
	if err == nil && len(effects) > 0 {
		err = o.pool.Confirm(ctx, connection.Conn())
	}
	if err != nil {
		return err
	}
	columns := cipher.EncryptEffects(effects)
	batch := &pgx.Batch{}
	batch.Queue(transactionSettingsQuery)
	batch.Queue(`
		INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal)
		SELECT *, '', 1 FROM unnest($1::text[], $2::text[], $3::jsonb[]) ON CONFLICT (destination, key_digest) DO NOTHING`,
		columns.Destinations, columns.KeyDigests, columns.Contents)
	batch.Queue(`DELETE FROM pgland.notification_events WHERE id = ANY ($1)`, eventIDs)
	err = connection.SendBatch(ctx, batch).Close()
	if len(effects) > 0 {
		o.Wake()
	}
	return err
}

// buildNotificationEffects returns the effects in the same order on every server, so that their inserts cannot deadlock.
func (o *Outbox) buildNotificationEffects(groups []eventGroup) (effects []model.Effect, eventIDs []int64, err error) {
	for _, group := range groups {
		eventIDs = append(eventIDs, group.IDs...)
		notification := group.Notification
		if notification == nil {
			continue
		}
		if o.publicURL != "" {
			notification.URL = strings.TrimSuffix(o.publicURL, "/") + "/proposals/" + notification.ProposalID
		}
		for name, channel := range o.channels {
			if len(channel.Events) > 0 && !slices.Contains(channel.Events, notification.Event) {
				continue
			}
			payload, err := channel.formatPayload(*notification)
			if err != nil {
				return nil, nil, err
			}
			effects = append(effects, model.Effect{Destination: channelPrefix + name, IdempotencyKey: notification.ID, Payload: payload})
		}
	}
	slices.SortFunc(effects, func(a, b model.Effect) int {
		return strings.Compare(a.IdempotencyKey+" "+a.Destination, b.IdempotencyKey+" "+b.Destination)
	})
	return effects, eventIDs, nil
}
