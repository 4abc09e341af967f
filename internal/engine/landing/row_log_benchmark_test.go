package landing_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
)

// BenchmarkRowLog alternates landings that store their rows for an undo with landings
// that do not, and reports the median durations of their fences.
func BenchmarkRowLog(b *testing.B) {
	const update = `UPDATE wallets SET balance = balance + 1 WHERE id <= %d`
	const insert = `INSERT INTO archive SELECT * FROM wallets WHERE id <= %d`
	for _, rowCount := range []int{1, 50, 1000} {
		b.Run(fmt.Sprint("cold/", rowCount), func(b *testing.B) { measureRowLog(b, update, rowCount, false) })
		// Customers have changed every live row since the rehearsal.
		b.Run(fmt.Sprint("live/", rowCount), func(b *testing.B) { measureRowLog(b, update, rowCount, true) })
		b.Run(fmt.Sprint("insert/", rowCount), func(b *testing.B) { measureRowLog(b, insert, rowCount, false) })
	}
}

func measureRowLog(b *testing.B, sourceFormat string, rowCount int, isLive bool) {
	f := newFixture(b, `
		CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint, owner uuid, email text, created_at timestamptz);
		CREATE TABLE archive (LIKE wallets, number bigserial PRIMARY KEY);
		INSERT INTO wallets SELECT id, id, gen_random_uuid(), md5(id::text), clock_timestamp() FROM generate_series(1, 10000) id`)
	milliseconds := map[bool][]float64{}
	for b.Loop() {
		for _, storesRows := range []bool{false, true} {
			source := fmt.Sprintf(sourceFormat, rowCount)
			request := f.prepare(source)
			request.AuthorRows = f.storeRehearsedRows(request.Lease, source)
			_, err := f.customer.Exec(b.Context(), `UPDATE wallets SET balance = balance + 7 WHERE id <= $1 AND $2`, rowCount, isLive)
			require.NoError(b, err)
			request.AuthorResult.HasAllRows = storesRows
			milliseconds[storesRows] = append(milliseconds[storesRows], f.requireLanded(request).Verdict.FenceMilliseconds)
		}
	}
	without := slices.Sorted(slices.Values(milliseconds[false]))[b.N/2]
	with := slices.Sorted(slices.Values(milliseconds[true]))[b.N/2]
	b.ReportMetric(without, "without-ms")
	b.ReportMetric(with, "with-ms")
	b.ReportMetric(with/without, "ratio")
}

// storeRehearsedRows returns the dictionary that a server would give to the landing.
func (f *fixture) storeRehearsedRows(lease store.Lease, source string) rowlog.Dictionary {
	ctx := f.t.Context()
	rehearsed, err := f.rehearse(source)
	require.NoError(f.t, err)
	cipher, err := f.lander.Pool.GetCipher(ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Update(ctx, lease, store.Update{Rehearsal: &store.Rehearsal{RowLog: rehearsed.EncryptRowLog(cipher)}}))
	dictionary, err := f.store.LoadRehearsedRows(ctx, lease.ProposalID, &rehearsed.Result)
	require.NoError(f.t, err)
	return dictionary
}
