package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// historySQL takes the number of past proposals. Each has a rehearsal, an attempt, a
// verdict, an effect and an audit event. 50 more are open.
const historySQL = `
	SET session_replication_role = replica;
	INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, min_lsn, deadline, rehearsal_count, state, landed_lsn)
	SELECT lpad(reverse(n::text), 12, 'x'), 'author' || n %% 200, n, 'app', 'Title', repeat('x', 200), '0/0',
	       now() + CASE WHEN n > %[1]d THEN interval '1 day' ELSE interval '-1 day' END, 1,
	       CASE WHEN n > %[1]d THEN 'rehearsed' WHEN n %% 10 = 0 THEN 'refused' ELSE 'landed' END, '0/0'::pg_lsn + n
	FROM generate_series(1, %[1]d + 50) n;
	INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence, confirmed) SELECT id, 1, '{}', '{}', true FROM pgland.proposals;
	INSERT INTO pgland.attempts (proposal_id, attempt) SELECT id, '{}' FROM pgland.proposals;
	INSERT INTO pgland.audit_events (occurred_at, action, actor, proposal_id, details) SELECT now(), 'submitted', submitter, id, '{}' FROM pgland.proposals;
	INSERT INTO pgland.verdicts (proposal_id, state, refusal, fence_milliseconds, confirmed)
	SELECT id, state, CASE state WHEN 'refused' THEN '{"reason": "drift"}'::jsonb END, 1, true FROM pgland.proposals WHERE state <> 'rehearsed';
	INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal, state)
	SELECT 'webhook', id, '{}', id, 1, 'delivered' FROM pgland.proposals WHERE state = 'landed';
	INSERT INTO pgland.leader VALUES (true, 'server', now());
	ANALYZE;
	SELECT pg_stat_force_next_flush()`

// history is a database with pastCount ended proposals.
type history struct {
	*store.Store
	effects   *outbox.Outbox
	pastCount int
	pool      *primary.Pool
	admin     *pgx.Conn
}

func createHistory(b testing.TB, pastCount int) *history {
	node := pgtest.NewCluster(b, 0, postgres.Settings{"shared_buffers": "512MB", "max_wal_size": "4GB"}).Primary
	database := installtest.InstallInto(b, node.Database, "")
	admin := database.Connect(b)
	_, err := admin.Exec(b.Context(), fmt.Sprintf(historySQL, pastCount))
	require.NoError(b, err)
	_, err = admin.Exec(b.Context(), `SELECT pg_stat_reset()`)
	require.NoError(b, err)
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(b.Context(), database.ServiceURL, logger)
	require.NoError(b, err)
	b.Cleanup(pool.Close)
	effects, err := outbox.New(pool, outbox.DefaultConfig(), logger, nil)
	require.NoError(b, err)
	return &history{Store: store.New(pool, logger), effects: effects, pastCount: pastCount, pool: pool, admin: admin}
}

func (h *history) chooseID() string {
	digits := fmt.Append(nil, 1+rand.N(h.pastCount))
	slices.Reverse(digits)
	return "xxxxxxxxxxxx"[len(digits):] + string(digits)
}

func getError[T any](_ T, err error) error { return err }

var operations = []struct {
	name string
	run  func(context.Context, *history) error
}{
	{"list", func(ctx context.Context, h *history) error {
		return getError(h.ListProposals(ctx, store.ProposalFilter{Limit: 50}))
	}},
	{"list_refused", func(ctx context.Context, h *history) error {
		return getError(h.ListProposals(ctx, store.ProposalFilter{States: []model.State{model.StateRefused}, Limit: 50}))
	}},
	{"list_verdicts", func(ctx context.Context, h *history) error {
		return getError(h.ListProposals(ctx, store.ProposalFilter{IsByVerdict: true, Limit: 25}))
	}},
	{"list_open", func(ctx context.Context, h *history) error {
		return getError(h.ListProposals(ctx, store.ProposalFilter{States: []model.State{model.StateQueued, model.StateRehearsed}, Limit: 100}))
	}},
	{"show", func(ctx context.Context, h *history) error {
		id := h.chooseID()
		return errors.Join(getError(h.GetProposal(ctx, id)), getError(h.effects.CountDeliveries(ctx, id)))
	}},
	{"status", func(ctx context.Context, h *history) error {
		return errors.Join(getError(h.GetStatus(ctx)), getError(h.effects.CountDeliveries(ctx, "")))
	}},
	{"claim", func(ctx context.Context, h *history) error {
		return errors.Join(getError(h.ClaimRehearsals(ctx, "server", nil, 8, time.Hour)), getError(h.ClaimLandings(ctx, "server", nil, 8)))
	}},
	{"maintain", func(ctx context.Context, h *history) error {
		return errors.Join(getError(h.ExpireProposals(ctx)), getError(h.ConfirmAbandoned(ctx)), getError(h.ListOpenRehearsals(ctx)))
	}},
	{"expire_values", func(ctx context.Context, h *history) error { return h.ExpireValues(ctx, time.Hour) }},
	{"author_position", func(ctx context.Context, h *history) error {
		_, _, _, err := h.GetAuthorPosition(ctx, "author1")
		return err
	}},
	{"audit_and_fences", func(ctx context.Context, h *history) error {
		return errors.Join(getError(h.ListAuditEvents(ctx, store.AuditFilter{ProposalID: h.chooseID(), Limit: 50})), getError(h.ListFences(ctx, 50)))
	}},
	{"effects_in_doubt", func(ctx context.Context, h *history) error {
		return getError(h.effects.ListDeliveries(ctx, outbox.Filter{State: model.DeliveryInDoubt}))
	}},
	{"effects_pending", func(ctx context.Context, h *history) error {
		return getError(h.effects.ListDeliveries(ctx, outbox.Filter{State: model.DeliveryPending}))
	}},
	{"submit_and_cancel", func(ctx context.Context, h *history) error {
		submitted, err := h.Submit(ctx, store.Submission{Submitter: "author1", Role: "app", IdempotencyKey: fmt.Sprint(rand.Uint64()), MaxOpenProposals: 1000})
		return errors.Join(err, getError(h.Cancel(ctx, submitted.ID, "author1")))
	}},
}

func TestNoOperationReadsTheHistory(t *testing.T) {
	t.Parallel()
	const pastCount = 30_000
	h := createHistory(t, pastCount)
	for _, operation := range operations {
		for range 7 { // The sixth execution can switch to a generic plan.
			require.NoError(t, operation.run(t.Context(), h), operation.name)
		}
	}
	h.pool.Close() // A session reports its statistics when it ends.
	require.Eventually(t, func() bool {
		var hasSessions bool
		return h.admin.QueryRow(t.Context(), `SELECT count(*) > 0 FROM pg_stat_activity WHERE usename = 'pgland'`).Scan(&hasSessions) == nil && !hasSessions
	}, time.Minute, 10*time.Millisecond)
	var readCounts map[string]int
	require.NoError(t, h.admin.QueryRow(t.Context(), `
		SELECT json_object_agg(relname, seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_user_tables`).Scan(&readCounts))
	require.Positive(t, readCounts["proposals"])
	for table, readCount := range readCounts {
		require.Less(t, readCount, pastCount/2, table)
	}
}

// BenchmarkHistory alternates each operation between 1,000 and 1 million past
// proposals, and reports the median times and their ratio.
func BenchmarkHistory(b *testing.B) {
	histories := []*history{createHistory(b, 1000), createHistory(b, 1_000_000)}
	for _, test := range operations {
		b.Run(test.name, func(b *testing.B) {
			var milliseconds [2][]float64
			for b.Loop() {
				for index, h := range histories {
					startedAt := time.Now()
					require.NoError(b, test.run(b.Context(), h))
					milliseconds[index] = append(milliseconds[index], time.Since(startedAt).Seconds()*1000)
				}
			}
			small, large := slices.Sorted(slices.Values(milliseconds[0]))[b.N/2], slices.Sorted(slices.Values(milliseconds[1]))[b.N/2]
			b.ReportMetric(small, "thousand-ms")
			b.ReportMetric(large, "million-ms")
			b.ReportMetric(large/small, "ratio")
		})
	}
}
