package api_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

var measuresLists = flag.Bool("measure-lists", false, "time lists and searches of a million past proposals")

const millionProposalsSQL = `
	SET session_replication_role = replica;
	INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, source_hash, min_lsn, deadline, submitted_at, state, change_key, revision_number)
	SELECT lpad(n::text, 12, '0'), CASE n WHEN 7 THEN 'rare' ELSE 'user' || n % 200 END || '@example.com', n, 'app',
	  CASE n WHEN 7 THEN 'Repair the ledger' ELSE 'Credit account ' || n END, '', md5(n::text), '0/0', now(), now() - interval '1 day', 'landed', 'change-' || n, 1
	FROM generate_series(1, 1000000) n;
	INSERT INTO pgland.verdicts (proposal_id, state, confirmed, decided_at) SELECT id, 'landed', true, submitted_at + id::int * interval '1 ms' FROM pgland.proposals;
	INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence, confirmed)
	SELECT id, 1, format('{"result": {"tables": [{"table": "public.%s"}]}}', CASE id::int WHEN 7 THEN 'ledger' ELSE 'accounts' END)::jsonb, '{}', true FROM pgland.proposals;
	ANALYZE`

func TestMeasureListsOfAMillionProposals(t *testing.T) {
	if !*measuresLists {
		t.Skip("a measurement: run it with -v -measure-lists")
	}
	f := newFixture(t)
	_, err := f.Connect(t).Exec(t.Context(), millionProposalsSQL)
	require.NoError(t, err)
	startedAt := time.Now()
	require.NoError(t, f.store.SummarizeSearchBlocks(t.Context()))
	t.Logf("%v to summarize", time.Since(startedAt))
	for expectedCount, searches := range map[int][]client.ListOptions{
		50: {{}, {Title: "credit"}, {Submitter: "user3"}, {Table: "accounts"}, {Title: "account 7"}},
		1:  {{Title: "ledger"}, {Title: "000000000007"}, {Submitter: "rare@example.com"}, {Table: "ledger"}, {ChangeKey: "change-7"}},
		0:  {{States: []model.State{model.StateRehearsed}}, {Title: "zz"}},
	} {
		for _, options := range searches {
			var durations []time.Duration
			for range 3 {
				startedAt := time.Now()
				page, err := f.client.ListProposals(t.Context(), options)
				durations = append(durations, time.Since(startedAt).Round(time.Millisecond))
				require.NoError(t, err)
				require.Len(t, page.Proposals, expectedCount)
			}
			t.Logf("%v %+v", durations, options)
		}
	}
}
