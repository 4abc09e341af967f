package shadow

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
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
		// A table's constraint is violated only by a row that the step writes.
		mayBeEager := slices.Contains(b.job.eagerSteps, step.Step) && (failure == nil || failure.TableName == "")
		mayBeEager = mayBeEager || (slices.Contains(b.job.reorderedSteps, step.Step) && pgerrcode.IsDataException(refusal.SQLState))
		// A range ends before its sequence, and repairs use up its values.
		mayBeEager = mayBeEager || (refusal.SQLState == pgerrcode.SequenceGeneratorLimitExceeded && len(b.job.rangedSequenceOIDs) > 0)
		if refusal.Reason == model.ReasonSQLError && (!routine.IsCausedByData(refusal.SQLState) || mayBeEager || b.job.mayFailByTime(failure)) {
			declination := newDeclination("that fails: %s", refusal.FormatQuotableMessage())
			declination.SQLState = refusal.SQLState
			return declination
		}
		return err
	})
}

// mayFailByTime is true if failure, which may be nil, can be due to a row that is newer than the staged time:
// code has raised it, a range's bounds are inverted, or it is the violation of a CHECK constraint on a date or a time.
func (p *plan) mayFailByTime(failure *pgconn.PgError) bool {
	if !p.UsesTime || failure == nil {
		return false
	}
	return pgerrcode.IsPLpgSQLError(failure.Code) || failure.Code == pgerrcode.DataException || slices.ContainsFunc(p.tables, func(t *table) bool {
		return slices.ContainsFunc(t.facts.Constraints, func(constraint constraintFacts) bool {
			return constraint.Name == failure.ConstraintName && constraint.ReadsTime
		})
	})
}

// restoreTableNames replaces the names of temporary tables in an error's text.
func (p *plan) restoreTableNames(refusal *model.Refusal) {
	for _, t := range p.tables {
		names := []string{getRelationName(relationWork, t.OID)}
		for _, added := range t.fragments {
			names = append(names, getRelationName("added", added.number), getRelationName("inserted", added.number))
		}
		for _, name := range names {
			refusal.Message = strings.ReplaceAll(refusal.Message, `"`+name+`"`, `"`+t.Name+`"`)
			if strings.HasSuffix(refusal.Table, "."+name) {
				refusal.Table = t.QualifiedName
			}
		}
	}
}

// queueBoundStep adds the effects of step to result.
func (b *stagingBatch) queueBoundStep(step boundStep, result *batchResult) {
	if step.position > 0 {
		b.Queue(labelRowsSQL, strconv.Itoa(step.position))
	}
	switch {
	case step.deferSQL != "" && b.isPartial:
		step.sql = step.deferSQL
		b.queueStep(step, func(rows pgx.Rows) error {
			rows.Close()
			b.job.deferredKeyCount.Add(rows.CommandTag().RowsAffected())
			return nil
		})
	case step.kind == kindGuard:
		b.queueStep(step, step.findViolation)
	case step.kind == kindCheck:
		b.queueStep(step, func(rows pgx.Rows) error {
			check := b.job.program.File.Checks[step.Index]
			outcome := execution.ReadCheck(check, rows)
			if !outcome.Passed {
				return &failedCheckError{execution.NewCheckRefusal(check, outcome), outcome}
			}
			return nil
		})
	case step.kind == kindEffect:
		b.queueStep(step, func(rows pgx.Rows) error { return b.readEffects(step, rows, result) })
	default:
		b.queueStep(step, nil)
	}
}

func (s *stagedStep) findViolation(rows pgx.Rows) error {
	if !rows.Next() {
		return nil
	}
	violation := *s.violation
	violation.Keys = []string{string(rows.RawValues()[0])}
	return &violation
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
