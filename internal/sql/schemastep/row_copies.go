package schemastep

// A write can copy a whole row to another table, as INSERT INTO history SELECT NEW.* does. It fails
// while only one of the tables has a new column, so this file gives their columns one fence.

import (
	"slices"
	"strconv"
	"strings"
)

// listColumnNames returns the column names of each table by its OID, in their order. Each name is between two NUL bytes.
func listColumnNames(objects []Object) map[uint32]string {
	getNumber := func(column Object) int {
		text, _, _ := strings.Cut(column.Properties, " ")
		number, _ := strconv.Atoi(text) // The properties begin with attnum.
		return number
	}
	columns := slices.DeleteFunc(slices.Clone(objects), func(object Object) bool { return object.Kind != kindColumn })
	slices.SortFunc(columns, func(left, right Object) int { return getNumber(left) - getNumber(right) })
	names := map[uint32]string{}
	for _, column := range columns {
		names[column.TableOID] += "\x00" + column.Name + "\x00"
	}
	return names
}

// canCopyRows takes the result of listColumnNames.
func canCopyRows(columnNames map[uint32]string, left, right uint32) bool {
	return left != right && (strings.Contains(columnNames[left], columnNames[right]) || strings.Contains(columnNames[right], columnNames[left]))
}

// combineColumnAdditions combines the steps that add columns to two tables, if in after one table has all the other's columns consecutively.
func combineColumnAdditions(steps []Step, after []Object) []Step {
	columnNames := listColumnNames(after)
	var extendedTables []uint32
	for _, step := range steps {
		extendedTables = append(extendedTables, step.effect.extendedTables...)
	}
	canCopy := func(left, right uint32) bool { return canCopyRows(columnNames, left, right) }
	isRelated := func(earlier, later Step) bool {
		return slices.ContainsFunc(earlier.effect.extendedTables, func(left uint32) bool {
			return slices.ContainsFunc(later.effect.extendedTables, func(right uint32) bool {
				return canCopy(left, right) || left == right && slices.ContainsFunc(extendedTables, func(other uint32) bool { return canCopy(left, other) })
			})
		})
	}
	hasBuilds := func(step Step) bool { return len(step.Builds) > 0 }
	for first := 0; first < len(steps); first++ {
		for index := first + 1; index < len(steps); index++ {
			step := steps[index]
			if hasBuilds(steps[first]) || hasBuilds(step) || !isRelated(steps[first], step) {
				continue
			}
			between := steps[first+1 : index]
			canPrecede := step.effect.kind == effectAddition && !slices.ContainsFunc(between, func(other Step) bool {
				if other.effect.kind == effectAddition && len(other.effect.extendedTables) > 0 && other.LastLine == 0 {
					return slices.Contains(step.effect.extendedTables, other.effect.extendedTables[0])
				}
				return other.effect.kind > effectRule || step.usesObjectOf(other)
			})
			switch {
			case canPrecede:
				steps = slices.Concat(steps[:first], []Step{combineSteps([]Step{steps[first], step})}, between, steps[index+1:])
				index--
			case !slices.ContainsFunc(between, hasBuilds):
				steps = slices.Concat(steps[:first], []Step{combineSteps(steps[first : index+1])}, steps[index+1:])
				index = first
			}
		}
	}
	return steps
}

// checkColumnAdditions returns a *DivisionError if separate parts add columns to two tables between which a trigger can copy rows.
func (b *Block) checkColumnAdditions(steps []Step) error {
	columnNames := listColumnNames(b.current)
	for _, step := range steps {
		for _, later := range step.effect.extendedTables {
			for earlier, line := range b.extensionLines {
				isSeparate := !slices.Contains(step.effect.extendedTables, earlier)
				if isSeparate && canCopyRows(columnNames, earlier, later) && (b.hasCopyingTrigger(earlier, later) || b.hasCopyingTrigger(later, earlier)) {
					return &DivisionError{line, step.Line, "a trigger that copies rows between their tables could fail a customer's write between them"}
				}
			}
		}
		for _, table := range step.effect.extendedTables {
			b.extensionLines = setLine(b.extensionLines, table, step.Line)
		}
	}
	return nil
}

// hasCopyingTrigger reports whether the function of a trigger of the table source names the table target, and has a star.
func (b *Block) hasCopyingTrigger(source, target uint32) bool {
	return slices.ContainsFunc(b.current, func(trigger Object) bool {
		if trigger.Kind != kindTrigger || trigger.TableOID != source {
			return false
		}
		_, name := parseTrigger(trigger)
		return slices.ContainsFunc(b.Functions, func(function FunctionSource) bool {
			if function.Name != name || !strings.Contains(function.Body, "*") {
				return false
			}
			found, _ := ListIdentifiers(function.Body) // Code that cannot be scanned names no table.
			return slices.ContainsFunc(b.current, func(table Object) bool { return table.TableOID == target && slices.Contains(found.All, table.Table) })
		})
	})
}
