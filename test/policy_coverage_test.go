package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func (h *harness) setPolicy(isRequired bool, rules approval.RuleSet) {
	h.t.Helper()
	require.NoError(h.t, approval.SetPolicy(h.ctx, pgtest.Connect(h.t, h.GetDatabaseURL()), approval.Change{IsRequired: &isRequired, Rules: &rules}))
}

func TestRequirementCoversAMigrationThatAffectsItsTableIndirectly(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE SCHEMA tenant AUTHORIZATION app; GRANT CREATE ON SCHEMA public TO app; BEGIN; SET LOCAL ROLE app;
		CREATE TYPE side AS ENUM ('debit'); CREATE DOMAIN required_side AS side NOT NULL;
		CREATE TYPE tag AS ENUM ('a'); CREATE TYPE tagged AS (tags tag[]); CREATE TYPE mood AS ENUM ('b'); CREATE TYPE shade AS ENUM ('c');
		CREATE TABLE shades (value shade);
		CREATE FUNCTION "Get Rate"() RETURNS int RETURN 1;
		CREATE FUNCTION get_minimum() RETURNS int RETURN 1;
		CREATE VIEW minimums AS SELECT get_minimum() AS value;
		CREATE FUNCTION compute_fee(amount bigint) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN amount * "Get Rate"() + (TABLE minimums); END$$;
		CREATE FUNCTION get_default() RETURNS int RETURN 1;
		CREATE FUNCTION compute_fees() RETURNS int RETURN 1;
		CREATE TABLE ledger (id int PRIMARY KEY, side required_side, labels tagged, shading shades, fee int DEFAULT get_default());
		CREATE FUNCTION get_bucket_count() RETURNS int IMMUTABLE RETURN 4;
		CREATE FUNCTION get_bucket(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id % public.get_bucket_count()'; CREATE INDEX ON ledger (get_bucket(id));
		CREATE TYPE tier AS ENUM ('d'); CREATE TABLE customers (level tier, rank int DEFAULT compute_fees());
		CREATE TYPE zone AS ENUM ('e'); CREATE TABLE regions (area zone); CREATE VIEW local_regions AS SELECT 1 FROM regions WHERE area::text = 'e';
		CREATE TYPE unit AS ENUM ('f'); CREATE TYPE quantity AS (measure unit);
		CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE total quantity;
		  BEGIN PERFORM FROM customers, local_regions WHERE level = 'd'; NEW.fee := COMPUTE_FEE(NEW.id); RETURN NEW; END $$;
		CREATE TRIGGER set_fee BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION set_fee();
		CREATE TABLE notes (id int PRIMARY KEY, ledger_id int CONSTRAINT note_entry REFERENCES ledger, mood mood, rank int DEFAULT compute_fees()); COMMIT`)
	h.setPolicy(false, approval.RuleSet{Requirements: []approval.Requirement{{Name: "ledger", Tables: []string{"ledger"}}}})
	for source, isCovered := range map[string]bool{
		`CREATE OR REPLACE FUNCTION compute_fee(amount bigint) RETURNS int RETURN 0`:   true,
		`CREATE FUNCTION compute_fee(amount int) RETURNS int RETURN 0`:                 true,
		`CREATE OR REPLACE FUNCTION "Get Rate"() RETURNS int RETURN 0`:                 true,
		`CREATE OR REPLACE FUNCTION get_minimum() RETURNS int RETURN 0`:                true,
		`CREATE OR REPLACE FUNCTION get_default() RETURNS int RETURN 0`:                true,
		`CREATE OR REPLACE FUNCTION get_bucket_count() RETURNS int IMMUTABLE RETURN 8`: true,
		`CREATE OR REPLACE VIEW minimums AS SELECT 0 AS value`:                         true,
		`ALTER TYPE side RENAME VALUE 'debit' TO 'credit'`:                             true,
		`ALTER TYPE tag RENAME VALUE 'a' TO 'z'`:                                       true,
		`ALTER TYPE shade RENAME VALUE 'c' TO 'z'`:                                     true,
		`CREATE TABLE disputes (id int PRIMARY KEY REFERENCES ledger)`:                 true,
		`ALTER TYPE tier RENAME VALUE 'd' TO 'z'`:                                      true,
		`ALTER TYPE zone RENAME VALUE 'e' TO 'z'`:                                      true,
		`ALTER TYPE unit RENAME VALUE 'f' TO 'z'`:                                      true,
		`CREATE VIEW tenant.minimums AS SELECT 0 AS value`:                             true,
		`CREATE TABLE tenant.customers (level text)`:                                   true,
		`CREATE TABLE tenant.invoices (id int PRIMARY KEY)`:                            false,
		`ALTER TABLE customers ADD name text`:                                          false,
		`ALTER TABLE notes DROP CONSTRAINT note_entry`:                                 true,
		`CREATE OR REPLACE FUNCTION compute_fees() RETURNS int RETURN 0`:               false,
		`CREATE FUNCTION get_other() RETURNS int RETURN 0`:                             false,
		`ALTER TYPE mood RENAME VALUE 'b' TO 'z'`:                                      false,
		`ALTER TABLE notes ADD body text`:                                              false,
	} {
		proposal := h.rehearseAfter("", "-- pgland:migration\n"+source)
		require.Equal(t, model.StateRehearsed, proposal.State, "%s: %s", source, encodeJSON(t, proposal.Verdict))
		assert.Equal(t, isCovered, proposal.NeedsApproval(), source)
	}
}

func TestRuleCoversNotificationsOnlyByTheDestinationNotify(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('jobs', 'x'); RETURN NULL; END $$;
		CREATE FUNCTION emit_message() RETURNS pg_lsn LANGUAGE sql AS $$ SELECT pg_logical_emit_message(true, 'jobs', 'x') $$;
		CREATE TRIGGER announce AFTER INSERT ON accounts EXECUTE FUNCTION announce()`)
	const updateSQL = `UPDATE accounts SET balance = balance + 1 WHERE id = 1;`
	rule := approval.Rule{Name: "small", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 20}
	h.setPolicy(true, approval.RuleSet{Rules: []approval.Rule{rule}})
	var ids []string
	for source, mayNotify := range map[string]bool{
		updateSQL:                                                        false,
		updateSQL + `NOTIFY jobs, 'refresh'`:                             true,
		`INSERT INTO accounts VALUES (11, 0)`:                            true,
		updateSQL + `DO $$ BEGIN NOTIFY jobs; END $$`:                    true,
		updateSQL + `SELECT emit_message()`:                              true,
		updateSQL + `DO $$ BEGIN EXECUTE reverse('sboj YFITON'); END $$`: true,
	} {
		proposal := h.rehearseAfter("", source)
		assert.Equal(t, mayNotify, proposal.NeedsApproval(), source)
		assert.Equal(t, mayNotify, strings.Contains(encodeJSON(t, proposal), `"may_notify":true`), source)
		ids = append(ids, proposal.ID)
	}
	rule.Destinations = []string{"notify"}
	h.setPolicy(true, approval.RuleSet{Rules: []approval.Rule{rule}})
	for _, id := range ids {
		assert.Contains(t, h.getProposalJSON(id), `"rule":"small"`)
	}
}

func TestRuleDoesNotCoverANotificationOfALaterTrigger(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$`)
	rehearseBeforeTrigger := func(isRequired bool, destinations ...string) string {
		h.execute(`DROP TRIGGER IF EXISTS announce ON accounts`)
		rule := approval.Rule{Name: "small", Principals: []string{"*"}, Tables: []string{"*"}, Destinations: destinations, MaxRows: 20}
		h.setPolicy(isRequired, approval.RuleSet{Rules: []approval.Rule{rule}})
		id := h.rehearseAfter("", `UPDATE accounts SET balance = balance + 1 WHERE id = 1`).ID
		h.execute(`CREATE TRIGGER announce AFTER UPDATE ON accounts EXECUTE FUNCTION announce()`)
		return id
	}
	h.landWithReason(rehearseBeforeTrigger(true), model.ReasonDrift)
	for _, isRequired := range []bool{true, false} {
		destination := "webhook"
		if isRequired {
			destination = "notify"
		}
		id := rehearseBeforeTrigger(isRequired, destination)
		_, err := h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL(`SELECT state IN ('landed', 'refused') FROM pgland.proposals WHERE id = $1`, id)
		assert.Zero(t, h.queryInteger(`SELECT count(*) FROM pgland.proposals WHERE state = 'refused' AND id = '`+id+`'`), destination)
	}
}

// The landing has no repeated rehearsal, because the trigger follows its first attempt.
func TestRuleDoesNotCoverATriggerThatIsCreatedBetweenAttempts(t *testing.T) {
	t.Parallel()
	for body, expectedState := range map[string]string{"NOTIFY jobs": "refused", "EXECUTE reverse('sboj YFITON')": "refused", "NULL": "landed"} {
		t.Run(body, func(t *testing.T) {
			h := newHarness(t)
			h.execute(`CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NULL; END $$`)
			h.setPolicy(true, approval.RuleSet{Rules: []approval.Rule{{Name: "small", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 20}}})
			id := h.rehearseAfter("", `UPDATE accounts SET balance = balance + 1 WHERE id = 1`).ID
			blocker := pgtest.Connect(t, h.GetDatabaseURL())
			pgtest.Execute(t, blocker, `BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE`)
			_, err := h.api.RequestLanding(h.ctx, id)
			require.NoError(t, err)
			h.waitUntilProgressMatches(id, "trying again|before the gate was armed")
			pgtest.Execute(t, blocker, `CREATE TRIGGER announce AFTER UPDATE ON accounts EXECUTE FUNCTION announce(); COMMIT`)
			h.waitForSQL(`SELECT state IN ('landed', 'refused') FROM pgland.proposals WHERE id = $1`, id)
			assert.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pgland.proposals WHERE state = '`+expectedState+`' AND id = '`+id+`'`), h.getProposalJSON(id))
		})
	}
}

func TestRuleCoversATableWithTheNameOfOneOfPgland(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE jobs (id int PRIMARY KEY, priority int); INSERT INTO jobs VALUES (1, 1); ALTER TABLE jobs OWNER TO app;
		CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER keep_row BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION keep_row()`)
	h.setPolicy(true, approval.RuleSet{Rules: []approval.Rule{{Name: "small", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 20}}})
	const updateSQL = `UPDATE jobs SET priority = priority + 1 WHERE id = 1`
	assert.False(t, h.rehearseAfter("", updateSQL).NeedsApproval())
	h.rehearseAfter("", "-- pgland:batch jobs\n"+updateSQL)
	h.execute(`CREATE SCHEMA tenant; CREATE TABLE tenant.jobs (id int); GRANT USAGE ON SCHEMA tenant TO app`)
	assert.True(t, h.rehearseAfter("", updateSQL).NeedsApproval(), "the name is ambiguous among the application's tables")
}

func TestRuleCoversVariablesOfGsetThatAreConstants(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE inputs (value text); INSERT INTO inputs VALUES ('5'); GRANT SELECT ON inputs TO app;
		CREATE FUNCTION announce() RETURNS int LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN 1; END $$`)
	h.setPolicy(true, approval.RuleSet{Rules: []approval.Rule{{Name: "small", Principals: []string{"*"}, Tables: []string{"*"}, MaxRows: 20}}})
	formatSource := func(query, expression string) string {
		return query + " \\gset\nUPDATE accounts SET balance = balance + " + expression + " WHERE id = 1;"
	}
	for source, mayNotify := range map[string]bool{
		formatSource(`SELECT -5.5 AS amount`, `abs(:amount)`):                                      false,
		formatSource(`SELECT 'announce()' AS amount`, `length(:'amount')`):                         false,
		formatSource(`UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING id`, `:id`): false,
		formatSource(`SELECT 'announce()' AS amount`, `:amount`):                                   true,
		formatSource(`SELECT announce() AS amount`, `:amount`):                                     true,
		formatSource(`SELECT 5 AS amount`, `:amount + announce()`):                                 true,
		formatSource(`SELECT 'announce' AS amount`, `:"amount"()`):                                 true,
		formatSource(`SELECT 5 AS amount`, `9 -:amount`):                                           true,
	} {
		proposal := h.rehearseAfter("", source)
		require.Equal(t, model.StateRehearsed, proposal.State, "%s: %s", source, encodeJSON(t, proposal.Verdict))
		assert.Equal(t, mayNotify, proposal.NeedsApproval(), source)
	}

	source := formatSource(`SELECT value FROM inputs`, `:value`)
	id := h.rehearseAfter("", source).ID
	h.execute(`UPDATE inputs SET value = '7'; UPDATE accounts SET balance = 100 WHERE id = 1`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT state = 'landed' FROM pgland.proposals WHERE id = $1`, id)
	assert.EqualValues(t, 107, h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))

	// The value becomes SQL after the seal, so no rehearsal sees it.
	id = h.rehearseAfter("", source).ID
	blocker := pgtest.Connect(t, h.GetDatabaseURL())
	pgtest.Execute(t, blocker, `BEGIN; UPDATE inputs SET value = 'announce()'; SELECT FROM accounts WHERE id = 1 FOR UPDATE`)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitUntilProgressMatches(id, "trying again|before the gate was armed")
	pgtest.Execute(t, blocker, `COMMIT`)
	h.waitForSQL(`SELECT state IN ('landed', 'refused') FROM pgland.proposals WHERE id = $1`, id)
	assert.Contains(t, h.getProposalJSON(id), "the variable :value was a number in the rehearsal")
	assert.EqualValues(t, 107, h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestMigrationDoesNotEscapeThePolicyOfALaterDependentTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`GRANT CREATE ON SCHEMA public TO app; BEGIN; SET LOCAL ROLE app;
		CREATE TABLE ledger (id int PRIMARY KEY, fee int); CREATE TABLE notes (id int PRIMARY KEY, fee int); CREATE TYPE side AS ENUM ('debit');
		CREATE FUNCTION compute_fee() RETURNS int LANGUAGE sql AS 'SELECT 5';
		CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fee := compute_fee(); RETURN NEW; END $$; COMMIT`)
	h.setPolicy(false, approval.RuleSet{Requirements: []approval.Requirement{{Name: "ledger", Tables: []string{"ledger"}}}})
	const replaceSQL = `CREATE OR REPLACE FUNCTION compute_fee() RETURNS int LANGUAGE sql AS 'SELECT 0';`
	const triggerSQL = `CREATE TRIGGER set_fee BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION set_fee()`
	for _, test := range []struct{ source, laterSQL, undoSQL string }{
		{replaceSQL, triggerSQL, `DROP TRIGGER set_fee ON ledger`},
		{`ALTER TABLE notes ADD body text; ` + replaceSQL, triggerSQL, `DROP TRIGGER set_fee ON ledger`},
		{`CREATE FUNCTION compute_fee(amount int) RETURNS int RETURN 0`, triggerSQL, `DROP TRIGGER set_fee ON ledger`},
		{`ALTER TYPE side RENAME VALUE 'debit' TO 'credit'`, `ALTER TABLE ledger ADD kind side`, `ALTER TABLE ledger DROP kind`},
		{`ALTER TABLE notes ALTER fee SET DEFAULT 0`, `ALTER TABLE ledger INHERIT notes`, `ALTER TABLE ledger NO INHERIT notes`},
	} {
		id := h.rehearseAfter("", "-- pgland:migration\n"+test.source).ID
		h.execute(test.laterSQL)
		h.landWithReason(id, model.ReasonDrift)
		assert.Contains(t, h.getProposalJSON(id), "public.ledger began to use")
		assert.Zero(t, h.queryInteger(`SELECT count(*) FROM pgland.proposals WHERE state = 'landed'`), test.source)
		h.execute(test.undoSQL)
	}

	// The trigger follows the first attempt of the step, which waits for notes.
	id := h.rehearseAfter("", "-- pgland:migration\nBEGIN; ALTER TABLE notes ADD body text; "+replaceSQL+" COMMIT;").ID
	blocker := pgtest.Connect(t, h.GetDatabaseURL())
	pgtest.Execute(t, blocker, `BEGIN; SELECT FROM notes`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.proposals p JOIN pgland.attempts ON proposal_id = p.id WHERE series_id = $1)`, id)
	pgtest.Execute(t, blocker, triggerSQL+`; COMMIT`)
	h.landWithReason(id, model.ReasonDrift)
	assert.EqualValues(t, 5, h.queryInteger(`SELECT compute_fee()`))

	// No policy covers notes.
	h.execute(`DROP TRIGGER set_fee ON ledger`)
	id = h.rehearseAfter("", "-- pgland:migration\n"+replaceSQL).ID
	h.execute(strings.Replace(triggerSQL, "ledger", "notes", 1))
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT state IN ('landed', 'refused') FROM pgland.proposals WHERE id = $1`, id)
	assert.Zero(t, h.queryInteger(`SELECT compute_fee()`))

	// The rehearsal has seen this child, which the statement does not alter.
	h.execute(`ALTER TABLE ledger INHERIT notes`)
	h.requireLanded("-- pgland:migration\nALTER TABLE ONLY notes ALTER fee SET DEFAULT 0")
}

func TestNewRequirementHoldsAStartedSeriesOrMigrationUntilItIsApproved(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"series":    "-- pgland:batch wallets\nUPDATE wallets SET points = points + 1",
		"migration": "-- pgland:migration\nALTER TABLE wallets ADD note text; UPDATE wallets SET points = points + 1 WHERE id = 1",
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0); INSERT INTO wallets SELECT generate_series(1, 100); ALTER TABLE wallets OWNER TO app`)
			rehearsed := h.rehearseAfter("", source)
			blocker := pgtest.Connect(t, h.GetDatabaseURL())
			_, err := blocker.Exec(h.ctx, `BEGIN; SELECT FROM wallets WHERE id = 1 FOR UPDATE`)
			require.NoError(t, err)
			_, err = h.api.RequestLanding(h.ctx, rehearsed.ID)
			require.NoError(t, err)
			h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.proposals WHERE series_id = $1 AND state = 'landing')`, rehearsed.ID)
			h.setPolicy(false, approval.RuleSet{Requirements: []approval.Requirement{{Name: "wallets", Tables: []string{"wallets"}}}})
			_, err = blocker.Exec(h.ctx, `COMMIT`)
			require.NoError(t, err)
			h.waitForSQL(`SELECT bool_and(held_since IS NOT NULL) OR bool_and(state = 'landed') FROM pgland.proposals WHERE $1 IN (id, series_id) AND (id = $1 OR state = 'rehearsed')`, rehearsed.ID)
			require.Zero(t, h.queryInteger(`SELECT sum(points) FROM wallets`))
			page, err := h.api.ListProposals(h.ctx, client.ListOptions{NeedsApproval: true})
			require.NoError(t, err)
			require.Len(t, page.Proposals, 1)
			require.Contains(t, page.Proposals[0].Progress, "waiting for approval")

			token, err := auth.CreateToken(h.ctx, blocker, auth.TokenRequest{Principal: "grace", Kind: auth.KindPerson, Role: "app"})
			require.NoError(t, err)
			h.runAs(token.Secret, 0, "approve", rehearsed.ID)
			h.landWithReason(rehearsed.ID, "")
			assert.NotZero(t, h.queryInteger(`SELECT sum(points) FROM wallets`))
		})
	}
}

func TestErrorOfPrivilegedCodeShowsNoDeniedValue(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	agent := h.newAgentClient()
	h.execute(`CREATE TABLE mailings (email text UNIQUE); INSERT INTO mailings SELECT email FROM users;
		CREATE FUNCTION add_mailing() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
		  IF NEW.plan = 'unique' THEN INSERT INTO mailings VALUES (NEW.email); END IF; RETURN NULL; END $$;
		CREATE TRIGGER add_mailing AFTER UPDATE ON users FOR EACH ROW EXECUTE FUNCTION add_mailing();
		CREATE FUNCTION "Validate"() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF NEW.plan = 'raise' THEN RAISE 'invalid plan for %', NEW.email; END IF;
		  IF NEW.plan = 'literal' THEN RAISE 'the plan isn''t offered'; END IF; RETURN NEW; END $$;
		CREATE TRIGGER validate BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION "Validate"();
		CREATE FUNCTION get_number() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT email::int FROM users';
		CREATE TABLE devices (serial_number text, user_id int NOT NULL REFERENCES users ON DELETE SET NULL); INSERT INTO devices VALUES ('s3cret-device', 4);
		CREATE TABLE limits (id int PRIMARY KEY, amount int); INSERT INTO limits VALUES (1, 1); GRANT SELECT, UPDATE ON limits TO agent;
		CREATE FUNCTION check_limit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the limit % is too high', NEW.amount; END $$;
		CREATE TRIGGER check_limit BEFORE UPDATE ON limits FOR EACH ROW EXECUTE FUNCTION check_limit();
		CREATE VIEW profiles AS SELECT id, plan, email FROM users; GRANT SELECT (id, plan), UPDATE (plan) ON profiles TO agent;
		CREATE FUNCTION reject_profile() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no change for %', OLD.email; END $$;
		CREATE TRIGGER reject_profile INSTEAD OF UPDATE ON profiles FOR EACH ROW EXECUTE FUNCTION reject_profile()`)
	for source, expectedText := range map[string]string{
		`UPDATE users SET plan = 'unique' WHERE id = 1`:    "mailings_email_key",
		`UPDATE users SET plan = 'raise' WHERE id = 1`:     "the details are hidden",
		`UPDATE profiles SET plan = 'x' WHERE id = 1`:      "the details are hidden",
		`SELECT get_number()`:                              "the details are hidden",
		`DELETE FROM users WHERE id = 4`:                   "violates not-null constraint",
		`UPDATE users SET plan = 'literal' WHERE id = 1`:   "the plan isn't offered",
		`UPDATE limits SET amount = 77`:                    "the limit 77 is too high",
		`DO $$ BEGIN PERFORM plan::int FROM users; END $$`: `"free"`,
	} {
		refused, err := agent.Run(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		require.Equal(t, model.ReasonSQLError, refused.Reason, source)
		assert.Contains(t, refused.Verdict.Refusal.Message, expectedText, source)
		assert.NotContains(t, h.readAllResponses(agent, refused.ID), secretText, source)
	}

	t.Log("A slow file runs before the fence, where an error first ends only an attempt.")
	for _, suffix := range []string{"", " AND (SELECT count(*) FROM generate_series(1, 1000000)) > 0", "; SELECT count(*) FROM generate_series(1, 3000000)"} {
		h.execute(`UPDATE users SET nickname = 'early' WHERE id = 2`)
		source := `UPDATE users SET plan = CASE nickname WHEN 'late' THEN 'unique' ELSE plan END WHERE id = 2` + suffix
		rehearsed, err := agent.Rehearse(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		h.execute(`UPDATE users SET nickname = 'late' WHERE id = 2`)
		refused, err := agent.Land(h.ctx, rehearsed.ID, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonSQLError, refused.Reason)
		assert.NotContains(t, h.readAllResponses(agent, refused.ID), secretText)
	}

	h.execute(`GRANT SELECT ON ALL TABLES IN SCHEMA public TO app`)
	assert.Contains(t, h.runSource(`UPDATE users SET plan = 'unique' WHERE id = 1`).Verdict.Refusal.Message, secretText)
}

func TestErrorOfADefinerIsHiddenOnlyForTablesThatItsExecutionCanUse(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE api_keys (secret text); INSERT INTO api_keys VALUES ('` + secretText + `'); REVOKE ALL ON api_keys FROM app;
		CREATE FUNCTION get_tenant() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT count(*)::int FROM api_keys';
		CREATE FUNCTION get_number() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT secret::int FROM api_keys';
		CREATE FUNCTION find_number() RETURNS int LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE number int;
		  BEGIN EXECUTE reverse('syek_ipa MORF tni::terces TCELES') INTO number; RETURN number; END $$;
		CREATE TABLE orders (id int PRIMARY KEY, amount int, code text); INSERT INTO orders VALUES (1, 1, 'c1'); ALTER TABLE orders OWNER TO app;
		CREATE FUNCTION limit_amount() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
		  BEGIN IF NEW.amount > 100 THEN RAISE 'order % exceeds the limit', NEW.id; END IF; RETURN NEW; END $$;
		CREATE TRIGGER limit_amount BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION limit_amount()`)
	predecessorID := h.rehearseAfter("", `UPDATE accounts SET balance = balance + 1 WHERE id = 1`).ID
	for _, form := range []struct{ format, afterID string }{
		{"-- pgland:batch orders\n%s", ""}, {"-- pgland:migration\nALTER TABLE orders ADD note text; %s", ""}, {"%s", predecessorID}, {"DO $$ BEGIN %s; END $$", ""},
	} {
		for statement, expectedText := range map[string]string{
			`UPDATE orders SET amount = 200`:                               "order 1 exceeds the limit",
			`UPDATE orders SET amount = code::int WHERE id = get_tenant()`: `"c1"`,
			`UPDATE orders SET amount = get_number()`:                      "the details are hidden",
			`UPDATE orders SET amount = find_number()`:                     "",
		} {
			source := fmt.Sprintf(form.format, statement)
			refused, err := h.api.Rehearse(h.ctx, client.Submission{Source: source, AfterID: form.afterID}, nil)
			require.NoError(t, err)
			require.Equal(t, model.StateRefused, refused.State, source)
			assert.Contains(t, refused.Verdict.Refusal.Message, expectedText, source)
			assert.NotContains(t, h.getProposalJSON(refused.ID), secretText, source)
		}
	}

	t.Log("A migration's data change fails on the primary.")
	id := h.rehearseAfter("", "-- pgland:migration\nALTER TABLE orders ADD note text; UPDATE orders SET amount = amount + 50").ID
	h.execute(`UPDATE orders SET amount = 60`)
	assert.Contains(t, h.landWithReason(id, model.ReasonSQLError).Verdict.Refusal.Message, "order 1 exceeds the limit")

	t.Log("The function begins to read api_keys between two attempts.")
	id = h.rehearseAfter("", `UPDATE orders SET amount = amount + 1 WHERE id = 1`).ID
	blocker := pgtest.Connect(t, h.GetDatabaseURL())
	pgtest.Execute(t, blocker, `BEGIN; SELECT FROM orders FOR UPDATE`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitUntilProgressMatches(id, "trying again|before the gate was armed")
	pgtest.Execute(t, blocker, `CREATE OR REPLACE FUNCTION limit_amount() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
		BEGIN RAISE 'no key %', (TABLE api_keys); END $$; COMMIT`)
	h.landWithReason(id, model.ReasonSQLError)
	assert.NotContains(t, h.getProposalJSON(id), secretText)
}

func TestDefinerShowsNoValueThatAnotherDefinerReturned(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	agent := h.newAgentClient()
	h.execute(`CREATE ROLE billing;
		CREATE FUNCTION get_email() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT email FROM users WHERE id = 1';
		REVOKE ALL ON FUNCTION get_email FROM public; GRANT EXECUTE ON FUNCTION get_email TO billing;
		CREATE FUNCTION find_customer() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RAISE '% is not a customer', get_email() USING TABLE = get_email(); END $$;
		ALTER FUNCTION find_customer OWNER TO billing`)
	refused, err := agent.Rehearse(h.ctx, client.Submission{Source: `SELECT find_customer()`}, nil)
	require.NoError(t, err)
	responses := h.readAllResponses(agent, refused.ID)
	assert.NotContains(t, responses, secretText)
	assert.Contains(t, responses, "the details are hidden")
}

func TestRetriedErrorOfAFunctionShowsNoValue(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	agent := h.newAgentClient()
	h.execute(`CREATE FUNCTION reject_user() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF NEW.nickname = 'late' THEN RAISE 'user % is locked', NEW.email USING ERRCODE = NEW.plan, DETAIL = NEW.email; END IF; RETURN NEW; END $$;
		CREATE TRIGGER reject_user BEFORE UPDATE OF plan ON users FOR EACH ROW EXECUTE FUNCTION reject_user()`)
	for _, code := range []string{"55P03", "XX001"} {
		h.execute(`UPDATE users SET nickname = 'early' WHERE id = 2`)
		rehearsed, err := agent.Rehearse(h.ctx, client.Submission{Source: `UPDATE users SET plan = '` + code + `' WHERE id = 2`}, nil)
		require.NoError(t, err)
		h.execute(`UPDATE users SET nickname = 'late' WHERE id = 2`)
		_, err = agent.RequestLanding(h.ctx, rehearsed.ID)
		require.NoError(t, err)
		h.waitUntil("an attempt or the progress has the error", func() bool {
			responses := h.readAllResponses(agent, rehearsed.ID)
			require.NotContains(t, responses, secretText, code)
			return strings.Contains(responses, "reject_user")
		})
		_, _ = agent.Cancel(h.ctx, rehearsed.ID) // It may have been refused already.
	}
}

func TestRangeTypeDoesNotMakeAProposalAbleToNotify(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TYPE timerange AS RANGE (subtype = time)`)
	require.False(t, h.rehearseAfter("", `UPDATE accounts SET balance = balance + 1 WHERE id = 1`).Rehearsal.Result.MayNotify)
}

func TestRevokeHidesRefusalsFailingRowsAndPayloads(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE contacts (id int, phone text); INSERT INTO contacts VALUES (1, 's3cret-old');
		CREATE TABLE subscribers (email text PRIMARY KEY, visit_count int); INSERT INTO subscribers VALUES ('s3cret-address', 0); CREATE TABLE notes (id int);
		ALTER TABLE contacts OWNER TO postgres; ALTER TABLE subscribers OWNER TO postgres; ALTER TABLE notes OWNER TO postgres; GRANT SELECT, UPDATE ON contacts, subscribers, notes TO app`)
	const updateSQL = "UPDATE subscribers SET visit_count = visit_count + 1;\n"
	overwriteID := h.rehearseAfter("", `UPDATE contacts SET phone = 'unknown' WHERE id = 1`).ID
	h.execute(`UPDATE contacts SET phone = 's3cret-new'`)
	h.landWithReason(overwriteID, model.ReasonOverwrite)
	ids := map[string]string{
		"overwrite": overwriteID,
		"target":    h.runSource("-- pgland:target accounts\n" + updateSQL).ID,
		"check":     h.runSource("UPDATE accounts SET balance = balance + 1;\n-- pgland:check c\nSELECT email FROM subscribers").ID,
		"effect":    h.requireLanded(updateSQL + "-- pgland:effect webhook\nSELECT email AS idempotency_key, to_jsonb(s) AS payload FROM subscribers s").ID,
	}
	ids["effect conflict"] = h.runSource(updateSQL + "-- pgland:effect webhook\nSELECT email AS idempotency_key, to_jsonb(0) AS payload FROM subscribers").ID
	assertVisibility := func(sql string, isVisible bool) {
		h.execute(sql)
		for name, id := range ids {
			assert.Equal(t, isVisible, strings.Contains(h.getProposalJSON(id), secretText), "%s after %s", name, sql)
		}
		deliveries, err := h.api.ListDeliveries(h.ctx, client.DeliveryOptions{})
		require.NoError(t, err)
		assert.Equal(t, isVisible, strings.Contains(encodeJSON(t, deliveries), secretText), "deliveries after %s", sql)
	}
	assertVisibility(`REVOKE SELECT ON notes FROM app`, true)
	assertVisibility(`REVOKE SELECT ON contacts, subscribers FROM app`, false)
	assertVisibility(`GRANT SELECT ON contacts, subscribers TO app`, true)
}

func TestRevokeRemovesTheCopyOfAPausedLanding(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow)
	h.execute(walletsSQL + `; ALTER TABLE wallets OWNER TO postgres; GRANT SELECT, UPDATE ON wallets TO app`)
	id := h.rehearseAfter("", "-- pgland:title points"+failpoint.ShadowTitleSuffix+"\nUPDATE wallets SET points = points + 1").ID
	_, err := h.api.Pause(h.ctx, id)
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForProgress(id, "^staged 0% of about .* rows; paused by ")
	const hasCopySQL = `EXISTS (SELECT FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND starts_with(relname, 'copy_') AND relkind = 'r')`
	h.waitForSQL(`SELECT ` + hasCopySQL)
	h.execute(`REVOKE SELECT ON wallets FROM app`)
	h.waitForSQL(`SELECT NOT ` + hasCopySQL)
	_, _ = h.api.Resume(h.ctx, id) // It may be refused already.
	h.waitForSQL(`SELECT state = 'refused' FROM pgland.proposals WHERE id = $1`, id)
	assert.Zero(t, h.queryInteger(`SELECT sum(points) FROM wallets`))
}

func TestForgetRemovesTheFilesOfAMigrationsParts(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`ALTER TABLE accounts OWNER TO app`)
	id := h.requireLanded("-- pgland:migration\nALTER TABLE accounts ADD note text; UPDATE accounts SET note = 's3cret' WHERE id = 1").ID
	_, err := h.api.Forget(h.ctx, id)
	require.NoError(t, err)
	parts, err := h.api.ListProposals(h.ctx, client.ListOptions{SeriesID: id})
	require.NoError(t, err)
	require.Len(t, parts.Proposals, 2)
	for _, part := range parts.Proposals {
		assert.NotContains(t, h.getProposalJSON(part.ID), secretText)
	}
}

func TestUnreadableErasureDoesNotBlockTheOthers(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	var ids []string
	for range 2 {
		ids = append(ids, h.requireLanded(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`).ID)
	}
	h.execute(`UPDATE pgland.verdicts SET result = jsonb_set(result, '{encrypted}', '"AAAA"') WHERE proposal_id = '` + ids[0] + `';
		INSERT INTO pgland.erasures SELECT id FROM pgland.proposals ORDER BY sequence_number`)
	h.waitForSQL(`SELECT bool_and(forgotten_by IS NOT NULL AND encrypted_source = '') FROM pgland.proposals`)
}

func TestServerLogOmitsTheMessageOfAnInternalError(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	refused := h.runSource(`DO $$ BEGIN RAISE data_corrupted USING MESSAGE = 's3cret'; END $$`)
	require.Equal(t, model.ReasonInternalError, refused.Reason)
	log, err := os.ReadFile(h.Servers[0].LogPath)
	require.NoError(t, err)
	assert.Contains(t, string(log), "XX001")
	assert.NotContains(t, string(log), secretText)
}

func TestStatementLogHasStagedAndDynamicStatements(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow)
	h.execute(walletsSQL)
	h.execute(`ALTER ROLE app SET log_statement = 'mod'`)
	countLogLines := func(text string) (count int) {
		for _, node := range h.Nodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			count += strings.Count(string(log), text)
		}
		return count
	}
	staged := h.requireLanded("-- pgland:title points" + failpoint.ShadowTitleSuffix + "\nUPDATE wallets SET points = points + 7700001")
	require.Equal(t, model.StrategyShadow, staged.Strategy)
	assert.NotZero(t, countLogLines("UPDATE wallets SET points = points + 7700001"))
	const dynamicSQL = `DO $$ BEGIN EXECUTE 'UPDATE ' || reverse('stnuocca') || ' SET balance = balance + 1'; RAISE LOG 'entry %', 7700002 + 1; END $$;`
	h.requireLanded(dynamicSQL + `UPDATE accounts SET balance = balance + 7700004 WHERE id = 1`)
	assert.NotZero(t, countLogLines("balance + 7700004"))

	t.Log("pgaudit's entries have the level of RAISE LOG.")
	require.Zero(t, countLogLines("entry 7700003"))
	h.execute(`ALTER ROLE app SET pgaudit.log = 'write'`)
	h.requireLanded(dynamicSQL)
	assert.NotZero(t, countLogLines("entry 7700003"))
}
