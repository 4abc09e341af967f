package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

const hiddenCallSchemaSQL = schemaSQL + `
	CREATE TABLE payouts (account_id int, token uuid);
	CREATE DOMAIN generated_token AS uuid DEFAULT gen_random_uuid();
	CREATE TABLE batch_template (account_id int, token generated_token);
	CREATE FUNCTION generate_token() RETURNS uuid STABLE LANGUAGE sql AS 'SELECT gen_random_uuid()';
	CREATE FUNCTION generate_nested_token(depth int) RETURNS uuid STABLE LANGUAGE plpgsql AS $$
	  DECLARE token uuid := generate_token(); BEGIN IF depth > 0 THEN RETURN generate_nested_token(depth - 1); END IF; RETURN token; END $$;
	CREATE FUNCTION get_argument(token uuid DEFAULT gen_random_uuid()) RETURNS uuid IMMUTABLE RETURN token;
	CREATE OPERATOR @# (FUNCTION = generate_nested_token, RIGHTARG = int);
	CREATE TYPE token_holder AS (token uuid);
	CREATE FUNCTION create_holder(int) RETURNS token_holder STABLE RETURN ROW(generate_token())::token_holder;
	CREATE CAST (int AS token_holder) WITH FUNCTION create_holder;`

const insertBatchPayouts = `; INSERT INTO batch (account_id) VALUES (1); INSERT INTO payouts SELECT accounts.id, token FROM accounts, batch`

func TestRepeatedVolatileCallOutsideTheTextIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, hiddenCallSchemaSQL)
	for _, source := range []string{
		`CREATE TEMP TABLE batch (account_id int, token generated_token)` + insertBatchPayouts,
		`CREATE TEMP TABLE batch (LIKE batch_template) ON COMMIT DROP` + insertBatchPayouts,
		`CREATE TEMP TABLE batch AS TABLE batch_template` + insertBatchPayouts,
		`INSERT INTO payouts SELECT id, (SELECT generate_token()) FROM accounts`,
		`INSERT INTO payouts SELECT id, token FROM accounts, generate_nested_token(2) token`,
		`INSERT INTO payouts SELECT id, (SELECT get_argument()) FROM accounts`,
		`INSERT INTO payouts SELECT id, (SELECT @# 1) FROM accounts`,
		`INSERT INTO payouts SELECT id, (SELECT (1::token_holder).token) FROM accounts`,
		"UPDATE accounts SET balance = balance + 1;\n-- pgland:effect webhook\n" +
			`SELECT id AS idempotency_key, to_jsonb((SELECT generate_token())) AS payload FROM pgland_new.accounts`,
	} {
		assert.ErrorContains(t, rehearseSource(t, database, batchAccounts+source), "volatile function", source)
	}
}

func TestVolatileCallThatNoPartRepeatsIsAccepted(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, hiddenCallSchemaSQL)
	for _, source := range []string{
		`INSERT INTO payouts SELECT id, generate_token() FROM accounts`,
		`INSERT INTO batch_template (account_id) SELECT id FROM accounts`,
		`UPDATE accounts SET balance = balance + (SELECT get_total(1))`,
		`CREATE TEMP TABLE batch (account_id int, token uuid, number serial, created_at timestamptz DEFAULT now(), batch json)` + insertBatchPayouts,
		`CREATE TEMP TABLE batch (LIKE batch_template); INSERT INTO batch VALUES (1, NULL);
			INSERT INTO payouts SELECT accounts.id, token FROM accounts, batch`,
	} {
		assert.NoError(t, rehearseSource(t, database, batchAccounts+source), source)
	}
}

const implicitCallSchemaSQL = hiddenCallSchemaSQL + `
	CREATE FUNCTION generate_owner_token(owners) RETURNS uuid RETURN gen_random_uuid();
	CREATE FUNCTION replace_token(uuid, int) RETURNS uuid RETURN gen_random_uuid();
	CREATE AGGREGATE aggregate_token(int) (SFUNC = replace_token, STYPE = uuid);
	CREATE TABLE samples AS SELECT generate_series(1, 200) AS id;
	ALTER TABLE samples ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY sample ON samples USING (random() < 0.5);
	CREATE VIEW tokens AS SELECT gen_random_uuid() AS token;
	CREATE FUNCTION read_token() RETURNS uuid STABLE RETURN (TABLE tokens);`

func TestRepeatedImplicitVolatileCallIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, implicitCallSchemaSQL)
	for _, subquery := range []string{
		`SELECT o.generate_owner_token FROM owners o WHERE o.id = 1`,
		`SELECT (1 + 1).create_holder.token`,
		`SELECT md5(('entries_id_seq'::regclass).nextval::text)::uuid`,
		`SELECT aggregate_token(total) FROM owners`,
		`SELECT md5(array_agg(s.id)::text)::uuid FROM samples s`,
		`SELECT read_token()`,
	} {
		source := batchAccounts + `INSERT INTO payouts SELECT id, (` + subquery + `) FROM accounts`
		assert.ErrorContains(t, rehearseSource(t, database, source), "volatile function", subquery)
	}
}

func TestRepeatedVolatileImplicitCastIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, implicitCallSchemaSQL+`CREATE CAST (owners AS uuid) WITH FUNCTION generate_owner_token AS IMPLICIT`)
	assert.ErrorContains(t, rehearseSource(t, database,
		batchAccounts+`INSERT INTO ledger SELECT id, (SELECT uuid_hash(o) FROM owners o WHERE o.id = 1) FROM accounts`), "volatile function")
	assert.NoError(t, rehearseSource(t, database, batchAccounts+`UPDATE accounts SET balance = balance + 1`))
}

func TestImplicitCallThatIsOnlyDeclaredVolatileIsAccepted(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, implicitCallSchemaSQL+`
		CREATE FUNCTION get_owner_id(owner owners) RETURNS int RETURN owner.id;
		CREATE CAST (owners AS int) WITH FUNCTION get_owner_id AS IMPLICIT;
		CREATE FUNCTION add_integers(int, int) RETURNS int STRICT RETURN $1 + $2;
		CREATE AGGREGATE sum_integers(int) (SFUNC = add_integers, STYPE = int);
		CREATE FUNCTION get_tenant_id() RETURNS int LANGUAGE plpgsql AS $$
		  DECLARE tenant_id int := 0; BEGIN IF tenant_id = 0 THEN tenant_id := 1; END IF; SELECT min(fee) INTO tenant_id FROM cards; RETURN tenant_id; END $$;
		ALTER TABLE owners ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY tenant ON owners USING (id = get_tenant_id());
		CREATE FUNCTION total(date) RETURNS float RETURN random();`)
	for _, target := range []string{`o.total`, `o.get_owner_id`, `sum_integers(o.total)`} {
		assert.NoError(t, rehearseSource(t, database, batchAccounts+`UPDATE accounts SET balance = balance + (SELECT `+target+` FROM owners o)`), target)
	}
}
