package footprint

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	timeFunctions = []string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timeofday", "age"}
	timeLiterals  = []string{"now", "today", "tomorrow", "yesterday"}
	// generatorFunctions return a value that no other transaction gets.
	generatorFunctions = []string{"nextval", "gen_random_uuid", "uuidv4", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v4"}
)

// readExpression marks everything that the expressions in root read.
func (a *analyzer) readExpression(root any, env environment) {
	syntax.Walk(root, func(node any) bool {
		a.readsUser = a.readsUser || isUserNode(node)
		a.recordCaseConstants(node, env)
		if env.provesReads && ignoresValues(node, env.scope) {
			conditional := env
			conditional.provesReads = false
			a.readExpression(node, conditional)
			return false
		}
		if env.provesReads {
			deriveColumn("", listWholeRowReads(node, env.scope)...).prove(env)
		}
		if _, isFieldTest := a.findFieldTest(node, env); env.provesReads && (isFieldTest || hasConditionalOperands(node, env)) {
			a.readConditionalOperands(node, env)
			return false
		}
		switch node := node.(type) {
		case *pg.ColumnRef:
			a.resolveColumn(node, env).mark(env)
			return false
		case *pg.ParamRef:
			if env.provesReads {
				a.getParameter(node, env).prove(env)
			}
		case *pg.SubLink:
			a.readExpression(node.Testexpr, env)
			a.analyzeSubLink(node, env)
			return false
		case *pg.SelectStmt: // inside JSON_ARRAY
			a.analyzeSelect(node, env).markAll(env)
			return false
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			if a.tracesConstants { // The call's analysis needs that of its arguments.
				a.readArguments(node, env)
			}
			a.analyzeCall(name, node.Args, env)
			a.recordCallSource(node, name, env)
			if name == "nextval" {
				env.site.addSequences(node)
			}
			if !a.tracesConstants {
				a.readArguments(node, env)
			}
			return false
		case *pg.A_Indirection: // (value).name can call the function name.
			env.site.addTransactionIDRead(node)
			for _, name := range syntax.GetNames(node.Indirection) {
				a.analyzeCall(name, nil, env)
			}
		case *pg.CollateClause:
			a.hasExplicitCollation = true
		case *pg.CurrentOfExpr:
			env.markUnknownReads("WHERE CURRENT OF is not analyzed")
		}
		return true
	})
}

// readConditionalOperands is readExpression for a node that proves only the reads which listColumns finds.
func (a *analyzer) readConditionalOperands(node any, env environment) {
	conditional := env
	conditional.provesReads = false
	a.readExpression(node, conditional)
	if !env.defersReads {
		deriveColumn("", a.newColumnSearch(env).listColumns(node)...).prove(env)
	}
}

// readArguments is readExpression for the arguments and the clauses of call.
func (a *analyzer) readArguments(call *pg.FuncCall, env environment) {
	unused := a.listUnusedArguments(call, env)
	syntax.WalkChildren(call, func(child any) bool {
		childEnv := env
		// A select list proves its reads through listColumns, and a subquery there can still pass its value to the function's writes.
		if !env.defersReads && slices.ContainsFunc(unused, func(argument *pg.Node) bool { return syntax.Unwrap(argument) == child }) {
			childEnv.provesReads = false
		}
		a.readExpression(child, childEnv)
		return false
	})
}

// resolveColumn resolves reference, which can also call a function of a row.
func (a *analyzer) resolveColumn(reference *pg.ColumnRef, env environment) *column {
	env.site.addTransactionIDRead(reference)
	resolved := env.scope.resolve(reference)
	if _, name := syntax.SplitName(reference.Fields); len(reference.Fields) > 1 && resolved.access == nil && resolved.literals == nil {
		a.analyzeCall(name, nil, env)
	}
	return resolved
}

func (a *analyzer) analyzeSubLink(link *pg.SubLink, env environment) (*relation, environment) {
	if a.isTooComplex(env) {
		env.markOpaque(tooComplexReason)
		return newOpenRelation(), env
	}
	output, inner := a.analyzeSelectLevel(link.Subselect.GetSelectStmt(), env)
	a.subLinkOutputs[link] = output
	output.consumeRows(link.SubLinkType != pg.SubLinkType_EXPR_SUBLINK && link.SubLinkType != pg.SubLinkType_ARRAY_SUBLINK, env)
	if link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
		output.markAll(env)
	}
	return output, inner
}

// analyzeValue analyzes an expression that produces a column. A plain column
// reference is not marked until the result is.
func (a *analyzer) analyzeValue(node *pg.Node, env environment) *column {
	if reference := node.GetColumnRef(); reference != nil {
		return a.resolveColumn(reference, env)
	}
	a.readExpression(node, env)
	return a.describeValue(node, env)
}

// analyzeOutputValue is analyzeValue for a select list, whose reads are proven when its column is used.
func (a *analyzer) analyzeOutputValue(node *pg.Node, env environment) *column {
	env.defersReads = true
	value := a.analyzeValue(node, env)
	if !env.provesReads || node.GetColumnRef() != nil || isLiteral(node) {
		return value
	}
	env.isInCondition = env.isInCondition || env.assignedColumn == nil // A later condition can test a copied field.
	uses := a.describeUses(node, env)
	value.usedColumns, value.operands, value.isFormatted = uses.usedColumns, uses.operands, uses.isFormatted
	return value
}

func isGeneratorCall(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil {
		return isGeneratorCall(cast.Arg)
	}
	_, name := syntax.SplitName(node.GetFuncCall().GetFuncname())
	return slices.Contains(generatorFunctions, name)
}

// isTimeNode reports whether node itself can return the current time.
func isTimeNode(node any) bool {
	switch node := node.(type) {
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return slices.Contains(timeFunctions, name)
	case *pg.SQLValueFunction:
		return node.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	case *pg.A_Const:
		word, _, _ := strings.Cut(strings.TrimSpace(node.GetSval().GetSval()), " ")
		return len(node.GetSval().GetSval()) < 32 && slices.Contains(timeLiterals, strings.ToLower(word))
	}
	return false
}

// isUserNode reports whether node is a keyword such as CURRENT_USER.
func isUserNode(node any) bool { return isNodeOf[*pg.SQLValueFunction](node) && !isTimeNode(node) }

func containsTime(root *pg.Node) bool { return syntax.Contains(root, isTimeNode) }

// isNodeOf reports whether node has the type T.
func isNodeOf[T any](node any) bool {
	_, hasType := node.(T)
	return hasType
}

// isUserCall reports whether node is a call that can invoke a function that is not built in.
func (a *analyzer) isUserCall(node any) bool {
	call, isCall := node.(*pg.FuncCall)
	return isCall && !a.isBuiltinCall(call)
}

// isBuiltinCall reports whether every function that call can invoke is built in.
func (a *analyzer) isBuiltinCall(call *pg.FuncCall) bool {
	return !a.canCall(call, func(function *functionDefinition) bool { return !function.IsBuiltin })
}

// canCall reports whether call can invoke a function for which isSelected is true.
func (a *analyzer) canCall(call *pg.FuncCall, isSelected func(*functionDefinition) bool) bool {
	_, name := syntax.SplitName(call.Funcname)
	return slices.ContainsFunc(a.schema.listFunctions(name), isSelected)
}
