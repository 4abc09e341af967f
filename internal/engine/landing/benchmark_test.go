package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkAttempt times one landing on an idle database. fence-ms is the time
// for which customers could have waited.
func BenchmarkAttempt(b *testing.B) {
	for name, source := range map[string]string{
		"keyed": `UPDATE accounts SET balance = balance + 1 WHERE id = 1`,
		"gated": `
			UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2) AND (SELECT count(*) FROM notes) > 0;
			INSERT INTO ledger (account_id, amount) VALUES (1, 1), (2, 1);
			-- pgland:check no_negative_balance
			SELECT id FROM pgland_new.accounts WHERE balance < 0;
			-- pgland:effect webhook
			SELECT 'credit-' || id AS idempotency_key, to_jsonb(amount) AS payload FROM pgland_new.ledger`,
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, "")
			for b.Loop() {
				b.StopTimer()
				request := f.prepare(source)
				b.StartTimer()
				_, err := f.land(request)
				require.NoError(b, err)
			}
			var median float64
			require.NoError(b, f.Connect(b).QueryRow(b.Context(),
				`SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY fence_milliseconds) FROM pgland.verdicts`).Scan(&median))
			b.ReportMetric(median, "fence-ms")
		})
	}
}
