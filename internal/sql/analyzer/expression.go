package analyzer

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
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
		switch node := node.(type) {
		case *pg.ColumnRef:
			a.resolveColumn(node, env).mark()
			return false
		case *pg.SubLink:
			a.readExpression(node.Testexpr, env)
			a.analyzeSubLink(node, env)
			return false
		case *pg.SelectStmt: // inside JSON_ARRAY
			a.analyzeSelect(node, env).markAll()
			return false
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			a.analyzeCall(name, node.Args, env)
			if name == "nextval" {
				env.site.addSequences(node)
			}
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
	accessCount := len(a.accesses)
	output, inner := a.analyzeSelectLevel(link.Subselect.GetSelectStmt(), env)
	a.subLinkOutputs[link] = output
	markJoinedAccesses(a.accesses[accessCount:], a.accesses[accessCount:], env)
	if link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK && link.SubLinkType != pg.SubLinkType_EXPR_SUBLINK {
		a.markComparedOutputs(accessCount)
	}
	if link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
		output.markAll()
	}
	a.recordMembershipTest(link, output, env)
	return output, inner
}

// analyzeValue analyzes an expression that produces a column. A plain column
// reference is not marked until the result is.
func (a *analyzer) analyzeValue(node *pg.Node, env environment) *column {
	if reference := node.GetColumnRef(); reference != nil {
		return a.resolveColumn(reference, env)
	}
	a.readExpression(node, env)
	if link := node.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		if output := a.subLinkOutputs[link]; output != nil && len(output.columns) == 1 && !output.hasUnknownWidth {
			return output.columns[0].copyValues("")
		}
	}
	if isLiteral(node) {
		return &column{literals: []*pg.Node{node}}
	}
	return &column{isGenerated: isGeneratorCall(node)}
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
