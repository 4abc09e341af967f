package trace

// This file reduces a plan to a Query.
//
// Invariants:
//
//  1. A condition restricts a scan only if a row that fails it cannot affect the result.
//  2. Every column whose value can affect the result has a reference. A scan often
//     outputs all its columns, so a bare column in an output counts only where the
//     parent node can use it without naming it.
//  3. An unknown type of node makes the trace incomplete.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

type planReport struct {
	SQL        string    `json:"Query Text"`
	Parameters string    `json:"Query Parameters"`
	Root       *planNode `json:"Plan"`
}

type planNode struct {
	Relation
	Type         string      `json:"Node Type"`
	Relationship string      `json:"Parent Relationship"`
	SubplanName  string      `json:"Subplan Name"`
	JoinType     string      `json:"Join Type"`
	Operation    string      `json:"Operation"`
	IndexName    string      `json:"Index Name"`
	Targets      []Relation  `json:"Target Tables"`
	Children     []*planNode `json:"Plans"`

	// RowCount is the rounded average over the loops. SearchCount is nil in PostgreSQL 17.
	RowCount       float64 `json:"Actual Rows"`
	LoopCount      int64   `json:"Actual Loops"`
	SearchCount    *int64  `json:"Index Searches"`
	CollisionCount float64 `json:"Conflicting Tuples"`
	Resolution     string  `json:"Conflict Resolution"`

	Filter           string `json:"Filter"`
	IndexCondition   string `json:"Index Cond"`
	RecheckCondition string `json:"Recheck Cond"`
	JoinFilter       string `json:"Join Filter"`
	HashCondition    string `json:"Hash Cond"`
	MergeCondition   string `json:"Merge Cond"`

	Output            []string        `json:"Output"`
	SortKeys          []string        `json:"Sort Key"`
	GroupKeys         []string        `json:"Group Key"`
	GroupingSets      json.RawMessage `json:"Grouping Sets"`
	TupleCondition    string          `json:"TID Cond"`
	OneTimeFilter     string          `json:"One-Time Filter"`
	ConflictFilter    string          `json:"Conflict Filter"`
	IndexOrder        string          `json:"Order By"`
	FunctionCall      string          `json:"Function Call"`
	TableFunctionCall string          `json:"Table Function Call"`

	hasNoRowMarks bool
}

// nodeTraits is a bit set.
type nodeTraits uint8

const (
	// scansTable is a scan of a table.
	scansTable nodeTraits = 1 << iota
	// namesInputs uses only those columns of its children that its expressions name.
	namesInputs
	// keepsRows handles each row of its children on its own.
	keepsRows
	// mixesInputs shows the columns of its first child for the values of all.
	mixesInputs
	// hidesExpressions has expressions that EXPLAIN omits.
	hidesExpressions
)

var traitsByType = map[string]nodeTraits{
	"Seq Scan": scansTable, "Index Scan": scansTable, "Index Only Scan": scansTable, "Bitmap Heap Scan": scansTable,
	"Tid Scan": scansTable, "Tid Range Scan": scansTable, "Sample Scan": scansTable | hidesExpressions,

	"Nested Loop": namesInputs | keepsRows, "Hash Join": namesInputs | keepsRows, "Merge Join": namesInputs | keepsRows,
	"Hash": namesInputs | keepsRows, "Materialize": namesInputs | keepsRows, "Memoize": namesInputs | keepsRows,
	"Sort": namesInputs | keepsRows, "Incremental Sort": namesInputs | keepsRows, "Result": namesInputs | keepsRows,
	"Aggregate": namesInputs, "Group": namesInputs, "ProjectSet": namesInputs,

	"Append": mixesInputs, "Merge Append": mixesInputs, "Recursive Union": mixesInputs, "SetOp": mixesInputs,
	"Limit": hidesExpressions, "Values Scan": hidesExpressions, "WindowAgg": hidesExpressions,

	"ModifyTable": 0, "LockRows": 0, "Unique": 0, "Subquery Scan": 0, "CTE Scan": 0, "WorkTable Scan": 0, "Function Scan": 0,
	"Table Function Scan": 0, "Named Tuplestore Scan": 0, "Bitmap Index Scan": 0, "BitmapAnd": 0, "BitmapOr": 0,
}

// outputUse says how a node's parent uses its output.
type outputUse int

const (
	outputRead outputUse = iota
	outputNamed
	outputLocked
)

// nodeContext is what a node inherits from its ancestors.
type nodeContext struct {
	outputUse outputUse
	// writer is the closest ModifyTable, or nil.
	writer *planNode
	// isLocked is true for the scan that the root's FOR UPDATE applies to.
	isLocked bool
	isMixed  bool
	// isCorrelated is true where an expression can refer to a row of another node.
	isCorrelated bool
	// isInSubplan is true where a recheck of a locked row can run the node again, uncounted.
	isInSubplan bool
}

// planReader collects the scans and the expressions of one plan.
type planReader struct {
	query       Query
	expressions []expression
	// ignoredAliases lists the aliases that denote no scan of query.
	ignoredAliases []string
	// subplans has, by name, the subplans that return one column.
	subplans map[string]string
	// locksRows is true if the statement ends in FOR UPDATE.
	locksRows   bool
	unknownType string
	// collidingOutput has the expression for each column of a colliding insert of one row.
	collidingOutput []string
}

// parsePlan returns nil if the plan reads no table. stepSQL is the text of the current step.
func parsePlan(text, callStack, stepSQL string) (*Query, error) {
	var report planReport
	err := json.Unmarshal([]byte(text), &report)
	if err != nil || report.Root == nil {
		return nil, fmt.Errorf("a plan cannot be decoded: %w", err)
	}
	// A plan does not show the strength of a lock, and FOR KEY SHARE protects no value.
	reader := planReader{subplans: map[string]string{}, locksRows: report.Root.Type == "LockRows" && endsInForUpdate(report.SQL)}
	root := nodeContext{}
	if reader.locksRows {
		root.outputUse = outputLocked
	}
	reader.readNode(report.Root, root)
	if reader.unknownType != "" {
		return nil, fmt.Errorf("a plan has a node of type %q", reader.unknownType)
	}
	if len(reader.query.Scans)+len(reader.query.Collisions) == 0 {
		if len(reader.query.Upserts) > 0 {
			return &Query{Upserts: reader.query.Upserts}, nil
		}
		return nil, nil //nolint:nilnil // There is nothing to record.
	}
	reader.query.ContainsXmax = strings.Contains(text, "xmax")
	reader.query.IsForeignKeyCheck = strings.HasPrefix(report.SQL, "SELECT 1 FROM ") && strings.HasSuffix(report.SQL, " FOR KEY SHARE OF x")
	reader.query.IsCopy = strings.HasPrefix(report.SQL, CopyPrefix)
	// An SQL-standard function body has no text, and neither has the step of the deferred triggers.
	reader.query.IsStep = report.SQL == stepSQL && stepSQL != ""
	reader.query.IsInternal = isInternalCall(strings.Replace(callStack, report.SQL, "", 1))
	return &reader.query, reader.readExpressions(report.Parameters)
}

// isInternalCall reports whether the innermost function of callStack is in the schema
// pgland. A line that quotes the statement can precede that function's.
func isInternalCall(callStack string) bool {
	line, rest, _ := strings.Cut(callStack, "\n")
	if !strings.Contains(line, "(") {
		line, _, _ = strings.Cut(rest, "\n")
	}
	function, _, _ := strings.Cut(strings.ReplaceAll(line, `"`, ""), "(") // quote_all_identifiers adds quotes.
	return strings.Contains(function, "PL/pgSQL") && strings.Contains(function, " pgland.")
}

// readNode returns the indexes of the scans that a condition on node's output restricts.
func (r *planReader) readNode(node *planNode, context nodeContext) (restricted []int) {
	traits, isKnown := traitsByType[node.Type]
	if !isKnown {
		r.unknownType = node.Type
	}
	r.query.HasHiddenReferences = r.query.HasHiddenReferences || traits&hidesExpressions != 0 && context.isCorrelated
	switch {
	case node.Type == "ModifyTable":
		context.writer = node
		context.outputUse = outputLocked
		r.addInsert(node)
	case traits&scansTable != 0 && (node.LoopCount > 0 || context.isInSubplan):
		restricted = []int{len(r.query.Scans)}
		r.query.Scans = append(r.query.Scans, newScan(node, context))
	case node.Alias != "":
		r.ignoredAliases = append(r.ignoredAliases, node.Alias)
	}
	inputs := map[string][]int{}
	for _, child := range node.Children {
		if child.Relationship == "Outer" && (node.Type == "LockRows" || node.Type == "Limit" && child.Type == "LockRows") {
			node.removeRowMarks()
			child.removeRowMarks()
		}
		inputs[child.Relationship] = r.readNode(child, r.getChildContext(node, child, context))
		if child.SubplanName != "" && len(child.Output) == 1 {
			r.subplans[child.SubplanName] = child.Output[0]
		}
	}
	if node.JoinType != "" {
		restricted = r.readJoin(node, inputs["Outer"], inputs["Inner"])
	} else if traits&keepsRows != 0 {
		restricted = inputs["Outer"]
	}
	r.addNodeExpressions(node, restricted, context.outputUse)
	return restricted
}

func (r *planReader) getChildContext(parent, child *planNode, context nodeContext) nodeContext {
	traits := traitsByType[parent.Type]
	isSubplan := child.SubplanName != ""
	context.isMixed = context.isMixed || traits&mixesInputs != 0
	context.isInSubplan = context.isInSubplan || isSubplan
	context.isCorrelated = context.isCorrelated || child.Relationship == "SubPlan" || parent.Type == "Nested Loop" && child.Relationship == "Inner"
	context.isLocked = (r.locksRows && parent.Relationship == "" || context.isLocked && parent.Type == "Sort") && !isSubplan
	switch {
	case isSubplan:
		context.outputUse = outputRead
	case parent.Type == "ModifyTable" && parent.Operation != "Insert" || context.isLocked || parent.Type == "Append" && context.outputUse == outputLocked:
		context.outputUse = outputLocked
	case traits&namesInputs != 0 && parent.GroupingSets == nil:
		context.outputUse = outputNamed
	default:
		context.outputUse = outputRead
	}
	return context
}

func newScan(node *planNode, context nodeContext) *Scan {
	writer := context.writer
	isTarget := writer != nil && (writer.Relation == node.Relation || slices.Contains(writer.Targets, node.Relation))
	// MERGE reads its target's rows by tuple ID, and locks only those that it writes.
	isMerged := isTarget && writer.Operation == "Merge"
	isCurrentOf := strings.HasPrefix(node.TupleCondition, "CURRENT OF ")
	return &Scan{
		Relation: node.Relation, IndexName: node.IndexName,
		IsLocked: isTarget && !isMerged || context.isLocked, IsTarget: isTarget, IsSource: !context.isMixed && !isCurrentOf, IsCurrentOf: isCurrentOf,
		IsEmpty:       node.LoopCount == 1 && node.RowCount == 0 && !context.isInSubplan,
		HasAllColumns: isMerged || node.Type == "Sample Scan",
		searchCount:   node.countSearches(),
	}
}

// removeRowMarks removes from the output the one ctid of each table that PostgreSQL adds to lock its rows.
func (n *planNode) removeRowMarks() {
	if n.hasNoRowMarks {
		return
	}
	n.hasNoRowMarks = true
	isSeen := map[string]bool{}
	n.Output = slices.DeleteFunc(n.Output, func(text string) bool {
		isRowMark := !isSeen[text] && strings.HasSuffix("."+text, ".ctid")
		isSeen[text] = true
		return isRowMark
	})
}

// countSearches returns at most the number of scans that node adds to the statistics of its table and indexes.
func (n *planNode) countSearches() (count int64) {
	switch n.Type {
	case "Seq Scan":
		return n.LoopCount
	case "Index Scan", "Index Only Scan", "Bitmap Index Scan":
		if n.SearchCount != nil {
			return *n.SearchCount
		}
		// An index is not searched for a NULL or for contradictory bounds.
		if n.RowCount > 0 || comparesWithLiterals(n.IndexCondition) {
			return min(1, n.LoopCount)
		}
	}
	for _, child := range n.Children {
		if child.SubplanName == "" {
			count += child.countSearches()
		}
	}
	return count
}

func (r *planReader) addInsert(node *planNode) {
	if node.Operation != "Insert" {
		return
	}
	r.ignoredAliases = append(r.ignoredAliases, node.Alias)
	if node.Resolution == "UPDATE" {
		r.query.Upserts = append(r.query.Upserts, node.Relation)
	}
	if node.CollisionCount > 0 && (node.Resolution != "UPDATE" || node.ConflictFilter != "") {
		r.query.Collisions = append(r.query.Collisions, node.Relation)
		r.collidingOutput = node.listSoleRowOutput()
	}
}

// readJoin adds the join's conditions. They restrict a side whose unmatched rows are
// dropped. Later conditions restrict a side whose rows appear only as themselves.
func (r *planReader) readJoin(node *planNode, outer, inner []int) (restrictedLater []int) {
	var restricted []int
	switch node.JoinType {
	case "Inner", "Semi", "Right Semi":
		restricted = slices.Concat(outer, inner)
		restrictedLater = restricted
	case "Left", "Anti":
		restricted = inner
		restrictedLater = outer
	case "Right", "Right Anti":
		restricted = outer
		restrictedLater = inner
	}
	r.addExpressions(expression{role: roleCondition, restricted: restricted}, node.JoinFilter, node.HashCondition, node.MergeCondition)
	return restrictedLater
}

func (r *planReader) addNodeExpressions(node *planNode, restricted []int, use outputUse) {
	r.addExpressions(expression{role: roleCondition, restricted: restricted}, node.Filter, node.RecheckCondition)
	if node.Type != "Bitmap Index Scan" { // Its parent's recheck condition implies it.
		r.addExpressions(expression{role: roleIndexCondition, restricted: restricted}, node.IndexCondition)
	}
	r.addExpressions(expression{role: roleOutput, outputUse: use}, node.Output...)
	r.addExpressions(expression{role: roleOutput}, slices.Concat(node.SortKeys, node.GroupKeys)...)
	r.addExpressions(expression{role: roleOutput}, node.TupleCondition, node.OneTimeFilter, node.IndexOrder, node.FunctionCall, node.TableFunctionCall)
}

func (r *planReader) addExpressions(template expression, texts ...string) {
	for _, template.text = range texts {
		if template.text != "" {
			r.expressions = append(r.expressions, template)
		}
	}
}
