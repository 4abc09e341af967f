package workload_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

func generateProposals(t *testing.T, layout workload.Layout, options workload.GeneratorOptions, count int) []workload.Proposal {
	generator, err := workload.NewGenerator(layout, options)
	require.NoError(t, err)
	var proposals []workload.Proposal
	for len(proposals) < count {
		proposals = append(proposals, generator.GenerateNext()...)
	}
	return proposals
}

func TestGeneratorIsSeeded(t *testing.T) {
	t.Parallel()
	layout := workload.Layout{AccountCount: 10_000}
	expected := generateProposals(t, layout, workload.GeneratorOptions{Seed: 1, RunID: "run"}, 100)
	assert.Equal(t, expected, generateProposals(t, layout, workload.GeneratorOptions{Seed: 1, RunID: "run"}, 100))
	assert.NotEqual(t, expected, generateProposals(t, layout, workload.GeneratorOptions{Seed: 2, RunID: "run"}, 100))
}

func TestEveryKindIsAValidFile(t *testing.T) {
	t.Parallel()
	for _, kind := range workload.SelectKinds(func(workload.Kind) bool { return true }) {
		options := workload.GeneratorOptions{Kinds: []string{kind}, Markers: true}
		for _, generated := range generateProposals(t, workload.Layout{AccountCount: 1_000_000}, options, 2) {
			_, err := proposal.Parse([]byte(generated.FormatSource()))
			assert.NoError(t, err, generated.FormatSource())
		}
	}
}

func TestNewGeneratorRejectsBadOptions(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]workload.GeneratorOptions{
		`unknown proposal kind "refnud"`: {Kinds: []string{"refnud"}},
		"too few for the kind":           {Kinds: []string{"large_live"}},
		"only letters":                   {RunID: "a'b"},
		"between 100 and":                {MaxMediumRowCount: 5},
	} {
		_, err := workload.NewGenerator(workload.Layout{AccountCount: 10_000}, options)
		assert.ErrorContains(t, err, expected)
	}
}

// executeChange runs the change and the standalone checks on plain PostgreSQL.
// It returns the numbers of inserted, updated and deleted rows, or a reason.
func executeChange(t *testing.T, conn *pgx.Conn, generated workload.Proposal, endSQL string) (counts []int64, reason model.Reason) {
	const countsSQL = `SELECT unnest(ARRAY[sum(n_tup_ins), sum(n_tup_upd), sum(n_tup_del)])::bigint
		FROM pg_stat_xact_user_tables WHERE schemaname = 'public'`
	_, err := conn.Exec(t.Context(), "BEGIN")
	require.NoError(t, err)
	defer func() {
		if reason != "" {
			endSQL = "ROLLBACK"
		}
		_, err := conn.Exec(t.Context(), endSQL)
		require.NoError(t, err)
	}()

	countsBefore := queryColumn[int64](t, conn, countsSQL)
	if _, err := conn.Exec(t.Context(), generated.FormatChange()); err != nil {
		t.Log(generated.Name, err)
		return nil, model.ReasonSQLError
	}
	for _, check := range generated.Checks {
		if check.IsStandalone && len(queryColumn[any](t, conn, check.SQL)) > 0 {
			return nil, model.ReasonCheckFailed
		}
	}
	for index, count := range queryColumn[int64](t, conn, countsSQL) {
		counts = append(counts, count-countsBefore[index])
	}
	return counts, ""
}

// The row counts of a valid proposal must be the same before and after customer
// traffic and an arbitrary subset of the other proposals.
func TestValidProposalsDoNotDrift(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	layout := createDataset(t, database.URL)
	conn := database.Connect(t)
	kinds := workload.SelectKinds(func(kind workload.Kind) bool {
		return kind.Expected == workload.ExpectLanded && (kind.Class == workload.ClassSmall || kind.Class == workload.ClassMedium)
	})
	proposals := generateProposals(t, layout, workload.GeneratorOptions{Seed: 1, Kinds: kinds, Markers: true, MaxMediumRowCount: 300}, 600)

	rehearsedCounts := map[string][]int64{}
	for _, generated := range proposals {
		counts, reason := executeChange(t, conn, generated, "ROLLBACK")
		require.Empty(t, reason, generated.FormatSource())
		rowCount := counts[0] + counts[1] + counts[2]
		assert.Greater(t, rowCount, int64(2), "%s writes only its markers", generated.Name)
		assert.Equal(t, generated.Class == workload.ClassSmall, rowCount < 100, "%s writes %d rows", generated.Name, rowCount)
		rehearsedCounts[generated.Name] = counts
		kinds = slices.DeleteFunc(kinds, func(kind string) bool { return kind == generated.Kind })
	}
	assert.Empty(t, kinds, "kinds that were not generated")

	load, log := startLoad(t, workload.LoadOptions{DatabaseURL: database.URL, Rate: 4000})
	log.waitForTransaction(t, func(workload.Transaction) bool { return len(log.transactions) > 1000 })
	load.Stop()

	rand.New(rand.NewPCG(1, 1)).Shuffle(len(proposals), func(i, j int) { proposals[i], proposals[j] = proposals[j], proposals[i] })
	for _, generated := range proposals {
		counts, reason := executeChange(t, conn, generated, "COMMIT")
		assert.Empty(t, reason, generated.Name)
		assert.Equal(t, rehearsedCounts[generated.Name], counts, generated.Name)
	}
	assertInvariants(t, conn)
}

func TestRefusalLabelsHoldOnPlainPostgreSQL(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	layout := createDataset(t, database.URL)
	conn := database.Connect(t)

	options := workload.GeneratorOptions{Kinds: []string{"unbalanced_reserves", "division_by_zero", "missing_account", "unknown_column"}}
	for _, generated := range generateProposals(t, layout, options, 30) {
		_, reason := executeChange(t, conn, generated, "ROLLBACK")
		assert.Equal(t, generated.Reason, reason, generated.Name)
	}

	options.Kinds = []string{"write_skew", "phantom_skew", "duplicate_insert"}
	for pair := range slices.Chunk(generateProposals(t, layout, options, 30), 2) {
		assert.Equal(t, pair[0].Group, pair[1].Group)
		_, reason := executeChange(t, conn, pair[0], "ROLLBACK")
		assert.Empty(t, reason, "%s alone", pair[0].Name)
		_, reason = executeChange(t, conn, pair[1], "COMMIT")
		assert.Empty(t, reason, "%s alone", pair[1].Name)
		_, reason = executeChange(t, conn, pair[0], "COMMIT")
		assert.NotEmpty(t, reason, "%s after its pair", pair[0].Name)
	}
}
