package analyzer

// This file decides whether the updates that procedural code makes to a table may run on
// a private copy of its rows, and reach the table only after the last statement that
// makes one. The statements from the first to that last one are the range.
//
// Invariants, within the range:
//
//  1. Every update of the table runs on the copy, and nothing deletes from it. Each row
//     therefore passes through the same versions when the queue is replayed.
//  2. Every other access that could see one of those updates, or locks rows, runs on the copy too.
//  3. The triggers and constraints of the updates do the same at the end of the range.
//  4. A rewritten function does the same when it runs as the proposal's role.
//  5. No code reads the clock, or advances a sequence that has no range, after a lock that the queue delays.

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Location is a table's name in SQL text.
type Location struct {
	// Body is that of the function FunctionOID or, with IsInFile, of a DO statement of the file.
	Body        *syntax.Procedure
	FunctionOID uint32
	IsInFile    bool
	Fragment    syntax.Fragment
	Name        *pg.RangeVar
}

// QueuedStatement is an UPDATE or a SELECT of procedural code that is to run on the copy.
type QueuedStatement struct {
	Location
	// StatementIndex is that of the DO statement, if IsInFile.
	StatementIndex int
	// ReadColumns must have the values in the table's rows that they had in the copy.
	ReadColumns []string
	// An update assigns ValueColumns, and adds one operand to each of Sums.
	ValueColumns []string
	Sums         []Sum
	// IsSummable is true if consecutive executions for one row may become one, as long as
	// each sum still reaches its least and its greatest value.
	IsSummable bool
}

// QueuedTable lists the statements that use the copy of one table.
type QueuedTable struct {
	*catalog.Table
	// ChangedColumns includes generated columns, and those that triggers assign.
	ChangedColumns []string
	Statements     []*QueuedStatement
	// WriterIndexes lists the file's statements that update the table outside triggers.
	WriterIndexes []int
}

// QueueRange says that the statements from FirstIndex to LastIndex may queue their updates of Tables.
type QueueRange struct {
	FirstIndex    int
	LastIndex     int
	CatchesErrors bool
	Tables        []*QueuedTable
	// HasIndependentDeferredCode is true if the deferrable triggers of the whole file write nothing, and read nothing that a replay writes.
	HasIndependentDeferredCode bool
}

// QueueError says why the updates of a table cannot be queued.
type QueueError struct {
	Table  *catalog.Table
	Reason string
}

func (e *QueueError) Error() string {
	return fmt.Sprintf("its updates of %s cannot be queued, because %s", e.Table.QualifiedName, e.Reason)
}

// QueueAnalysis finds the [QueueRange] for a set of tables.
type QueueAnalysis struct {
	analyzer *analyzer
	file     *proposal.File
}

// AnalyzeQueue takes the arguments of [Analyze].
func AnalyzeQueue(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog) (*QueueAnalysis, error) {
	a, err := analyzeFile(ctx, querier, file, tables)
	return &QueueAnalysis{a, file}, err
}

// queuePlanner has the accesses and the writes of one range.
type queuePlanner struct {
	*analyzer
	QueueRange
	rangeAccesses   []*access
	rangeWrites     []*write
	queuedOIDs      []uint32
	rangedSequences []string
	// startsWithDoBlock is true if the statement at FirstIndex is a DO.
	startsWithDoBlock bool
	timings           map[*site]footprint.Timing
}

// FindRange omits those of rootOIDs that no procedural code updates. It returns a
// *[QueueError] if another one breaks an invariant. rangedSequences is that of the file's [Footprint].
func (q *QueueAnalysis) FindRange(rootOIDs []uint32, rangedSequences []string) (*QueueRange, error) {
	p := &queuePlanner{analyzer: q.analyzer, rangedSequences: rangedSequences}
	var indexes []int
	var updatedOIDs []uint32
	for _, current := range p.writes {
		target := current.target
		if current.operation == operationUpdate && target.location.Body != nil && slices.Contains(rootOIDs, target.table.RootOID) && target.site.origins[0].Part == footprint.PartChange {
			updatedOIDs = sliceset.Add(updatedOIDs, target.table.RootOID)
			indexes = append(indexes, listChangeIndexes(target.site)...)
		}
	}
	if len(indexes) == 0 {
		return &p.QueueRange, nil
	}
	p.FirstIndex = slices.Min(indexes)
	p.LastIndex = slices.Max(indexes)
	p.queuedOIDs = updatedOIDs
	p.startsWithDoBlock = parseStatement(q.file.Statements[p.FirstIndex].SQL).GetDoStmt() != nil
	p.timings = p.assignTimings()
	p.rangeAccesses = slices.DeleteFunc(slices.Clone(p.accesses), func(current *access) bool { return !p.isInRange(current.site) })
	p.rangeWrites = slices.DeleteFunc(slices.Clone(p.writes), func(current *write) bool { return !p.isInRange(current.target.site) })
	p.CatchesErrors = p.hasSite(func(current *site) bool { return current.catchesErrors })
	for _, oid := range updatedOIDs {
		table := &QueuedTable{Table: p.catalog.GetTable(oid)}
		p.Tables = append(p.Tables, table)
		reason := p.collectStatements(table)
		if p.schema.err != nil {
			return nil, p.schema.err
		}
		if reason != "" {
			return nil, &QueueError{Table: table.Table, Reason: reason}
		}
	}
	p.HasIndependentDeferredCode = !p.hasDependentDeferredCode(updatedOIDs)
	return &p.QueueRange, nil
}

func listChangeIndexes(current *site) (indexes []int) {
	for _, origin := range current.origins {
		if origin.Part == footprint.PartChange {
			indexes = append(indexes, origin.Index)
		}
	}
	return indexes
}

func (p *queuePlanner) isInRange(current *site) bool {
	return slices.ContainsFunc(current.origins, func(origin footprint.Origin) bool {
		return p.FirstIndex <= getOrder(origin) && getOrder(origin) <= p.LastIndex
	})
}

func (p *queuePlanner) hasSite(isSought func(*site) bool) bool {
	return slices.ContainsFunc(p.sites, func(current *site) bool { return isSought(current) && p.isInRange(current) })
}

// collectStatements completes table, or returns a QueueError.Reason.
func (p *queuePlanner) collectStatements(table *QueuedTable) string {
	definition := p.schema.getTable(table.OID)
	switch {
	case definition == nil || p.isOpaquePart(footprint.Origin{Part: footprint.PartChange, Index: p.LastIndex}):
		return p.opaqueReason
	case p.usesReservedName:
		return "the name of a temporary object starts with pgland_"
	case len(table.Key) == 0 || slices.ContainsFunc(table.Key, func(name string) bool { return definition.Attributes[name].class == "" }):
		return "the table has no key of a built-in type"
	case table.HasRowSecurity:
		return "the table has row security"
	}
	// updates is ordered by first origin.
	updates := slices.DeleteFunc(slices.Clone(p.rangeWrites), func(current *write) bool {
		return current.target.table.RootOID != table.OID || current.operation == operationInsert
	})
	for _, update := range updates {
		reason := p.findUpdateRestriction(update)
		if reason != "" {
			return reason
		}
		table.ChangedColumns = sliceset.Add(table.ChangedColumns, update.columns...)
		if update.target.site.runsInStatement {
			table.WriterIndexes = sliceset.Add(table.WriterIndexes, listChangeIndexes(update.target.site)...)
		}
	}
	var testedColumns []string
	for _, current := range p.rangeAccesses {
		if current.table.RootOID != table.OID || !current.isScanned() {
			continue
		}
		index := slices.IndexFunc(updates, func(update *write) bool { return update.target == current })
		seesUpdates := sliceset.ContainsAny(current.listUsedColumns(), table.ChangedColumns) && updates[0].precedes(current)
		if index < 0 && !seesUpdates && !current.hasLockingClause {
			continue
		}
		reason := p.findStatementRestriction(current)
		if reason == "" && (index >= 0 || current.hasLockingClause) {
			reason = p.findGenerationRestriction(current)
		}
		if reason != "" {
			return reason
		}
		statement := table.addStatement(current)
		testedColumns = sliceset.Add(testedColumns, slices.Concat(current.selectingColumns, current.getCondition().listColumns())...)
		if index >= 0 {
			statement.setAssignments(updates[index])
			statement.IsSummable = p.isSummable(updates[index], statement.Sums)
		}
	}
	// A row that a condition rejects in the copy leaves no entry of its own in the queue.
	for _, statement := range table.Statements {
		statement.ReadColumns = sliceset.Intersect(sliceset.Subtract(table.ListColumnNames(), table.Key), slices.Concat(statement.ReadColumns, testedColumns))
	}
	return ""
}

// addStatement returns the statement of current, which can have been analyzed for several calls.
func (t *QueuedTable) addStatement(current *access) *QueuedStatement {
	index := slices.IndexFunc(t.Statements, func(statement *QueuedStatement) bool { return statement.Name == current.location.Name })
	if index < 0 {
		index = len(t.Statements)
		t.Statements = append(t.Statements, &QueuedStatement{Location: current.location, StatementIndex: current.site.origins[0].Index})
	}
	t.Statements[index].ReadColumns = sliceset.Add(t.Statements[index].ReadColumns, current.listUsedColumns()...)
	return t.Statements[index]
}

// setAssignments treats a sum of several operands as a value, because a partial sum can overflow.
func (s *QueuedStatement) setAssignments(update *write) {
	s.ValueColumns = update.assignedColumns
	s.Sums = nil
	for _, sum := range update.sums {
		if len(sum.Added)+len(sum.Subtracted) == 1 {
			s.Sums = append(s.Sums, sum)
			s.ValueColumns = sliceset.Subtract(s.ValueColumns, []string{sum.Column})
		} else {
			s.ReadColumns = sliceset.Add(s.ReadColumns, sum.Column)
		}
	}
}

// listConditions returns the clauses that select the rows of an UPDATE or a SELECT.
func (l Location) listConditions() []*pg.Node {
	update := l.Fragment.Node.GetUpdateStmt()
	query := l.Fragment.Node.GetSelectStmt()
	return slices.Concat(update.GetFromClause(), query.GetFromClause(), []*pg.Node{update.GetWhereClause(), query.GetWhereClause()})
}
