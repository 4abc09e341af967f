package routine

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// treeWalker inspects one statement, expression or function body.
type treeWalker struct {
	*Inspector
	// bound is nil unless the tree is that of a statement.
	bound *relational.Bound
	// calledOIDs is function.CalledOIDs for the body of a function.
	calledOIDs     []uint32
	hasUnknownPath bool
	found          Traits
}

func (w *treeWalker) inspectTree(ctx context.Context, root any) error {
	var err error
	syntax.Walk(root, func(node any) bool {
		if err == nil {
			err = w.inspectNode(ctx, node)
		}
		return err == nil
	})
	return err
}

func (w *treeWalker) inspectNode(ctx context.Context, node any) error {
	switch node := node.(type) {
	case *pg.FuncCall:
		return w.inspectCall(ctx, node)
	case *pg.A_Expr:
		_, operator := syntax.SplitName(node.Name)
		w.found.Add(Traits{AddsToTime: operator == "+" && syntax.Contains(node, isTransactionTime)})
		return w.inspectOperator(ctx, node.Name)
	case *pg.SubLink:
		return w.inspectOperator(ctx, node.OperName)
	case *pg.SortBy:
		return w.inspectOperator(ctx, node.UseOp)
	case *pg.TypeName:
		_, name := syntax.SplitName(node.Names)
		w.found.Add(Traits{LimitsWidth: (name == "varchar" || name == "bpchar") && len(node.Typmods) > 0})
		return w.InspectType(ctx, name)
	case *pg.SQLValueFunction:
		if node.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
			return unsupported.New("Write the value as a literal.", "it reads CURRENT_SCHEMA")
		}
		usesTime := node.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
		w.found.Add(Traits{UsesTime: usesTime, ReadsUser: !usesTime})
	case *pg.A_Const:
		if w.bound == nil && isClockLiteral(node.GetSval().GetSval()) {
			return unsupported.New("Use now() or current_date.", "the literal '%s' can mean another time in each transaction", node.GetSval().GetSval())
		}
	case *pg.ColumnRef:
		return w.inspectFields(ctx, node.Fields, 1)
	case *pg.A_Indirection:
		return w.inspectFields(ctx, node.Indirection, 0)
	}
	return nil
}

func isTransactionTime(node any) bool {
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	keyword, isKeyword := node.(*pg.SQLValueFunction)
	return slices.Contains(clockFunctions, name) || (isKeyword && keyword.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N)
}

func (w *treeWalker) inspectOperator(ctx context.Context, qualifiedName []*pg.Node) error {
	_, name := syntax.SplitName(qualifiedName)
	if w.bound != nil || name == "" {
		return nil
	}
	return w.requireConstant(ctx, reference{kind: "operator", name: name})
}

// inspectFields treats the fields from firstCallIndex on as possible calls: t.f can mean f(t).
func (w *treeWalker) inspectFields(ctx context.Context, fields []*pg.Node, firstCallIndex int) error {
	for index, name := range syntax.GetNames(fields) {
		if slices.Contains(systemColumns, name) {
			return unsupported.New("Identify rows by their key.", "it reads the system column %s", name)
		}
		if w.bound != nil || index < firstCallIndex {
			continue
		}
		candidates, err := w.listCandidates(ctx, reference{kind: "function", name: name, hasUnknownPath: w.hasUnknownPath})
		for _, candidate := range candidates {
			if err == nil && !candidate.IsBuiltIn && candidate.accepts(1) {
				err = w.requireConstant(ctx, newOIDReference(candidate.OID))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *function) accepts(argumentCount int) bool {
	return f.IsAggregate || (f.MinArgumentCount <= argumentCount && argumentCount <= f.MaxArgumentCount)
}

func (w *treeWalker) mayCall(call *pg.FuncCall, candidate *function) bool {
	if w.bound == nil {
		return candidate.accepts(len(call.Args)) && (w.calledOIDs == nil || candidate.IsBuiltIn || slices.Contains(w.calledOIDs, candidate.OID))
	}
	return slices.ContainsFunc(w.bound.Functions, func(called relational.Function) bool { return called.OID == candidate.OID })
}

func (w *treeWalker) inspectCall(ctx context.Context, call *pg.FuncCall) error {
	name := newCallReference(call)
	name.hasUnknownPath = w.hasUnknownPath
	if name.name == "current_setting" {
		settingName := getSettingName(call.Args)
		if !isOrdinarySetting(settingName) {
			return unsupported.New("Write the value as a literal.", "current_setting() may read a setting that staging changes")
		}
		w.settingNames = append(w.settingNames, settingName)
	}
	candidates, err := w.listCandidates(ctx, name)
	if err != nil {
		return err
	}
	for _, candidate := range candidates {
		if !w.mayCall(call, candidate) {
			continue
		}
		traits, err := w.inspectFunction(ctx, candidate, w.hasUnknownPath)
		if err != nil {
			return err
		}
		w.found.Add(traits)
		if !traits.UsesTime {
			continue
		}
		if len(candidates) > 1 || candidate.hasOwnContext() {
			return unsupported.New("Pass now() as an argument.",
				"function %s reads the transaction's time, and is overloaded or runs under SECURITY DEFINER or a SET clause", name.name)
		}
		w.clockReaders[newCallReference(call)] = candidate
	}
	return nil
}

// inspectBody passes each statement and expression of called to visitFragment. If that is nil, they must be queries.
func (w *treeWalker) inspectBody(ctx context.Context, called *function, visitFragment func(*pg.Node) error) error {
	body, err := parseBody(called)
	if err != nil {
		return err
	}
	err = w.requireConstant(ctx, reference{kind: "implicit"})
	if err != nil {
		return err
	}
	for _, variable := range body.Variables {
		typeName := variable.Type[strings.LastIndex(variable.Type, ".")+1:]
		err = w.InspectType(ctx, normalizeIdentifier(strings.TrimRight(typeName, "[] ")))
		if err != nil {
			return err
		}
	}
	handlesLocks := false
	for _, fragment := range body.Fragments {
		walker := &treeWalker{Inspector: w.Inspector, calledOIDs: called.CalledOIDs, hasUnknownPath: w.hasUnknownPath}
		tableNames := listTableNames(fragment.Node)
		switch {
		case visitFragment != nil:
			err = visitFragment(fragment.Node)
		case IsPlainQuery(fragment.Node):
			w.found.Add(Traits{TableNames: tableNames})
		default:
			err = unsupported.New("Write what the function does as plain statements, each for all its rows.", "function %s writes or locks rows, or executes a command", called.Name)
		}
		if err != nil {
			return err
		}
		err = walker.inspectTree(ctx, fragment.Node)
		if err != nil {
			return err
		}
		w.found.Add(walker.found)
		locksRelations := len(tableNames)+len(walker.found.TableNames) > 0 || walker.found.UsesSequences
		handlesLocks = handlesLocks || (locksRelations && body.isHandled(fragment))
	}
	err = w.checkHandlers(called, body, handlesLocks)
	if err != nil {
		return err
	}
	// The parameters have types and defaults.
	return w.inspectTree(ctx, body.statement.Parameters)
}

// IsPlainQuery is true for a query that neither writes nor locks rows.
func IsPlainQuery(fragment *pg.Node) bool {
	return (fragment.GetSelectStmt() != nil || fragment.GetReturnStmt() != nil) && !syntax.Contains(fragment, func(node any) bool {
		switch node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.IntoClause, *pg.LockingClause, *pg.RangeTableSample:
			return true
		}
		return false
	})
}

func listTableNames(root any) []string {
	var names []string
	syntax.Walk(root, func(node any) bool {
		relation, isRelation := node.(*pg.RangeVar)
		if isRelation {
			names = append(names, relation.Relname)
		}
		return true
	})
	return names
}
