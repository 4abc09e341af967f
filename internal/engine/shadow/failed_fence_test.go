package shadow_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/shadow"
)

// failNextFence makes one attempt, whose transaction fails at its swap, after its last repair. beforeFence follows its last round.
func (f *fixture) failNextFence(current *shadow.Landing, beforeFence func()) {
	f.t.Helper()
	f.Exec(f.t, `SET event_triggers = off; ALTER TABLE pgland_shadow.jobs ADD CONSTRAINT injected_failure CHECK (transaction_id IS NULL) NOT VALID`)
	f.beforeSwap = beforeFence
	for {
		_, err := current.Attempt(f.t.Context())
		require.Error(f.t, err)
		if strings.Contains(err.Error(), "injected_failure") {
			break
		}
		f.t.Log("attempt failed:", err)
	}
	f.Exec(f.t, `SET event_triggers = off; ALTER TABLE pgland_shadow.jobs DROP CONSTRAINT injected_failure`)
}

func TestFailedFenceLeavesNoEffectCountOrStoredRow(t *testing.T) {
	const schema = itemsSQL + `CREATE TABLE totals (id int PRIMARY KEY, total bigint); INSERT INTO totals SELECT generate_series(0, 9), 0;`
	const source = "-- pgland:drift 100%\n" + incrementSQL + `
		UPDATE totals t SET total = total + added FROM (SELECT id % 10, sum(value) FROM items GROUP BY 1 HAVING sum(value) > 0) sums (id, added) WHERE sums.id = t.id;
		-- pgland:effect webhook
		SELECT (id % 10)::text AS idempotency_key, to_jsonb(sum(value)) AS payload FROM pgland_new.items GROUP BY id % 10`
	f := startScenario(t, scenario{schema: schema})
	current := f.stage(f.submit(source))
	f.failNextFence(current, func() {
		f.write(`UPDATE items SET value = value + 30 WHERE id = 1; UPDATE items SET value = value - 9000000 WHERE id = 2`)
	})
	f.write(`UPDATE items SET value = id WHERE id <= 2`)
	result := f.requireLanded(current)

	expected := (&fixture{Database: installtest.NewDatabase(t, schema), t: t, config: f.config}).rehearse(source)
	assert.Equal(t, formatCounts(&expected.Result), formatCounts(result))
	f.requireSameEffects(expected.Effects)
	f.requireSameWrites(expected, result)
}

func TestEffectsNameTheLandedRowsUnderTheMirror(t *testing.T) {
	t.Parallel()
	const schema = itemsSQL + `CREATE TABLE entries (id bigserial PRIMARY KEY, item_id int, amount int); SELECT setval('entries_id_seq', 1000000);`
	const creditSQL = `WITH credited AS (UPDATE items SET value = value + 1 RETURNING id)`
	const effectSQL = "\n-- pgland:effect webhook\nSELECT item_id::text AS idempotency_key, to_jsonb(ARRAY[id, amount]) AS payload FROM "
	for name, test := range map[string]struct{ triggerSQL, source string }{
		"RETURNING": {"", `CREATE TEMP TABLE posted (id bigint, item_id int, amount int);` + creditSQL + `,
			inserted AS (INSERT INTO entries (item_id, amount) SELECT id, 1 FROM credited RETURNING id, item_id, amount)
			INSERT INTO posted SELECT id, item_id, amount FROM inserted;` + effectSQL + `posted`},
		"later statement": {"", creditSQL + `INSERT INTO entries (item_id, amount) SELECT id, 1 FROM credited;
			CREATE TEMP TABLE posted AS SELECT id, item_id, amount FROM entries;` + effectSQL + `posted`},
		"INSERT trigger": {
			`CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.amount := NEW.amount + 10; RETURN NEW; END$$;
			CREATE TRIGGER add_fee BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_fee();`,
			creditSQL + `INSERT INTO entries (item_id, amount) SELECT id, 1 FROM credited;` + effectSQL + `pgland_new.entries`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: schema + test.triggerSQL})
			f.requireMirror()
			current := f.stage(f.submit(test.source))
			// The write follows the last round before the mirror, so the first round under the mirror has its keys.
			f.beforeFence = func() { f.write(`UPDATE items SET note = 'written' WHERE id <= 3`) }
			f.requireLanded(current)

			assert.Equal(t, "4500", f.queryText(`SELECT count(*) FROM decrypted_effects JOIN entries
				ON idempotency_key = item_id::text AND payload::jsonb = to_jsonb(ARRAY[entries.id, amount])`))
		})
	}
}
