package analyzer

// This file turns the terms of each access into a filter.
//
// Invariants:
//
//  1. access.rows is a superset of the rows, as they were before the change,
//     that the access can depend on.
//  2. A join takes values only from an access that was resolved earlier, and from
//     the very probe that is that access's baseline. So either the values still
//     hold, or the source has a conflict. By induction there is no circularity.
//  3. If an earlier write of the proposal can change a tested column, the test is
//     widened by the rows of the earlier writes, because those rows can match
//     although their previous versions do not. A live execution has locked those rows,
//     so it needs them only as the source of a join.
//  4. A tested column is added to access.columns whenever its test is widened.

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxWideningWrites limits the earlier writes that invariant 3 enumerates.
const maxWideningWrites = 64

// isBoundedByKey reports whether rows allows finitely many values of the table's key.
func isBoundedByKey(rows filter.Filter, table *tableDefinition) bool {
	return rows.IsNone() || len(table.Key) > 0 && !slices.ContainsFunc(table.Key, func(name string) bool { return rows.GetValueSet(name).IsAll() })
}

// resolver resolves the accesses of an analysis. prober is nil if the database is not consulted.
type resolver struct {
	*Analysis
	prober *prober
}

// resolveAccesses starts from the accesses that take no values from others, then
// from the most selective ones, and follows the joins.
func (r resolver) resolveAccesses() {
	dependents := map[*access][]*access{}
	var independent []*access
	for _, current := range r.accesses {
		sources := r.listSources(current)
		for _, source := range sources {
			dependents[source] = append(dependents[source], current)
		}
		if len(sources) == 0 && current.kind != accessImage {
			independent = append(independent, current)
		}
	}
	for _, current := range r.accesses {
		// Once a live execution has locked a row, it sees that row's final version.
		if r.IsLivePart != nil && current.locksMatchingRows() {
			current.columns = sliceset.Intersect(current.columns, current.selectingColumns)
		}
		current.ignoresOwnWrites = r.IsLivePart != nil && !r.catchesErrors && len(dependents[current]) == 0
	}
	for _, current := range independent {
		r.resolveSource(current, dependents[current])
	}
	ranked := make([][]*access, 3)
	for _, current := range r.accesses {
		if !current.isResolved && current.kind != accessImage {
			rank := r.getRank(current)
			ranked[rank] = append(ranked[rank], current)
		}
	}
	for _, seed := range slices.Concat(ranked...) {
		for queue := []*access{seed}; len(queue) > 0; queue = queue[1:] {
			if current := queue[0]; !current.isResolved && r.resolveSource(current, dependents[current]) {
				queue = append(queue, dependents[current]...)
			}
		}
	}
	r.resolveImages()
}

// listSources returns the accesses from which current can take values or rows.
func (r resolver) listSources(current *access) (sources []*access) {
	current.getCondition().visit(func(comparison *term) {
		if comparison.source != nil && r.isStableSource(comparison, current) {
			sources = append(sources, comparison.source.access)
		}
	})
	if current.tupleSource != nil {
		sources = append(sources, current.tupleSource)
	}
	return sources
}

// getRank is lower for an access that is expected to have fewer rows.
func (r resolver) getRank(current *access) int {
	rows := current.getLiteralFilter()
	switch {
	case isBoundedByKey(rows, current.table) || !slices.ContainsFunc(r.listSources(current), func(source *access) bool { return !source.isResolved }):
		return 0
	case !rows.IsAll() || current.hasQueries() || len(current.residuals) > 0:
		return 1
	}
	return 2
}

// resolveSource resolves current, and probes it if dependents need its values.
// It reports whether there is a probe.
func (r resolver) resolveSource(current *access, dependents []*access) bool {
	r.resolveRows(current)
	if r.prober == nil || r.isSkipped(current) {
		return false
	}
	var joined []string
	for _, dependent := range dependents {
		if dependent.isResolved || isBoundedByKey(dependent.getLiteralFilter(), dependent.table) {
			continue
		}
		dependent.getCondition().visit(func(comparison *term) {
			if comparison.source != nil && comparison.source.access == current {
				joined = sliceset.Add(joined, comparison.source.attribute.Name)
			}
		})
	}
	if current.firstRows != nil && !current.isWidened && !current.hasInexactCondition && !r.getWriteSet(current.table).writesBefore(current) {
		r.prober.probeFirstRows(current, joined)
	}
	if len(joined) > 0 && current.probe == nil && current.probeFailure == "" {
		r.prober.probeSource(current, joined)
	}
	return current.probe != nil
}

// isStableSource reports whether the values that reader can get from the source of
// comparison were all in the table before the change.
func (r resolver) isStableSource(comparison *term, reader *access) bool {
	source := comparison.source
	writes := r.getWriteSet(source.access.table)
	seesNewValues := func(current *access) bool {
		return writes.insertsBefore(current, comparison.followedInserts) || writes.changesColumnBefore(source.attribute.Name, current)
	}
	return source.access.isScanned() && !seesNewValues(source.access) && (source.isStored || !seesNewValues(reader))
}

func (r resolver) newValueResolver(reader *access, hasFailed *bool) valueResolver {
	return func(comparison *term) (values []string, ok bool) {
		source := comparison.source
		switch {
		case r.prober == nil:
		case comparison.result != nil:
			*hasFailed = *hasFailed || comparison.result.isWider
			return comparison.result.values, true
		case source != nil && source.access.probe != nil && r.isStableSource(comparison, reader):
			values, ok = source.access.probe.sourceValues[source.attribute.Name]
		}
		*hasFailed = *hasFailed || !ok
		return values, ok
	}
}

func (r resolver) resolveRows(current *access) {
	writes := r.getWriteSet(current.table)
	var stable, affected []filter.Filter
	for _, conjunct := range current.conjuncts {
		isWidened, columns := false, conjunct.listColumns()
		rows := conjunct.resolve(r.newValueResolver(current, &isWidened))
		if isWidened && conjunct.residual != nil {
			current.residuals = append(current.residuals, *conjunct.residual)
		}
		if r.testsWrittenColumns(current, columns) {
			affected, isWidened = append(affected, rows), true
		} else {
			stable = append(stable, rows)
			current.stableConjuncts = append(current.stableConjuncts, conjunct)
		}
		if isWidened {
			current.columns, current.isWidened = sliceset.Add(current.columns, columns...), true
		}
	}
	if current.rows = filter.And(stable...); !isBoundedByKey(current.rows, current.table) {
		current.rows = filter.And(current.rows, r.getSourceRows(current))
	}
	if len(affected) > 0 && !isBoundedByKey(current.rows, current.table) {
		current.rows = filter.And(current.rows, filter.Or(filter.And(affected...), r.getUpdatedRows(writes, current)))
	}
	var isSimplified bool
	if current.rows, isSimplified = limitComplexity(current.rows); isSimplified {
		current.columns, current.isWidened = sliceset.Add(current.columns, current.getCondition().listColumns()...), true
	}
	r.resolveResidual(current)
	current.isResolved = true
}

// testsWrittenColumns reports whether invariant 3 applies to a test of columns. A
// constraint check follows the written rows, so it needs no widening.
func (r resolver) testsWrittenColumns(current *access, columns []string) bool {
	return current.isScanned() && !current.ignoresOwnWrites && r.getWriteSet(current.table).changesAnyColumnBefore(columns, current)
}

// getSourceRows returns the rows of an access to the same table from whose keys or
// tuple IDs current selects its own. They are known even if there are too many to probe.
func (r resolver) getSourceRows(current *access) filter.Filter {
	for _, source := range r.listSources(current) {
		isSameRows := source == current.tupleSource || isJoinedByKey(current, source)
		if isSameRows && source.isResolved && source.isScanned() && source.table == current.table && !r.getWriteSet(current.table).writesBefore(current) {
			return source.rows
		}
	}
	return filter.All()
}

func (r resolver) resolveResidual(current *access) {
	if r.prober == nil || len(current.residuals) == 0 || r.isSkipped(current) {
		return
	}
	conditions := slices.DeleteFunc(slices.Clone(current.residuals), func(condition rowCondition) bool {
		return r.testsWrittenColumns(current, condition.columns)
	})
	current.isWidened = current.isWidened || len(conditions) < len(current.residuals)
	if len(conditions) > 0 && r.hasSessionSettings(current) && !isBoundedByKey(current.rows, current.table) && r.prober.residualCount < maxResiduals {
		current.residual = newResidual(current.table, conditions)
		r.prober.residualCount++
	}
}

// getUpdatedRows returns the rows that updates can have changed before reader
// runs. The first update of a row matched its previous version, so the
// conditions of unresolved updates need no widening themselves.
func (r resolver) getUpdatedRows(writes *writeSet, reader *access) filter.Filter {
	var updated []filter.Filter
	for index, update := range writes.updates {
		switch {
		case !update.precedes(reader):
			return filter.Or(updated...)
		case index == maxWideningWrites:
			return filter.All()
		case update.target.isResolved:
			updated = append(updated, update.target.rows)
		default:
			updated = append(updated, update.target.getCondition().resolve(r.newValueResolver(update.target, new(bool))))
		}
	}
	return filter.Or(updated...)
}

// resolveImages gives each image the rows of the writes that produce it.
func (r resolver) resolveImages() {
	allWrittenRows := map[uint32]filter.Filter{}
	getWrittenRows := func(targets []*access) filter.Filter {
		rows := make([]filter.Filter, len(targets))
		for index, target := range targets {
			rows[index] = target.rows
		}
		union, _ := limitComplexity(filter.Or(rows...))
		return union
	}
	for _, image := range r.accesses {
		switch rootOID := image.table.RootOID; {
		case image.kind != accessImage:
		case len(image.columns) == 0:
			image.rows = filter.None()
		case image.getTargets != nil:
			image.rows = getWrittenRows(image.getTargets())
		default:
			if _, isKnown := allWrittenRows[rootOID]; !isKnown {
				allWrittenRows[rootOID] = getWrittenRows(r.getWriteSet(image.table).targets)
			}
			image.rows = allWrittenRows[rootOID]
		}
	}
}

// The limits of one filter. The seal tests each change against the filters of
// its table, but for a filter with a value set it usually stops at that set.
const (
	maxComparisons        = 256
	maxGuardedComparisons = 4096
)

// limitComplexity returns rows or, with isWidened set, a simpler superset.
func limitComplexity(rows filter.Filter) (result filter.Filter, isWidened bool) {
	const maxUnguardedComparisons = 8
	comparisonCount := rows.CountComparisons()
	if comparisonCount <= maxUnguardedComparisons {
		return rows, false
	}
	var sets []filter.Filter
	for _, name := range rows.ListColumns() {
		sets = append(sets, rows.GetValueSet(name))
	}
	guard := filter.And(sets...)
	if comparisonCount <= maxComparisons || comparisonCount <= maxGuardedComparisons && !guard.IsAll() {
		return filter.And(guard, rows), false
	}
	return guard, true
}

// isJoinedByKey reports whether each row of left is also a row of right.
func isJoinedByKey(left, right *access) bool {
	var joined []string
	var collect func(conjunct *term)
	collect = func(conjunct *term) {
		if source := conjunct.source; source != nil && source.access == right && source.attribute.Name == conjunct.attribute.Name {
			joined = append(joined, conjunct.attribute.Name)
		}
		for _, operand := range conjunct.operands {
			if conjunct.operator == filter.OperatorAnd {
				collect(operand)
			}
		}
	}
	collect(combineTerms(filter.OperatorAnd, left.conjuncts...))
	return left.tupleSource == right || len(left.table.Key) > 0 && sliceset.ContainsAll(joined, left.table.Key)
}
