package analyzer

import (
	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// accessKind says why the rows of an access are read.
type accessKind int

const (
	// accessScan is a table in a FROM clause, or the target of a statement.
	accessScan accessKind = iota
	// accessCascade is the rows that a referential action writes.
	accessCascade
	// accessImage is written rows: pgland_old, pgland_new, or a trigger's OLD and NEW.
	accessImage
	// accessAbsence is a constraint check that found no row.
	accessAbsence
	// accessPresence is a foreign key check that found its row.
	accessPresence
	// accessNone is the target of a plain INSERT, which is not read.
	accessNone
)

// access is one use of a table. Its rows are those that satisfy all conjuncts.
type access struct {
	kind  accessKind
	table *tableDefinition
	site  *site
	// location is set for a table that SQL text names.
	location Location
	// hasLockingClause is true inside a query with FOR UPDATE or FOR SHARE.
	hasLockingClause bool
	// mayLockRows is hasLockingClause without the tables that the lists after OF omit.
	mayLockRows bool
	// isSoleRelation is true for the only FROM item of a whole statement in procedural code.
	isSoleRelation bool
	// isNested is true in a function, a trigger or a DO block.
	isNested bool
	// isFirst is true if its snapshot precedes all writes of its statement to the table.
	isFirst bool
	// isImplicit is true if a policy or an ON CONFLICT clause reads the rows.
	isImplicit bool
	// isArbiter is true for the rows with which an insert with ON CONFLICT can collide.
	isArbiter bool
	// isOutputCompared is true in the subquery of IN, ANY, ALL or ARRAY, and in the right operand of EXCEPT.
	isOutputCompared bool
	// hasReturning is true for the target of a statement with RETURNING.
	hasReturning bool
	// decidesNoInsert is true if the absence of a row cannot cause an insert.
	decidesNoInsert bool
	// isSource is true if an insert takes its rows or a column from this scan, so that it needs a row there.
	isSource bool
	// isMaximum is true if the scan only gives max() as a value to an insert.
	isMaximum bool
	// joinedAccesses has lists of the accesses that decide with this one whether a query finds a row.
	joinedAccesses [][]*access
	// equalities lists values that the columns of each row have. See [column.identity].
	equalities []equality
	conjuncts  []*term
	// columns lists the columns whose values matter. A column that only an exact
	// conjunct tests is not listed: the set of matching rows accounts for it.
	columns []string
	// readsVersion is true if any update of a row matters, as it does for ctid and xmin.
	readsVersion bool
	// hasInexactCondition is true if the conjuncts are a proper superset of the WHERE clause.
	hasInexactCondition bool
	// residuals lists the inexact conditions that depend on the row alone.
	// hasOtherCondition is true if there is a further one, and callsFunctions if
	// that can run the user's code.
	residuals                         []rowCondition
	hasOtherCondition, callsFunctions bool
	// isPlainTarget is true for the target of an UPDATE or a DELETE. With isUnwritten,
	// it is true for that of FOR UPDATE.
	isPlainTarget, isUnwritten bool
	// selectingColumns lists the columns that the conditions of FROM and WHERE read, which precede a row's lock.
	selectingColumns []string
	// joinedColumns lists the columns that the ON clause reads, for the target of MERGE.
	joinedColumns []string
	// isInline is true if the access is in the plan of the file's own statement.
	isInline bool
	// For a traced access: it returned no row; its columns also stand for those of other
	// accesses; its rows only need to remain.
	isEmpty, hasMixedValues, needsOnlyPresence bool
	// isEnforcedByIndex is true for an accessAbsence whose index makes a conflicting writer wait.
	isEnforcedByIndex bool
	// firstRows is set if only the first rows in some order are read.
	firstRows *rowLimit
	// tupleSource is an access whose tuple IDs select the rows.
	tupleSource *access
	// lockMode is the row lock that the access needs. "" stands for SHARE.
	lockMode string

	// For accessImage: the old or new rows, the updates and deletes that produce
	// them (nil for all of the table's), and whether their values are those that
	// the caller reports as written.
	isOld            bool
	getTargets       func() []*access
	hasWrittenValues bool
	isBeforeTrigger  bool

	// The remaining fields are set while the access is resolved.
	isResolved bool
	// ignoresOwnWrites is true if the rows that earlier writes have changed need no validation.
	ignoresOwnWrites bool
	// stableConjuncts lists the conjuncts that no earlier write affects.
	stableConjuncts []*term
	rows            filter.Filter
	// isWidened is true if rows and residual are a proper superset of the conditions.
	isWidened bool
	residual  *footprint.Residual
	probe     *probe
	// probeFailure says why a probe as the source of a join failed.
	probeFailure string
}

func (a *analyzer) newAccess(kind accessKind, table *tableDefinition, env environment) *access {
	created := &access{kind: kind, table: table, site: env.site, isNested: env.isNested, isImplicit: env.isImplicit, isInline: env.isInline}
	created.isFirst = kind == accessScan && !env.site.isShared && (!env.isNested || !env.mayRepeat && !a.isWritten[table.RootOID])
	env.site.inlinesNestedCode = env.site.inlinesNestedCode || env.isNested && env.isInline
	a.accesses = append(a.accesses, created)
	a.expectTable(table.OID)
	return created
}

func (a *analyzer) expectTable(oid uint32) {
	if table := a.catalog.GetTable(oid); table != nil && !a.expectedTables[oid] {
		a.expectedTables[oid] = true
		for _, childOID := range table.ChildOIDs {
			a.expectTable(childOID)
		}
	}
}

func (a *access) getCondition() *term { return combineTerms(filter.OperatorAnd, a.conjuncts...) }

// getLiteralFilter returns the rows that the literals of the SQL text allow.
func (a *access) getLiteralFilter() filter.Filter { return a.getCondition().resolve(resolveNoValues) }

func (a *access) hasQueries() bool { return a.getCondition().hasQueries() }

func (a *access) isScanned() bool { return a.kind == accessScan || a.kind == accessCascade }

// isLocked reports whether the executing transaction's locks keep the rows current.
// The lock on a parent row does not protect its children: a writer under
// session_replication_role = replica, such as an apply worker, checks no foreign key.
func (a *access) isLocked() bool {
	return (a.kind == accessImage || a.kind == accessPresence || a.isEnforcedByIndex) && !a.site.catchesErrors
}

// isOwn has the meaning of [TableUse.IsOwn].
func (a *access) isOwn() bool { return !a.isNested && !a.isImplicit }

// isSkipped reports whether the footprint omits current. See [Analysis.SkipsOwnReads].
func (a *Analysis) isSkipped(current *access) bool {
	return a.SkipsOwnReads != nil && current.kind == accessScan && current.isOwn() && a.SkipsOwnReads(current.site.origins[0])
}

func (a *access) listUsedColumns() []string {
	if a.readsVersion {
		return a.table.ListColumnNames()
	}
	return sliceset.Add(a.columns, a.getCondition().listColumns()...)
}

// locksMatchingRows reports whether each row that has an effect stays locked until the commit.
func (a *access) locksMatchingRows() bool {
	return a.isPlainTarget && !a.callsFunctions && !a.site.catchesErrors
}
