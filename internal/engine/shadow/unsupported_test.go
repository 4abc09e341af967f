package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

const restrictionsSQL = `
	CREATE TABLE published (id int PRIMARY KEY, value int); INSERT INTO published VALUES (1, 1);
	CREATE PUBLICATION warehouse FOR TABLE published;
	CREATE TABLE slugs (id int PRIMARY KEY, title text, slug text UNIQUE); INSERT INTO slugs VALUES (1, 'a', 'a');
	CREATE FUNCTION set_slug() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.slug := NEW.title; RETURN NEW; END';
	CREATE TRIGGER set_slug BEFORE UPDATE ON slugs FOR EACH ROW EXECUTE FUNCTION set_slug();
	CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE);
	INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1);
	CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE TRIGGER skip AFTER UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION skip();
	CREATE TABLE secrets (id int PRIMARY KEY, value int); ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
	CREATE TABLE logins (id int PRIMARY KEY, email text, login text GENERATED ALWAYS AS (lower(email)) STORED UNIQUE);
	CREATE TABLE grants (login text REFERENCES logins (login) ON UPDATE CASCADE);
	CREATE TABLE bookings (id int PRIMARY KEY, day int, span int4range GENERATED ALWAYS AS (int4range(day, day + 2)) STORED, EXCLUDE USING gist (span WITH &&));
	CREATE FUNCTION get_rate(id int) RETURNS int IMMUTABLE RETURN 1;
	CREATE TABLE invoices (id int PRIMARY KEY, views int, tax int GENERATED ALWAYS AS (get_rate(id)) STORED); INSERT INTO invoices SELECT generate_series(1, 3000), 0;
	CREATE OR REPLACE FUNCTION get_rate(id int) RETURNS int IMMUTABLE RETURN 1 + id / 3000;
	CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, value bigint);
	CREATE FUNCTION is_known(value int) RETURNS boolean IMMUTABLE RETURN value IN (SELECT id FROM customers);
	CREATE DOMAIN known AS int CHECK (is_known(VALUE));
	CREATE TABLE checked (id int PRIMARY KEY, value int CHECK (is_known(value))); CREATE TABLE typed (id int PRIMARY KEY, value known[]);
	CREATE TABLE expiring (id int PRIMARY KEY, expires_at timestamptz CHECK (expires_at > now()));
	CREATE TABLE ruled (id int PRIMARY KEY, value int); CREATE RULE announce AS ON UPDATE TO ruled DO ALSO NOTIFY changes;
	CREATE TABLE base (id int, value int); CREATE TABLE derived (PRIMARY KEY (id)) INHERITS (base);
	CREATE TABLE signed (id int PRIMARY KEY, author name);
	CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS 'BEGIN NEW.author := current_user; RETURN NEW; END';
	CREATE TRIGGER sign BEFORE UPDATE ON signed FOR EACH ROW EXECUTE FUNCTION sign();
	CREATE FUNCTION read_clock() RETURNS timestamptz STABLE SET TimeZone = 'UTC' RETURN now();
	CREATE FUNCTION add_risk(bigint, text) RETURNS bigint IMMUTABLE RETURN $1 + (SELECT max(risk) FROM customers);
	CREATE OPERATOR ### (LEFTARG = bigint, RIGHTARG = text, FUNCTION = add_risk)`

func TestRestrictionsAreReportedByTheRehearsal(t *testing.T) {
	f := newFixture(t, restrictionsSQL)
	for _, test := range [][2]string{
		{`UPDATE accounts SET handle = handle - 1`, "a unique value that another row has"},
		{`UPDATE accounts SET handle = -handle; UPDATE accounts SET handle = handle - 9000`, "cannot check their unique"},
		{`UPDATE accounts SET status = set_config('TimeZone', 'Asia/Tokyo', true)`, "function set_config"},
		{`UPDATE accounts SET status = status || statement_timestamp()`, "function statement_timestamp"},
		{`UPDATE accounts SET status = status || 'today'::date`, "'today'"},
		{`UPDATE accounts SET status = status || read_clock()`, "runs under SECURITY DEFINER or a SET clause"},
		{`UPDATE accounts SET points = points ### status`, "an operator or a cast that calls the function add_risk"},
		{`UPDATE accounts SET status = status || ctid`, "system column ctid"},
		{`INSERT INTO markers VALUES (nextval('ledger_id_seq')); UPDATE accounts SET points = currval('ledger_id_seq')`, "function currval"},
		{`INSERT INTO markers VALUES (nextval('ledger_id_seq'));` + addPoint + "-- pgland:check markers\nSELECT 1 AS markers WHERE currval('ledger_id_seq') = 0",
			"check markers cannot be staged"},
		{`UPDATE ledger SET amount = amount + 1`, "another column order"},
		{`UPDATE accounts SET status = status || current_schema`, "CURRENT_SCHEMA"},
		{`UPDATE accounts SET status = status || current_schemas(true)::text`, "function current_schemas"},
		{`UPDATE accounts SET status = status || current_setting('Work_Mem')`, "a setting that staging changes"},
		{`UPDATE accounts SET status = current_setting(status, true) || 'a' WHERE id < 0`, "a setting that staging changes"},
		{`DELETE FROM parents`, "public.children has no key"},
		{`UPDATE published SET value = value + 1`, "subscribers of publication warehouse"},
		{`UPDATE slugs SET title = title || 'b'`, "a trigger changes a column of public.slugs"},
		{`UPDATE secrets SET value = value + 1`, "row security"},
		{`UPDATE logins SET email = email || '!'`, "foreign key grants_login_fkey references"},
		{`UPDATE bookings SET day = day / 2`, "cannot check their unique or exclusion"},
		{`UPDATE invoices SET views = views + 1 WHERE id < 3000`, "differs from its expression"},
		{`CREATE TEMP TABLE sorted AS SELECT balance FROM accounts ORDER BY handle DESC; INSERT INTO orders (value) TABLE sorted`, "the order of an earlier ORDER BY"},
		{addPoint + `UPDATE accounts a SET points = points + (SELECT points FROM accounts b WHERE b.id = 5001 - a.id)`, "according to other rows of it"},
		{addPoint + `SET LOCAL TimeZone = 'Asia/Tokyo';` + addPoint, "after other statements"},
		{`DO 'BEGIN FOR i IN 1..2 LOOP UPDATE accounts SET points = points + i; END LOOP; END'`, "its DO block has a loop"},
		{`UPDATE customers SET risk = risk + 1; UPDATE accounts SET points = points + is_known(id)::int`, "reads public.customers, which the proposal has changed"},
		{`INSERT INTO orders (value) SELECT 1 FROM accounts; INSERT INTO orders (value) SELECT 2 FROM accounts`, "would interleave"},
		{`INSERT INTO orders OVERRIDING USER VALUE SELECT id, balance FROM accounts`, "OVERRIDING USER VALUE"},
		{`UPDATE accounts a SET points = nextval('ledger_id_seq') FROM (SELECT id FROM accounts ORDER BY handle DESC) sorted WHERE sorted.id = a.id`, "in the order of ORDER BY"},
		{addPoint + `INSERT INTO orders (value) VALUES ((SELECT max(risk) FROM customers)), (2)`, "VALUES has subqueries"},
		{`MERGE INTO orders USING (SELECT id FROM accounts ORDER BY id) a ON value = a.id
			WHEN NOT MATCHED AND a.id % 2 = 0 THEN INSERT (value) VALUES (a.id) WHEN NOT MATCHED THEN INSERT (value) VALUES (-a.id)`, "several INSERT actions"},
		{`UPDATE checked SET value = value + 1`, "reads the table customers"},
		{`UPDATE typed SET value = ARRAY[id]`, "reads the table customers"},
		{`UPDATE expiring SET expires_at = expires_at + '1 day'`, "reads the time"},
		{`UPDATE signed SET author = lower(author)`, "depends on the current user"},
		{`UPDATE ruled SET value = value + 1`, "the rule announce"},
		{`UPDATE derived SET value = value + 1`, "relispartition = false"},
	} {
		restriction := f.rehearse(test[0]).Evidence.Shadow.Restriction
		if assert.NotNil(t, restriction, test[0]) {
			assert.Equal(t, model.ReasonUnsupported, restriction.Reason)
			assert.Contains(t, restriction.Message, test[1], test[0])
			assert.NotEmpty(t, restriction.Hint)
		}
	}
}

// PostgreSQL prints these expressions without the schema of their operator, so a copy of them would compare as text does.
func TestDefinitionThatCannotNameItsOperatorIsDeclined(t *testing.T) {
	t.Parallel()
	const (
		indexError = "an operator outside pg_catalog"
		pathError  = "not in the search path"
	)
	for name, test := range map[string]struct{ schema, expectedRestriction string }{
		"NULLIF":           {`CREATE UNIQUE INDEX ON items (NULLIF(note, ''));`, indexError},
		"IS DISTINCT FROM": {`CREATE INDEX ON items (id) WHERE note IS DISTINCT FROM 'N7';`, indexError},
		"CASE":             {`CREATE INDEX ON items ((CASE note WHEN 'N7' THEN 1 END));`, indexError},
		"plain comparison": {`CREATE INDEX ON items (note) WHERE note <> 'N7';`, ""},
		"list of varchar":  {`ALTER TABLE items ADD state varchar(9); CREATE INDEX ON items (id) WHERE note <> '' AND state IN ('a', 'b');`, ""},
		"built-in type":    {`CREATE INDEX ON items (note, NULLIF(value, 7));`, ""},
		"trigger condition": {
			`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER skip BEFORE UPDATE ON items FOR EACH ROW WHEN (OLD.note IS NOT DISTINCT FROM 'frozen') EXECUTE FUNCTION skip();`, pathError,
		},
		"unvalidated constraint": {`ALTER TABLE items ADD CHECK (note IS DISTINCT FROM 'frozen') NOT VALID;`, pathError},
		"view":                   {`CREATE OR REPLACE VIEW active_items AS SELECT id FROM items WHERE note IS DISTINCT FROM 'frozen';`, pathError},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: extensionsSQL + itemsSQL + `ALTER TABLE items ALTER note TYPE extensions.citext;
				CREATE VIEW active_items AS SELECT id FROM items; SET search_path = public, extensions;` + test.schema + `RESET search_path;`})
			f.requireRestrictions(map[string]string{`UPDATE items SET value = value + 1 WHERE id IN (TABLE active_items)`: test.expectedRestriction})
		})
	}
}

// PostgreSQL builds an index under the search path pg_catalog, where a function's body compares citext as text.
func TestIndexWhoseFunctionCanDependOnTheSearchPathIsDeclined(t *testing.T) {
	t.Parallel()
	const restriction = "has no SET search_path clause"
	for name, test := range map[string]struct{ definition, expectedRestriction string }{
		"argument":      {`(note citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT note LIKE 'N1%'$$`, restriction},
		"cast":          {`(note text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT note::public.citext LIKE 'N1%'$$`, restriction},
		"nested call":   {`(note citext) RETURNS bool IMMUTABLE RETURN is_second(note)`, restriction},
		"handler":       {`(note text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN is_second(note); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'`, restriction},
		"safe cast":     {`(note text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN note::int > 0; EXCEPTION WHEN invalid_text_representation THEN RETURN NULL; END'`, ""},
		"own path":      {`(note citext) RETURNS bool IMMUTABLE LANGUAGE sql SET search_path = public AS $$SELECT note LIKE 'N1%'$$`, ""},
		"bound body":    {`(note citext) RETURNS bool IMMUTABLE RETURN note LIKE 'N1%'`, ""},
		"built-in type": {`(note text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT note LIKE 'N1%'$$`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: `CREATE EXTENSION citext;` + itemsSQL + `ALTER TABLE items ALTER note TYPE citext;
				CREATE FUNCTION is_second(note citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT note LIKE 'N2%'$$;
				CREATE FUNCTION is_first` + test.definition + `; CREATE INDEX ON items (id) WHERE is_first(note);`})
			f.requireRestrictions(map[string]string{incrementSQL: test.expectedRestriction})
		})
	}
}
