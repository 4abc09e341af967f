package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	triggerSchemaSQL = `
		CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER keep_row BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row();
		CREATE VIEW plan_names AS SELECT name FROM plans;
		ALTER TABLE ledger ADD CONSTRAINT known_account FOREIGN KEY (account_id) REFERENCES accounts, ADD CONSTRAINT paid CHECK (amount > 0);
		CREATE FUNCTION count_plans() RETURNS int STABLE LANGUAGE sql AS 'SELECT count(*) FROM public.plan_names';
		CREATE UNIQUE INDEX one_event ON events (id);`
	newTriggerSQL = "CREATE TRIGGER fill_row BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row();"
)

func TestBlockWithAHarmfulGapIsRefused(t *testing.T) {
	t.Parallel()
	// The first statement is on line 3.
	for name, test := range map[string]struct {
		sql                    string
		earlierLine, laterLine int
	}{
		"copy and rename":             {"CREATE TABLE copy (id int);\nINSERT INTO copy SELECT id FROM events;\nALTER TABLE events RENAME TO old_events;\nALTER TABLE copy RENAME TO events;", 4, 5},
		"backfill and trigger":        {"ALTER TABLE accounts ADD cents int;\nUPDATE accounts SET cents = balance * 100;\n" + newTriggerSQL, 4, 5},
		"backfill and default":        {"ALTER TABLE accounts ADD cents int;\nUPDATE accounts SET cents = 0;\nALTER TABLE accounts ALTER cents SET DEFAULT 0;", 4, 5},
		"trigger and copy":            {"CREATE TABLE copy (id int);\n" + newTriggerSQL + "\nINSERT INTO copy SELECT id FROM accounts;", 4, 5},
		"suspended trigger":           {"DROP TRIGGER keep_row ON accounts;\nUPDATE accounts SET balance = 0;\n" + newTriggerSQL, 3, 4},
		"suspended constraint":        {"ALTER TABLE accounts DROP CONSTRAINT known_kind;\nUPDATE accounts SET kind = 'c';\nALTER TABLE accounts ADD CHECK (kind = 'c');", 3, 4},
		"copy and delete":             {"CREATE TABLE copy (id int);\nINSERT INTO copy SELECT id FROM events;\nCREATE INDEX ON copy (id);\nDELETE FROM events;", 4, 6},
		"rename and scale":            {"ALTER TABLE accounts RENAME balance TO cents;\nUPDATE accounts SET cents = cents * 100;", 3, 4},
		"unvalidated check":           {"DELETE FROM events WHERE amount = 1;\nALTER TABLE events ADD CHECK (amount > 1) NOT VALID;", 3, 4},
		"suspended cascade":           {"ALTER TABLE events DROP CONSTRAINT own_account;\nUPDATE events SET amount = 0;\nALTER TABLE events ADD CONSTRAINT own_account FOREIGN KEY (id) REFERENCES accounts;", 3, 4},
		"backfill of a reused name":   {"ALTER TABLE accounts RENAME balance TO old_balance;\nALTER TABLE accounts ADD balance bigint;\nUPDATE accounts SET balance = old_balance WHERE balance IS NULL;", 3, 5},
		"sequence and default":        {"CREATE SEQUENCE numbers;\nSELECT setval('numbers', (SELECT max(id) FROM events));\nALTER TABLE events ALTER id SET DEFAULT nextval('numbers');", 4, 5},
		"default and sequence":        {"CREATE SEQUENCE numbers;\nALTER TABLE events ALTER id SET DEFAULT nextval('numbers');\nSELECT setval('numbers', 100);", 4, 5},
		"replaced default":            {"ALTER TABLE events ADD status text NOT NULL DEFAULT 'new';\nUPDATE events SET status = 'pending';\nALTER TABLE events ALTER status SET DEFAULT 'pending';", 4, 5},
		"default and a DO block":      {"CREATE SEQUENCE numbers;\nALTER TABLE events ALTER id SET DEFAULT nextval('numbers');\nDO $$ BEGIN PERFORM setval('numbers', 100); END $$;", 4, 5},
		"trigger and constants":       {"CREATE TABLE rates (fee int);\n" + newTriggerSQL + "\nINSERT INTO rates VALUES (7);", 4, 5},
		"suspended key and a trigger": {"ALTER TABLE accounts DROP CONSTRAINT own_plan;\nUPDATE accounts SET plan_id = 2;\nALTER TABLE accounts ADD CONSTRAINT own_plan FOREIGN KEY (plan_id) REFERENCES plans;", 3, 4},
		"counter and backfill": {"ALTER TABLE plans ADD use_count int; CREATE FUNCTION count_use() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE plans SET use_count = coalesce(use_count, 0) + 1; RETURN NULL; END';\n" +
			"CREATE TRIGGER count_use AFTER INSERT ON accounts EXECUTE FUNCTION count_use();\nUPDATE plans SET use_count = 50 WHERE use_count IS NULL;", 4, 5},
		"drop beside an addition":  {"ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD CHECK (balance > 0);\nUPDATE plans SET name = name;\nALTER TABLE accounts ADD CONSTRAINT known_kind CHECK (kind <> '');", 3, 5},
		"two defaults of a column": {"ALTER TABLE plans ALTER name DROP DEFAULT;\nINSERT INTO schema_migrations VALUES ('1');\nALTER TABLE plans ALTER name SET DEFAULT 'new';", 3, 5},
		"default and trigger":      {"ALTER TABLE plans ALTER name SET DEFAULT 'new';\nINSERT INTO schema_migrations VALUES ('1');\n" + newTriggerSQL, 3, 5},
		"trigger and default":      {newTriggerSQL + "\nSET work_mem = '8MB';\nALTER TABLE accounts ALTER kind SET DEFAULT 'a';", 3, 5},
		"defaults of two tables":   {"ALTER TABLE plans ALTER name SET DEFAULT 'new';\nDELETE FROM events;\nALTER TABLE accounts ALTER kind SET DEFAULT 'a';", 3, 5},
		"new and old default":      {"ALTER TABLE plans ADD tier text; ALTER TABLE plans ALTER tier SET DEFAULT 'a';\nINSERT INTO schema_migrations VALUES ('1');\nALTER TABLE plans ALTER name SET DEFAULT 'new';", 3, 5},
		"rule before default":      {"ALTER TABLE accounts DROP CONSTRAINT known_kind;\nALTER TABLE accounts ALTER kind SET DEFAULT 'a';\nALTER TABLE accounts ALTER kind SET NOT NULL;", 4, 5},
		"build after a rename":     {"ALTER TABLE accounts DROP CONSTRAINT known_kind;\nALTER TABLE accounts RENAME kind TO class;\nALTER TABLE accounts ADD CONSTRAINT known_kind CHECK (class <> '');\n" + newTriggerSQL, 3, 6},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runPsql(t, f.branch, triggerSchemaSQL+`ALTER TABLE events ADD CONSTRAINT own_account FOREIGN KEY (id) REFERENCES accounts ON DELETE CASCADE;
				ALTER TABLE accounts ADD CONSTRAINT own_plan FOREIGN KEY (plan_id) REFERENCES plans;
				ALTER TABLE plans ALTER name SET DEFAULT 'old'; CREATE TABLE schema_migrations (version text)`)
			refusal := requireRefusal(t, f.rehearseMigration("BEGIN;\n"+test.sql+"\nCOMMIT;"), model.ReasonUnsupported)
			require.Contains(t, refusal.Message, fmt.Sprintf("lines %d and %d", test.earlierLine, test.laterLine))
			require.Contains(t, refusal.Hint, "COMMIT")
		})
	}
}

func TestBlocksLandWithoutAHarmfulGap(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(triggerSchemaSQL)
	reference := installtest.NewDatabase(t, schemaSQL)
	runPsql(t, reference, triggerSchemaSQL)
	const replacedTriggerSQL = "DROP TRIGGER IF EXISTS keep_row ON accounts; CREATE TRIGGER keep_row BEFORE UPDATE OF kind ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row();"
	for _, test := range []struct {
		sql       string
		stepCount int
	}{
		{"BEGIN;" + replacedTriggerSQL + "COMMIT;", 1},
		{replacedTriggerSQL, 1},
		{"ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD CONSTRAINT known_kind CHECK (kind <> '');", 1},
		{"ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD note text, ADD CONSTRAINT known_kind CHECK (kind <> note);", 2},
		{"ALTER TABLE ledger DROP CONSTRAINT paid; ALTER TABLE ledger ADD CONSTRAINT paid CHECK (amount >= 0);", 1},
		{`BEGIN; ALTER TABLE ledger DROP CONSTRAINT known_account; ALTER TABLE plans ADD price int; CREATE INDEX ON plans (price);
		  ALTER TABLE ledger ADD CONSTRAINT known_account FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE; COMMIT;`, 3},
		{"BEGIN; DROP INDEX one_event; CREATE UNIQUE INDEX one_event ON events (id, account_id); COMMENT ON INDEX one_event IS 'new'; COMMIT;", 1},
		{"BEGIN; DROP VIEW plan_names; ALTER TABLE plans ALTER name TYPE varchar; CREATE VIEW plan_names AS SELECT name FROM plans; COMMIT;", 1},
		{"BEGIN; ALTER TABLE plans RENAME price TO old_price; ALTER TABLE plans ADD price bigint; CREATE INDEX ON plans (price); COMMIT;", 2},
		{"BEGIN; ALTER TABLE events RENAME TO actions; CREATE VIEW events AS TABLE actions; COMMIT;", 1},
		{`BEGIN; CREATE TABLE ranks (id int PRIMARY KEY); INSERT INTO ranks VALUES (1); ALTER TABLE accounts ADD rank_id int; ` + newTriggerSQL + `
		  UPDATE accounts SET rank_id = 1; ALTER TABLE accounts ALTER rank_id SET NOT NULL, ADD FOREIGN KEY (rank_id) REFERENCES ranks; COMMIT;`, 5},
		{`BEGIN; ALTER TABLE accounts ALTER plan_id SET DEFAULT 1; UPDATE accounts SET plan_id = 1 WHERE plan_id IS NULL;
		  ALTER TABLE accounts ALTER plan_id SET NOT NULL; ALTER TABLE accounts ALTER plan_id DROP DEFAULT; COMMIT;`, 3},
		{"BEGIN;" + replacedTriggerSQL + `CREATE TABLE notes (id int); CREATE UNIQUE INDEX ON notes (id); GRANT SELECT ON notes TO PUBLIC;
		  ALTER TABLE accounts ADD note_id int REFERENCES notes (id), ALTER balance SET NOT NULL; COMMIT;`, 5},
		{`ALTER TABLE plans ADD rank_id int CONSTRAINT own_rank REFERENCES ranks;
		  BEGIN; SET CONSTRAINTS own_rank IMMEDIATE; ALTER TABLE plans DROP CONSTRAINT own_rank;
		  ALTER TABLE plans ALTER rank_id SET DEFAULT 1; UPDATE plans SET rank_id = 1 WHERE rank_id IS NULL; ALTER TABLE plans ALTER rank_id DROP DEFAULT;
		  ALTER TABLE plans ADD CONSTRAINT own_rank FOREIGN KEY (rank_id) REFERENCES ranks INITIALLY DEFERRED; COMMIT;`, 4},
		{`BEGIN; CREATE OR REPLACE VIEW plan_names AS SELECT name FROM plans WHERE id = 1; ALTER TABLE ranks ADD plan_count int DEFAULT count_plans(); COMMIT;`, 1},
		{`BEGIN; ALTER TABLE accounts DROP CONSTRAINT accounts_rank_id_fkey; ALTER TABLE accounts RENAME rank_id TO level_id;
		  ALTER TABLE accounts ADD CONSTRAINT accounts_level_id_fkey FOREIGN KEY (level_id) REFERENCES ranks; COMMIT;`, 2},
		{`CREATE TABLE schema_migrations (version text); BEGIN; ALTER TABLE accounts ALTER level_id DROP NOT NULL; ALTER TABLE accounts RENAME note TO remark;
		  INSERT INTO schema_migrations VALUES ('1'); COMMIT;`, 2},
		{`ALTER TABLE accounts ALTER balance DROP NOT NULL, ALTER balance SET DEFAULT 0, ALTER kind SET NOT NULL;`, 1},
		{`CREATE DOMAIN plan_count AS int DEFAULT count_plans(); BEGIN; CREATE OR REPLACE VIEW plan_names AS SELECT name FROM plans; COMMIT;`, 2},
		{`BEGIN; CREATE OR REPLACE VIEW plan_names AS SELECT name FROM plans WHERE id = 0; ALTER TABLE ranks ADD later_count plan_count; COMMIT;`, 1},
		{`BEGIN; ALTER TABLE plans ADD code text;
		  CREATE FUNCTION set_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.code IS NULL THEN NEW.code := upper(NEW.name); END IF; RETURN NEW; END';
		  CREATE TRIGGER set_code BEFORE INSERT ON plans FOR EACH ROW EXECUTE FUNCTION set_code(); UPDATE plans SET code = upper(name) WHERE code IS NULL; COMMIT;`, 3},
		{`BEGIN; ALTER TABLE plans RENAME price TO cost; CREATE VIEW all_plans AS SELECT * FROM plans; CREATE TABLE drafts (LIKE plans); COMMIT;`, 1},
		{`BEGIN; ALTER TABLE plans RENAME cost TO fee; DROP INDEX plans_price_idx; CREATE INDEX plans_price_idx ON plans (fee); COMMIT;`, 2},
		{"BEGIN; DROP TRIGGER fill_row ON accounts; COMMIT; BEGIN; UPDATE accounts SET balance = 0; COMMIT; " + newTriggerSQL, 2},
		{`CREATE TABLE remarks (id int);`, 1},
		{`BEGIN; CREATE OR REPLACE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO remarks VALUES (NEW.id); RETURN NEW; END';
		  ALTER TABLE remarks RENAME TO earlier_remarks; CREATE TABLE remarks (id int); COMMIT;`, 1},
	} {
		require.Len(t, f.landMigration(test.sql), test.stepCount, test.sql)
		runPsql(t, reference, test.sql)
		require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary), test.sql)
	}
}

func TestRefusedReplacementKeepsTheOldConstraint(t *testing.T) {
	f := newFixture(t)
	steps, err := f.newRehearser().Apply(t.Context(),
		f.parseMigration(`ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD CONSTRAINT known_kind CHECK (kind = 'a')`).Sections[0].SchemaStatements)
	require.NoError(t, err)
	f.primary.Exec(t, `UPDATE accounts SET kind = 'b' WHERE id = 1`)
	expected := dumpDatabase(t, f.primary)
	request := f.newRequest(steps[0])
	_ = requireRefusal(t, f.lander.Land(t.Context(), request), model.ReasonSQLError)
	require.NoError(t, f.lander.CleanUp(t.Context(), request))
	require.Equal(t, expected, dumpDatabase(t, f.primary))
}

func TestResubmissionCompletesAHalfAppliedColumn(t *testing.T) {
	const sql = `ALTER TABLE events ADD COLUMN IF NOT EXISTS plan_id int UNIQUE CHECK (plan_id > 0) REFERENCES plans`
	t.Parallel()
	for landedCount := 1; landedCount <= 3; landedCount++ {
		t.Run(fmt.Sprint(landedCount, " landed parts"), func(t *testing.T) {
			f := newFixture(t)
			reference := installtest.NewDatabase(t, schemaSQL)
			runPsql(t, reference, sql)
			steps, err := f.newRehearser().Apply(t.Context(), f.parseMigration(sql).Sections[0].SchemaStatements)
			require.NoError(t, err)
			f.branch = installtest.NewDatabase(t, schemaSQL)
			for _, step := range steps[:landedCount] {
				require.NoError(t, f.lander.Land(t.Context(), f.newRequest(step)))
				for _, statement := range step.ListStatements() {
					runPsql(t, f.branch, statement)
				}
			}
			f.landMigration(sql)
			require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary))
		})
	}
}

func TestBuildThatWouldFailValidWritesIsRefused(t *testing.T) {
	f := newFixture(t)
	for sql, message := range map[string]string{
		`ALTER TABLE plans ADD UNIQUE (name) DEFERRABLE`:       "deferrable key",
		`CREATE UNIQUE INDEX ON plans (id) NULLS NOT DISTINCT`: "ON CONFLICT",
	} {
		require.Contains(t, requireRefusal(t, f.rehearseMigration(sql), model.ReasonUnsupported).Message, message)
	}
}

func TestStepsAcceptWhatTheirStatementsDo(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE TYPE address AS (street text, unit text);
		CREATE TABLE shops (address address); INSERT INTO shops VALUES (ROW('Main Street', NULL));
		CREATE MATERIALIZED VIEW totals AS SELECT 1 AS amount; CREATE INDEX by_amount ON totals (amount)`)
	for _, sql := range []string{
		`ALTER TABLE shops ALTER address SET NOT NULL`, `DROP INDEX by_amount`, `CREATE INDEX ON totals (amount)`, `CREATE INDEX ON ledger (abs(ledger.amount))`,
		`ALTER TABLE events ADD CHECK ((amount > 0 AND id > 0) IS NOT NULL), ADD CHECK ((CASE WHEN id > 0 THEN ARRAY[1] END)[1] = 1), ADD is_open boolean DEFAULT (NOT false)`,
		`ALTER TABLE plans ADD CHECK (name NOT LIKE '%!_' ESCAPE '!' AND id BETWEEN 1 + 0 AND 9 AND nullif(id, 5) IS DISTINCT FROM -1 AND (name COLLATE "C") SIMILAR TO 'f' || '%|paid')`,
		`CREATE INDEX ON plans ((id + 1), (name COLLATE "C"), lower(name || 'a')) WHERE id > 0 OR name IS NULL`,
		`BEGIN; UPDATE plans SET name = trim(name);
		ALTER TABLE plans ADD next_id int CONSTRAINT next_plan REFERENCES plans INITIALLY DEFERRED; SET CONSTRAINTS next_plan IMMEDIATE; COMMIT`,
	} {
		f.landMigration(sql)
	}
	require.True(t, pgtest.QueryValue[bool](t, f.admin, `SELECT attnotnull FROM pg_attribute WHERE attrelid = 'shops'::regclass AND attname = 'address'`))
}

func TestUniqueIndexPrecedesTheCodeOfItsBlock(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(triggerSchemaSQL)
	steps := f.landMigration(`BEGIN;
		CREATE OR REPLACE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plans VALUES (9, NEW.kind) ON CONFLICT (name) DO NOTHING; RETURN NEW; END';
		CREATE UNIQUE INDEX ON plans (name); COMMIT`)
	require.Equal(t, "create index plans_name_idx on plans", steps[0].Description)
}

func TestNewColumnGetsTheValueThatItHasInTheOrderOfItsBlock(t *testing.T) {
	const setupSQL = `
		CREATE VIEW promotion AS SELECT 30 AS percent;
		CREATE FUNCTION get_discount() RETURNS int STABLE LANGUAGE sql AS 'SELECT percent FROM public.promotion';
		CREATE DOMAIN discount AS int DEFAULT get_discount()`
	const viewSQL = `CREATE OR REPLACE VIEW promotion AS SELECT 0 AS percent WHERE false;`
	t.Parallel()
	for name, sql := range map[string]string{
		"function": viewSQL + `ALTER TABLE plans ADD percent int DEFAULT get_discount()`,
		"domain":   viewSQL + `ALTER TABLE plans ADD percent discount`,
		"enum": `ALTER TYPE state RENAME VALUE 'open' TO 'legacy'; ALTER TYPE state RENAME VALUE 'closed' TO 'open';
			ALTER TABLE plans ADD state state DEFAULT 'open'; ALTER TABLE plans ALTER state DROP DEFAULT; CREATE DOMAIN open_state AS state DEFAULT 'open'`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runPsqlOnBoth(setupSQL)
			reference := installtest.NewDatabase(t, schemaSQL)
			runPsql(t, reference, setupSQL+";"+sql)
			f.landMigration("BEGIN;" + sql + "; COMMIT")
			require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary))
		})
	}
}

func TestNoChangeOfAnExistingTablePrecedesAnEarlierTrigger(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{
		`ALTER TABLE accounts ADD note text`, `ALTER TABLE accounts ALTER slug DROP DEFAULT`, `ALTER TABLE events ADD CHECK (amount > 0) NOT VALID`,
		`ALTER TABLE events ADD CHECK (amount > 0)`, `CREATE UNIQUE INDEX ON plans (name)`,
	} {
		t.Run(sql, func(t *testing.T) {
			f := newFixture(t)
			f.runPsqlOnBoth(triggerSchemaSQL)
			steps := f.landMigration("BEGIN;\nALTER TABLE accounts ADD slug text DEFAULT '';\n" + newTriggerSQL + "\n" + sql + "; COMMIT")
			require.Contains(t, steps[1].ListStatements()[0], "CREATE TRIGGER")
		})
	}
}

func TestBlockIsRefusedIfAWriteCanReadAColumnBeforeItsBackfill(t *testing.T) {
	const triggerSQL = `CREATE TRIGGER pay_bonus BEFORE UPDATE OF balance ON accounts FOR EACH ROW `
	t.Parallel()
	buildTriggerSQL := func(body, condition, arguments string) string {
		return `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + body + ` RETURN NEW; END$$;` +
			triggerSQL + condition + ` EXECUTE FUNCTION pay_bonus(` + arguments + `)`
	}
	for name, sql := range map[string]string{
		"trigger condition": `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance + 5; RETURN NEW; END';` +
			triggerSQL + `WHEN (NEW.number IS NULL) EXECUTE FUNCTION pay_bonus()`,
		"test for NULL": `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN IF NEW.number IS NULL THEN NEW.balance := NEW.balance + 5; END IF; RETURN NEW; END';` + triggerSQL + `EXECUTE FUNCTION pay_bonus()`,
		"test for NULL in an update": buildTriggerSQL(`IF NEW.number IS NULL THEN NEW.number := 0; END IF;`, "", ""),
		"argument":                   buildTriggerSQL("", "", "'number'"),
		"whole row":                  buildTriggerSQL(`NEW.balance := length(to_jsonb(NEW)::text);`, "", ""),
		"whole row in a condition":   buildTriggerSQL("", `WHEN (NEW.* IS NOT NULL)`, ""),
		"whole row of a query":       buildTriggerSQL(`NEW.balance := (SELECT max(length(a::text)) FROM accounts a);`, "", ""),
		"dynamic SQL":                buildTriggerSQL(`EXECUTE 'SELECT max(num' || 'ber) FROM accounts' INTO NEW.balance;`, "", ""),
		"view":                       `CREATE VIEW totals AS SELECT max(number) AS total FROM accounts;` + buildTriggerSQL(`NEW.balance := (SELECT total FROM totals);`, "", ""),
		"default": `CREATE FUNCTION get_next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM accounts';
			ALTER TABLE accounts ALTER number SET DEFAULT get_next_number()`,
	} {
		t.Run(name, func(t *testing.T) {
			err := newFixture(t).rehearseMigration(`BEGIN; ALTER TABLE accounts ADD number int;` + sql + `; UPDATE accounts SET number = id WHERE number IS NULL; COMMIT`)
			refusal := requireRefusal(t, err, model.ReasonUnsupported)
			require.Contains(t, refusal.Message, "could read a column that is not filled yet")
			require.Contains(t, refusal.Hint, "COMMIT")
		})
	}
}

func TestBlockIsRefusedIfUnnamedCodeCanReadAColumnBeforeItsBackfill(t *testing.T) {
	const operatorSQL = `CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = get_total);`
	t.Parallel()
	buildTriggerSQL := func(body string) string {
		return `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + body + `; RETURN NEW; END$$;
			CREATE TRIGGER pay_bonus BEFORE UPDATE OF balance ON accounts FOR EACH ROW EXECUTE FUNCTION pay_bonus()`
	}
	for name, test := range map[string]struct {
		setupSQL, sql string
		isRefused     bool
	}{
		"operator":            {operatorSQL, buildTriggerSQL(`NEW.balance := ### 1`), true},
		"operator in default": {operatorSQL, `ALTER TABLE accounts ALTER balance SET DEFAULT ### 1`, true},
		"cast": {`CREATE FUNCTION convert_state(state) RETURNS int STABLE LANGUAGE sql RETURN get_total(1); CREATE CAST (state AS int) WITH FUNCTION convert_state AS ASSIGNMENT`,
			buildTriggerSQL(`NEW.balance := NEW.state`), true},
		"aggregate": {`CREATE FUNCTION add_total(int, int) RETURNS int LANGUAGE sql RETURN get_total(1); CREATE AGGREGATE sum_totals(int) (SFUNC = add_total, STYPE = int)`,
			buildTriggerSQL(`NEW.balance := (SELECT sum_totals(1))`), true},
		"domain default":         {`CREATE DOMAIN total AS int DEFAULT get_total(1); ALTER TABLE events ADD total total`, buildTriggerSQL(`INSERT INTO events (id) VALUES (1)`), true},
		"new column of a domain": {`CREATE DOMAIN total AS int DEFAULT get_total(1)`, `ALTER TABLE events ADD total total`, true},
		"column default":         {`ALTER TABLE events ALTER amount SET DEFAULT get_total(1)`, buildTriggerSQL(`INSERT INTO events (id) VALUES (1)`), true},
		"argument default":       {`CREATE FUNCTION get_bonus(total int DEFAULT get_total(1)) RETURNS int LANGUAGE sql RETURN total`, buildTriggerSQL(`NEW.balance := get_bonus()`), true},
		"rule": {`CREATE RULE add_total AS ON INSERT TO events DO ALSO INSERT INTO ledger (day, amount) VALUES (1, get_total(1))`,
			buildTriggerSQL(`INSERT INTO events (id) VALUES (1)`), true},
		"partition default": {`ALTER TABLE ledger_1 ADD CHECK (get_total(1) > 0)`, buildTriggerSQL(`INSERT INTO ledger (day) VALUES (1)`), true},
		"cascade":           {`CREATE TABLE offers (plan_id int DEFAULT get_total(1) REFERENCES plans ON DELETE SET DEFAULT)`, buildTriggerSQL(`DELETE FROM plans WHERE id = 9`), true},
		"unrelated default": {`ALTER TABLE events ALTER amount SET DEFAULT get_total(1)`, buildTriggerSQL(`NEW.number := NEW.id`), false},
		"foreign keys": {`ALTER TABLE events ADD FOREIGN KEY (account_id) REFERENCES accounts; ALTER TABLE accounts ADD FOREIGN KEY (plan_id) REFERENCES plans ON DELETE CASCADE`,
			buildTriggerSQL(`INSERT INTO events (id) SELECT max(id) FROM plans; NEW.number := NEW.id`), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runPsql(t, f.branch, `CREATE FUNCTION get_total(int) RETURNS int STABLE LANGUAGE plpgsql AS
				$$BEGIN RETURN (SELECT sum(length(a::text)) FROM public.accounts a); END$$;`+test.setupSQL)
			err := f.rehearseMigration(`BEGIN; ALTER TABLE accounts ADD number int;` + test.sql + `; UPDATE accounts SET number = id WHERE number IS NULL; COMMIT`)
			if test.isRefused {
				require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "could read a column that is not filled yet")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// A trigger that copies NEW.* from one table to the other would fail between two parts.
func TestNewColumnsOfATableAndItsHistoryShareAFence(t *testing.T) {
	const setupSQL = `
		CREATE TABLE plan_history (operation text, LIKE plans);
		CREATE FUNCTION write_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plan_history SELECT TG_OP, NEW.*; RETURN NULL; END';
		CREATE TRIGGER write_history AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION write_history();`
	f := newFixture(t)
	f.runPsqlOnBoth(setupSQL)
	reference := installtest.NewDatabase(t, schemaSQL)
	runPsql(t, reference, setupSQL)
	for _, test := range []struct {
		sql       string
		stepCount int
	}{
		{`ALTER TABLE plans ADD note text; ALTER TABLE plan_history ADD note text`, 1},
		{`ALTER TABLE plans ADD a int UNIQUE; ALTER TABLE events ADD a int; ALTER TABLE plans ADD b int; CREATE INDEX ON plans (b);
		  ALTER TABLE plan_history ADD a int; ALTER TABLE plan_history ADD b int`, 4},
		{`ALTER TABLE plans ADD c int; CREATE DOMAIN amount AS int; ALTER TABLE plan_history ADD c amount`, 1},
		{`ALTER TABLE plans ADD d int; ALTER TABLE plans ALTER name SET DEFAULT ''; ALTER TABLE plan_history ADD d int`, 2},
		{`ALTER TABLE accounts ADD tenant_id int; ALTER TABLE events ADD tenant_id int`, 2},
	} {
		steps, err := f.newRehearser().Apply(t.Context(), f.parseMigration("BEGIN;" + test.sql + "; COMMIT").Sections[0].SchemaStatements)
		require.NoError(t, err, test.sql)
		require.Len(t, steps, test.stepCount, test.sql)
		for _, step := range steps {
			require.NoError(t, f.lander.Land(t.Context(), f.newRequest(step)))
			runPsql(t, f.primary, `BEGIN; UPDATE plans SET name = name; ROLLBACK`)
		}
		runPsql(t, reference, test.sql)
		require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary), test.sql)
	}
	for index, between := range []string{`UPDATE events SET amount = 0`, `ALTER TABLE events ALTER amount TYPE int; CREATE INDEX ON accounts (kind)`} {
		// The refused block has committed its first part on the branch.
		runPsql(t, f.branch, `ALTER TABLE plans DROP IF EXISTS e0`)
		err := f.rehearseMigration(fmt.Sprintf(`BEGIN; ALTER TABLE plans ADD e%d int; %s; ALTER TABLE plan_history ADD e%[1]d int; COMMIT`, index, between))
		require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "a trigger that copies rows")
	}
}

func TestUniqueIndexWithAWeakerPredicateIsRefused(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.branch, `CREATE UNIQUE INDEX ON events (id) WHERE amount > 0 AND account_id > 0`)
	for _, sql := range []string{`ALTER TABLE events ADD UNIQUE (id)`, `CREATE UNIQUE INDEX ON events (id) WHERE account_id > 0`} {
		require.Contains(t, requireRefusal(t, f.rehearseMigration(sql), model.ReasonUnsupported).Message, "ON CONFLICT")
	}
	require.NoError(t, f.rehearseMigration(`CREATE UNIQUE INDEX ON events (id) WHERE amount < 0`))
}

func TestSkippedDropPrecedesTheConstraintWithItsName(t *testing.T) {
	newFixture(t).landMigration(`BEGIN; ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD CONSTRAINT known_kind CHECK (kind <> '');
		ALTER TABLE accounts DROP CONSTRAINT IF EXISTS capped, ADD CONSTRAINT capped CHECK (balance < 1000); COMMIT`)
}

func TestBackfillThatReadsRowsFollowsNoOtherRecordOfThem(t *testing.T) {
	const triggerFormat = `CREATE FUNCTION on_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END';
		CREATE TRIGGER on_update BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION on_update();`
	const backfillSQL = `UPDATE events SET first = amount;`
	for name, test := range map[string]struct{ sql, expectedCause string }{
		"a trigger that logs the changes":   {`CREATE TABLE changes (amount int);` + fmt.Sprintf(triggerFormat, `INSERT INTO changes VALUES (NEW.amount - OLD.amount)`) + backfillSQL, "effects of both"},
		"a trigger that copies the value":   {fmt.Sprintf(triggerFormat, `NEW.first := NEW.amount`) + backfillSQL, ""},
		"another backfill":                  {backfillSQL + `ALTER TABLE events ADD second int; UPDATE events SET second = account_id`, "effect of only one"},
		"another backfill with a condition": {backfillSQL + `ALTER TABLE events ADD second int; UPDATE events SET second = 1 WHERE amount > 0`, "effect of only one"},
		"a backfill of a constant":          {backfillSQL + `ALTER TABLE events ADD second int; UPDATE events SET second = 1 WHERE second IS NULL`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			err := newFixture(t).rehearseMigration(`BEGIN; ALTER TABLE events ADD first int;` + test.sql + `; COMMIT`)
			if test.expectedCause == "" {
				require.NoError(t, err)
			} else {
				require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, test.expectedCause)
			}
		})
	}
}

func TestBackfillCannotSeparateTheColumnsOfATableAndItsDynamicHistory(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.branch, `CREATE TABLE plans_history (LIKE plans);
		CREATE FUNCTION write_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  EXECUTE format('INSERT INTO %I SELECT ($1).*', TG_TABLE_NAME || '_history') USING NEW; RETURN NULL; END $$;
		CREATE TRIGGER write_history AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION write_history()`)
	err := f.rehearseMigration(`BEGIN; ALTER TABLE plans ADD note text; UPDATE plans SET note = ''; ALTER TABLE plans_history ADD note text; COMMIT`)
	require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "a trigger that copies rows")
}

func TestNewColumnSharesAFenceOnlyWithWhatDependsOnIt(t *testing.T) {
	const setupSQL = `
		CREATE TABLE plan_history (LIKE plans); ALTER TABLE plan_history RENAME id TO plan_id;
		CREATE FUNCTION write_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plan_history SELECT NEW.*; RETURN NULL; END';
		CREATE TRIGGER write_history AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION write_history();
		CREATE TABLE fees (amount int); CREATE FUNCTION get_fee() RETURNS fees LANGUAGE sql AS 'SELECT 1';
		CREATE TABLE orders_1 (code int); CREATE TABLE orders_2 (code int); CREATE TABLE orders_3 (code int); CREATE TABLE orders_4 (code int);`
	f := newFixture(t)
	f.runPsqlOnBoth(setupSQL)
	for sql, expectedStepCount := range map[string]int{
		`ALTER TABLE plans ADD note text; ALTER TABLE plan_history ADD note text`:                                                        1,
		`ALTER TABLE fees ADD tax int; CREATE OR REPLACE FUNCTION get_fee() RETURNS fees LANGUAGE sql AS 'SELECT 1, 2'`:                  1,
		`ALTER TABLE orders_1 ADD a int; ALTER TABLE orders_2 ADD a int; ALTER TABLE orders_3 ADD a int; ALTER TABLE orders_4 ADD a int`: 4,
	} {
		steps, err := f.newRehearser().Apply(t.Context(), f.parseMigration("BEGIN;" + sql + "; COMMIT").Sections[0].SchemaStatements)
		require.NoError(t, err, sql)
		assert.Len(t, steps, expectedStepCount, sql)
	}
}

// The schema "Other" already has the table and the column that the block adds to public.
func TestBlockIgnoresTheTablesOfAnotherSchema(t *testing.T) {
	const blockFormat = `BEGIN; CREATE TABLE %[1]sroles (id int PRIMARY KEY); INSERT INTO %[1]sroles VALUES (1);
		ALTER TABLE %[1]splans ADD role_id int; %[2]s; COMMIT`
	for name, test := range map[string]struct {
		sql       string
		isRefused bool
	}{
		"qualified":      {fmt.Sprintf(blockFormat, "public.", `UPDATE public.plans SET role_id = 1`), false},
		"unqualified":    {`SET search_path = public, "Other";` + fmt.Sprintf(blockFormat, "", `UPDATE plans SET role_id = 1`), false},
		"another schema": {fmt.Sprintf(blockFormat, "", `UPDATE public.accounts SET balance = 1; CREATE INDEX ON plans (name); UPDATE "Other".plans SET role_id = 1`), true},
		"another path":   {fmt.Sprintf(blockFormat, "", `UPDATE public.accounts SET balance = 1; CREATE INDEX ON plans (name); SET search_path = "Other"; UPDATE plans SET role_id = 1`), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runPsql(t, f.branch, `CREATE TABLE "Other".roles (id int); CREATE TABLE "Other".plans (id int, role_id int)`)
			err := f.rehearseMigration(test.sql)
			if test.isRefused {
				require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "effect of only one")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// The rehearsal compares each result with that of the statement as written.
func TestImpliedUniqueIndexEqualsThatOfPsql(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`CREATE UNIQUE INDEX by_day ON ledger (day, id); CREATE UNIQUE INDEX by_name ON plans (lower(name)) NULLS NOT DISTINCT WHERE id > 0;
		CREATE UNIQUE INDEX by_id ON events (id)`)
	for _, sql := range []string{
		`ALTER TABLE ledger ADD PRIMARY KEY (id, day)`,
		`CREATE UNIQUE INDEX ON ledger (day DESC, id) INCLUDE (amount) WHERE amount > 0`,
		`BEGIN; DROP INDEX by_name; CREATE UNIQUE INDEX by_name ON plans (lower(name)) NULLS NOT DISTINCT WHERE id > 0 AND id < 9; COMMIT`,
		`DROP INDEX by_id; CREATE UNIQUE INDEX by_active_id ON events (id) WHERE amount > 0`,
	} {
		f.landMigration(sql)
	}
	require.Equal(t, dumpDatabase(t, f.branch), dumpDatabase(t, f.primary))
	_, err := f.admin.Exec(t.Context(), `INSERT INTO plans VALUES (3, 'FREE')`)
	require.ErrorContains(t, err, "by_name")
}

// An insert between two fences would get the new column's default beside the other column's old one.
func TestDefaultOfANewColumnSharesTheFenceOfOtherDefaults(t *testing.T) {
	f := newFixture(t)
	for _, sql := range []string{
		`BEGIN; ALTER TABLE plans ADD tier text; ALTER TABLE plans ALTER name SET DEFAULT 'new'; ALTER TABLE plans ALTER tier SET DEFAULT 'basic'; COMMIT`,
		`BEGIN; ALTER TABLE plans ADD rank text; ALTER TABLE plans ALTER rank SET DEFAULT 'basic'; ALTER TABLE plans ALTER name SET DEFAULT 'newer'; COMMIT`,
	} {
		steps := f.landMigration(sql)
		require.Len(t, steps, 2)
		require.Len(t, steps[1].Commit.Statements, 2)
	}
	// Django fills a column of each of two tables in this way.
	const fillFormat = `ALTER TABLE %[1]s ALTER %[2]s SET DEFAULT 0; UPDATE %[1]s SET %[2]s = 0 WHERE %[2]s IS NULL;
		ALTER TABLE %[1]s ALTER %[2]s SET NOT NULL; ALTER TABLE %[1]s ALTER %[2]s DROP DEFAULT;`
	f.landMigration("BEGIN;" + fmt.Sprintf(fillFormat, "accounts", "balance") + fmt.Sprintf(fillFormat, "events", "amount") + "COMMIT")
}
