package recording_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// orderTemplates are like replayTemplates. They mix generated values that the client sees with ones that it does not.
var orderTemplates = []string{
	`INSERT INTO prices (name, cents) VALUES ('a###', #)`,
	`INSERT INTO prices (name) VALUES ('b###'), ('c###') RETURNING id`,
	`INSERT INTO prices (name) VALUES ('d###') RETURNING *`,
	`INSERT INTO prices (name, valid_to) VALUES ('e###', now()) RETURNING valid_to`,
	`INSERT INTO prices (name, cents) SELECT 'f###', cents + 1 FROM prices ORDER BY id DESC LIMIT 1`,
	`INSERT INTO prices (name) SELECT 'g###' || n FROM generate_series(2, #) n ORDER BY n DESC`,
	`INSERT INTO prices (name) VALUES ('h#') ON CONFLICT DO NOTHING RETURNING id`,
	`INSERT INTO prices (name) VALUES ('old'), ('i#') ON CONFLICT (name) DO UPDATE SET cents = #`,
	`INSERT INTO prices (name) VALUES ('old'), ('j###') ON CONFLICT (name) DO UPDATE SET cents = # RETURNING id, token, valid_from`,
	`INSERT INTO prices (name) VALUES ('k#') ON CONFLICT (name) DO UPDATE SET valid_from = excluded.valid_from RETURNING valid_from`,
	`INSERT INTO price_copies (name) VALUES ('#')`,
	`INSERT INTO visits (name) VALUES ('#'), ('#')`,
	`INSERT INTO visits (name) VALUES ('#') RETURNING *`,
	`SAVEPOINT s; INSERT INTO prices (name) VALUES ('rolled back') RETURNING id; ROLLBACK TO s`,
	`SELECT credit(#)`,
}

// indirectOrderTemplates generate values that a file cannot replace.
var indirectOrderTemplates = []string{
	`UPDATE profiles SET name = '#'`,
	`SELECT copy_price('#')`,
	`INSERT INTO prices (name) VALUES ('old'), ('i#') ON CONFLICT (name) DO UPDATE SET valid_to = now()`,
	`UPDATE prices SET valid_to = now() WHERE valid_to IS NULL`,
	`UPDATE prices SET valid_from = DEFAULT WHERE name = 'old'`,
	`INSERT INTO requests VALUES ('#')`,
	`DO $$ BEGIN INSERT INTO visits (name) VALUES ('#'); END $$`,
	`WITH added AS (INSERT INTO prices (name) VALUES ('l###')) SELECT 1`,
}

// listLandingLabels returns the labels in timesQuery of the columns that source leaves to the landing's clock.
func listLandingLabels(source string) (labels []string) {
	for statement, label := range map[string]string{
		"UPDATE profiles": "profile", "SET valid_to = now()": "price end", "SET valid_from = DEFAULT": "price start", "BEGIN INSERT INTO visits": "visit",
	} {
		if strings.Contains(source, statement) {
			labels = append(labels, label)
		}
	}
	return labels
}

func TestRandomSessionsKeepTheRelationsOfGeneratedValues(t *testing.T) {
	f := newOrderFixture(t)
	landedCount := 0
	completeCount := 0
	for seed := *replaySeed; seed < *replaySeed+*replayCaseCount; seed++ {
		f.runAfterReset(fmt.Sprint("seed ", seed), func(t *testing.T, b *testBranch) {
			random := rand.New(rand.NewPCG(seed, 0))
			templates := orderTemplates
			if random.IntN(3) == 0 {
				templates = slices.Concat(orderTemplates, indirectOrderTemplates)
			}
			connections := []*pgx.Conn{b.connect(), b.connect()}
			for range 2 + random.IntN(3) {
				runRandomTransaction(t, random, connections[random.IntN(5)/4], templates)
			}
			var options model.DraftOptions
			draft := b.getDraft(options)
			for _, problem := range draft.Problems {
				if strings.Contains(problem.Cause, "was rolled back") { // No write of these sessions depends on a result.
					options.Omit = append(options.Omit, problem.Statement)
					draft = b.getDraft(options)
				}
			}
			expected := readGeneratedState(t, b.URL)
			_, err := f.api.DropBranch(t.Context(), b.Name)
			require.NoError(t, err)
			t.Log(draft.Problems, draft.Source)
			if len(draft.Problems) > 0 {
				return
			}
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: draft.Source}, nil)
			require.NoError(t, err)
			t.Log(proposal.Verdict.Refusal)
			if proposal.State == model.StateLanded {
				landedCount++
				if options.Omit == nil {
					completeCount++
				}
				assertSameRelations(t, expected, readGeneratedState(t, f.AppURL), listLandingLabels(draft.Source)...)
			}
		})
	}
	t.Logf("%d of %d records landed, %d of them with no statement omitted", landedCount, *replayCaseCount, completeCount)
	assert.GreaterOrEqual(t, uint64(completeCount), *replayCaseCount/2)
}
