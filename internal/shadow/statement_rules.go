package shadow

import (
	"errors"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	// writeKeywords begin the statements that lock their table before they execute.
	writeKeywords = []string{"insert", "update", "delete", "merge"}
	// guardedKeywords begin the other statements that plan each table that they lock, or lock none.
	guardedKeywords = []string{
		"select", "with", "table", "values", "(", "execute", "explain", "declare", "fetch", "call", "do",
		"begin", "start", "set", "savepoint", "release", "rollback", "commit", "end",
	}
)

// statementRules judges a session with an open snapshot by the text of its statement.
type statementRules struct {
	// tableNames are the swapped tables, without their schemas.
	tableNames []string
	// canTrap is true if some function reads with its caller's snapshot, and may roll
	// back a subtransaction. One READ COMMITTED statement can then release a lock.
	canTrap bool
}

// isHarmless is true if the session has not read the old files with its snapshot, or
// will fail at the guard index or take a new snapshot before it reads the new ones.
func (r statementRules) isHarmless(snapshot openSnapshot) bool {
	statements := splitStatements(snapshot.Statement)
	if len(statements) == 0 {
		return false
	}
	if keyword := statements[0][0]; snapshot.IsFirst && keyword != "do" && keyword != "call" {
		return true
	}
	namesTable := func(words []string) bool {
		return slices.Contains(writeKeywords, words[0]) || slices.ContainsFunc(r.tableNames, func(name string) bool { return slices.Contains(words, name) })
	}
	return snapshot.IsBlocked && !slices.ContainsFunc(statements, func(words []string) bool { return !evaluatesGuard(words) }) &&
		(!r.canTrap || slices.ContainsFunc(statements, namesTable))
}

// isTableExport is true for COPY table TO.
func isTableExport(words []string) bool {
	return words[0] == "copy" && slices.Contains(words, "to") && words[1] != "("
}

func evaluatesGuard(words []string) bool {
	if words[0] == "copy" {
		return !isTableExport(words)
	}
	return slices.Contains(writeKeywords, words[0]) || slices.Contains(guardedKeywords, words[0])
}

// splitStatements returns the tokens of each statement in sql, which may be truncated.
func splitStatements(sql string) (statements [][]string) {
	tokens, err := syntax.Scan(sql)
	if scanError, ok := errors.AsType[*syntax.Error](err); ok {
		tokens, _ = syntax.Scan(sql[:scanError.Offset])
	}
	isStart := true
	for _, token := range tokens {
		word := sql[token.Start:token.End]
		if quoted, isQuoted := strings.CutPrefix(word, `"`); isQuoted {
			word = strings.TrimSuffix(quoted, `"`)
		} else if word = strings.ToLower(word); word == ";" {
			isStart = true
			continue
		}
		if isStart {
			statements, isStart = append(statements, nil), false
		}
		statements[len(statements)-1] = append(statements[len(statements)-1], word)
	}
	return statements
}

// hasExceptionHandler takes the body of a PL/pgSQL function.
func hasExceptionHandler(body string) bool {
	words := slices.Concat(splitStatements(body)...)
	for index := 1; index < len(words); index++ {
		if words[index-1] == "exception" && words[index] == "when" {
			return true
		}
	}
	return false
}
