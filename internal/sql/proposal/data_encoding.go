package proposal

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

// encodingNameReplacer converts PostgreSQL's names of encodings to IANA's, where they differ.
var encodingNameReplacer = strings.NewReplacer("windows-", "windows-", "windows", "windows-", "win", "windows-", "latin9", "latin-9")

var verifiedEncodings = []*charmap.Charmap{
	charmap.ISO8859_1, charmap.ISO8859_2, charmap.ISO8859_3, charmap.ISO8859_4, charmap.ISO8859_5, charmap.ISO8859_9, charmap.ISO8859_10, charmap.ISO8859_15,
	charmap.KOI8R, charmap.Windows874, charmap.Windows1250, charmap.Windows1251, charmap.Windows1252, charmap.Windows1253, charmap.Windows1254,
	charmap.Windows1256, charmap.Windows1257, charmap.Windows1258,
}

// findEncoding returns nil unless name denotes a single-byte encoding whose table agrees with PostgreSQL's.
func findEncoding(name string) *charmap.Charmap {
	found, _ := ianaindex.IANA.Encoding(encodingNameReplacer.Replace(strings.ToLower(name)))
	characterSet, _ := found.(*charmap.Charmap)
	if !slices.Contains(verifiedEncodings, characterSet) {
		return nil
	}
	return characterSet
}

// DecodeData is [Decode] for a file that \copy reads. encoding is the value of its option ENCODING, or empty.
func DecodeData(source []byte, encoding string) (string, error) {
	if encoding != "" && !isUTF8(encoding) {
		characterSet := findEncoding(encoding)
		if characterSet == nil {
			return "", newError(0, "the ENCODING %.60q is not supported; save the file as UTF-8", encoding)
		}
		source, _ = characterSet.NewDecoder().Bytes(source) // A decoder replaces an invalid byte instead of failing.
		index := strings.IndexRune(string(source), '\uFFFD')
		if index >= 0 {
			return "", newError(psql.CountLineEndings(string(source[:index]))+1, "the line is not valid in the ENCODING %.60q", encoding)
		}
	}
	text, err := Decode(source)
	lineError, isFileError := errors.AsType[*Error](err)
	if isFileError && lineError.Line > 0 {
		lineError.Message += `, or give \copy its encoding, such as ENCODING 'WIN1252'`
	}
	return text, err
}
