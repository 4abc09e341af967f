package test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var usesThirdPartyExtensions = flag.Bool("third-party-extensions", false, "test pgvector and PostGIS instead of contrib's modules")

// extensionCase is a change of every wallet, which must land by shadow tables and make condition true for each.
type extensionCase struct {
	schemaSQL, assignment, condition string
	// pureFunction, unless it is empty, must be declared first.
	pureFunction string
}

var contribCases = []extensionCase{
	{
		schemaSQL: `CREATE EXTENSION moddatetime; CREATE EXTENSION insert_username; CREATE EXTENSION bloom;
			ALTER TABLE wallets ADD updated_at timestamptz, ADD updated_by text; CREATE INDEX ON wallets USING bloom (id);
			CREATE TRIGGER set_time BEFORE UPDATE OF points ON wallets FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
			CREATE TRIGGER set_user BEFORE UPDATE OF points ON wallets FOR EACH ROW EXECUTE FUNCTION insert_username(updated_by)`,
		assignment: `points = points + 1`, condition: `updated_by = 'app' AND updated_at = (SELECT max(updated_at) FROM wallets)`,
	},
	{
		schemaSQL:  `CREATE EXTENSION unaccent; CREATE EXTENSION pgcrypto; ALTER TABLE wallets ADD name text, ADD salt text`,
		assignment: `name = unaccent('é' || id), salt = gen_salt('md5')`, condition: `name = 'e' || id AND salt LIKE '$1$%'`,
	},
	{
		schemaSQL:  `CREATE FUNCTION mirror_text(text) RETURNS text LANGUAGE internal STABLE STRICT AS 'text_reverse'; ALTER TABLE wallets ADD code text`,
		assignment: `code = mirror_text(id::text)`, condition: `code = reverse(id::text)`, pureFunction: "mirror_text",
	},
}

var thirdPartyCases = []extensionCase{
	{
		schemaSQL: `CREATE EXTENSION vector; ALTER TABLE wallets ADD embedding vector(2); UPDATE wallets SET embedding = ARRAY[id, id % 7];
			CREATE INDEX ON wallets USING ivfflat (embedding vector_l2_ops) WITH (lists = 20)`,
		assignment: `points = points + 1`, condition: `points = 1 AND (SELECT id FROM wallets ORDER BY embedding <-> '[700, 0]' LIMIT 1) = 700`,
	},
	{
		schemaSQL:  `DROP INDEX wallets_embedding_idx; CREATE INDEX ON wallets USING hnsw (embedding vector_l2_ops) WITH (m = 4, ef_construction = 8)`,
		assignment: `points = points + 1`, condition: `points = 2 AND (SELECT count(*) FROM (SELECT FROM wallets ORDER BY embedding <-> '[700, 0]' LIMIT 5)) = 5`,
	},
	{
		schemaSQL: `DROP INDEX wallets_embedding_idx; CREATE EXTENSION postgis; ALTER TABLE wallets ADD location geometry(Point, 4326), ADD location_text text;
			UPDATE wallets SET location = ST_Point(id % 90, 1, 4326); CREATE INDEX ON wallets USING gist (location)`,
		assignment: `location_text = ST_AsGeoJSON(location)`, condition: `location_text = ST_AsGeoJSON(location)`,
	},
}

func (h *harness) declare(kind declaration.Kind, name string) {
	h.t.Helper()
	require.NoError(h.t, declaration.Add(h.ctx, pgtest.Connect(h.t, h.GetDatabaseURL()), kind, name))
}

func (h *harness) requireLanded(source string) *model.Proposal {
	h.t.Helper()
	proposal := h.runSource(source)
	require.Equal(h.t, model.StateLanded, proposal.State, "%+v", proposal.Verdict.Refusal)
	return proposal
}

func TestLargeChangesBesideExtensions(t *testing.T) {
	t.Parallel()
	cases := contribCases
	if *usesThirdPartyExtensions {
		cases = thirdPartyCases
	}
	h := newConfiguredHarness(t, alwaysShadow) // The changes would fit in a long fence.
	h.execute(walletsSQL)
	for _, test := range cases {
		h.execute(test.schemaSQL)
		require.NoError(t, h.Install(h.ctx))
		if test.pureFunction != "" {
			undeclared := h.requireLanded(`UPDATE wallets SET ` + test.assignment)
			assert.NotEqual(t, model.StrategyShadow, undeclared.Strategy)
			h.declare(declaration.Pure, test.pureFunction)
		}
		stopCustomer := h.startWalletCustomer(t)
		landed := h.requireLanded(`UPDATE wallets SET ` + test.assignment)
		stopCustomer()
		assert.Equal(t, model.StrategyShadow, landed.Strategy, test.assignment)
		assert.EqualValues(t, walletCount, h.queryInteger(`SELECT count(*) FROM wallets WHERE `+test.condition), test.assignment)
		h.waitForShadowCleanup()
	}
}

func TestSkippedTriggerFiresOnlyForCustomers(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow)
	h.execute(`CREATE TABLE wallets (id integer PRIMARY KEY, balance bigint NOT NULL, points bigint NOT NULL, version bigint NOT NULL) PARTITION BY HASH (id);
		CREATE TABLE wallets_0 PARTITION OF wallets FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE wallets_1 PARTITION OF wallets FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO wallets SELECT generate_series(1, 12000), 0, 0, 0;
		CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END';
		CREATE TRIGGER count_version BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION count_version();
		ALTER TABLE wallets_1 ENABLE ALWAYS TRIGGER count_version`)
	require.NoError(t, h.Install(h.ctx))
	const directive = "-- pgland:skip-trigger wallets.count_version\n"
	const update = "UPDATE wallets SET points = points + 1"

	_, err := h.api.Run(h.ctx, client.Submission{Source: "ALTER TABLE wallets DISABLE TRIGGER count_version;" + update}, nil)
	require.ErrorContains(t, err, `-- pgland:skip-trigger "wallets"."count_version"`)
	assert.Contains(t, h.runSource(directive+update).Verdict.Refusal.Hint, "pgland declare skippable public.wallets.count_version")
	assert.Contains(t, h.runSource("-- pgland:skip-trigger wallets.pgland_write\n"+update).Verdict.Refusal.Message, "pgland_write")
	require.ErrorContains(t, declaration.Add(h.ctx, pgtest.Connect(t, h.GetDatabaseURL()), declaration.Skippable, "accounts.pgland_write"), "does not exist")
	h.declare(declaration.Skippable, "wallets.count_version")

	stopCustomer := h.startWalletCustomer(t)
	assert.NotEqual(t, model.StrategyShadow, h.requireLanded(directive+update+" WHERE id IN (1, 2, 3)").Strategy)
	assert.Equal(t, model.StrategyShadow, h.requireLanded(directive+update).Strategy)
	h.requireLanded("-- pgland:batch wallets\n" + directive + update)
	h.requireLanded(directive + fmt.Sprintf("DO $$ BEGIN EXECUTE reverse(reverse('%s WHERE id = 4')); END $$", update))
	stopCustomer()
	assert.EqualValues(t, 2*walletCount+4, h.queryInteger(`SELECT sum(points) FROM wallets`))
	assert.Positive(t, h.queryInteger(`SELECT sum(balance) FROM wallets`))
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM wallets WHERE version <> balance`))
	assert.EqualValues(t, 1, h.queryInteger(`SELECT (string_agg(tgenabled, '' ORDER BY oid) = 'OOA')::int FROM pg_trigger WHERE tgname = 'count_version'`))
}

func TestTriggerEmitsOneTransactionalMessageForEachRow(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const functionFormat = `CREATE OR REPLACE FUNCTION publish() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_logical_emit_message(%s, NEW.id || '=' || NEW.balance); RETURN NULL; END $$;
		CREATE OR REPLACE TRIGGER publish AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION publish()`
	const update = `UPDATE accounts SET balance = balance + 1 WHERE id <= 2;`
	for _, arguments := range []string{`false, 'outbox'`, `true, 'pgland.schema'`, `NEW.id > 0, 'outbox'`} {
		h.execute(fmt.Sprintf(functionFormat, arguments))
		assert.Contains(t, h.runSource(update).Verdict.Refusal.Message, "pg_logical_emit_message", arguments)
	}
	h.execute(fmt.Sprintf(functionFormat, `true, 'outbox'`))
	h.execute(`SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')`)
	assert.Equal(t, model.ReasonCheckFailed, h.runSource(update+"\n-- pgland:check fails\nSELECT 1").Reason)
	h.requireLanded(update)
	var messages []string
	require.NoError(t, h.database.QueryRow(h.ctx, `SELECT array_agg(split_part(data, 'content:', 2) ORDER BY data)
		FROM pg_logical_slot_get_changes('consumer', NULL, NULL) WHERE data LIKE 'message:%prefix: outbox%'`).Scan(&messages))
	assert.Equal(t, []string{"1=101", "2=101"}, messages)
}
