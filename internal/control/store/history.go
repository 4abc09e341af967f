package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// AuditFilter selects audit events. An empty string or a zero BeforeID selects all.
type AuditFilter struct {
	ProposalID string
	Actor      string
	BeforeID   int64
	Limit      int
}

// ListAuditEvents returns up to filter.Limit events, newest first.
func (s *Store) ListAuditEvents(ctx context.Context, filter AuditFilter) (model.AuditPage, error) {
	// The statement is planned for each call, because the filter decides the index.
	rows, _ := s.pool.Query(ctx, `
		SELECT id, occurred_at, action, actor, coalesce(proposal_id, ''), details FROM pgland.audit_events
		WHERE ($1 = '' OR proposal_id = $1) AND ($2 = '' OR actor = $2) AND ($3::bigint = 0 OR id < $3)
		ORDER BY id DESC LIMIT $4`, pgx.QueryExecModeCacheDescribe, filter.ProposalID, filter.Actor, filter.BeforeID, filter.Limit+1)
	events, err := pgx.CollectRows(rows, pgx.RowToStructByPos[model.AuditEvent])
	if err != nil {
		return model.AuditPage{}, fmt.Errorf("list audit events: %w", err)
	}
	if len(events) > filter.Limit {
		return model.AuditPage{Events: events[:filter.Limit], NextBeforeID: events[filter.Limit-1].ID}, nil
	}
	return model.AuditPage{Events: events}, nil
}

// ListFences returns the fences of the limit newest proposals that landed.
func (s *Store) ListFences(ctx context.Context, limit int) (model.FenceList, error) {
	rows, _ := s.pool.Query(ctx, `
		SELECT id, title, strategy, decided_at, fence_milliseconds
		FROM (SELECT id, title, strategy FROM pgland.proposals WHERE state = 'landed' ORDER BY sequence_number DESC LIMIT $1) p
		JOIN pgland.verdicts v ON v.proposal_id = p.id WHERE confirmed AND fence_milliseconds IS NOT NULL ORDER BY decided_at`, limit)
	fences, err := pgx.CollectRows(rows, pgx.RowToStructByPos[model.Fence])
	if err != nil {
		return model.FenceList{}, fmt.Errorf("list fences: %w", err)
	}
	return model.FenceList{Fences: fences}, nil
}
