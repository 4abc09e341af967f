package landing_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/rowlog"
)

// BenchmarkRowLog alternates landings that store their rows for an undo with landings
// that do not, and reports the median durations of their fences.
func BenchmarkRowLog(b *testing.B) {
	for _, rowCount := range []int{1, 50, 1000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			f := newFixture(b, `
				CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint, owner uuid, email text, created_at timestamptz);
				INSERT INTO wallets SELECT id, id, gen_random_uuid(), md5(id::text), clock_timestamp() FROM generate_series(1, 10000) id`)
			milliseconds := map[bool][]float64{}
			for b.Loop() {
				for _, storesRows := range []bool{false, true} {
					request := f.prepare(fmt.Sprintf(`UPDATE wallets SET balance = balance + 1 WHERE id <= %d`, rowCount))
					request.AuthorRows = pgtest.QueryValue[rowlog.Dictionary](b, f.customer,
						fmt.Sprintf(`SELECT json_object_agg(w::text, id - 1) FROM wallets w WHERE id <= %d AND %[1]d >= 20`, rowCount))
					request.AuthorResult.HasAllRows = storesRows
					milliseconds[storesRows] = append(milliseconds[storesRows], f.requireLanded(request).Verdict.FenceMilliseconds)
				}
			}
			without := slices.Sorted(slices.Values(milliseconds[false]))[b.N/2]
			with := slices.Sorted(slices.Values(milliseconds[true]))[b.N/2]
			b.ReportMetric(without, "without-ms")
			b.ReportMetric(with, "with-ms")
			b.ReportMetric(with/without, "ratio")
		})
	}
}
