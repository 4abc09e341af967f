package syntax

import (
	"fmt"
	"strings"
)

// Limits of one text for the scanner and the parser, whose results take several hundred bytes for each token.
// They leave room for the SQL that pgland generates from the largest file.
const (
	maxTokenCount = 2_000_000
	maxTextBytes  = 160 << 20
)

// checkTextSize applies maxTextBytes and maxTokenCount in linear time, without an allocation.
func checkTextSize(sql string) error {
	if len(sql) <= maxTokenCount {
		return nil
	}
	if len(sql) > maxTextBytes {
		return &Error{ExceedsLimit: true, Message: fmt.Sprintf("the SQL has more than %d bytes; load values with COPY", maxTextBytes)}
	}
	for tokenCount := 0; sql != ""; tokenCount++ {
		if tokenCount > maxTokenCount {
			return &Error{ExceedsLimit: true, Message: fmt.Sprintf("the SQL has more than %d tokens; load values with COPY", maxTokenCount)}
		}
		_, length := ReadSpan(sql)
		digitCount := len(sql) - len(strings.TrimLeft(sql, "0123456789"))
		sql = strings.TrimLeft(sql[max(length, digitCount):], " \t\r\n")
	}
	return nil
}
