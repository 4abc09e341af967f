package differential

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

var applicationSeedCount = flag.Uint64("differential.applications", 2, "the number of seeds of TestApplicationSchemasEqualPlainSQL and TestOrderedWritesEqualPlainSQL")

// beforeSwapPoint follows the last repair of a fence.
const beforeSwapPoint = "shadow_before_swap"

func TestApplicationSchemasEqualPlainSQL(t *testing.T) {
	t.Parallel()
	runStagedScenarios(t, grammartest.GenerateApplicationScenario)
}

func TestOrderedWritesEqualPlainSQL(t *testing.T) {
	t.Parallel()
	runStagedScenarios(t, grammartest.GenerateWriteOrderScenario)
}

func runStagedScenarios(t *testing.T, generateScenario func(seed uint64) grammartest.Scenario) {
	run := newTestRun(t, 0, []model.Strategy{model.StrategyShadow})
	worker := startRunner(t)
	for seed := *firstSeed; seed < *firstSeed+*applicationSeedCount; seed++ {
		result := worker.runScenario(generateScenario(seed), model.StrategyShadow)
		run.countHistory(result)
		if result.difference != nil {
			t.Errorf("seed %d: %s\n%s", seed, result.difference.kind, result.formatReproduction())
		}
	}
	t.Log(run.formatCounts())
	assert.Positive(t, run.counts[fmt.Sprintf(interleavedCounter, model.StrategyShadow)])
}

// failSwap ends the session of the landing that is paused at beforeSwapPoint.
func (i *interleaving) failSwap() {
	i.database.queryRows(i.database.getSession(true), `SELECT pg_terminate_backend(pid, 60000) FROM (
		SELECT DISTINCT pid FROM pg_locks WHERE relation = 'seats'::regclass AND mode = 'AccessExclusiveLock' AND granted) holders`)
	i.runPending(beforeSwapPoint, func(candidate grammartest.Transaction) bool {
		return candidate.Phase == grammartest.PhaseAfterFailedSwap
	})
}

// startDecoding returns a function that compares the inserts that a subscriber receives with the rows of tableName, which is empty now.
func (s *subject) startDecoding(tableName string) (compare func() *difference) {
	session := s.connect(s.superuserURL)
	s.queryRows(session, `SELECT pg_create_logical_replication_slot('subscriber', 'pgoutput', true)`)
	return func() *difference {
		defer closeConnection(session)
		defer s.queryRows(session, `SELECT pg_drop_replication_slot('subscriber')`) // The next case may precede the session's end.
		return compareLines("a subscriber gets other inserts", s.queryLine(session, `SELECT count(*) FROM `+tableName), s.queryLine(session, `
			SELECT count(*) FROM pg_logical_slot_get_binary_changes('subscriber', NULL, NULL, 'proto_version', '1', 'publication_names', '`+grammartest.PublicationName+`')
			WHERE get_byte(data, 0) = ascii('I')`))
	}
}

// findUnpolledRows follows the rewrite. Each row of tableName must have a transaction ID from cursor on.
func (s *subject) findUnpolledRows(tableName, cursor string) *difference {
	return compareLines("a polling consumer misses rows", []string{"0"},
		s.queryLine(s.getSession(true), `SELECT count(*) FROM `+tableName+` WHERE age(xmin) > age('`+cursor+`'::xid8::xid)`))
}

func (s *subject) queryLine(session *pgconn.PgConn, sql string) []string {
	return []string{string(s.queryRows(session, sql)[0][0])}
}

// compareLandedEffects compares the effects of record with the landed rows that they name.
func (s *subject) compareLandedEffects(record *caseRecord) *difference {
	var expected []string
	for _, row := range s.queryRows(s.getSession(true), record.LandedEffects) {
		expected = append(expected, formatEffect(s.t, string(row[0]), row[1]))
	}
	return compareLines("the effects name other rows than have landed", expected, record.effects)
}

// removePayloads returns the keys of effects, which are results of formatEffect.
func removePayloads(effects []string) (keys []string) {
	for _, effect := range effects {
		key, _, _ := strings.Cut(effect, " ")
		keys = append(keys, key)
	}
	return keys
}
