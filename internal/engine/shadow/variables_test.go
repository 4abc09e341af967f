package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each trigger looks up another value than the one that is stored.
func TestLookupByAFieldThatIsNotStoredIsNotStale(t *testing.T) {
	t.Parallel()
	const lookupSQL = `INSERT INTO history SELECT coalesce(NEW.id, OLD.id), rate FROM rates WHERE code = `
	for name, test := range map[string]struct{ body, change string }{
		"assigned after the write": {`NEW.note := 'default'; ` + lookupSQL + `NEW.note`, incrementSQL},
		"NEW of a deletion":        {lookupSQL + `coalesce(NEW.note, 'default')`, `DELETE FROM items`},
		"NEW in a disjunction":     {lookupSQL + `NEW.note OR code = 'default'`, `DELETE FROM items`},
		"NEW in a subquery":        {lookupSQL + `coalesce((SELECT r.code FROM rates r WHERE r.code = NEW.note), 'default')`, `DELETE FROM items`},
		"OLD of an insert":         {lookupSQL + `coalesce(OLD.note, 'default')`, `INSERT INTO items SELECT -id, value, note FROM items`},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE rates (code text PRIMARY KEY, rate int); INSERT INTO rates VALUES ('default', 3);
				CREATE TABLE history (id int PRIMARY KEY, rate int);
				CREATE FUNCTION record_rate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + test.body + `; RETURN NULL; END$$;
				CREATE TRIGGER recorded AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_rate();`})
			current := f.stage(f.submit(test.change))
			f.write(`UPDATE rates SET rate = 9`)
			f.requireLanded(current)
			assert.Equal(t, "9", f.queryText(`SELECT min(rate) FROM history`))
		})
	}
}

// The query of the other operation's branch finds no row, because its record is NULL.
func TestLookupByANullRecordDoesNotRestartStaging(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{"delete": `DELETE FROM items WHERE id > 1`, "insert": `INSERT INTO items SELECT -id, value, note FROM items`} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates SELECT id, 3 FROM items;
				CREATE INDEX ON items (value); CREATE TABLE history (id int PRIMARY KEY, rate int);
				CREATE FUNCTION record_rate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
				  IF TG_OP = 'DELETE' THEN INSERT INTO history VALUES (OLD.id, (SELECT rate FROM rates WHERE id = OLD.value));
				  ELSE INSERT INTO history VALUES (NEW.id, (SELECT rate FROM rates WHERE rate > 0 AND NEW.value = id)); END IF;
				  RETURN NULL; END$$;
				CREATE TRIGGER recorded AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_rate();`})
			current := f.stage(f.submit(change))
			f.write(`UPDATE rates SET rate = 9 WHERE id = 7`)
			f.requireLanded(current)
			assert.Equal(t, "7", f.queryText(`SELECT abs(id) FROM history WHERE rate = 9`))
			assert.Equal(t, "1", f.getJobCount())
		})
	}
}

func TestLookupByANullRecordWithAnEqualityThatIsNotStrictIsNotStale(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE rates (code text PRIMARY KEY, rate int); INSERT INTO rates VALUES ('0', 3);
		CREATE TABLE history (id int PRIMARY KEY, rate int);
		CREATE FUNCTION matches_code(text, int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT $1 OPERATOR(pg_catalog.=) coalesce($2, 0)::text';
		CREATE OPERATOR = (LEFTARG = text, RIGHTARG = int, FUNCTION = matches_code);
		CREATE FUNCTION record_rate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		  INSERT INTO history SELECT OLD.id, rate FROM rates WHERE code = NEW.value; RETURN NULL; END$$;
		CREATE TRIGGER recorded AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_rate();`})
	current := f.stage(f.submit(`DELETE FROM items`))
	f.write(`UPDATE rates SET rate = 9`)
	f.requireLanded(current)
	assert.Equal(t, "9", f.queryText(`SELECT min(rate) FROM history`))
}

// The rehearsal has one fee, so the comparison cannot notice another order or grouping.
func TestVariableThatPostgreSQLMayNotSubstituteIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE fees (id int PRIMARY KEY, fee int, day int); INSERT INTO fees VALUES (1, 1, 1);`})
	for _, statement := range []string{
		`SELECT f.fee, f.day INTO fee, day FROM fees f ORDER BY day DESC LIMIT 1`,
		`SELECT sum(q.fee) INTO fee FROM (SELECT DISTINCT ON (day) f.fee, f.day FROM fees f) q`,
		`SELECT count(*) INTO fee FROM (SELECT f.id + 1 AS day FROM (SELECT id FROM fees) f GROUP BY GROUPING SETS ((day), (f.id + 1))) q`,
		`CREATE TEMP TABLE limited (fee int CHECK (fee > 0)); fee := 1`,
	} {
		rehearsed := f.rehearse(`DO $$DECLARE fee int; day int; BEGIN ` + statement + `; UPDATE items SET value = value + fee; END$$`)
		require.NotNil(t, rehearsed.Evidence.Shadow.Restriction, statement)
		assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, "a variable's name", statement)
	}
}

// Otherwise the subquery's name would refer to the column of items.
func TestVariableGivesItsNameToAnOutputColumn(t *testing.T) {
	s := scenario{
		schema: itemsSQL + `UPDATE items SET value = 7;`, staged: `UPDATE items SET value = 8 WHERE id = 1`,
		change: `DO $$DECLARE value int := 7; BEGIN CREATE TEMP TABLE chosen AS SELECT value; END$$; UPDATE items SET note = (SELECT value FROM chosen)`,
	}
	startScenario(t, s).requireResultOfPlainSQL(s, false)
}

func TestCollationOfAVariableIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	for declarations, isRestriction := range map[string]bool{
		`bound text COLLATE "POSIX" := 'm';`:                                       true,
		`first int := (SELECT 1 AS begin); bound CONSTANT text COLLATE "C" = 'm';`: true,
		`bound text := 'm' COLLATE "POSIX";`:                                       false,
		`bound text DEFAULT 'm' COLLATE "POSIX";`:                                  false,
	} {
		rehearsed := f.rehearse(`DO $$DECLARE ` + declarations + ` BEGIN UPDATE items SET value = value + 1 WHERE id::text COLLATE "C" < bound; END$$`)
		if !isRestriction {
			assert.Nil(t, rehearsed.Evidence.Shadow.Restriction, declarations)
		} else if assert.NotNil(t, rehearsed.Evidence.Shadow.Restriction, declarations) {
			assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, "COLLATE", declarations)
		}
	}
}
