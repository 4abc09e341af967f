package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/model"
)

const projectedItemsSQL = `
	CREATE DOMAIN percent AS int CHECK (VALUE <= 100);
	CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "a%s" int, code varchar(3), price numeric(6, 1), share percent, tags int[],
	  twice numeric GENERATED ALWAYS AS (price * 2) STORED, updated_at timestamp);
	CREATE TRIGGER touch BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION touch();
	INSERT INTO items ("a%s", code, price, share) SELECT nullif(i % 3, 0), i % 100, i, i % 50 FROM generate_series(1, 3000) i; ANALYZE items;`

// Customers write before each fence, so ranges, repairs and the mirror must all agree.
func TestProjectedStatementEqualsTheStatement(t *testing.T) {
	f := newFixture(t, projectedItemsSQL)
	serial := &fixture{Database: installtest.NewDatabase(t, schemaSQL+projectedItemsSQL), t: t}
	const dumpSQL = `SELECT md5(array_agg((to_jsonb(i) - 'updated_at', updated_at IS NULL) ORDER BY id)::text) FROM items i`
	for _, change := range []string{
		`UPDATE items SET price = price / 7.0, code = code || 'x   ' WHERE "a%s" = 1 AND length(code) = 2`,
		`UPDATE items AS price SET price = "a%s" + 0.25, "a%s" = price.price WHERE id > 2000 OR NOT share < 10`,
		`UPDATE items SET tags = coalesce(tags, '{1}') || id, share = id % 7 WHERE id % 5 = 0 AND 100 / ("a%s" + 1) >= 0`,
		`DELETE FROM items WHERE "a%s" <> 2`,
	} {
		current := f.stage(f.submit("-- pgland:drift 100%\n-- pgland:overwrite items.*\n" + change))
		writeBoth := func(sql string) { f.write(sql); serial.write(sql) }
		writeBoth(`UPDATE items SET "a%s" = id % 4 WHERE id % 11 = 0; DELETE FROM items WHERE id = (SELECT min(id) FROM items)`)
		f.beforeSwap = func() { writeBoth(`UPDATE items SET "a%s" = 1, price = 3 WHERE id IN (2045, 2046)`) }
		result := f.requireLanded(current)
		serial.config = f.config
		assert.Equal(t, formatCounts(&serial.rehearse(change).Result), formatCounts(result), change)
		serial.write(change)
		assert.Equal(t, serial.queryText(dumpSQL), f.queryText(dumpSQL), change)
	}
}

func TestErrorOfAProjectedStatementIsARefusal(t *testing.T) {
	f := newFixture(t, projectedItemsSQL)
	request := f.submit("\nUPDATE items SET share = share * 2")
	f.write(`UPDATE items SET share = 51 WHERE id = 2999`)
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonSQLError)
	assert.Equal(t, "23514", refusal.SQLState)
	assert.Equal(t, 2, refusal.Line)
}

func TestConjunctsOfAProjectedConditionAreEvaluatedAsInWhere(t *testing.T) {
	const schema = itemsSQL + `ALTER TABLE items ADD kind text DEFAULT 'number'; UPDATE items SET note = id;`
	f := startScenario(t, scenario{schema: schema})
	f.requirePlainRowsAfterWrites(schema, `UPDATE items SET value = value + 1 WHERE kind = 'number' AND note::int > 0`, `INSERT INTO items VALUES (0, 0, 'abc', NULL)`)
}

func TestConstraintThatOnlyTheStagedTimeViolatesIsNoErrorOfTheFile(t *testing.T) {
	f := newFixture(t, `ALTER TABLE accounts ADD created_at timestamptz, ADD CHECK (updated_at >= created_at)`)
	current := f.stage(f.submit("-- pgland:overwrite accounts.updated_at\n" + addPoint))
	f.write(`INSERT INTO accounts (id, customer_id, balance, created_at, updated_at) VALUES (0, 1, 1, now(), now())`)
	refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "accounts_check")
}
