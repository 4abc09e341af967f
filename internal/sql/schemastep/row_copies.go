package schemastep

// A write can copy a whole row to another table, as INSERT INTO history SELECT NEW.* does. It fails
// while only one of the tables has a new column, so this file gives their columns one fence.

import (
	"slices"
	"strconv"
	"strings"
)

// maxSimilarTableCount is the most tables that are taken for a table and its copies. More with equal columns are those of tenants or shards.
const maxSimilarTableCount = 3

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

// combineColumnAdditions combines the steps that add columns to two tables, if one then has all the other's columns consecutively, or a trigger copies rows between them.
func (b *Block) combineColumnAdditions(steps []Step) []Step {
	columnNames := listColumnNames(b.current)
	var extendedTables []uint32
	for _, step := range steps {
		extendedTables = append(extendedTables, step.effect.extendedTables...)
	}
	extendedTables = slices.Compact(slices.Sorted(slices.Values(extendedTables)))
	isCopied := map[[2]uint32]bool{}
	for _, left := range extendedTables {
		similarTables := slices.DeleteFunc(slices.Clone(extendedTables), func(right uint32) bool { return !canCopyRows(columnNames, left, right) })
		for _, right := range extendedTables {
			isSimilar := slices.Contains(similarTables, right)
			if isSimilar && len(similarTables) < maxSimilarTableCount || left != right && b.hasCopyingTrigger(left, right, isSimilar) {
				isCopied[[2]uint32{left, right}] = true
			}
		}
	}
	canCopy := func(left, right uint32) bool {
		return isCopied[[2]uint32{left, right}] || isCopied[[2]uint32{right, left}]
	}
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
				isSimilar := canCopyRows(columnNames, earlier, later)
				if isSeparate && (b.hasCopyingTrigger(earlier, later, isSimilar) || b.hasCopyingTrigger(later, earlier, isSimilar)) {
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
// Unless their columns are similar, that must be a row's, as in NEW.*, which copies by position. Dynamic SQL can name any similar table.
func (b *Block) hasCopyingTrigger(source, target uint32, isSimilar bool) bool {
	star := ".*"
	if isSimilar {
		star = "*"
	}
	return slices.ContainsFunc(b.current, func(trigger Object) bool {
		if trigger.Kind != kindTrigger || trigger.TableOID != source {
			return false
		}
		_, name := parseTrigger(trigger)
		return slices.ContainsFunc(b.Functions, func(function FunctionSource) bool {
			if function.Name != name || !strings.Contains(function.Body, star) {
				return false
			}
			found, _ := ListIdentifiers(function.Body) // Code that cannot be scanned names no table.
			return isSimilar && slices.Contains(found.All, "execute") || slices.ContainsFunc(b.current, func(table Object) bool { return table.TableOID == target && slices.Contains(found.All, table.Table) })
		})
	})
}
