// Package tomlfile loads TOML configuration files strictly: a misspelt key is an
// error, so a setting is never silently ignored.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pgland/pgland/internal/base/smallfile"
)

// Load decodes the file at path into target, a pointer to a struct. Keys that
// the file omits keep their values, so fill target with defaults first. Errors
// name the file and the line, and never quote the file, which can hold secrets.
func Load(path string, target any) error {
	content, err := smallfile.Read(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(target)
	if unknownKeys, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		keyErrors := make([]error, len(unknownKeys.Errors))
		for index, keyError := range unknownKeys.Errors {
			line, _ := keyError.Position()
			keyErrors[index] = fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(keyError.Key(), "."))
		}
		return errors.Join(keyErrors...)
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeError.Position()
		return fmt.Errorf("%s:%d: %s", path, line, describeDecodeError(decodeError))
	}
	var document map[string]any
	if err == nil {
		err = toml.Unmarshal(content, &document)
	}
	if err == nil {
		err = requireExactKeys(document, reflect.TypeOf(target), "")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// requireExactKeys rejects a key in value that matches a field of targetType only in another letter case.
// The decoder accepts it, and lets it replace the values that the exact key has given. prefix is the path of value.
func requireExactKeys(value any, targetType reflect.Type, prefix string) (err error) {
	table, _ := value.(map[string]any)
	switch targetType.Kind() {
	case reflect.Pointer:
		return requireExactKeys(value, targetType.Elem(), prefix)
	case reflect.Slice:
		elements, isArray := value.([]any)
		if !isArray {
			elements = []any{value} // The decoder accepts one table for an array of tables.
		}
		for _, element := range elements {
			err = errors.Join(err, requireExactKeys(element, targetType.Elem(), prefix))
		}
	case reflect.Map:
		for key, element := range table {
			err = errors.Join(err, requireExactKeys(element, targetType.Elem(), prefix+key+"."))
		}
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(targetType) {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			for key, element := range table {
				if key == name {
					err = errors.Join(err, requireExactKeys(element, field.Type, prefix+key+"."))
				} else if strings.EqualFold(key, name) {
					err = errors.Join(err, fmt.Errorf("unknown key %q: write %q", prefix+key, name))
				}
			}
		}
	default:
	}
	return err
}

// describeDecodeError replaces the decoder's messages that name a Go field instead
// of the key, or a byte instead of the character.
func describeDecodeError(err *toml.DecodeError) string {
	message := strings.TrimPrefix(err.Error(), "toml: ")
	if strings.Contains(message, "U+00C2") || strings.Contains(message, "U+00E2") { // The first byte of such a character.
		return "a no-break space, typographic quote or similar character is outside a string: retype it"
	}
	cause, goField, isTypeError := strings.Cut(message, " into struct field ")
	if !isTypeError {
		return message
	}
	expected := "a table"
	switch _, goType, _ := strings.Cut(goField, " of type "); {
	case strings.HasPrefix(goType, "[]"):
		expected = "an array"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		expected = "an integer without quotes"
	case goType == "float64":
		expected = "a number without quotes"
	case goType == "bool":
		expected = "true or false without quotes"
	case goType == "string":
		expected = "a string in quotes"
	}
	return fmt.Sprintf("%s for the key %q: expected %s", cause, strings.Join(err.Key(), "."), expected)
}
