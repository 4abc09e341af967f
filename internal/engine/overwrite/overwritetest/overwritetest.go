// Package overwritetest has the property test of the overwrite rule, which the tests of each plan run.
package overwritetest

import (
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// SchemaSQL creates the tables that [VerifyPlan] needs.
//
//go:embed schema.sql
var SchemaSQL string

var (
	firstSeed = flag.Uint64("overwrite.seed", 1, "the seed of the overwrite property test's first case")
	caseCount = flag.Int("overwrite.cases", 0, "the number of cases of the overwrite property test, or 0 for the plan's default")
)

// Case is a generated proposal.
type Case struct {
	Seed   uint64
	Table  string
	Source string
	// OldestRunningXID follows the initial rows, and precedes the customer's writes.
	OldestRunningXID string
	// CommitCustomerWrites must be called once, between the rehearsal and the landing.
	CommitCustomerWrites func()
}

// ErrNotApplicable means that a case could not run under the plan. It does not count.
var ErrNotApplicable = errors.New("the plan does not apply")

// Plan is one way to land.
type Plan struct {
	Forms            Forms
	NeedsKey         bool
	DefaultCaseCount int
	// HasSpecialCases adds as many cases with partial indexes, a second key, a directive for a partition, a write in a trigger's condition, or an insert that no unique key identifies.
	HasSpecialCases bool
	// IsStricter allows it to refuse what an execution as written passes.
	IsStricter bool
	// Land rehearses and lands a case. It returns nil, a *model.Refusal or ErrNotApplicable.
	Land func(Case) error
}

// Fixture is a database with a runner's and a customer's session.
type Fixture struct {
	Session  *execution.Session
	Customer *pgx.Conn
	// TestRemoval is optional. [Fixture.Execute] uses it in place of the change feed.
	TestRemoval overwrite.RemovalTest
	t           *testing.T
}

// NewFixture connects to database until the test ends.
func NewFixture(t *testing.T, database *installtest.Database) *Fixture {
	t.Helper()
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return &Fixture{Session: session, Customer: pgtest.Connect(t, database.AppURL), t: t}
}

// Commit executes sql as a customer.
func (f *Fixture) Commit(sql string) {
	f.t.Helper()
	_, err := f.Customer.Exec(f.t.Context(), sql)
	require.NoError(f.t, err, sql)
}

// AssignXID returns a new transaction ID. The oldest running one can be that of another test.
func (f *Fixture) AssignXID() (id string) {
	f.t.Helper()
	require.NoError(f.t, f.Customer.QueryRow(f.t.Context(), `SELECT pg_current_xact_id()::text`).Scan(&id))
	return id
}

// Rehearse returns a rehearsal whose evidence was encoded and decoded.
func (f *Fixture) Rehearse(source string) *rehearsal.Rehearsal {
	f.t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(f.t, err, source)
	// As on a branch, the counters of read rows must have nothing pending from earlier transactions.
	_, err = f.Session.GetConnection().Exec(f.t.Context(), `SELECT pg_catalog.pg_stat_force_next_flush()`)
	require.NoError(f.t, err)
	rehearsed, err := rehearsal.Run(f.t.Context(), f.Session, file, nil)
	require.NoError(f.t, err, source)
	stored, err := json.Marshal(rehearsed.Evidence)
	require.NoError(f.t, err)
	rehearsed.Evidence, err = rehearsal.DecodeEvidence(rehearsal.EvidenceFormat, stored)
	require.NoError(f.t, err)
	return rehearsed
}

// BindLanding returns the program with which a landing would execute newest.
func (f *Fixture) BindLanding(newest *rehearsal.Rehearsal, baseline overwrite.Baseline, oldestRunningXID string) *execution.Program {
	f.t.Helper()
	program, err := execution.NewProgram(newest.Program.File, newest.Program.Catalog)
	require.NoError(f.t, err)
	require.NoError(f.t, program.Overwrites.Prepare(f.t.Context(), f.Session.GetConnection(), newest.Evidence.Overwrites, baseline))
	program.OldestRunningXID = oldestRunningXID
	return program
}

// Execute runs program in two batches, of which the first has earlyCount steps, and rolls it back.
func (f *Fixture) Execute(program *execution.Program, earlyCount int) execution.Outcome {
	f.t.Helper()
	ctx := f.t.Context()
	defer f.Session.Rollback(ctx)
	transaction, err := f.Session.Begin(ctx, program, execution.Options{})
	require.NoError(f.t, err)
	steps := program.ListSteps()
	earlyCount %= len(steps)
	for _, part := range [][]execution.Step{steps[:earlyCount], steps[earlyCount:]} {
		batch := &pgx.Batch{}
		transaction.QueueSteps(batch, part)
		require.NoError(f.t, transaction.Send(ctx, batch), "%+v", program.File.Statements)
		require.NoError(f.t, transaction.GetOutcome().Overwrites.CompareRows())
		transaction.Restore(transaction.Checkpoint())
	}
	require.NoError(f.t, transaction.GetOutcome().Overwrites.VerifyInserts(ctx, f.Session.GetConnection(), f.TestRemoval))
	return transaction.GetOutcome()
}

// VerifyPlan requires that plan lands no generated case that breaks the rule's guarantee, and that it
// gives each the verdict of an execution as written.
func (f *Fixture) VerifyPlan(plan Plan) {
	requiredCount := plan.DefaultCaseCount
	if *caseCount > 0 {
		requiredCount = *caseCount
	}
	counts := map[string]int{}
	for seed := *firstSeed; int(seed-*firstSeed)-counts[resultSkipped] < requiredCount; seed++ {
		counts[f.verifyCase(plan, seed, drawScenario(rand.New(rand.NewPCG(seed, 0)), plan))]++
		if plan.HasSpecialCases && seed%2 == 0 {
			counts["special case: "+f.verifyCase(plan, seed, drawSpecialScenario(rand.New(rand.NewPCG(seed, 1)), specialCases))]++
		} else if plan.HasSpecialCases {
			counts["reinsertion case: "+f.verifyCase(plan, seed, drawSpecialScenario(rand.New(rand.NewPCG(seed, 1)), reinsertionCases))]++
		}
		require.Less(f.t, counts[resultSkipped], 5*requiredCount, "the plan applies to too few cases")
	}
	f.t.Log(counts)
	require.Positive(f.t, counts[resultRefused])
	require.Greater(f.t, counts[resultLanded], counts[resultRefusedValid])
}

const (
	resultLanded       = "landed"
	resultRefused      = "refused with a lost write"
	resultRefusedValid = "refused without a lost write"
	resultSkipped      = "not applicable"
)

func (f *Fixture) verifyCase(plan Plan, seed uint64, drawn scenario) string {
	f.Commit(drawn.formatReset())
	current := Case{Seed: seed, Table: drawn.table, Source: drawn.formatSource(), OldestRunningXID: f.AssignXID()}
	description := fmt.Sprintf("seed %d:\n%s\nafter %s", seed, current.Source, drawn.customerSQL)
	isFinished := false
	defer func() {
		if !isFinished {
			f.t.Log(description)
		}
	}()
	rehearsedHistory := drawn.recordHistory(f.t, f.Customer)
	rehearsed := f.Rehearse(current.Source)
	var lostWrite string
	var expected error
	current.CommitCustomerWrites = func() {
		f.Commit(drawn.customerSQL)
		lostWrite = drawn.findLostWrite(rehearsedHistory, drawn.recordHistory(f.t, f.Customer))
		expected = f.Execute(f.BindLanding(rehearsed, rehearsed.Evidence.Baseline, current.OldestRunningXID), 0).CheckOverwrites()
	}
	err := plan.Land(current)
	isFinished = true
	if errors.Is(err, ErrNotApplicable) {
		return resultSkipped
	}
	if err == nil {
		require.Empty(f.t, lostWrite, description)
		require.NoError(f.t, expected, description)
		return resultLanded
	}
	var refusal *model.Refusal
	require.ErrorAs(f.t, err, &refusal, description)
	require.Equal(f.t, model.ReasonOverwrite, refusal.Reason, "%v for %s", err, description)
	require.True(f.t, expected != nil || plan.IsStricter, "only this plan refuses: %v for %s", err, description)
	if lostWrite == "" {
		return resultRefusedValid
	}
	return resultRefused
}
