package series

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// Division is a file with a batch directive that is bound to its table.
type Division struct {
	// file is the author's, and ends with the result of buildKeyCheck if hasKeyCheck.
	file        *proposal.File
	key         Key
	table       *catalog.Table
	tables      *catalog.Catalog
	hasKeyCheck bool
	// These have the name of every aggregate function, volatile function and view in any schema.
	aggregateNames, volatileNames, viewNames []string
	nestedUses                               *analyzer.NestedUses
}

// Bind returns the division of file, or a *model.Refusal if its meaning in parts is unclear.
func Bind(ctx context.Context, querier catalog.Querier, tables *catalog.Catalog, file *proposal.File) (*Division, error) {
	table, err := findBatchTable(tables, file.Batch)
	if err != nil {
		return nil, err
	}
	if file.Drift.None {
		return nil, &model.Refusal{
			Reason: model.ReasonUnsupported, Line: file.Batch.Line,
			Message: "a series cannot have `drift none`, because its own parts conflict with its rehearsal", Hint: "Use `-- pgland:drift 0%`.",
		}
	}
	byteCount := 0
	for _, statement := range file.Statements {
		byteCount += len(statement.SQL)
	}
	if byteCount > proposal.MaxSQLBytes {
		return nil, &model.Refusal{
			Reason: model.ReasonUnsupported, Line: file.Batch.Line,
			Message: fmt.Sprintf("every part would repeat %d bytes of SQL and data, and the limit is %d", byteCount, proposal.MaxSQLBytes),
			Hint:    "Load the data into a table with another proposal, and submit the series with --after.",
		}
	}
	copied := *file
	d := &Division{file: &copied, key: Key{Table: table.QualifiedName, Columns: table.Key}, table: table, tables: tables}
	d.key.Signature, err = d.key.readSignature(ctx, querier)
	if err != nil {
		return nil, err
	}
	var leafOIDs []uint32
	for _, leaf := range tables.ListLeaves(table.OID) {
		leafOIDs = append(leafOIDs, leaf.OID)
	}
	var hasBeforeTrigger bool
	// The bits 1, 2 and 16 of tgtype are FOR EACH ROW, BEFORE and UPDATE.
	err = querier.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT proname::pg_catalog.text FROM pg_catalog.pg_proc WHERE prokind = 'a'),
		ARRAY(SELECT DISTINCT proname::pg_catalog.text FROM pg_catalog.pg_proc WHERE provolatile = 'v'),
		ARRAY(SELECT DISTINCT relname::pg_catalog.text FROM pg_catalog.pg_class WHERE relkind = 'v'),
		EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = ANY ($1::pg_catalog.oid[]) AND tgtype & 19 = 19)`, leafOIDs).
		Scan(&d.aggregateNames, &d.volatileNames, &d.viewNames, &hasBeforeTrigger)
	if err != nil {
		return nil, err
	}
	d.nestedUses, err = analyzer.AnalyzeNestedUses(ctx, querier, file, tables)
	if fileError, isFileError := errors.AsType[*proposal.Error](err); isFileError {
		return nil, &model.Refusal{Reason: model.ReasonSQLError, Message: fileError.Message, Line: fileError.Line}
	} else if err != nil {
		return nil, err
	}
	d.hasKeyCheck = hasBeforeTrigger
	if d.hasKeyCheck {
		copied.Checks = append(slices.Clip(file.Checks), d.buildKeyCheck(KeyRange{Key: d.key}))
	}
	_, err = d.FormatPart(KeyRange{Key: d.key})
	return d, err
}

// IsCurrent is false if a schema change, such as a new trigger, has outdated what Bind proved.
func (d *Division) IsCurrent(ctx context.Context, querier catalog.Querier) (isCurrent bool, err error) {
	err = querier.QueryRow(ctx, `SELECT pgland.get_schema_version() = $1`, d.tables.SchemaVersion).Scan(&isCurrent)
	return isCurrent, err
}

// buildKeyCheck returns the check that keeps a trigger from moving a row into another part's range.
func (d *Division) buildKeyCheck(keyRange KeyRange) proposal.Check {
	sql := fmt.Sprintf("SELECT %s FROM pgland_new.%s WHERE NOT (%s)", d.key.formatColumns("%s"), d.key.Table, keyRange.formatCondition(""))
	return proposal.Check{Name: "pgland.keys_stay_in_range", Query: proposal.Query{SQL: sql, Line: d.file.Batch.Line}}
}

func findBatchTable(tables *catalog.Catalog, batch *proposal.Batch) (*catalog.Table, error) {
	table := tables.FindTable(batch.Schema, batch.Table)
	refusal := &model.Refusal{Reason: model.ReasonUnsupported, Line: batch.Line}
	switch {
	case table == nil:
		refusal.Reason = model.ReasonSQLError
		refusal.Message = fmt.Sprintf("pgland:batch names %q, which is not a table or needs a schema", batch.Table)
	case len(table.Key) == 0:
		refusal.Message = fmt.Sprintf("pgland:batch names %s, which has neither a primary key nor a unique index on NOT NULL columns", table.QualifiedName)
	case table.Kind != catalog.KindPartitioned && len(table.ChildOIDs) > 0:
		refusal.Message = fmt.Sprintf("pgland:batch names %s, whose key does not cover the tables that inherit from it", table.QualifiedName)
	case !canObserveKey(tables, table):
		refusal.Message = fmt.Sprintf("pgland:batch names %s, but the change feed cannot observe changes of its key (%s), which is generated or not in its replica identity",
			table.QualifiedName, strings.Join(table.Key, ", "))
		refusal.Hint = "Make that key the primary key or the replica identity, or remove `-- pgland:batch` to land the file atomically."
	default:
		return table, nil
	}
	return nil, refusal
}

// restrictFile returns the file for keyRange, and the temporary tables that it creates, by name.
func (d *Division) restrictFile(keyRange KeyRange) (part *proposal.File, temporaryTables map[string]relation, err error) {
	part = new(*d.file)
	part.Statements = slices.Clone(part.Statements)
	part.Checks = slices.Clone(part.Checks)
	part.Effects = slices.Clone(part.Effects)
	current := newRestriction(d, keyRange)
	for index := range part.Statements {
		statement := &part.Statements[index]
		err := current.rewriteSQL(&statement.SQL, footprint.Origin{Part: footprint.PartChange, Index: index}, (*restriction).restrictCommand)
		if err != nil {
			return nil, nil, d.newRefusal("the statement", statement.Line, err)
		}
	}
	for index := range part.Checks {
		check := &part.Checks[index]
		err := current.rewriteCheck(&check.SQL, footprint.Origin{Part: footprint.PartCheck, Index: index})
		if err != nil {
			return nil, nil, d.newRefusal("check "+check.Name, check.Line, err)
		}
	}
	if d.hasKeyCheck {
		part.Checks[len(part.Checks)-1] = d.buildKeyCheck(keyRange)
	}
	for index := range part.Effects {
		effect := &part.Effects[index]
		err := current.forkQuery().rewriteSQL(&effect.SQL, footprint.Origin{Part: footprint.PartEffect, Index: index}, (*restriction).restrictQuery)
		if err != nil {
			return nil, nil, d.newRefusal("effect "+effect.Destination, effect.Line, err)
		}
	}
	return part, current.temporaryTables, nil
}

func (d *Division) newRefusal(subject string, line int, cause error) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: line, Table: d.key.Table,
		Message: fmt.Sprintf("%s cannot be divided by the keys of %s: %v", subject, d.key.Table, cause),
		Hint:    "Make each row's change independent of the other rows of that table, or remove `-- pgland:batch` to land the file atomically.",
	}
}

// FormatPart returns the proposal file for keyRange. Every error is a *model.Refusal.
func (d *Division) FormatPart(keyRange KeyRange) (string, error) {
	part, _, err := d.restrictFile(keyRange)
	if err != nil {
		return "", err
	}
	var source strings.Builder
	for _, overwrite := range part.Overwrites {
		names := slices.DeleteFunc([]string{overwrite.Schema, overwrite.Table, overwrite.Column}, func(name string) bool { return name == "" })
		for index, name := range names {
			names[index] = syntax.QuoteIdentifier(name)
		}
		if overwrite.Column == "" {
			names = append(names, "*")
		}
		fmt.Fprintf(&source, "-- pgland:overwrite %s\n", strings.Join(names, "."))
	}
	for _, trigger := range part.SkippedTriggers {
		source.WriteString(trigger.FormatDirective() + "\n")
	}
	source.WriteString("-- pgland:change\n")
	if part.IsLockIndependent {
		source.WriteString(proposal.LockIndependentDirective + "\n")
	}
	if part.SelectsIsolationLevel {
		source.WriteString("SET TRANSACTION ISOLATION LEVEL READ COMMITTED;\n")
	}
	for index := range len(part.Statements) + 1 {
		for _, lock := range part.TableLocks {
			if lock.StatementCount == index {
				fmt.Fprintf(&source, "%s;\n", lock.FormatStatement())
			}
		}
		if index < len(part.Statements) {
			fmt.Fprintf(&source, "%s;\n", part.Statements[index].SQL)
		}
	}
	for _, check := range part.Checks {
		fmt.Fprintf(&source, "-- pgland:check %s\n%s;\n", check.Name, check.SQL)
	}
	for _, effect := range part.Effects {
		fmt.Fprintf(&source, "-- pgland:effect %s\n%s;\n", effect.Destination, effect.SQL)
	}
	_, err = proposal.Parse([]byte(source.String()))
	if err != nil {
		return "", d.newRefusal("the file", 0, fmt.Errorf("a part would be an invalid proposal: %w", err))
	}
	return source.String(), nil
}

// Describe returns the condition for the rows in r, as an author would write it.
func (r KeyRange) Describe() string {
	condition := r.formatCondition("")
	formatted, err := relational.DeparseExpression(syntax.ParseExpression(condition))
	if err != nil {
		return condition
	}
	return formatted
}

// convertQueryError returns a refusal if the role's query for keys fails with an error that is not transient.
func convertQueryError(err error, key Key) error {
	failure, isSQLError := errors.AsType[*pgconn.PgError](err)
	if isSQLError && failure.Code == pgerrcode.ReadOnlySQLTransaction {
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Table: key.Table,
			Message: fmt.Sprintf("a policy of %s writes, but a series lists the table's keys in a read-only transaction: %s", key.Table, failure.Message),
			Hint:    "Remove `-- pgland:batch` to land the file atomically.",
		}
	}
	if !isSQLError || failure.SeverityUnlocalized != "ERROR" || sqlstate.IsTransient(failure.Code) ||
		strings.HasPrefix(failure.Code, "XX") || strings.HasPrefix(failure.Code, "PL") { // PostgreSQL's and pgland's own errors.
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonSQLError, SQLState: failure.Code, Table: key.Table,
		Message: fmt.Sprintf("cannot list the keys of %s: %s", key.Table, failure.Message),
	}
}

// maxSuggestedStatementCount keeps SuggestTable from delaying the rehearsal of a long file.
const maxSuggestedStatementCount = 40

// SuggestTable returns the most written table of result if the file could be divided by its keys, or else "".
func SuggestTable(ctx context.Context, querier catalog.Querier, tables *catalog.Catalog, file proposal.File, result model.Result) (string, error) {
	var largest model.TableResult
	for _, written := range result.Tables {
		if written.Updated+written.Deleted > max(largest.Updated+largest.Deleted, minPlannedKeyCount) {
			largest = written
		}
	}
	index := slices.IndexFunc(tables.Tables, func(table *catalog.Table) bool { return table.QualifiedName == largest.Table })
	if index < 0 || len(file.Statements) > maxSuggestedStatementCount {
		return "", nil
	}
	file.Batch = &proposal.Batch{Schema: tables.Tables[index].Schema, Table: tables.Tables[index].Name}
	_, err := Bind(ctx, querier, tables, &file)
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal || sqlstate.GetCode(err) == pgerrcode.InsufficientPrivilege { // A view can write a table that the role cannot name.
		return "", nil
	}
	return largest.Table, err
}
