package shadow

import "context"

// DivideRounds gives each later job three workers, which divide every round of two or more keys, and a locking round.
func (s *Stager) DivideRounds() {
	s.Config.WorkerCount = 3
	s.adjustLimits = func(limits *sizeLimits) {
		limits.rowsPerWorker = 1
		limits.partGrowthKeys = 0.5
		limits.forcesLockingRound = true
		limits.ignoresWriters = true
	}
}

// RequireDrainedTables follows DivideRounds. It makes a locking round cancel its fence if a writer stays open, as outside tests.
func (s *Stager) RequireDrainedTables() {
	divide := s.adjustLimits
	s.adjustLimits = func(limits *sizeLimits) {
		divide(limits)
		limits.ignoresWriters = false
	}
}

// SliceBacklogs makes each later job begin every catch-up with a slice of one transaction.
func (s *Stager) SliceBacklogs() {
	s.adjustLimits = func(limits *sizeLimits) { limits.sliceTransactions = 1 }
}

// MakeCopiesLong makes each later job a long copy with three workers. Its batches have rowCount rows, and its passes one batch.
// It calls afterPass, which may be nil, after each checkpoint that follows a round.
func (s *Stager) MakeCopiesLong(rowCount int, afterPass func()) {
	s.afterPass = afterPass
	s.Config.WorkerCount = 3
	s.adjustLimits = func(limits *sizeLimits) {
		limits.longCopyLimits = longCopyLimits{passDuration: 1, maxCountedRows: rowCount}
		limits.firstBatchRows = rowCount
		limits.minBatchRows = rowCount
		limits.maxBatchRows = rowCount
		limits.rowsPerWorker = 1
	}
}

// ExchangeEarly makes each later job exchange its files before its first fence.
func (s *Stager) ExchangeEarly() {
	s.adjustLimits = func(limits *sizeLimits) { limits.minEarlyExchangeLeaves = 1 }
}

// DiscardSessionErrors reads the error that has ended each staging session, and drops it, as pgx can in a batch.
func (l *Landing) DiscardSessionErrors(ctx context.Context) {
	for _, worker := range l.job.workers {
		_, _ = worker.GetConnection().PgConn().ReceiveMessage(ctx)
	}
}
