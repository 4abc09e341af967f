package undo_test

// Random triggers write times, numbers and a declared ledger, and most of them have no inverse. An undo
// that lands without an edit must equal a three-way merge of the states that plain SQL reads.

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	memberSchemaSQL = `
		CREATE TABLE members (id int PRIMARY KEY, is_paid bool, password int, balance int, credit int, points real,
		  paid_at timestamptz, closed_at timestamptz, password_changed_at timestamptz, created_at timestamptz, updated_at timestamptz);
		CREATE TABLE ledger (id serial PRIMARY KEY, amount int); CREATE TABLE days (id int, day date, total int)`
	memberRowsSQL = `
		DROP FUNCTION IF EXISTS trigger_0, trigger_1, trigger_2 CASCADE; DELETE FROM members; DELETE FROM ledger; DELETE FROM days;
		INSERT INTO members SELECT id, id < 3, 0, 0, nullif(id % 2, 0), 1234567, CASE WHEN id < 3 THEN old_time END, NULL, old_time, old_time, old_time
		FROM generate_series(1, 5) id, CAST('2020-01-01' AS timestamptz) old_time;
		INSERT INTO days VALUES (0, current_date - 3, 100), (0, current_date, 100)`
	memberStateQuery = `
		SELECT json_object_agg(key, content) FROM (
		  SELECT 'member ' || id, to_jsonb(m) - 'updated_at' FROM members m UNION ALL SELECT 'day ' || day, to_jsonb(d) FROM days d
		  UNION ALL SELECT 'ledger', jsonb_build_object('total', coalesce(sum(amount), 0)) FROM ledger) contents (key, content)`
)

// memberTrigger is a BEFORE row trigger of members.
type memberTrigger struct {
	Events, Body string
	// NeedsNoEdit is true for a modification time, a counter and a ledger with reversals.
	NeedsNoEdit bool
}

var memberTriggers = []memberTrigger{
	{`UPDATE`, `NEW.updated_at := now()`, true},
	{`INSERT OR UPDATE`, `NEW.updated_at := now()`, true},
	{`UPDATE`, `NEW.points := NEW.points + NEW.balance - OLD.balance`, true},
	{`UPDATE`, `INSERT INTO ledger (amount) VALUES (NEW.balance - OLD.balance)`, false},
	{`UPDATE`, `INSERT INTO ledger (amount) SELECT NEW.balance - OLD.balance WHERE NEW.balance > OLD.balance`, false},
	{`UPDATE`, `IF NEW.is_paid <> OLD.is_paid THEN NEW.paid_at := CASE WHEN NEW.is_paid THEN now() END; END IF`, false},
	{`UPDATE`, `IF NEW.is_paid THEN NEW.paid_at := now(); END IF`, false},
	{`UPDATE OF password`, `NEW.password_changed_at := now()`, false},
	{`UPDATE`, `NEW.closed_at := greatest(OLD.closed_at, NEW.closed_at)`, false},
	{`INSERT OR UPDATE`, `NEW.created_at := coalesce(OLD.created_at, now())`, false},
	{`UPDATE`, `IF NEW.balance > OLD.balance THEN NEW.credit := coalesce(NEW.credit, 0); END IF`, false},
	{`UPDATE`, `IF NEW.balance > OLD.balance THEN NEW.points := NEW.points + 1; END IF`, false},
	{`UPDATE`, `UPDATE days SET total = total + NEW.balance - OLD.balance WHERE day = current_date - 3 * (NEW.balance > OLD.balance)::int`, false},
}

var memberTemplates = []string{
	`UPDATE members SET is_paid = NOT is_paid WHERE id <= #`,
	`UPDATE members SET password = password + 1 WHERE id = #`,
	`UPDATE members SET password = password + 1 WHERE id = 1; UPDATE members SET balance = balance + 1 WHERE id = 2`,
	`UPDATE members SET balance = balance + # WHERE id <= #`,
	`UPDATE members SET closed_at = now() WHERE id <= #`,
	`UPDATE members SET paid_at = date '2021-01-01' + # WHERE id = #`,
	`DELETE FROM members WHERE id = 1 + # % 4`,
}

// mergeMemberStates returns the state after an exact undo, or nil if the later writes leave none.
func mergeMemberStates(original, landed, current state) state {
	expected := maps.Clone(current)
	for key, originalRow := range original {
		if landed[key] == nil {
			expected[key] = originalRow
			continue
		}
		expected[key] = maps.Clone(current[key])
		for column, value := range originalRow {
			originalNumber, isNumber := value.(float64)
			landedNumber, _ := landed[key][column].(float64)
			currentNumber, _ := current[key][column].(float64)
			switch {
			case value == landed[key][column]:
			case current[key] == nil:
				return nil
			case isNumber && (column == "points" || column == "total"):
				expected[key][column] = currentNumber + originalNumber - landedNumber
			case current[key][column] != landed[key][column] && current[key][column] != value:
				return nil
			default:
				expected[key][column] = value
			}
		}
	}
	maps.DeleteFunc(expected, func(_ string, row map[string]any) bool { return row == nil })
	return expected
}

// The flag -rapid.checks sets the number of cases.
func TestUndoWithoutAnEditRevertsWhatTriggersWrote(t *testing.T) {
	f := newFixture(t, memberSchemaSQL)
	f.auditTables = []string{"public.ledger"}
	outcomeCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) { outcomeCounts[f.compareUndoWithMergedStates(t)]++ })
	t.Log(outcomeCounts)
	require.Greater(t, 3*outcomeCounts[outcomeLanded], outcomeCounts["refused"])
}

func (f *fixture) compareUndoWithMergedStates(t *rapid.T) string {
	pgtest.Execute(f.t, f.customer, memberRowsSQL)
	triggers := rapid.SliceOfNDistinct(rapid.SampledFrom(memberTriggers), 1, 3, rapid.ID).Draw(t, "triggers")
	for index, trigger := range triggers {
		pgtest.Execute(f.t, f.customer, fmt.Sprintf(`CREATE FUNCTION trigger_%[1]d() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %[2]s; RETURN NEW; END $$;
			CREATE TRIGGER trigger_%[1]d BEFORE %[3]s ON members FOR EACH ROW EXECUTE FUNCTION trigger_%[1]d()`, index, trigger.Body, trigger.Events))
	}
	readState := func() state { return pgtest.QueryValue[state](f.t, f.customer, memberStateQuery) }
	original := readState()
	source := drawScript(t, memberTemplates, 1, 2)
	writes, _, refusal := f.commit(t, source)
	require.NoError(t, refusal)
	landed := readState()
	customerScript := drawScript(t, memberTemplates, 0, 1)
	pgtest.Execute(f.t, f.customer, customerScript)
	current := readState()
	file, err := f.buildUndo(t, writes)
	if err == nil {
		t.Log(source, customerScript, file.Source)
		_, _, err = f.commit(t, file.Source)
	}
	if err != nil {
		mayNeedEdit := slices.ContainsFunc(triggers, func(trigger memberTrigger) bool { return !trigger.NeedsNoEdit })
		require.True(t, mayNeedEdit || customerScript != "SELECT;" || maps.EqualFunc(original, landed, maps.Equal), "%v", err)
		return "refused"
	}
	actual := readState()
	for key := range landed {
		// A trigger may give a time that it set in the landing the undo's time, if the undo reverts the value that it describes.
		for timeColumn, column := range map[string]string{"password_changed_at": "password", "paid_at": "is_paid"} {
			isNewInLanding := isRecentTime(landed[key][timeColumn]) && isRecentTime(current[key][timeColumn])
			if isNewInLanding && isRecentTime(actual[key][timeColumn]) && actual[key][timeColumn] != current[key][timeColumn] &&
				(column == "is_paid" || original[key][column] != landed[key][column]) {
				for _, rows := range []state{original, landed, current, actual} {
					delete(rows[key], timeColumn)
				}
			}
		}
	}
	require.Equal(t, mergeMemberStates(original, landed, current), actual)
	return outcomeLanded
}

// isRecentTime is false for NULL, and for the fixed times of the rows and the templates.
func isRecentTime(value any) bool {
	text, _ := value.(string)
	return text > "2022"
}
