package landing

import (
	"context"
	"strconv"
)

// partitionRepair maintains a check that has a [decompose.Partitioning].
type partitionRepair struct {
	*partitionTracker
	// counts replaces rows if the partitioning counts rows.
	counts []int64
}

func (r *partitionRepair) scan(ctx context.Context) error {
	output, err := r.scanOutput(ctx, maxLockedOutputRows)
	if err != nil {
		return err
	} else if r.partitioning.CountsRows {
		r.counts = make([]int64, len(output))
		return r.addCounts(output, 1)
	}
	r.storeRows(output)
	return nil
}

func (r *partitionRepair) addCounts(output columns, sign int64) error {
	for index, values := range output {
		count, err := strconv.ParseInt(*values[0], 10, 64)
		if err != nil {
			return err
		}
		r.counts[index] += sign * count
	}
	return nil
}

// updateCounts brings r.counts to the snapshot of next.
func (r *partitionRepair) updateCounts(ctx context.Context, next *snapshotCursor, changed partitionSet) error {
	for index, cursor := range []*snapshotCursor{r.cursor, next} {
		if len(changed) == 0 {
			break
		}
		output, err := r.evaluateOutput(ctx, cursor, changed)
		if err == nil {
			err = r.addCounts(output, int64(2*index-1))
		}
		if err != nil {
			return err
		}
	}
	r.cursor = next
	return nil
}

func (r *partitionRepair) evaluatePending(ctx context.Context) error {
	next, err := r.openNextCursor(ctx, r.trackers)
	if err != nil {
		return err
	}
	changed, err := r.listChanged(ctx, next)
	if err != nil {
		return err
	} else if r.partitioning.CountsRows {
		return r.updateCounts(ctx, next, changed)
	}
	return r.updateRows(ctx, next, changed)
}

func (r *partitionRepair) finish(ctx context.Context) (string, columns, error) {
	changed, err := r.listChanged(ctx, nil)
	if err != nil {
		return "", nil, err
	}
	if r.partitioning.CountsRows {
		err := r.updateCounts(ctx, nil, changed)
		return r.queries.FormatCheckOnCounts(r.counts), nil, err
	} else if len(r.rows) > maxFailingKeys {
		return "", nil, errRewriteFailed
	}
	err = r.verifyEvaluationFits(changed)
	for partition := range r.rows {
		changed[partition] = true
	}
	sql, _ := r.formatQueries(changed)
	return sql, nil, err
}
