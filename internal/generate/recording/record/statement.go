package record

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Class says how a statement is recorded.
type Class int

// The classes of statements.
const (
	// ClassIgnored neither changes nor returns data. Settings are recorded
	// with the statements that they affect.
	ClassIgnored Class = iota
	// ClassTransaction is transaction control.
	ClassTransaction
	// ClassRead is a write too if it calls a user's volatile function.
	ClassRead
	ClassWrite
)

// accessShareLockMode is that mode's number in a LockStmt.
const accessShareLockMode = 1

// Statement is what the text of a statement says about it.
type Statement struct {
	SQL   string
	Class Class
	// Problem says why the statement cannot be replayed.
	Problem string
	// Transaction is set for ClassTransaction.
	Transaction *pg.TransactionStmt
	// Insert is set if the statement itself is an INSERT.
	Insert *pg.InsertStmt
	// Relations and Functions are unqualified names.
	Relations, Functions []string
	// SettingNames are the settings that the statement sets or reads by a literal name.
	SettingNames []string
	IsOrdered    bool
	// IsQuery is true for a SELECT, also if its WITH clause writes.
	IsQuery bool
	// IsUtility is true for a command such as CREATE TABLE, whose names PostgreSQL resolves only when it executes.
	IsUtility bool
	// ShownSetting is the name in SHOW.
	ShownSetting string
	// DependsOnParseSettings is true if a literal can be a time, an amount of money or an array.
	DependsOnParseSettings bool
	// ReadsClock is true if the statement itself calls a function of the clock, or has a literal such as 'today'.
	ReadsClock bool
	// LocksRows is true for FOR UPDATE and the like.
	LocksRows bool
	// MustRunAlone is true if no other statement may precede it in its transaction.
	MustRunAlone bool
	// MayCommit is true if procedural code in the statement can commit.
	MayCommit bool
	// IsExplain is true for EXPLAIN ANALYZE, which returns no data.
	IsExplain bool
	// PreparedName is the name in PREPARE or DEALLOCATE.
	PreparedName string
	// DeclaredCursor, FetchedCursor and ClosedCursor are the names in DECLARE, FETCH and CLOSE.
	DeclaredCursor string
	FetchedCursor  string
	ClosedCursor   string
	IsCursorHeld   bool
	// InnerQuery is the query of a DECLARE or a COPY TO.
	InnerQuery string
	// IsPositioned is true for a [PositionedWrite].
	IsPositioned bool
	CopyFrom     *pg.CopyStmt
}

// Analyze classifies one statement. Text that it cannot parse is a write with a
// Problem, since a newer PostgreSQL may accept it.
func Analyze(sql string) *Statement {
	statement := &Statement{SQL: sql, Relations: []string{}, Functions: []string{}}
	parsed, err := syntax.Parse(sql)
	switch {
	case err != nil:
		statement.Class, statement.Problem = ClassWrite, "pgland cannot parse it: "+err.Error()
	case len(parsed) > 0: // PostgreSQL rejects more than one.
		statement.classify(parsed[0].Node)
	}
	return statement
}

func (s *Statement) classify(root *pg.Node) {
	s.Class = ClassWrite
	s.IsPositioned = GetPositionedWrite(root) != nil
	s.IsUtility = !isPlanned(root)
	switch node := syntax.Unwrap(root).(type) {
	case *pg.TransactionStmt:
		s.Class, s.Transaction = ClassTransaction, node
	case *pg.InsertStmt:
		s.Insert = node
		s.IsOrdered = hasOrder(node.SelectStmt.GetSelectStmt(), node.WithClause.GetCtes())
	case *pg.VariableSetStmt:
		s.Class, s.SettingNames = ClassIgnored, []string{node.Name}
	case *pg.PrepareStmt:
		s.Class, s.PreparedName = ClassIgnored, node.Name
	case *pg.DeallocateStmt:
		s.Class, s.PreparedName = ClassIgnored, node.Name
	case *pg.VariableShowStmt:
		s.Class, s.ShownSetting = ClassIgnored, node.Name
	case *pg.DiscardStmt, *pg.ListenStmt, *pg.UnlistenStmt,
		*pg.VacuumStmt, *pg.CheckPointStmt:
		s.Class = ClassIgnored
	case *pg.LockStmt:
		if node.Mode == accessShareLockMode { // pg_dump takes it, and it excludes no writer.
			s.Class = ClassIgnored
		}
	case *pg.SelectStmt:
		s.Class, s.IsOrdered = ClassRead, hasOrder(node, nil)
		s.IsQuery = true
	case *pg.ExplainStmt:
		s.Class = ClassIgnored
		if slices.ContainsFunc(node.Options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "analyze" }) {
			s.classify(node.Query)
			s.IsExplain, s.Insert, s.Problem = true, nil, "EXPLAIN ANALYZE executes its statement, and a proposal cannot contain it"
			return
		}
	case *pg.CopyStmt:
		if node.IsFrom {
			s.CopyFrom = node
		} else {
			s.setInnerQuery(formatCopyQuery(node))
		}
	case *pg.DeclareCursorStmt:
		s.setInnerQuery(formatStatement(node.Query))
		s.DeclaredCursor = node.Portalname
		s.IsCursorHeld = syntax.IsHeldCursor(node)
	case *pg.FetchStmt:
		s.Class = ClassRead
		s.FetchedCursor = node.Portalname
		s.Problem = "the rows of a cursor that a function opened cannot be asserted; use DECLARE or SELECT"
	case *pg.ClosePortalStmt:
		s.Class = ClassIgnored
		s.ClosedCursor = node.Portalname
	case *pg.CallStmt:
		s.MayCommit = true
	case *pg.DoStmt:
		body, _ := syntax.GetDoBlock(node)
		s.SettingNames = ListSettingNames(body)
		procedure, err := syntax.ParseDoBlock(body)
		s.MayCommit = err == nil && procedure.TransactionControlLine > 0
		for index := 0; err == nil && index < len(procedure.Fragments); index++ {
			s.MayCommit = s.MayCommit || procedure.Fragments[index].Node.GetCallStmt() != nil
		}
	case *pg.IndexStmt:
		s.MustRunAlone = node.Concurrent
	case *pg.DropStmt:
		s.MustRunAlone = node.Concurrent
	case *pg.ReindexStmt, *pg.ClusterStmt:
		s.MustRunAlone = true
	}
	if s.Class == ClassRead || s.Class == ClassWrite {
		syntax.Walk(root, s.inspectNode)
		s.ReadsClock = s.ReadsClock || readsClock(root)
	}
}

// isPlanned reports whether root is a query or a write, or runs one as a cursor does.
func isPlanned(root *pg.Node) bool {
	switch syntax.Unwrap(root).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CallStmt, *pg.CreateTableAsStmt, *pg.DeclareCursorStmt, *pg.ExecuteStmt:
		return true
	}
	return root.GetCopyStmt().GetQuery() != nil
}

// hasOrder reports whether query has ORDER BY or is a UNION ALL, or passes on the rows of a subquery that has. visible has the outer WITH queries.
func hasOrder(query *pg.SelectStmt, visible []*pg.Node) bool {
	if len(query.GetSortClause()) > 0 || query.GetAll() {
		return true
	}
	if query == nil || query.GroupClause != nil || query.DistinctClause != nil {
		return false
	}
	visible = slices.Concat(visible, query.WithClause.GetCtes())
	return slices.ContainsFunc(query.FromClause, func(source *pg.Node) bool { return isOrderedSource(source, visible) })
}

// isOrderedSource is hasOrder for an item of a FROM clause. A join can keep the order of either input.
func isOrderedSource(source *pg.Node, visible []*pg.Node) bool {
	if join := source.GetJoinExpr(); join != nil {
		return isOrderedSource(join.Larg, visible) || isOrderedSource(join.Rarg, visible)
	}
	for index, node := range slices.Backward(visible) {
		if definition := node.GetCommonTableExpr(); source.GetRangeVar().GetSchemaname() == "" && definition.Ctename == source.GetRangeVar().GetRelname() {
			return hasOrder(definition.Ctequery.GetSelectStmt(), visible[:index])
		}
	}
	return hasOrder(source.GetRangeSubselect().GetSubquery().GetSelectStmt(), visible)
}

// setInnerQuery also sets the Problem, which applies if that query cannot be recorded instead.
func (s *Statement) setInnerQuery(query string, err error) {
	s.Class = ClassRead
	s.InnerQuery = query
	s.Problem = "the query of a cursor or of COPY cannot be asserted if it can write"
	if err != nil {
		s.Problem = err.Error()
	}
}

func (s *Statement) inspectNode(node any) bool {
	switch node := node.(type) {
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.IntoClause:
		s.Class = ClassWrite
	case *pg.A_Const:
		s.DependsOnParseSettings = s.DependsOnParseSettings || strings.ContainsAny(node.GetSval().GetSval(), "0123456789{")
		s.ReadsClock = s.ReadsClock || syntax.HasClockWord(node.GetSval().GetSval())
	case *pg.LockingClause:
		s.LocksRows = true
	case *pg.RangeVar:
		s.Relations = append(s.Relations, node.Relname)
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if !slices.Contains(s.Functions, name) {
			s.Functions = append(s.Functions, name)
		}
		s.ReadsClock = s.ReadsClock || name == "uuidv7" || name == "age" && len(node.Args) == 1
		// These built-in functions change something without naming a table.
		if name == "setval" || name == "pg_notify" || name == "lowrite" || strings.HasPrefix(name, "lo_") {
			s.Class = ClassWrite
		}
		// An application's writers can rely on a lock, so the landing must take it too.
		if strings.HasPrefix(name, "pg_advisory_xact_lock") {
			s.Class = ClassWrite
		}
		if strings.HasPrefix(name, "pg_advisory_lock") || strings.HasPrefix(name, "pg_try_advisory_") {
			s.Class = ClassWrite
			s.Problem = "a landing cannot repeat " + name + "; use pg_advisory_xact_lock"
		}
		if (name == "set_config" || name == "current_setting") && len(node.Args) > 0 {
			setting, _ := syntax.GetStringConstant(node.Args[0])
			s.SettingNames = append(s.SettingNames, setting)
		}
	}
	return true
}

// UsesSequence reports whether the statement asks a sequence for a value.
func (s *Statement) UsesSequence() bool {
	return slices.ContainsFunc(s.Functions, func(name string) bool { return name == "nextval" || name == "currval" || name == "lastval" })
}

// IsCustomSetting reports whether name is that of an application's own setting, such as app.tenant.
func IsCustomSetting(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "pgland.")
}
