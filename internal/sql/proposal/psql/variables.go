package psql

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxValueBytes limits one variable's value, and the sum of all values that a
// script assigns and substitutes.
const maxValueBytes = 4 << 20

var errLongValue = fmt.Errorf("the variables expand to more than %d MiB", maxValueBytes>>20)

// unsupportedModes has the effect of each of psql's variables that changes which statements it executes.
var unsupportedModes = map[string]string{
	"SINGLELINE": "ends a statement at each newline",
	"SINGLESTEP": "asks before each statement whether to skip it",
}

type variables map[string]string

// controlDefaults has the initial values of the variables that control psql. They are always defined.
var controlDefaults = variables{
	"AUTOCOMMIT": "on", "COMP_KEYWORD_CASE": "preserve-upper", "ECHO": "none", "ECHO_HIDDEN": "off", "FETCH_COUNT": "0", "HIDE_TABLEAM": "off",
	"HIDE_TOAST_COMPRESSION": "off", "HISTCONTROL": "none", "HISTSIZE": "500", "IGNOREEOF": "0", "ON_ERROR_ROLLBACK": "off", "ON_ERROR_STOP": "off",
	"QUIET": "off", "SHOW_ALL_RESULTS": "on", "SHOW_CONTEXT": "errors", "SINGLELINE": "off", "SINGLESTEP": "off", "VERBOSITY": "default",
}

func isBooleanControl(name string) bool {
	return controlDefaults[name] == "on" || controlDefaults[name] == "off"
}

// parseAssignments reads NAME=VALUE pairs.
func parseAssignments(assignments []string) (variables, error) {
	parsed := maps.Clone(controlDefaults)
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("the variable %.60q has no value, expected NAME=VALUE", assignment)
		}
		if name == "AUTOCOMMIT" { // The stored file would not show it.
			return nil, errors.New(`the variable AUTOCOMMIT cannot be passed; write BEGIN and COMMIT, or \set AUTOCOMMIT off, in the file`)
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
	if effect, isUnsupported := unsupportedModes[name]; isUnsupported {
		isOn, err := parseCondition(value)
		if isOn || err != nil { // An empty value means on.
			return fmt.Errorf("the variable %s is not supported, except as off: with it, psql %s", name, effect)
		}
	}
	if value == "" && isBooleanControl(name) {
		value = "on"
	}
	v[name] = value
	return nil
}

func (v variables) unsetValue(name string) {
	switch {
	case isBooleanControl(name):
		v[name] = "off"
	case controlDefaults[name] != "":
		v[name] = controlDefaults[name]
	default:
		delete(v, name)
	}
}

// sessionVariables are set by psql itself, from its connection and its last statement.
var sessionVariables = []string{
	"DBNAME", "ENCODING", "ERROR", "HOST", "LASTOID", "LAST_ERROR_MESSAGE", "LAST_ERROR_SQLSTATE", "PORT", "ROW_COUNT", "SERVER_VERSION_NAME",
	"SERVER_VERSION_NUM", "SERVICE", "SHELL_ERROR", "SHELL_EXIT_CODE", "SQLSTATE", "USER", "VERSION", "VERSION_NAME", "VERSION_NUM",
	"PIPELINE_COMMAND_COUNT", "PIPELINE_RESULT_COUNT", "PIPELINE_SYNC_COUNT", "PROMPT1", "PROMPT2", "PROMPT3", "WATCH_INTERVAL",
}

var errSessionVariable = errors.New("has no value in a proposal; use SQL or a DO block, or pass a value with --set NAME=VALUE")

// checkReference rejects a reference to one of sessionVariables that the script has not set.
func (v variables) checkReference(reference string) error {
	name := strings.Trim(reference, `:'"{?}`)
	if _, isSet := v[name]; isSet || !slices.Contains(sessionVariables, name) {
		return nil
	}
	return fmt.Errorf("psql's own variable %s %w", name, errSessionVariable)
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
