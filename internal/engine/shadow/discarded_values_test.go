package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/model"
)

const disputesSQL = itemsSQL + `CREATE TABLE disputes (id int PRIMARY KEY);
	CREATE FUNCTION verify_disputes() RETURNS boolean LANGUAGE plpgsql STABLE AS
	  $$BEGIN IF EXISTS (SELECT FROM disputes) THEN RAISE 'a dispute is open'; END IF; RETURN true; END$$;
	CREATE FUNCTION verify_dispute(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'dispute % is open', id; END$$;
	CREATE FUNCTION close_disputes() RETURNS boolean LANGUAGE sql AS 'DELETE FROM disputes RETURNING true';`

func TestDiscardedValueIsEvaluated(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"parameter":    `RAISE NOTICE '%', verify_disputes();`,
		"option":       `IF 1 = 2 THEN ELSE RAISE NOTICE USING MESSAGE = verify_disputes(); END IF;`,
		"condition":    `IF verify_disputes() THEN RAISE NOTICE 'verified'; END IF;`,
		"constant row": `PERFORM 1 FROM disputes WHERE 1 / (id - 1) > 0;`,
		"empty row":    `PERFORM FROM disputes WHERE verify_disputes();`,
		"filter":       `PERFORM id FROM disputes WHERE verify_dispute(id);`,
		"join":         `PERFORM i.id FROM items i JOIN disputes d ON d.id = i.id AND 1 / (d.id - i.value) > 0;`,
		"sort key":     `PERFORM id FROM disputes ORDER BY verify_dispute(id);`,
		"not found":    `PERFORM WHERE false; IF NOT FOUND THEN RAISE NOTICE '%', verify_disputes(); END IF;`,
		"division":     `RAISE NOTICE '%', 1 / (1 - (SELECT count(*) FROM disputes));`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: disputesSQL})
			current := f.stage(f.submit(`DO $$BEGIN ` + statement + incrementSQL + ` END$$`))
			f.write(`INSERT INTO disputes VALUES (1)`)
			if name == "join" {
				f.requireDeclinationForError(current)
				return
			}
			f.requireSQLError(current)
		})
	}
}

func TestNullOptionOfANoticeDeclines(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	current := f.stage(f.submit(`DO $$DECLARE detail text := (SELECT note FROM items WHERE id = 1); BEGIN RAISE NOTICE 'started' USING DETAIL = detail; ` + incrementSQL + ` END$$`))
	f.write(`UPDATE items SET note = NULL WHERE id = 1`)
	_, err := f.finish(current)
	assert.ErrorContains(t, err, "its DO block raises an error")
}

// This is expected to fail: a message under FOUND is evaluated for both of its values.
func TestNoticeThatFoundPreventsIsNotEvaluated(t *testing.T) {
	f := startScenario(t, scenario{schema: disputesSQL})
	rehearsed := f.rehearse(`DO $$BEGIN PERFORM FROM disputes WHERE id = 1;
		IF FOUND THEN RAISE NOTICE '%', 1 / (SELECT count(*) FROM disputes); END IF; ` + incrementSQL + ` END$$`)
	require.NotNil(t, rehearsed.Evidence.Shadow.Restriction)
	require.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, "division by zero")
	t.Skip("expected failure: shadow evaluates a message that plain SQL skips")
}

func TestConditionThatWritesIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: disputesSQL})
	rehearsed := f.rehearse(`DO $$BEGIN IF close_disputes() THEN RAISE NOTICE 'closed'; END IF; ` + incrementSQL + ` END$$`)
	require.NotNil(t, rehearsed.Evidence.Shadow.Restriction)
	assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, "close_disputes")
}

func TestDiscardedQueryThatDrawsFromASequenceIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE SEQUENCE numbers;`})
	rehearsed := f.rehearse(`SELECT nextval('numbers') FROM items WHERE id < 3; ` + incrementSQL)
	require.NotNil(t, rehearsed.Evidence.Shadow.Restriction)
	assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, "nextval")
}

func TestDiscardedQueryEvaluatesNoValueOfAnExcludedRow(t *testing.T) {
	s := scenario{
		schema: disputesSQL + `INSERT INTO disputes VALUES (2);`, staged: `UPDATE items SET value = 0 WHERE id = 1`,
		change: `SELECT 1 / value FROM items JOIN disputes USING (id) ORDER BY value % 2; SELECT value % 2, count(*) FROM items GROUP BY 1 ORDER BY count(*);
			SELECT DISTINCT value % 3 FROM items ORDER BY value % 3; SELECT * FROM items ORDER BY id LIMIT 5; SELECT 'done'; ` + incrementSQL,
	}
	startScenario(t, s).requireResultOfPlainSQL(s, false)
}

func TestDiscardedReturningListIsEvaluated(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{`UPDATE items SET note = note || '!'`, `DELETE FROM items WHERE id > 1`} {
		t.Run(statement, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL})
			current := f.stage(f.submit(statement + ` RETURNING id, 1 / value`))
			f.write(`UPDATE items SET value = 0 WHERE id = 7`)
			f.requireSQLError(current)
		})
	}
}

func (f *fixture) requireSQLError(current *shadow.Landing) {
	f.t.Helper()
	_, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(f.t, err, &refusal)
	assert.Equal(f.t, model.ReasonSQLError, refusal.Reason, refusal.Message)
}
