package execution

// This file decides, by a program's blind writes and by the new value, how the overwrite rule treats a write of a column.

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// blindColumn merges the blind writes of one writeSource to one column.
type blindColumn struct {
	name   string
	kind   footprint.BlindKind
	format string
	// hasAnyLiteral is true if every new value can be a constant. Otherwise those of literals can.
	hasAnyLiteral bool
	literals      literalSet
	// fallbacks is set if every other new value follows from current data.
	fallbacks literalSet
	// transferNumber and transferredValues are those of a write without IsTransferTarget.
	transferNumber    int
	transferredValues filter.Filter
	class             filter.Class
}

// relativeEvidence says how a write that can be a constant is told from a relative one.
type relativeEvidence struct {
	// acceptsEqualDifference is true if a write is relative that adds the same amount in both executions.
	acceptsEqualDifference bool
	// tracedLiterals are those of one rehearsal. Another execution can have other literals in their place.
	tracedLiterals literalSet
}

type literalSet map[imageValue]bool

// add returns s, or a new set if s is nil, with literals. A fraction can also be rounded to a column's scale.
func (s literalSet) add(literals []syntax.Literal) literalSet {
	const maxRoundedScale = 8
	if s == nil && len(literals) > 0 {
		s = literalSet{}
	}
	for _, literal := range literals {
		if literal.IsNull {
			s[valueNull] = true
			continue
		}
		s[newImageValue(&literal.Text)] = true
		for _, form := range listNormalForms(literal.Text) {
			s[form] = true
		}
		if day, isDate := parseDay(literal.Text); isDate { // A time zone can move the day.
			s[formatDay(day.AddDate(0, 0, -1))], s[formatDay(day.AddDate(0, 0, 1))] = true, true
		}
		if number, err := strconv.ParseFloat(literal.Text, 64); err == nil {
			for scale := range maxRoundedScale {
				// The second factor makes a tie round away from zero, whatever its binary representation.
				s[formatNumber(math.Round(number*math.Pow10(scale)*(1+1e-15))/math.Pow10(scale))] = true
			}
			s[formatNumber(number)] = true
			if realValue, err := strconv.ParseFloat(strconv.FormatFloat(number, 'g', -1, 32), 64); err == nil { // The output of type real.
				s[formatNumber(realValue)] = true
			}
		}
	}
	return s
}

func (s literalSet) contains(value imageValue) bool {
	if len(s) == 0 || s[value] {
		return len(s) > 0
	}
	number, isNumber := value.parseNumber()
	return isNumber && s[formatNumber(number)]
}

// containsText is contains for a whole text, which is nil for NULL. A type's output can differ from the literal.
func (s literalSet) containsText(text *string) bool {
	return len(s) > 0 && (s.contains(newImageValue(text)) ||
		text != nil && slices.ContainsFunc(listNormalForms(*text), func(form imageValue) bool { return s[form] }))
}

// listNormalForms returns values that are equal for the input and the output of a number, a time, JSON or padded text.
func listNormalForms(text string) []imageValue {
	forms := []imageValue{newImageValue(new(strings.TrimRight(text, " ")))}
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		return append(forms, formatNumber(number))
	}
	if day, isDate := parseDay(text); isDate {
		return append(forms, formatDay(day))
	}
	var document any
	if json.Unmarshal([]byte(text), &document) == nil {
		encoded, _ := json.Marshal(document) //nolint:errchkjson // It was decoded from JSON.
		return append(forms, newImageValue(new(string(encoded))))
	}
	return forms
}

func parseDay(text string) (time.Time, bool) {
	day, err := time.Parse(time.DateOnly, text[:min(len(text), len(time.DateOnly))])
	return day, err == nil
}

func formatDay(day time.Time) imageValue { return imageValue("day " + day.Format(time.DateOnly)) }

func formatNumber(number float64) imageValue {
	return imageValue(string(prefixText) + strconv.FormatFloat(number, 'g', 15, 64))
}

// listBlindColumns returns the columns of root that are recorded for the writes of statementIndex.
func listBlindColumns(program *Program, root *catalog.Table, statementIndex int) (columns []blindColumn) {
	var writes []BlindWrite
	for _, write := range program.BlindWrites {
		if (write.StatementIndex == statementIndex || write.Kind == footprint.BlindExempt) && write.CanReach(root) {
			writes = append(writes, write)
		}
	}
	for _, column := range root.Columns {
		merged := blindColumn{name: column.Name, format: getValueFormat(program.Catalog, column), class: filter.GetClass(column.TypeOID)}
		readsOldValue := slices.ContainsFunc(writes, func(write BlindWrite) bool { return write.ReadsOldValue && slices.Contains(write.Columns, column.Name) })
		isGuarded := slices.ContainsFunc(writes, func(write BlindWrite) bool { return slices.Contains(write.GuardedColumns, column.Name) })
		for _, write := range writes {
			if isGuarded && (write.Table == "" || write.IsTraced || write.ReadsOldValue) { // These describe the hidden writes.
				continue
			}
			if write.Table == "" && (!readsOldValue || !write.HasLiteralValues) || slices.Contains(write.Columns, column.Name) {
				merged.addWrite(write)
			}
		}
		if merged.kind != 0 && merged.kind != footprint.BlindExempt && !column.IsGenerated {
			columns = append(columns, merged)
		}
	}
	return columns
}

func (c *blindColumn) addWrite(write BlindWrite) {
	c.kind = max(c.kind, write.Kind)
	if write.TransferNumber != 0 && !write.IsTransferTarget {
		c.transferNumber, c.transferredValues = write.TransferNumber, write.TransferredValues
		c.class = cmp.Or(write.TransferredClass, c.class)
	}
	if write.IsOtherwiseCurrent {
		c.fallbacks = c.fallbacks.add(write.Literals)
	}
	if !write.HasLiteralValues {
		return
	}
	c.hasAnyLiteral = c.hasAnyLiteral || len(write.Literals) == 0
	c.literals = c.literals.add(write.Literals)
}

// mergeRelativeEvidence returns the evidence for the columns of root, by name.
func mergeRelativeEvidence(program *Program, root *catalog.Table) map[string]relativeEvidence {
	merged := map[string]relativeEvidence{}
	for _, write := range program.BlindWrites {
		if !write.MayBeRelative || !write.CanReach(root) {
			continue
		}
		names := write.Columns
		if write.Table == "" {
			names = root.ListColumnNames()
		}
		for _, name := range names {
			evidence := relativeEvidence{acceptsEqualDifference: true, tracedLiterals: merged[name].tracedLiterals}
			if write.IsTraced {
				evidence.tracedLiterals = evidence.tracedLiterals.add(write.Literals)
			}
			merged[name] = evidence
		}
	}
	return merged
}

// classifyWrite returns the kind of a write whose new value is after.
func (c blindColumn) classifyWrite(after *string) footprint.BlindKind {
	switch {
	case c.fallbacks != nil && !c.fallbacks.containsText(after):
		return footprint.BlindPreceding
	case c.hasAnyLiteral || c.literals.containsText(after):
		return kindLiteral
	}
	return c.kind
}
