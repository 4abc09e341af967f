package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/model"
)

type listDeliveriesInput struct {
	ProposalID string              `query:"proposal_id" pattern:"^[a-z0-9]*$" patternDescription:"a proposal ID"`
	State      model.DeliveryState `query:"state" enum:"pending,delivered,in_doubt,failed"`
	Limit      int                 `query:"limit" minimum:"1" maximum:"200" default:"50"`
	AfterID    int64               `query:"after_id" doc:"The next_after_id of the previous page."`
}

type deliveryInput struct {
	ID int64 `path:"id"`
}

type resolveDeliveryInput struct {
	ID           int64            `path:"id"`
	Resolution   model.Resolution `query:"resolution" required:"true" enum:"delivered,resend"`
	AttemptCount int              `query:"attempt_count" required:"true" doc:"The delivery's attempt_count as the operator saw it. It keeps a repeated request from sending a further copy."`
}

func (a *API) addDeliveryOperations() {
	addOperation(a, huma.Operation{
		OperationID: "list-deliveries", Method: http.MethodGet, Path: "/v1/deliveries", Summary: "List the effects of landed proposals, oldest first",
	}, listDeliveries)
	addOperation(a, huma.Operation{
		OperationID: "get-delivery", Method: http.MethodGet, Path: "/v1/deliveries/{id}", Summary: "Get one delivery",
	}, getDelivery)
	addOperation(a, huma.Operation{
		OperationID: "resolve-delivery", Method: http.MethodPost, Path: "/v1/deliveries/{id}/resolve", Summary: "Resolve an in-doubt or failed delivery",
		Metadata: requireScope(auth.ScopeResolve),
	}, resolveDelivery)
}

func listDeliveries(ctx context.Context, current *call, input *listDeliveriesInput) (*model.DeliveryPage, error) {
	page, err := current.Outbox.ListDeliveries(ctx, outbox.Filter{ProposalID: input.ProposalID, State: input.State, AfterID: input.AfterID, Limit: input.Limit})
	if err != nil {
		return nil, err
	}
	page.Deliveries, err = current.filterDeliveries(ctx, page.Deliveries...)
	return &page, err
}

func getDelivery(ctx context.Context, current *call, input *deliveryInput) (*model.Delivery, error) {
	delivery, err := current.Outbox.GetDelivery(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	filtered, err := current.filterDeliveries(ctx, delivery)
	if err != nil {
		return nil, err
	}
	return &filtered[0], nil
}

func resolveDelivery(ctx context.Context, current *call, input *resolveDeliveryInput) (*model.Delivery, error) {
	delivery, err := current.Outbox.GetDelivery(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if !delivery.IsNotification() {
		if err := current.checkAccess(ctx, delivery.ProposalID); err != nil {
			return nil, err
		}
	}
	switch {
	case delivery.ResolvedBy == current.principal.Name && isResolutionApplied(delivery, input):
		return &delivery, nil
	case input.Resolution == model.ResolutionResend && delivery.AttemptCount != input.AttemptCount:
		return nil, newProblem(model.ErrorInvalidState, "delivery %d has attempt_count %d, not %d: read it again", input.ID, delivery.AttemptCount, input.AttemptCount)
	}
	delivery, err = current.Outbox.ResolveDelivery(ctx, input.ID, input.AttemptCount, input.Resolution, current.principal.Name)
	return &delivery, err
}

// isResolutionApplied reports whether delivery is in a state that input leads to.
func isResolutionApplied(delivery model.Delivery, input *resolveDeliveryInput) bool {
	if input.Resolution == model.ResolutionDelivered {
		return delivery.State == model.DeliveryDelivered
	}
	return delivery.AttemptCount > input.AttemptCount || delivery.State == model.DeliveryPending
}
