package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

// checkScope returns an error unless the principal's token has scope.
func (c *call) checkScope(scope auth.Scope) error {
	switch {
	case c.principal.HasScope(scope):
		return nil
	case scope == auth.ScopeApprove && c.principal.Kind == auth.KindAgent:
		return newProblem(model.ErrorForbidden, "an agent cannot approve or reject a proposal").setHint(approvalHint)
	}
	return newProblem(model.ErrorForbidden, "the operation needs the scope %q, and the token has %q", scope, c.principal.Scopes)
}

// checkAccess returns an error unless the principal may act on the proposal.
func (c *call) checkAccess(ctx context.Context, proposalID string) error {
	roles, err := c.getProposalRoles(ctx, []string{proposalID})
	switch role, exists := roles[proposalID]; {
	case err != nil:
		return err
	case !exists:
		return store.ErrNotFound
	case !c.principal.CanAccess(role):
		return newProblem(model.ErrorForbidden, "proposal %s runs as role %q, and your role %q is not a member of it", proposalID, role, c.principal.Role)
	}
	return nil
}

// getProposalRoles maps the IDs of the proposals that exist to their roles.
func (c *call) getProposalRoles(ctx context.Context, proposalIDs []string) (roles map[string]string, err error) {
	isInvalidText := func(id string) bool { return !utf8.ValidString(id) || strings.ContainsRune(id, 0) }
	err = c.Pool.QueryRow(ctx, `SELECT jsonb_object_agg(id, role_name) FROM pgland.proposals WHERE id = ANY ($1)`,
		slices.DeleteFunc(proposalIDs, isInvalidText)).Scan(&roles)
	if err != nil {
		return nil, fmt.Errorf("read the roles of proposals: %w", err)
	}
	return roles, nil
}

// filterProposal converts the result of a store method to that of a handler.
func (c *call) filterProposal(ctx context.Context, stored model.Proposal, err error) (*model.Proposal, error) {
	if err != nil {
		return nil, err
	}
	filtered := c.principal.FilterProposal(&stored)
	err = auth.RemoveTextsAfterLostAccess(ctx, c.Pool, filtered)
	if err != nil {
		return nil, err
	}
	if err := c.principal.RemoveUnreadableSamples(ctx, c.Pool, filtered); err != nil {
		return nil, err
	}
	explainUndoRefusal(filtered)
	return filtered, nil
}

// filterDeliveries returns what the principal may see of deliveries.
func (c *call) filterDeliveries(ctx context.Context, deliveries ...model.Delivery) ([]model.Delivery, error) {
	proposalIDs := make([]string, len(deliveries))
	for index, delivery := range deliveries {
		proposalIDs[index] = delivery.ProposalID
	}
	roles, err := c.getProposalRoles(ctx, proposalIDs)
	if err != nil {
		return nil, err
	}
	filtered := make([]model.Delivery, len(deliveries))
	hasLostAccess := map[string]bool{}
	for index, delivery := range deliveries {
		filtered[index] = delivery
		if delivery.IsNotification() {
			continue
		}
		role := roles[delivery.ProposalID]
		filtered[index] = c.principal.FilterDelivery(delivery, role)
		if _, isKnown := hasLostAccess[delivery.ProposalID]; !isKnown && c.principal.CanAccess(role) {
			hasLostAccess[delivery.ProposalID], err = auth.HasLostUsedAccess(ctx, c.Pool, delivery.ProposalID)
			if err != nil {
				return nil, err
			}
		}
		if hasLostAccess[delivery.ProposalID] {
			filtered[index] = auth.RedactDelivery(delivery)
		}
	}
	return filtered, nil
}
