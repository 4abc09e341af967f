package shadow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

const (
	// copyRowDuration and setupDuration estimate a shadow landing's time.
	copyRowDuration = 2 * time.Microsecond
	setupDuration   = 500 * time.Millisecond
	// minPreferredWrites excludes a small change whose rehearsal was slow by chance.
	minPreferredWrites = 100
	// crossCheckKeyCount is the number of a table's first keys, and of its first
	// written keys, that are compared.
	crossCheckKeyCount = 500
	// minCrossCheckTimeout is the least time that one statement may take on those keys.
	minCrossCheckTimeout = 30 * time.Second
)

// EstimateDuration returns the time that a shadow landing of a rehearsed proposal
// should take, and false if the strategy does not fit.
func EstimateDuration(evidence *rehearsal.Evidence, config Config) (time.Duration, bool) {
	if evidence.Shadow == nil || evidence.Shadow.Obstacle != nil || !config.IsEnabled {
		return 0, false
	}
	return setupDuration + time.Duration(evidence.Shadow.CopiedRowCount)*copyRowDuration, true
}

// IsPreferred reports whether the first attempt should use this strategy. One
// transaction costs what the change does, but slows hot rows for as long as it is
// open. Shadow tables cost what the tables do. transactionTimeout limits the former.
func IsPreferred(evidence *rehearsal.Evidence, config Config, transactionTimeout time.Duration) bool {
	estimate, fits := EstimateDuration(evidence, config)
	forced := failpoint.GetForcedPlan()
	if forced != nil {
		return fits && model.Strategy(forced.Strategy) == model.StrategyShadow
	}
	inPlace := execution.SumDurations(evidence.Durations)
	return fits && (inPlace > transactionTimeout ||
		(evidence.Shadow.WrittenRowCount >= minPreferredWrites && inPlace >= config.MinDuration.Duration() && estimate < setupDuration+2*inPlace))
}

// Assess decides on a branch whether the strategy fits a rehearsal. whole is in the
// rehearsal's transaction, after its steps. split is a second runner session, which
// still sees the rows from before. It executes some keys as staging would, and the
// result must equal that of the whole run.
func Assess(ctx context.Context, whole, split *execution.Session, rehearsed *rehearsal.Rehearsal, config Config) (*rehearsal.ShadowAssessment, error) {
	var now time.Time
	if err := whole.GetConnection().QueryRow(ctx, `SELECT now()`).Scan(&now); err != nil {
		return nil, err
	}
	// whole is idle for as long as split works.
	if _, err := whole.GetConnection().Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = 0`); err != nil {
		return nil, err
	}
	// A statement that is as slow for a few keys as for all, such as a scan of another
	// table, cannot be staged. Its timeout becomes the obstacle.
	timeout := max(minCrossCheckTimeout, execution.SumDurations(rehearsed.Evidence.Durations)/2)
	if _, err := split.GetConnection().Exec(ctx, fmt.Sprintf(`SET statement_timeout = %d`, timeout.Milliseconds())); err != nil {
		return nil, err
	}
	p, err := newPlan(ctx, split.GetConnection(), rehearsed.Program, &rehearsed.Evidence, now, config)
	if err == nil {
		err = p.crossCheck(ctx, whole.GetConnection(), split, rehearsed.Evidence.RowLocks)
	}
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	switch {
	case err == nil:
		assessment := &rehearsal.ShadowAssessment{CopiedRowCount: p.countCopiedRows()}
		for _, counts := range rehearsed.Result.Tables {
			assessment.WrittenRowCount += counts.Inserted + counts.Updated + counts.Deleted
		}
		for _, t := range p.tables {
			for _, lookup := range t.lookups {
				if len(lookup.Links) == 0 {
					assessment.UnlinkedTables = append(assessment.UnlinkedTables, lookup.Table.QualifiedName)
				}
			}
		}
		return assessment, nil
	case isRefusal && refusal.Reason == model.ReasonUnsupported:
		return &rehearsal.ShadowAssessment{Obstacle: refusal}, nil
	case isRefusal || (sqlstate.GetCode(err) != "" && !split.GetConnection().IsClosed()):
		return &rehearsal.ShadowAssessment{Obstacle: &model.Refusal{
			Reason: model.ReasonUnsupported, Hint: rewriteRanges, Message: fmt.Sprintf("the change cannot be staged key by key, because that fails: %v", err),
		}}, nil
	}
	return nil, err
}

func (p *plan) crossCheck(ctx context.Context, whole *pgx.Conn, split *execution.Session, written []execution.RowLock) error {
	if err := p.createWorkspace(ctx, split.GetConnection(), "DELETE ROWS"); err != nil {
		return err
	}
	trial := &job{plan: p}
	if err := trial.bindScripts(ctx, split.GetConnection()); err != nil {
		return err
	}
	for _, s := range trial.scripts {
		if s.source != nil || s.isConstant() {
			continue
		}
		keys, err := listSampleKeys(ctx, split.GetConnection(), s.table, written, crossCheckKeyCount)
		if err != nil {
			return err
		}
		var runs [2]map[string]model.Row
		for index := range runs {
			if runs[index], err = trial.executeKeys(ctx, split, s, keys, 2+index); err != nil {
				return err
			}
		}
		batch, expected := &pgx.Batch{}, map[string]model.Row{}
		queueSampleRows(batch, s.table, s.QualifiedName, keys, expected)
		if err := whole.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		if difference := findDifference(s.Table, keys, expected, runs); difference != "" && !p.GeneratesValues {
			return p.explain(decompose.NewObstacle(rewriteRanges, "its split run differs from its whole run in %s", difference), nil)
		}
	}
	return nil
}

// listSampleKeys returns t's first keyCount keys, and as many written ones, as JSON objects.
func listSampleKeys(ctx context.Context, connection *pgx.Conn, t *table, written []execution.RowLock, keyCount int) ([]string, error) {
	var writtenKeys []map[string]string
	for _, lock := range written {
		if lock.TableOID == t.OID && slices.Equal(lock.Columns, t.Key) && len(writtenKeys) < keyCount {
			key := map[string]string{}
			for index, column := range t.Key {
				key[column] = lock.Values[index]
			}
			writtenKeys = append(writtenKeys, key)
		}
	}
	encoded, err := json.Marshal(writtenKeys)
	if err != nil {
		return nil, err
	}
	rows, _ := connection.Query(ctx, t.expand(`SELECT to_jsonb(k.*)::text FROM (
		(SELECT {key} FROM {table} ORDER BY {key} LIMIT %d) UNION SELECT * FROM jsonb_populate_recordset(NULL::{keys}, nullif($1::jsonb, 'null'))) k`, keyCount),
		string(encoded))
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// selectSampleKeys is a FROM item for the keys in $1, which needs no workspace.
func (t *table) selectSampleKeys() string {
	return `unnest($1::text[]) sample (key), jsonb_to_record(sample.key::jsonb) k (` + t.formatKeyDefinitions() + `)`
}

func queueSampleRows(batch *pgx.Batch, t *table, relation string, keys []string, rowsByKey map[string]model.Row) {
	batch.Queue(t.expand(`SELECT sample.key, (SELECT json_object_agg(key, value) FROM jsonb_each_text(to_jsonb(t.*)))
		FROM %s, LATERAL (SELECT * FROM %s t WHERE ({t.key}) = ({k.key}) OFFSET 0) t`, t.selectSampleKeys(), relation), keys).Query(func(rows pgx.Rows) error {
		var key string
		var row model.Row
		_, err := pgx.ForEachRow(rows, []any{&key, &row}, func() error {
			rowsByKey[key], row = row, nil
			return nil
		})
		return err
	})
}

// executeKeys runs the statements on keys, in partCount transactions.
func (j *job) executeKeys(ctx context.Context, session *execution.Session, s *script, keys []string, partCount int) (map[string]model.Row, error) {
	defer session.Rollback(ctx)
	rowsByKey := map[string]model.Row{}
	batch := &stagingBatch{Batch: &pgx.Batch{}, job: j}
	for part := range slices.Chunk(keys, len(keys)/partCount+1) {
		batch.Queue(`BEGIN`)
		j.queueClock(batch.Batch)
		batch.Queue(s.expand(`INSERT INTO {keys} SELECT k.* FROM %s`, s.selectSampleKeys()), part)
		batch.queueFill(s, s.fillKeys)
		batch.queueStatements(s)
		for _, step := range s.steps {
			if step.violation != nil {
				batch.queueCheck(step)
			} else if !step.isStatement() && step.term == 0 {
				batch.queueStep(step, nil)
			}
		}
		queueSampleRows(batch.Batch, s.table, s.expand(`{work}`), part, rowsByKey)
		batch.Queue(`ROLLBACK`)
	}
	return rowsByKey, session.GetConnection().SendBatch(ctx, batch.Batch).Close()
}

// findDifference ignores a column in which the two runs differ from each other.
func findDifference(root *catalog.Table, keys []string, expected map[string]model.Row, runs [2]map[string]model.Row) string {
	differs := func(a, b map[string]model.Row, column string) bool {
		return slices.ContainsFunc(keys, func(key string) bool {
			left, right := a[key][column], b[key][column]
			return (left == nil) != (right == nil) || (left != nil && *left != *right)
		})
	}
	if !slices.Equal(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(runs[0]))) {
		return "the rows that remain in " + root.QualifiedName
	}
	for _, column := range root.ListColumnNames() {
		if differs(expected, runs[0], column) && !differs(runs[0], runs[1], column) {
			return root.QualifiedName + "." + column
		}
	}
	return ""
}
