package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/install/installtest"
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
