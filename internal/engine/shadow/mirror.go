package shadow

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const (
	// mirrorLifetime bounds what customers pay for a mirror whose leader has died.
	mirrorLifetime = time.Minute
	// maxReaderWait keeps the mirror short beside reports. One that reads the table later gets an error.
	maxReaderWait = 100 * time.Millisecond
	// maxMirrorDuration is the time that mirroring one row may take in a trial.
	maxMirrorDuration = 2 * time.Millisecond
	// A trial is repeated because a busy machine only ever makes it slower.
	mirrorTrialCount, mirrorTrialKeyCount = 20, 2
	// Up to maxBorderlineDuration, the machine's load may be the only cause, so there are more trials.
	maxMirrorTrialCount, maxBorderlineDuration = 300, 3 * maxMirrorDuration
	// mirrorTrialKeyStep is the number of keys that are skipped after a trial has failed.
	mirrorTrialKeyStep = 100
	// maxLookupRows is the number of joined rows that one key may read there.
	maxLookupRows = 10_000
	// maxDifferingKeys is more than a fence can repair.
	maxDifferingKeys = 2000
	// A start reserves twice the sequence values that earlier ones took, within these bounds.
	minReservedValues, maxReservedValues = 1 << 12, 1 << 19
	// maxRestrictedStarts is the number of tries to find the tables idle, if no write can be mirrored.
	maxRestrictedStarts = 10
)

// mirror is the state of a job's optional last phase, in which customers' own transactions
// keep the copies current. Repairs then only compare, and keep the tally. A READ COMMITTED
// statement that keeps a snapshot from before the swap then needs no error from the guard.
type mirror struct {
	// isNeeded is true if the job does not swap without a running mirror.
	isNeeded bool
	// restriction, if set, is why any write stops the mirror.
	restriction string
	startCount  int
	// startSnapshot is job.repairedSnapshot from before the start. It is empty
	// while the mirror is off.
	startSnapshot string
	// readyAt is the database's time from which on a snapshot gets mirrored rows.
	readyAt time.Time

	// differingKeys are left to the landing's fence, by table.
	differingKeys keySets
}

func (m *mirror) isRunning() bool { return m.startSnapshot != "" }

func (m *mirror) addDifferingKeys(tableOID uint32, keys []string) error {
	if m.differingKeys.addKeys(tableOID, keys) > maxDifferingKeys {
		return newLockContention("too many rows changed since the mirror started")
	}
	return nil
}

func newLockContention(detail string) error {
	return &landing.ContentionError{Kind: landing.ContentionLock, Detail: detail}
}

// chooseMirror follows the staging. It enables the mirror if a function may need it.
func (j *job) chooseMirror(ctx context.Context) error {
	readers, err := listSnapshotReaders(ctx, j.control, j.listSwappedOIDs())
	if err != nil || len(readers) == 0 {
		return err
	}
	return j.enableMirror(ctx)
}

// enableMirror does nothing if one statement can read both the old and the new files, or
// the new ones without the rows that the landing inserts in place. The guard must fail that. So it
// must a reader of whole rows, which would otherwise fail on a marker with an error that no client retries.
func (j *job) enableMirror(ctx context.Context) error {
	canTrap, err := j.hasTrappingFunction(ctx)
	if err != nil || canTrap || j.writesInPlace {
		return err
	}
	readers, err := listSnapshotReaders(ctx, j.control, j.listSwappedOIDs())
	if err != nil || slices.ContainsFunc(readers, snapshotReader.readsWholeRows) {
		return err
	}
	j.mirror.isNeeded = true
	for _, step := range []func(context.Context) error{j.createMirror, j.addMirrorCalls, j.measureMirror} {
		err = step(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// createMirror creates the mirror's functions, or else sets its restriction.
func (j *job) createMirror(ctx context.Context) error {
	j.mirror.restriction = j.findMirrorRestriction()
	if j.mirror.restriction != "" {
		return nil
	}
	var err error
	if j.mirror.restriction, err = j.findUnboundedLookup(ctx); err != nil || j.mirror.restriction != "" {
		return err
	}
	_, err = j.workers[0].GetConnection().Exec(ctx,
		`SELECT pgland_shadow.create_mirror($1, $2, $3, ARRAY(SELECT s FROM unnest(current_schemas(true)) s WHERE NOT starts_with(s, 'pg_temp_')))`,
		j.id, j.secret, j.listMirrorDefinitions(j.id))
	if err != nil {
		return fmt.Errorf("create the mirror: %w", err)
	}
	return nil
}

//go:embed lookup_rows.sql
var lookupRowsQuery string

// findUnboundedLookup describes a join that can read many rows for one key. No timer
// can interrupt the mirror, and a trial does not find the key with the most rows.
func (j *job) findUnboundedLookup(ctx context.Context) (restriction string, err error) {
	for _, u := range j.units {
		for _, read := range u.lookups {
			if !u.isMirrored() || read.root == nil || read.joinColumns == nil {
				continue
			}
			var rowCount int64
			err := j.workers[0].GetConnection().QueryRow(ctx, lookupRowsQuery, read.root.OID, read.joinColumns).Scan(&rowCount)
			if err != nil || rowCount > maxLookupRows {
				return fmt.Sprintf("one row of %s can join about %d rows of %s, and the limit in a customer's transaction is %d",
					u.description, rowCount, read.root.QualifiedName, maxLookupRows), err
			}
		}
	}
	return "", nil
}

// measureMirror runs the mirror for some rows of each table, and sets its restriction if it is slow.
func (j *job) measureMirror(ctx context.Context) error {
	if j.mirror.restriction != "" {
		return nil
	}
	if err := j.reserveValues(ctx); err != nil {
		return err
	}
	for _, t := range j.tables {
		if !t.isModified() {
			continue
		}
		fastest, err := j.findFastestTrial(ctx, t)
		if err != nil {
			return fmt.Errorf("try the mirror: %w", err)
		}
		if fastest == math.MaxInt64 {
			j.mirror.restriction = "each of its trials failed on a row of " + t.QualifiedName
		} else if fastest > maxMirrorDuration {
			j.mirror.restriction = fmt.Sprintf("it takes %s for one row of %s, and the limit in a customer's transaction is %s",
				fastest.Round(100*time.Microsecond), t.QualifiedName, maxMirrorDuration)
		}
	}
	return nil
}

// findFastestTrial takes other keys after a row's error. The copy is outdated, so only a repair can judge that.
func (j *job) findFastestTrial(ctx context.Context, t *table) (time.Duration, error) {
	fastest := time.Duration(math.MaxInt64)
	for count, offset := 0, 0; count < maxMirrorTrialCount && fastest > maxMirrorDuration; count++ {
		if count >= mirrorTrialCount && fastest > maxBorderlineDuration {
			break
		}
		keys, err := j.listTrialKeys(ctx, t, offset)
		if err != nil {
			return 0, err
		}
		elapsed, err := j.runMirrorTrial(ctx, t, keys)
		switch {
		case err == nil:
			fastest = min(fastest, elapsed)
		case routine.IsCausedByData(sqlstate.GetCode(err)) || isConflict(err):
			offset += mirrorTrialKeyStep
		default:
			return 0, err
		}
	}
	return fastest, nil
}

// listTrialKeys returns the keys of t from offset on. If that is 0, it adds as many that the rehearsal wrote.
func (j *job) listTrialKeys(ctx context.Context, t *table, offset int) ([]string, error) {
	queries := []string{t.expand(`(SELECT {key} FROM {table} WHERE %s ORDER BY {key} OFFSET %d LIMIT %d)`, t.getScopeCondition(), offset, mirrorTrialKeyCount)}
	for _, lock := range j.request.Evidence.RowLocks {
		if offset > 0 || lock.TableOID != t.OID || !slices.Equal(lock.Columns, t.Key) || len(queries) > mirrorTrialKeyCount {
			continue
		}
		literals := make([]string, len(t.Key))
		for index, value := range lock.Values {
			literals[index] = syntax.QuoteLiteral(value)
		}
		queries = append(queries, `SELECT `+strings.Join(literals, ", "))
	}
	rows, _ := j.workers[0].GetConnection().Query(ctx,
		t.expand(`SELECT ROW({key})::text FROM (%s) k WHERE %s`, strings.Join(queries, " UNION ALL "), t.getScopeCondition()))
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// runMirrorTrial returns the longest time for one of keys. An untimed call comes first, because the first call
// in a transaction also takes its locks and fills the CPU's caches. That time depends on the machine's load, and not on the row.
func (j *job) runMirrorTrial(ctx context.Context, t *table, keys []string) (elapsed time.Duration, err error) {
	defer j.workers[0].Rollback(ctx)
	batch := j.beginBatch()
	sql := t.expand(`SELECT date_part('epoch', clock_timestamp()), %s($2, false, {k.key}), date_part('epoch', clock_timestamp())
		FROM unnest($1::text[]::{keys}[]) k`, getMirrorName(j.id, t.OID))
	batch.Queue(sql, keys[:min(1, len(keys))], j.secret)
	batch.Queue(sql, keys, j.secret).Query(func(rows pgx.Rows) error {
		var startSeconds float64
		var endSeconds float64
		_, err := pgx.ForEachRow(rows, []any{&startSeconds, nil, &endSeconds}, func() error {
			elapsed = max(elapsed, time.Duration((endSeconds-startSeconds)*float64(time.Second)))
			return nil
		})
		return err
	})
	err = j.workers[0].GetConnection().SendBatch(ctx, batch.Batch).Close()
	return elapsed, err
}

// reserveValues draws the sequence values that the mirror's added rows will need.
func (j *job) reserveValues(ctx context.Context) error {
	var sequenceOIDs []uint32
	for _, u := range j.units {
		for index := 0; u.isMirrored() && index < len(u.fragments); index++ {
			sequenceOIDs = append(sequenceOIDs, u.fragments[index].table.sequenceOIDs...)
		}
	}
	if len(sequenceOIDs) == 0 || j.mirror.restriction != "" {
		return nil
	}
	batch := j.beginBatch()
	batch.Queue(fmt.Sprintf(`INSERT INTO pgland_shadow.reserved_%d
		SELECT s.oid, number, nextval(coalesce(to_regclass('pgland_shadow.range_%[1]d_' || s.oid), s.oid::regclass)) FROM (SELECT DISTINCT unnest($1::oid[]) AS oid) s,
		pg_sequence_last_value('pgland_shadow.taken_%[1]d') taken,
		generate_series((SELECT coalesce(max(number) + 1, 0) FROM pgland_shadow.reserved_%[1]d WHERE sequence_oid = s.oid),
		                taken + least(greatest(2 * taken, $2), $3)) number`, j.id),
		sequenceOIDs, minReservedValues, maxReservedValues)
	return batch.commit(ctx, j.workers[0])
}

// describeEarlierStatement describes a running statement that the mirror does not cover, and for which
// the swap waits. That is every write, and for maxReaderWait every other statement.
func (j *job) describeEarlierStatement(ctx context.Context) (description string, err error) {
	err = j.control.QueryRow(ctx, `
		SELECT coalesce(min(format('process %s (user %s, application "%s") runs a statement from %s', pid, usename, application_name, date_trunc('second', query_start))), '')
		FROM pg_stat_activity WHERE datname = current_database() AND state = 'active' AND backend_type = 'client backend' AND query_start < $1
		  AND NOT starts_with(usename, 'pgland') AND (now() < $1 + $2::interval OR pid IN (SELECT pid FROM pg_locks WHERE mode = 'RowExclusiveLock'))`,
		j.mirror.readyAt, maxReaderWait).Scan(&description)
	return description, err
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
	case j.mirror.restriction != "" && j.mirror.startCount >= maxRestrictedStarts:
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Hint: "Add an index for its joins, compute expensive values with an earlier proposal, or submit it when the table is idle.",
			Message: "the change cannot be staged while customers write its tables, because " + j.mirror.restriction,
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
