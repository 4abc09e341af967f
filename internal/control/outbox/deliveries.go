package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype/zeronull"

	"github.com/pgland/pgland/model"
)

// The size of a page of deliveries.
const (
	DefaultPageSize = 50
	MaxPageSize     = 200
)

var (
	// ErrDeliveryNotFound means that no landed proposal has such a delivery.
	ErrDeliveryNotFound = errors.New("delivery not found")
	// ErrNotResolvable means that the delivery's state does not allow the resolution.
	ErrNotResolvable = errors.New("the delivery cannot be resolved")
	// ErrInvalidArgument is an unknown state or resolution, or an invalid limit.
	ErrInvalidArgument = errors.New("invalid argument")
)

// The queries show only effects with a confirmed verdict. Any other would reveal
// a landing that a failover can still remove.
const selectDeliveriesQuery = `
SELECT sequence_number, proposal_id, destination, content,
       CASE state WHEN 'submitting' THEN 'pending' ELSE state END, attempt_count, last_error, created_at,
       CASE state WHEN 'pending' THEN greatest(next_attempt_at, created_at) END, delivered_at, resolved_by
FROM pgland.effects e WHERE ` + isConfirmedCondition

// stateConditions are written so that each can use the partial indexes.
var stateConditions = map[model.DeliveryState]string{
	"":                      `true`,
	model.DeliveryPending:   `(state = 'pending' OR state = 'submitting')`,
	model.DeliveryDelivered: `state = 'delivered'`,
	model.DeliveryInDoubt:   `state = 'in_doubt'`,
	model.DeliveryFailed:    `state = 'failed'`,
}

var resolveQueries = map[model.Resolution]string{
	model.ResolutionDelivered: `
		UPDATE pgland.effects e SET state = 'delivered', delivered_at = now(), claim_token = NULL, resolved_by = $2
		WHERE sequence_number = $1 AND state <> 'delivered' AND last_error <> '' AND attempt_count >= $3`,
	model.ResolutionResend: `
		UPDATE pgland.effects e SET state = 'pending', next_attempt_at = now(), claim_token = NULL, resolved_by = $2,
		  resolved_restart_id = (SELECT coalesce(max(id), 0) FROM pgland.unattended_restarts)
		WHERE sequence_number = $1 AND state IN ('in_doubt', 'failed') AND attempt_count = $3 AND NOT ` + hasOpenSubmissionCondition,
}

// Filter selects deliveries. A zero field selects all.
type Filter struct {
	ProposalID string
	State      model.DeliveryState
	// AfterID is the NextAfterID of the previous page.
	AfterID int64
	// Limit is at most MaxPageSize. Zero selects DefaultPageSize.
	Limit int
}

// ListDeliveries returns one page of the deliveries that match filter.
func (o *Outbox) ListDeliveries(ctx context.Context, filter Filter) (model.DeliveryPage, error) {
	stateCondition, isValid := stateConditions[filter.State]
	if !isValid {
		return model.DeliveryPage{}, fmt.Errorf("%w: state %q is not pending, delivered, in_doubt or failed", ErrInvalidArgument, filter.State)
	}
	limit := cmp.Or(filter.Limit, DefaultPageSize)
	if limit < 1 || limit > MaxPageSize {
		return model.DeliveryPage{}, fmt.Errorf("%w: limit %d is not between 1 and %d", ErrInvalidArgument, limit, MaxPageSize)
	}
	// An unnamed statement is planned for its values, which removes unused filters.
	deliveries, err := o.queryDeliveries(ctx, stateCondition+`
		AND ($1 = '' OR proposal_id = ANY ($1::text || ARRAY(SELECT id FROM pgland.proposals WHERE series_id = $1)))
		AND sequence_number > $2 ORDER BY sequence_number LIMIT $3`,
		pgx.QueryExecModeCacheDescribe, filter.ProposalID, filter.AfterID, limit+1)
	if err != nil {
		return model.DeliveryPage{}, fmt.Errorf("list deliveries: %w", err)
	}
	if len(deliveries) > limit {
		return model.DeliveryPage{Deliveries: deliveries[:limit], NextAfterID: deliveries[limit-1].ID}, nil
	}
	return model.DeliveryPage{Deliveries: deliveries}, nil
}

// GetDelivery returns one delivery, or [ErrDeliveryNotFound].
func (o *Outbox) GetDelivery(ctx context.Context, id int64) (model.Delivery, error) {
	deliveries, err := o.queryDeliveries(ctx, `sequence_number = $1`, id)
	if err == nil && len(deliveries) == 0 {
		err = ErrDeliveryNotFound
	}
	if err != nil {
		return model.Delivery{}, fmt.Errorf("get delivery %d: %w", id, err)
	}
	return deliveries[0], nil
}

func (o *Outbox) queryDeliveries(ctx context.Context, condition string, arguments ...any) ([]model.Delivery, error) {
	cipher, err := o.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := o.pool.Query(ctx, selectDeliveriesQuery+` AND `+condition, arguments...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (d model.Delivery, err error) {
		var content []byte
		err = row.Scan(&d.ID, &d.ProposalID, &d.Destination, &content, &d.State, &d.AttemptCount, &d.LastError,
			&d.CreatedAt, (*zeronull.Timestamptz)(&d.NextAttemptAt), (*zeronull.Timestamptz)(&d.DeliveredAt), &d.ResolvedBy)
		if err == nil {
			err = errors.Join(cipher.DecryptEffect(content, &d.Effect), cipher.DecryptText(&d.LastError))
		}
		return d, err
	})
}

// CountDeliveries counts the deliveries of one proposal. With an empty
// proposalID it counts the undelivered ones of all proposals.
func (o *Outbox) CountDeliveries(ctx context.Context, proposalID string) (model.DeliveryCounts, error) {
	var counts model.DeliveryCounts
	err := o.pool.QueryRow(ctx, `
		SELECT coalesce(sum(row_count) FILTER (WHERE state IN ('pending', 'submitting')), 0),
		       coalesce(sum(row_count) FILTER (WHERE state = 'delivered'), 0),
		       coalesce(sum(row_count) FILTER (WHERE state = 'in_doubt'), 0),
		       coalesce(sum(row_count) FILTER (WHERE state = 'failed'), 0)
		FROM (SELECT proposal_id, state, count(*) AS row_count FROM pgland.effects
		      WHERE CASE WHEN $1 = '' THEN state = 'pending' OR state IN ('submitting', 'in_doubt', 'failed') ELSE proposal_id = $1 END
		      GROUP BY 1, 2 OFFSET 0) e
		WHERE `+isConfirmedCondition, pgx.QueryExecModeCacheDescribe, proposalID,
	).Scan(&counts.Pending, &counts.Delivered, &counts.InDoubt, &counts.Failed)
	if err != nil {
		return model.DeliveryCounts{}, fmt.Errorf("count deliveries: %w", err)
	}
	return counts, nil
}

// ResolveDelivery applies the decision of principal to an in-doubt or failed
// delivery, and returns the delivery once the decision is durable. A pending
// delivery with a failed attempt can also be marked as delivered, which stops
// its retries. In any other state the error wraps [ErrNotResolvable].
//
// attemptCount is the AttemptCount that the principal saw. A resend applies to
// that attempt only, so a repeated request cannot send a further copy.
func (o *Outbox) ResolveDelivery(ctx context.Context, id int64, attemptCount int, resolution model.Resolution, principal string) (model.Delivery, error) {
	query, isValid := resolveQueries[resolution]
	if !isValid {
		return model.Delivery{}, fmt.Errorf("%w: resolution %q is not %q or %q",
			ErrInvalidArgument, resolution, model.ResolutionDelivered, model.ResolutionResend)
	}
	isChanged, err := executeConfirmed(ctx, o.pool, query, id, principal, attemptCount)
	if err != nil {
		return model.Delivery{}, fmt.Errorf("resolve delivery %d: %w", id, err)
	}
	delivery, err := o.GetDelivery(ctx, id)
	if err == nil && !isChanged {
		var senderID string
		if o.pool.QueryRow(ctx, `SELECT sender_id FROM pgland.effects WHERE sequence_number = $1 AND state = 'in_doubt' AND `+
			hasOpenSubmissionCondition, id).Scan(&senderID) == nil {
			return model.Delivery{}, fmt.Errorf("%w: the server process %[3]s began delivery %[2]d, and may yet send it: "+
				"let that process resume, or restart it with the same state_directory; if it is certain to have exited and that directory is lost, "+
				"run `UPDATE pgland.effects SET sender_id = NULL WHERE sender_id = '%[3]s'` as a superuser", ErrNotResolvable, id, senderID)
		}
		return model.Delivery{}, fmt.Errorf("%w: delivery %d is %s with attempt_count %d, not in_doubt or failed with attempt_count %d",
			ErrNotResolvable, id, delivery.State, delivery.AttemptCount, attemptCount)
	}
	if isChanged {
		o.logger.Info("delivery resolved", "delivery", id, "resolution", resolution, "principal", principal)
		o.Wake()
	}
	return delivery, err
}
