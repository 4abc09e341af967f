package seal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
)

const (
	// maxCandidateBytes limits the versions of one read that wait for their evaluation.
	maxCandidateBytes = 32 << 20
	// candidateBatchSize keeps each query short enough to be interrupted in time.
	candidateBatchSize = 2000
	// recentHashCount is the size of the cache that skips repeated values.
	recentHashCount = 1 << 14
)

// candidates holds the row versions that conflict if they satisfy a read's residual.
type candidates struct {
	// data has, for each version, a tuple of the residual's columns in the history's format.
	data         []byte
	recentHashes []uint64
	// hasDeletes is true if unknown rows were deleted, which conflict if they are in the read's Tuples.
	hasDeletes bool
}

func (c *candidates) isEmpty() bool { return len(c.data) == 0 && !c.hasDeletes }

func (c *candidates) merge(other candidates) {
	c.data = append(c.data, other.data...)
	c.hasDeletes = c.hasDeletes || other.hasDeletes
}

// removeAll returns the candidates that it removes.
func (c *candidates) removeAll() candidates {
	removed := candidates{data: c.data, hasDeletes: c.hasDeletes}
	*c = candidates{recentHashes: c.recentHashes}
	return removed
}

// add returns false if the version cannot be evaluated.
func (c *candidates) add(tuple changefeed.Tuple, indexes []int) bool {
	start := len(c.data)
	c.data = binary.AppendUvarint(c.data, uint64(len(indexes)))
	for _, index := range indexes {
		if index < 0 || tuple[index].Kind != changefeed.ValueText && tuple[index].Kind != changefeed.ValueNull || len(c.data) > maxCandidateBytes {
			c.data = c.data[:start]
			return false
		}
		c.data = appendValue(c.data, tuple[index])
	}
	if c.recentHashes == nil {
		c.recentHashes = make([]uint64, recentHashCount)
	}
	hash := xxhash.Sum64(c.data[start:])
	if c.recentHashes[hash%recentHashCount] == hash {
		c.data = c.data[:start]
	}
	c.recentHashes[hash%recentHashCount] = hash
	return true
}

// SealInSession is [Watch.Seal] for a footprint with residuals. querier, which
// evaluates them, must be in the execution's transaction. It may abort that
// transaction, but only if the result has a conflict.
func (w *Watch) SealInSession(ctx context.Context, querier catalog.Querier) (Result, error) {
	gapCause, err := w.waitForFeed(ctx)
	if err != nil {
		return Result{}, err
	}
	// The result is that of this moment. Later changes are left for the next seal.
	w.index.mutex.Lock()
	reads, versions := slices.Clone(w.reads), make([]candidates, len(w.reads))
	// The candidates of the set that does not decide stay for a later seal.
	ignoredMethod := footprint.MethodObserved
	if w.hasPredictedConflict() {
		ignoredMethod = footprint.MethodPredicted
	}
	for index, read := range reads {
		if read.Method != ignoredMethod {
			versions[index] = read.candidates.removeAll()
		}
	}
	result, err := w.getOpenResult(gapCause)
	w.index.mutex.Unlock()
	for index := 0; index < len(reads) && err == nil && len(result.Conflicts) == 0; index++ {
		isMatch, evaluationError := reads[index].evaluateCandidates(ctx, querier, versions[index])
		if _, isRowError := errors.AsType[*pgconn.PgError](evaluationError); evaluationError != nil && !isRowError {
			err = fmt.Errorf("evaluate a condition on %s: %w", reads[index].table.Name, evaluationError)
		}
		if isMatch || evaluationError != nil {
			w.index.mutex.Lock()
			for _, read := range reads {
				if read.Method != ignoredMethod { // After a conflict they no longer matter.
					read.candidates.removeAll()
				}
			}
			reads[index].tally.countChange(causeAdded, transaction{receivedAt: w.index.getTime()})
			result = w.buildResult(gapCause, w.index.getTime())
			w.index.mutex.Unlock()
		}
	}
	return result, err
}

func (r *watchedRead) evaluateCandidates(ctx context.Context, querier catalog.Querier, pending candidates) (isMatch bool, err error) {
	if pending.hasDeletes {
		isMatch, err = r.Tuples.HasLostRows(ctx, querier)
	}
	var buffer changefeed.Tuple
	for reader := (chunkReader{data: pending.data}); len(reader.data) > 0 && !isMatch && err == nil; {
		values := make([][]*string, len(r.Residual.Columns))
		for len(reader.data) > 0 && len(values[0]) < candidateBatchSize {
			for index, value := range reader.readTuple(&buffer) {
				values[index] = append(values[index], copyText(value))
			}
		}
		isMatch, err = r.Residual.MatchesAny(ctx, querier, values)
	}
	return isMatch, err
}
