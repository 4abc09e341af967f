package store

// A search by title, submitter or table reads pgland.search_blocks, which has one row for 64 consecutive
// proposals. It then reads the proposals of the blocks that can match, newest first, until its page is full.
//
//  1. A block is summarized once, when all its proposals have a confirmed verdict and no other can join it.
//  2. A block without a summary can match any search.
//
// An index would instead be updated by each change of a proposal's state, also inside a fence.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	searchBlockSize = "64"
	// summaryBatchSize keeps the snapshot of one statement to about 100 ms.
	summaryBatchSize = 50
	// A search reads this many blocks first, and twice as many in each further query.
	firstSearchBlockCount = 4

	writtenTablesSQL = `jsonb_path_query_array(report, '$.result.tables[*].table')`
	submittersSQL    = `ARRAY[lower(submitter), lower(split_part(submitter, '@', 1))]`
	// blockProposalsSQL follows a FROM item with the column block_number. Its index needs each state.
	blockProposalsSQL = `LATERAL (
		SELECT * FROM pgland.proposals
		WHERE state = ANY (` + allStates + `)
		  AND sequence_number >= block_number * ` + searchBlockSize + ` AND sequence_number < (block_number + 1) * ` + searchBlockSize + ` OFFSET 0) p`
	// allBlocksSQL has each block_number up to that of the newest proposal.
	allBlocksSQL = `generate_series(0, (
		SELECT max((SELECT max(sequence_number) FROM pgland.proposals WHERE state = s))
		FROM unnest(` + allStates + `) s) / ` + searchBlockSize + `) block_number`

	// tableNamesQuery returns the name $1 as it is, and in each schema with or without its quotes.
	tableNamesQuery = `SELECT $1::text || ARRAY(
		SELECT DISTINCT pgland.format_table_name(nspname, table_name)
		FROM pg_catalog.pg_namespace, unnest(ARRAY[$1, replace($1, '"', '')] || ARRAY(SELECT relname::text FROM pg_catalog.pg_class WHERE lower(relname) = lower($1))) spelling,
		  unnest(ARRAY[spelling, CASE WHEN starts_with(spelling, nspname || '.') THEN substr(spelling, length(nspname) + 2) ELSE spelling END]) table_name)`

	// matchingBlocksQuery returns the blocks that can have a match below the position $1, each with a bound on its positions.
	matchingBlocksQuery = `
		SELECT block_number, bounds.last FROM ` + allBlocksSQL + ` LEFT JOIN (
		  SELECT block_number, (extract(epoch FROM first_decided_at) * 1e6)::bigint AS first, (extract(epoch FROM last_decided_at) * 1e6)::bigint AS last,
		    ($4 = '' OR lower($4) = ANY (submitters)) AND ($5::text[] IS NULL OR table_names && $5)
		      AND ($3 = '' OR strpos(titles, lower($3)) > 0 OR $6 <> lower($3) AND strpos(titles, $6) > 0
		           OR block_number = (SELECT sequence_number / ` + searchBlockSize + ` FROM pgland.proposals WHERE id = $3)) IS TRUE AS is_match
		  FROM pgland.search_blocks OFFSET 0) summary USING (block_number), LATERAL (
		  SELECT CASE WHEN $2 THEN coalesce(first, 0) ELSE block_number * ` + searchBlockSize + ` END AS first,
		    CASE WHEN $2 THEN coalesce(last, 0x7fffffffffffffff) ELSE (block_number + 1) * ` + searchBlockSize + ` END AS last) bounds
		WHERE is_match IS NOT FALSE AND bounds.first < $1 ORDER BY 2 DESC`

	// blockSearchQuery is like bySubmissionQuery, or like byVerdictQuery if $8 is true, for the blocks $7.
	// $12 is $9 in lower case, because a database with the locale C converts only ASCII letters.
	blockSearchQuery = `
		SELECT * FROM (
		  SELECT p.*, CASE WHEN $8 THEN (SELECT (extract(epoch FROM decided_at) * 1e6)::bigint FROM pgland.verdicts WHERE proposal_id = id AND confirmed)
		                   ELSE sequence_number END AS position
		  FROM unnest($7::bigint[]) block_number, ` + blockProposalsSQL + `
		  WHERE (coalesce($1::text[], '{}') = '{}' OR state = ANY ($1)) AND ` + listCondition + `
		    AND ($9 = '' OR id = $9 OR strpos(lower(title), lower($9)) > 0 OR strpos(lower(title), $12) > 0)
		    AND ($10 = '' OR lower($10) = ANY (` + submittersSQL + `))
		    AND ($11::text[] IS NULL OR (SELECT ` + writtenTablesSQL + ` ?| $11 FROM pgland.rehearsals WHERE proposal_id = id AND number = 1))
		  OFFSET 0) matches
		WHERE position < $2 ORDER BY position DESC LIMIT $3`

	// A submission's transaction cannot outlast the hour since a proposal of a later block.
	summarizeBlocksSQL = `
		INSERT INTO pgland.search_blocks
		SELECT block_number, titles, submitters, table_names, first_decided_at, last_decided_at
		FROM (SELECT block_number FROM ` + allBlocksSQL + ` EXCEPT SELECT block_number FROM pgland.search_blocks) missing, LATERAL (
		  WITH members AS (
		    SELECT p.*, decided_at, v.confirmed FROM (SELECT block_number) block, ` + blockProposalsSQL + `
		      LEFT JOIN LATERAL (SELECT * FROM pgland.verdicts WHERE proposal_id = id OFFSET 0) v ON true)
		  SELECT coalesce(string_agg(DISTINCT lower(title), E'\n'), '') AS titles, min(decided_at) AS first_decided_at, max(decided_at) AS last_decided_at,
		    ARRAY(SELECT DISTINCT unnest(` + submittersSQL + `) FROM members) AS submitters,
		    ARRAY(SELECT DISTINCT jsonb_array_elements_text((SELECT ` + writtenTablesSQL + ` FROM pgland.rehearsals WHERE proposal_id = id AND number = 1)) FROM members) AS table_names
		  FROM members HAVING count(*) = count(*) FILTER (WHERE confirmed)) summary
		WHERE (block_number + 1) * ` + searchBlockSize + ` <= (
		  SELECT sequence_number FROM pgland.proposals WHERE state = 'landed' AND submitted_at < now() - interval '1 hour' ORDER BY sequence_number DESC LIMIT 1)
		LIMIT $1
		ON CONFLICT DO NOTHING`
)

// searchBlock is a row of matchingBlocksQuery.
type searchBlock struct {
	Number      int64
	MaxPosition int64
}

// searchProposalRows is listProposalRows for a filter with a title, a submitter or a table.
func (s *Store) searchProposalRows(ctx context.Context, filter ProposalFilter, before int64) (found []proposalRow, err error) {
	var tableNames []string
	if filter.Table != "" {
		err = s.pool.QueryRow(ctx, tableNamesQuery, filter.Table).Scan(&tableNames)
		if err != nil {
			return nil, err
		}
	}
	terms := []any{filter.IsByVerdict, filter.Title, filter.Submitter, tableNames, strings.ToLower(filter.Title)}
	rows, _ := s.pool.Query(ctx, matchingBlocksQuery, append([]any{pgx.QueryExecModeCacheDescribe, before}, terms...)...)
	blocks, err := pgx.CollectRows(rows, pgx.RowToStructByPos[searchBlock])
	if err != nil {
		return nil, err
	}
	for blockCount := firstSearchBlockCount; len(blocks) > 0; blockCount *= 2 {
		if len(found) > filter.Limit && found[filter.Limit].position > blocks[0].MaxPosition {
			break
		}
		var numbers []int64
		for _, block := range blocks[:min(blockCount, len(blocks))] {
			numbers = append(numbers, block.Number)
		}
		blocks = blocks[len(numbers):]
		matches, err := s.queryProposalRows(ctx, blockSearchQuery, filter, before, append([]any{numbers}, terms...)...)
		if err != nil {
			return nil, err
		}
		found = append(found, matches...)
		slices.SortFunc(found, func(left, right proposalRow) int { return cmp.Compare(right.position, left.position) })
	}
	return found, nil
}

// SummarizeSearchBlocks adds the missing rows of pgland.search_blocks.
func (s *Store) SummarizeSearchBlocks(ctx context.Context) error {
	for hasMoreBlocks := true; hasMoreBlocks; {
		batch := newWrite()
		batch.Queue(`SET LOCAL jit = off`)
		batch.Queue(summarizeBlocksSQL, summaryBatchSize).Exec(func(tag pgconn.CommandTag) error {
			hasMoreBlocks = tag.RowsAffected() == summaryBatchSize
			return nil
		})
		err := s.sendWrite(ctx, s.pool, batch)
		if err != nil {
			return fmt.Errorf("summarize finished proposals: %w", err)
		}
	}
	return nil
}
