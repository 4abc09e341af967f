package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const (
	batchedItemsSQL = `CREATE TABLE items (id int PRIMARY KEY, kind int, version int, price int NOT NULL DEFAULT 10);
		INSERT INTO items SELECT i, i % 3 FROM generate_series(1, 1200) i;
		CREATE TABLE old_items (LIKE items INCLUDING ALL);
		CREATE TABLE rates (id int PRIMARY KEY, kind int, rate int); CREATE INDEX ON rates (kind); CREATE INDEX ON items (kind);
		INSERT INTO rates SELECT i, i % 3, i FROM generate_series(1, 9) i;`
	backfillLoopSQL = `DO $$DECLARE n int; total bigint := 0; batch_size CONSTANT int := 100; BEGIN LOOP
		UPDATE items SET version = nullif(price, 0), price = price + 1 WHERE id IN (SELECT id FROM items WHERE version IS NULL ORDER BY id LIMIT batch_size FOR UPDATE SKIP LOCKED);
		GET DIAGNOSTICS n = ROW_COUNT; total := total + n; EXIT WHEN n < batch_size; RAISE NOTICE 'updated %', total; PERFORM pg_sleep(0); END LOOP; END$$`
	// customerItemsSQL adds rows before, between and after the rehearsed ones.
	customerItemsSQL = `INSERT INTO items VALUES (-5, 1), (0, 1), (1201, 1), (1250, 1), (1301, 1); UPDATE items SET kind = 1, price = 20 WHERE id IN (3, 600)`
)

func TestBatchLoopGivesTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"limit": backfillLoopSQL,
		"ctid": `DO $$DECLARE deleted_kind numeric := 1; BEGIN LOOP
			DELETE FROM items WHERE ctid IN (SELECT ctid FROM items WHERE kind = deleted_kind LIMIT 90); EXIT WHEN NOT FOUND; END LOOP; END$$`,
		"joined batch": `DO $$DECLARE n int := 1; BEGIN WHILE n > 0 LOOP
			WITH batch AS (SELECT id FROM items WHERE kind = 1 LIMIT 90) UPDATE items i SET kind = 7 FROM batch WHERE i.id = batch.id;
			GET DIAGNOSTICS n = ROW_COUNT; END LOOP; END$$`,
		"counted batch": `DO $$DECLARE n int; BEGIN LOOP
			WITH deleted AS (DELETE FROM items WHERE id IN (SELECT id FROM items WHERE kind = 1 LIMIT 90) RETURNING 1) SELECT count(*) INTO n FROM deleted;
			EXIT WHEN n = 0; END LOOP; END$$`,
		"archived batch": `DO $$BEGIN LOOP
			WITH moved AS (DELETE FROM items WHERE id IN (SELECT id FROM items WHERE kind = 1 LIMIT 90) RETURNING *) INSERT INTO old_items SELECT * FROM moved;
			EXIT WHEN NOT FOUND; END LOOP; END$$`,
		"constant ranges": `DO $$BEGIN FOR i IN 0..12 LOOP UPDATE items SET price = price + 1 WHERE id > i * 100 AND id <= (i + 1) * 100; END LOOP; END$$`,
		"ranges between the extremes": `DO $$DECLARE low int; high int; BEGIN SELECT min(id), max(id) INTO low, high FROM items;
			WHILE low <= high LOOP UPDATE items SET price = price * 2 WHERE id >= low AND id < low + 250 AND kind = 1; low := low + 250; END LOOP; END$$`,
		"exit after the write": `DO $$DECLARE low bigint := 1; high bigint := (SELECT coalesce(max(id), 0) FROM items); BEGIN LOOP
			DELETE FROM items i USING rates r WHERE r.id = i.kind AND i.id BETWEEN low AND low + 99; low := low + 100; IF low > high THEN EXIT; END IF; END LOOP; END$$`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: batchedItemsSQL, change: change, staged: customerItemsSQL, mirrored: `INSERT INTO items VALUES (1300, 1), (2000, 1)`, overwrites: []string{"items.*"}}
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func TestBatchLoopIsNotSwappedIfARowWouldBeInTwoBatches(t *testing.T) {
	f := startScenario(t, scenario{schema: batchedItemsSQL})
	current := f.stage(f.submit("-- pgland:overwrite items.*\n" + backfillLoopSQL))
	f.write(`UPDATE items SET price = 0 WHERE id = 100`)
	_, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Contains(t, refusal.Message, "a row still matches")
}

func TestBatchLoopThatIsNotOneStatementIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: batchedItemsSQL + `
		CREATE FUNCTION get_total() RETURNS int STABLE RETURN (SELECT sum(price) FROM items);
		CREATE TABLE links (id int PRIMARY KEY, parent_id int REFERENCES links); INSERT INTO links VALUES (1, NULL), (2, NULL);
		CREATE TABLE audited (id int PRIMARY KEY); INSERT INTO audited VALUES (1), (2);
		CREATE TABLE audit_log (id serial PRIMARY KEY, audited_id int);
		CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit_log (audited_id) VALUES (OLD.id); RETURN NULL; END';
		CREATE TRIGGER audit AFTER DELETE ON audited FOR EACH ROW EXECUTE FUNCTION audit_row();`})
	const (
		unrecognized = "its DO block has a loop"
		limited      = `DELETE FROM items WHERE id IN (SELECT id FROM items WHERE kind = 1 LIMIT 90)`
		increment    = `UPDATE items SET price = price + 1 WHERE `
	)
	for body, cause := range map[string]string{
		`LOOP ` + limited + `; GET DIAGNOSTICS n = ROW_COUNT; EXIT WHEN n <= 90; END LOOP`:                                                         unrecognized,
		`LOOP ` + limited + ` AND price > 0; EXIT WHEN NOT FOUND; END LOOP`:                                                                        unrecognized,
		`LOOP WITH moved AS (` + limited + ` RETURNING *) INSERT INTO old_items SELECT * FROM moved WHERE id < 300; EXIT WHEN NOT FOUND; END LOOP`: unrecognized,
		`FOR i IN 1..2 LOOP ` + limited + `; END LOOP`:                                                                                             unrecognized,
		`FOR i IN 0..9 LOOP ` + increment + `id BETWEEN i * 100 AND i * 100 + 100; END LOOP`:                                                       unrecognized,
		`FOR i IN 0..9 LOOP ` + increment + `id > i * 100 AND id < i * 100 + 100; END LOOP`:                                                        unrecognized,
		`WHILE n < high LOOP ` + increment + `id >= n AND id < n + 100; n := n + 100; END LOOP`:                                                    unrecognized,
		`LOOP ` + increment + `id >= n AND id < n + 100; n := n + 100; EXIT WHEN NOT FOUND; END LOOP`:                                              unrecognized,
		`FOR i IN 0..900 BY 100 LOOP ` + increment + `id >= i AND id < i + 100 AND price > i; END LOOP`:                                            "read after it",
		`FOR i IN 0..900 BY 100 LOOP ` + increment + `id >= i AND id < i + 100 AND get_total() > 0; END LOOP`:                                      "which the proposal",
		`FOR i IN 0..9 LOOP DELETE FROM links WHERE id >= i AND id <= i; END LOOP`:                                                                 "the order of its cascades, triggers and batches",
		`FOR i IN 0..9 LOOP DELETE FROM audited WHERE id >= i AND id <= i; END LOOP`:                                                               "generate identifiers",
	} {
		declarations := `DECLARE n int := 0; high int; BEGIN `
		if body[:5] == "WHILE" {
			declarations += `SELECT max(id) INTO high FROM items; `
		}
		rehearsed := f.rehearse(`DO $$` + declarations + body + `; END$$`)
		if assert.NotNil(t, rehearsed.Evidence.Shadow.Restriction, body) {
			assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, cause, body)
		}
	}
}

func TestStableFunctionIsStagedAsItsQuery(t *testing.T) {
	t.Parallel()
	for name, definition := range map[string]string{
		"aggregate":        `AS 'SELECT round(avg(items.rate) * weight) FROM rates items WHERE kind = $1'`,
		"first row":        `AS 'SELECT rate + get_rate.kind FROM rates WHERE kind = get_rate.kind ORDER BY id DESC'`,
		"standard body":    `RETURN coalesce((SELECT sum(rate) FROM rates r WHERE r.kind = get_rate.kind), 0) * weight`,
		"hidden parameter": `AS 'SELECT sum(kind) FROM rates WHERE rates.kind = $1'`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{
				schema: batchedItemsSQL + `CREATE FUNCTION get_rate(kind bigint, weight numeric) RETURNS int LANGUAGE sql STABLE ` + definition + ";",
				change: `UPDATE items SET version = get_rate(kind, 1.5)`,
				staged: `UPDATE rates SET rate = 100 WHERE id = 7`, mirrored: `INSERT INTO rates VALUES (10, 2, 50); DELETE FROM rates WHERE kind = 0`,
			}
			f := startScenario(t, s)
			assert.Empty(t, f.rehearse(s.change).Evidence.Shadow.UnlinkedTables)
			f.requireResultOfPlainSQL(s, false)
		})
	}
}

// This is expected to fail: neither loop has a rule.
func TestLoopWithACallOrAKeysetCanBeStaged(t *testing.T) {
	f := startScenario(t, scenario{schema: batchedItemsSQL + `
		CREATE PROCEDURE close_kind(closed_kind int) LANGUAGE plpgsql AS 'BEGIN UPDATE items SET version = 0 WHERE kind = closed_kind; END';`})
	for _, body := range []string{
		`DECLARE r record; BEGIN FOR r IN SELECT DISTINCT kind FROM rates LOOP CALL close_kind(r.kind); END LOOP; END`,
		`DECLARE last_id int := 0; BEGIN WHILE last_id IS NOT NULL LOOP
			WITH batch AS (UPDATE items SET version = 2 WHERE id IN (SELECT id FROM items WHERE id > last_id ORDER BY id LIMIT 500) RETURNING id)
			SELECT max(id) INTO last_id FROM batch; END LOOP; END`,
	} {
		require.NotNil(t, f.rehearse(`DO $$`+body+`$$`).Evidence.Shadow.Restriction, body)
	}
	t.Skip("expected failure: both loops are restrictions")
}
