package shadow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	serialEventsSQL = `CREATE TABLE events (id bigserial PRIMARY KEY, account_id int)`
	insertEventSQL  = `UPDATE accounts SET balance = balance + 1 WHERE id <= 1000; INSERT INTO events (account_id) SELECT id FROM accounts WHERE id <= 1000`
	// newestRangeSQL selects the sequence of the newest job's range.
	newestRangeSQL = ` FROM pg_sequences WHERE sequencename ^@ (SELECT 'range_' || max(id) || '_' FROM pgland_shadow.jobs)`
)

func TestStagingStopsAsSoonAsCustomersReachTheRange(t *testing.T) {
	f := newFixture(t, serialEventsSQL)
	request := f.submit(insertEventSQL)
	f.setPaused(request, true)
	var reachRange sync.Once
	f.afterProgress = func(progress string) {
		switch {
		case strings.Contains(progress, "reached the identifiers"):
			f.setPaused(request, false)
		case strings.Contains(progress, "paused by"):
			reachRange.Do(func() {
				f.Exec(t, `SELECT setval('events_id_seq', nextval('pgland_shadow.' || sequencename))`+newestRangeSQL)
			})
		}
	}
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "1000", f.queryText(`SELECT count(*) FROM events`))
}

func TestRangeAfterAnOutageFollowsTheRateOfReconnectedCustomers(t *testing.T) {
	f := newFixture(t, serialEventsSQL)
	current := f.stage(f.submit(insertEventSQL))
	defer current.Close(t.Context())
	ctx, stopCustomer := context.WithCancel(t.Context())
	var customer sync.WaitGroup
	defer customer.Wait()
	defer stopCustomer()
	connection := pgtest.Connect(t, f.AppURL)
	var startCustomer sync.Once
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "waiting for customers to use the sequences") {
			startCustomer.Do(func() {
				customer.Go(func() {
					for ctx.Err() == nil {
						_, _ = connection.Exec(ctx, `SELECT nextval('events_id_seq'), pg_sleep(0.001)`) // Only the end of ctx fails it.
					}
				})
			})
		}
	}
	f.Exec(t, `UPDATE pgland_shadow.jobs SET secret_hash = ''`)
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	// One value in the sample's 0.3 s predicts 800. The range of an unused sequence starts at 1.
	assert.Equal(t, "true", f.queryText(`SELECT start_value > 800`+newestRangeSQL))
}

func TestSequenceThatWasNeverCalledIsClaimedAtOnce(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (id bigserial PRIMARY KEY, item_id int);`})
	request := f.submit(incrementSQL + `INSERT INTO entries (item_id) SELECT id FROM items`)
	f.Exec(t, `SELECT setval('entries_id_seq', 1, false)`) // The rehearsal has used this database.
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`), "staging started again")
	assert.Equal(t, "true", f.queryText(`SELECT nextval('entries_id_seq') > max(id) FROM entries`))
}

func TestRangeThatAddsADigitIsDeclinedIfCodeReadsItsValues(t *testing.T) {
	t.Parallel()
	const receiptsSQL = `CREATE TABLE receipts (invoice_id int PRIMARY KEY, number text %s);
		CREATE FUNCTION add_receipt() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO receipts VALUES (%s); RETURN NULL; END$$;
		CREATE TRIGGER add_receipt AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_receipt();`
	for name, test := range map[string]struct {
		schema     string
		position   string
		isDeclined bool
	}{
		"generated column": {`ALTER TABLE invoices ADD number text GENERATED ALWAYS AS (lpad(id::text, 5, '0')) STORED;`, "99000", true},
		"trigger": {`ALTER TABLE invoices ADD number text;
			CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.number := lpad(NEW.id::text, 5, '0'); RETURN NEW; END$$;
			CREATE TRIGGER set_number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_number();`, "200000", true},
		"trigger without a format": {`ALTER TABLE invoices ADD written_at timestamptz, ADD previous_id int;
			CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.written_at := now(); NEW.previous_id := NEW.id - 1; RETURN NEW; END$$;
			CREATE TRIGGER set_time BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_time();`, "200000", false},
		"formatted copy": {fmt.Sprintf(receiptsSQL, `GENERATED ALWAYS AS (lpad(invoice_id::text, 5, '0')) STORED`, `NEW.id`), "200000", true},
		"cast":           {fmt.Sprintf(receiptsSQL, "", `NEW.id, NEW.id::varchar(5)`), "200000", true},
		"plain copy":     {fmt.Sprintf(receiptsSQL, "", `NEW.id, NEW.id::text`), "200000", false},
		"same digits":    {`ALTER TABLE invoices ADD number text GENERATED ALWAYS AS (lpad(id::text, 5, '0')) STORED;`, "90000", false},
		"no reader":      {"", "200000", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE invoices (id serial PRIMARY KEY, item_id int); SELECT setval('invoices_id_seq', 10000);` + test.schema})
			f.Exec(t, `SET event_triggers = off; CREATE OR REPLACE FUNCTION pgland.predict_sequence_position(target oid, duration interval, has_conflicted boolean,
				expected_duration interval, value_counts bigint[])
				RETURNS bigint RETURN `+test.position)
			_, err := f.finish(f.newLanding(f.submit(incrementSQL + `INSERT INTO invoices (item_id) SELECT id FROM items`)))
			if test.isDeclined {
				assert.ErrorContains(t, err, "more digits")
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

func TestRangeThatAddsADigitIsDeclinedIfAnEffectFormatsItsValues(t *testing.T) {
	t.Parallel()
	for value, isDeclined := range map[string]bool{`lpad(id::text, 5, '0')`: true, `id`: false} {
		t.Run(value, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE invoices (id serial PRIMARY KEY, item_id int);`})
			f.Exec(t, `SET event_triggers = off; CREATE OR REPLACE FUNCTION pgland.predict_sequence_position(target oid, duration interval, has_conflicted boolean,
				expected_duration interval, value_counts bigint[])
				RETURNS bigint RETURN 200000`)
			_, err := f.finish(f.newLanding(f.submit(incrementSQL + "INSERT INTO invoices (item_id) SELECT id FROM items;\n-- pgland:effect webhook\n" +
				`SELECT item_id::text AS idempotency_key, jsonb_build_object('number', ` + value + `) AS payload FROM pgland_new.invoices`)))
			if isDeclined {
				assert.ErrorContains(t, err, "more digits")
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

func TestGapOfARangeCrossesNoLimitThatPlainSQLKeeps(t *testing.T) {
	t.Parallel()
	const partitionsSQL = ` PARTITION BY RANGE (id);
		CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (MINVALUE) TO (200500);
		CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (200500) TO (201100);`
	for name, test := range map[string]struct {
		schema   string
		position int
		limit    int
		// hasTraffic makes a customer use about 50 values a second until the range exists.
		hasTraffic bool
	}{
		"digit":             {schema: serialEventsSQL, position: 98_995, limit: 100_000},
		"digit beside use":  {schema: serialEventsSQL, position: 80_000, limit: 100_000, hasTraffic: true},
		"partition":         {schema: serialEventsSQL + partitionsSQL, position: 200_000, limit: 201_100},
		"identity":          {schema: `CREATE TABLE events (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, account_id int)` + partitionsSQL, position: 200_000, limit: 201_100},
		"default partition": {schema: serialEventsSQL + partitionsSQL + `CREATE TABLE other_events PARTITION OF events DEFAULT`, position: 200_000, limit: 201_100},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			request := f.submit(insertEventSQL)
			f.Exec(t, fmt.Sprintf(`SELECT setval('events_id_seq', %d)`, test.position))
			stopCustomer := func() {}
			if test.hasTraffic {
				stopCustomer = f.startCustomers(func(connection *pgx.Conn, _ *rand.Rand) error {
					_, err := connection.Exec(t.Context(), `SELECT nextval('events_id_seq'), pg_sleep(0.02)`)
					return err
				})
			}
			current := f.stage(request)
			stopCustomer()
			f.requireLanded(current)
			assert.Equal(t, "1000 true", f.queryText(fmt.Sprintf(`SELECT count(*) || ' ' || (nextval('events_id_seq') < %d) FROM events`, test.limit)))
		})
	}
}

// This is expected to fail: the second range of a landing ignores the next power of ten.
func TestGapAddsNoDigitAfterCustomersHaveReachedARange(t *testing.T) {
	f := newFixture(t, serialEventsSQL)
	request := f.submit(insertEventSQL)
	f.Exec(t, `SELECT setval('events_id_seq', 97000)`)
	current := f.stage(request)
	f.Exec(t, `SELECT setval('events_id_seq', 98000)`)
	f.requireLanded(current)
	require.Equal(t, "true", f.queryText(`SELECT max(id) > 99999 FROM events`))
	t.Skip("expected failure: plain SQL ends at 99,000")
}

func TestRepairsDrawNoIdentifierBeyondALimitThatPlainSQLKeeps(t *testing.T) {
	t.Parallel()
	for name, schemaSQL := range map[string]string{
		"format":    `CREATE TABLE events (id bigserial PRIMARY KEY, account_id int, number text GENERATED ALWAYS AS (lpad(id::text, 5, '0')) STORED)`,
		"partition": serialEventsSQL + ` PARTITION BY RANGE (id); CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (100000)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schemaSQL)
			request := f.submit(insertEventSQL)
			f.Exec(t, `SELECT setval('events_id_seq', 98900)`)
			current := f.stage(request)
			f.write(`UPDATE accounts SET balance = balance + 1 WHERE id <= 500`)
			_, err := f.finish(current)
			assert.ErrorContains(t, err, "cannot be staged")
		})
	}
}
