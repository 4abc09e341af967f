package psql

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxValueBytes limits one variable's value, and the sum of all values that a
// script assigns and substitutes.
const maxValueBytes = 4 << 20

var errLongValue = fmt.Errorf("the variables expand to more than %d MiB", maxValueBytes>>20)

type variables map[string]string

// parseAssignments reads NAME=VALUE pairs.
func parseAssignments(assignments []string) (variables, error) {
	parsed := variables{}
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("the variable %.60q has no value, expected NAME=VALUE", assignment)
		}
		if err := parsed.setValue(name, value); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}

func (v variables) setValue(name, value string) error {
	if name == "" || strings.TrimLeftFunc(name, isNameCharacter) != "" {
		return fmt.Errorf("the variable name %.60q must consist of letters, digits and underscores", name)
	}
	v[name] = value
	return nil
}

// substitute returns the text for a reference, or the reference itself if its
// variable is not set. isRaw is true for a value that was inserted without quotes.
func (v variables) substitute(reference string) (text string, isRaw bool) {
	value, isSet := v[strings.Trim(reference, `:'"{?}`)]
	switch {
	case reference[1] == '{':
		return strings.ToUpper(strconv.FormatBool(isSet)), false
	case !isSet:
		return reference, false
	case reference[1] == '"':
		return syntax.QuoteIdentifier(value), false
	case reference[1] == '\'' && strings.Contains(value, `\`):
		return " " + syntax.QuoteLiteral(value), false
	case reference[1] == '\'':
		return strings.TrimPrefix(syntax.QuoteLiteral(value), "E"), false
	}
	return value, true
}
