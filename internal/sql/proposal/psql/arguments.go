package psql

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal/copydata"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var errSecondCommand = errors.New("a second backslash follows the meta-command; put what follows it on its own line")

// splitArguments returns the arguments of a meta-command, with quotes removed and variables substituted.
// It returns errSessionVariable only if text has no other error.
func (v variables) splitArguments(text string) (arguments []string, err error) {
	totalLength := 0
	var variableError error
	for text != "" {
		var argument strings.Builder
		for text != "" && text[0] != ' ' && text[0] != '\t' {
			value, length, err := v.readArgumentPart(text)
			if errors.Is(err, errSessionVariable) {
				variableError = err
			} else if err != nil {
				return nil, err
			}
			totalLength += len(value)
			if totalLength > maxValueBytes {
				return nil, errLongValue
			}
			argument.WriteString(value)
			text = text[length:]
		}
		arguments = append(arguments, argument.String())
		text = strings.TrimLeft(text, " \t")
	}
	if variableError != nil {
		return nil, variableError
	}
	return arguments, nil
}

func (v variables) readArgumentPart(text string) (value string, length int, err error) {
	if length := measureVariable(text); length > 0 {
		value, _ := v.substitute(text[:length])
		return value, length, v.checkReference(text[:length])
	}
	switch text[0] {
	case '`':
		return "", 0, errors.New("shell commands in backquotes are not executed; pass the value with --set NAME=VALUE")
	case '\\':
		return "", 0, errSecondCommand
	case '"':
		_, length = syntax.ReadSpan(text)
		return text[:length], length, nil
	case '\'':
		return readQuotedArgument(text)
	}
	return text[:1], 1, nil
}

func readQuotedArgument(text string) (value string, length int, err error) {
	var decoded []byte
	for index := 1; index < len(text); index++ {
		character := text[index]
		switch {
		case strings.HasPrefix(text[index:], "''"), strings.HasPrefix(text[index:], `\v`): // psql has no escape \v.
			index++
			character = text[index]
		case character == '\'':
			return string(decoded), index + 1, nil
		case character == '\\' && index+1 < len(text):
			character, length = copydata.DecodeEscape(text[index+1:])
			index += length
		}
		decoded = append(decoded, character)
	}
	return "", 0, errors.New("the meta-command has an unterminated quoted string")
}

// splitCopyArguments divides the arguments of \copy around the source that follows
// FROM. source is empty if there is none.
func splitCopyArguments(arguments string) (target, source, options string) {
	for offset := 0; offset < len(arguments) && arguments[0] != '('; {
		_, length := syntax.ReadSpan(arguments[offset:])
		if !strings.EqualFold(arguments[offset:offset+length], "from") {
			offset += length
			continue
		}
		rest := strings.TrimSpace(arguments[offset+length:])
		end := 0
		for strings.HasPrefix(rest[end:], "'") {
			_, length = syntax.ReadSpan(rest[end:])
			end += length
		}
		if end == 0 {
			end = strings.IndexAny(rest+" ", " \t;")
		}
		return arguments[:offset], rest[:end], rest[end:]
	}
	return arguments, "", ""
}

// parseCondition accepts the values that \if does.
func parseCondition(value string) (bool, error) {
	switch lowercase := strings.ToLower(value); {
	case lowercase == "" || lowercase == "o":
	case lowercase == "1" || lowercase == "on" || strings.HasPrefix("true", lowercase) || strings.HasPrefix("yes", lowercase): //nolint:gocritic // A prefix is accepted.
		return true, nil
	case lowercase == "0" || strings.HasPrefix("off", lowercase) || strings.HasPrefix("false", lowercase) || strings.HasPrefix("no", lowercase): //nolint:gocritic // A prefix is accepted.
		return false, nil
	}
	return false, fmt.Errorf("the condition is %.60q, expected true or false", value)
}
