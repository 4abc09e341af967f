package generatedmigrations

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	// walletCount limits the writes of a case. The wallet 1 is slow to validate and to index, and no write uses it.
	walletCount = 600
	schemaSQL   = `
		CREATE TYPE state AS ENUM ('open', 'closed');
		CREATE TABLE plans (plan_id int PRIMARY KEY);
		CREATE TABLE wallets (id int PRIMARY KEY, balance int CONSTRAINT covered CHECK (balance >= 0), kind varchar(10) DEFAULT 'old', state state DEFAULT 'open', plan_id int DEFAULT 1);
		CREATE INDEX by_kind ON wallets (kind);
		CREATE TABLE entries (id int, source text);
		CREATE TABLE profiles (id int PRIMARY KEY, visit_count int);
		CREATE TABLE profile_history (operation text, LIKE profiles);
		CREATE TABLE ledger (id int, day int, amount int) PARTITION BY LIST (day);
		CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
		CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2);
		CREATE TABLE schema_migrations (version text PRIMARY KEY);
		CREATE VIEW totals AS SELECT count(*) AS wallet_count FROM wallets;
		INSERT INTO plans VALUES (1);
		INSERT INTO wallets SELECT generate_series(1, 600), 10;
		INSERT INTO profiles SELECT generate_series(1, 600), 0;
		CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
		  'BEGIN INSERT INTO entries VALUES (NEW.id, TG_ARGV[0]); RETURN NULL; END';
		CREATE TRIGGER add_entry AFTER INSERT OR UPDATE OF balance ON wallets FOR EACH ROW EXECUTE FUNCTION add_entry('old');
		CREATE FUNCTION copy_profile() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
		  'BEGIN INSERT INTO profile_history SELECT TG_OP, NEW.*; RETURN NULL; END';
		CREATE TRIGGER copy_profile AFTER UPDATE ON profiles FOR EACH ROW EXECUTE FUNCTION copy_profile();
		CREATE FUNCTION delay_first(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF id = 1 THEN PERFORM pg_sleep(0.2); END IF; RETURN id; END';`
	// violatingBalance passes the initial check, and no generated one.
	violatingBalance = 5000
)

// writeKinds are the customer's transactions. $id is the key of an unused wallet, and -$id is a new key.
var writeKinds = []string{
	`INSERT INTO wallets (id, balance) VALUES (-$id, 30)`,
	`UPDATE wallets SET balance = balance + 1 WHERE id = $id; INSERT INTO ledger VALUES ($id, 1, 1)`,
	`INSERT INTO wallets (id, balance) VALUES ($id, 7) ON CONFLICT (id) DO UPDATE SET balance = 7`,
	`UPDATE wallets SET balance = -3 WHERE id = $id`,
	`UPDATE wallets SET balance = -50 WHERE id = $id`,
	`UPDATE profiles SET visit_count = 1 WHERE id = $id`,
	`INSERT INTO entries VALUES ($id, 'direct'); DELETE FROM wallets WHERE id = $id`,
}

// fragment is a sequence of statements that keep their order in a file.
type fragment struct {
	statements []string
	// needsBlock is true if some write, or a later statement, would fail in a state between the statements.
	needsBlock bool
	// isRepeatable is true if the fragment can be submitted again after any of its parts.
	isRepeatable bool
	// hasHarmfulGap is true if a block of it must be rejected, so that such a rejection does not count against the landing rate.
	hasHarmfulGap bool
	// otherDDL has an operator's statements that change what the fragment means.
	otherDDL []string
}

const (
	dropEntryTriggerSQL   = `DROP TRIGGER IF EXISTS add_entry ON wallets`
	createEntryTriggerSQL = `CREATE TRIGGER add_entry AFTER INSERT OR UPDATE OF balance ON wallets FOR EACH ROW EXECUTE FUNCTION add_entry('new')`
	entryFunctionSQL      = `CREATE OR REPLACE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
		  'BEGIN INSERT INTO entries VALUES (NEW.id, upper(TG_ARGV[0])); RETURN NULL; END'`
	renameEntriesSQL = `ALTER TABLE entries RENAME TO earlier_entries`
	centsFunctionSQL = `CREATE OR REPLACE FUNCTION set_cents() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents := NEW.balance * 100; RETURN NEW; END'`
	centsTriggerSQL  = `CREATE OR REPLACE TRIGGER set_cents BEFORE INSERT OR UPDATE OF balance ON wallets FOR EACH ROW EXECUTE FUNCTION set_cents()`
	centsBackfillSQL = `UPDATE wallets SET cents = balance * 100 WHERE cents IS NULL`
	tierBackfillSQL  = `UPDATE wallets SET tier = 'first' WHERE tier IS NULL`
)

// backfills can also apply to a write that follows their block's core.
var backfills = []string{centsBackfillSQL, tierBackfillSQL}

var slowCheck = fragment{
	statements:   []string{`ALTER TABLE wallets DROP CONSTRAINT IF EXISTS capped, ADD CONSTRAINT capped CHECK (delay_first(id) <> 0 AND balance < 1000)`},
	isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ADD CONSTRAINT capped CHECK (balance < 2000)`},
}

var fragments = []fragment{
	slowCheck,
	{statements: []string{dropEntryTriggerSQL, createEntryTriggerSQL}, isRepeatable: true, otherDDL: []string{`DROP TRIGGER add_entry ON wallets`}},
	{
		statements: []string{`ALTER TABLE wallets DROP CONSTRAINT IF EXISTS covered`, `ALTER TABLE wallets ADD CONSTRAINT covered CHECK (balance > -5 AND balance < 1000)`},
		needsBlock: true, isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets RENAME CONSTRAINT covered TO renamed_covered`},
	},
	{statements: []string{`ALTER TABLE wallets ALTER kind DROP DEFAULT`, `ALTER TABLE wallets ALTER kind SET DEFAULT 'new'`}, isRepeatable: true},
	{
		statements:   []string{`ALTER TABLE wallets ADD IF NOT EXISTS cents int`, centsFunctionSQL, centsTriggerSQL, centsBackfillSQL},
		isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ADD cents bigint`},
	},
	{
		statements: []string{
			`ALTER TABLE wallets ADD IF NOT EXISTS tier text`, `ALTER TABLE wallets ALTER tier SET DEFAULT 'basic'`, tierBackfillSQL, `ALTER TABLE wallets ALTER tier SET NOT NULL`,
		},
		isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ADD tier text NOT NULL DEFAULT 'own'`},
	},
	{statements: []string{
		`CREATE TABLE ranks (rank_id serial PRIMARY KEY, name text)`, `INSERT INTO ranks (name) VALUES ('low'), ('high')`,
		`ALTER TABLE wallets ADD rank_id int DEFAULT 2 REFERENCES ranks`,
	}},
	{
		statements:   []string{`ALTER TABLE wallets ADD IF NOT EXISTS next_plan_id int DEFAULT 1 CHECK (next_plan_id > 0) REFERENCES plans`},
		isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ADD next_plan_id int`},
	},
	{statements: []string{`ALTER TABLE wallets ADD IF NOT EXISTS plan_id int REFERENCES plans`}, isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets DROP plan_id`}},
	{statements: []string{`CREATE INDEX IF NOT EXISTS by_kind ON wallets (kind, id)`}, isRepeatable: true, otherDDL: []string{`DROP INDEX by_kind`}},
	{
		statements:   []string{`CREATE UNIQUE INDEX IF NOT EXISTS by_delay ON wallets (delay_first(id))`},
		isRepeatable: true, otherDDL: []string{`CREATE INDEX by_delay ON wallets (balance)`},
	},
	{statements: []string{`CREATE INDEX ON wallets (balance)`}, otherDDL: []string{`CREATE INDEX ON wallets (balance)`}},
	{statements: []string{`ALTER TABLE wallets ADD UNIQUE (id, state)`, `COMMENT ON TABLE wallets IS 'has a key'`}},
	{
		statements: []string{`CREATE INDEX IF NOT EXISTS by_amount ON ledger (amount)`}, isRepeatable: true,
		otherDDL: []string{`ALTER TABLE ledger DETACH PARTITION ledger_2`, `CREATE TABLE ledger_3 PARTITION OF ledger FOR VALUES IN (3)`},
	},
	{
		statements: []string{`ALTER TABLE ledger ADD FOREIGN KEY (amount) REFERENCES plans`, `ALTER TABLE ledger ALTER amount SET NOT NULL`},
		otherDDL:   []string{`ALTER TABLE ledger DETACH PARTITION ledger_2`},
	},
	{statements: []string{`ALTER TABLE wallets ALTER balance SET NOT NULL`}, isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ALTER balance SET NOT NULL`}},
	{statements: []string{`ALTER TABLE wallets ALTER kind TYPE varchar(20)`}, isRepeatable: true, otherDDL: []string{`ALTER TABLE wallets ALTER kind TYPE varchar(15)`}},
	{statements: []string{`ALTER TYPE state ADD VALUE IF NOT EXISTS 'frozen'`}, isRepeatable: true, otherDDL: []string{`ALTER TYPE state ADD VALUE 'frozen' BEFORE 'open'`}},
	{statements: []string{`ALTER TABLE profiles ADD IF NOT EXISTS note text`, `ALTER TABLE profile_history ADD IF NOT EXISTS note text`}, needsBlock: true, isRepeatable: true},
	{statements: []string{`DROP VIEW totals`, `CREATE VIEW totals AS SELECT sum(balance) AS total FROM wallets`}},
	{statements: []string{entryFunctionSQL}, isRepeatable: true},
	{statements: []string{renameEntriesSQL, `CREATE TABLE entries (id int, source text)`}, needsBlock: true},
	{statements: []string{`ALTER TABLE profiles RENAME visit_count TO old_visit_count`, `ALTER TABLE profile_history RENAME visit_count TO old_visit_count`}},
	{statements: []string{`INSERT INTO schema_migrations VALUES ('1') ON CONFLICT DO NOTHING`, `COMMENT ON TABLE plans IS 'versioned'`}, isRepeatable: true},
	{statements: []string{
		`CREATE TABLE new_entries (LIKE entries)`, `INSERT INTO new_entries TABLE entries`, `ALTER TABLE entries RENAME TO old_entries`, `ALTER TABLE new_entries RENAME TO entries`,
	}, needsBlock: true, hasHarmfulGap: true},
	{statements: []string{
		`ALTER TABLE wallets ADD euros int`, `UPDATE wallets SET euros = balance`,
		`CREATE FUNCTION set_euros() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.euros := NEW.balance; RETURN NEW; END'`,
		`CREATE TRIGGER set_euros BEFORE INSERT OR UPDATE OF balance ON wallets FOR EACH ROW EXECUTE FUNCTION set_euros()`,
	}, hasHarmfulGap: true},
	{statements: []string{`ALTER TABLE wallets ADD region text`, `UPDATE wallets SET region = 'eu'`, `ALTER TABLE wallets ALTER region SET DEFAULT 'eu'`}, hasHarmfulGap: true},
}

// disturbance is what happens between a case's first rehearsal and its first verdict.
type disturbance string

const (
	disturbanceNone      disturbance = "none"
	disturbanceOtherDDL  disturbance = "other DDL"
	disturbanceViolation disturbance = "violating row"
	disturbanceCancel    disturbance = "cancellation"
	// disturbanceTakeover cancels during the validation of slowCheck, and replaces that constraint before its cleanup.
	disturbanceTakeover disturbance = "replaced constraint"
)

var disturbances = []disturbance{
	disturbanceNone, disturbanceNone, disturbanceNone, disturbanceOtherDDL, disturbanceOtherDDL, disturbanceViolation, disturbanceCancel, disturbanceCancel, disturbanceTakeover,
}

// testCase is what a seed generates.
type testCase struct {
	schema      string
	disturbance disturbance
	// transactions are the file's, in order.
	transactions []string
	otherDDL     string
	isRepeatable bool
	// hasHarmfulGap is that of any fragment.
	hasHarmfulGap bool
	// cancelAfterCount is the number of landed parts after which a cancellation waits no longer for a build.
	cancelAfterCount int
	// awaitsCleanup is false if a resubmission follows the verdict at once.
	awaitsCleanup bool
}

func generateCase(seed uint64) testCase {
	random := rand.New(rand.NewPCG(seed, 0))
	generated := testCase{
		schema: fmt.Sprint("case_", seed), disturbance: disturbances[random.IntN(len(disturbances))], isRepeatable: true,
		cancelAfterCount: random.IntN(4), awaitsCleanup: random.IntN(2) == 0,
	}
	var chosen []fragment
	for _, index := range random.Perm(len(fragments)) {
		candidate := fragments[index]
		switch {
		case generated.disturbance == disturbanceNone:
		case len(chosen) > 0 && generated.disturbance == disturbanceOtherDDL && !candidate.hasHarmfulGap:
		case generated.disturbance == disturbanceOtherDDL && len(candidate.otherDDL) > 0:
			generated.otherDDL = candidate.otherDDL[random.IntN(len(candidate.otherDDL))]
		case generated.disturbance == disturbanceOtherDDL || !candidate.isRepeatable:
			continue
		case len(chosen) == 0 && generated.disturbance == disturbanceTakeover && index != 0:
			continue
		case len(chosen) == 0 && generated.disturbance == disturbanceViolation && !strings.Contains(strings.Join(candidate.statements, ""), "balance < 1000"):
			continue
		}
		chosen = append(chosen, candidate)
	}
	chosen = chosen[:min(len(chosen), 1+random.IntN(4))]
	random.Shuffle(len(chosen), func(left, right int) { chosen[left], chosen[right] = chosen[right], chosen[left] })
	for _, current := range chosen {
		generated.isRepeatable = generated.isRepeatable && current.isRepeatable
		generated.hasHarmfulGap = generated.hasHarmfulGap || current.hasHarmfulGap
	}
	for len(chosen) > 0 {
		count := min(len(chosen), 1+random.IntN(3))
		if count == 1 && !chosen[0].needsBlock && random.IntN(3) > 0 {
			generated.transactions = append(generated.transactions, chosen[0].statements...)
		} else {
			generated.transactions = append(generated.transactions, interleaveFragments(random, chosen[:count]))
		}
		chosen = chosen[count:]
	}
	return generated
}

func interleaveFragments(random *rand.Rand, chosen []fragment) string {
	var remaining [][]string
	for _, current := range chosen {
		remaining = append(remaining, current.statements)
	}
	statements := []string{"BEGIN"}
	for len(remaining) > 0 {
		index := random.IntN(len(remaining))
		statements = append(statements, remaining[index][0])
		remaining[index] = remaining[index][1:]
		remaining = slices.DeleteFunc(remaining, func(rest []string) bool { return len(rest) == 0 })
	}
	return strings.Join(append(statements, "COMMIT"), ";\n")
}

// delayEntryFunction returns the case in which entryFunctionSQL follows its block, if that block also replaces the table entries.
// A call that began before such a block's commit runs the old body on the new table: see TestCallSpansTheReplacementOfItsTable.
func (c testCase) delayEntryFunction() (delayed testCase, isDelayed bool) {
	index := slices.IndexFunc(c.transactions, func(sql string) bool {
		return strings.Contains(sql, entryFunctionSQL) && strings.Contains(sql, renameEntriesSQL)
	})
	if index < 0 {
		return c, false
	}
	c.transactions = slices.Concat(c.transactions[:index], []string{strings.Replace(c.transactions[index], entryFunctionSQL+";\n", "", 1), entryFunctionSQL}, c.transactions[index+1:])
	return c, true
}

// formatFile permits any drift and overwrite, because the customer keeps writing the rows of each backfill.
func (c testCase) formatFile() string {
	directives := "-- pgland:migration\n"
	body := strings.Join(c.transactions, ";\n")
	if strings.Contains(body, "UPDATE wallets") {
		directives += "-- pgland:drift max 100000\n-- pgland:overwrite " + c.schema + ".wallets.*\n"
	} else if strings.Contains(body, "INSERT INTO new_entries") {
		directives += "-- pgland:drift max 100000\n"
	}
	return directives + "SET search_path = " + c.schema + ";\n" + body + ";\n"
}
