package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// listFunctionSourcesSQL gives a function in another language than SQL or PL/pgSQL the body of dynamic SQL. It omits the compiled ones of extensions.
const listFunctionSourcesSQL = `
	SELECT pgland.escape_text(proname), CASE WHEN lanname IN ('sql', 'plpgsql') OR prokind = 'a'
	  THEN pgland.escape_text(concat_ws(E'\n', coalesce(pg_get_function_sqlbody(p.oid), prosrc), pg_get_expr(proargdefaults, 0))) ELSE 'EXECUTE' END
	FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
	WHERE pgland.is_user_schema(nspname) AND NOT EXISTS (
	  SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND (deptype = 'i' OR deptype = 'e' AND lanname IN ('c', 'internal')))`

const divisionHint = "Write COMMIT between them to accept that gap, with a BEGIN after it if the file has a later COMMIT. Or reorder them: " +
	"new objects and their rows first, then triggers and defaults, then the backfill of the new columns, and then constraints and indexes."

func (r *Rehearser) getBlock(transactionNumber int) *schemastep.Block {
	if r.blocks == nil {
		r.blocks = map[int]*schemastep.Block{}
	}
	if r.blocks[transactionNumber] == nil {
		r.blocks[transactionNumber] = &schemastep.Block{}
	}
	return r.blocks[transactionNumber]
}

// loadBlockCode reads the code that the block's data statements are compared with.
func loadBlockCode(ctx context.Context, current *session, block *schemastep.Block) (err error) {
	block.Functions, err = queryCatalog(ctx, current, pgx.RowToStructByPos[schemastep.FunctionSource], listFunctionSourcesSQL)
	if err != nil {
		return err
	}
	block.ImplicitUses, err = queryCatalog(ctx, current, pgx.RowToStructByPos[schemastep.ImplicitUse], schemastep.ImplicitUsesQuery)
	return err
}

// CheckChange takes the [proposal.MigrationSection.BlockStatements] that follow Apply. It returns a
// *model.Refusal if they cannot be another part than an earlier statement of their block.
func (r *Rehearser) CheckChange(statements []schemastep.DataStatement) error {
	for len(statements) > 0 {
		number := statements[0].TransactionNumber
		count := slices.IndexFunc(statements, func(statement schemastep.DataStatement) bool { return statement.TransactionNumber != number })
		if count < 0 {
			count = len(statements)
		}
		err := r.getBlock(number).AddChange(statements[:count])
		if err != nil {
			return translateDivision(err)
		}
		statements = statements[count:]
	}
	return nil
}

// countGroupStatements returns the number of leading statements whose steps may have to commit together. Outside
// a block, those are the statements that free a name, and the next one, which can reuse it.
func countGroupStatements(statements []schemastep.Statement) (count int) {
	first := statements[0]
	for count = 1; count < len(statements); count++ {
		next := statements[count]
		if next.TransactionNumber != first.TransactionNumber || len(next.Settings) != len(first.Settings) || !first.IsInBlock && !statements[count-1].CanFreeName() {
			break
		}
	}
	return count
}

// arrangeSteps returns the steps of a group in the order in which they land.
func (r *Rehearser) arrangeSteps(statements []schemastep.Statement, observations []schemastep.Observation, stepsByStatement [][]schemastep.Step) (steps []schemastep.Step, err error) {
	after := observations[len(observations)-1].After
	if statements[0].IsInBlock {
		steps, err = r.getBlock(statements[0].TransactionNumber).Arrange(slices.Concat(stepsByStatement...), after)
		return steps, translateDivision(err)
	}
	for start, end := 0, 1; start < len(observations); start, end = end, end+1 {
		// The range grows to the last statement that reuses a name of one of its own.
		for index := start; index < end; index++ {
			for later := end; later < len(observations); later++ {
				if observations[index].FreesNameFor(observations[later]) {
					end = later + 1
				}
			}
		}
		arranged, err := (&schemastep.Block{Start: observations[start].Before}).Arrange(slices.Concat(stepsByStatement[start:end]...), observations[end-1].After)
		if err != nil {
			return nil, translateDivision(err)
		}
		steps = append(steps, arranged...)
	}
	return steps, nil
}

func translateDivision(err error) error {
	division, isDivision := errors.AsType[*schemastep.DivisionError](err)
	if !isDivision {
		return err
	}
	refusal := &model.Refusal{Reason: model.ReasonUnsupported, Line: division.LaterLine, Message: division.Error(), Hint: divisionHint}
	if division.EarlierLine == division.LaterLine {
		refusal.Hint = "Write separate statements, with COMMIT between them, to accept that gap."
	}
	return refusal
}

// explainArrangement takes an error of steps, whose statements have succeeded as written. If it can result from
// running a build before the statements that precede it, it returns the refusal to divide them.
func explainArrangement(err error, steps []schemastep.Step) error {
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	index := slices.IndexFunc(steps, func(step schemastep.Step) bool { return step.LastLine > 0 })
	if !isRefusal || index < 0 || pgerrcode.IsIntegrityConstraintViolation(refusal.SQLState) {
		return err
	}
	return translateDivision(&schemastep.DivisionError{
		EarlierLine: steps[index].Line, LaterLine: steps[index].LastLine, Cause: "they cannot share a fence, because " + refusal.Message,
	})
}
