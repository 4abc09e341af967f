package shadow

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

const (
	// mirrorLifetime bounds what customers pay for a mirror whose leader has died.
	mirrorLifetime = time.Minute
	// maxMirrorDuration is the time that mirroring one row may take in a trial.
	maxMirrorDuration = 2 * time.Millisecond
	// A trial is repeated because a busy machine only ever makes it slower.
	mirrorTrialCount, mirrorTrialKeyCount = 20, 2
	// maxLookupRows is the number of joined rows that one key may read there.
	maxLookupRows = 10_000
	// maxDifferingKeys is more than a fence can repair.
	maxDifferingKeys = 2000
	// A start reserves twice the sequence values that earlier ones took, within these bounds.
	minReservedValues, maxReservedValues = 1 << 12, 1 << 19
	// maxObstructedStarts is the number of tries to find the tables idle, if no write can be mirrored.
	maxObstructedStarts = 10
)

// mirror is the state of a job's last phase, in which customers' own transactions
// keep the copies current. Repairs then only compare, and keep the tally.
type mirror struct {
	// obstacle, if set, is why any write stops the mirror.
	obstacle   string
	startCount int
	// startSnapshot is job.repairedSnapshot from before the start. It is empty
	// while the mirror is off.
	startSnapshot string

	mutex sync.Mutex
	// differingKeys are left to the landing's fence, by table.
	differingKeys map[uint32]map[string]bool
}

func (m *mirror) isRunning() bool { return m.startSnapshot != "" }

func (m *mirror) addDifferingKeys(tableOID uint32, keys []string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.differingKeys[tableOID] == nil {
		m.differingKeys[tableOID] = map[string]bool{}
	}
	for _, key := range keys {
		m.differingKeys[tableOID][key] = true
	}
	if len(m.differingKeys[tableOID]) > maxDifferingKeys {
		return newLockContention("too many rows changed since the mirror started")
	}
	return nil
}

func (m *mirror) listDifferingKeys(tableOID uint32) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.differingKeys[tableOID]))
}

func newLockContention(detail string) error {
	return &landing.ContentionError{Kind: landing.ContentionLock, Detail: detail}
}

// createMirror creates the mirror's functions, or else sets its obstacle.
func (j *job) createMirror(ctx context.Context) error {
	if j.callsNextval {
		j.mirror.obstacle = "it calls nextval elsewhere than as the default of an inserted row"
		return nil
	}
	var err error
	if j.mirror.obstacle, err = j.findUnboundedLookup(ctx); err != nil || j.mirror.obstacle != "" {
		return err
	}
	definitions, err := j.listMirrorDefinitions(j.id)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	j.queueClock(batch)
	batch.Queue(`SELECT pgland_shadow.create_mirror($1, $2, $3, ARRAY(SELECT s FROM unnest(current_schemas(true)) s WHERE NOT starts_with(s, 'pg_temp_')))`,
		j.id, j.secret, definitions)
	if err := j.workers[0].GetConnection().SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("create the mirror: %w", err)
	}
	return nil
}

//go:embed lookup_rows.sql
var lookupRowsQuery string

// findUnboundedLookup describes a join that can read many rows for one key. No timer
// can interrupt the mirror, and a trial does not find the key with the most rows.
func (j *job) findUnboundedLookup(ctx context.Context) (obstacle string, err error) {
	for _, t := range j.tables {
		for _, step := range t.steps {
			if !t.isSwapped() || !step.isStatement() {
				continue
			}
			for _, lookup := range step.Lookups {
				columns := []string{}
				for _, link := range lookup.Links {
					columns = append(columns, link.Column)
				}
				var rowCount int64
				if err := j.workers[0].GetConnection().QueryRow(ctx, lookupRowsQuery, lookup.Table.OID, columns).Scan(&rowCount); err != nil {
					return "", err
				} else if rowCount > maxLookupRows {
					return fmt.Sprintf("one row of %s can join about %d rows of %s, and the limit in a customer's transaction is %d",
						t.QualifiedName, rowCount, lookup.Table.QualifiedName, maxLookupRows), nil
				}
			}
		}
	}
	return "", nil
}

// measureMirror runs the mirror for some rows of each table, and sets its obstacle if it is slow.
func (j *job) measureMirror(ctx context.Context) error {
	if j.mirror.obstacle != "" {
		return nil
	}
	if err := j.reserveValues(ctx); err != nil {
		return err
	}
	for _, t := range j.tables {
		if !t.isSwapped() || t.source != nil {
			continue
		}
		keys, err := listSampleKeys(ctx, j.workers[0].GetConnection(), t, j.request.Evidence.RowLocks, mirrorTrialKeyCount)
		if err != nil {
			return err
		}
		fastest := time.Duration(1<<63 - 1)
		for count := 0; count < mirrorTrialCount && fastest > maxMirrorDuration; count++ {
			elapsed, err := j.runMirrorTrial(ctx, t, keys)
			if err != nil {
				return fmt.Errorf("try the mirror: %w", err)
			}
			fastest = min(fastest, elapsed)
		}
		if fastest > maxMirrorDuration {
			j.mirror.obstacle = fmt.Sprintf("it takes %s for one row of %s, and the limit in a customer's transaction is %s",
				fastest.Round(100*time.Microsecond), t.QualifiedName, maxMirrorDuration)
		}
	}
	return nil
}

// runMirrorTrial returns the longest time for one of keys.
func (j *job) runMirrorTrial(ctx context.Context, t *table, keys []string) (elapsed time.Duration, err error) {
	defer j.workers[0].Rollback(ctx)
	batch := j.beginBatch()
	for _, leaf := range t.leaves {
		batch.Queue(t.expand(`SELECT clock_timestamp(), %s($2, false, {k.key}), clock_timestamp() FROM %s k`,
			getMirrorName(j.id, leaf.OID), t.selectKeysOfLeaf("(SELECT k.* FROM "+t.selectSampleKeys()+")", leaf)), keys, j.secret).Query(func(rows pgx.Rows) error {
			var start, end time.Time
			_, err := pgx.ForEachRow(rows, []any{&start, nil, &end}, func() error {
				elapsed = max(elapsed, end.Sub(start))
				return nil
			})
			return err
		})
	}
	err = j.workers[0].GetConnection().SendBatch(ctx, batch.Batch).Close()
	return elapsed, err
}

// reserveValues draws the sequence values that the mirror's added rows will need.
func (j *job) reserveValues(ctx context.Context) error {
	var sequenceOIDs []uint32
	for _, t := range j.tables {
		if t.source != nil && t.source.isSwapped() {
			sequenceOIDs = slices.AppendSeq(sequenceOIDs, maps.Values(t.facts.Sequences))
		}
	}
	if len(sequenceOIDs) == 0 {
		return nil
	}
	batch := j.beginBatch()
	batch.Queue(fmt.Sprintf(`INSERT INTO pgland_shadow.reserved_%d SELECT s.oid, number, nextval(s.oid) FROM (SELECT DISTINCT unnest($1::oid[]) AS oid) s,
		pg_sequence_last_value('pgland_shadow.taken_%[1]d') taken,
		generate_series((SELECT coalesce(max(number) + 1, 0) FROM pgland_shadow.reserved_%[1]d WHERE sequence_oid = s.oid),
		                taken + least(greatest(2 * taken, $2), $3)) number`, j.id),
		sequenceOIDs, minReservedValues, maxReservedValues)
	return batch.commit(ctx, j.workers[0])
}

// checkMirror turns the mirror off if a customer's write has stopped it.
func (j *job) checkMirror(ctx context.Context) error {
	if !j.mirror.isRunning() {
		return nil
	}
	_, err := j.control.Exec(ctx, `SELECT pgland_shadow.require_mirror($1)`, j.id)
	databaseError, _ := errors.AsType[*pgconn.PgError](err)
	switch {
	case sqlstate.GetCode(err) != pgerrcode.LockNotAvailable:
		return err
	case j.mirror.obstacle != "" && j.mirror.startCount >= maxObstructedStarts:
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Hint: "Add an index for its joins, compute expensive values with an earlier proposal, or submit it when the table is idle.",
			Message: "the change cannot be staged while customers write its tables, because " + j.mirror.obstacle,
		}
	}
	return errors.Join(newLockContention(databaseError.Message), j.stopMirror(ctx))
}

// stopMirror returns to ordinary repairs, which redo all that the mirror did.
func (j *job) stopMirror(ctx context.Context) error {
	if !j.mirror.isRunning() {
		return nil
	}
	j.repairedSnapshot, j.mirror.startSnapshot = j.mirror.startSnapshot, ""
	_, err := j.control.Exec(ctx, `SELECT pgland_shadow.stop_mirror($1, $2)`, j.id, j.secret)
	return err
}
