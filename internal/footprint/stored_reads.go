package footprint

// This file follows the reads whose values a statement only stores, in a variable or a temporary
// table. A copy decides nothing, so such a read is proven only by a certain use of the copy.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// storedRead is the read of the column name in the rows of reader.
type storedRead struct {
	reader *access
	name   string
	uses   []readUse
}

type readUse struct {
	// branch and site are those of the environment.
	branch string
	site   *site
	// scan is set for a use of a temporary table.
	scan *selection
	// soleTarget is set if the value flows back into its column. It is lost if a later write replaces it.
	soleTarget *access
	// isDecisive is true in a condition, in arithmetic and in a SET clause. Such a use also counts for an earlier write.
	isDecisive bool
}

// storedValue is one assignment to a variable, or the content of a temporary table's column.
type storedValue struct {
	branch string
	// field is set for an assignment to only that field.
	field string
	reads []*storedRead
	// fieldReads has the reads by column name, for a row.
	fieldReads map[string][]*storedRead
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
	value := storedValue{branch: env.branch, field: field, fieldReads: map[string][]*storedRead{}, fragment: fragment}
	if fragment.IsCursor { // The value arrives with a later FETCH.
		return value
	}
	value.mayBeReplaced = body.HasAlias || slices.ContainsFunc(slices.Concat(body.UntracedTargets, body.HiddenTargets), func(target string) bool {
		return target == "" || slices.Contains(strings.Split(target, "."), name)
	})
	isNamed := func(variable syntax.Variable) bool { return variable.Name == name }
	value.mayBeShadowed = slices.ContainsFunc(body.Variables[slices.IndexFunc(body.Variables, isNamed)+1:], isNamed)
	return value
}

// cursorKey names a cursor of body, which is nil for one that the file declares.
type cursorKey struct {
	body *syntax.Procedure
	name string
}

// listStoredReads returns the reads that the value of c has in env, whichever assignments have run.
func (c *column) listStoredReads(env environment) (reads []*storedRead) {
	for index, value := range slices.Backward(c.storedValues) {
		if !value.isVisibleIn(env.location.Fragment) {
			return nil
		}
		if index == len(c.storedValues)-1 {
			reads = slices.Clone(value.reads)
		}
		reads = slices.DeleteFunc(reads, func(read *storedRead) bool { return !slices.Contains(value.reads, read) })
		if strings.HasPrefix(env.branch, value.branch) {
			break
		}
	}
	return reads
}

func (c *column) recordUse(env environment) {
	fragment := env.location.Fragment
	use := readUse{branch: env.branch, site: env.site, scan: c.scan, isDecisive: env.isOperand || env.assignedColumn != nil || fragment.IsCondition && !fragment.IsLaterGuard}
	if fragment.IsLaterGuard { // The code after the IF runs only if this condition was evaluated.
		use.branch = use.branch[:strings.LastIndex(strings.TrimSuffix(use.branch, "/"), "/")+1]
	}
	for _, read := range c.listStoredReads(env) {
		if env.isConflictCopy && env.assignedColumn.access != nil && env.assignedColumn.access.table.RootOID != read.reader.table.RootOID {
			continue // An upsert into another table is a backup, and its SET clause runs only after a conflict.
		}
		use := use
		if assigned := env.assignedColumn; assigned != nil && assigned.access != nil &&
			assigned.attribute.Name == read.name && assigned.access.table.RootOID == read.reader.table.RootOID {
			use.soleTarget = assigned.access
		}
		if len(read.uses) == 0 || read.uses[len(read.uses)-1] != use {
			read.uses = append(read.uses, use)
		}
	}
}

// describeField returns value, which is the field name of the variable c, with the assignments that can have set it.
func (c *column) describeField(value *column, name string) *column {
	field := *value
	field.storedValues = nil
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

// storeReads returns the reads that source.prove would prove.
func (a *analyzer) storeReads(source *column, env environment) (reads []*storedRead) {
	isVisited := map[*column]bool{}
	var visit func(current *column)
	visit = func(current *column) {
		if current.scan == nil { // A copy of a temporary table need not have all its rows.
			reads = append(reads, current.listStoredReads(env)...)
		}
		if isVisited[current] || !current.isProvable() {
			return
		}
		if isVisited[current] = true; current.isScanned() {
			key := tableColumn{current.access.table.RootOID, current.attribute.Name}
			read := &storedRead{reader: current.access, name: key.name}
			reads, a.storedReads[key] = append(reads, read), append(a.storedReads[key], read)
		}
		for _, input := range slices.Concat(current.inputs, current.usedColumns) {
			visit(input)
		}
	}
	if env.provesReads {
		visit(source)
	}
	return reads
}

// storeVariableReads records that output is assigned to targets. It returns false if one of them is no variable or field.
func (a *analyzer) storeVariableReads(targets []string, output *relation, env environment) (isStored bool) {
	isStored = len(targets) > 0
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
				value.fieldReads[source.name] = a.storeReads(source, env)
			}
			if index == position && len(targets) == len(output.columns) {
				value.reads = value.fieldReads[source.name]
			}
		}
		variable.storedValues = append(variable.storedValues, value)
	}
	return isStored
}

// proveTestedVariables records a use of each variable in a condition of PL/pgSQL. Any alternative of a guard can raise its exception.
func proveTestedVariables(env environment) {
	syntax.Walk(env.location.Fragment.Node.GetSelectStmt().GetTargetList(), func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference && env.provesReads {
			env.scope.resolve(reference).recordUse(env)
		}
		return !isNodeOf[*pg.SelectStmt](node)
	})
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
	proveCertainColumns(query.WhereClause, env)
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

// isUsedFor reports whether one of uses is certain to have the value of each row that target writes.
func (r *storedRead) isUsedFor(target *access, uses []readUse) bool {
	return slices.ContainsFunc(uses, func(use readUse) bool {
		switch scan := use.scan; {
		case !strings.HasPrefix(target.branch, use.branch) || use.soleTarget != nil && use.soleTarget != target:
			return false
		case scan == nil || scan.isConsumed && (scan.enclosingScope == nil || use.isDecisive):
			return true
		default:
			return use.site == target.site && !scan.hasSeveralReferences && isJoinedByKey(target, r.reader)
		}
	})
}

// isStoredReadUsed reports whether a stored read of the column name in the rows of target is used.
// isCovered says whether a reader has all those rows. A decisive use may follow the write.
func (a *analyzer) isStoredReadUsed(target *access, name string, isCovered func(reader *access) bool) bool {
	column := tableColumn{target.table.RootOID, name}
	reads := a.storedReads[column]
	useCounts := map[*storedRead]int{}
	for _, read := range reads[max(0, len(reads)-maxReadCandidates):] {
		if !isCovered(read.reader) {
			continue
		}
		if read.isUsedFor(target, read.uses) {
			return true
		}
		useCounts[read] = len(read.uses)
	}
	proof := loopProof{column: column, writeNumber: len(a.writes)}
	if len(useCounts) == 0 || a.refutedProofs[proof] {
		return false
	}
	a.pendingUses = append(a.pendingUses, pendingProof{proof, func() bool {
		for read, useCount := range useCounts {
			if read.isUsedFor(target, slices.DeleteFunc(slices.Clone(read.uses[useCount:]), func(use readUse) bool { return !use.isDecisive })) {
				return true
			}
		}
		return false
	}})
	return true
}
