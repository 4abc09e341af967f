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
	// Title is a part of the title, and Submitter a whole name. Letter case is ignored.
	Title     string
	Submitter string
	// Table is a table that the first rehearsal wrote, with or without its schema.
	Table  string
	Cursor string
	Limit  int
}

// tableCondition matches the name in $6 as it is, and as a table of each schema.
const tableCondition = `id = ANY (ARRAY(
	SELECT proposal_id FROM pgland.rehearsals WHERE number = 1 AND jsonb_path_query_array(report, '$.result.tables[*].table')
	  ?| ($6::text || ARRAY(SELECT format('%I.%I', nspname, $6) FROM pg_catalog.pg_namespace))))`

// ListProposals returns up to filter.Limit proposals, newest first, without their details.
func (s *Store) ListProposals(ctx context.Context, filter ProposalFilter) (model.ProposalPage, error) {
	before := int64(math.MaxInt64)
	if filter.Cursor != "" {
		var err error
		if before, err = strconv.ParseInt(filter.Cursor, 10, 64); err != nil {
			return model.ProposalPage{}, ErrInvalidCursor
		}
	}
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return model.ProposalPage{}, err
	}
	// One index scan per state keeps the cost of an unfiltered list independent of the table's size.
	rows, _ := s.pool.Query(ctx, `
		SELECT `+summaryColumns+`
		FROM (SELECT p.* FROM (SELECT DISTINCT unnest(coalesce(nullif($1::text[], '{}'),
		                         '{queued, rehearsing, rehearsed, sealing, landing, landed, refused}'))) s (state),
		        LATERAL (SELECT * FROM pgland.proposals WHERE state = s.state AND sequence_number < $2
		                   AND ($4 = '' OR strpos(lower(title), lower($4)) > 0) AND ($5 = '' OR lower(submitter) = lower($5))
		                   AND ($6 = '' OR `+tableCondition+`)
		                 ORDER BY sequence_number DESC LIMIT $3) p
		      ORDER BY sequence_number DESC LIMIT $3) p`+summaryJoins+`ORDER BY p.sequence_number DESC`,
		pgx.QueryExecModeCacheDescribe, filter.States, before, filter.Limit+1, filter.Title, filter.Submitter, filter.Table)
	found, err := pgx.CollectRows(rows, func(source pgx.CollectableRow) (row proposalRow, err error) {
		err = row.scanProposal(cipher, source)
		return row, err
	})
	if err != nil {
		return model.ProposalPage{}, fmt.Errorf("list proposals: %w", err)
	}
	page := model.ProposalPage{Proposals: []model.Proposal{}}
	if len(found) > filter.Limit {
		found = found[:filter.Limit]
		page.NextCursor = strconv.FormatInt(found[filter.Limit-1].sequenceNumber, 10)
	}
	for _, row := range found {
		if len(filter.States) == 0 || slices.Contains(filter.States, row.State) {
			page.Proposals = append(page.Proposals, row.Proposal)
		}
	}
	return page, nil
}
