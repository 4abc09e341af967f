package proposal

import (
	"errors"
	"strings"

	"golang.org/x/text/encoding/ianaindex"
)

// encodingNameReplacer converts PostgreSQL's names of encodings to IANA's, where they differ.
var encodingNameReplacer = strings.NewReplacer("windows-", "windows-", "windows", "windows-", "win", "windows-", "latin9", "latin-9", "sjis", "shift_jis")

// DecodeData is [Decode] for a file that \copy reads. encoding is the value of its option ENCODING, or empty.
func DecodeData(source []byte, encoding string) (string, error) {
	if encoding != "" && !isUTF8(encoding) {
		characterSet, _ := ianaindex.IANA.Encoding(encodingNameReplacer.Replace(strings.ToLower(encoding)))
		if characterSet == nil {
			return "", newError(0, "the ENCODING %.60q is not supported; save the file as UTF-8", encoding)
		}
		source, _ = characterSet.NewDecoder().Bytes(source) // A decoder replaces an invalid byte instead of failing.
		index := strings.IndexRune(string(source), '\uFFFD')
		if index >= 0 {
			return "", newError(len(splitLines(string(source[:index]))), "the line is not valid in the ENCODING %.60q", encoding)
		}
	}
	text, err := Decode(source)
	lineError, isFileError := errors.AsType[*Error](err)
	if isFileError && lineError.Line > 0 {
		lineError.Message += `, or give \copy its encoding, such as ENCODING 'WIN1252'`
	}
	return text, err
}
