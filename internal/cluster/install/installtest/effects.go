package installtest

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// DecryptEffects copies the outbox to the connection's temporary table decrypted_effects,
// which has the columns proposal_id, destination, ordinal, idempotency_key and payload.
func DecryptEffects(t testing.TB, admin *pgx.Conn) {
	t.Helper()
	cipher, err := encryption.LoadCipher(t.Context(), admin)
	require.NoError(t, err)
	rows, _ := admin.Query(t.Context(), `SELECT proposal_id, destination, ordinal, content FROM pgland.effects`)
	decrypted, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) {
		var delivery model.Delivery
		var ordinal int
		var content []byte
		require.NoError(t, row.Scan(&delivery.ProposalID, &delivery.Destination, &ordinal, &content))
		err := cipher.DecryptEffect(content, &delivery.Effect)
		return []any{delivery.ProposalID, delivery.Destination, ordinal, delivery.IdempotencyKey, delivery.Payload}, err
	})
	require.NoError(t, err)
	_, err = admin.Exec(t.Context(), `DROP TABLE IF EXISTS pg_temp.decrypted_effects;
		CREATE TEMP TABLE decrypted_effects (proposal_id text, destination text, ordinal int, idempotency_key text, payload jsonb)`)
	require.NoError(t, err)
	_, err = admin.CopyFrom(t.Context(), pgx.Identifier{"decrypted_effects"},
		[]string{"proposal_id", "destination", "ordinal", "idempotency_key", "payload"}, pgx.CopyFromRows(decrypted))
	require.NoError(t, err)
}
