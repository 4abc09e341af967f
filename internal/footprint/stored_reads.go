package footprint

// This file follows the reads whose values a statement only stores, in a variable or a temporary
// table. A copy decides nothing, so such a read is proven only by a use of the copy (read_uses.go).

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// storedRead is the read of the column name in the rows of reader.
type storedRead struct {
	reader    *access
	name      string
	uses      []readUse
	transfers []transferTarget
	// extendedTables names the temporary tables that got further rows from a statement that does not test the column.
	extendedTables []string
}

// isColumnOf reports whether c is the column name of the partition tree that reader scans.
func (c *column) isColumnOf(reader *access, name string) bool {
	return c.access != nil && c.attribute.Name == name && c.access.table.RootOID == reader.table.RootOID
}

// flowKind says what a value has of a read.
type flowKind int

const (
	// flowFormatted means that the read is a part of a message or a document.
	flowFormatted flowKind = iota
	// flowTested means that the read has only selected the value or its row.
	flowTested
	flowCopied
	// flowComputed means that the read is an operand of arithmetic.
	flowComputed
)

// combine returns the kind of a flow that passes through both k and other.
func (k flowKind) combine(other flowKind) flowKind {
	if min(k, other) <= flowTested {
		return min(k, other)
	}
	return max(k, other)
}

// readFlow is a read on which a value depends.
type readFlow struct {
	read *storedRead
	kind flowKind
	// isStored is true if the read has passed through a variable or a temporary table. scan is that of the table.
	isStored bool
	scan     *selection
	// branch is set if the value has the read only where that branch has run.
	branch string
}

// intersectFlows returns the flows of left whose read is also in right.
func intersectFlows(left, right []readFlow) []readFlow {
	return slices.DeleteFunc(slices.Clone(left), func(flow readFlow) bool {
		return !slices.ContainsFunc(right, func(other readFlow) bool { return other.read == flow.read })
	})
}

// storedValue is one assignment to a variable, or the content of a temporary table's column.
type storedValue struct {
	branch string
	// field is set for an assignment to only that field.
	field string
	reads []readFlow
	// fieldReads has the reads by column name, for a row.
	fieldReads map[string][]readFlow
	// keptReads count also outside branch. They decide whether the assignment runs, or it adds them to the variable.
	keptReads []readFlow
	// fragment is the assignment. With mayBeReplaced the value lasts only for its AssignmentEpoch, and with mayBeShadowed only in its block.
	fragment                     syntax.Fragment
	mayBeReplaced, mayBeShadowed bool
}

func (v storedValue) isVisibleIn(fragment syntax.Fragment) bool {
	return (!v.mayBeReplaced || v.fragment.AssignmentEpoch == fragment.AssignmentEpoch) && (!v.mayBeShadowed || v.fragment.BlockNumber == fragment.BlockNumber)
}

// newVariableValue returns the value that env's fragment assigns to the variable name or its field, without reads.
func newVariableValue(name, field string, env environment) storedValue {
	body, fragment := env.location.Body, env.location.Fragment
	value := storedValue{branch: env.branch, field: field, fieldReads: map[string][]readFlow{}, fragment: fragment}
	if fragment.IsCursor { // The value arrives with a later FETCH.
		return value
	}
	value.mayBeReplaced = body.HasAlias || name == foundVariable || slices.ContainsFunc(slices.Concat(body.UntracedTargets, body.HiddenTargets), func(target string) bool {
		return target == "" || slices.Contains(strings.Split(target, "."), name)
	})
	value.mayBeShadowed = isShadowed(body, name)
	return value
}

// isShadowed reports whether body declares name more than once.
func isShadowed(body *syntax.Procedure, name string) bool {
	isNamed := func(variable syntax.Variable) bool { return variable.Name == name }
	return slices.ContainsFunc(body.Variables[slices.IndexFunc(body.Variables, isNamed)+1:], isNamed)
}

// cursorKey names a cursor of body, which is nil for one that the file declares.
type cursorKey struct {
	body *syntax.Procedure
	name string
}

// foundVariable is also set by loops and by FETCH.
const foundVariable = "found"

// listStoredReads returns the reads that the value of c has in env, whichever assignments have run.
func (c *column) listStoredReads(env environment) (flows []readFlow) {
	var kept []readFlow
	isAssigned := false
	for index, value := range slices.Backward(c.storedValues) {
		if !value.isVisibleIn(env.location.Fragment) {
			return nil
		}
		if index == len(c.storedValues)-1 {
			flows = value.reads
		}
		if flows = intersectFlows(flows, value.reads); strings.HasPrefix(env.branch, value.branch) {
			isAssigned = true
			break
		}
		if len(kept) < maxReadCandidates {
			kept = append(kept, value.keptReads...)
		}
	}
	hasOneGuardedValue := len(c.storedValues) == 1 && c.storedValues[0].fragment.Guard != nil
	if hasOneGuardedValue || len(flows) > 0 && !isAssigned && !c.isAssignedOnAllPaths(env) { // The variable stays NULL unless a branch assigns it.
		for index, flow := range flows {
			flows[index] = flow.restrictTo(c.storedValues[len(c.storedValues)-1].branch)
		}
	}
	flows = append(flows, kept...)
	for index := range flows {
		flows[index].isStored, flows[index].scan = true, c.scan
	}
	return flows
}

// isAssignedOnAllPaths reports whether, for all outcomes of IF and CASE that reach env's fragment, one of c.storedValues runs.
func (c *column) isAssignedOnAllPaths(env environment) bool {
	body := env.location.Body
	var paths [][]syntax.Outcome
	for _, value := range c.storedValues {
		path := slices.DeleteFunc(slices.Clone(value.fragment.Controls), func(outcome syntax.Outcome) bool {
			if body == nil || outcome.FragmentIndex >= len(body.Fragments) {
				return false
			}
			condition := body.Fragments[outcome.FragmentIndex]
			return condition.IsLoopHeader || condition.IsCaseOperand || slices.Contains(condition.JumpResults, !outcome.IsTrue) ||
				slices.Contains(env.location.Fragment.Controls, outcome)
		})
		slices.SortFunc(path, func(left, right syntax.Outcome) int { return left.FragmentIndex - right.FragmentIndex })
		paths = append(paths, path)
	}
	return coversAllOutcomes(paths)
}

// coversAllOutcomes reports whether each execution has all outcomes of one of paths. A path starts with its outermost condition.
func coversAllOutcomes(paths [][]syntax.Outcome) bool {
	suffixes := map[syntax.Outcome][][]syntax.Outcome{}
	for _, path := range paths {
		if len(path) == 0 {
			return true
		}
		suffixes[path[0]] = append(suffixes[path[0]], path[1:])
	}
	for outcome, ifTrue := range suffixes {
		if outcome.IsTrue && coversAllOutcomes(ifTrue) && coversAllOutcomes(suffixes[syntax.Outcome{FragmentIndex: outcome.FragmentIndex}]) {
			return true
		}
	}
	return false
}

// hasStoredOldValue reports whether the variable c has, or is computed from, the value of env.assignedColumn in the row that is written.
func (c *column) hasStoredOldValue(env environment) bool {
	return slices.ContainsFunc(c.listStoredReads(env), func(flow readFlow) bool {
		return flow.kind >= flowCopied && strings.HasPrefix(env.branch, flow.branch) &&
			env.assignedColumn.isColumnOf(flow.read.reader, flow.read.name) && isJoinedByKey(env.assignedColumn.access, flow.read.reader)
	})
}

// describeField returns value, which is the field name of the variable c, with the assignments that can have set it.
func (c *column) describeField(value *column, name string) *column {
	field := *value
	field.storedValues, field.record = nil, c
	for _, stored := range c.storedValues {
		if stored.field == "" {
			stored.reads = stored.fieldReads[name]
		}
		if stored.field == "" || stored.field == name {
			field.storedValues = append(field.storedValues, stored)
		}
	}
	if assigned := c.fieldConstants[name]; assigned != nil {
		field.mergeConstants(&column{isConstant: true, constants: assigned})
	}
	return &field
}

// getStoredRead returns the only storedRead of reader and name.
func (a *analyzer) getStoredRead(reader *access, name string) *storedRead {
	key := tableColumn{reader.table.RootOID, name}
	reads := a.storedReads[key]
	for _, read := range reads[max(0, len(reads)-maxReadCandidates):] {
		if read.reader == reader {
			return read
		}
	}
	a.storedReads[key] = append(reads, &storedRead{reader: reader, name: name})
	return a.storedReads[key][len(reads)]
}

// listReadFlows returns the reads on which the value of source certainly depends.
func (a *analyzer) listReadFlows(source *column, env environment) (flows []readFlow) {
	visitedKinds := map[*column]flowKind{}
	var visit func(current *column, kind flowKind)
	visit = func(current *column, kind flowKind) {
		if current.isFormatted {
			kind = flowFormatted
		}
		if visitedKind, isVisited := visitedKinds[current]; isVisited && visitedKind >= kind {
			return
		}
		visitedKinds[current] = kind
		for _, flow := range current.listStoredReads(env) {
			flow.kind = flow.kind.combine(kind)
			if len(flows) < maxReadCandidates && !slices.Contains(flows, flow) {
				flows = append(flows, flow)
			}
		}
		if !current.isProvable() {
			return
		}
		if isVariable := current.assignmentCount > 0; current.isScanned() && !isVariable {
			flows = append(flows, readFlow{read: a.getStoredRead(current.access, current.attribute.Name), kind: kind})
		}
		for _, operand := range current.operands {
			visit(operand, kind.combine(flowComputed))
		}
		for _, input := range slices.Concat(current.inputs, current.usedColumns) {
			visit(input, kind)
		}
	}
	if env.provesReads {
		visit(source, flowCopied)
	}
	return flows
}

// storeReads returns the reads that a copy of source has. A copy of a temporary table need not have all its rows.
func (a *analyzer) storeReads(source *column, env environment) []readFlow {
	return slices.DeleteFunc(a.listReadFlows(source, env), func(flow readFlow) bool { return flow.scan != nil })
}

// storeVariableReads records that output is assigned to targets. It returns false if one of them is no variable or field.
func (a *analyzer) storeVariableReads(targets []string, output *relation, env environment) (isStored bool) {
	isStored = len(targets) > 0
	testedReads := a.listTestedReads(env)
	for position, target := range targets {
		name, field, _ := strings.Cut(target, ".")
		variable := env.scope.findVariable(name)
		if variable == nil {
			isStored = false
			continue
		}
		value := newVariableValue(name, field, env)
		for index, source := range output.columns {
			if len(targets) == 1 || index == position && !output.hasUnknownWidth {
				value.fieldReads[source.name] = slices.Concat(a.storeReads(source, env), testedReads, env.controllingReads)
			}
			if index == position && len(targets) == len(output.columns) {
				value.reads = value.fieldReads[source.name]
			}
		}
		if value.keptReads = slices.Clone(env.selectingReads); field == "" && syntax.RefersTo(env.location.Fragment.Node, name) {
			for _, flow := range value.reads {
				value.keptReads = append(value.keptReads, flow.restrictTo(env.branch))
			}
		}
		variable.storedValues = append(variable.storedValues, value)
	}
	return isStored
}

// storeFoundReads records that the variable FOUND depends on the tests of env's statement.
func (a *analyzer) storeFoundReads(env environment) {
	if variable := env.scope.findVariable(foundVariable); variable != nil && env.location.Fragment.SetsFound {
		value := newVariableValue(foundVariable, "", env)
		value.reads = a.listTestedReads(env)
		variable.storedValues = append(variable.storedValues, value)
	}
}

// listArgumentReads returns the value of a parameter whose argument is the analyzed expression argument, or nil if that has no read.
func (a *analyzer) listArgumentReads(argument *pg.Node, env environment) []storedValue {
	reads := a.storeReads(a.describeUses(argument, env), env)
	if len(reads) == 0 {
		return nil
	}
	return []storedValue{{reads: reads}}
}

// addArgumentReads returns values, the result of describeArguments, with the stored reads and the sources of arguments, and whether there are any.
func (a *analyzer) addArgumentReads(values []*column, function *functionDefinition, arguments []*pg.Node, env environment) (_ []*column, hasReads bool) {
	const maxBoundDepth = 4 // A recursive function must reach its shared analysis.
	if a.boundCallCount >= maxBoundCalls || env.depth > maxBoundDepth {
		return values, false
	}
	names, inputs := listInputArguments(function, arguments)
	for index, argument := range inputs {
		if index == len(values) {
			values = append(values, &column{name: names[index]})
		}
		if values[index].source = a.classifyArgument(argument, env); function.Volatility == "v" {
			values[index].storedValues = a.listArgumentReads(argument, env)
		}
		hasReads = hasReads || values[index].storedValues != nil || values[index].isCurrent()
	}
	return values, hasReads
}

// storeParameterReads gives the variables of body the stored reads and the sources of env.parameters. arguments has each parameter's name.
func storeParameterReads(body *syntax.Procedure, arguments map[string]*pg.Node, env environment) {
	env.location.Body, env.location.Fragment = body, syntax.Fragment{}
	for name := range arguments { // A parameter keeps its argument unless a later assignment runs.
		if variable := env.scope.variables[name]; variable != nil {
			variable.storedValues = []storedValue{{}}
		}
	}
	for _, parameter := range env.parameters {
		variable := env.scope.variables[parameter.name]
		if body.HasHiddenAssignments || parameter.name != "" && (variable == nil || variable.assignmentCount != 1 || isShadowed(body, parameter.name)) {
			parameter.source = sourceUnknown
		} else if parameter.name != "" {
			variable.source = parameter.source
		}
		if variable != nil && parameter.storedValues != nil {
			value := newVariableValue(parameter.name, "", env)
			value.reads = parameter.storedValues[0].reads
			variable.storedValues = []storedValue{value}
		}
	}
}

// recordCursor handles the query of a cursor, whose level is env.scope. It proves
// reads only for WHERE CURRENT OF, because nothing need fetch the other rows.
func (a *analyzer) recordCursor(name string, query *pg.SelectStmt, output *relation, env environment) {
	key := cursorKey{env.location.Body, name}
	env.provesReads, a.cursorReaders[key] = true, nil
	for _, item := range env.scope.relations {
		if item.isTable {
			a.cursorReaders[key] = append(a.cursorReaders[key], item.base)
		}
	}
	a.proveTestedColumns(query.WhereClause, true, env)
	if key.body != nil {
		for _, targets := range key.body.FetchTargets[name] {
			a.storeVariableReads(targets, output, env)
		}
	}
}

// findCursorReader returns the access of a cursor to the table of target, if condition is CURRENT OF that cursor.
func (a *analyzer) findCursorReader(target *access, condition *pg.Node, env environment) *access {
	readers := slices.DeleteFunc(slices.Clone(a.cursorReaders[cursorKey{env.location.Body, condition.GetCurrentOfExpr().GetCursorName()}]),
		func(reader *access) bool { return reader.table.RootOID != target.table.RootOID })
	if len(readers) != 1 {
		return nil
	}
	return readers[0]
}
