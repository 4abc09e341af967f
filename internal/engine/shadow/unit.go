package shadow

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/model"
)

// unit is a set of keys, and the steps that are executed for each of them. The keys are those
// of a table's rows, or else values of a query's output. A unit without key columns has one key.
type unit struct {
	number int
	table  *table
	// keyTypes has a NULL with the type of each key column, if table is nil.
	keyTypes []string
	// description names the unit in messages.
	description string
	// steps are in the order of the file. Statements come first.
	steps []*stagedStep
	// copyGuards run between the removal of a repair's keys from the copies and their storing.
	copyGuards []*stagedStep
	fragments  []*fragment
	lookups    []lookup
	// inputs are the units whose derived tables its steps read.
	inputs []*unit
	// isConstant is true for the unit of the inserts that read no table. It is never repaired.
	isConstant bool
	// generatesUnderRowLock is true if rule 2 of lock_order.go applies to the unit.
	generatesUnderRowLock bool
	// joinsByKey is true if a step joins two relations of the workspace.
	joinsByKey bool
}

type stepKind int

const (
	// kindWrite changes the workspace.
	kindWrite stepKind = iota
	// kindCheck is a check of the proposal, and kindGuard one of pgland's own.
	kindCheck
	kindGuard
	// kindExport and kindEffect store their rows in a derived table.
	kindExport
	kindEffect
)

// formatter returns SQL for a workspace.
type formatter func(workspace) string

// stagedStep is one statement that a batch of a unit executes.
type stagedStep struct {
	// Step is the part of the file that it comes from.
	execution.Step
	kind   stepKind
	format formatter
	// formatOrigins returns, for a check or a guard, the keys that violate it.
	formatOrigins formatter
	// violation is the refusal of a guard.
	violation *model.Refusal
	derived   *derivedTable
	// projection, unless it is nil, can replace a write.
	projection *projection
	// position is that of a write to a table's own rows, and otherwise 0.
	position            int
	isOmittedFromMirror bool
}

func (s *stagedStep) isQuery() bool { return s.Kind != execution.StepStatement }

var errCycle = errors.New("units depend on each other")

func (p *planner) addUnit(description string) *unit {
	added := &unit{number: p.takeNumber(), description: description}
	p.units = append(p.units, added)
	return added
}

func (p *planner) getTableUnit(t *table) *unit {
	if t.unit == nil {
		t.unit = p.addUnit(t.QualifiedName)
		t.unit.table = t
	}
	return t.unit
}

func (p *planner) getConstantUnit() *unit {
	if p.constants == nil {
		p.constants = p.addUnit("the rows of VALUES")
		p.constants.isConstant = true
	}
	return p.constants
}

func (p *planner) addStep(owner *unit, step stagedStep) {
	step.Step = p.step
	owner.steps = append(owner.steps, &step)
}

func (u *unit) hasOneKey() bool { return u.table == nil && len(u.keyTypes) == 0 }

// isMirrored is true if the mirror executes the unit's statements.
func (u *unit) isMirrored() bool { return u.table != nil && u.table.isModified() }

// dependsOn is true if u is other, or must be staged after it. Both may be nil.
func (u *unit) dependsOn(other *unit) bool {
	return u != nil && (u == other || slices.ContainsFunc(u.inputs, func(input *unit) bool { return input.dependsOn(other) }))
}

func (u *unit) addInput(input *unit) error {
	if input.dependsOn(u) {
		cause := unsupported.New("Make that statement a separate proposal.",
			"it changes a row of %s according to other rows of it that the proposal has already changed, or to results that depend on them", u.description)
		return fmt.Errorf("%w%.0w", cause, errCycle)
	}
	u.inputs = addDistinct(u.inputs, input)
	return nil
}

func (p *plan) sortUnits() {
	var sorted []*unit
	var add func(*unit)
	add = func(next *unit) {
		if slices.Contains(sorted, next) {
			return
		}
		for _, input := range next.inputs {
			add(input)
		}
		sorted = append(sorted, next)
	}
	for _, next := range p.units {
		add(next)
	}
	p.units = sorted
}

func (u *unit) listDerivedTables() []*derivedTable {
	var tables []*derivedTable
	for _, step := range u.steps {
		if step.derived != nil {
			tables = append(tables, step.derived)
		}
	}
	return tables
}
