package landing_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

func TestRowThatHasGrownSinceTheRehearsalIsNotPrinted(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN document AS jsonb;
		CREATE TABLE reports (id int PRIMARY KEY, revision int NOT NULL DEFAULT 0, body varchar, details document, tags text[], source json);
		INSERT INTO reports (id) SELECT generate_series(1, 3000)`)
	const largeText = `repeat('x', 5000000)`
	for _, assignment := range []string{`body = ` + largeText, `details = to_jsonb(` + largeText + `)`, `tags = ARRAY[` + largeText + `]`, `source = to_json(` + largeText + `)`} {
		for _, source := range []string{
			`UPDATE reports SET revision = revision + 1 WHERE id = 1`,
			`UPDATE reports SET revision = revision + 1`,
			`DO $$ BEGIN UPDATE reports SET revision = revision + 1 WHERE id = 1; EXCEPTION WHEN OTHERS THEN END $$`,
		} {
			request := f.prepare(source)
			f.write(`UPDATE reports SET ` + assignment + ` WHERE id = 1`)
			f.requireRefused(request, model.ReasonUnsupported)
			f.write(`UPDATE reports SET body = NULL, details = NULL, tags = NULL, source = NULL WHERE id = 1`)
		}
	}
	const source = `UPDATE reports SET revision = revision + 1 WHERE id = 1`
	request := f.prepare(source)
	f.write(`UPDATE reports SET body = ` + largeText + ` WHERE id = 1`)
	assert.Contains(t, f.requireRefused(request, model.ReasonUnsupported).Message, "public.reports")
	f.requireLanded(f.prepare(source))

	// This value is over twice as large as its text.
	f.write(`UPDATE reports SET details = (SELECT jsonb_agg(n % 10) FROM generate_series(1, 250000) n) WHERE id = 2`)
	f.requireLanded(f.prepare(`UPDATE reports SET revision = revision + 1 WHERE id = 2`))
}

func TestCommitWritesNoLargeQueueOfNotifications(t *testing.T) {
	f := newFixture(t, `CREATE TABLE messages (id int PRIMARY KEY); CREATE TABLE formats (payload_bytes int); INSERT INTO formats VALUES (10);
		CREATE FUNCTION announce_message() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM pg_notify('messages', NEW.id || repeat('x', payload_bytes)) FROM formats; RETURN NULL; END $$;
		CREATE TRIGGER announce AFTER INSERT ON messages FOR EACH ROW EXECUTE FUNCTION announce_message();`)
	const source = `INSERT INTO messages SELECT generate_series(1, 4000)`
	for _, slowIndexes := range [][]int{nil, {0}} {
		request := f.prepare(source, slowIndexes...)
		f.write(`UPDATE formats SET payload_bytes = 7000`)
		assert.Contains(t, f.requireRefused(request, model.ReasonUnsupported).Message, "notifications")
		f.write(`UPDATE formats SET payload_bytes = 10`)
		f.requireLanded(f.prepare(source, slowIndexes...))
		f.write(`DELETE FROM messages`)
	}
}

func TestFailedAttemptsDoNotExhaustASequence(t *testing.T) {
	const insertSQL = `INSERT INTO invoices (account_id) SELECT generate_series(1, 200)`
	// Each attempt draws 200 numbers, and then times out on a lock that the analysis cannot take first.
	const waitSQL = `; SELECT pause()`
	for name, test := range map[string]struct {
		source      string
		slowIndexes []int
		hasRange    bool
	}{
		"in the fence": {insertSQL + waitSQL, nil, false},
		"dynamic SQL":  {`DO $$ BEGIN EXECUTE (SELECT statement FROM scripts); END $$` + waitSQL, nil, false},
		"with a range": {insertSQL + waitSQL, []int{0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL+fmt.Sprintf(`CREATE TABLE scripts AS SELECT '%s' AS statement;
				CREATE TABLE invoices (number int GENERATED ALWAYS AS IDENTITY (MAXVALUE 2000) PRIMARY KEY, account_id int)`, insertSQL))
			request := f.prepare(test.source, test.slowIndexes...)
			f.write(`SELECT setval('invoices_number_seq', 1200), pg_advisory_lock(1)`)
			current := f.lander.NewLanding(request)
			const positionSQL = `pg_sequence_last_value('invoices_number_seq')`
			failAttempt := func() {
				_, err := current.Attempt(t.Context())
				require.ErrorAs(t, err, new(*landing.ContentionError))
			}
			for f.queryText(positionSQL) == "1200" {
				failAttempt()
			}
			if test.hasRange {
				failAttempt()
				failAttempt()
			} else {
				_, err := current.Attempt(t.Context())
				assert.Contains(t, requireRefusal(t, err, model.ReasonContention).Message, "invoices_number_seq")
			}
			assert.Equal(t, "1400", f.queryText(positionSQL))
			if test.hasRange {
				f.write(`SELECT pg_advisory_unlock(1)`)
				_, err := f.attemptUntilVerdict(current)
				require.NoError(t, err)
				assert.Equal(t, "true", f.queryText(`SELECT count(*) = 200 AND max(number) <= `+positionSQL+` FROM invoices`))
			}
		})
	}
}

// A landing cannot tell customers' values from those that only its own attempts draw, which therefore replace them here.
func TestSequenceThatTheRehearsalDidNotUseKeepsHalfOfItsValues(t *testing.T) {
	f := newFixture(t, pauseSQL+`CREATE TABLE scripts AS SELECT 'SELECT FROM invoices' AS statement;
		CREATE TABLE invoices (number int GENERATED ALWAYS AS IDENTITY (MAXVALUE 2000) PRIMARY KEY, account_id int)`)
	current := f.lander.NewLanding(f.prepare(`DO $$ BEGIN EXECUTE (SELECT statement FROM scripts); END $$; SELECT pause()`))
	f.write(`UPDATE scripts SET statement = 'INSERT INTO invoices (account_id) SELECT generate_series(1, 400)'; SELECT pg_advisory_lock(1)`)
	_, err := current.Attempt(t.Context())
	for errors.As(err, new(*landing.ContentionError)) {
		_, err = current.Attempt(t.Context())
	}
	assert.Contains(t, requireRefusal(t, err, model.ReasonContention).Message, "invoices_number_seq")
	assert.Equal(t, "1200", f.queryText(`pg_sequence_last_value('invoices_number_seq')`))
}

func TestSequenceOfAnotherSchemaWithTheSameNameIsNotLocked(t *testing.T) {
	f := newFixture(t, `CREATE TABLE invoices (number serial PRIMARY KEY); CREATE SCHEMA tenant; CREATE TABLE tenant.invoices (number serial PRIMARY KEY)`)
	request := f.prepare(`INSERT INTO invoices DEFAULT VALUES`)
	f.write(`BEGIN; TRUNCATE tenant.invoices RESTART IDENTITY`)
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	if contention, isContention := errors.AsType[*landing.ContentionError](err); isContention {
		require.NotContains(t, contention.Detail, "sequence")
	} else {
		require.NoError(t, err)
	}
}

func TestColumnThatASequenceHasOutgrownDoesNotLimitIt(t *testing.T) {
	f := newFixture(t, `CREATE TABLE invoices (number bigserial PRIMARY KEY); SELECT setval('invoices_number_seq', 3e9::bigint);
		CREATE TABLE old_invoices (number int DEFAULT nextval('invoices_number_seq'))`)
	var hasValues bool
	require.NoError(t, f.lander.Pool.QueryRow(t.Context(), `SELECT remaining_count > 1e18 FROM pgland.count_remaining_values('{invoices_number_seq}', '{}', false)`).Scan(&hasValues))
	assert.True(t, hasValues)
}
