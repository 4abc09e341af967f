package shadow

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
)

// Each transaction of a job records what it has done in the table progress_J. Another
// server, or the same one with new sessions, can thus continue the job.

// The kinds of rows in progress_J.
const (
	// progressStart has the transaction's time, needsAllLeaves, the plan's digest, hasHotRow, isLongCopy and survivesLostClock.
	progressStart = "start"
	// progressRange has the bounds of a staged range, and progressUnit follows the last of a unit.
	progressRange = "range"
	progressUnit  = "unit"
	// progressRound has a value of job.repairedSnapshot.
	progressRound = "round"
	// progressCounts has a value of job.rowCounts, and restaging.go describes the next three. Only a long copy has them.
	progressCounts      = "counts"
	progressWrittenKeys = "written keys"
	progressTime        = "time"
	progressConstantRow = "constant row"
	// progressWrites and progressKeys have the hashes in a batchResult.
	progressWrites = "writes"
	progressKeys   = "keys"
)

// progress is what a job has done, under this server or an earlier one. planDigest is set only if it was adopted.
type progress struct {
	now        time.Time
	planDigest string
	// hasHotRow is that of primaryload.Monitor when the job's objects were created.
	hasHotRow bool
	// isLongCopy is true if long_copy.go applies.
	isLongCopy bool
	// survivesLostClock is true if restaging.go can give the job a new time. hasNewTime is true if this start has changed now.
	survivesLostClock bool
	hasNewTime        bool
	// isStaged and ranges are by the unit's number. Only a long copy adds its own ranges.
	isStaged map[int]bool
	ranges   map[int][]keyRange
	// copiedRowCount and copiedBytes estimate the size of the copies at their adoption.
	copiedRowCount int64
	copiedBytes    int64
}

func newProgress() progress {
	return progress{isStaged: map[int]bool{}, ranges: map[int][]keyRange{}}
}

func (p *progress) isAdopted() bool { return p.planDigest != "" }

func (j *job) getProgressName() string { return fmt.Sprintf("pgland_shadow.progress_%d", j.id) }

func (b *stagingBatch) queueProgress(kind string, unitNumber int, texts ...*string) {
	if b.job.id != 0 {
		b.Queue(b.job.formatProgressInsert(), kind, unitNumber, texts)
	}
}

func (j *job) formatProgressInsert() string {
	return `INSERT INTO ` + j.getProgressName() + ` (kind, unit, texts) VALUES ($1, $2, $3)`
}

// adoptJob takes over the proposal's unfinished job, if there is one.
func (j *job) adoptJob(ctx context.Context) error {
	j.progress = newProgress()
	err := j.control.QueryRow(ctx, `SELECT coalesce(job, 0), coalesce(secret, '') FROM pgland_shadow.adopt_job($1, $2)`,
		j.request.Lease.ProposalID, j.request.Lease.Token).Scan(&j.id, &j.secret)
	if err != nil || j.id == 0 {
		return err
	}
	var kind string
	var number int
	var texts []*string
	rows, _ := j.workers[0].GetConnection().Query(ctx, `SELECT kind, unit, texts FROM `+j.getProgressName()+
		` WHERE hashes IS NULL AND kind <> $1 ORDER BY pgland_transaction_id`, progressWrittenKeys)
	_, err = pgx.ForEachRow(rows, []any{&kind, &number, &texts}, func() error {
		switch kind {
		case progressStart:
			j.needsAllLeaves = *texts[1] == "true"
			j.progress.planDigest = *texts[2]
			j.progress.hasHotRow = len(texts) > 3 && *texts[3] == "true"
			j.progress.isLongCopy = len(texts) > 4 && *texts[4] == "true"
			j.progress.survivesLostClock = len(texts) > 5 && *texts[5] == "true"
			fallthrough
		case progressTime:
			return j.progress.now.UnmarshalText([]byte(*texts[0]))
		case progressRange:
			j.progress.ranges[number] = append(j.progress.ranges[number], keyRange{texts[0], texts[1]})
		case progressUnit:
			j.progress.isStaged[number] = true
		case progressRound:
			j.repairedSnapshot = *texts[0]
		case progressCounts:
			j.rowCounts = rowCounts{snapshot: *texts[0]}
			return json.Unmarshal([]byte(*texts[1]), &j.rowCounts.differences)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case !j.isResumable():
		return &restartError{cause: "the previous start was interrupted, and had the rows for undo only in memory", isInterruption: true}
	case !j.progress.isAdopted():
		return &restartError{cause: "the database restarted or failed over, or the previous start ended before its first row"}
	}
	return j.control.QueryRow(ctx, `SELECT coalesce(sum(greatest(reltuples, 0)), 0)::bigint, coalesce(sum(pg_total_relation_size(oid)), 0)::bigint
		FROM pgland_shadow.relations JOIN pg_class ON oid = own_oid WHERE job_id = $1 AND kind = 'table'`, j.id).Scan(&j.progress.copiedRowCount, &j.progress.copiedBytes)
}

// computePlanDigest covers all that decides what the job's tables contain, except the time in triggers and defaults.
func (j *job) computePlanDigest() string {
	statements := []string{fmt.Sprint(j.listSwappedOIDs(), j.settings, j.undefinedSettings), j.program.Catalog.SettingsDigest, j.settingValues}
	for _, s := range j.scripts {
		statements = slices.Concat(statements, j.listUnitDefinitions(workspace{schema: temporarySchema}, s.unit), s.listRepairStatements(false))
		for _, step := range s.rangeSteps {
			statements = append(statements, step.sql)
		}
	}
	text := strings.ReplaceAll(fmt.Sprintf("%q", statements), j.now.UTC().Format(time.RFC3339Nano), "")
	return strconv.FormatUint(xxhash.Sum64String(text), 10)
}

// recordStart follows the start of a new job's logs.
func (j *job) recordStart(ctx context.Context) error {
	err := j.control.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&j.repairedSnapshot)
	if err != nil {
		return err
	}
	batch := j.beginBatch()
	batch.queueProgress(progressStart, 0, new(j.now.Format(time.RFC3339Nano)), new(strconv.FormatBool(j.needsAllLeaves)), new(j.computePlanDigest()),
		new(strconv.FormatBool(j.progress.hasHotRow)), new(strconv.FormatBool(j.progress.isLongCopy)), new(strconv.FormatBool(j.progress.survivesLostClock)))
	batch.queueProgress(progressRound, 0, &j.repairedSnapshot)
	return batch.commit(ctx, j.workers[0])
}

// restoreTally takes the place of createObjects and recordStart for an adopted job.
func (j *job) restoreTally(ctx context.Context) error {
	j.bindScripts()
	if j.computePlanDigest() != j.progress.planDigest {
		return &restartError{cause: "the previous start had another plan"}
	}
	// The previous start may have marked a row, and ended before it added one to the barrier.
	_, err := j.control.Exec(ctx, changePlaceholdersSQL, j.id, nil, nil)
	if err != nil {
		return err
	}
	batch := j.beginBatch()
	batch.queueNewTime()
	batch.Queue(allowScansSQL, "on")
	for _, s := range j.scripts {
		batch.Queue(`SELECT pgland_transaction_id::text, kind, coalesce(table_oid, 0), coalesce(operation, 0), hashes FROM `+j.getProgressName()+
			` p WHERE unit = $1 AND hashes IS NOT NULL ORDER BY p.pgland_transaction_id`, s.number).Query(func(rows pgx.Rows) error {
			return batch.readRecordedResults(rows, s.unit)
		})
		batch.queueRowRestoration(s)
		effects := batch.addResult(s.unit)
		for _, step := range s.steps {
			if step.kind == kindEffect {
				batch.queueBoundStep(boundStep{stagedStep: step, sql: `TABLE ` + step.derived.getRowsName(workspace{jobID: j.id})}, effects)
			}
		}
	}
	return batch.commit(ctx, j.workers[0])
}

func (b *stagingBatch) readRecordedResults(rows pgx.Rows, source *unit) error {
	results := map[string]*batchResult{}
	name := counterName{source: source}
	var transactionID string
	var kind string
	var hashes []int64
	_, err := pgx.ForEachRow(rows, []any{&transactionID, &kind, &name.tableOID, &name.operation, &hashes}, func() error {
		if results[transactionID] == nil {
			results[transactionID] = b.addResult(source)
		}
		if kind == progressKeys {
			results[transactionID].hashes = hashes
		} else {
			results[transactionID].writes[name] = hashes
		}
		hashes = nil
		return nil
	})
	return err
}

// listUnstagedRanges returns the parts of the keys up to lastKey, which is nil for an empty table, that s has yet to stage.
func (j *job) listUnstagedRanges(ctx context.Context, s *script, lastKey *string) ([]keyRange, error) {
	if lastKey == nil {
		return nil, nil
	}
	staged := append(joinRanges(j.progress.ranges[s.number]), keyRange{lastKey, lastKey})
	var bounds []*string
	for _, next := range staged {
		bounds = append(bounds, next.through)
	}
	rows, _ := j.workers[0].GetConnection().Query(ctx,
		s.table.expand(`SELECT b.number - 1 FROM unnest($1::text[]) WITH ORDINALITY b (bound, number) ORDER BY b.bound::{keys}, 1`), bounds)
	order, err := pgx.CollectRows(rows, pgx.RowTo[int])
	var gaps []keyRange
	var after *string
	for position, index := range order {
		next := staged[index]
		// Rows were deleted since the range that contains lastKey was staged.
		if index == len(staged)-1 && position < index {
			continue
		}
		if next.after != nil && (after == nil || *after != *next.after) {
			gaps = append(gaps, keyRange{after, next.after})
		}
		after = next.through
	}
	return gaps, err
}
