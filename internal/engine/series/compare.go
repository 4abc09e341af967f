package series

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/resultdigest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// comparedRangeCount is the number of ranges of equal size that a rehearsal executes.
const comparedRangeCount = 16

// constraintModesQuery returns the statements that give each constraint its initial mode after SET CONSTRAINTS ALL IMMEDIATE. A name cannot be deferred
// if a constraint that is not deferrable shares it, so all are then deferred, and the others named. A name with both initial modes stays immediate.
const constraintModesQuery = `
	WITH names AS (
	  SELECT pg_catalog.format('%I.%I', nspname, conname) AS name, pg_catalog.bool_or(NOT condeferrable) AS is_shared, pg_catalog.bool_or(condeferrable) AS is_deferrable,
	    pgland.is_user_schema(nspname) AND NOT pg_catalog.starts_with(conname, 'pgland_')
	      AND pg_catalog.bool_or(condeferred) AND pg_catalog.bool_and(condeferred OR NOT condeferrable) AS is_deferred
	  FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
	  WHERE pg_catalog.has_schema_privilege(n.oid, 'USAGE') AND NOT pg_catalog.pg_is_other_temp_schema(n.oid) AND n.oid <> pg_catalog.pg_my_temp_schema() GROUP BY nspname, conname)
	SELECT pg_catalog.array_remove(CASE WHEN pg_catalog.bool_or(is_deferred AND is_shared)
	  THEN ARRAY['SET CONSTRAINTS ALL DEFERRED', 'SET CONSTRAINTS ' || pg_catalog.string_agg(name, ', ') FILTER (WHERE is_deferrable AND NOT is_deferred) || ' IMMEDIATE']
	  ELSE ARRAY['SET CONSTRAINTS ' || pg_catalog.string_agg(name, ', ') FILTER (WHERE is_deferred) || ' DEFERRED'] END, NULL) FROM names`

// Rehearse rehearses the file as written in session, which is connected to a branch, and then in parts.
func (d *Division) Rehearse(ctx context.Context, session *execution.Session, validateEffect func(model.Effect) error) (*rehearsal.Rehearsal, error) {
	isRepeated := false
	rehearsed, err := rehearsal.RunWithCatalog(ctx, session, d.tables, d.file, rehearsal.Hooks{
		ValidateEffect: validateEffect,
		Replay: func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) (err error) {
			isRepeated = true
			if rehearsed.FailedCheck == nil {
				err = d.compareParts(ctx, rehearsed, replay)
			}
			return err
		},
	})
	if err == nil && !isRepeated {
		return nil, d.newRefusal("the file", d.file.Batch.Line, errors.New("a second execution of it fails, so it cannot be compared with its parts"))
	}
	if err == nil && rehearsed.FailedCheck == nil {
		err = d.verifyRebuiltTables(rehearsed)
	}
	if err != nil {
		return nil, err
	}
	return rehearsed, nil
}

// verifyRebuiltTables returns a *model.Refusal if the overwrite rule needs the number of a table's deleted rows, which is known only for the whole file.
func (d *Division) verifyRebuiltTables(rehearsed *rehearsal.Rehearsal) error {
	for _, counts := range rehearsed.Result.Tables {
		baseline := rehearsed.Evidence.Baseline[counts.Table]
		if baseline == nil || baseline.RebuiltRowCount == 0 || baseline.IsRebuiltByKey {
			continue
		}
		table := d.tables.GetTable(baseline.OID)
		if slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return rehearsed.Program.Overwrites.IsProtected(table, column) }) {
			return &model.Refusal{
				Reason: model.ReasonOverwrite, Line: d.file.Batch.Line, Table: counts.Table,
				Message: fmt.Sprintf("the file deletes rows of %s and inserts others that do not repeat their unique keys, so a part could restore a row that someone deletes before it lands", counts.Table),
				Hint:    fmt.Sprintf("To allow that, add `%s`. Or update those rows, or remove `-- pgland:batch` to land the file atomically.", overwrite.FormatDirective(counts.Table, "")),
			}
		}
	}
	return nil
}

// compareParts returns a *model.Refusal unless executing the file in parts gives the rows,
// check outcomes and effects of the execution at whose end replay is.
func (d *Division) compareParts(ctx context.Context, rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
	for _, table := range rehearsed.Result.Tables {
		if table.Table == d.tables.GetRoot(d.table.OID).QualifiedName && table.Inserted > 0 {
			return d.newRefusal("the file", d.file.Batch.Line, errInsertsKeys)
		}
	}
	if len(rehearsed.Result.Objects) > 0 {
		return d.newRefusal("the file", d.file.Batch.Line, fmt.Errorf("every part would change %s", rehearsed.Result.Objects[0].Name))
	}
	expected, middleKey, err := d.computeDigest(ctx, replay.Transaction)
	if err == nil {
		err = d.verifyRowDependencies(ctx, replay.Transaction)
	}
	if err == nil {
		err = d.verifyIndexConflicts(ctx, rehearsed.Program, replay)
	}
	if err == nil {
		err = replay.Rewind(ctx)
	}
	if err == nil {
		err = d.executeParts(ctx, replay, middleKey)
	}
	if err != nil {
		return err
	}
	actual, _, err := d.computeDigest(ctx, replay.Transaction)
	if err != nil {
		return err
	}
	differences, err := resultdigest.ExemptGenerated(expected.ListDifferences(actual), expected, func() (resultdigest.Digest, error) {
		return d.repeatFile(ctx, rehearsed, replay)
	})
	if len(differences) > 0 {
		return d.newRefusal("the file", d.file.Batch.Line, fmt.Errorf("executed in parts, it differs in %s", differences[0].Description))
	}
	return err
}

// repeatFile executes the file as written once more.
func (d *Division) repeatFile(ctx context.Context, rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) (resultdigest.Digest, error) {
	err := replay.Rewind(ctx)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	replay.Transaction.QueueSteps(batch, rehearsed.Program.ListSteps())
	err = replay.Transaction.Send(ctx, batch)
	if err != nil {
		return nil, err
	}
	repeated, _, err := d.computeDigest(ctx, replay.Transaction)
	return repeated, err
}

func (d *Division) executeParts(ctx context.Context, replay *rehearsal.Replay, middleKey []string) error {
	settingScripts, err := d.listSettingScripts()
	if err != nil {
		return err
	}
	var bounds [][]string
	connection := replay.Session.GetConnection()
	err = runWithSettings(ctx, connection, settingScripts[0], func() (err error) {
		bounds, err = d.listComparedBounds(ctx, connection, middleKey)
		return err
	})
	if err != nil {
		return convertQueryError(err, d.key)
	}
	var modeStatements []string
	err = connection.QueryRow(ctx, constraintModesQuery).Scan(&modeStatements)
	if err != nil {
		return err
	}
	keyRange := KeyRange{Key: d.key}
	_, temporaryTables, err := d.restrictFile(keyRange)
	if err != nil {
		return err
	}
	tableHashes := map[string]string{}
	for _, upper := range append(bounds, nil) {
		keyRange.Lower = keyRange.Upper
		keyRange.Upper = upper
		err := d.executePart(ctx, replay.Transaction, keyRange, modeStatements)
		_, isRewriteError := errors.AsType[*execution.RewriteError](err)
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		switch {
		case isRewriteError:
			return d.newRefusal("the file", d.file.Batch.Line, fmt.Errorf("a part fails, although the whole file does not: %w", err))
		case isRefusal && refusal.Reason == model.ReasonCheckFailed:
			refusal.Message = "a part fails, although the whole file does not: " + refusal.Message
			refusal.Hint = "Every part must pass every check. Let the check select rows of pgland_new or of the batch table, without an aggregate."
			return refusal
		case isRefusal:
			return d.newRefusal("the file", cmp.Or(refusal.Line, d.file.Batch.Line), errors.New("a part fails, although the whole file does not: "+refusal.FormatQuotableMessage()))
		case err != nil:
			return err
		}
		err = d.compareRepeatedTables(ctx, connection, temporaryTables, tableHashes)
		if err != nil {
			return err
		}
	}
	return nil
}

// listComparedBounds includes middleKey, which may be nil, so that the written rows are divided even if they are close together.
func (d *Division) listComparedBounds(ctx context.Context, querier catalog.Querier, middleKey []string) ([][]string, error) {
	isMiddle := "false"
	if middleKey != nil {
		isMiddle = d.key.formatComparison("", "=", middleKey)
	}
	rows, _ := querier.Query(ctx, fmt.Sprintf(`
		SELECT ARRAY[%s] FROM (SELECT %s, pg_catalog.row_number() OVER (ORDER BY %s) AS pgland_number FROM %s) numbered
		WHERE pgland_number %% (SELECT pg_catalog.count(*) / %d + 1 FROM %[4]s) = 0 OR %[6]s ORDER BY pgland_number`,
		d.key.formatColumns("%s::pg_catalog.text"), d.key.formatColumns("%s"), d.key.formatColumns("%s USING <"), d.key.Table, comparedRangeCount, isMiddle))
	return pgx.CollectRows(rows, pgx.RowTo[[]string])
}

// executePart runs the steps for keyRange. Its checks and effects see the row images of only this part.
func (d *Division) executePart(ctx context.Context, transaction *execution.Transaction, keyRange KeyRange, modeStatements []string) error {
	file, temporaryTables, err := d.restrictFile(keyRange)
	if err != nil {
		return err
	}
	program, err := execution.NewProgram(file, d.tables)
	if err != nil {
		return err
	}
	var parts []execution.Part
	for _, sql := range modeStatements {
		if keyRange.Lower != nil { // The previous part's deferred triggers have made every constraint immediate.
			parts = append(parts, execution.Part{Step: execution.Step{Kind: execution.StepStatement}, SQL: sql, IsSmall: true})
		}
	}
	for name := range temporaryTables {
		parts = append(parts, execution.Part{
			Step: execution.Step{Kind: execution.StepStatement}, SQL: "DROP TABLE IF EXISTS pg_temp." + syntax.QuoteIdentifier(name) + " CASCADE", IsSmall: true,
		})
	}
	for _, step := range program.ListSteps() {
		part := execution.Part{Step: step}
		if step.Kind == execution.StepStatement {
			part.SQL = file.Statements[step.Index].SQL
		} else {
			part.SQL, err = program.BindQuery(step, transaction.GetCaptureNumber())
		}
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	batch := &pgx.Batch{}
	transaction.QueueParts(batch, parts, true)
	err = transaction.Send(ctx, batch)
	if err != nil {
		return err
	}
	return transaction.VerifyChecks()
}

// computeDigest also returns the key of the middle write to the batch table, or nil.
func (d *Division) computeDigest(ctx context.Context, transaction *execution.Transaction) (result resultdigest.Digest, middleKey []string, err error) {
	outcome := transaction.GetOutcome()
	remainingWriteCount := (execution.CountWrites(outcome.Result.Tables, d.tables.GetRoot(d.table.OID).QualifiedName) + 1) / 2
	sums := map[*catalog.Table]*resultdigest.ColumnSums{}
	batch := &pgx.Batch{}
	transaction.QueueWrites(batch, 0, func(write execution.ParsedWrite) error {
		root := d.tables.GetTable(write.Table.RootOID)
		if sums[root] == nil {
			sums[root] = resultdigest.NewColumnSums(root)
		}
		sums[root].AddWrite(write.Before, write.After)
		if root.OID == d.table.RootOID {
			remainingWriteCount--
			if remainingWriteCount == 0 && write.Before != nil && !write.IsEscaped {
				middleKey, _ = rowlog.GetValues(write.Before, d.key.Columns)
			}
		}
		return nil
	})
	err = transaction.Send(ctx, batch)
	result = resultdigest.Digest{}
	for _, tableSums := range sums {
		result.AddColumnSums(tableSums)
	}
	result.AddCounts(outcome.Result.Tables, outcome.Effects)
	result.AddEffects(outcome.Effects, true)
	return result, middleKey, err
}
