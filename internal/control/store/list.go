package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// ErrInvalidCursor means that a cursor did not come from ListProposals.
var ErrInvalidCursor = errors.New("the cursor is not valid")

// ProposalFilter selects a page of proposals. An empty field selects all.
type ProposalFilter struct {
	States []model.State
	// Title is a part of the title, or an ID. Submitter is a whole name, or its part before @. Letter case is ignored.
	Title     string
	Submitter string
	// Table is a table that the first rehearsal wrote, with or without its schema.
	Table string
	// SeriesID selects the parts of one series. Without it, no part is listed.
	SeriesID string
	// ChangeKey selects the revisions of one change.
	ChangeKey string
	// NeedsApproval selects the proposals that need a person's approval.
	NeedsApproval bool
	// IsByVerdict lists only finished proposals, in the order of their verdicts.
	IsByVerdict bool
	Cursor      string
	Limit       int
}

// listCondition selects the parts of series $4, or else the proposals that are no parts, and the revisions of change $5.
// If $6 is true, p must need an approval.
const listCondition = `CASE $4::text WHEN '' THEN series_id IS NULL ELSE series_id = $4 END AND ($5 = '' OR change_key = $5)
	AND (NOT $6 OR ` + needsApprovalCondition + `)`

const allStates = `'{queued, rehearsing, rehearsed, sealing, landing, landed, refused}'::text[]`

// Each of these queries returns the $3 proposals with the highest position below $2.
const (
	// One index scan per state keeps the cost of an unfiltered list independent of the table's size.
	bySubmissionQuery = `
		SELECT p.*, sequence_number AS position
		FROM (SELECT DISTINCT unnest(coalesce(nullif($1::text[], '{}'), ` + allStates + `))) s (state),
		  LATERAL (SELECT * FROM pgland.proposals p WHERE state = s.state AND sequence_number < $2 AND ` + listCondition + `
		           ORDER BY sequence_number DESC LIMIT $3) p
		ORDER BY sequence_number DESC LIMIT $3`
	byVerdictQuery = `
		SELECT p.*, (extract(epoch FROM decided_at) * 1e6)::bigint AS position FROM pgland.verdicts v JOIN pgland.proposals p ON id = proposal_id
		WHERE confirmed AND decided_at < 'epoch'::timestamptz + least($2::bigint, 1e17) * interval '1 microsecond'
		  AND (coalesce($1::text[], '{}') = '{}' OR v.state = ANY ($1)) AND ` + listCondition + `
		ORDER BY decided_at DESC LIMIT $3`
)

// ListProposals returns up to filter.Limit proposals, newest first, without their details.
func (s *Store) ListProposals(ctx context.Context, filter ProposalFilter) (model.ProposalPage, error) {
	before := int64(math.MaxInt64)
	if filter.Cursor != "" {
		var err error
		if before, err = strconv.ParseInt(filter.Cursor, 10, 64); err != nil || before < 0 {
			return model.ProposalPage{}, ErrInvalidCursor
		}
	}
	if filter.NeedsApproval {
		// A started series can lack the approvers of a new requirement.
		filter.States = slices.DeleteFunc([]model.State{model.StateRehearsed, model.StateSealing, model.StateLanding}, func(state model.State) bool {
			return len(filter.States) > 0 && !slices.Contains(filter.States, state)
		})
		if filter.IsByVerdict || len(filter.States) == 0 {
			return model.ProposalPage{Proposals: []model.Proposal{}}, nil
		}
	}
	find := s.listProposalRows
	if filter.Title != "" || filter.Submitter != "" || filter.Table != "" {
		find = s.searchProposalRows
	}
	found, err := find(ctx, filter, before)
	if err != nil {
		return model.ProposalPage{}, fmt.Errorf("list proposals: %w", err)
	}
	page := model.ProposalPage{Proposals: []model.Proposal{}}
	if len(found) > filter.Limit {
		found = found[:filter.Limit]
		page.NextCursor = strconv.FormatInt(found[filter.Limit-1].position, 10)
	}
	for _, row := range found {
		if len(filter.States) == 0 || slices.Contains(filter.States, row.State) {
			page.Proposals = append(page.Proposals, row.Proposal)
		}
	}
	return page, nil
}

// listProposalRows returns the filter.Limit+1 proposals with the highest position below before. It ignores the fields of a search.
func (s *Store) listProposalRows(ctx context.Context, filter ProposalFilter, before int64) ([]proposalRow, error) {
	if filter.IsByVerdict {
		return s.queryProposalRows(ctx, byVerdictQuery, filter, before)
	}
	return s.queryProposalRows(ctx, bySubmissionQuery, filter, before)
}

// queryProposalRows returns the summaries of the proposals of source. Its parameters from $7 on are arguments.
func (s *Store) queryProposalRows(ctx context.Context, source string, filter ProposalFilter, before int64, arguments ...any) ([]proposalRow, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	arguments = append([]any{pgx.QueryExecModeCacheDescribe, filter.States, before, filter.Limit + 1, filter.SeriesID, filter.ChangeKey, filter.NeedsApproval}, arguments...)
	rows, _ := s.pool.Query(ctx, `SELECT `+summaryColumns+`, p.position FROM (`+source+`) p`+summaryJoins+`ORDER BY p.position DESC`, arguments...)
	return pgx.CollectRows(rows, func(source pgx.CollectableRow) (row proposalRow, err error) {
		err = row.scanProposal(cipher, source, &row.position)
		return row, err
	})
}
