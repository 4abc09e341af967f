package schemastep

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// FunctionSource is the body of one of the application's functions.
type FunctionSource struct{ Name, Body string }

// triggerEventInsert is TRIGGER_TYPE_INSERT in CreateTrigStmt.Events.
const triggerEventInsert = 1 << 2

// readSearch visits the code that a write can run. Each of its canRead methods returns true if that code can read one of columns.
type readSearch struct {
	block            *Block
	columns          []string
	visitedFunctions map[string]bool
	visitedRelations map[string]bool
}

// isReadByCode reports whether the block's triggers, replaced functions or defaults, or code that they reach, can read one of columns.
func (b *Block) isReadByCode(columns []string) bool {
	search := readSearch{b, columns, map[string]bool{}, map[string]bool{}}
	return len(columns) > 0 && (slices.ContainsFunc(slices.Concat(b.behaviorNames, b.defaultNames), search.canReadInFunction) ||
		slices.ContainsFunc(b.current, func(object Object) bool {
			return object.Kind == kindTrigger && slices.Contains(b.behaviorNames, object.Name) && search.canReadInTrigger(object)
		}))
}

func parseTrigger(trigger Object) (statement *pg.CreateTrigStmt, functionName string) {
	tree, _ := parseStatement(trigger.Definition) // After an error, functionName is empty.
	_, functionName = syntax.SplitName(tree.GetCreateTrigStmt().GetFuncname())
	return tree.GetCreateTrigStmt(), functionName
}

// canReadInTrigger examines the WHEN clause, the arguments and the function, whose source must be available.
func (s readSearch) canReadInTrigger(trigger Object) bool {
	statement, functionName := parseTrigger(trigger)
	hasSource := slices.ContainsFunc(s.block.Functions, func(function FunctionSource) bool { return function.Name == functionName })
	if !hasSource || len(statement.GetTransitionRels()) > 0 || s.canReadInFunction(functionName) {
		return true
	}
	return slices.ContainsFunc(statement.GetArgs(), func(argument *pg.Node) bool { return s.containsColumnName(argument.GetString_().GetSval()) }) ||
		statement.GetWhenClause() != nil && syntax.Contains(statement.GetWhenClause(), func(node any) bool {
			switch node := node.(type) {
			case *pg.ColumnRef:
				name := node.Fields[len(node.Fields)-1].GetString_().GetSval()
				return len(node.Fields) != 2 || name == "" || slices.Contains(s.columns, name)
			case *pg.FuncCall:
				_, name := syntax.SplitName(node.Funcname)
				return s.canReadInFunction(name)
			}
			return false
		})
}

func (s readSearch) canReadInFunction(name string) bool {
	if s.visitedFunctions[name] {
		return false
	}
	s.visitedFunctions[name] = true
	// These built-in functions take a query or a relation as a value.
	if strings.Contains(name, "_to_xml") || name == "ts_stat" || name == "ts_rewrite" {
		return true
	}
	return slices.ContainsFunc(s.block.Functions, func(function FunctionSource) bool {
		return function.Name == name && s.canReadInCode(function.Body, s.runsOnlyOnInsert(name))
	})
}

// canReadInRelation is true for each relation that has one of the columns, because a star or an alias reads the whole row.
func (s readSearch) canReadInRelation(name string) bool {
	if s.visitedRelations[name] {
		return false
	}
	s.visitedRelations[name] = true
	return slices.ContainsFunc(s.block.current, func(object Object) bool {
		return object.Table == name && (object.Kind == kindColumn && slices.Contains(s.columns, object.Name) ||
			object.Kind == kindRelation && object.Definition == "v" && s.canReadInCode(object.Properties, false) ||
			object.Kind == kindTrigger && s.canReadInTrigger(object))
	})
}

// runsOnlyOnInsert reports whether NEW is never an existing row in the function. An UPDATE of a partition key fires INSERT triggers.
func (s readSearch) runsOnlyOnInsert(functionName string) bool {
	return !slices.ContainsFunc(s.block.current, func(object Object) bool {
		if object.Kind != kindTrigger {
			return false
		}
		statement, name := parseTrigger(object)
		return name == functionName && (statement.GetEvents() != triggerEventInsert || object.IsPartitioned)
	})
}

func (s readSearch) containsColumnName(text string) bool {
	return slices.ContainsFunc(s.columns, func(column string) bool { return strings.Contains(strings.ToLower(text), strings.ToLower(column)) })
}

// canReadInCode examines a function's body or a view's query. isInsert permits the form of [isNullFallback].
func (s readSearch) canReadInCode(code string, isInsert bool) bool {
	found, err := ListIdentifiers(code)
	if err != nil || slices.Contains(found.All, "execute") {
		return true
	}
	tokens, _ := syntax.Scan(code) // ListIdentifiers has scanned it.
	words := []string{"", "", ""}
	for _, token := range tokens {
		word := strings.Trim(strings.ToLower(code[token.Start:max(token.Start, token.End)]), `"`)
		if token.Token == pg.Token_UIDENT || token.Token == pg.Token_SCONST && s.containsColumnName(word) {
			return true
		}
		words = append(words, word)
	}
	words = append(words, "", "")
	return s.readsWholeRow(words) || slices.ContainsFunc(s.columns, func(column string) bool { return readsColumn(words, strings.ToLower(column), isInsert) }) ||
		slices.ContainsFunc(found.Callable, s.canReadInFunction) || slices.ContainsFunc(found.All, s.canReadInRelation)
}

// readsWholeRow reports whether words has NEW or OLD, other than to return it or to select a column.
func (s readSearch) readsWholeRow(words []string) bool {
	for index, word := range words {
		if word != "new" && word != "old" || words[index-1] == "return" && words[index+1] == ";" {
			continue
		}
		if words[index+1] != "." || !slices.ContainsFunc(s.block.current, func(object Object) bool {
			return object.Kind == kindColumn && strings.EqualFold(object.Name, words[index+2])
		}) {
			return true
		}
	}
	return false
}

// readsColumn reports whether words has the name column, other than to assign NEW's column or, if isInsert, in [isNullFallback].
func readsColumn(words []string, column string, isInsert bool) bool {
	statementStarts := []string{";", "begin"}
	// In a CASE expression, an equals sign after THEN or ELSE is a comparison.
	if !slices.Contains(words, "case") {
		statementStarts = append(statementStarts, "then", "else")
	}
	for index := 3; index < len(words)-2; index++ {
		if words[index] != column {
			continue
		}
		isOfNew := words[index-2] == "new" && words[index-1] == "."
		isAssigned := words[index+1] == ":=" || words[index+1] == "=" && slices.Contains(statementStarts, words[index-3]) || words[index-3] == "into"
		isPermittedTest := isInsert && isNullFallback(words[index-3:], column)
		if !isOfNew || !isAssigned && !isPermittedTest {
			return true
		}
	}
	return false
}

// isNullFallback reports whether words starts with an IF that only assigns NEW's column if it is NULL.
func isNullFallback(words []string, column string) bool {
	hasPrefix := func(list []string, prefix ...string) bool {
		return len(list) >= len(prefix) && slices.Equal(list[:len(prefix)], prefix)
	}
	return hasPrefix(words, "if", "new", ".", column, "is", "null", "then", "new", ".", column) && hasPrefix(words[slices.Index(words, ";")+1:], "end", "if")
}
