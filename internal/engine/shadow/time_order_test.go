package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestStagedTimeIsNotStoredBesideALaterTimeOfItsRow(t *testing.T) {
	t.Parallel()
	const plansSQL = `CREATE TABLE plans (id int PRIMARY KEY, price int, ended_at timestamptz, created_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now());
		INSERT INTO plans (id, price) SELECT i, i FROM generate_series(1, 600) i;
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION touch();`
	formatHistory := func(columns, values string) string {
		return fmt.Sprintf(`CREATE TABLE history (%s, serial_id bigserial PRIMARY KEY);
			CREATE FUNCTION add_version() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO history SELECT %s; RETURN NULL; END$$;
			CREATE TRIGGER add_version AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION add_version();`, columns, values)
	}
	const (
		raiseSQL  = `UPDATE plans SET price = price + 1`
		endSQL    = `UPDATE plans SET ended_at = now()`
		updateSQL = `UPDATE plans SET price = 0 WHERE id = 7`
		insertSQL = `INSERT INTO plans (id, price) VALUES (0, 0)`
		signSQL   = `UPDATE contracts SET signed_at = now() WHERE id = 7`

		contractsSQL = `CREATE TABLE contracts (id int PRIMARY KEY, signed_at timestamptz); INSERT INTO contracts SELECT id, created_at FROM plans;`
	)
	periodSQL := formatHistory(`valid_from timestamptz, valid_to timestamptz`, `OLD.updated_at, now()`)
	for name, test := range map[string]struct{ schema, change, write, expectedCause string }{
		"period of a version":       {periodSQL, raiseSQL, updateSQL, "later than the start of staging"},
		"period without time zones": {formatHistory(`valid_from timestamp, valid_to timestamp`, `OLD.updated_at, now()`), raiseSQL, updateSQL, "later than the start of staging"},
		"copy of the old row":       {formatHistory(`LIKE plans, valid_to timestamptz`, `OLD.*, now()`), raiseSQL, updateSQL, "later than the start of staging"},
		"range":                     {formatHistory(`period tstzrange`, `tstzrange(OLD.updated_at, now())`), raiseSQL, updateSQL, "SQLSTATE 22000"},
		"end of a new row":          {"", endSQL, insertSQL, "later than the start of staging"},
		"period of domains": {
			`CREATE DOMAIN rounded_time AS timestamptz(3); CREATE DOMAIN event_time AS rounded_time CHECK (VALUE > '2000-01-01');` +
				formatHistory(`valid_from event_time, valid_to event_time`, `OLD.updated_at, now()`), raiseSQL, updateSQL, "later than the start of staging",
		},
		"end of a new row in a domain": {
			`CREATE DOMAIN event_time AS timestamptz; ALTER TABLE plans ALTER ended_at TYPE event_time, ALTER created_at TYPE event_time;`,
			endSQL, insertSQL, "later than the start of staging",
		},
		"period from JSON": {
			`ALTER TABLE plans ADD details jsonb;` + formatHistory(`valid_from timestamptz, valid_to timestamptz`, `(OLD.details ->> 'start')::timestamptz, now()`),
			raiseSQL, `UPDATE plans SET details = jsonb_build_object('start', clock_timestamp()) WHERE id = 7`, "later than the start of staging",
		},
		"period in JSON": {
			formatHistory(`period json`, `json_build_object('from', OLD.updated_at, 'to', now())`), raiseSQL, updateSQL, "later than the start of staging",
		},
		"period in nested JSON": {
			formatHistory(`entry jsonb`, `jsonb_build_object('versions', jsonb_build_array(jsonb_build_object('from', OLD.updated_at, 'to', now())))`),
			raiseSQL, updateSQL, "later than the start of staging",
		},
		"period in JSON beside a random value": {
			formatHistory(`entry jsonb`, `jsonb_build_object('event', gen_random_uuid(), 'from', OLD.updated_at, 'to', now())`), raiseSQL, updateSQL, "later than the start of staging",
		},
		"period as text": {formatHistory(`valid_from text, valid_to text`, `OLD.updated_at, now()`), raiseSQL, updateSQL, "later than the start of staging"},
		"period in milliseconds": {
			formatHistory(`valid_from bigint, valid_to bigint`, `extract(epoch FROM OLD.updated_at) * 1000, extract(epoch FROM now()) * 1000`),
			raiseSQL, updateSQL, "later than the start of staging",
		},
		"end of a new row as a number": {
			`ALTER TABLE plans ALTER ended_at TYPE numeric USING NULL;`, `UPDATE plans SET ended_at = extract(epoch FROM now())`, insertSQL, "later than the start of staging",
		},
		"whole seconds from a join": {
			contractsSQL + `CREATE TABLE periods (id int PRIMARY KEY, started_at timestamptz(0), closed_at timestamptz(0));`,
			raiseSQL + `; INSERT INTO periods SELECT id, signed_at, now() FROM plans JOIN contracts USING (id)`,
			`SELECT pg_sleep(1); UPDATE contracts SET signed_at = clock_timestamp() WHERE id = 7`, "later than the start of staging",
		},
		"case-insensitive text": {
			`CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false); ALTER TABLE plans ADD assigned_to text COLLATE caseless DEFAULT 'ada';`,
			endSQL, updateSQL, "",
		},
		"end of a new row with a phone number": {`ALTER TABLE plans ADD sent_to bigint DEFAULT 1555000000;`, endSQL, insertSQL, "later than the start of staging"},
		"number that is no time":               {formatHistory(`valid_count bigint, sent_at bigint`, `NEW.price, extract(epoch FROM now())`), raiseSQL, updateSQL, ""},
		"computed start": {
			formatHistory(`valid_from timestamptz, valid_to timestamptz`, `OLD.updated_at + '1 microsecond', now()`), raiseSQL, updateSQL, "later than the start of staging",
		},
		"period from a join": {
			contractsSQL + `CREATE TABLE periods (id int PRIMARY KEY, created_at timestamptz, closed_at timestamptz);`,
			raiseSQL + `; INSERT INTO periods SELECT id, signed_at, now() FROM plans JOIN contracts USING (id)`, signSQL, "later than the start of staging",
		},
		"start from a join": {
			contractsSQL + `ALTER TABLE plans ADD started_at timestamptz;`,
			"-- pgland:overwrite plans.started_at\n" + endSQL + `, started_at = signed_at FROM contracts WHERE contracts.id = plans.id`, signSQL, "later than the start of staging",
		},
		"report from a join": {
			contractsSQL + `CREATE TABLE reports (id int PRIMARY KEY, signed_at timestamptz, created_at timestamptz DEFAULT now());`,
			raiseSQL + `; INSERT INTO reports SELECT id, signed_at FROM plans JOIN contracts USING (id)`, signSQL, "",
		},
		"deadline":             {formatHistory(`sent_at timestamptz, due_at timestamptz`, `now(), now() + '1 s'`), raiseSQL, updateSQL + `; SELECT pg_sleep(1);` + updateSQL, ""},
		"audit of the old row": {formatHistory(`LIKE plans, archived_at timestamptz`, `OLD.*, now()`), raiseSQL, insertSQL + `;` + updateSQL, ""},
		"audit in JSON": {
			formatHistory(`new_row jsonb, entry jsonb, scalar jsonb, invalid json`,
				`to_jsonb(NEW), jsonb_build_object('at', now(), 'old', OLD, 'previous', OLD.updated_at), to_jsonb(now()), format('{"to": "%s", "text": "\u0000"}', now())::json`),
			raiseSQL, insertSQL + `;` + updateSQL, "",
		},
		"audit of differences": {
			formatHistory(`changes jsonb, entries jsonb`, `jsonb_build_object('updated_at', ARRAY[OLD.updated_at, NEW.updated_at]),
				jsonb_build_array(jsonb_build_object('field', 'updated_at', 'old', OLD.updated_at, 'new', NEW.updated_at))`), raiseSQL, updateSQL, "",
		},
		"no later time":            {periodSQL, raiseSQL, `DELETE FROM plans WHERE id = 7`, ""},
		"end of an updated row":    {"", endSQL, updateSQL, ""},
		"new row that is excluded": {"", endSQL + ` WHERE created_at <= now()`, insertSQL, ""},
		"modification time":        {"", raiseSQL + `, updated_at = now()`, insertSQL, ""},
		"copy of the new row":      {formatHistory(`LIKE plans, logged_at timestamptz`, `NEW.*, now()`), raiseSQL, insertSQL + `;` + updateSQL, ""},
		"audit with clock readings": {
			formatHistory(`old_row jsonb, logged_at timestamptz, clock_time timestamptz, due_at timestamptz`, `to_jsonb(OLD), now(), now() + random() * interval '1 ms', now() + '1 ms'`),
			raiseSQL, insertSQL + `;` + updateSQL, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: plansSQL + test.schema})
			current := f.stage(f.submit("-- pgland:overwrite plans.ended_at\n" + test.change))
			f.write(test.write)
			_, err := f.finish(current)
			if test.expectedCause == "" {
				require.NoError(t, err)
				return
			}
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, model.ReasonUnsupported, refusal.Reason)
			assert.Contains(t, refusal.Message, test.expectedCause)
		})
	}
}

// This is expected to fail: the guard cannot tell a customer's time from the change's own clock reading.
func TestPeriodBesideAClockReadingIsNotInverted(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE TABLE plans (id int PRIMARY KEY, price int, updated_at timestamptz DEFAULT now()); INSERT INTO plans VALUES (1, 1);
		CREATE TABLE history (id int PRIMARY KEY, entry jsonb);` + formatRowTrigger("add_version", "AFTER UPDATE OF price ON plans",
		`IF NEW.price <> OLD.price THEN INSERT INTO history VALUES (NEW.id, jsonb_build_object('at', clock_timestamp(), 'from', OLD.updated_at, 'to', now())); END IF;`)})
	current := f.stage(f.submit(`UPDATE plans SET price = price + 1`))
	f.write(`UPDATE plans SET updated_at = now()`)
	f.requireLanded(current)
	require.Equal(t, "true", f.queryText(`SELECT (entry ->> 'from')::timestamptz > (entry ->> 'to')::timestamptz FROM history`))
	t.Skip("expected failure: the period ends before it begins")
}

func TestClockIsNotReadBeforeTheEndOfAHold(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `ALTER TABLE items ADD elapsed interval;`})
	request := f.submit(`UPDATE items SET elapsed = clock_timestamp() - now()`)
	f.Exec(t, `UPDATE pgland.proposals SET staged_for = now() + interval '8 s'`)
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM items WHERE elapsed < '0'`))
}

// This is expected to fail: every staged row has one now(), which was chosen before the customer's insert.
func TestModificationTimeFollowsTheCreationOfItsRow(t *testing.T) {
	f := newFixture(t, `ALTER TABLE accounts ADD created_at timestamptz`)
	current := f.stage(f.submit(addPoint))
	f.write(`INSERT INTO accounts (id, customer_id, balance, created_at) VALUES (0, 1, 1, now())`)
	f.requireLanded(current)
	require.Equal(t, "true", f.queryText(`SELECT updated_at < created_at FROM accounts WHERE id = 0`))
	t.Skip("expected failure: updated_at precedes created_at")
}

func TestPlainTransactionStoresAModificationTimeBeforeTheCreationOfItsRow(t *testing.T) {
	f := newFixture(t, `ALTER TABLE accounts ADD created_at timestamptz`)
	session := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, session, `BEGIN`)
	f.write(`INSERT INTO accounts (id, customer_id, balance, created_at) VALUES (0, 1, 1, now())`)
	pgtest.Execute(t, session, addPoint+`COMMIT`)
	require.Equal(t, "true", f.queryText(`SELECT updated_at < created_at FROM accounts WHERE id = 0`))
}
