package outbox

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestListDeliveries(t *testing.T) {
	t.Parallel()
	destination, _ := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{"n": 1}`, 3)
	f.landProposal(t, "b", "removed", `null`, 2)
	outbox := f.startOutbox(t)
	waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 3})
	waitForCounts(t, outbox, "", model.DeliveryCounts{Pending: 2})

	for filter, expected := range map[Filter][]string{
		{Limit: 2}:                       {"a-1", "a-2", "a-3", "b-1", "b-2"},
		{ProposalID: "b", Limit: 1}:      {"b-1", "b-2"},
		{State: model.DeliveryDelivered}: {"a-1", "a-2", "a-3"},
		{State: model.DeliveryPending}:   {"b-1", "b-2"},
		{State: model.DeliveryInDoubt}:   nil,
	} {
		var keys []string
		for pageFilter, hasMore := filter, true; hasMore; hasMore = pageFilter.AfterID != 0 {
			page, err := outbox.ListDeliveries(t.Context(), pageFilter)
			require.NoError(t, err)
			for _, delivery := range page.Deliveries {
				keys = append(keys, delivery.IdempotencyKey)
			}
			pageFilter.AfterID = page.NextAfterID
		}
		assert.Equal(t, expected, keys, "%+v", filter)
	}

	delivered, err := outbox.GetDelivery(t.Context(), 1)
	require.NoError(t, err)
	assert.JSONEq(t, `{"n": 1}`, string(delivered.Payload))
	assert.Equal(t, 1, delivered.AttemptCount)
	assert.True(t, delivered.DeliveredAt.After(delivered.CreatedAt))
	assert.Zero(t, delivered.NextAttemptAt)
	pending, err := outbox.GetDelivery(t.Context(), 4)
	require.NoError(t, err)
	assert.Equal(t, "null", string(pending.Payload))
	assert.Equal(t, pending.CreatedAt, pending.NextAttemptAt)

	_, err = outbox.ResolveDelivery(t.Context(), pending.ID, 0, model.ResolutionDelivered, "operator")
	assert.ErrorIs(t, err, ErrNotResolvable)
	_, err = outbox.ResolveDelivery(t.Context(), 99, 0, model.ResolutionResend, "operator")
	assert.ErrorIs(t, err, ErrDeliveryNotFound)
	_, err = outbox.ResolveDelivery(t.Context(), pending.ID, 0, "drop", "operator")
	assert.ErrorIs(t, err, ErrInvalidArgument)
	for _, filter := range []Filter{{State: "submitting"}, {Limit: -1}, {Limit: MaxPageSize + 1}} {
		_, err = outbox.ListDeliveries(t.Context(), filter)
		assert.ErrorIs(t, err, ErrInvalidArgument)
	}
}
