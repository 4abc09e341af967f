package shadow

import (
	"errors"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/model"
)

func (b *stagingBatch) queueStep(step boundStep, readRows func(pgx.Rows) error, arguments ...any) {
	b.Queue(step.sql, arguments...).Query(func(rows pgx.Rows) error {
		if readRows != nil {
			if err := readRows(rows); err != nil {
				return err
			}
		}
		rows.Close()
		failure, _ := errors.AsType[*pgconn.PgError](rows.Err())
		if failure != nil && failure.ConstraintName == partitionConstraintName && b.mode != modeRehearse && !b.job.needsAllLeaves {
			return errMissingLeaf
		}
		err := b.job.program.TranslateError(step.Step, rows.Err())
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if !isRefusal {
			return err
		}
		b.job.restoreTableNames(refusal)
		if refusal.Reason == model.ReasonSQLError && !isCausedByRow(refusal.SQLState) {
			declination := newDeclination("that fails: %s", refusal.Message)
			declination.SQLState = refusal.SQLState
			return declination
		}
		return err
	})
}

// isCausedByRow is false for an SQLSTATE that the rewriting or the workspace may have caused.
func isCausedByRow(code string) bool {
	return pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsCardinalityViolation(code) || pgerrcode.IsPLpgSQLError(code)
}

// restoreTableNames replaces the names of temporary tables in an error's text.
func (p *plan) restoreTableNames(refusal *model.Refusal) {
	for _, t := range p.tables {
		for _, name := range []string{getRelationName(relationWork, t.OID), getRelationName(relationAdded, t.OID)} {
			if refusal.Message = strings.ReplaceAll(refusal.Message, name, t.Name); strings.HasSuffix(refusal.Table, "."+name) {
				refusal.Table = t.QualifiedName
			}
		}
	}
}

func (b *stagingBatch) queueCheck(step boundStep) {
	b.queueStep(step, func(rows pgx.Rows) error {
		if step.violation != nil {
			return findViolation(step, rows)
		}
		check := b.job.program.File.Checks[step.Index]
		result := execution.ReadCheck(check, rows)
		if !result.Passed {
			return &failedCheckError{execution.NewCheckRefusal(check, result), result}
		}
		return nil
	})
}

// failedCheckError is a refusal with the rows for the report.
type failedCheckError struct {
	*model.Refusal
	result model.CheckResult
}

func (e *failedCheckError) Unwrap() error { return e.Refusal }

func (b *stagingBatch) readEffects(step boundStep, rows pgx.Rows, result *batchResult) error {
	for rowCount, byteCount := 1, 0; rows.Next(); rowCount++ {
		values := rows.RawValues()
		effect, err := execution.ParseEffect(b.job.program.File.Effects[step.Index], values[0], values[1], b.job.stager.ValidateEffect)
		if err != nil {
			return err
		}
		byteCount += len(values[0]) + len(values[1])
		if err := execution.CheckEffectLimits(rowCount, byteCount); err != nil {
			return err
		}
		result.effects[string(values[2])] = append(result.effects[string(values[2])], effect)
	}
	return nil
}

// queueOverwriteRule compares the updates of the batch with those that the author saw.
// A row's version after a statement is the one that the next statement replaced.
func (b *stagingBatch) queueOverwriteRule(s *script) {
	b.Queue(s.expand(`SELECT pgland_statement, old_row, new_row, is_original FROM (
		SELECT s.pgland_statement, s.pgland_is_deleted, ROW(%[1]s)::text AS old_row, row_number() OVER versions = 1 AS is_original,
		       coalesce(lead(ROW(%[1]s)::text) OVER versions, ROW(%[2]s)::text) AS new_row
		FROM {replaced} s LEFT JOIN {work} t USING ({key})
		WINDOW versions AS (PARTITION BY {s.key} ORDER BY s.pgland_statement)) updates
		WHERE NOT pgland_is_deleted ORDER BY pgland_statement`,
		keyed.JoinColumns("s", s.ListColumnNames()), keyed.JoinColumns("t", s.ListColumnNames()))).Query(func(rows pgx.Rows) error {
		recorder, write := execution.NewImageRecorder(b.job.program), execution.RowWrite{Table: s.Table}
		_, err := pgx.ForEachRow(rows, []any{&write.StatementIndex, &write.Before, &write.After, &write.IsOriginal}, func() error { return recorder.Record(write, true) })
		if err != nil {
			return err
		}
		return recorder.Images.CheckOverwrites(b.job.request.AuthorEvidence.BeforeImages)
	})
}
