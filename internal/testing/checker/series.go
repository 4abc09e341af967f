package checker

import (
	"context"
	"fmt"
	"maps"
	"strconv"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/model"
)

// ExpectedSeries is the caller's knowledge of what a series must write. Each part
// is checked as a landing of its own file; this checks that the parts add up.
type ExpectedSeries struct {
	ID string
	// Table is qualified by its schema. Its integer column KeyColumn has the values 1 to KeyCount.
	Table     string
	KeyColumn string
	KeyCount  int64
}

// seriesRecord has what the commit log shows of one series.
type seriesRecord struct {
	ExpectedSeries
	// isUpdated is by key.
	isUpdated       []bool
	updatedKeyCount int64
	partCount       int
}

// RecordSeries requires the parts of a series to update no row twice, and every row if it lands.
func (c *Checker) RecordSeries(expected ExpectedSeries) {
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	c.history.series[expected.ID] = &seriesRecord{ExpectedSeries: expected, isUpdated: make([]bool, expected.KeyCount+1)}
}

func (h *history) getSeries(id string) *seriesRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.series[id] == nil {
		h.series[id] = &seriesRecord{}
	}
	return h.series[id]
}

// checkPart is called for the landings of parts, in their commit order.
func (r *logReplayer) checkPart(part *model.Part, changes []commitlog.Change) {
	record := r.history.getSeries(part.SeriesID)
	record.partCount++
	r.report.PartLandedCount++
	_, hasVerdict := r.facts.verdicts[part.SeriesID]
	if hasVerdict {
		r.violations.addf(PromiseOneVerdict, "part %d of series %s committed after the series' verdict", part.Number, part.SeriesID)
	}
	if record.ID != "" && part.Number != record.partCount {
		r.violations.addf(PromiseOneVerdict, "commit %d of series %s is that of part %d", record.partCount, part.SeriesID, part.Number)
	}
	var repeatedKeys []int64
	for _, change := range changes {
		if r.model.GetRoot(change.Table) != record.Table {
			continue
		}
		key, err := strconv.ParseInt(change.New.GetColumn(record.KeyColumn).Value, 10, 64)
		switch {
		case err != nil || change.Operation != commitlog.Update || key < 1 || key > record.KeyCount:
			r.violations.addf(PromiseSerialResult, "part %d of series %s has an unexpected %s of %v%v", part.Number, part.SeriesID, change.Operation, change.OldKey, change.New)
		case record.isUpdated[key]:
			repeatedKeys = append(repeatedKeys, key)
		default:
			record.isUpdated[key] = true
			record.updatedKeyCount++
			r.report.SeriesKeyCount++
		}
	}
	if len(repeatedKeys) > 0 {
		r.violations.addf(PromiseSerialResult, "part %d of series %s updated %d keys again, first %d", part.Number, part.SeriesID, len(repeatedKeys), repeatedKeys[0])
	}
}

// checkSeriesVerdict checks a landed verdict without a transaction ID, which only a series may have.
func (r *logReplayer) checkSeriesVerdict(id string, isSeries bool, changes []commitlog.Change) {
	record := r.history.getSeries(id)
	switch {
	case !isSeries || len(changes) > 0:
		r.violations.addf(PromiseOneVerdict, "the verdict of proposal %s has no transaction ID, and committed with %d writes", id, len(changes))
	case record.updatedKeyCount != record.KeyCount:
		r.violations.addf(PromiseSerialResult, "series %s landed after updating %d of %d keys", id, record.updatedKeyCount, record.KeyCount)
	}
}

// addParts adds the parts of each series in proposals, which a list omits.
func addParts(ctx context.Context, api *client.Client, proposals map[string]model.Proposal, states []model.State) error {
	for id, proposal := range maps.Clone(proposals) {
		if proposal.Series == nil {
			continue
		}
		err := addListedProposals(ctx, api, proposals, client.ListOptions{States: states, SeriesID: id})
		if err != nil {
			return fmt.Errorf("series %s: %w", id, err)
		}
	}
	return nil
}
