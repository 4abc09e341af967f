package analyzer

// This file converts a trace to accesses, which are then resolved and probed like
// predicted ones, in a snapshot from before the execution.
//
// The conversion records no writes, because it knows the written rows: a join also
// takes the values of those rows, and each written row is read by its key.

import (
	"context"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// observation is the result of a trace.
type observation struct {
	// failure says why the trace cannot replace the prediction. Otherwise footprint is set.
	failure        string
	footprint      *footprint.Footprint
	untrackedKinds []footprint.UntrackedKind
	// schemaObjects is nil if the execution can depend on any object.
	schemaObjects []uint32
}

// observer holds what is needed only during analyzeTrace.
type observer struct {
	*analyzer
	predicted *Analysis
	written   map[uint32]WrittenRows
	// sharedSite has all traced parts as origins, and sitesByLabel one each.
	sharedSite   *site
	sitesByLabel map[int]*site
	// predictedColumns has, by root OID, every column that can matter. It omits a table if any can, and is nil for opaque code.
	predictedColumns map[uint32][]string
	// describedObjects lists the relations whose catalog rows were read.
	describedObjects []uint32
	// explainedScanCounts is by leaf OID.
	explainedScanCounts map[uint32]int64
}

func (a *Analysis) analyzeTrace(ctx context.Context, session Session, written map[uint32]WrittenRows) (*observation, error) {
	recorded := &a.tracer.recorder.Trace
	o := &observer{
		analyzer: newAnalyzer(ctx, session, a.catalog), predicted: a, written: written, predictedColumns: a.indexUsedColumns(),
		sharedSite: &site{origins: a.tracer.listFinishedOrigins()}, sitesByLabel: map[int]*site{}, explainedScanCounts: map[uint32]int64{},
	}
	o.Limits = a.Limits
	o.IsLivePart = a.IsLivePart
	// A plan does not say under which settings, or with which explicit collation, a condition was evaluated.
	o.changesSettings = a.changesSettings || a.hasFunctionSettings || a.IsOpaque()
	o.forbidsResiduals = a.forbidsResiduals || a.hasExplicitCollation
	for _, query := range recorded.Queries {
		if recorded.Labels[query.Label] {
			o.addQuery(query)
		}
	}
	result := &observation{failure: recorded.Failure, untrackedKinds: o.sharedSite.untrackedKinds}
	if result.failure != "" {
		return result, o.schema.err
	}
	o.addUnexplainedAccesses(recorded)
	for _, rootOID := range slices.Sorted(maps.Keys(written)) {
		o.addWrittenTable(rootOID)
	}
	if a.IsOpaque() && !o.readsSystemTables {
		result.schemaObjects = slices.Concat(o.schema.listCodeObjects(), o.describedObjects)
	}
	if o.schema.err != nil {
		return nil, o.schema.err
	}
	err := o.runProbes(&prober{ctx: ctx, querier: session, cursorNames: &a.tracer.cursorNames, remainingBytes: maxObservedBytes})
	result.footprint = o.complete(nil, written, maxObservedBytes)
	return result, err
}

func (a *Analysis) indexUsedColumns() map[uint32][]string {
	if a.IsOpaque() {
		return nil
	}
	columns := map[uint32][]string{}
	for _, group := range a.uses {
		for _, use := range slices.DeleteFunc(slices.Clone(group.Tables), footprint.TableUse.IsWrite) {
			columns[use.RootOID] = sliceset.Add(columns[use.RootOID], use.Columns...)
		}
	}
	for _, current := range a.accesses {
		columns[current.table.RootOID] = sliceset.Add(columns[current.table.RootOID], current.listUsedColumns()...)
	}
	// A plan has the expression of a virtual column in place of its name.
	for _, current := range a.accesses {
		isVirtual := func(definition catalog.Column) bool {
			return definition.IsVirtual && slices.Contains(columns[current.table.RootOID], definition.Name)
		}
		if slices.ContainsFunc(current.table.Columns, isVirtual) {
			delete(columns, current.table.RootOID)
		}
	}
	return columns
}

// restrictColumns removes the columns that the prediction proves irrelevant, such as that of a relative update.
func (o *observer) restrictColumns(table *tableDefinition, columns []string) []string {
	predicted, isPredicted := o.predictedColumns[table.RootOID]
	if !isPredicted {
		return columns
	}
	return sliceset.Intersect(columns, predicted)
}

func (o *observer) getSite(label int) *site {
	if label == deferredLabel {
		return o.sharedSite
	}
	if o.sitesByLabel[label] == nil {
		o.sitesByLabel[label] = &site{origins: []footprint.Origin{o.predicted.tracer.origins[label]}}
	}
	return o.sitesByLabel[label]
}

// isValidatedElsewhere reports whether the prediction or the caller covers all scans of query.
func (o *observer) isValidatedElsewhere(query *trace.Query) bool {
	if !query.IsStep {
		return query.IsCopy
	}
	a := o.predicted
	origin := a.tracer.origins[query.Label]
	root := a.rootSites[origin]
	isSkipped := a.SkipsOwnReads != nil && a.SkipsOwnReads(origin) && !root.hasImplicitAccess && root.opaqueReason == ""
	return !root.inlinesNestedCode && (isSkipped || !a.isOpaquePart(origin))
}

func (o *observer) addQuery(query *trace.Query) {
	env := environment{site: o.getSite(query.Label), scope: &scope{}}
	isIgnored := o.isValidatedElsewhere(query)
	// scanned is parallel to query.Scans.
	scanned := make([]*relation, len(query.Scans))
	for index, scan := range query.Scans {
		scanned[index] = newOpenRelation()
		table := o.findTable(scan.Relation)
		if table != nil {
			o.explainedScanCounts[table.OID] += scan.Count
		} else if !query.IsInternal {
			o.addSystemScan(query, index)
		}
		if table != nil && !isIgnored {
			scanned[index] = o.openScan(scan, table, query, env)
		}
		scanned[index].name = scan.Alias
		env.scope.addItems(newItemScope(scanned[index]))
	}
	if isIgnored {
		return
	}
	for _, condition := range query.Conditions {
		if !o.applyObservedCondition(condition, scanned, env) {
			markReferences(condition.References, scanned)
		}
	}
	markReferences(query.References, scanned)
	for index, opened := range scanned {
		if opened.base != nil {
			o.completeScan(query.Scans[index], opened, query)
		}
	}
	for _, target := range query.Collisions {
		o.addCollision(o.findTable(target), query.CollidingValues, env)
	}
}

// findTable returns nil for a temporary table, a system catalog or one of pgland's own.
func (o *observer) findTable(name trace.Relation) *tableDefinition {
	table := o.catalog.FindTable(name.Schema, name.Name)
	if table == nil {
		return nil
	}
	return o.schema.getTable(table.OID)
}

func (o *observer) openScan(scan *trace.Scan, table *tableDefinition, query *trace.Query, env environment) *relation {
	current := o.newAccess(accessScan, table, env)
	current.isEmpty = scan.IsEmpty
	current.hasMixedValues = !scan.IsSource
	current.readsVersion = scan.HasAllColumns && !scan.IsTarget || scan.IsTarget && slices.ContainsFunc(query.FunctionNames, o.canWrite)
	opened := newTableRelation(current)
	if scan.HasAllColumns || query.HasHiddenReferences {
		opened.markAll()
	}
	index := table.Indexes[scan.IndexName]
	current.columns = sliceset.Add(current.columns, index.Columns...)
	if index.Predicate != "" {
		env.scope = newItemScope(opened)
		t := translator{analyzer: o.analyzer, env: env, restricted: opened.columns, target: current}
		predicate := t.translate(syntax.ParseExpression(index.Predicate), false)
		current.conjuncts = append(current.conjuncts, predicate)
		current.hasInexactCondition = !predicate.isFullyExact()
		current.hasOtherCondition = current.hasInexactCondition
	}
	return opened
}

// completeScan runs once the columns that select the scan's rows are marked.
func (o *observer) completeScan(scan *trace.Scan, opened *relation, query *trace.Query) {
	current := opened.base
	current.isPlainTarget = scan.IsLocked
	current.isUnwritten = !scan.IsTarget
	current.selectingColumns = current.columns
	markReferences(query.LockedReferences, []*relation{opened})
	if scan.IsTarget && current.table.hasBeforeTrigger() { // It can read a row and skip its write.
		opened.markAll()
	} else if scan.IsCurrentOf { // The cursor's own scan has selected the row, which is then written.
		current.conjuncts = []*term{combineTerms(filter.OperatorOr)}
	}
	tested := sliceset.Intersect(current.columns, current.getCondition().listColumns())
	current.columns = sliceset.Add(o.restrictColumns(current.table, current.columns), tested...)
}

func markReferences(references []trace.Reference, scanned []*relation) {
	for _, reference := range references {
		for _, opened := range scanned {
			switch {
			case reference.Alias != "" && reference.Alias != opened.name:
			case opened.findColumn(reference.Name) != nil || getVersionName(reference.Name) != "" || reference.Name == "*":
				opened.getColumn(reference.Name).mark()
			}
		}
	}
}

// applyObservedCondition reports whether the set of matching rows accounts for the condition's columns.
func (o *observer) applyObservedCondition(condition *trace.Condition, scanned []*relation, env environment) (isAccountedFor bool) {
	node := condition.Parse()
	for _, index := range condition.Scans {
		t := translator{analyzer: o.analyzer, env: env, restricted: scanned[index].columns, target: scanned[index].base}
		if t.target == nil {
			continue
		}
		conjunct := o.completeValues(t.translate(node, false), condition)
		isRelevant := len(conjunct.listColumns()) > 0
		if isRelevant {
			t.target.conjuncts = append(t.target.conjuncts, conjunct)
		}
		isIndexBound := condition.IsIndexCondition && !slices.Equal(syntax.GetNames(node.GetAExpr().GetName()), []string{"="})
		switch {
		case isRelevant && conjunct.isFullyExact():
			isAccountedFor = !condition.IsMerged() // A row can move from one execution's rows to another's.
			t.target.hasInexactCondition = t.target.hasInexactCondition || condition.IsMerged() && len(t.target.conjuncts) > 1
		case node == nil || isIndexBound || condition.HasParameter:
			t.target.hasInexactCondition = true
			t.target.hasOtherCondition = true
		default:
			t.recordInexactCondition(node)
		}
	}
	return isAccountedFor
}

// completeValues adds the values of the written rows to each join in conjunct.
func (o *observer) completeValues(conjunct *term, condition *trace.Condition) *term {
	for index, operand := range conjunct.operands {
		conjunct.operands[index] = o.completeValues(operand, condition)
	}
	source := conjunct.source
	switch {
	case conjunct.query != "" && condition.HasParameter || source != nil && (source.access.hasMixedValues || o.hasUndoneWrites(source.access.table)):
		return &term{}
	case source == nil:
		return conjunct
	}
	rows, isWritten := o.written[source.access.table.RootOID]
	if !isWritten {
		return conjunct
	}
	values := (&writtenColumn{name: source.attribute.Name}).selectValues(rows.Rows, source.attribute.class)
	if !rows.IsComplete || values == nil {
		return &term{}
	}
	return combineTerms(filter.OperatorOr, conjunct, &term{operator: filter.OperatorIn, attribute: conjunct.attribute, values: values})
}

// canWrite reports whether a function with this name can write a table.
func (a *analyzer) canWrite(name string) bool {
	return !a.isSummary && slices.ContainsFunc(a.schema.listFunctions(name), func(function *functionDefinition) bool {
		return !function.IsBuiltin && a.summarizeFunction(function).writes
	})
}

// callsWriter reports whether the expressions in root call a function that can write a table.
func (a *analyzer) callsWriter(root any) bool {
	return syntax.Contains(root, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		return isCall && a.canWrite(name)
	})
}
