package execution

// This file finds the transfers that an execution has made. See [footprint.BlindWrite.TransferNumber].

import (
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/model"
)

// rowColumn is one column of the row with the identity key.
type rowColumn struct{ key, name string }

// transferTarget is a [BlindWrite] with IsTransferTarget.
type transferTarget struct {
	number   int
	columns  []string
	literals literalSet
}

func indexTransferTargets(program *Program) map[transferSource][]transferTarget {
	targets := map[transferSource][]transferTarget{}
	for _, write := range program.BlindWrites {
		if source := (transferSource{write.StatementIndex, write.Table}); write.IsTransferTarget {
			targets[source] = append(targets[source], transferTarget{write.TransferNumber, write.Columns, literalSet(nil).add(write.Literals)})
		}
	}
	return targets
}

// transferSource has the StatementIndex and the Table of a [BlindWrite].
type transferSource struct {
	statementIndex int
	table          string
}

// amount is the absolute value of a number as a reduced fraction, or any other value.
type amount imageValue

// transferredValue has the amounts of which a transfer must write one: an old value, and what its write has subtracted.
type transferredValue struct {
	number  int
	amounts []amount
}

// transferEvidence has the writes of one BlindWrite.TransferNumber.
type transferEvidence struct {
	acceptsAnyAmount, hasTargetRow bool
	// sourceCounts and targetCounts count the writes that have an amount. Beyond maxImageRows amounts, the latter adds none.
	sourceCounts, targetCounts map[amount]int
	// oldTotal and newTotal are the sums of the source's numbers. They are immutable.
	oldTotal, newTotal *big.Rat
}

func newTransferEvidence(program *Program) map[int]*transferEvidence {
	transfers := map[int]*transferEvidence{}
	for _, write := range program.BlindWrites {
		if write.TransferNumber != 0 && !write.IsTransferTarget {
			transfers[write.TransferNumber] = &transferEvidence{
				acceptsAnyAmount: write.AcceptsAnyAmount, sourceCounts: map[amount]int{}, targetCounts: map[amount]int{}, oldTotal: new(big.Rat), newTotal: new(big.Rat),
			}
		}
	}
	return transfers
}

func (e *transferEvidence) clone() *transferEvidence {
	copied := *e
	copied.sourceCounts, copied.targetCounts = maps.Clone(e.sourceCounts), maps.Clone(e.targetCounts)
	return &copied
}

// isComplete reports whether every old value is transferred, whatever is written later.
func (e *transferEvidence) isComplete() bool { return e.acceptsAnyAmount && e.hasTargetRow }

// hasReceived reports whether a target has the sum of all values, or an amount of value for each source that has it.
func (e *transferEvidence) hasReceived(value transferredValue) bool {
	return slices.ContainsFunc(value.amounts, func(current amount) bool { return e.targetCounts[current] >= e.sourceCounts[current] }) ||
		slices.ContainsFunc([]*big.Rat{e.oldTotal, new(big.Rat).Sub(e.oldTotal, e.newTotal)}, func(total *big.Rat) bool {
			return total.Sign() != 0 && e.targetCounts[newAmount(total)] > 0
		})
}

func newAmount(number *big.Rat) amount {
	return amount(newImageValue(new(new(big.Rat).Abs(number).RatString())))
}

// parseExactNumber returns nil unless text, which is nil for NULL, is a finite number.
func parseExactNumber(text *string) *big.Rat {
	const maxNumberLength = 100
	if text == nil || len(*text) > maxNumberLength {
		return nil
	}
	if value, err := strconv.ParseFloat(*text, 64); err != nil || value == 0 && strings.ContainsAny(*text, "eEpP") { // big.Rat expands any exponent.
		return nil
	}
	number, _ := new(big.Rat).SetString(*text)
	return number
}

// listAmounts returns the amount of value and, for numbers, that of its difference from other. Both are nil for NULL.
func listAmounts(value, other *string) []amount {
	number, otherNumber := parseExactNumber(value), parseExactNumber(other)
	switch {
	case number == nil:
		return []amount{amount(newImageValue(value))}
	case otherNumber == nil:
		return []amount{newAmount(number)}
	}
	return slices.Compact([]amount{newAmount(number), newAmount(otherNumber.Sub(number, otherNumber))})
}

// recordTransfers adds write, which is to the table root, to the evidence of the transfers whose target it is.
func (r *ImageRecorder) recordTransfers(root *catalog.Table, write RowWrite) error {
	for _, target := range r.transferTargets[transferSource{write.StatementIndex, root.QualifiedName}] {
		evidence := r.transfers[target.number]
		if evidence == nil || evidence.isComplete() || write.After == nil || (write.Before == nil) != (len(target.columns) == 0) {
			continue
		}
		before, after, err := write.ParseRows()
		if err != nil {
			return err
		}
		if write.Before != nil && !target.isChangedIn(before, after) {
			continue
		}
		evidence.hasTargetRow = true
		for _, current := range target.listWrittenAmounts(root, before, after) {
			if len(evidence.targetCounts) < maxImageRows || evidence.targetCounts[current] > 0 {
				evidence.targetCounts[current]++
			}
		}
	}
	return nil
}

func (t transferTarget) isChangedIn(before, after model.Row) bool {
	name := t.columns[0]
	return newImageValue(before[name]) != newImageValue(after[name]) && !t.literals.containsText(after[name])
}

// listWrittenAmounts returns the distinct amounts of an update's column, or of the numbers that an insert has outside the key of root.
func (t transferTarget) listWrittenAmounts(root *catalog.Table, before, after model.Row) (amounts []amount) {
	if len(t.columns) > 0 {
		return listAmounts(after[t.columns[0]], before[t.columns[0]])
	}
	for name, value := range after {
		if number := parseExactNumber(value); number != nil && !slices.Contains(root.Key, name) {
			amounts = append(amounts, newAmount(number))
		}
	}
	slices.Sort(amounts)
	return slices.Compact(amounts)
}

// recordTransferredValue runs before the write of column in the row key is added. Only the first blind write replaces a customer's value.
func (t *TableImages) recordTransferredValue(key string, column blindColumn, before, after *string) {
	isBlind := func(write columnWrite) bool { return write.kind != footprint.BlindPreceding }
	evidence := t.transfers[column.transferNumber] // A rehearsal has none, because its recorder precedes its analysis.
	if evidence == nil || column.kind == footprint.BlindPreceding {
		return
	}
	needsTransfer := columnWrite{before: newImageValue(before), after: newImageValue(after)}.needsTransfer()
	if !column.isTransferred(before) && needsTransfer || slices.ContainsFunc(t.decodeWrites(key)[column.name], isBlind) {
		return
	}
	value := transferredValue{number: column.transferNumber}
	if needsTransfer && !evidence.acceptsAnyAmount {
		value.amounts = listAmounts(before, after)
		for _, current := range value.amounts {
			evidence.sourceCounts[current]++
		}
		evidence.oldTotal, evidence.newTotal = addNumber(evidence.oldTotal, before), addNumber(evidence.newTotal, after)
	}
	t.transferredRows[rowColumn{key, column.name}] = value
}

// addNumber returns the sum of total and text, or total if text is no number.
func addNumber(total *big.Rat, text *string) *big.Rat {
	if number := parseExactNumber(text); number != nil {
		return number.Add(number, total)
	}
	return total
}

// isTransferred reports whether value, which is nil for NULL, is one of c.transferredValues.
func (c blindColumn) isTransferred(value *string) bool {
	switch {
	case c.transferredValues.IsAll():
		return true
	case value == nil:
		return filter.New(c.name, c.class, filter.OperatorIsNull).Implies(c.transferredValues)
	}
	return c.class != "" && filter.New(c.name, c.class, filter.OperatorIn, *value).Implies(c.transferredValues)
}

// needsTransfer is false if w leaves 0 in its column. Code can skip the transfer of that.
func (w columnWrite) needsTransfer() bool {
	number, isNumber := w.before.parseNumber()
	return w.changesValue() || !isNumber || number != 0
}
