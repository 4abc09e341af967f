package overwrite

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

// NumberChange has the text of a number before and after an execution. That of NULL is empty.
type NumberChange struct {
	Before string `json:"before"`
	After  string `json:"after"`
}

// floatPrecisions has the relative distance of two neighbouring values.
var floatPrecisions = map[valueKind]float64{kindFloat4: 0x1p-23, kindFloat8: 0x1p-52}

// hasSameAmount reports whether c and other add the same finite amount.
func (c NumberChange) hasSameAmount(other NumberChange, kind valueKind) bool {
	if kind == kindDecimal {
		amount, isInteger := c.getIntegerAmount()
		otherAmount, isOtherInteger := other.getIntegerAmount()
		if isInteger && isOtherInteger {
			return amount == otherAmount
		}
	}
	difference := new(big.Rat)
	magnitude := 0.0
	for index, text := range []string{c.After, other.Before, other.After, c.Before} {
		number := parseNumber(text, kind)
		if number == nil {
			return false
		}
		rounded, _ := number.Float64()
		magnitude += math.Abs(rounded)
		if index >= 2 {
			number.Neg(number)
		}
		difference.Add(difference, number)
	}
	roundingError, _ := difference.Float64()
	// An equal result from another old value is a constant, however small the difference is.
	return difference.Sign() == 0 || c.After != other.After && math.Abs(roundingError) < magnitude*floatPrecisions[kind]
}

// isEqualNumber ignores the scale of two numbers.
func isEqualNumber(text, otherText string) bool {
	return text == otherText || NumberChange{Before: text, After: otherText}.hasSameAmount(NumberChange{Before: "0", After: "0"}, kindDecimal)
}

// getIntegerAmount returns false unless both values are integers whose difference cannot overflow.
func (c NumberChange) getIntegerAmount() (int64, bool) {
	before, beforeError := strconv.ParseInt(c.Before, 10, 63)
	after, afterError := strconv.ParseInt(c.After, 10, 63)
	return after - before, beforeError == nil && afterError == nil
}

// parseNumber returns nil unless text is a finite number. It returns money in the smallest unit.
func parseNumber(text string, kind valueKind) *big.Rat {
	if kind == kindMoney {
		digits := strings.Join(strings.FieldsFunc(text, func(character rune) bool { return character < '0' || character > '9' }), "")
		if strings.ContainsAny(text, "-(") {
			digits = "-" + digits
		}
		text = digits
	}
	number, _ := new(big.Rat).SetString(text)
	return number
}
