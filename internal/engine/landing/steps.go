package landing

import (
	"slices"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/relational"
)

// maxReorderedSteps bounds the pairwise comparison of steps. A longer file keeps its order.
const maxReorderedSteps = 2500

// step has what the planner and the executor know about one step of a program.
type step struct {
	plan.Step
	id      execution.Step
	origin  footprint.Origin
	rewrite rehearsal.Rewrite
	// tree is nil if the step can only run as written.
	tree *relational.Tree
	// anchor is the table whose key divides the step, or nil.
	anchor *catalog.Table
	// uses is the union of the footprint's groups for the step.
	uses footprint.UseGroup
	// mayChangeMeaning is true if the step or an earlier one can change a setting or hide a name.
	mayChangeMeaning bool
	// alignedSuccessors is the inverse of AlignedPredecessors.
	alignedSuccessors []int
	// addedInputs lists the tables of tree into which earlier steps insert, if CanRestrictEarly is true.
	addedInputs []*relational.Input
	// generatesUnrangedValues is true if the step reads the clock, or advances a sequence that has no range.
	generatesUnrangedValues bool
	// isReplay is true if the step replays the update queue of anchor.
	isReplay bool
	// staleView is the state of the step's view at its newest stale keys, and equalStaleCount the number of consecutive tries that had it.
	staleView       viewState
	equalStaleCount int
}

func listOrigins(file *proposal.File) (origins []footprint.Origin) {
	parts := []footprint.Part{footprint.PartChange, footprint.PartCheck, footprint.PartEffect}
	for partIndex, count := range []int{len(file.Statements), len(file.Checks), len(file.Effects)} {
		for index := range count {
			origins = append(origins, footprint.Origin{Part: parts[partIndex], Index: index})
		}
	}
	return origins
}

// listPlainSteps returns steps that run as written and in the file's order.
func listPlainSteps(program *execution.Program, evidence *rehearsal.Evidence) []*step {
	var steps []*step
	origins := listOrigins(program.File)
	for index, id := range program.ListSteps() {
		current := &step{id: id, origin: origins[index]}
		current.Step = plan.Step{IsQuery: id.Kind != execution.StepStatement, Duration: evidence.Durations[index], LocksRows: true}
		current.NeedsFence = !current.IsQuery && program.File.IsAfterTableLock(index)
		if index > 0 {
			current.Predecessors = []int{index - 1}
		}
		steps = append(steps, current)
	}
	return steps
}

// listSteps returns the steps with every freedom that evidence proves for them.
func listSteps(program *execution.Program, evidence *rehearsal.Evidence) []*step {
	steps := listPlainSteps(program, evidence)
	collectUses(steps, evidence.Footprint)
	if len(steps) > maxReorderedSteps {
		return steps
	}
	uses := evidence.Footprint.IndexUses()
	for index, current := range steps {
		current.LocksRows = current.uses.IsOpaque || slices.ContainsFunc(current.uses.Tables, isLockingUse)
		current.generatesUnrangedValues = current.uses.GeneratesUnrangedValues(evidence.Footprint.RangedSequences)
		if index < len(evidence.Rewrites) && (current.IsQuery || !uses.GeneratesValuesUnderOwnLock(index)) {
			current.setRewrite(evidence.Rewrites[index], program.Catalog, uses, temporaryFills{program: program, steps: steps[:index]})
		}
		current.setReplay(program)
		addDependencies(steps, index, uses)
		if current.CanRestrictEarly {
			requirePreparedInputs(steps, index, program.Catalog, uses)
		}
	}
	orderReplays(steps, program.Queue)
	return steps
}

func collectUses(steps []*step, executed *footprint.Footprint) {
	byOrigin := map[footprint.Origin]*footprint.UseGroup{}
	for _, current := range steps {
		byOrigin[current.origin] = &current.uses
	}
	for _, group := range executed.Uses {
		for _, origin := range group.Origins {
			total := byOrigin[origin]
			total.Tables = append(total.Tables, group.Tables...)
			total.Add(group.SessionUse)
		}
	}
	hasNewMeaning := false
	for _, current := range steps {
		hasNewMeaning = hasNewMeaning || executed.ChangesMeaning && (current.uses.IsOpaque || current.uses.IsBarrier)
		current.mayChangeMeaning = hasNewMeaning
	}
}

func isLockingUse(use footprint.TableUse) bool {
	return use.Kind == footprint.UseUpdate || use.Kind == footprint.UseDelete
}

func isWritingUse(use footprint.TableUse) bool {
	return isLockingUse(use) || use.Kind == footprint.UseInsert
}

// hasUse reports whether the step can use table in one of the given ways.
func (s *step) hasUse(table *catalog.Table, kinds ...footprint.UseKind) bool {
	return slices.ContainsFunc(s.uses.Tables, func(use footprint.TableUse) bool {
		return use.RootOID == table.OID && slices.Contains(kinds, use.Kind)
	})
}

func (s *step) setRewrite(rewrite rehearsal.Rewrite, tables *catalog.Catalog, uses *footprint.UseIndex, fills temporaryFills) {
	s.rewrite = rewrite
	if rewrite.IsInert {
		s.Duration = 0
	}
	if rewrite.Analysis == nil {
		return
	}
	tree, err := relational.Lower(rewrite.Analysis)
	if err != nil {
		s.rewrite.Restriction = err.Error()
		return
	}
	if fills.isOrderLost(tree, s) {
		s.rejectView("it depends on the order of a temporary table, without an ORDER BY")
		return
	}
	s.tree = tree
	if uncovered := findUncoveredTable(tree, tables); uncovered != nil {
		s.rejectView("the change feed does not cover " + uncovered.QualifiedName)
		rewrite = s.rewrite
	}
	for _, input := range tree.ListInputs() {
		if input.Kind == relational.InputTable && input.HasMoneyKey() {
			s.rejectView("the change feed identifies the rows of " + input.Name + " by a money value, whose text depends on lc_monetary")
			rewrite = s.rewrite
		}
	}
	if name := rewrite.Analysis.FoldableFunction; name != "" {
		s.rejectView("the function " + name + " reads a table in IMMUTABLE code")
		rewrite = s.rewrite
	}
	if !rewrite.IsViewKept {
		s.ScanDuration = rewrite.ScanDuration
	}
	s.KeyedDuration = rewrite.KeyedDuration
	s.FixedDuration = rewrite.FixedDuration
	s.CanRepair = rewrite.HasView
	if s.IsQuery {
		s.anchor = s.findImageAnchor(tables)
		s.CanDivide = s.anchor != nil && rewrite.HasParts
		return
	}
	s.CanRestrictEarly = rewrite.HasView && tree.IsWrite() && len(tree.ListUntrackedOIDs()) == 0
	s.CanDivide = tree.IsWrite() && tree.IsDivisible() && uses.IsDivisible(s.origin) && !fills.insertsSortedRows(tree) && !s.mustFollowOwnLocks()
	if s.CanDivide {
		s.anchor = s.findAnchor(tables)
	}
	s.HasAnchor = s.anchor != nil && rewrite.HasParts && tree.GetPreparation() == ""
	s.LocksAnchor = s.anchor != nil && s.hasUse(s.anchor, footprint.UseUpdate, footprint.UseDelete)
}

// findUncoveredTable returns a table of tree whose changes would never reach a view, or nil.
func findUncoveredTable(tree *relational.Tree, tables *catalog.Catalog) *catalog.Table {
	for _, input := range tree.ListInputs() {
		for _, leaf := range tables.ListLeaves(input.OID) {
			if input.Kind == relational.InputTable && !leaf.IsCovered() {
				return leaf
			}
		}
	}
	return nil
}

// findKeyedTable returns the root table that input is, if their keys are the same and are identified by their text.
func findKeyedTable(input *relational.Input, tables *catalog.Catalog) *catalog.Table {
	if input == nil {
		return nil
	}
	table := tables.GetRoot(input.OID)
	if table == nil || table.OID != input.OID || !slices.Equal(table.Key, input.KeyColumns) || !hasCanonicalKeyText(table) ||
		slices.ContainsFunc(tables.ListLeaves(table.OID), func(leaf *catalog.Table) bool { return leaf.RootOID != table.OID }) {
		return nil
	}
	return table
}

// findAnchor returns the table of the tree's key if no part of the statement can read
// what a part for other keys has written.
func (s *step) findAnchor(tables *catalog.Catalog) *catalog.Table {
	target := s.tree.GetTarget()
	anchor := findKeyedTable(target, tables)
	if anchor == nil || s.hasUse(anchor, footprint.UseInsert) || (target.ScanCount != 1 && s.writesCrossKeyColumns(anchor)) {
		return nil
	}
	for _, use := range s.uses.Tables {
		changesKey := use.Kind == footprint.UseUpdate && slices.ContainsFunc(anchor.Key, func(name string) bool { return slices.Contains(use.Columns, name) })
		if use.RootOID == anchor.OID && (changesKey || (isLockingUse(use) && !use.IsOwn)) {
			return nil
		}
	}
	for _, input := range s.tree.ListInputs() {
		root := tables.GetRoot(input.OID)
		if input != target && input.Kind == relational.InputTable &&
			(root == nil || root == anchor || s.hasUse(root, footprint.UseInsert, footprint.UseUpdate, footprint.UseDelete)) {
			return nil
		}
	}
	return anchor
}

// writesCrossKeyColumns reports whether a statement that reads anchor more than once can
// change, in one key's row, what it reads for another key.
func (s *step) writesCrossKeyColumns(anchor *catalog.Table) bool {
	names, isKnown := s.tree.ListCrossKeyColumns()
	isRead := func(name string) bool { return slices.Contains(names, name) }
	return !isKnown || anchor.HasRowSecurity || s.hasUse(anchor, footprint.UseDelete) || slices.ContainsFunc(s.uses.Tables, func(use footprint.TableUse) bool {
		return use.RootOID == anchor.OID && use.Kind == footprint.UseUpdate && slices.ContainsFunc(use.Columns, isRead)
	})
}

// findImageAnchor returns the table if the query treats the old and new rows of each of
// its keys separately, and does not read the table itself.
func (s *step) findImageAnchor(tables *catalog.Catalog) *catalog.Table {
	anchor := findKeyedTable(s.tree.GetImageTarget(), tables)
	if anchor == nil || s.uses.IsOpaque || s.uses.IsBarrier || s.hasUse(anchor, footprint.UseScan) {
		return nil
	}
	return anchor
}

// addDependencies compares steps[index] with each earlier step.
func addDependencies(steps []*step, index int, uses *footprint.UseIndex) {
	current := steps[index]
	current.Predecessors = nil
	for earlierIndex, earlier := range steps[:index] {
		if earlier.rewrite.IsInert || current.rewrite.IsInert {
			continue
		}
		dependency := uses.GetDependency(earlier.origin, current.origin)
		sharesState := dependency.SharesSequence || dependency.SharesSessionState ||
			(!current.IsQuery && (earlier.usesNoTable() || current.usesNoTable()))
		sharesTable := len(dependency.OwnTables)+len(dependency.NestedTables) > 0
		followsLocks := current.mustFollowLocksOf(earlier)
		if !sharesState && !sharesTable && !followsLocks {
			continue
		}
		if !sharesState && !followsLocks && current.isAlignedWith(earlier, dependency) {
			current.AlignedPredecessors = append(current.AlignedPredecessors, earlierIndex)
			earlier.alignedSuccessors = append(earlier.alignedSuccessors, index)
		} else {
			current.Predecessors = append(current.Predecessors, earlierIndex)
		}
	}
}

// usesNoTable is true for a statement such as NOTIFY or a call of pg_advisory_xact_lock,
// whose purpose no footprint shows. It keeps its position.
func (s *step) usesNoTable() bool {
	return len(s.uses.Tables)+len(s.uses.TemporaryReads)+len(s.uses.TemporaryWrites) == 0
}

// readsLocals reports whether the step's tree reads a temporary table or a row image.
func (s *step) readsLocals() bool {
	return slices.ContainsFunc(s.tree.ListInputs(), func(input *relational.Input) bool { return input.Kind != relational.InputTable })
}

func (s *step) listInputsWrittenBy(earlier *step, tables *catalog.Catalog) []*relational.Input {
	return slices.DeleteFunc(slices.Clone(s.tree.ListInputs()), func(input *relational.Input) bool {
		root := tables.GetRoot(input.OID)
		return input.Kind != relational.InputTable || (root != nil && !slices.ContainsFunc(earlier.uses.Tables, func(use footprint.TableUse) bool {
			return use.RootOID == root.OID && changesInput(use, root, input)
		}))
	})
}

// changesInput reports whether use, which is of root, can change what input reads.
func changesInput(use footprint.TableUse, root *catalog.Table, input *relational.Input) bool {
	if use.Kind != footprint.UseUpdate || len(root.Key) == 0 || input.HasHiddenReads {
		return isWritingUse(use)
	}
	return slices.ContainsFunc(slices.Concat(input.ReadColumns, input.KeyColumns), func(name string) bool {
		index := root.FindColumn(name) // Every update changes the system columns.
		return index < 0 || root.Columns[index].IsGenerated || slices.Contains(use.Columns, name)
	})
}

// isAlignedWith reports whether the step depends on earlier only through equal keys of its anchor.
func (s *step) isAlignedWith(earlier *step, dependency footprint.Dependency) bool {
	if s.anchor == nil {
		return false
	}
	anchorOIDs := []uint32{s.anchor.OID}
	if s.IsQuery {
		return slices.Equal(slices.Compact(slices.Concat(dependency.OwnTables, dependency.NestedTables)), anchorOIDs)
	}
	return earlier.anchor == s.anchor && !s.isReplay && !earlier.isReplay && s.tree.GetTarget().ScanCount == 1 && earlier.tree.GetTarget().ScanCount == 1 &&
		len(dependency.NestedTables) == 0 && slices.Equal(dependency.OwnTables, anchorOIDs)
}

// rejectView keeps later plans from using the step's view. Its dependencies stay valid.
func (s *step) rejectView(restriction string) {
	s.CanRepair = false
	s.CanRestrictEarly = false
	s.rewrite.HasView = false
	s.rewrite.Restriction = restriction
}

// rejectParts keeps them from dividing it without a view.
func (s *step) rejectParts(restriction string) {
	s.HasAnchor = false
	s.CanDivide = s.CanDivide && !s.IsQuery
	s.rewrite.HasParts = false
	s.rewrite.Restriction = restriction
}
