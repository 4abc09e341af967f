package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestUpgradeStoresTextAsUTF8AndRepairsOtherText(t *testing.T) {
	t.Parallel()
	installtest.NewDatabase(t, "") // It creates the logins.
	released := pgtest.NewEncodedDatabase(t, "LATIN1")
	released.Exec(t, installtest.ReadVersion19Schema(t))
	released.Exec(t, `
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, source, min_lsn, deadline)
		VALUES ('p', 'ada', 'k', 'app', '', U&'SELECT ''Jos\00e9''', '0/0', 'infinity');
		INSERT INTO pgland.effects (destination, idempotency_key, payload, proposal_id, ordinal) VALUES ('webhook', 'k', to_jsonb(U&'Jos\00e9'::text), 'p', 1)`)
	database := installtest.InstallInto(t, released, "")
	admin := database.Connect(t)
	cipher, err := encryption.LoadCipher(t.Context(), admin)
	require.NoError(t, err)
	expectedEffect := model.Effect{IdempotencyKey: "k", Payload: []byte(`"José"`)}
	assertStoredText := func() {
		source := pgtest.QueryValue[string](t, admin, `SELECT encrypted_source FROM pgland.proposals`)
		require.NoError(t, cipher.DecryptText(&source))
		assert.Equal(t, "SELECT 'José'", source)
		var effect model.Effect
		require.NoError(t, cipher.DecryptEffect(pgtest.QueryValue[[]byte](t, admin, `SELECT content FROM pgland.effects`), &effect))
		assert.Equal(t, expectedEffect, effect)
		assert.Contains(t, cipher.EncryptEffects([]model.Effect{expectedEffect}).Contents[0], pgtest.QueryValue[string](t, admin, `SELECT content ->> 'digest' FROM pgland.effects`))
	}
	assertStoredText()

	// This is what the upgrade to schema version 28 stored.
	_, err = admin.Exec(t.Context(), `WITH changed AS (UPDATE pgland.proposals SET encrypted_source = $1) UPDATE pgland.effects SET content = $2::text::jsonb`,
		cipher.EncryptText("SELECT 'Jos\xe9'"), cipher.EncryptEffects([]model.Effect{{IdempotencyKey: "k", Payload: []byte("\"Jos\xe9\"")}}).Contents[0])
	require.NoError(t, err)
	pgtest.Execute(t, admin, `DELETE FROM pgland.function_set`)
	installtest.InstallInto(t, released, "")
	assertStoredText()
}
