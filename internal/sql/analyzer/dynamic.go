package analyzer

// This file finds the SQL that EXECUTE runs, where only its values are computed at run time.

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// firstQuotedNumber is that of the first parameter that stands for a quoted value. Each starts with quotedPrefix.
	firstQuotedNumber  = 1_900_000_000
	quotedPrefix       = "$190000"
	maxQuotedValues    = 9999
	maxDynamicSQLBytes = 64 << 10
)

// analyzeDynamicSQL analyzes the statements in the value of expression, and
// returns false if they are not known.
func (a *analyzer) analyzeDynamicSQL(expression *pg.Node, env environment) bool {
	_, statements, isKnown := a.parseDynamicSQL(expression, env)
	if !isKnown {
		return false
	}
	env.scope = &scope{commonTables: env.scope.commonTables}
	env.depth++
	for _, statement := range statements {
		a.analyzeStatement(statement.Node, env).markAll()
	}
	return true
}

// parseDynamicSQL returns the value of expression, with a parameter for each quoted value, and its statements.
func (a *analyzer) parseDynamicSQL(expression *pg.Node, env environment) (sql string, statements []syntax.Statement, isKnown bool) {
	sql, isKnown = a.foldText(getSoleTarget(expression), env)
	statements, err := syntax.Parse(sql)
	if !isKnown || err != nil {
		return "", nil, false
	}
	// A value inside a string or a name would not be a parameter.
	missingCount := strings.Count(sql, quotedPrefix)
	for _, statement := range statements {
		syntax.Walk(statement.Node, func(node any) bool {
			if parameter, isParameter := node.(*pg.ParamRef); isParameter && parameter.Number >= firstQuotedNumber && parameter.Number <= firstQuotedNumber+maxQuotedValues {
				missingCount--
			}
			return true
		})
	}
	return sql, statements, missingCount == 0
}

// getSoleTarget returns x for "SELECT x", and otherwise nil.
func getSoleTarget(statement *pg.Node) *pg.Node {
	if query := statement.GetSelectStmt(); len(query.GetTargetList()) == 1 && len(query.FromClause) == 0 {
		return query.TargetList[0].GetResTarget().GetVal()
	}
	return nil
}

// foldText returns the value of a text expression, with a parameter for each quoted value.
func (a *analyzer) foldText(node *pg.Node, env environment) (text string, isKnown bool) {
	switch expression := syntax.Unwrap(node).(type) {
	case *pg.ColumnRef, *pg.A_Indirection:
		return env.getVariableText(node)
	case *pg.A_Expr:
		left, isLeftKnown := a.foldText(expression.Lexpr, env)
		right, isRightKnown := a.foldText(expression.Rexpr, env)
		_, operator := syntax.SplitName(expression.Name)
		return left + right, isLeftKnown && isRightKnown && expression.Kind == pg.A_Expr_Kind_AEXPR_OP && operator == "||" && len(left) < maxDynamicSQLBytes
	case *pg.FuncCall:
		if len(expression.Args) == 0 || expression.FuncVariadic || !a.isBuiltinCall(expression) {
			return "", false
		}
		switch _, name := syntax.SplitName(expression.Funcname); name {
		case "format":
			return a.foldFormat(expression.Args, env)
		case "quote_ident":
			return a.foldArgument('I', expression.Args[0], env)
		case "quote_literal", "quote_nullable":
			return a.foldArgument('L', expression.Args[0], env)
		}
	}
	return syntax.GetStringConstant(node)
}

// foldFormat handles the specifiers of format() that have no position or width.
func (a *analyzer) foldFormat(arguments []*pg.Node, env environment) (string, bool) {
	template, isKnown := a.foldText(arguments[0], env)
	var result strings.Builder
	for isKnown && result.Len() < maxDynamicSQLBytes {
		before, after, hasSpecifier := strings.Cut(template, "%")
		if result.WriteString(before); !hasSpecifier {
			return result.String(), true
		}
		part := "%"
		if !strings.HasPrefix(after, "%") {
			if arguments = arguments[1:]; len(arguments) == 0 || after == "" {
				break
			}
			part, isKnown = a.foldArgument(after[0], arguments[0], env)
		}
		result.WriteString(part)
		template = after[1:]
	}
	return "", false
}

func (a *analyzer) foldArgument(specifier byte, argument *pg.Node, env environment) (string, bool) {
	text, isKnown := a.foldText(argument, env)
	switch specifier {
	case 's':
		isQuotedValue := strings.HasPrefix(text, quotedPrefix) && len(text) == len(fmt.Sprint("$", firstQuotedNumber))
		// quote_literal(NULL) makes the whole argument NULL.
		return text, isKnown && (isQuotedValue || !strings.Contains(text, quotedPrefix))
	case 'I':
		// PostgreSQL quotes a name only if it must, and text can be appended to one that it leaves bare.
		if statement := syntax.ParseExpression(text); text == strings.ToLower(text) && len(statement.GetColumnRef().GetFields()) == 1 &&
			syntax.GetNames(statement.GetColumnRef().Fields)[0] == text {
			return text, isKnown
		}
		return syntax.QuoteIdentifier(text), isKnown
	}
	a.quotedValueCount = min(a.quotedValueCount+1, maxQuotedValues)
	return fmt.Sprint("$", firstQuotedNumber+a.quotedValueCount), specifier == 'L'
}

// getVariableText returns the value of a variable or of an element of TG_ARGV.
func (e environment) getVariableText(node *pg.Node) (string, bool) {
	reference, subscript := node.GetColumnRef(), ""
	if indirection := node.GetAIndirection(); len(indirection.GetIndirection()) == 1 {
		indices := indirection.Indirection[0].GetAIndices()
		if indices.GetIsSlice() || indices.GetUidx().GetAConst().GetIval() == nil {
			return "", false
		}
		reference, subscript = indirection.Arg.GetColumnRef(), fmt.Sprintf("[%d]", indices.Uidx.GetAConst().GetIval().Ival)
	}
	if len(reference.GetFields()) != 1 {
		return "", false
	}
	name := syntax.GetNames(reference.Fields)[0]
	variable := e.scope.variables[name]
	switch {
	case variable == nil:
		text, isKnown := e.scope.triggerTexts[name+subscript]
		return text, isKnown
	case subscript != "":
		return "", false
	}
	// A variable whose assignment may not have run is NULL, which %s turns into nothing.
	return variable.text, variable.text != "" && strings.HasPrefix(e.branch, variable.textBranch)
}

// listTriggerTexts returns the special variables of a trigger that have one value.
func listTriggerTexts(trigger *triggerDefinition, table *tableDefinition) map[string]string {
	texts := map[string]string{}
	if table.OID == table.RootOID && len(table.ChildOIDs) == 0 {
		texts["tg_table_schema"], texts["tg_table_name"], texts["tg_relname"] = table.Schema, table.Name, table.Name
	}
	for index, argument := range syntax.GetNames(trigger.statement.Args) {
		texts[fmt.Sprintf("tg_argv[%d]", index)] = argument
	}
	return texts
}

// findCallsInText looks for irreversible calls in the strings from which dynamic
// SQL can be built. The rehearsal finds the others, but only if it reaches them.
func (a *analyzer) findCallsInText(root any, env environment) {
	syntax.Walk(root, func(node any) bool {
		if literal, isLiteral := node.(*pg.A_Const); isLiteral {
			text := literal.GetSval().GetSval()
			a.recordIrreversibleCall(proposal.FindIrreversibleCall(text), env)
			a.changesSettings = a.changesSettings || mentionsName(text, "search_path")
			env.site.readsCurrval = env.site.readsCurrval || mentionsName(text, "currval") || mentionsName(text, "lastval")
		}
		return true
	})
}
