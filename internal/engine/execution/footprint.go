package execution

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// maxFootprintRows limits the writes to one table that can narrow a footprint.
const maxFootprintRows = 50_000

var partsByKind = map[StepKind]footprint.Part{StepStatement: footprint.PartChange, StepCheck: footprint.PartCheck, StepEffect: footprint.PartEffect}

// GetOrigin returns the step's name in a footprint.
func (s Step) GetOrigin() footprint.Origin {
	return footprint.Origin{Part: partsByKind[s.Kind], Index: s.Index}
}

// StartTrace lets analysis observe the procedural code of the steps that are queued
// while the transaction is recording. See [analyzer.Analysis.StartTrace].
func (t *Transaction) StartTrace(ctx context.Context, analysis *analyzer.Analysis) (err error) {
	t.tracer, err = analysis.StartTrace(ctx, t.session.connection, t.Secret)
	t.startedTracer = t.tracer
	return err
}

// FinishFootprint returns the footprint of the steps that were sent so far.
func (t *Transaction) FinishFootprint(ctx context.Context, analysis *analyzer.Analysis) (*footprint.Footprint, error) {
	outcome := t.GetOutcome()
	missing := map[uint32]bool{}
	for oid, written := range outcome.Writes {
		table := t.capture.tables[oid]
		if !written.IsComplete && table.Inserted+table.Updated+table.Deleted <= maxFootprintRows && analysis.UsesWrittenRows(oid) {
			missing[oid] = true
			outcome.Writes[oid] = analyzer.WrittenRows{IsComplete: true}
		}
	}
	if len(missing) > 0 {
		err := t.loadWrittenRows(ctx, missing, outcome.Writes)
		if err != nil {
			return nil, err
		}
	}
	return analysis.Finish(ctx, t.session.connection, outcome.AccessedTables, outcome.Writes)
}

// loadWrittenRows adds to writes the rows of the root tables in isSelected.
func (t *Transaction) loadWrittenRows(ctx context.Context, isSelected map[uint32]bool, writes map[uint32]analyzer.WrittenRows) error {
	byteCount := 0
	addWrite := func(write capturedWrite) error {
		if !isSelected[write.Table.RootOID] {
			return nil
		}
		byteCount += write.countBytes()
		if byteCount > maxRowChangeBytes {
			writes[write.Table.RootOID] = analyzer.WrittenRows{}
			return nil
		}
		before, after, err := write.ParseRows()
		written := writes[write.Table.RootOID]
		written.Rows = append(written.Rows, model.RowChange{Before: before, After: after})
		written.IsComplete = written.IsComplete && !t.session.isEscaped(write.Before, write.After)
		writes[write.Table.RootOID] = written
		return err
	}
	if t.keepsWrites() {
		for _, write := range t.capture.keptWrites {
			err := addWrite(capturedWrite{RowWrite: write})
			if err != nil {
				return err
			}
		}
		return nil
	}
	batch := &pgx.Batch{}
	t.queueWriteList(batch, writeFilter{rowLimit: maxFootprintRows}).
		Query(func(rows pgx.Rows) error { return t.readCapturedWrites(rows, addWrite) })
	return t.Send(ctx, batch)
}
