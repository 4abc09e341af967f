package seal

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// The tests in this file drive an index with a simulated clock and feed, because
// they need hours of traffic.

const (
	accountsOID, ledgerOID = 1, 2
	accountCount           = 10_000_000
	// referenceRate is in transactions per second, of three row writes each.
	referenceRate = 20_000
)

func newRelation(oid uint32, names ...string) *changefeed.Relation {
	relation := &changefeed.Relation{OID: oid}
	for index, name := range names {
		relation.Columns = append(relation.Columns, changefeed.Column{Name: name, TypeOID: pgtype.Int8OID, IsIdentity: index == 0})
	}
	return relation
}

// simulation commits transfers: two updates of accounts with Zipf keys, and one insert.
type simulation struct {
	index            *Index
	now              time.Time
	lsn              changefeed.LSN
	transactionID    uint64
	keys             *rand.Zipf
	accounts, ledger *changefeed.Relation
	change           changefeed.Change
	tuple            changefeed.Tuple
}

func newSimulation(options Options) *simulation {
	s := &simulation{
		index: NewIndex(options), now: time.Unix(1e9, 0), keys: rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, accountCount),
		accounts: newRelation(accountsOID, "id", "balance", "region", "status", "opened", "updated"),
		ledger:   newRelation(ledgerOID, "id", "account_id", "amount", "kind", "created", "reference"),
		tuple:    make(changefeed.Tuple, 6),
	}
	s.index.getTime = func() time.Time { return s.now }
	s.index.SetFeed(s)
	s.index.StartCoverage(changefeed.Position{Timeline: 1})
	return s
}

func (s *simulation) Sync(context.Context) (changefeed.Position, error) {
	return changefeed.Position{Timeline: 1, LSN: s.lsn + 1}, nil
}

func (s *simulation) getPresent() Since { return Since{Timeline: 1, LSN: s.lsn + 1, Time: s.now} }

func (s *simulation) begin(interval time.Duration) {
	s.now, s.lsn, s.transactionID = s.now.Add(interval), s.lsn+400, s.transactionID+1
	s.index.BeginTransaction(changefeed.Transaction{ID: s.transactionID, CommitLSN: s.lsn})
}

func (s *simulation) write(operation changefeed.Operation, relation *changefeed.Relation, values ...uint64) {
	for index, value := range values {
		s.tuple[index] = changefeed.Value{Kind: changefeed.ValueText, Text: strconv.AppendUint(s.tuple[index].Text[:0], value, 10)}
	}
	s.change = changefeed.Change{Operation: operation, RelationOID: relation.OID, Relation: relation, New: s.tuple}
	s.index.ApplyChange(&s.change)
}

func (s *simulation) updateAccount(id, region uint64) {
	s.write(changefeed.OperationUpdate, s.accounts, id, s.transactionID, region, 1, 1e15, uint64(s.now.UnixMicro()))
}

func (s *simulation) run(duration time.Duration, rate int) {
	for range int(duration.Seconds() * float64(rate)) {
		s.begin(time.Second / time.Duration(rate))
		source := s.keys.Uint64()
		s.updateAccount(source, 1)
		s.updateAccount(s.keys.Uint64(), 1)
		s.write(changefeed.OperationInsert, s.ledger, s.transactionID, source, 250, 1, uint64(s.now.UnixMicro()), 1e18)
	}
}

func newFootprint(reads ...footprint.Read) *footprint.Footprint {
	describe := func(oid uint32, name string) footprint.Table {
		return footprint.Table{Name: name, RootOID: oid, Leaves: []uint32{oid}, Identity: []string{"id"}, IsCovered: true}
	}
	return &footprint.Footprint{Reads: reads, Tables: map[uint32]footprint.Table{
		accountsOID: describe(accountsOID, "accounts"), ledgerOID: describe(ledgerOID, "ledger"),
	}}
}

func newComparison(column string, operator filter.Operator, value uint64) filter.Filter {
	return filter.New(column, filter.ClassNumber, operator, strconv.FormatUint(value, 10))
}

func newKeyRead(id uint64) footprint.Read {
	return footprint.Read{Table: accountsOID, Filter: newComparison("id", filter.OperatorIn, id), Columns: []string{"balance"}}
}

// newPredicateRead reads rowCount random accounts, of a region that the traffic leaves alone.
func newPredicateRead(region uint64, rowCount int) footprint.Read {
	hashes, baseline := make([]uint64, rowCount), &footprint.Baseline{}
	for index := range hashes {
		hashes[index] = rand.Uint64()
	}
	for _, hash := range slices.Sorted(slices.Values(hashes)) {
		baseline.Rows = binary.BigEndian.AppendUint64(baseline.Rows, hash)
	}
	return footprint.Read{Table: accountsOID, Filter: newComparison("region", filter.OperatorIn, region), Baseline: baseline}
}

// openWatches opens watches that never conflict, which is the expensive case. Nine in
// ten read by key. The others read 50,000 rows, by an equality or a range in turn.
func (s *simulation) openWatches(count int) (watches []*Watch) {
	for index := range uint64(count) {
		read := newKeyRead(accountCount + 1 + index)
		if index%10 == 9 {
			read = newPredicateRead(2+index, 50_000)
		}
		if index%20 == 19 {
			read.Filter = filter.And(newComparison("region", filter.OperatorGreater, index), newComparison("region", filter.OperatorLess, index+5))
		}
		watches = append(watches, s.index.Watch(newFootprint(read), s.getPresent()))
	}
	return watches
}

func (s *simulation) countConflicts(t testing.TB, read footprint.Read, since Since) int {
	watch := s.index.Watch(newFootprint(read), since)
	defer watch.Close()
	result, err := watch.Seal(t.Context())
	require.NoError(t, err)
	return len(result.Conflicts)
}

func TestSummaryStaysBoundedAndSoundForHours(t *testing.T) {
	t.Parallel()
	const historyBytes = 4096
	s := newSimulation(Options{HistoryBytes: historyBytes, KeyBucketCount: 1 << 20})
	type event struct {
		before, after Since
		ledgerID      uint64
	}
	var events []event
	for index := range uint64(100) {
		before := s.getPresent()
		s.begin(0)
		s.updateAccount(accountCount+1+index, 1)
		events = append(events, event{before: before, after: s.getPresent(), ledgerID: s.transactionID + 1})
		s.run(5*time.Minute, 1)
	}
	assert.Len(t, s.index.coverage.history.summary.segments, maxSegments)
	assert.LessOrEqual(t, s.index.GetStatistics().HistoryBytes, historyBytes)
	falseConflictCount := 0
	for index, current := range events {
		read := newKeyRead(accountCount + 1 + uint64(index))
		assert.Equal(t, 1, s.countConflicts(t, read, current.before))
		falseConflictCount += s.countConflicts(t, read, current.after)
		read = footprint.Read{Table: ledgerOID, Filter: newComparison("id", filter.OperatorIn, current.ledgerID)}
		assert.Equal(t, 1, s.countConflicts(t, read, current.before))
		read.Filter = newComparison("amount", filter.OperatorLess, 250)
		assert.Equal(t, 0, s.countConflicts(t, read, current.before))
	}
	assert.Less(t, falseConflictCount, 10)
}

func TestWatchPastMemoryLimitIsCoarserButSound(t *testing.T) {
	t.Parallel()
	const limit = 150_000
	s := newSimulation(Options{MaxWatchBytes: limit})
	precise := s.index.Watch(newFootprint(newPredicateRead(2, 10_000)), s.getPresent())
	coarse := s.index.Watch(newFootprint(newPredicateRead(2, 10_000)), s.getPresent())
	assert.Less(t, s.index.GetStatistics().WatchBytes, limit)
	s.begin(0)
	s.updateAccount(1, 1)
	result, err := precise.Seal(t.Context())
	require.NoError(t, err)
	assert.Empty(t, result.Conflicts)
	result, err = coarse.Seal(t.Context())
	require.NoError(t, err)
	assert.Contains(t, result.Conflicts[0].Cause, "memory for watches")
}

func TestClosedWatchLeavesTheBaselinesOfItsSlot(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{})
	read := newPredicateRead(2, 0)
	key := changefeed.Tuple{{Kind: changefeed.ValueText, Text: []byte("7")}}
	read.Baseline.Rows = binary.BigEndian.AppendUint64(nil, footprint.HashKey(accountsOID, key, []int{0}))
	var watches []*Watch
	for range 3 * slotCount {
		watches = append(watches, s.index.Watch(newFootprint(read), s.getPresent()))
	}
	for _, watch := range watches[:slotCount+9] {
		watch.Close()
	}
	s.begin(0)
	s.updateAccount(7, 1)
	s.updateAccount(8, 1)
	for _, watch := range watches[slotCount+9:] {
		assert.EqualValues(t, 1, watch.GetDeliveredResult().Conflicts[0].ChangeCount)
		watch.Close()
	}
	assert.Zero(t, slices.Max(s.index.router.recorded.buckets))
}

func TestConflictRateSurvivesSaturation(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{})
	since := s.getPresent()
	watches := []*Watch{s.index.Watch(newFootprint(newKeyRead(1)), since)}
	for range 5 * maxCountedChanges {
		s.begin(10 * time.Millisecond)
		s.updateAccount(1, 1)
	}
	for _, watch := range append(watches, s.index.Watch(newFootprint(newKeyRead(1)), since)) {
		result, err := watch.Seal(t.Context())
		require.NoError(t, err)
		assert.InDelta(t, 100, result.ConflictRate, 1)
	}
	assert.Empty(t, s.index.router.groups)
}

func TestWatchThatStartsDuringTrafficCountsEachChangeOnce(t *testing.T) {
	t.Parallel()
	const changeCount = maxCountedChanges - 1
	s := newSimulation(Options{})
	s.index.getTime = time.Now
	since, isDone := s.getPresent(), make(chan bool)
	go func() {
		defer close(isDone)
		for range changeCount {
			s.begin(0)
			s.updateAccount(1, 1)
			runtime.Gosched()
		}
	}()
	var watches []*Watch
	for range 200 {
		watches = append(watches, s.index.Watch(newFootprint(newKeyRead(1)), since))
	}
	<-isDone
	for _, watch := range watches {
		result, err := watch.Seal(t.Context())
		require.NoError(t, err)
		assert.EqualValues(t, changeCount, result.Conflicts[0].ChangeCount)
	}
}

func getLiveMebibytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// BenchmarkOpenWatches simulates one minute at 60,000 writes/s per iteration, so
// -benchtime 480x ages the watches by eight hours. The seal excludes Feed.Sync.
func BenchmarkOpenWatches(b *testing.B) {
	for _, watchCount := range []int{1, 50, 1000} {
		b.Run(fmt.Sprint(watchCount), func(b *testing.B) {
			s := newSimulation(Options{})
			watches := s.openWatches(watchCount)
			for b.Loop() {
				s.run(time.Minute, referenceRate)
			}
			const sealCount = 1000
			startedAt := time.Now()
			for index := range sealCount {
				result, err := watches[index%len(watches)].Seal(b.Context())
				if err != nil || len(result.Conflicts) > 0 {
					b.Fatal(result, err)
				}
			}
			b.ReportMetric(float64(time.Since(startedAt).Nanoseconds())/sealCount, "ns/seal")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(3*s.transactionID), "ns/change")
			b.ReportMetric(getLiveMebibytes(), "live-MiB")
			b.ReportMetric(s.index.GetStatistics().HistoryAge.Seconds(), "history-s")
		})
	}
}

// BenchmarkLateWatch starts watches on random keys some time after their branch
// point. It reports how many of the unchanged keys the summary cannot clear.
func BenchmarkLateWatch(b *testing.B) {
	for _, age := range []time.Duration{time.Second, 30 * time.Second, 2 * time.Minute, 10 * time.Minute, 30 * time.Minute} {
		b.Run(age.String(), func(b *testing.B) {
			s := newSimulation(Options{})
			since := s.getPresent()
			s.run(age, referenceRate)
			for b.Loop() {
				s.countConflicts(b, newKeyRead(accountCount+1), since)
			}
			if buckets := s.index.coverage.history.summary.updatedKeys; buckets != nil {
				usedCount := len(slices.DeleteFunc(slices.Clone(buckets), func(lsn changefeed.LSN) bool { return lsn == 0 }))
				b.ReportMetric(100*float64(usedCount)/float64(len(buckets)), "false-%")
			}
		})
	}
}
