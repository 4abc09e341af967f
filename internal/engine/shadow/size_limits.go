package shadow

import "github.com/pgland/pgland/internal/base/failpoint"

// sizeLimits are the numbers of rows and keys at which a job divides its work. No result depends on them.
type sizeLimits struct {
	longCopyLimits
	// A worker's first range has firstBatchRows. Its later ones follow their duration, between the next two limits.
	firstBatchRows int
	minBatchRows   int
	maxBatchRows   int
	// rowsPerWorker is the number of copied rows that justifies another session.
	rowsPerWorker int64
	// maxRoundKeys is the number of keys that one transaction repairs.
	maxRoundKeys int64
	// A divided round has at most maxDividedKeys. With n parts, each has at least n times partGrowthKeys.
	maxDividedKeys int64
	partGrowthKeys float64
	// maxChunkKeys is the number of keys in each transaction of a larger round, whose pages are mostly not cached.
	maxChunkKeys int
	// sliceTransactions is the number of transaction IDs in the first slice of a backlog.
	sliceTransactions int64
	// A catch-up ends once a round finds fewer than fewKeys, or about as few as the shortest one. The
	// fence gets the keys that were written during the last round.
	fewKeys int64
	// maxFencedInserts is the number of rows that can be inserted inside the fence.
	maxFencedInserts int64
	// minStoredConstantRows is the size from which a constant query is stored.
	minStoredConstantRows int64
	// minEarlyExchangeLeaves is the number of swapped leaves from which their files are exchanged before the fence.
	minEarlyExchangeLeaves int
	// forcesLockingRound gives every swap without a mirror such a round, with an added worker.
	forcesLockingRound bool
	// ignoresWriters starts a locking round at its timeout although writers are open, so that the fence must repair their keys.
	ignoresWriters bool
}

// getSizeLimits returns small limits if a test has forced them, so that small tables are treated as large ones.
func getSizeLimits() sizeLimits {
	forced := failpoint.GetForcedPlan()
	if forced == nil || forced.BatchRowCount == 0 {
		return sizeLimits{
			longCopyLimits: getLongCopyLimits(nil),
			firstBatchRows: 2000, minBatchRows: 200, maxBatchRows: 20_000, rowsPerWorker: 20_000,
			maxRoundKeys: 2000, maxDividedKeys: 8000, partGrowthKeys: 8, maxChunkKeys: 500,
			sliceTransactions: 250_000, fewKeys: 10, maxFencedInserts: 500, minStoredConstantRows: 500, minEarlyExchangeLeaves: 32,
		}
	}
	rowCount := forced.BatchRowCount
	limits := sizeLimits{
		longCopyLimits: getLongCopyLimits(forced),
		firstBatchRows: rowCount, minBatchRows: rowCount, maxBatchRows: rowCount, rowsPerWorker: 20_000,
		maxRoundKeys: int64(rowCount), maxDividedKeys: int64(rowCount), partGrowthKeys: 0.5,
		maxChunkKeys: rowCount, sliceTransactions: 8, fewKeys: 2, maxFencedInserts: int64(rowCount), minStoredConstantRows: int64(rowCount),
	}
	if forced.DrawBoolean("several workers") {
		limits.rowsPerWorker = 1
	}
	if forced.DrawBoolean("large divided rounds") {
		limits.maxDividedKeys = maxLoggedKeys
	}
	limits.forcesLockingRound = forced.DrawBoolean("locking round")
	// A slow machine fails both kinds of fence, and together they would leave an attempt no ordinary one.
	if limits.forcesLockingRound || !forced.DrawBoolean("early exchange") {
		limits.minEarlyExchangeLeaves = maxSwappedLeaves + 1
	}
	limits.ignoresWriters = forced.DrawBoolean("locking round beside writers")
	return limits
}
