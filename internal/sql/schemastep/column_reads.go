package schemastep

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// FunctionSource is the body of one of the application's functions.
type FunctionSource struct{ Name, Body string }

// ImplicitUse says that code which names Source, or any code if that is empty, can use Target without naming it.
type ImplicitUse struct {
	// Kind is that of Target: "function", "relation", "cascade" for a relation that only a write reaches,
	// "domain" for a function in the default of the domain Source, or "column" for one that is generated from Source.
	Kind           string
	Source, Target string
}

// ImplicitUsesQuery takes its rows from pg_depend, so a kind of object that it does not list counts as reachable from any code.
// It omits only the uses that [readSearch] finds in the text of a trigger or a function. Its search_path must have only pg_catalog.
const ImplicitUsesQuery = `
	WITH uses AS (
	  SELECT classid, objid, refclassid, refobjid, refobjsubid, (
	    SELECT min(refobjid) FROM pg_depend owner
	    WHERE (owner.classid, owner.objid) = (d.classid, d.objid) AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')) AS table_oid
	  FROM pg_depend d
	  WHERE refobjid >= 16384 AND deptype = 'n' AND refclassid IN ('pg_proc'::regclass, 'pg_class'::regclass)
	    AND classid NOT IN ('pg_trigger'::regclass, 'pg_event_trigger'::regclass)
	    AND NOT EXISTS (SELECT FROM pg_proc WHERE classid = tableoid AND oid = objid AND prokind <> 'a')
	    AND NOT EXISTS (SELECT FROM pg_constraint WHERE classid = tableoid AND oid = objid AND contype = 'f')
	    AND NOT EXISTS (SELECT FROM pg_depend member WHERE (member.classid, member.objid) = (d.classid, d.objid) AND deptype = 'e')),
	domain_defaults AS (
	  SELECT t.oid AS type_oid, typname, proname FROM uses JOIN pg_type t ON classid = t.tableoid AND objid = t.oid AND typtype = 'd'
	  JOIN pg_proc p ON refclassid = p.tableoid AND refobjid = p.oid),
	names (kind, source, target) AS (
	  SELECT 'function', coalesce((SELECT relname FROM pg_class WHERE oid = table_oid), ''), proname
	  FROM uses JOIN pg_proc p ON refclassid = p.tableoid AND refobjid = p.oid WHERE pgland.is_user_schema((SELECT nspname FROM pg_namespace WHERE oid = pronamespace))
	    AND NOT EXISTS (SELECT FROM domain_defaults WHERE classid = 'pg_type'::regclass AND type_oid = objid)
	  UNION SELECT 'domain', typname, proname FROM domain_defaults
	  UNION SELECT 'function', relname, proname FROM domain_defaults JOIN pg_attribute ON atttypid = type_oid JOIN pg_class c ON c.oid = attrelid
	  UNION SELECT 'relation', source.relname, target.relname
	  FROM uses JOIN pg_class source ON source.oid = table_oid JOIN pg_class target ON refclassid = target.tableoid AND refobjid = target.oid
	  UNION SELECT 'relation', parent.relname, child.relname FROM pg_inherits JOIN pg_class parent ON parent.oid = inhparent JOIN pg_class child ON child.oid = inhrelid
	  UNION SELECT 'cascade', source.relname, target.relname
	  FROM pg_constraint JOIN pg_class source ON source.oid = confrelid JOIN pg_class target ON target.oid = conrelid
	  WHERE confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd')
	  UNION SELECT 'column', source.attname, target.attname
	  FROM uses JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid JOIN pg_attribute target ON (target.attrelid, target.attnum) = (adrelid, adnum)
	  JOIN pg_attribute source ON refclassid = 'pg_class'::regclass AND (source.attrelid, source.attnum) = (refobjid, refobjsubid))
	SELECT kind, pgland.escape_text(source), pgland.escape_text(target) FROM names`

// triggerEventInsert is TRIGGER_TYPE_INSERT in CreateTrigStmt.Events.
const triggerEventInsert = 1 << 2

// readSearch visits the code that a write can run. Each of its canRead methods returns true if that code can read one of columns.
type readSearch struct {
	block            *Block
	columns          []string
	visitedFunctions map[string]bool
	visitedRelations map[string]bool
	visitedCascades  map[string]bool
}

// isReadByCode reports whether the block's triggers, replaced functions or defaults, or code that they reach, can read one of columns.
func (b *Block) isReadByCode(columns []string) bool {
	if len(columns) == 0 || len(b.behaviorNames)+len(b.defaultNames) == 0 {
		return false
	}
	for _, use := range b.ImplicitUses {
		if use.Kind == "column" && slices.Contains(columns, use.Source) {
			columns = append(columns, use.Target)
		}
	}
	search := readSearch{b, columns, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	canReadInDomain := func(name string) bool { return search.canReadImplicitly(name, "domain", search.canReadInFunction) }
	if search.canReadImplicitly("", "function", search.canReadInFunction) || slices.ContainsFunc(b.defaultNames, canReadInDomain) {
		return true
	}
	return slices.ContainsFunc(slices.Concat(b.behaviorNames, b.defaultNames), search.canReadInFunction) ||
		slices.ContainsFunc(b.current, func(object Object) bool {
			return object.Kind == kindTrigger && slices.Contains(b.behaviorNames, object.Name) && search.canReadInTrigger(object)
		})
}

// canReadImplicitly calls canRead for the target of each [ImplicitUse] with source and kind.
func (s readSearch) canReadImplicitly(source, kind string, canRead func(target string) bool) bool {
	return slices.ContainsFunc(s.block.ImplicitUses, func(use ImplicitUse) bool { return use.Source == source && use.Kind == kind && canRead(use.Target) })
}

// canReadInCascade examines the tables to which a write of the relation name can cascade.
func (s readSearch) canReadInCascade(name string) bool {
	return s.canReadImplicitly(name, "cascade", func(target string) bool {
		return !s.visitedCascades[target] && s.visitCascade(target)
	})
}

func (s readSearch) visitCascade(name string) bool {
	s.visitedCascades[name] = true
	return s.canReadInRelation(name) || s.canReadInCascade(name)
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
	if s.canReadImplicitly(name, "function", s.canReadInFunction) || s.canReadImplicitly(name, "relation", s.canReadInRelation) {
		return true
	}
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
	if (slices.Contains(found.All, "delete") || slices.Contains(found.All, "update") || slices.Contains(found.All, "truncate")) && slices.ContainsFunc(found.All, s.canReadInCascade) {
		return true
	}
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
