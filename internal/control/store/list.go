package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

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
	// IsByVerdict lists only finished proposals, in the order of their verdicts.
	IsByVerdict bool
	Cursor      string
	Limit       int
}

// searchCondition matches the table name in $6 as it is, and in each schema with or without its quotes.
// $9 is $4 in lower case, because a database with the locale C converts only ASCII letters.
const searchCondition = `CASE $7::text WHEN '' THEN series_id IS NULL ELSE series_id = $7 END AND ($8 = '' OR change_key = $8)
	AND ($4 = '' OR id = $4 OR strpos(lower(title), lower($4)) > 0 OR strpos(lower(title), $9) > 0)
	AND ($5 = '' OR lower($5) IN (lower(submitter), lower(split_part(submitter, '@', 1))))
	AND ($6 = '' OR id = ANY (ARRAY(
	  SELECT proposal_id FROM pgland.rehearsals WHERE number = 1 AND jsonb_path_query_array(report, '$.result.tables[*].table')
	    ?| ($6::text || ARRAY(
	      SELECT DISTINCT pgland.format_table_name(nspname, table_name)
	      FROM pg_catalog.pg_namespace, unnest(ARRAY[$6, replace($6, '"', '')] || ARRAY(SELECT relname::text FROM pg_catalog.pg_class WHERE lower(relname) = lower($6))) spelling,
	        unnest(ARRAY[spelling, CASE WHEN starts_with(spelling, nspname || '.') THEN substr(spelling, length(nspname) + 2) ELSE spelling END]) table_name)))))`

// Each of these queries returns the $3 proposals with the highest position below $2.
const (
	// One index scan per state keeps the cost of an unfiltered list independent of the table's size.
	bySubmissionQuery = `
		SELECT p.*, sequence_number AS position
		FROM (SELECT DISTINCT unnest(coalesce(nullif($1::text[], '{}'), '{queued, rehearsing, rehearsed, sealing, landing, landed, refused}'))) s (state),
		  LATERAL (SELECT * FROM pgland.proposals WHERE state = s.state AND sequence_number < $2 AND ` + searchCondition + `
		           ORDER BY sequence_number DESC LIMIT $3) p
		ORDER BY sequence_number DESC LIMIT $3`
	byVerdictQuery = `
		SELECT p.*, (extract(epoch FROM decided_at) * 1e6)::bigint AS position FROM pgland.verdicts v JOIN pgland.proposals p ON id = proposal_id
		WHERE confirmed AND decided_at < 'epoch'::timestamptz + least($2::bigint, 1e17) * interval '1 microsecond'
		  AND (coalesce($1::text[], '{}') = '{}' OR v.state = ANY ($1)) AND ` + searchCondition + `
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
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return model.ProposalPage{}, err
	}
	source := bySubmissionQuery
	if filter.IsByVerdict {
		source = byVerdictQuery
	}
	rows, _ := s.pool.Query(ctx, `SELECT `+summaryColumns+`, p.position FROM (`+source+`) p`+summaryJoins+`ORDER BY p.position DESC`,
		pgx.QueryExecModeCacheDescribe, filter.States, before, filter.Limit+1, filter.Title, filter.Submitter, filter.Table, filter.SeriesID, filter.ChangeKey,
		strings.ToLower(filter.Title))
	found, err := pgx.CollectRows(rows, func(source pgx.CollectableRow) (row proposalRow, err error) {
		err = row.scanProposal(cipher, source, &row.position)
		return row, err
	})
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
