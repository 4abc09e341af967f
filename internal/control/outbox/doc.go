// Package outbox delivers the effects of landed proposals to webhooks and SMTP
// servers.
//
// The landing transaction inserts effects into pgland.effects. Every server
// runs an [Outbox], with one dispatcher per destination, which claims effects
// under a short lease once their verdict is confirmed on a majority of nodes.
//
// A webhook is sent at least once, and the receiver removes duplicates by its
// Idempotency-Key header. An SMTP server cannot do that, so an email is sent at
// most once: if it is unknown whether the server accepted it, the delivery
// becomes in_doubt and waits for an operator's [Outbox.ResolveDelivery].
package outbox
