package seal

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

var accountKeys = KeySource{Name: "accounts", Leaves: []uint32{accountsOID}, Columns: []string{"id"}}

func listKeyTexts(t require.TestingT, watch *KeyWatch, after Since) (texts []string) {
	keys, err := watch.ListKeys(after)
	require.NoError(t, err)
	for _, key := range keys.DecodeKeys(0, keys.CountKeys()) {
		texts = append(texts, *key[0])
	}
	slices.Sort(texts)
	return texts
}

func (s *simulation) getKeyLog(oid uint32) keyLog {
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	return *s.index.coverage.keyLogs[oid]
}

func TestListedKeysEqualThoseOfLaterCommits(t *testing.T) {
	t.Parallel()
	const commitCount = 400_000
	s := newSimulation(Options{HistoryBytes: 4 * maxChunkBytes, KeyBucketCount: 16})
	start := s.getPresent()
	tracked := newFootprint()
	tracked.TrackedTables = accountKeys.Leaves
	rehearsal := s.index.Watch(tracked, start)
	var ids []uint64
	for range commitCount {
		s.begin(time.Millisecond)
		ids = append(ids, s.keys.Uint64()%2000)
		s.updateAccount(ids[len(ids)-1], 1)
	}
	watch := s.index.WatchKeys(accountKeys, start)
	rehearsal.Close()
	require.NoError(t, s.index.WaitForFeed(t.Context(), start))
	require.Eventually(t, func() bool { return s.getKeyLog(accountsOID).compactedBytes > 0 }, time.Minute, time.Millisecond)
	assert.Equal(t, maxChunkBytes, s.getKeyLog(accountsOID).compactedBytes)

	rapid.Check(t, func(t *rapid.T) {
		visibleCount := commitCount - rapid.IntRange(1, commitCount).Draw(t, "later commits")
		expected := map[string]bool{}
		for _, id := range ids[visibleCount:] {
			expected[strconv.FormatUint(id, 10)] = true
		}
		after := Since{LSN: changefeed.LSN(400*visibleCount + 1)}
		if rapid.Bool().Draw(t, "is snapshot") {
			after = Since{Snapshot: &Snapshot{MaxID: uint64(visibleCount + 1)}}
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), listKeyTexts(t, watch, after))
	})
	watch.Close()
	assert.Empty(t, s.index.coverage.keyLogs)
}

func TestKeysAreUnknownOnlyBeforeTheirLoss(t *testing.T) {
	t.Parallel()
	for name, loseKeys := range map[string]func(*simulation){
		"truncate": func(s *simulation) {
			s.begin(time.Second)
			s.index.ApplyChange(&changefeed.Change{Operation: changefeed.OperationTruncate, RelationOID: accountsOID})
			s.run(time.Second, 1000)
		},
		"memory": func(s *simulation) { s.run(time.Second, referenceRate) },
	} {
		s := newSimulation(Options{HistoryBytes: maxChunkBytes, KeyBucketCount: 16, MaxKeyLogBytes: 2 * maxChunkBytes})
		start := s.getPresent()
		watch := s.index.WatchKeys(accountKeys, start)
		loseKeys(s)
		later := s.getPresent()
		s.begin(time.Second)
		s.updateAccount(7, 1)
		_, err := watch.ListKeys(start)
		require.ErrorIs(t, err, ErrKeysUnknown, name)
		assert.Equal(t, []string{"7"}, listKeyTexts(t, watch, later), name)

		_, err = s.index.WatchKeys(KeySource{Leaves: []uint32{ledgerOID}}, start).ListKeys(start)
		require.ErrorContains(t, err, "before they were watched", name)
		s.index.EndCoverage(errors.New("failover"))
		_, err = watch.ListKeys(later)
		require.ErrorIs(t, err, ErrKeysUnknown, name)
	}
}

func TestKeylessTableListsInsertedValues(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{HistoryBytes: 1, KeyBucketCount: 16})
	s.ledger.Columns[0].IsIdentity = false
	start := s.getPresent()
	watch := s.index.WatchKeys(KeySource{Leaves: []uint32{ledgerOID}, Columns: []string{"amount", "kind"}}, start)
	for _, amount := range []uint64{5, 6, 5} {
		s.begin(time.Second)
		s.tuple[3] = changefeed.Value{Kind: changefeed.ValueNull}
		s.write(changefeed.OperationInsert, s.ledger, s.transactionID, 1, amount)
	}
	keys, err := watch.ListKeys(start)
	require.NoError(t, err)
	assert.Equal(t, [][]*string{{new("5"), nil}, {new("6"), nil}}, keys.DecodeKeys(0, 3))
	assert.Equal(t, [][]*string{{new("6"), nil}}, keys.DecodeKeys(1, 1))
}

func TestOnlyRelevantSchemaChangesConflict(t *testing.T) {
	t.Parallel()
	target := newFootprint()
	target.SchemaObjects = []uint32{5, 7}
	for oid, isConflict := range map[uint32]bool{0: true, 6: false, 7: true} {
		s := newSimulation(Options{HistoryBytes: 1, KeyBucketCount: 16})
		start := s.getPresent()
		watches := []*Watch{s.index.Watch(target, start)}
		s.begin(time.Second)
		s.index.ApplyChange(&changefeed.Change{Operation: changefeed.OperationSchemaChange, RelationOID: oid})
		watches = append(watches, s.index.Watch(target, start))
		s.run(time.Second, 1)
		for index, watch := range append(watches, s.index.Watch(target, start)) {
			assert.Equal(t, isConflict, len(watch.GetDeliveredResult().Conflicts) > 0, "object %d, watch %d", oid, index)
		}
	}
}

// BenchmarkKeyLog simulates one minute of the reference load in each iteration.
func BenchmarkKeyLog(b *testing.B) {
	s := newSimulation(Options{})
	start := s.getPresent()
	watch := s.index.WatchKeys(accountKeys, start)
	for b.Loop() {
		s.run(time.Minute, referenceRate)
	}
	startedAt := time.Now()
	keys, err := watch.ListKeys(start)
	require.NoError(b, err)
	b.ReportMetric(time.Since(startedAt).Seconds(), "list-s")
	b.ReportMetric(float64(keys.CountKeys()), "keys")
	b.ReportMetric(float64(s.getKeyLog(accountsOID).byteCount>>20), "log-MiB")
}
