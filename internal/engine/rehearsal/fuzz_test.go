package rehearsal_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var (
	fuzzFirstSeed   = flag.Uint64("analysis.seed", 1, "the first seed")
	fuzzSeedCount   = flag.Uint64("analysis.seeds", 2, "the number of generated schemas")
	fuzzMutantCount = flag.Int("analysis.mutants", 6, "the number of mutants of each statement")
)

const (
	// maxMutationAttempts limits the search for a mutant that the parser or PostgreSQL accepts.
	maxMutationAttempts = 30
	// analysisTimeout ends a mutant that does not terminate.
	analysisTimeout = 5 * time.Second
)

// fuzzRun passes generated and mutated SQL to every analysis. Any error is a valid result.
type fuzzRun struct {
	t        *testing.T
	database *installtest.Database
	admin    *pgx.Conn
	tables   *catalog.Catalog
	seed     uint64
	session  *execution.Session
	// analyzedSteps has the SQL of the steps that were lowered on the current schema.
	analyzedSteps map[string]bool
	// counts has the number of inputs that each analysis has accepted.
	counts map[string]int
}

func TestGeneratedSQLCausesNoPanic(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0, postgres.Settings{grammartest.ServerSetting: "4", "scram_iterations": "1", "fsync": "off", "jit": "off", "log_min_messages": "fatal"}).Primary
	node.Exec(t, `CREATE DATABASE app`)
	database := *node.Database
	database.Name, database.URL = "app", node.Instance.GetURL("app")
	run := &fuzzRun{t: t, database: installtest.InstallInto(t, &database, ""), admin: database.Connect(t), counts: map[string]int{}}
	pgtest.Execute(t, run.admin, grammartest.BootstrapSQL)
	for index := range *fuzzSeedCount {
		run.seed = *fuzzFirstSeed + index
		run.runScenario()
		t.Logf("after seed %d: %v", run.seed, run.counts)
	}
	for _, name := range []string{"footprint", "rehearsal", "trace", "tree", "scan", "division"} {
		assert.Positive(t, run.counts[name], name)
	}
}

func (r *fuzzRun) runScenario() {
	defer r.closeSession()
	scenario := grammartest.GenerateScenario(r.seed)
	mutator := grammartest.NewMutator(r.seed)
	pgtest.Execute(r.t, r.admin, grammartest.ResetSQL)
	r.runSetup(scenario.Setup, mutator)
	for _, generated := range scenario.Cases {
		r.runSetup(generated.Setup, mutator)
		var err error
		r.tables, err = catalog.Load(r.t.Context(), r.admin)
		require.NoError(r.t, err)
		r.analyzedSteps = map[string]bool{}
		generated.Overwrites = nil
		generated.Statements = slices.DeleteFunc(generated.Statements, func(statement grammartest.Statement) bool { return statement.IsForbidden })
		r.analyzeSource(formatCase(generated))
		// One invalid statement fails a whole rehearsal, so each also gets a file of its own.
		for index, statement := range generated.Statements {
			single := grammartest.Case{Statements: []grammartest.Statement{statement}}
			if index == len(generated.Statements)-1 {
				single.Checks, single.Effects = generated.Checks, generated.Effects
			}
			r.analyzeMutants(formatCase(single), mutator)
		}
	}
}

func formatCase(generated grammartest.Case) string {
	return strings.ReplaceAll(generated.FormatFile(), grammartest.ValuesPlaceholder, "NULL")
}

func (r *fuzzRun) analyzeMutants(original string, mutator grammartest.Mutator) {
	source := original
	isParsed := r.analyzeSource(source)
	for attempt, mutantCount := 0, 0; isParsed && mutantCount < *fuzzMutantCount && attempt < *fuzzMutantCount*maxMutationAttempts; attempt++ {
		if mutant := mutator.MutateSQL(source); r.analyzeSource(mutant) {
			mutantCount++
			// Every third mutant has two edits.
			if source = original; mutantCount%3 == 2 {
				source = mutant
			}
		}
	}
}

// runSetup replaces some routines, views, rules and policies by mutants. Later statements can then fail.
func (r *fuzzRun) runSetup(statements []string, mutator grammartest.Mutator) {
	for index, sql := range statements {
		isMutable := slices.ContainsFunc([]string{"FUNCTION", "PROCEDURE", "VIEW", "RULE", "POLICY"}, func(kind string) bool { return strings.HasPrefix(sql, "CREATE "+kind) })
		isCreated := false
		for attempt := 0; isMutable && (r.seed+uint64(index))%3 == 0 && !isCreated && attempt < maxMutationAttempts; attempt++ {
			isCreated = r.executeSetup(mutator.MutateSQL(sql))
		}
		if !isCreated {
			r.executeSetup(sql)
		}
	}
}

func (r *fuzzRun) executeSetup(sql string) (isExecuted bool) {
	pgtest.Execute(r.t, r.admin, fmt.Sprintf(`ROLLBACK; RESET ALL; RESET ROLE; SET statement_timeout = %d`, analysisTimeout.Milliseconds()))
	_, err := r.admin.Exec(r.t.Context(), sql)
	return err == nil
}

// callAnalysis fails the test if analyze panics.
func (r *fuzzRun) callAnalysis(name, source string, analyze func() error) (isAccepted bool) {
	err := panics.Call(analyze)
	if recovered := panics.Find(err); recovered != nil {
		r.t.Errorf("%s with -analysis.seed=%d -analysis.seeds=1: %v\n%s\n%s", name, r.seed, recovered, source, recovered.Stack)
	}
	if err == nil {
		r.counts[name]++
	}
	return err == nil
}

// resetSession replaces a session that cannot be reset.
func (r *fuzzRun) resetSession() *execution.Session {
	if r.session != nil && r.session.Reset(r.t.Context()) == nil {
		return r.session
	}
	r.closeSession()
	config, err := pgx.ParseConfig(r.database.RunnerURL)
	require.NoError(r.t, err)
	r.session, err = execution.Connect(r.t.Context(), config, installtest.AppRole, "test")
	require.NoError(r.t, err)
	return r.session
}

func (r *fuzzRun) closeSession() {
	if r.session != nil {
		r.session.Close()
		r.session = nil
	}
}

func (r *fuzzRun) analyzeSource(source string) (isParsed bool) {
	var file *proposal.File
	if !r.callAnalysis("file", source, func() (err error) {
		file, err = proposal.Parse([]byte(source))
		return err
	}) {
		return false
	}
	session := r.resetSession()
	connection := session.GetConnection()
	ctx, cancel := context.WithTimeout(r.t.Context(), analysisTimeout)
	defer cancel()

	r.callAnalysis("footprint", source, func() error { return discardResult(analyzer.Analyze(ctx, connection, file, r.tables)) })
	r.callAnalysis("queue", source, func() error { return discardResult(analyzer.AnalyzeQueue(ctx, connection, file, r.tables)) })
	r.callAnalysis("nested uses", source, func() error { return discardResult(analyzer.AnalyzeNestedUses(ctx, connection, file, r.tables)) })
	r.callAnalysis("rehearsal", source, func() error {
		hooks := rehearsal.Hooks{ObserveStart: func(*footprint.Footprint) {}, Replay: func(rehearsed *rehearsal.Rehearsal, _ *rehearsal.Replay) error {
			if rehearsed.Evidence.Footprint.IsTraced {
				r.counts["trace"]++
			}
			return nil
		}}
		hooks.ValidateEffect = func(model.Effect) error { return nil }
		return discardResult(rehearsal.RunWithCatalog(ctx, session, r.tables, file, hooks))
	})
	if program, err := execution.NewProgram(file, r.tables); err == nil {
		for _, step := range program.ListSteps() {
			r.analyzeStep(ctx, session, program, step, source)
		}
	}
	return true
}

func (r *fuzzRun) analyzeStep(ctx context.Context, session *execution.Session, program *execution.Program, step execution.Step, source string) {
	var sql string
	if step.Kind == execution.StepStatement {
		sql = program.File.Statements[step.Index].SQL
	} else {
		sql = program.GetQuery(step).SQL
	}
	if r.analyzedSteps[sql] {
		return
	}
	r.analyzedSteps[sql] = true
	defer session.Rollback(ctx)
	if _, err := session.Begin(ctx, program, execution.Options{IsRehearsal: true}); err != nil {
		return
	}
	var tree *relational.Tree
	if !r.callAnalysis("tree", source, func() error {
		analysis, err := rehearsal.AnalyzeStep(ctx, session.GetConnection(), program, step)
		if err == nil {
			tree, err = relational.Lower(analysis)
		}
		return err
	}) {
		return
	}
	r.callAnalysis("scan", source, func() error {
		tree.ListCrossKeyColumns()
		tree.GetImageTarget()
		view := incremental.NewView(tree, time.Now())
		err := view.Scan(ctx, incremental.NewSessionReader(session.GetConnection()))
		if err == nil && len(view.ListKeys()) > 0 {
			view.Restrict(view.ListKeys())
			if tree.IsWrite() {
				view.FormatExecution(view.ListKeys())
			}
		}
		return err
	})
	r.callAnalysis("division", source, func() error { return discardResult(relational.Divide(tree)) })
}

func discardResult[T any](_ T, err error) error { return err }
