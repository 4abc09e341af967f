package shadow_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/model"
)

// scenario is a change with its own schema. Customers run staged after the rows are staged,
// and each statement of mirrored, in its own transaction, just before the swap.
type scenario struct {
	schema   string
	change   string
	staged   string
	mirrored string
	// overwrites has the argument of each overwrite directive.
	overwrites []string
	// needsVersion18 skips the scenario on an earlier PostgreSQL.
	needsVersion18 bool
}

const (
	// extensionsSQL puts citext and its operators outside the search path.
	extensionsSQL = `CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;`
	itemsSQL      = `CREATE TABLE items (id int PRIMARY KEY, value int, note text); INSERT INTO items SELECT i, i, 'n' || i FROM generate_series(1, 4500) i;`
	incrementSQL  = `UPDATE items SET value = value + 1;`
	familySQL     = `
		CREATE TABLE parents (id int PRIMARY KEY, is_old boolean); INSERT INTO parents SELECT i, i % 2 = 0 FROM generate_series(1, 3000) i;
		CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE, value int); CREATE INDEX ON children (parent_id);
		INSERT INTO children SELECT i, 1 + i % 2900, i FROM generate_series(1, 4500) i;`
	// dumpTablesSQL leaves out the columns named serial_id and written_at.
	dumpTablesSQL = `SELECT string_agg(relname || query_to_xml(format(
		'SELECT count(*), md5(string_agg(r, '''' ORDER BY r)) FROM (SELECT (to_jsonb(t) - ''serial_id'' - ''written_at'')::text FROM %s t) dumped (r)', oid::regclass),
		true, true, '')::text, '' ORDER BY oid::regclass::text) FROM pg_class WHERE relkind = 'r' AND pgland.is_user_schema(relnamespace::regnamespace::name)`
)

func newKeyScenario(typeName, value, first, second string) scenario {
	return scenario{
		schema: extensionsSQL + `CREATE TYPE size AS ENUM ('small', 'large'); CREATE DOMAIN code AS varchar(9) CHECK (VALUE <> '');
			CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			CREATE TABLE items (key ` + typeName + `, id int, value int, PRIMARY KEY (key, id));
			INSERT INTO items SELECT ` + value + `, i, i FROM generate_series(1, 4500) i; INSERT INTO items VALUES ('` + first + `', 0, 0);`,
		change:   incrementSQL + "\n-- pgland:check total\nSELECT 1 WHERE (SELECT count(*) FROM pgland_new.items) <> 4501",
		staged:   `UPDATE items SET key = '` + second + `' WHERE id = 0; UPDATE items SET value = -value WHERE id % 2 = 0`,
		mirrored: `UPDATE items SET value = 7 WHERE id IN (0, 1)`,
	}
}

var scenarios = map[string]scenario{
	"char key":      newKeyScenario("char(8)", "i % 70", "a", "b "),
	"enum key":      newKeyScenario("size", "(enum_range(NULL::size))[1 + i % 2]", "small", "large"),
	"domain key":    newKeyScenario("code", "i % 70", "a", "b"),
	"numeric key":   newKeyScenario("numeric", "i % 70 / 3.0", "1.0", "1.00"),
	"float key":     newKeyScenario("float8", "i % 70 / 3.0", "0", "-0"),
	"interval key":  newKeyScenario("interval", "i % 70 * interval '1 hour'", "1 day", "24 hours"),
	"array key":     newKeyScenario("text[]", "ARRAY['\"(', (i % 70)::text]", "{a}", "{a,NULL}"),
	"citext key":    newKeyScenario("extensions.citext", "chr(65 + i % 58)", "abc", "ABC"),
	"caseless key":  newKeyScenario("text COLLATE caseless", "chr(65 + i % 58)", "abc", "ABC"),
	"plain storage": {schema: itemsSQL + `UPDATE items SET note = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 999) i) WHERE id = 4000; ALTER TABLE items ALTER note SET STORAGE PLAIN;`, change: incrementSQL, mirrored: `UPDATE items SET value = 0 WHERE id = 4000`},
	"index methods": {
		schema: itemsSQL + `CREATE INDEX ON items USING hash (value); CREATE INDEX ON items USING gin ((ARRAY[value])); CREATE INDEX ON items USING brin (value);
			CREATE INDEX ON items USING spgist (note); ALTER TABLE items ADD EXCLUDE USING gist (int4range(id, id + 1) WITH &&);`,
		change: incrementSQL, staged: `UPDATE items SET value = 0 WHERE id = 1`, mirrored: `UPDATE items SET note = '' WHERE id = 2`,
	},
	"deferred unique": {
		schema: itemsSQL + `ALTER TABLE items ADD UNIQUE (note) DEFERRABLE INITIALLY DEFERRED;`, change: incrementSQL,
		mirrored: `UPDATE items SET note = 'n' || 3 - id WHERE id IN (1, 2)`,
	},
	"shift of a deferred unique column": {
		schema: itemsSQL + `ALTER TABLE items ADD UNIQUE (value) DEFERRABLE;`, change: incrementSQL, staged: `UPDATE items SET value = 4501 - id`,
	},
	"backfill under a check that is not valid": {
		schema: itemsSQL + `ALTER TABLE items ADD code text, ADD CHECK (code IS NOT NULL) NOT VALID;`, change: `UPDATE items SET code = note WHERE code IS NULL AND id > 9`,
		staged: `UPDATE items SET code = 'a' WHERE id = 20`, mirrored: `UPDATE items SET code = 'b' WHERE id = 21`,
	},
	"constraints of version 18": {
		overwrites: []string{"items.code"},
		schema: itemsSQL + `ALTER TABLE items ADD code text, ADD NOT NULL code NOT VALID, ADD CHECK (value < 0) NOT ENFORCED,
			ADD FOREIGN KEY (value) REFERENCES items NOT ENFORCED, ADD doubled int GENERATED ALWAYS AS (value * 2) VIRTUAL CHECK (doubled >= 0);`,
		change:   "UPDATE items SET code = note, value = doubled WHERE id > 9;\n-- pgland:check old\nSELECT id FROM pgland_old.items WHERE doubled IS NULL",
		mirrored: `UPDATE items SET code = 'b' WHERE id = 21`, needsVersion18: true,
	},
	"backfill of a unique column": {
		schema: itemsSQL + `ALTER TABLE items ADD code text UNIQUE;`, change: `UPDATE items SET code = upper(note)`,
		staged: `UPDATE items SET note = 'n' || 4501 - id`, mirrored: `UPDATE items SET note = 'x' WHERE id = 1; UPDATE items SET note = 'n4500' WHERE id = 2`,
	},
	"unique generated column": {
		schema: itemsSQL + `ALTER TABLE items ADD code text GENERATED ALWAYS AS (upper(note)) STORED UNIQUE;`, change: `UPDATE items SET note = note || '!'`,
		staged: `UPDATE items SET note = 'x' WHERE id = 1`,
	},
	"rows leave a partial unique index": {
		schema: itemsSQL + `CREATE UNIQUE INDEX ON items (lower(note)) WHERE value > 0;`, change: `UPDATE items SET value = -abs(value) WHERE id % 2 = 0`,
		staged: `UPDATE items SET value = -1, note = 'n1' WHERE id = 2`,
	},
	"backfill of a foreign key": {
		schema: familySQL + itemsSQL + `ALTER TABLE items ADD parent_id int REFERENCES parents; CREATE INDEX ON items (value);`,
		change: `UPDATE items i SET parent_id = c.parent_id FROM children c WHERE c.id = i.value`,
		staged: `DELETE FROM parents WHERE id = 7; INSERT INTO parents VALUES (-1)`, mirrored: `DELETE FROM parents WHERE id = 8; UPDATE items SET value = 1 WHERE id = 9`,
	},
	"join through a third table": {
		schema: familySQL + itemsSQL + `CREATE INDEX ON items (value);`,
		change: `UPDATE items i SET note = p.is_old::text FROM children c JOIN parents p ON p.id = c.parent_id WHERE c.id = i.value`,
		staged: `UPDATE parents SET is_old = NULL WHERE id = 7`, mirrored: `UPDATE children SET parent_id = 7 WHERE id = 9; UPDATE parents SET is_old = NULL WHERE id = 3`,
	},
	"join with a grouped subquery": {
		schema: familySQL + `ALTER TABLE parents ADD total bigint;`,
		change: `UPDATE parents p SET total = s.total FROM (SELECT parent_id, sum(value) AS total FROM children GROUP BY 1) s WHERE s.parent_id = p.id`,
		staged: `UPDATE children SET parent_id = 2999 WHERE id = 5`, mirrored: `DELETE FROM children WHERE id = 9; UPDATE parents SET is_old = NULL WHERE id = 3`,
	},
	"deletion of duplicates": {
		overwrites: []string{"items.*"},
		schema:     itemsSQL + `UPDATE items SET value = id % 1000; CREATE INDEX ON items (value);`,
		change:     `DELETE FROM items a USING items b WHERE a.value = b.value AND a.id > b.id`,
		staged:     `DELETE FROM items WHERE id = 5`, mirrored: `INSERT INTO items VALUES (-1, 6)`,
	},
	"cascades": {
		overwrites: []string{"parents.*", "children.*", "toys.child_id"},
		schema: familySQL + `CREATE TABLE toys (id int PRIMARY KEY, child_id int REFERENCES children ON DELETE SET NULL); CREATE INDEX ON toys (child_id);
			INSERT INTO toys SELECT id, id FROM children;`,
		change: `DELETE FROM parents WHERE is_old`,
		staged: `UPDATE parents SET is_old = NOT is_old WHERE id % 5 > 0; INSERT INTO parents VALUES (-1, true); INSERT INTO children VALUES (-1, -1); INSERT INTO toys VALUES (-1, -1)`,
		mirrored: `INSERT INTO children VALUES (-2, 10), (-3, 5); UPDATE toys SET child_id = 9 WHERE id = 1; DELETE FROM parents WHERE id = 20;
			UPDATE parents SET is_old = NOT is_old WHERE id IN (30, 35)`,
	},
	"children are deleted before their parents": {
		overwrites: []string{"parents.*", "children.*"},
		schema:     strings.Replace(familySQL, "ON DELETE CASCADE", "", 1),
		change:     `DELETE FROM children WHERE parent_id IN (SELECT id FROM parents WHERE is_old); DELETE FROM parents WHERE is_old`,
		staged:     `UPDATE parents SET is_old = NOT is_old WHERE id < 9`, mirrored: `INSERT INTO children VALUES (-2, 10), (-3, 11)`,
	},
	"move to an archive": {
		overwrites: []string{"items.*"},
		schema:     itemsSQL + `CREATE TABLE archive (LIKE items, PRIMARY KEY (id));`,
		change:     `WITH moved AS (DELETE FROM items WHERE value % 3 = 0 RETURNING *) INSERT INTO archive SELECT * FROM moved ORDER BY id`,
		staged:     `UPDATE items SET value = value + 1 WHERE id < 9`, mirrored: `UPDATE items SET value = value + 1 WHERE id IN (11, 12)`,
	},
	"audit trigger": {
		schema: itemsSQL + `CREATE SCHEMA audit; CREATE DOMAIN audit.actor AS text DEFAULT 'nobody';
			CREATE TABLE audit.events (serial_id serial PRIMARY KEY, source text, image jsonb, actor audit.actor);
			CREATE FUNCTION audit.record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			  INSERT INTO audit.events (source, image) VALUES (concat(TG_NAME, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_OP, TG_ARGV[0]), to_jsonb(NEW)); RETURN NULL; END; $$;
			CREATE TRIGGER audited AFTER UPDATE ON items FOR EACH ROW WHEN ((NEW.value > 3 AND NEW.note > '') IS NOT NULL) EXECUTE FUNCTION audit.record_event('x');`,
		change: incrementSQL, staged: `UPDATE items SET note = NULL WHERE id IN (1, 9)`, mirrored: `UPDATE items SET value = 0 WHERE id = 2`,
	},
	"trigger with its own user and search path": {
		schema: itemsSQL + `CREATE SCHEMA audit; CREATE TABLE audit.events (serial_id serial PRIMARY KEY, value int, written_at timestamptz);
			CREATE TABLE events (LIKE audit.events INCLUDING ALL); CREATE FUNCTION audit.scale(int) RETURNS int RETURN $1 * 2;
			CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = audit, public
			  AS 'BEGIN INSERT INTO events (value, written_at) VALUES (scale(NEW.value), now()); RETURN NULL; END';
			CREATE TRIGGER audited AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_event();`,
		change: incrementSQL, mirrored: `UPDATE items SET value = 0 WHERE id = 2`,
	},
	"trigger that also fires on insert": {
		schema: itemsSQL + `CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := concat(NEW.note, ''+''); RETURN NEW; END';
			CREATE TRIGGER marked BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION mark();`,
		change: `UPDATE items SET value = value + 1 WHERE id % 2 = 0`, mirrored: `UPDATE items SET value = 0 WHERE id = 3`,
	},
	"text search trigger": {
		overwrites: []string{"items.words"},
		schema: itemsSQL + `ALTER TABLE items ADD words tsvector;
			CREATE TRIGGER indexed BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', note);`,
		change: `UPDATE items SET note = note || ' paid'`, mirrored: `UPDATE items SET note = 'refunded' WHERE id = 2`,
	},
	"constant row that references a busy table": {
		schema: familySQL, change: `UPDATE parents SET is_old = NOT is_old; INSERT INTO children VALUES (-1, 1)`,
		staged: `INSERT INTO parents VALUES (-1); DELETE FROM parents WHERE id = 2999`, mirrored: `UPDATE parents SET is_old = true WHERE id = 1`,
	},
	"stale generated column in a target": {
		schema: itemsSQL + `CREATE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN 1;
			CREATE TABLE taxes (id int PRIMARY KEY, tax int GENERATED ALWAYS AS (id * get_rate()) STORED); INSERT INTO taxes VALUES (-1);
			CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN 2;`,
		change: `INSERT INTO taxes SELECT id FROM items`,
	},
	"a user's function named now": {
		schema: itemsSQL + `CREATE SCHEMA legacy; CREATE FUNCTION legacy.now() RETURNS timestamptz STABLE RETURN '2001-02-03'::timestamptz;`,
		change: `UPDATE items SET note = note || legacy.now()`, mirrored: `UPDATE items SET value = 0 WHERE id = 2`,
	},
	"partition chosen by a serial column": {
		schema: `CREATE TABLE entries (serial_id serial PRIMARY KEY, value int) PARTITION BY LIST (serial_id);
			CREATE TABLE rehearsed PARTITION OF entries FOR VALUES IN (1); CREATE TABLE others PARTITION OF entries DEFAULT;`,
		change: `INSERT INTO entries (value) VALUES (1)`,
	},
	"explicit identity values": {
		schema: itemsSQL + `CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);`,
		change: `INSERT INTO orders OVERRIDING SYSTEM VALUE SELECT -id FROM items`,
	},
	"many partitions": {
		overwrites: []string{"items.*"},
		schema: `CREATE TABLE items (id int PRIMARY KEY, value int) PARTITION BY RANGE (id); CREATE INDEX ON items (value);
			CREATE TABLE others PARTITION OF items DEFAULT PARTITION BY HASH (id);
			DO $$ BEGIN FOR i IN 0..19 LOOP
			  EXECUTE format('CREATE TABLE items_%s PARTITION OF items FOR VALUES FROM (%s) TO (%s)', i, i * 100, i * 100 + 100);
			  EXECUTE format('CREATE TABLE others_%s PARTITION OF others FOR VALUES WITH (MODULUS 20, REMAINDER %1$s)', i); END LOOP; END $$;
			INSERT INTO items SELECT i, i FROM generate_series(1, 4500) i;`,
		change: incrementSQL + `DELETE FROM items WHERE value % 7 = 0`,
		staged: `UPDATE items SET id = -id, value = value + 1 WHERE id % 3 = 0`, mirrored: `UPDATE items SET value = 6 WHERE id IN (1, 4000); DELETE FROM items WHERE id = 2`,
	},
}

// startScenario returns a leader on a database with the schema of s.
func startScenario(t *testing.T, s scenario) *fixture {
	t.Helper()
	t.Parallel()
	if s.needsVersion18 && (&fixture{Database: installtest.NewDatabase(t, ""), t: t}).queryText(`current_setting('server_version_num')`) < "18" {
		t.Skip("the schema needs PostgreSQL 18")
	}
	database := installtest.NewDatabase(t, s.schema+"ANALYZE")
	return startLeader(t, database, database.ServiceURL)
}

func TestOrdinarySchemasGiveTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, s := range scenarios {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, s)
			f.requireMirror()
			f.requireResultOfPlainSQL(s, name != "cascades")
		})
	}
}

// requireResultOfPlainSQL lands s. With expectsMirror, the mirror must survive s.mirrored.
func (f *fixture) requireResultOfPlainSQL(s scenario, expectsMirror bool) {
	t := f.t
	serial := &fixture{Database: installtest.NewDatabase(t, s.schema), t: t, config: f.config}
	source := "-- pgland:drift 100%\n" + s.change
	for _, name := range s.overwrites {
		source = "-- pgland:overwrite " + name + "\n" + source
	}
	current := f.stage(f.submit(source))
	f.write(s.staged)
	serial.write(s.staged)
	f.beforeSwap = func() {
		writeMirrored([]string{s.mirrored}, f, serial)
		if expectsMirror {
			assert.Equal(t, "true", f.queryText(isMirrorRunningSQL), f.queryText(`SELECT min(cause) FROM pgland_shadow.mirror_failures`))
		}
	}
	result := f.requireLanded(current)
	f.waitForCleanup()

	expected := serial.rehearse(source)
	assert.Equal(t, formatCounts(&expected.Result), formatCounts(result))
	f.requireSameEffects(expected.Effects)
	// Generated values differ, and a captured row has no virtual columns.
	if !strings.Contains(s.schema, "serial_id") && !s.needsVersion18 {
		f.requireSameWrites(expected, result)
	}
	change, _, _ := strings.Cut(s.change, "-- pgland:")
	serial.write(change)
	assert.Equal(t, serial.queryText(dumpTablesSQL), f.queryText(dumpTablesSQL))
	assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`), "staging started again")
	f.requireValidIndexes()
}

// Plain SQL fails after each write, which follows the rehearsal.
func TestConstraintsHoldAgainstLaterWrites(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"foreign key with its own operator": {
			schema: extensionsSQL + itemsSQL + `ALTER TABLE items ALTER note TYPE extensions.citext, ADD UNIQUE (note);
				CREATE TABLE orders (note extensions.citext REFERENCES items (note));`,
			change: `DELETE FROM items WHERE value > 9`, staged: `INSERT INTO orders VALUES ('N4000')`,
		},
		"parent of a backfilled reference": {
			schema: familySQL + itemsSQL + `ALTER TABLE items ADD parent_id int REFERENCES parents;`,
			change: `UPDATE items SET parent_id = 1 + value / 2`, staged: `DELETE FROM parents WHERE id = 2000`,
		},
		"parent of a generated reference": {
			schema: familySQL + itemsSQL + `ALTER TABLE items ADD parent_id int GENERATED ALWAYS AS (1 + value / 4) STORED REFERENCES parents;`,
			change: `UPDATE items SET value = value * 2`, staged: `DELETE FROM parents WHERE id = 2000`,
		},
		"parent of an inserted row": {
			schema: familySQL + itemsSQL, change: `INSERT INTO children SELECT -id, 1 + value / 2 FROM items`, staged: `DELETE FROM parents WHERE id = 2000`,
		},
		"parent of a constant row": {schema: familySQL, change: `INSERT INTO children VALUES (-1, 2999)`, staged: `DELETE FROM parents WHERE id = 2999`},
		"child that is not deleted": {
			schema: strings.Replace(familySQL, "ON DELETE CASCADE", "", 1),
			change: `DELETE FROM children WHERE value > 0; DELETE FROM parents WHERE is_old`, staged: `UPDATE children SET value = 0 WHERE id = 1`,
		},
		"unique generated column": {
			schema: itemsSQL + `ALTER TABLE items ADD code text GENERATED ALWAYS AS (note || '') STORED UNIQUE;`,
			change: `UPDATE items SET note = lower(note) || '!'`, staged: `UPDATE items SET note = 'N1' WHERE id = 4000`,
		},
		"unique value that another row still has": {
			schema: itemsSQL + `ALTER TABLE items ADD UNIQUE (value);`, change: `UPDATE items SET value = value + 10000`, staged: `UPDATE items SET value = 10001 WHERE id = 4000`,
		},
		"check that is not valid": {
			schema: itemsSQL + `ALTER TABLE items ADD CHECK (value BETWEEN 2 AND 5000) NOT VALID;`, change: incrementSQL, staged: `UPDATE items SET value = 5000 WHERE id = 4000`,
		},
		"check on one partition": {
			schema: scenarios["many partitions"].schema + `ALTER TABLE items_3 ADD CHECK (value < 500);`, change: incrementSQL, staged: `UPDATE items SET value = 499 WHERE id = 333`,
		},
		"exclusion on a column generated from a trigger's": {
			schema: itemsSQL + `ALTER TABLE items ADD written_at timestamptz, ADD slot int GENERATED ALWAYS AS (CASE WHEN written_at IS NULL THEN id ELSE value END) STORED,
				ADD EXCLUDE (slot WITH =); CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.written_at := now(); RETURN NEW; END';
				CREATE TRIGGER touch BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION touch();`,
			change: `UPDATE items SET note = note || '!'`, staged: `INSERT INTO items VALUES (-1, 1)`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, s)
			current := f.stage(f.submit(s.change))
			f.beforeSwap = func() { f.write(s.staged) }
			_, err := f.finish(current)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			f.waitForCleanup()
			_, plainError := f.Connect(t).Exec(t.Context(), s.change)
			require.ErrorContains(t, plainError, "SQLSTATE 23")
			if refusal.Reason != model.ReasonUnsupported {
				assert.ErrorContains(t, plainError, "(SQLSTATE "+refusal.SQLState+")")
			}
		})
	}
}
