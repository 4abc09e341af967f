package proposal

// This file finds where the omission of a PL/pgSQL statement would change the result of its block.
// The parameter words has the tokens of a body in lower case.

import (
	"slices"
	"strings"
)

const (
	protectedCommitMessage = "COMMIT, also in a called procedure, always fails inside a block with an EXCEPTION clause; delete it, or move it out of that block"
	// resetRowCountSQL has the effect of a utility statement: ROW_COUNT becomes 0, and FOUND keeps its value.
	resetRowCountSQL = "EXECUTE $reset_row_count$SELECT WHERE false$reset_row_count$"
)

// rowCountKeywords begin statements that set ROW_COUNT and are never omitted.
var rowCountKeywords = []string{"insert", "update", "delete", "merge", "with", "select", "perform", "execute", "create", "fetch", "move"}

// findProtectedCommit returns one of commitIndexes whose error an EXCEPTION clause would receive, or -1.
func findProtectedCommit(words []string, commitIndexes []int) int {
	var blockStarts []int
	previous := ";"
	for index, word := range words {
		followsStatement := previous == ";" || previous == "begin"
		switch {
		case word == "begin" && (followsStatement || slices.Contains([]string{"then", "else", "loop", "declare", ">>"}, previous)):
			blockStarts = append(blockStarts, index)
		case len(blockStarts) == 0 || index+1 == len(words):
		case word == "end" && (followsStatement || previous == "then") && !slices.Contains([]string{"if", "loop", "case"}, words[index+1]):
			blockStarts = blockStarts[:len(blockStarts)-1]
		case word == "exception" && followsStatement:
			position, _ := slices.BinarySearch(commitIndexes, blockStarts[len(blockStarts)-1])
			if position < len(commitIndexes) && commitIndexes[position] < index {
				return commitIndexes[position]
			}
		}
		previous = word
	}
	return -1
}

// getCalledTemporaryName returns NAME if words begin with CALL pg_temp.NAME, and otherwise "".
func getCalledTemporaryName(words []string) string {
	if len(words) < 4 || words[0] != "call" || strings.Trim(words[1], `"`) != "pg_temp" {
		return ""
	}
	return strings.Trim(words[3], `"`)
}

// canReadOmittedRowCount reports whether a GET DIAGNOSTICS reads ROW_COUNT without
// directly following a statement that sets it.
func canReadOmittedRowCount(words []string, isStart []bool) bool {
	var previousSetsRowCount, setsRowCount, isDiagnostics bool
	for index, word := range words {
		switch {
		case word == ";":
			previousSetsRowCount, setsRowCount, isDiagnostics = setsRowCount, false, false
		case isStart[index] && word == "get":
			isDiagnostics, previousSetsRowCount = true, previousSetsRowCount && words[index-1] == ";"
		case isStart[index] && slices.Contains(rowCountKeywords, word):
			setsRowCount = true
		case isDiagnostics && word == "row_count" && !previousSetsRowCount:
			return true
		}
	}
	return false
}

// insertRowCountResets returns text with resetRowCountSQL in place of the emptyStatement at each of the ascending offsets.
func insertRowCountResets(text []byte, offsets []int) string {
	var result strings.Builder
	start := 0
	for _, offset := range offsets {
		result.Write(text[start:offset])
		result.WriteString(resetRowCountSQL)
		start = offset + len(emptyStatement)
	}
	result.Write(text[start:])
	return result.String()
}
