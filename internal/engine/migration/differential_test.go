package migration_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// realFiles run in this order on one database.
var realFiles = []string{
	`BEGIN;
	SET LOCAL lock_timeout = '1s';
	ALTER TABLE accounts ADD COLUMN IF NOT EXISTS tier text, ALTER COLUMN tier SET DEFAULT 'basic';
	UPDATE accounts SET tier = CASE WHEN id < 10 THEN 'gold' ELSE 'basic' END;
	ALTER TABLE accounts ALTER tier SET NOT NULL, ADD CHECK (tier <> ''), ADD CHECK (tier <> 'x'), ADD FOREIGN KEY (plan_id) REFERENCES plans ON DELETE SET NULL;
	CREATE INDEX ON accounts (lower(tier) DESC NULLS LAST) INCLUDE (id) WITH (fillfactor = 70) WHERE balance > 0;
	COMMENT ON COLUMN accounts.tier IS 'It''s new; really';
	COMMENT ON CONSTRAINT accounts_tier_check ON accounts IS 'not empty';
	COMMIT;`,
	`ALTER TABLE accounts ADD COLUMN IF NOT EXISTS tier text UNIQUE CHECK (false), ALTER tier SET NOT NULL;
	CREATE INDEX CONCURRENTLY IF NOT EXISTS accounts_pkey ON accounts (balance);
	CREATE TABLE IF NOT EXISTS plans (other int);
	ALTER TABLE IF EXISTS missing ADD COLUMN a int UNIQUE;
	ALTER TYPE state ADD VALUE IF NOT EXISTS 'open';`,
	`ALTER TYPE state ADD VALUE 'frozen' BEFORE 'closed';
	UPDATE accounts SET state = 'frozen' WHERE id = 3;
	ALTER TABLE accounts ALTER state SET DEFAULT 'frozen';`,
	`CREATE TYPE cause AS ENUM ('fraud', 'error');
	CREATE TABLE refunds (id bigserial PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, cause cause, amount int CHECK (amount > 0));
	CREATE INDEX ON refunds (account_id);
	GRANT SELECT, INSERT ON refunds TO PUBLIC;
	GRANT USAGE ON SEQUENCE refunds_id_seq TO PUBLIC;
	COMMENT ON TABLE refunds IS 'refunds';
	CREATE TEMPORARY TABLE input (id int);
	CREATE INDEX ON input (id);
	COPY input FROM STDIN;
1
2
\.
	\echo loaded
	INSERT INTO refunds (account_id, cause, amount) SELECT id, 'fraud', 5 FROM input;
	CREATE UNIQUE INDEX CONCURRENTLY refunds_once ON refunds (account_id, cause) NULLS NOT DISTINCT;`,
	`ALTER TABLE accounts ADD referrer_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED CHECK (referrer_id <> id) CONSTRAINT one_referral UNIQUE DEFERRABLE,
	  ADD CHECK (referrer_id <> balance), ADD score numeric(5, 2) NOT NULL DEFAULT 1.5 CHECK (score > 0), ADD note text COLLATE "C" NULL;`,
	`ALTER TABLE accounts DROP CONSTRAINT known_kind, ADD CONSTRAINT known_kind CHECK (kind IN ('a', 'b', 'c'));
	UPDATE accounts SET kind = 'c' WHERE id = 1;
	ALTER TABLE accounts ALTER score DROP DEFAULT, ALTER score DROP NOT NULL, DROP CONSTRAINT IF EXISTS missing;`,
	`ALTER TABLE ONLY events ADD PRIMARY KEY (id) INCLUDE (amount) WITH (fillfactor = 80);
	ALTER TABLE events ADD CONSTRAINT paid CHECK (amount > 1) NOT VALID;
	DELETE FROM events WHERE amount = 1;
	ALTER TABLE events VALIDATE CONSTRAINT paid;
	CREATE UNIQUE INDEX by_account ON events (account_id);
	ALTER TABLE events ADD CONSTRAINT one_event UNIQUE USING INDEX by_account;`,
	`ALTER TABLE ledger ADD note text, ADD PRIMARY KEY (id, day);
	CREATE TABLE ledger_3 PARTITION OF ledger FOR VALUES FROM (10) TO (20);
	CREATE INDEX ON ledger_1 (account_id);
	UPDATE ledger SET note = 'x';
	ALTER TABLE ledger ALTER note SET NOT NULL, ADD CHECK (amount > 0), ADD FOREIGN KEY (account_id) REFERENCES accounts, ADD UNIQUE (day, amount);
	CREATE INDEX ON ledger (account_id);
	ALTER TABLE events ADD day int, ADD FOREIGN KEY (id, day) REFERENCES ledger;`,
	`DROP TABLE IF EXISTS terms;
	CREATE SEQUENCE term_numbers;
	CREATE TABLE terms (id int PRIMARY KEY DEFAULT nextval('term_numbers'), code varchar(5) UNIQUE, use_count int NOT NULL DEFAULT 0);
	ALTER SEQUENCE term_numbers OWNED BY terms.id;
	INSERT INTO terms (code) SELECT DISTINCT kind FROM accounts ORDER BY 1;
	ALTER TABLE accounts ADD term_id int REFERENCES terms;
	CREATE FUNCTION count_use() RETURNS trigger LANGUAGE plpgsql AS $$
	  BEGIN UPDATE terms SET use_count = use_count + 1 WHERE id = NEW.term_id; RETURN NULL; END $$;
	DROP TRIGGER IF EXISTS count_use ON accounts;
	CREATE TRIGGER count_use AFTER UPDATE OF term_id ON accounts FOR EACH ROW EXECUTE FUNCTION count_use();
	UPDATE accounts SET term_id = t.id FROM terms t WHERE code = kind;
	ALTER TABLE terms ALTER code TYPE varchar(20), ALTER code SET STATISTICS 500;
	UPDATE terms SET code = code || ' (renamed)';
	CREATE VIEW used_terms AS SELECT id FROM terms WHERE use_count > 0;`,
	`ALTER TABLE terms RENAME code TO label;
	ALTER INDEX terms_code_key RENAME TO terms_label_key;
	ALTER TYPE cause RENAME VALUE 'error' TO 'mistake';
	CREATE OR REPLACE FUNCTION count_use() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
	CREATE OR REPLACE VIEW used_terms AS SELECT id, label FROM terms;
	CREATE FUNCTION shorten(text) RETURNS text IMMUTABLE RETURN left($1, 3);
	UPDATE terms SET label = shorten(label);
	DROP FUNCTION shorten;
	DROP VIEW used_terms;
	DROP TRIGGER count_use ON accounts;
	DROP INDEX CONCURRENTLY refunds_once;
	DROP INDEX IF EXISTS ledger_account_id_idx, missing;
	ALTER TABLE terms DROP CONSTRAINT terms_label_key;
	ALTER TABLE accounts DROP CONSTRAINT accounts_term_id_fkey, ADD FOREIGN KEY (term_id) REFERENCES terms ON DELETE SET NULL;
	ALTER TABLE terms RENAME TO periods;
	CREATE EXTENSION IF NOT EXISTS plpgsql;
	CREATE SCHEMA archive;
	CREATE DOMAIN archive.amount AS int CHECK (VALUE >= 0);`,
	`SET search_path = "Other";
	ALTER TABLE "Odd ""name""" ADD PRIMARY KEY ("select"), ADD "x y" int REFERENCES public.plans;
	UPDATE "Odd ""name""" SET "x y" = 1;
	ALTER TABLE "Odd ""name""" ALTER "B c" SET NOT NULL;
	CREATE INDEX ON "Odd ""name""" ("B c" text_pattern_ops);`,
}

func TestRealFilesGiveTheSchemaAndRowsOfPsql(t *testing.T) {
	f := newFixture(t)
	reference := installtest.NewDatabase(t, schemaSQL)
	for _, sql := range realFiles {
		f.landMigration(sql)
		runPsql(t, reference, sql)
		require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary), sql)
	}
	require.Zero(t, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM pgland.enrolment WHERE NOT is_enrolled OR coverage <> expected_coverage`))
}

// generateMigration returns a file that adds the columns with number as their suffix.
func generateMigration(random *rand.Rand, number int) string {
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	table := choose("accounts", "events", "ledger", "ledger_2_a")
	if table == "ledger_2_a" {
		return fmt.Sprintf("ALTER TABLE ledger_2_a ADD %s;", choose("CHECK (id > 0)", "UNIQUE (id)", "FOREIGN KEY (id) REFERENCES accounts"))
	}
	key := "@a"
	inlineKey := " UNIQUE"
	if table == "ledger" {
		key = "@a, day"
		inlineKey = ""
	}
	deferral := func() string { return choose("", "", " DEFERRABLE", " INITIALLY DEFERRED") }
	generateCommands := func() string {
		commands := []string{
			"ALTER @a SET DEFAULT 7", "ALTER @b SET NOT NULL",
			"ADD " + choose("", "CONSTRAINT @c ") + "CHECK (" + choose("@a > 0", "@b IN ('x', 'y')", "@a < 99 OR @b IS NULL") + ")" + choose("", " NOT VALID"),
			"ADD CHECK (@a BETWEEN 0 AND 99)",
			"ADD " + choose("", "CONSTRAINT @u ") + "UNIQUE (" + key + ")" + deferral(),
			"ADD " + choose("", "CONSTRAINT @f ") + "FOREIGN KEY (@a) REFERENCES accounts" + choose("", " (id)", " MATCH SIMPLE ON DELETE CASCADE") + deferral(),
		}
		random.Shuffle(len(commands), func(left, right int) { commands[left], commands[right] = commands[right], commands[left] })
		return strings.Join(commands[:1+random.IntN(len(commands))], choose(", ", ";\nALTER TABLE "+table+" "))
	}
	statements := []string{
		"ALTER TABLE " + table + " ADD " + choose("", "COLUMN IF NOT EXISTS ") + "@a int" + choose("", inlineKey) + choose("", " CHECK (@a <> 0)") +
			choose("", " REFERENCES accounts"+deferral()) + ", ADD @b varchar(5)" + choose("", " DEFAULT 'y'", " NOT NULL DEFAULT 'y'"),
		"UPDATE " + table + " SET @a = id, @b = 'x'",
		"ALTER TABLE " + table + " " + generateCommands(),
		"CREATE " + choose("", "UNIQUE ") + "INDEX " + choose("", "@i ", "IF NOT EXISTS @i ") + "ON " + table + " (" + key + choose("", ", upper(@b)") + ")" + choose("", " WHERE @b <> 'z'"),
	}
	sql := strings.Join(statements, ";\n") + ";"
	// In one transaction, PostgreSQL rejects ALTER TABLE after an update that has queued a deferred check.
	if random.IntN(2) == 1 && !strings.Contains(statements[0], "INITIALLY DEFERRED") {
		// A block cannot set a default after its backfill.
		if strings.Contains(statements[2], "SET DEFAULT") {
			sql = strings.Replace(sql, statements[1], statements[1]+"; COMMIT AND CHAIN", 1)
		}
		sql = "BEGIN;\n" + sql + "\nCOMMIT;"
	}
	return strings.ReplaceAll(sql, "@", fmt.Sprintf("n%d_", number))
}

func TestRandomFilesGiveTheSchemaAndRowsOfPsql(t *testing.T) {
	t.Parallel()
	const fileCount = 8
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t)
			reference := installtest.NewDatabase(t, schemaSQL)
			random := rand.New(rand.NewPCG(seed, 0))
			var files []string
			for number := range fileCount {
				sql := generateMigration(random, number)
				files = append(files, sql)
				f.landMigration(sql)
				runPsql(t, reference, sql)
			}
			require.Equal(t, dumpDatabase(t, reference), dumpDatabase(t, f.primary), strings.Join(files, "\n\n"))
		})
	}
}
