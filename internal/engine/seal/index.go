// Package seal checks footprints against the commits on the primary.
//
// An [Index] consumes the change feed. A [Watch] registers one footprint with
// it, and from then on each change is tested against that footprint when it
// arrives (precision locking). [Watch.Seal] therefore only has to wait for the
// feed and read the tallies, however old the watch is.
//
// A watch starts after its state was current, so it must also be tested against
// the past. The index keeps recent changes in full and older ones
// as a summary of fixed size. The summary can report a conflict that is none,
// but it misses none.
package seal

// Invariants:
//
//  1. Every change since the start of the coverage is in exactly one of: the
//     summary, a chunk of the history.
//  2. A watch is registered, and the history's extent is captured, under one hold
//     of the mutex. So each change is either replayed or delivered live.
//  3. A change is tested only against the footprint, never against other changes,
//     and a conflict is never withdrawn. So the order of the tests is irrelevant.
//  4. The end of the coverage makes every open watch a gap, for good.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// The defaults of [Options].
const (
	DefaultHistoryBytes   = 128 << 20
	DefaultKeyBucketCount = 4 << 20
	DefaultMaxWatchBytes  = 128 << 20
	DefaultMaxKeyLogBytes = 512 << 20
)

// Options bounds the memory of an [Index]. A zero field selects its default.
type Options struct {
	// HistoryBytes is the memory for changes in full. It decides how old a branch
	// point can be when its watch starts, before the summary is needed.
	HistoryBytes int
	// KeyBucketCount is the size of each of the summary's two hash tables of
	// changed keys. A bucket takes 8 bytes.
	KeyBucketCount int
	// MaxWatchBytes limits the filters and baselines of all open watches. Past
	// it, the large reads of a new watch become coarser.
	MaxWatchBytes int
	// MaxKeyLogBytes limits the changed keys that are retained beyond the history.
	// Past it, the table with the most keys loses its oldest ones.
	MaxKeyLogBytes int
}

// Feed is the part of *changefeed.Feed that the index uses.
type Feed interface {
	Sync(ctx context.Context) (changefeed.Position, error)
}

// Index is a [changefeed.Consumer] that keeps watches current. It is safe for
// concurrent use.
type Index struct {
	options Options
	getTime func() time.Time

	mutex sync.Mutex
	feed  Feed
	// coverage is nil while the feed is not streaming.
	coverage    *coverage
	transaction transaction
	watches     map[*Watch]bool
	moveWatches []*MoveWatch
	watchBytes  int
	router      router
	rates       rateTracker
}

// coverage is one uninterrupted run of the feed.
type coverage struct {
	start   changefeed.Position
	history history
	// keyLogs is by leaf OID.
	keyLogs map[uint32]*keyLog
	// isSettled is true once every commit before start is known to be visible.
	isSettled bool
}

// transaction identifies the commit that a change belongs to.
type transaction struct {
	id         uint64
	commitLSN  changefeed.LSN
	receivedAt time.Time
}

var _ changefeed.Consumer = (*Index)(nil)

// NewIndex returns an empty index. Pass it to changefeed.New, and that feed to
// [Index.SetFeed].
func NewIndex(options Options) *Index {
	options.HistoryBytes = cmp.Or(options.HistoryBytes, DefaultHistoryBytes)
	options.KeyBucketCount = cmp.Or(options.KeyBucketCount, DefaultKeyBucketCount)
	options.MaxWatchBytes = cmp.Or(options.MaxWatchBytes, DefaultMaxWatchBytes)
	options.MaxKeyLogBytes = cmp.Or(options.MaxKeyLogBytes, DefaultMaxKeyLogBytes)
	return &Index{options: options, getTime: time.Now, watches: map[*Watch]bool{}, router: newRouter(liveBucketBits), rates: newRateTracker()}
}

// SetFeed names the feed that delivers to the index. Call it before the first seal.
func (x *Index) SetFeed(feed Feed) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.feed = feed
}

// WaitForFeed returns once the feed has delivered every earlier commit. The error
// is [changefeed.ErrNotStreaming] if the feed does not continue the state since.
func (x *Index) WaitForFeed(ctx context.Context, since Since) error {
	gapCause, err := x.syncFeed(ctx, since)
	if gapCause != "" {
		return fmt.Errorf("%w: %s", changefeed.ErrNotStreaming, gapCause)
	}
	return err
}

// syncFeed returns the cause of a gap that it has found, or "".
func (x *Index) syncFeed(ctx context.Context, since Since) (gapCause string, err error) {
	x.mutex.Lock()
	feed := x.feed
	x.mutex.Unlock()
	if feed == nil {
		return "", errors.New("the seal index has no feed: call Index.SetFeed")
	}
	position, err := feed.Sync(ctx)
	switch {
	case errors.Is(err, changefeed.ErrNotStreaming):
		return err.Error(), nil
	case err == nil && (position.Timeline != since.Timeline || position.LSN < since.LSN):
		return fmt.Sprintf("the primary is at %s on timeline %d, which does not follow %s on timeline %d",
			position.LSN, position.Timeline, since.LSN, since.Timeline), nil
	}
	return "", err
}

// StartCoverage implements [changefeed.Consumer].
func (x *Index) StartCoverage(start changefeed.Position) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.coverage = &coverage{start: start, history: newHistory(x.options, x.logKeys), keyLogs: map[uint32]*keyLog{}}
}

// BeginTransaction implements [changefeed.Consumer].
func (x *Index) BeginTransaction(begun changefeed.Transaction) {
	now := x.getTime()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.transaction = transaction{id: begun.ID, commitLSN: begun.CommitLSN, receivedAt: now}
	x.rates.advance(now)
}

// ApplyChange implements [changefeed.Consumer]. The transaction has already
// committed, so its changes count at once.
func (x *Index) ApplyChange(change *changefeed.Change) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.coverage.history.appendChange(x.transaction, change)
	x.rates.countChange(change)
	if change.Operation != changefeed.OperationSchemaChange {
		x.router.routeChange(x.transaction, change)
		for _, watch := range x.moveWatches {
			watch.applyChange(x.transaction, change)
		}
		return
	}
	for _, watch := range x.moveWatches {
		watch.applySchemaChange(x.transaction, change.RelationOID)
	}
	for watch := range x.watches {
		watch.hasSchemaChange = watch.hasSchemaChange || watch.since.includes(x.transaction) && watch.schema.DependsOnObject(change.RelationOID)
	}
}

// CommitTransaction implements [changefeed.Consumer].
func (x *Index) CommitTransaction(changefeed.Transaction) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, watch := range x.moveWatches {
		watch.endTransaction()
	}
}

// EndCoverage implements [changefeed.Consumer].
func (x *Index) EndCoverage(cause error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.coverage, x.router = nil, newRouter(liveBucketBits)
	for _, watch := range x.moveWatches {
		watch.endTransaction()
	}
	for watch := range x.watches {
		watch.coverage = nil
		watch.trackedTables = nil
		watch.gapCause = cmp.Or(watch.gapCause, "the change feed was interrupted: "+cause.Error())
	}
}

// Statistics describes the memory of an [Index].
type Statistics struct {
	WatchCount, WatchBytes, HistoryBytes int
	// HistoryAge is the age of the oldest change that is kept in full.
	HistoryAge time.Duration
}

// GetStatistics returns the current statistics.
func (x *Index) GetStatistics() Statistics {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	statistics := Statistics{WatchCount: len(x.watches), WatchBytes: x.watchBytes}
	if x.coverage != nil && len(x.coverage.history.chunks) > 0 {
		statistics.HistoryBytes = x.coverage.history.byteCount
		statistics.HistoryAge = x.getTime().Sub(x.coverage.history.chunks[0].startedAt)
	}
	return statistics
}
