package syntax

import (
	"fmt"
	"strings"
)

const (
	// MaxOperatorCount limits the operators of a file. Each takes up to 15 µs to parse, several times as long as another token.
	MaxOperatorCount = 250_000
	// maxBodyDepth limits the nested bodies that are counted, so that counting takes linear time.
	maxBodyDepth = 4
)

// CheckOperatorCount returns an *[Error] if sql has more than MaxOperatorCount operators. It takes linear time.
func CheckOperatorCount(sql string) error {
	if countOperators(sql, 0) > MaxOperatorCount {
		return &Error{ExceedsLimit: true, Message: fmt.Sprintf("the file has more than %d operators; load values with COPY, or split the file", MaxOperatorCount)}
	}
	return nil
}

// countOperators includes the bodies of DO blocks and functions, and the literals of EXECUTE.
// It omits the sign of a list element, which is part of a constant.
func countOperators(sql string, depth int) (count int) {
	previous, isInRun := "", false
	for sql != "" {
		blankLength := MeasureBlankText(sql, true)
		if sql = sql[blankLength:]; sql == "" {
			break
		}
		kind, length := ReadSpan(sql)
		span := sql[:length]
		isOperator := kind == SpanOther && strings.Contains(operatorCharacters, span)
		switch {
		case span == "-" && (previous == "(" || previous == "," || previous == "["):
		// The scanner splits "+" and "-" from the end of an operator.
		case isOperator && (!isInRun || blankLength > 0 || span == "+" || span == "-"):
			count++
		case kind == SpanQuoted && depth < maxBodyDepth && precedesBody(previous):
			count += countOperators(removeOpeningQuote(span), depth+1)
		}
		previous, isInRun, sql = span, isOperator, sql[length:]
	}
	return count
}

func precedesBody(word string) bool {
	for _, keyword := range []string{"do", "as", "execute", "plpgsql", "'plpgsql'", `"plpgsql"`} {
		if strings.EqualFold(word, keyword) {
			return true
		}
	}
	return false
}

func removeOpeningQuote(quoted string) string {
	if quoted[0] == '$' {
		return quoted[strings.IndexByte(quoted[1:], '$')+2:]
	}
	return quoted[strings.IndexAny(quoted, `'"`)+1:]
}
