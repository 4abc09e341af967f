package differential

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

const (
	unknownTimingMessage = "cannot tell when COMMIT would fire"
	// countDeferrableWritesSQL counts the session's writes of the tables that have a deferrable trigger. Each deferrable constraint has one.
	countDeferrableWritesSQL = `
		SELECT sum(n_tup_ins + n_tup_upd + n_tup_del) FROM pg_stat_xact_user_tables WHERE relid IN (SELECT tgrelid FROM pg_trigger WHERE tgdeferrable)`
)

// hasUnknownTriggerTiming reports whether docs/reference/proposals.md lets pgland refuse current: it has a SET CONSTRAINTS other
// than ALL DEFERRED, and a trigger that is pending after its last statement writes a table with a deferrable trigger.
// Until the first such write, SET CONSTRAINTS ALL IMMEDIATE fires the same events as COMMIT.
func (r *reference) hasUnknownTriggerTiming(current grammartest.Case) bool {
	if !slices.ContainsFunc(current.Statements, func(statement grammartest.Statement) bool {
		return strings.HasSuffix(statement.SQL, checkConstraintsSQL)
	}) {
		return false
	}
	session := r.beginProposal()
	defer r.rollBackSession(session)
	if r.executeStatements(session, current) != nil {
		return false
	}
	initialCount := r.queryRows(session, countDeferrableWritesSQL)[0][0]
	_, err := r.execute(session, checkConstraintsSQL)
	return err == nil && !slices.Equal(initialCount, r.queryRows(session, countDeferrableWritesSQL)[0][0])
}

// startReferenceWithTrigger creates the table sources, whose deferred trigger inserts into the table that a row names.
func startReferenceWithTrigger(t *testing.T, extraSQL string) *reference {
	plain := startReference(t)
	require.NoError(t, plain.resetScenario().err)
	require.NoError(t, plain.runSetup([]string{`
		CREATE TABLE sources (target text); CREATE TABLE plain_rows (id int); CREATE TABLE unique_rows (id int UNIQUE DEFERRABLE);
		CREATE FUNCTION write_target() RETURNS trigger LANGUAGE plpgsql AS $$
		  BEGIN IF NEW.target IS NOT NULL THEN EXECUTE format('INSERT INTO %I DEFAULT VALUES', NEW.target); END IF; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER write_target AFTER INSERT ON sources INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION write_target();
		GRANT ALL ON sources, plain_rows, unique_rows TO PUBLIC;` + extraSQL}, "setup")[0].err)
	return plain
}

func TestRefusalForUnknownTimingNeedsItsPrecondition(t *testing.T) {
	t.Parallel()
	plain := startReferenceWithTrigger(t, "")
	const (
		immediate = checkConstraintsSQL + ";"
		deferred  = "SET CONSTRAINTS ALL DEFERRED;"
	)
	for script, isExpected := range map[string]bool{
		immediate + deferred + `INSERT INTO sources VALUES ('sources')`:                                            true,
		immediate + deferred + `INSERT INTO sources VALUES ('unique_rows')`:                                        true,
		immediate + deferred + `INSERT INTO sources VALUES ('plain_rows'); INSERT INTO unique_rows DEFAULT VALUES`: false,
		immediate + deferred + `INSERT INTO sources VALUES (NULL)`:                                                 false,
		immediate + `INSERT INTO sources VALUES ('sources')`:                                                       false,
		deferred + `INSERT INTO sources VALUES ('sources')`:                                                        false,
		`INSERT INTO sources VALUES ('sources');` + checkConstraintsSQL:                                            false,
	} {
		record := &caseRecord{proposal: &model.Proposal{Verdict: &model.Verdict{Refusal: &model.Refusal{Reason: model.ReasonUnsupported, Message: unknownTimingMessage}}}}
		for sql := range strings.SplitSeq(script, ";") {
			record.Statements = append(record.Statements, grammartest.Statement{SQL: sql})
		}
		expected := plain.previewProposal(record.Case)
		require.NoError(t, expected.err, script)
		assert.Equal(t, isExpected, isRefusalExpected(record, expected), script)
	}
}

// The planner evaluates the IMMUTABLE call, with the active snapshot of the code that runs the check.
func TestReferencePlansChecksAfterTheWritesOfDeferredTriggers(t *testing.T) {
	t.Parallel()
	plain := startReferenceWithTrigger(t, `CREATE FUNCTION count_rows() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM plain_rows; END'`)
	outcome := plain.previewProposal(grammartest.Case{
		Statements: []grammartest.Statement{{SQL: `INSERT INTO sources VALUES ('plain_rows')`}},
		Checks:     []grammartest.Check{{SQL: `SELECT 1 WHERE count_rows() = 0`}, {SQL: `SELECT 1 WHERE count_rows() = 1`}},
	})
	require.NoError(t, outcome.err)
	assert.Equal(t, []string{grammartest.FormatCheckName(1)}, outcome.failedChecks)
}
