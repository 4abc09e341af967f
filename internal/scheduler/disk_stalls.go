package scheduler

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
)

const (
	// minStalledStatements is the number of stalled statements that one bulk load
	// cannot cause by chance.
	minStalledStatements = 2
	// diskRecoveryTime is how long landings wait after the last stall.
	diskRecoveryTime = 5 * time.Second
)

var errDiskStalled = errors.New("the primary's disk is stalling customers' writes")

// diskMonitor detects that the primary's kernel is delaying writes to data files.
// A landing's backend could then stall too, with its locks held and out of every
// timer's reach.
type diskMonitor struct {
	// writingStatements identifies the statements that were writing a page at the last sample.
	writingStatements []string
	stalledAt         time.Time
}

// check returns errDiskStalled while landings must wait.
func (m *diskMonitor) check(ctx context.Context, querier catalog.Querier) error {
	var statements []string
	err := querier.QueryRow(ctx, `
		SELECT ARRAY(SELECT concat(pid, ' ', query_start) FROM pg_stat_get_activity(NULL)
		  WHERE wait_event IN ('DataFileWrite', 'DataFileExtend') AND backend_type = 'client backend'
		    AND NOT starts_with(application_name, 'pgland_'))`).Scan(&statements)
	if err != nil {
		return err
	}
	return m.addSample(statements, time.Now())
}

// addSample takes a statement that is writing in two consecutive samples to be stalled.
func (m *diskMonitor) addSample(statements []string, now time.Time) error {
	stalled := slices.DeleteFunc(m.writingStatements, func(statement string) bool { return !slices.Contains(statements, statement) })
	if m.writingStatements = statements; len(stalled) >= minStalledStatements {
		m.stalledAt = now
	}
	if now.Sub(m.stalledAt) < diskRecoveryTime {
		return errDiskStalled
	}
	return nil
}
