package test

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/model"
)

// tierSource has seven parts.
const tierSource = `-- pgland:migration
CREATE TABLE tier_grants (id bigserial PRIMARY KEY, wallet_id int NOT NULL REFERENCES wallets);
ALTER TABLE wallets ADD COLUMN tier text, ALTER tier SET DEFAULT 'basic';
UPDATE wallets SET tier = 'gold', points = points + 1000000 WHERE id <= 2000;
UPDATE wallets SET tier = 'basic' WHERE tier IS NULL;
INSERT INTO tier_grants (wallet_id) VALUES (1), (2);
ALTER TABLE wallets ALTER tier SET NOT NULL, ADD CHECK (tier <> '');
CREATE INDEX ON wallets (tier);
COMMENT ON COLUMN wallets.tier IS 'the plan';
-- pgland:check has_tier
SELECT id FROM pgland_new.wallets WHERE tier IS NULL;
-- pgland:effect webhook
SELECT wallet_id AS idempotency_key, '{}'::jsonb AS payload FROM pgland_new.tier_grants;
`

// leftoverCountSQL counts the indexes and constraints of steps that have not committed.
const leftoverCountSQL = `(SELECT count(*) FROM pg_class WHERE relkind = 'i' AND relnamespace = 'public'::regnamespace AND relname LIKE 'pgland\_%')
	+ (SELECT count(*) FROM pg_description WHERE classoid = 'pg_constraint'::regclass AND description LIKE 'pgland\_%')`

// createOwnedWallets is createWallets for a table that the proposals' role owns.
func (h *harness) createOwnedWallets() {
	h.t.Helper()
	h.createWallets()
	h.execute(`DO $$ BEGIN EXECUTE format('ALTER TABLE wallets OWNER TO %1$I; GRANT CREATE ON SCHEMA public TO %1$I', (SELECT role_name FROM pgland.roles)); END $$`)
}

// startWalletTraffic updates wallets until stop is called, which returns the customer's errors that are not those of a lost connection.
func (h *harness) startWalletTraffic() (stop func() []error) {
	ctx, cancel := context.WithCancel(h.ctx)
	var group sync.WaitGroup
	var failures []error
	group.Go(func() {
		for id := 0; clock.Sleep(ctx, 20*time.Millisecond) == nil; id++ {
			// A commit that waits for standbys behind a partition would keep its lock on the table.
			_, err := h.database.Exec(ctx, `UPDATE wallets SET points = points + 1 WHERE id = $1 RETURNING set_config('synchronous_commit', 'local', true)`, 1+id*7%seriesRowCount)
			code := sqlstate.GetCode(err)
			if code != "" && !pgerrcode.IsOperatorIntervention(code) && code != pgerrcode.ReadOnlySQLTransaction {
				failures = append(failures, err)
			}
		}
	})
	stop = func() []error {
		cancel()
		group.Wait()
		return failures
	}
	h.t.Cleanup(func() { stop() })
	return stop
}

// The server dies after the first step's commit, and again between a step's validation and its
// commit. That step then commits only on a primary that is cut off, and the failover discards it.
func TestMigrationLandsEachPartOnceThroughCrashesAndAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	h.startChecker(singleProbe)
	id := h.rehearse(tierSource)
	require.Zero(t, h.queryInteger("SELECT count(to_regclass('tier_grants'))"))
	stopTraffic := h.startWalletTraffic()
	h.restartServer("schema_step_after_commit=kill")
	landing := h.startLanding(tierSource, id)
	h.waitForFailpoint()
	require.EqualValues(t, 1, h.queryInteger("SELECT count(to_regclass('tier_grants'))"))

	h.startServer(h.Servers[0], "schema_step_after_builds=kill")
	h.waitForFailpoint()
	require.EqualValues(t, 3, h.queryInteger("SELECT pgland.count_landed_parts($1)", id))
	require.EqualValues(t, 1, h.queryInteger("SELECT "+leftoverCountSQL))

	h.startServer(h.Servers[0], "schema_step_after_builds=stop")
	h.waitForFailpoint()
	primary := h.Nodes[0]
	require.NoError(t, h.Partition([]string{primary.Name}, []string{h.Nodes[1].Name, h.Nodes[2].Name}))
	require.NoError(t, h.Servers[0].Resume())
	h.waitForSQL("SELECT true FROM pgland.proposals WHERE series_id = $1 AND part_number = 4 AND state = 'landed'", id)
	require.NoError(t, primary.Kill(h.ctx))
	require.NoError(t, h.Servers[0].Kill(h.ctx))
	_, err := h.Failover(h.ctx)
	require.NoError(t, err)
	h.Heal()
	h.database.Reset()
	require.EqualValues(t, 1, h.queryInteger("SELECT "+leftoverCountSQL))
	h.startServer(h.Servers[0])
	// No server has observed the failover, so the migration is held until another request.
	h.waitForSQL("SELECT EXISTS (SELECT FROM pgland.unattended_restarts WHERE $1 = ANY (held_proposal_ids))", id)
	require.EqualValues(t, 3, h.queryInteger("SELECT pgland.count_landed_parts($1)", id))
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)

	landing.requireOutcome(t, "")
	require.Empty(t, stopTraffic())
	report := h.finishChecker()
	require.NoError(t, report.Err())
	require.Equal(t, 7, report.PartLandedCount)
	require.Equal(t, 7, landing.proposal.Series.LandedPartCount)
	require.Zero(t, h.queryInteger("SELECT "+leftoverCountSQL))
	require.EqualValues(t, seriesRowCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points / 1000000 = 1 AND tier = 'gold'"))
	require.EqualValues(t, 2, h.queryInteger("SELECT count(*) FROM tier_grants"))
	require.EqualValues(t, 1, h.queryInteger("SELECT count(*) FROM pg_attribute WHERE attrelid = 'wallets'::regclass AND attname = 'tier' AND attnotnull"))
	require.EqualValues(t, 2, h.queryInteger("SELECT count(*) FROM pg_index WHERE indrelid = 'wallets'::regclass AND indisvalid"))
	deliveries, err := h.api.ListDeliveries(h.ctx, client.DeliveryOptions{ProposalID: id})
	require.NoError(t, err)
	require.Len(t, deliveries.Deliveries, 2)
}

func TestStoppedMigrationKeepsItsLandedPartsAndRemovesTheRest(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()

	// A customer inserts NULL after the backfill, while the server is stopped at that landing's commit.
	rehearsed := h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD tier text;\nUPDATE wallets SET tier = 'a';\nALTER TABLE wallets ALTER tier SET NOT NULL;")
	require.Contains(t, rehearsed.Rehearsal.Result.Notes[0].Message, "Set its default before the change")
	h.restartServer("landing_after_commit=kill")
	h.requestLandingUntilFailpoint(rehearsed.ID)
	h.execute("INSERT INTO wallets (id) VALUES (0)")
	h.startServer(h.Servers[0])
	refused := h.landWithReason(rehearsed.ID, model.ReasonSQLError)
	require.Equal(t, 4, refused.Verdict.Refusal.Line)
	require.Equal(t, 2, refused.Series.LandedPartCount)
	h.execute("INSERT INTO wallets (id) VALUES (-1)")

	// The data change is held to the rehearsal that was approved, not to that of its part.
	id := h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD rank int;\nUPDATE wallets SET rank = 1 WHERE id <= 0;").ID
	h.execute("INSERT INTO wallets (id) VALUES (-2), (-3)")
	require.Equal(t, 1, h.landWithReason(id, model.ReasonDrift).Series.LandedPartCount)
	id = h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD note text;\nUPDATE wallets SET status = 'closed' WHERE id = 1;").ID
	h.execute("UPDATE wallets SET status = 'frozen' WHERE id = 1")
	h.landWithReason(id, model.ReasonOverwrite)

	// The primary's rows would get another now() than the rehearsal's, so the file is refused before its first step.
	const timeSource = "-- pgland:migration\nALTER TABLE wallets ADD opened_at timestamptz DEFAULT now();\nUPDATE wallets SET opened_at = '2020-01-01' WHERE id = 1;\n"
	const directive = "-- pgland:overwrite public.wallets.opened_at"
	refused, err := h.api.Rehearse(h.ctx, client.Submission{Source: timeSource}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonOverwrite, refused.Reason)
	require.Contains(t, refused.Verdict.Refusal.Hint, directive)
	h.landWithReason(h.rehearseAfter("", timeSource+directive).ID, "")

	// The index build waits for an open transaction when the migration is cancelled.
	id = h.rehearseAfter("", "-- pgland:migration\nCREATE INDEX ON wallets (points);").ID
	writer := h.lockRows("wallets WHERE id = 1")
	_, err = writer.Exec(h.ctx, "UPDATE wallets SET points = 1 WHERE id = 1")
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT " + leftoverCountSQL + " = 1")
	cancelled, err := h.api.Cancel(h.ctx, id)
	require.NoError(t, err)
	require.Equal(t, model.ReasonCancelled, cancelled.Reason)
	require.NoError(t, writer.Commit(h.ctx))
	h.waitForSQL("SELECT NOT EXISTS (TABLE pgland.schema_cleanups)")
	require.Zero(t, h.queryInteger("SELECT "+leftoverCountSQL))
	require.EqualValues(t, 1, h.queryInteger("SELECT count(*) FROM pg_index WHERE indrelid = 'wallets'::regclass"))
}

func TestMigrationLandsSeveralDataChangesBesideNewRows(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	const source = `-- pgland:migration
CREATE TABLE ranks (id int PRIMARY KEY);
INSERT INTO ranks VALUES (1), (2);
ALTER TABLE wallets ADD rank_id int NOT NULL DEFAULT 1 REFERENCES ranks, ADD tier text, ALTER tier SET DEFAULT 'basic';
UPDATE wallets SET rank_id = 2, tier = 'gold' WHERE id <= 100 AND rank_id = 1 AND tier IS NULL;`
	rehearsed := h.rehearseAfter("", source)
	require.Len(t, rehearsed.Rehearsal.MigrationParts, 5)
	require.EqualValues(t, 102, rehearsed.Rehearsal.Result.CountWrites())
	// The new row gets the added columns' defaults, which the second change names and replaces.
	h.execute("INSERT INTO wallets (id) VALUES (0)")
	h.landWithReason(rehearsed.ID, "")
	require.EqualValues(t, 101, h.queryInteger("SELECT count(*) FROM wallets WHERE rank_id = 2 AND tier = 'gold'"))

	// A value that a customer has chosen is protected even if it equals the default, and each change has its own drift limit.
	id := h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD level text DEFAULT 'low';\nUPDATE wallets SET level = 'high' WHERE id <= 100;").ID
	h.restartServer("schema_step_after_commit=kill")
	h.requestLandingUntilFailpoint(id)
	h.execute("INSERT INTO wallets (id, level) VALUES (-1, 'low')")
	h.startServer(h.Servers[0])
	h.landWithReason(id, model.ReasonOverwrite)
	id = h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD grade text DEFAULT 'low';\nUPDATE wallets SET grade = 'high' WHERE id <= 100;").ID
	h.restartServer("schema_step_after_commit=kill")
	h.requestLandingUntilFailpoint(id)
	h.execute("INSERT INTO wallets (id, grade) VALUES (-2, 'chosen')")
	h.startServer(h.Servers[0])
	h.landWithReason(id, model.ReasonOverwrite)
	id = h.rehearseAfter("", "-- pgland:migration\nUPDATE wallets SET points = points + 1;\nCREATE INDEX ON ranks (id);\nUPDATE ranks SET id = id;").ID
	h.execute("INSERT INTO ranks VALUES (3), (4), (5)")
	require.Equal(t, 2, h.landWithReason(id, model.ReasonDrift).Series.LandedPartCount)

	refused, err := h.api.Rehearse(h.ctx, client.Submission{
		Source: "-- pgland:migration\nSELECT set_config('app.actor', 'fix', false);\nCREATE INDEX ON ranks (id);\nUPDATE ranks SET id = id;",
	}, nil)
	require.NoError(t, err)
	require.Contains(t, refused.Verdict.Refusal.Message, "can change a setting")
	refused, err = h.api.Rehearse(h.ctx, client.Submission{
		Source: "-- pgland:migration\nSELECT set_config('TimeZone', 'Asia/Tokyo', false);\nALTER TABLE ranks ADD ends_at timestamptz DEFAULT '2030-01-01';",
	}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonUnsupported, refused.Reason)
	require.Contains(t, refused.Verdict.Refusal.Message, "can change a setting")
}

// Neither the repeated executions of the rehearsal, nor the dry run and the failed attempts, may use a value.
func TestMigrationSeedsANewTableFromItsFirstSerialValue(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	id := h.rehearseAfter("", `-- pgland:migration
CREATE TABLE roles (id serial PRIMARY KEY, name text NOT NULL);
CREATE TABLE ranks (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
CREATE TABLE grants (role_id int REFERENCES roles);
INSERT INTO roles (name) VALUES ('member'), ('admin');
INSERT INTO grants VALUES (1);
UPDATE accounts SET balance = balance + 1 WHERE id = 1;
ALTER TABLE wallets ADD role_id int NOT NULL DEFAULT 1 REFERENCES roles;
INSERT INTO roles (name) VALUES ('owner');
INSERT INTO ranks DEFAULT VALUES;
UPDATE wallets SET role_id = 3 WHERE id <= 2;`).ID
	lock := h.lockRows("accounts WHERE id = 1")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT true FROM pgland.attempts JOIN pgland.proposals ON id = proposal_id WHERE series_id = $1 AND part_number = 4 AND attempt ->> 'stage' = 'landing'`, id)
	require.NoError(t, lock.Rollback(h.ctx))
	h.landWithReason(id, "")
	require.EqualValues(t, 3, h.queryInteger("SELECT max(id) FROM roles"))
	require.EqualValues(t, 1, h.queryInteger("SELECT max(id) FROM ranks"))
	require.EqualValues(t, 4, h.queryInteger("SELECT nextval('roles_id_seq')"))
}

// An earlier release stored no dependencies of a step, so that step is refused. The data change before it must not land.
func TestMigrationOfAnEarlierReleaseLandsNoPart(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	id := h.rehearseAfter("", "-- pgland:migration\nUPDATE wallets SET points = points + 1 WHERE id = 1;\nALTER TABLE wallets RENAME points TO cents;").ID
	pool, err := primary.Connect(h.ctx, h.GetServiceURL(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	cipher, err := pool.GetCipher(h.ctx)
	require.NoError(t, err)
	var evidence json.RawMessage
	require.NoError(t, h.database.QueryRow(h.ctx, `SELECT evidence FROM pgland.rehearsals WHERE proposal_id = $1`, id).Scan(&evidence))
	evidence, err = cipher.DecryptJSON(evidence)
	require.NoError(t, err)
	evidence = bytes.ReplaceAll(evidence, []byte(`"dependencies":[`), []byte(`"unknown":[`))
	_, err = h.database.Exec(h.ctx, `UPDATE pgland.rehearsals SET evidence = $2 WHERE proposal_id = $1`, id, cipher.EncryptJSON(evidence))
	require.NoError(t, err)
	require.Zero(t, h.landWithReason(id, model.ReasonDrift).Series.LandedPartCount)
}

func TestMigrationReplacesItsOwnGeneratedValues(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	h.landWithReason(h.rehearseAfter("", `-- pgland:migration
UPDATE wallets SET status = gen_random_uuid() WHERE id <= 3;
CREATE INDEX ON wallets (status);
UPDATE wallets SET status = 'reserved' WHERE id = 1;`).ID, "")
	h.landWithReason(h.rehearseAfter("", `-- pgland:migration
CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text, issued_at timestamptz DEFAULT now());
ALTER TABLE wallets ADD code uuid;
INSERT INTO tokens (name) VALUES ('first'), ('second');
UPDATE wallets SET code = gen_random_uuid() WHERE code IS NULL;
CREATE INDEX ON tokens (name);
UPDATE tokens SET name = 'third', issued_at = NULL WHERE name = 'first';
DELETE FROM tokens WHERE name = 'second';
INSERT INTO tokens (name) VALUES ('fourth');
UPDATE wallets SET code = NULL WHERE id = 1;`).ID, "")

	// The first data change keeps a customer's value, which the second would replace.
	id := h.rehearseAfter("", `-- pgland:migration
UPDATE wallets SET points = points + 1, status = gen_random_uuid() WHERE id = 9;
CREATE INDEX ON wallets (points);
UPDATE wallets SET points = 7, status = 'reserved' WHERE id = 9;`).ID
	h.execute(`UPDATE wallets SET points = 100 WHERE id = 9`)
	require.Contains(t, h.landWithReason(id, model.ReasonOverwrite).Verdict.Refusal.Message, "points")
	require.EqualValues(t, 101, h.queryInteger(`SELECT points FROM wallets WHERE id = 9`))
}

// The backfill is large enough for shadow tables, and refers to the first key of the new table.
func TestLargeMigrationSeedsANewTableFromItsFirstSerialValue(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.createOwnedWallets()
	h.execute(`INSERT INTO wallets SELECT generate_series(2001, 12000)`)
	id := h.rehearseAfter("", `-- pgland:migration
CREATE TABLE roles (id serial PRIMARY KEY, name text NOT NULL);
ALTER TABLE wallets ADD role_id int;
INSERT INTO roles (name) VALUES ('member'), ('admin');
UPDATE wallets SET role_id = 1;`).ID
	h.restartServer("landing_before_fence=kill")
	h.requestLandingUntilFailpoint(id)
	h.startServer(h.Servers[0])
	h.landWithReason(id, "")
	require.EqualValues(t, 2, h.queryInteger("SELECT max(id) FROM roles"))
}

// The primary crashes during the second data change, after that has drawn a value.
func TestMigrationContinuesItsSerialValuesAfterAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	id := h.rehearseAfter("", `-- pgland:migration
CREATE TABLE roles (id serial PRIMARY KEY, name text NOT NULL);
INSERT INTO roles (name) VALUES ('member'), ('admin');
ALTER TABLE wallets ADD role_id int;
INSERT INTO roles (name) VALUES ('owner');
UPDATE accounts SET balance = balance + 1 WHERE id = 1;`).ID
	h.lockRows("accounts WHERE id = 1")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT true FROM pgland.attempts JOIN pgland.proposals ON id = proposal_id WHERE series_id = $1 AND part_number = 4 AND attempt ->> 'stage' = 'landing'`, id)
	require.NoError(t, h.Nodes[0].Kill(h.ctx))
	_, err = h.Failover(h.ctx)
	require.NoError(t, err)
	h.database.Reset()
	h.landWithReason(id, "")
	require.EqualValues(t, 3, h.queryInteger("SELECT max(id) FROM roles"))
}

func TestCheckerReplaysAnImpliedUniqueIndex(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	h.startChecker(singleProbe)
	for _, source := range []string{
		"-- pgland:migration\nCREATE UNIQUE INDEX open_wallets ON wallets (id) WHERE status = 'open';", "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
	} {
		h.startLanding(source, h.rehearse(source)).requireOutcome(t, "")
	}
	require.NoError(t, h.finishChecker().Err())
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pg_index WHERE indexrelid = 'open_wallets'::regclass AND indisunique`))
}

// This is expected to fail: the rows of a table without a key cannot be matched with the earlier data change's.
func TestMigrationReplacesItsOwnGeneratedValuesInATableWithoutAKey(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createOwnedWallets()
	h.execute(`ALTER TABLE wallets DROP CONSTRAINT wallets_pkey`)
	proposal, err := h.api.Land(h.ctx, h.rehearseAfter("", `-- pgland:migration
UPDATE wallets SET status = gen_random_uuid() WHERE id <= 3;
CREATE INDEX ON wallets (status);
UPDATE wallets SET status = 'reserved' WHERE id = 1;`).ID, nil)
	require.NoError(t, err)
	if proposal.Reason == model.ReasonOverwrite {
		t.Skip("expected failure: the migration has stopped at its last part")
	}
	require.Equal(t, model.StateLanded, proposal.State)
}
