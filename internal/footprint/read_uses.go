package footprint

// This file decides which reads of an earlier statement exempt a write from the overwrite rule. A read
// does so only by its effect: it decides whether the write runs, the write's statement uses it, or
// another write transfers its value. A result that is discarded or printed has none.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// statementReads has the reads of one SQL statement or PL/pgSQL expression, without those of the code that it invokes.
type statementReads struct {
	accesses []*access
	// flows has the stored reads that it certainly uses.
	flows []readFlow
}

// listAccesses returns nil if s is nil.
func (s *statementReads) listAccesses() []*access {
	if s == nil {
		return nil
	}
	return s.accesses
}

// readUse exempts the writes that match all of its set fields.
type readUse struct {
	// branch must be a prefix of the write's.
	branch string
	// statement must be the write's, and temporaryName a table that the write's site reads.
	statement     *statementReads
	temporaryName string
	// scan is that of the readFlow.
	scan *selection
	// soleTarget is set if the value flows back into its column. It is lost if a later write replaces it.
	soleTarget *access
	// coversEarlierWrites is true for an exception and for a transfer.
	coversEarlierWrites bool
}

// recordUse records that env's statement uses the stored value of c.
func (c *column) recordUse(env environment) {
	for _, flow := range c.listStoredReads(env) {
		use := readUse{statement: env.statement, scan: flow.scan}
		if assigned := env.assignedColumn; assigned != nil && assigned.isColumnOf(flow.read.reader, flow.read.name) {
			use.soleTarget = assigned.access
		} else if env.isPrinted(flow.read.reader, flow.read.name) || assigned != nil && flow.kind == flowFormatted {
			continue
		}
		if flow.addUse(use, env.branch); !slices.Contains(env.statement.flows, flow) {
			env.statement.flows = append(env.statement.flows, flow)
		}
	}
}

// restrictTo returns f for the code in branch, or in its own branch if that lies inside.
func (f readFlow) restrictTo(branch string) readFlow {
	if !strings.HasPrefix(f.branch, branch) {
		f.branch = branch
	}
	return f
}

// addUse adds use, which is evaluated in branch, to the read of f.
func (f readFlow) addUse(use readUse, branch string) {
	use.branch = f.restrictTo(branch).branch
	if uses := f.read.uses; len(uses) == 0 || uses[len(uses)-1] != use {
		f.read.uses = append(f.read.uses, use)
	}
}

// listTestedReads returns the reads that env's statement has proven so far. Its rows depend on them.
func (a *analyzer) listTestedReads(env environment) []readFlow {
	if env.statement == nil {
		return nil
	}
	flows := slices.Clone(env.statement.flows)
	for _, reader := range env.statement.accesses {
		for _, name := range reader.provenColumns {
			flows = append(flows, readFlow{read: a.getStoredRead(reader, name)})
		}
	}
	return convertToTests(flows)
}

// convertToTests returns the flows, outside temporary tables, as those of a condition.
func convertToTests(flows []readFlow) (tests []readFlow) {
	for _, flow := range flows {
		flow.kind = flowTested
		if flow.scan == nil && len(tests) < maxReadCandidates && !slices.Contains(tests, flow) {
			tests = append(tests, flow)
		}
	}
	return tests
}

// conditionReads has the reads that certainly have a part in each outcome of a condition in branch.
type conditionReads struct {
	branch    string
	byOutcome map[bool][]readFlow
}

// outcomeReads has the conditions of one body by the index of their fragment.
type outcomeReads map[int]conditionReads

// listControllingReads returns the reads of outer and those that decide whether fragment runs.
func (o outcomeReads) listControllingReads(fragment syntax.Fragment, outer []readFlow) []readFlow {
	for _, outcome := range fragment.Controls {
		outer = append(slices.Clip(outer), o[outcome.FragmentIndex].byOutcome[outcome.IsTrue]...)
	}
	return outer[:min(len(outer), maxReadCandidates)]
}

// listSelectingReads returns the reads that decide in both outcomes of a condition around fragment, and
// so whether a variable that it assigns gets that value or keeps another.
func (o outcomeReads) listSelectingReads(fragment syntax.Fragment) (flows []readFlow) {
	for _, outcome := range fragment.Controls {
		condition := o[outcome.FragmentIndex]
		for _, flow := range intersectFlows(condition.byOutcome[true], condition.byOutcome[false]) {
			flows = append(flows, flow.restrictTo(condition.branch))
		}
	}
	return flows
}

// recordOutcomes handles env's fragment, which is at index, if it is a condition or the header of a loop.
func (a *analyzer) recordOutcomes(index int, outcomes outcomeReads, env environment) {
	fragment := env.location.Fragment
	if !env.provesReads || !fragment.IsCondition && !fragment.IsLoopHeader {
		return
	}
	condition := getSoleTarget(fragment.Node)
	listReads := func(isTrue bool) []readFlow {
		return a.listReadFlows(deriveColumn("", a.newColumnSearch(env).listTestedColumns(condition, isTrue)...), env)
	}
	ifTrue := convertToTests(append(a.listTestedReads(env), listReads(true)...))
	ifFalse := ifTrue
	if !fragment.IsCondition || condition == nil || hasConnective(condition) {
		ifFalse = convertToTests(listReads(false))
	}
	outcomes[index] = conditionReads{env.branch, map[bool][]readFlow{true: ifTrue, false: ifFalse}}
	exit := fragment.Exit
	if exit == nil {
		return
	}
	branch := env.branch
	if exit.IsInClause {
		branch = getOuterBranch(branch)
	}
	// A jump between an earlier write and this condition can skip it.
	coversEarlierWrites := exit.IsError && !exit.IsInClause && !env.location.Body.HasReturn && !env.location.Body.HasLoop
	for _, flow := range outcomes[index].byOutcome[exit.ContinuesIfTrue] {
		flow.addUse(readUse{coversEarlierWrites: coversEarlierWrites}, branch)
	}
}

// getOuterBranch returns branch without its innermost statement list.
func getOuterBranch(branch string) string {
	return branch[:strings.LastIndex(strings.TrimSuffix(branch, "/"), "/")+1]
}

// hasConnective reports whether condition is AND or OR, below any number of NOT.
func hasConnective(condition *pg.Node) bool {
	expression := condition.GetBoolExpr()
	return expression != nil && (expression.Boolop != pg.BoolExprType_NOT_EXPR || hasConnective(expression.Args[0]))
}

// recordSelectedRows records that the reads of env's statement select the rows of the temporary table name.
func (a *analyzer) recordSelectedRows(name string, env environment) {
	for _, flow := range a.listTestedReads(env) {
		flow.addUse(readUse{temporaryName: name}, env.branch)
	}
}

// isUsedFor reports whether one of uses is certain to have the value of each row that target writes.
func (r *storedRead) isUsedFor(target *access, uses []readUse) bool {
	return slices.ContainsFunc(uses, func(use readUse) bool {
		switch scan := use.scan; {
		case !strings.HasPrefix(target.branch, use.branch) || use.soleTarget != nil && use.soleTarget != target:
			return false
		case use.statement != nil && use.statement != target.statement:
			return false
		case use.temporaryName != "":
			isSingleRow := r.reader.selection != nil && r.reader.selection.isSingleRow
			mayJoinByTupleID := target.readsVersion && r.reader.readsVersion
			return slices.Contains(target.site.sessionUse.TemporaryReads, use.temporaryName) && !slices.Contains(r.extendedTables, use.temporaryName) &&
				(isSingleRow || mayJoinByTupleID || canSelectByKey(target, r.reader, map[*access]bool{}))
		case scan == nil || scan.isConsumed && (scan.enclosingScope == nil || use.statement != nil):
			return true
		default:
			return use.statement != nil && !scan.hasSeveralReferences && isJoinedByKey(target, r.reader)
		}
	})
}

// isStoredReadUsed reports whether one of reads, which have all rows of target, has an effect that exempts its write.
func (a *analyzer) isStoredReadUsed(target *access, reads []*storedRead, env environment) bool {
	reads = slices.DeleteFunc(slices.Clone(reads), func(read *storedRead) bool { return selectsOtherRowsByArray(target, read.reader) })
	useCounts := map[*storedRead]int{}
	for _, read := range reads {
		if read.isUsedFor(target, read.uses) || slices.ContainsFunc(env.controllingReads, func(flow readFlow) bool {
			return flow.read == read && strings.HasPrefix(target.branch, flow.branch)
		}) {
			return true
		}
		useCounts[read] = len(read.uses)
	}
	if len(reads) == 0 {
		return false
	}
	proof := loopProof{column: tableColumn{target.table.RootOID, reads[0].name}, writeNumber: len(a.writes)}
	if a.refutedProofs[proof] {
		return false
	}
	a.pendingUses = append(a.pendingUses, pendingProof{proof, func() bool {
		return slices.ContainsFunc(reads, func(read *storedRead) bool {
			return read.isUsedFor(target, slices.DeleteFunc(slices.Clone(read.uses[useCounts[read]:]), func(use readUse) bool { return !use.coversEarlierWrites }))
		})
	}})
	return true
}
