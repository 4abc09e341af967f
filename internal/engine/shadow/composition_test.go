package shadow_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/model"
)

const (
	totalsSQL = `CREATE TABLE totals (parent_id int PRIMARY KEY, total bigint NOT NULL, note text DEFAULT 'new');
		INSERT INTO totals SELECT i, 1, 'old' FROM generate_series(1, 3000, 2) i;`
	// moveChildrenSQL empties a group, creates one and changes others. Half of the rows are more than one round repairs.
	moveChildrenSQL = `UPDATE children SET value = value + 1 WHERE id % 2 = 0; UPDATE children SET parent_id = 2999 WHERE parent_id = 5; DELETE FROM children WHERE id = 9`
	lastWritesSQL   = `INSERT INTO children VALUES (-1, 7, -5), (-2, 2998, 9000), (-3, NULL, 1); UPDATE parents SET is_old = NOT is_old WHERE id IN (3, 4); DELETE FROM parents WHERE id = 20`
	counterSQL      = `ALTER TABLE parents ADD total bigint NOT NULL DEFAULT 0;
		CREATE FUNCTION count_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF TG_OP <> 'INSERT' THEN UPDATE parents SET total = total - OLD.value WHERE id = OLD.parent_id; END IF;
		  IF TG_OP <> 'DELETE' THEN UPDATE parents SET total = total + NEW.value WHERE id = NEW.parent_id; END IF;
		  RETURN NULL; END $$;
		CREATE TRIGGER counted AFTER INSERT OR UPDATE OR DELETE ON children FOR EACH ROW EXECUTE FUNCTION count_child();`
	sumChildrenSQL = `SELECT parent_id, sum(value) AS total FROM children WHERE parent_id IS NOT NULL GROUP BY 1`
	doubleSQL      = "UPDATE children SET value = value * 2 WHERE value % 3 > 0;\n"
)

// compositions have a schema beyond familySQL and totalsSQL, and a change.
var compositions = map[string][2]string{
	"temporary table": {"", `CREATE TEMP TABLE chosen ON COMMIT DROP AS SELECT c.id, c.value, p.id AS parent_id FROM children c JOIN parents p ON p.id = c.parent_id WHERE p.is_old;
		CREATE INDEX ON chosen (id); ANALYZE chosen; DELETE FROM chosen WHERE value % 5 = 0; UPDATE chosen SET value = value + 1;
		UPDATE children c SET value = c.value + x.value FROM chosen x WHERE x.id = c.id;
		UPDATE totals t SET total = total + (SELECT count(*) FROM chosen x WHERE x.parent_id = t.parent_id);
		-- pgland:check all
		SELECT id FROM chosen EXCEPT SELECT id FROM pgland_new.children`},
	"temporary table of constants": {"", `CREATE TEMP TABLE rates (remainder int PRIMARY KEY, rate int NOT NULL); INSERT INTO rates VALUES (0, 2), (1, 3);
		UPDATE children SET value = value * rate FROM rates WHERE remainder = value % 3`},
	"upsert":                 {"", `INSERT INTO totals ` + sumChildrenSQL + ` ON CONFLICT (parent_id) DO UPDATE SET total = totals.total + excluded.total`},
	"on conflict do nothing": {"", `INSERT INTO totals SELECT parent_id, 0 FROM children WHERE parent_id > 0 ON CONFLICT DO NOTHING`},
	"merge with every action": {"", `MERGE INTO totals t USING (` + sumChildrenSQL + `) s ON s.parent_id = t.parent_id
		WHEN MATCHED AND s.total % 7 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET total = t.total + s.total
		WHEN NOT MATCHED THEN INSERT VALUES (s.parent_id, s.total, DEFAULT) WHEN NOT MATCHED BY SOURCE THEN UPDATE SET total = -t.total`},
	"aggregate of changed rows": {"", doubleSQL + `UPDATE totals t SET total = t.total + s.total FROM (` + sumChildrenSQL + `) s WHERE s.parent_id = t.parent_id`},
	"average of a large group": {`UPDATE children SET parent_id = 7 WHERE id % 3 = 0;`, `UPDATE totals t SET note = note || s.mean
		FROM (SELECT c.parent_id, avg(value) AS mean FROM children c JOIN parents p ON p.id = c.id WHERE p.is_old GROUP BY 1) s WHERE s.parent_id = t.parent_id`},
	"maximum of changed rows": {"", doubleSQL + `UPDATE totals t SET total = total + coalesce((SELECT max(value) FROM children c WHERE c.parent_id = t.parent_id), 0)`},
	"rebuilt rollup":          {"", `DELETE FROM totals; INSERT INTO totals ` + sumChildrenSQL},
	"window over the target": {"", `UPDATE children c SET value = c.value + r.number
		FROM (SELECT id, row_number() OVER (PARTITION BY parent_id ORDER BY value DESC, id) AS number FROM children) r WHERE r.id = c.id`},
	"chain of writing queries": {`CREATE TABLE history (child_id int, value int);`, `
		WITH doubled AS (UPDATE children SET value = value * 2 WHERE value % 3 > 0 RETURNING id, parent_id, value),
		  logged AS (INSERT INTO history SELECT id, value FROM doubled)
		UPDATE totals t SET total = total + s.added FROM (SELECT parent_id, count(*) AS added FROM doubled GROUP BY 1) s WHERE s.parent_id = t.parent_id`},
	"grouped check and effects": {"", doubleSQL + `-- pgland:check groups
		SELECT parent_id FROM children GROUP BY 1 HAVING count(*) > 9 OR max(value) > 99999;
		-- pgland:effect webhook
		SELECT 'group-' || coalesce(parent_id, 0) AS idempotency_key, jsonb_build_object('ids', array_agg(id ORDER BY id)) AS payload FROM pgland_new.children GROUP BY parent_id;
		-- pgland:effect email
		SELECT 'total' AS idempotency_key, jsonb_build_object('total', sum(value), 'count', count(*)) AS payload FROM pgland_new.children`},
	"block with a row count": {`CREATE TABLE runs (row_count bigint);`, `DO $$ DECLARE factor int := 3; row_count bigint; BEGIN
		UPDATE children SET value = value * factor WHERE value % 2 = 0; GET DIAGNOSTICS row_count = ROW_COUNT;
		IF row_count > 9999 THEN RAISE 'too many'; END IF; INSERT INTO runs VALUES (row_count); END $$`},
	"block with notices": {"", `DO $$ DECLARE row_count bigint; started_at timestamptz := now(); BEGIN RAISE NOTICE 'started at %', clock_timestamp();
		UPDATE children SET value = value * 2; GET DIAGNOSTICS row_count = ROW_COUNT; IF NOT FOUND THEN RAISE NOTICE 'none: %', FOUND; END IF;
		IF row_count > 0 THEN RAISE NOTICE '% rows, sum %', row_count, (SELECT sum(value) FROM children); ELSE RAISE NOTICE '%', 1 / row_count; END IF;
		RAISE INFO '%', format('%s rows in %s', row_count, clock_timestamp() - started_at) USING HINT = 'done'; END $$`},
	"block with progress messages": {"", `DO $$ DECLARE row_count bigint; started_at timestamptz := clock_timestamp(); BEGIN
		UPDATE children SET value = value * 2; GET DIAGNOSTICS row_count = ROW_COUNT;
		IF FOUND THEN RAISE NOTICE 'finished at %, %', now(), CASE WHEN FOUND THEN timeofday() ELSE statement_timestamp()::text END; END IF;
		RAISE NOTICE '% or % rows/s', row_count / extract(epoch FROM clock_timestamp() - now()), round(row_count / extract(epoch FROM clock_timestamp() - started_at));
		RAISE NOTICE '% s, % bytes, %', extract(epoch FROM clock_timestamp() - started_at)::numeric(8, 3), pg_table_size('children'::regclass), pg_current_xact_id();
		RAISE NOTICE USING MESSAGE = format('%s in %s of %s', pg_size_pretty(pg_total_relation_size('children')), txid_current(), pg_backend_pid()); END $$`},
	"settings": {"", `SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL work_mem = '9MB'; SELECT set_config('app.actor', 'support', true);
		UPDATE totals SET note = note || current_setting('app.actor') || to_timestamp(parent_id)`},
	"function that reads a table": {`CREATE TABLE rates (rate int); INSERT INTO rates VALUES (3);
		CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT rate FROM rates); END';`, `UPDATE children SET value = value * get_rate()`},
	"uncorrelated exists":            {"", `UPDATE children SET value = -value WHERE NOT EXISTS (SELECT FROM totals WHERE total < 0)`},
	"view":                           {`CREATE VIEW old_parents AS SELECT id FROM parents WHERE is_old;`, `UPDATE children SET value = -value WHERE parent_id IN (SELECT id FROM old_parents)`},
	"counter trigger":                {counterSQL, doubleSQL},
	"insert into the table read":     {counterSQL, `INSERT INTO children SELECT id + 10000, parent_id, value FROM children WHERE value % 2 = 0`},
	"few inserts into a large table": {"", doubleSQL + `INSERT INTO totals SELECT id - 9000, value FROM children WHERE id < 99`},
	"insert triggers": {`CREATE TABLE notes (id int PRIMARY KEY, parent_id int, is_old boolean); CREATE TABLE events (serial_id serial PRIMARY KEY, image jsonb);
		CREATE FUNCTION complete_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  SELECT is_old INTO NEW.is_old FROM parents WHERE id = NEW.parent_id; IF NEW.id % 9 = 0 THEN RETURN NULL; END IF; RETURN NEW; END $$;
		CREATE FUNCTION record_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO events (image) VALUES (to_jsonb(NEW)); RETURN NULL; END';
		CREATE TRIGGER completed BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION complete_note();
		CREATE TRIGGER recorded AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION record_note();`, `INSERT INTO notes SELECT id, parent_id FROM children`},
}

// composedOverwrites has scenario.overwrites for each of compositions that needs any.
var composedOverwrites = map[string][]string{
	"block with progress messages": {"children.value"},
	"block with a row count":       {"children.value"},
	"block with notices":           {"children.value"},
	"counter trigger":              {"parents.total"},
	"insert into the table read":   {"parents.total"},
}

func TestComposedChangesGiveTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, composition := range compositions {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: familySQL + totalsSQL + composition[0], change: composition[1], staged: moveChildrenSQL, mirrored: lastWritesSQL}
			s.overwrites = composedOverwrites[name]
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func (f *fixture) requireSameEffects(effects []model.Effect) {
	var expected []string
	for _, effect := range effects {
		expected = append(expected, effect.IdempotencyKey+string(effect.Payload))
	}
	slices.Sort(expected)
	require.Equal(f.t, strings.Join(expected, "\n"),
		f.queryText(`SELECT string_agg(effect, E'\n' ORDER BY effect COLLATE "C") FROM decrypted_effects, concat(idempotency_key, payload) effect`))
}

// requireSameWrites compares the stored rows of the only landing with those of expected.
func (f *fixture) requireSameWrites(expected *rehearsal.Rehearsal, result *model.Result) {
	require.True(f.t, result.HasAllRows)
	stored, err := f.store.ReadRowLog(f.t.Context(), f.queryText(`SELECT id FROM pgland.proposals`), model.StageLanding, result)
	require.NoError(f.t, err)
	differences := map[string]int{}
	countWrites := func(writes []rowlog.Write, difference int) {
		for _, write := range writes {
			differences[fmt.Sprint(write.Table.Name, write.IsFromTrigger, *cmp.Or(write.Before, new("")), " to ", *cmp.Or(write.After, new("")))] += difference
		}
	}
	countWrites(stored, 1)
	cipher, err := f.pool.GetCipher(f.t.Context())
	require.NoError(f.t, err)
	for _, content := range expected.EncryptRowLog(cipher) {
		chunk, err := cipher.Decrypt(content)
		require.NoError(f.t, err)
		rehearsed, err := rowlog.DecodeChunk(nil, chunk, nil)
		require.NoError(f.t, err)
		countWrites(rehearsed, -1)
	}
	// A counter's intermediate values depend on the order of the rows.
	maps.DeleteFunc(differences, func(write string, difference int) bool {
		return difference == 0 || strings.HasPrefix(write, "public.parentstrue")
	})
	require.Empty(f.t, slices.Sorted(maps.Keys(differences))[:min(len(differences), 9)])
}
