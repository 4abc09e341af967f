package seal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// In hiddenReadSchema, prices references rates, so that an access to rates is expected in any update of prices.
const hiddenReadSchema = `
	CREATE TABLE rates (currency text PRIMARY KEY, rate int);
	INSERT INTO rates VALUES ('EUR', 2), ('GBP', 3);
	CREATE TABLE prices (id int PRIMARY KEY, currency text REFERENCES rates, amount int, is_paid boolean, is_shipped boolean);
	INSERT INTO prices VALUES (1, 'EUR', 10, true, NULL);
	CREATE TABLE products (id int PRIMARY KEY, name varchar, data bytea);
	INSERT INTO products VALUES (2, 'chevaux', 'a');
	CREATE FUNCTION convert_amount(int, text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * rate FROM public.rates WHERE currency = $2';`

const (
	changeRate        = "UPDATE rates SET rate = -1"
	addPrice          = "INSERT INTO prices VALUES (2, 'EUR', 10, NULL, true)"
	asReplica         = "SET session_replication_role = replica; "
	updateForProducts = "UPDATE prices SET amount = amount + 1 WHERE id IN (SELECT id FROM products WHERE "
	caseInsensitive   = "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"
)

// Each proposal depends on data that its text does not show, which the write changes.
var hiddenReadCases = map[string]struct{ schemaSQL, source, write string }{
	"child from a replica-mode writer": {"", "DELETE FROM rates WHERE currency = 'GBP'", asReplica + "INSERT INTO prices VALUES (2, 'GBP')"},
	"child of an updated key":          {"", "UPDATE rates SET currency = 'USD' WHERE rate = 3", asReplica + "UPDATE prices SET currency = 'GBP'"},
	"grandchild of a cascade": {
		`CREATE TABLE parts (id int PRIMARY KEY, product_id int REFERENCES products ON DELETE CASCADE); INSERT INTO parts VALUES (7, 2);
		CREATE TABLE notes (part_id int REFERENCES parts ON DELETE SET NULL)`,
		"DELETE FROM products WHERE id = 2", asReplica + "INSERT INTO notes VALUES (7)",
	},
	"deferrable unique constraint": {
		"ALTER TABLE products ADD UNIQUE (name) DEFERRABLE", "INSERT INTO products VALUES (3, 'n')", asReplica + "INSERT INTO products VALUES (4, 'n')",
	},
	"sequence": {"CREATE SEQUENCE numbers", "UPDATE prices SET amount = (SELECT last_value FROM numbers)", "SELECT setval('numbers', 9)"},
	"sequence view": {
		"CREATE SEQUENCE numbers", "UPDATE prices SET amount = (SELECT last_value FROM pg_sequences WHERE sequencename = 'numbers')", "SELECT nextval('numbers')",
	},
	"text search setting": {"", "SET default_text_search_config = french;" + updateForProducts + "to_tsvector(name) @@ to_tsquery('cheval'))", addPrice},
	"output setting":      {"", "SELECT set_config('BYTEA_OUTPUT', 'escape', true);" + updateForProducts + "data::text = 'a')", addPrice},
	"setting changed through its view": {
		"CREATE PROCEDURE use_escapes() LANGUAGE sql AS $$ UPDATE pg_settings SET setting = 'escape' WHERE name = 'bytea_output' $$",
		"CALL use_escapes();" + updateForProducts + "data::text = 'a')", addPrice,
	},
	"setting changed by a default": {
		"CREATE TABLE modes (name text DEFAULT set_config('bytea_output', 'escape', true))",
		"INSERT INTO modes DEFAULT VALUES;" + updateForProducts + "data::text = 'a')", addPrice,
	},
	"setting of an extension": {
		"CREATE EXTENSION pg_trgm", "SET pg_trgm.similarity_threshold = 0.01;" + updateForProducts + "name % 'c')", addPrice,
	},
	"setting inside an immutable function": {
		"CREATE FUNCTION is_selected(int) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1::text = current_setting('app.product', true)",
		"SET app.product = 2;" + updateForProducts + "is_selected(id))", addPrice,
	},
	"own write inside an immutable function": {
		"", "UPDATE rates SET rate = 7 WHERE currency = 'EUR';" + updateForProducts + "convert_amount(id, 'EUR') = 14)", addPrice,
	},
	"parentheses": {"", "UPDATE prices SET amount = amount + 1 WHERE (is_paid AND is_shipped) IS NULL", addPrice},
	"operator": {
		"CREATE OPERATOR @@@@ (LEFTARG = int, RIGHTARG = text, FUNCTION = convert_amount)", "UPDATE prices SET amount = amount @@@@ currency", changeRate,
	},
	"overloaded equality": {
		`CREATE FUNCTION is_similar(varchar, varchar) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN lower($1) = lower($2);
		CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_similar)`,
		"DELETE FROM products WHERE name = 'table'", "INSERT INTO products VALUES (3, 'TABLE')",
	},
	"cast": {
		`CREATE FUNCTION get_value(prices) RETURNS int LANGUAGE sql IMMUTABLE RETURN convert_amount($1.amount, $1.currency);
		CREATE CAST (prices AS int) WITH FUNCTION get_value`, "UPDATE prices SET amount = prices::int", changeRate,
	},
	"domain": {
		"CREATE DOMAIN positive AS int CHECK (convert_amount(VALUE, 'EUR') > 0)", "UPDATE prices SET amount = (amount + 1)::positive", changeRate,
	},
	"aggregate": {
		"CREATE AGGREGATE multiply_rates(text) (SFUNC = convert_amount, STYPE = int, INITCOND = 1)",
		"UPDATE prices SET amount = (SELECT multiply_rates('EUR'))", changeRate,
	},
	"index expression": {"CREATE UNIQUE INDEX ON prices (convert_amount(amount, currency), abs(id))", "UPDATE prices SET amount = amount + 1", changeRate},
	"index predicate": {
		"CREATE UNIQUE INDEX ON prices (amount) WHERE convert_amount(amount, currency) < 0", "UPDATE prices SET amount = amount + 1", changeRate,
	},
	"query in a constraint": {
		"ALTER TABLE prices ADD CHECK (query_to_xml('TABLE rates', true, true, '')::text NOT LIKE '%>-1<%')", "UPDATE prices SET amount = amount + 1", changeRate,
	},
	"event trigger": {
		`CREATE FUNCTION copy_rate() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.prices SET amount = public.convert_amount(1, currency); END';
		RESET ROLE; CREATE EVENT TRIGGER copy_rate ON ddl_command_end WHEN TAG IN ('CREATE TABLE AS') EXECUTE FUNCTION copy_rate()`,
		"CREATE TEMP TABLE t AS SELECT 1; UPDATE prices SET amount = amount + 1", changeRate,
	},
	"collation of a temporary column": {
		caseInsensitive, "CREATE TEMP TABLE t (name text COLLATE caseless); INSERT INTO t VALUES ('table'); DELETE FROM products WHERE name IN (TABLE t)",
		"INSERT INTO products VALUES (3, 'TABLE')",
	},
	"collation of a variable": {
		caseInsensitive, "DO $$ DECLARE v text COLLATE caseless := 'table'; BEGIN DELETE FROM products WHERE name = v; END $$",
		"INSERT INTO products VALUES (3, 'TABLE')",
	},
}

func TestLiveSealFindsHiddenReads(t *testing.T) {
	t.Parallel()
	for name, current := range hiddenReadCases {
		t.Run(name, func(t *testing.T) {
			runForEachMethod(t, hiddenReadSchema+current.schemaSQL, func(t *testing.T, f *fixture) {
				assert.NotEmpty(t, f.sealAfterWrite(t, current.source, current.write, beforeSeal))
			})
		})
	}
}
