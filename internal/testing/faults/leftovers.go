package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const cleanupTimeout = time.Minute

// leftoversSQL describes what must not exist once all proposals have ended. The
// generator's markers make each of its files unique, so a second proposal with
// the same file is a retried submission.
const leftoversSQL = `
	SELECT 'one submission became the proposals ' || string_agg(id, ', ') FROM pgland.proposals
	GROUP BY source_hash HAVING bool_or(id IN (SELECT proposal_id FROM pgland.rehearsals WHERE report -> 'result' ->> 'tables' LIKE '%proposal_markers%'))
	  AND count(*) > 1
	UNION ALL
	SELECT format('the %s proposal %s has the audit events %s', state, id, actions) FROM pgland.proposals proposal,
	LATERAL (SELECT array_agg(action ORDER BY id) AS actions FROM pgland.audit_events
	         WHERE proposal_id = proposal.id AND action IN ('submitted', 'landed', 'refused')) events
	-- A probe stays rehearsed if the run ends before it requests its landing.
	-- Nobody submits a part.
	WHERE actions IS DISTINCT FROM array_remove(CASE WHEN series_id IS NULL THEN ARRAY['submitted', state] ELSE ARRAY[state] END, 'rehearsed')
	UNION ALL
	SELECT 'the shadow job ' || id || ' remains' FROM pgland_shadow.jobs
	UNION ALL
	SELECT 'the relation ' || relname || ' remains' FROM pg_class
	WHERE relnamespace = 'pgland_shadow'::regnamespace AND relname ~ '\d'
	UNION ALL
	SELECT 'the guard ' || stxname || ' remains' FROM pg_statistic_ext WHERE stxnamespace = 'pgland_shadow'::regnamespace
	UNION ALL
	SELECT 'the marker of ' || attrelid::regclass || ' is still active' FROM pg_attribute WHERE attlen = 3
	UNION ALL
	SELECT 'the schema ' || nspname || ' remains' FROM pg_namespace WHERE starts_with(nspname, 'pgland_shadow_')
	UNION ALL
	SELECT 'the unused replication slot ' || slot_name || ' remains' FROM pg_replication_slots WHERE starts_with(slot_name, 'pgland') AND NOT active`

// listLeftovers waits until pgland has cleaned up and reports no problem, or
// returns what remains after cleanupTimeout.
func (t *Traffic) listLeftovers(ctx context.Context) (leftovers []string) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	_ = waitUntil(ctx, func() bool {
		found, err := t.queryLeftovers(ctx)
		if err == nil {
			leftovers = found
		} else if ctx.Err() == nil || leftovers == nil {
			leftovers = []string{fmt.Sprintf("look for leftovers: %v", err)}
		}
		return len(leftovers) == 0
	})
	return leftovers
}

func (t *Traffic) queryLeftovers(ctx context.Context) ([]string, error) {
	status, err := t.api.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	connection, err := workload.Connect(ctx, t.options.Checker.AdminURL)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	rows, _ := connection.Query(ctx, leftoversSQL)
	// An email in doubt is a promised outcome of a fault.
	problems := slices.DeleteFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, string(model.DeliveryInDoubt)) })
	return pgx.AppendRows(problems, rows, pgx.RowTo[string])
}
