package relational

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/base/sliceset"
)

const (
	// maxOperatorCount limits a tree, in which views and common table expressions count once for each reference.
	maxOperatorCount = 1000
	// minExpansionLimit is how often a common table expression can always be expanded. See checkExpansions.
	minExpansionLimit = 8
	// maxDriverCount limits the common table expressions that are tried as the driver of a statement.
	maxDriverCount = 10
	// maxValueKeyLength limits a key that is chosen among columns which identify nothing.
	maxValueKeyLength = 3
)

// lowerer holds what all scopes of one statement share.
type lowerer struct {
	analysis *Analysis
	columns  columnFactory
	inputs   map[*relation]*Input
	// commonTableReferences has the shared operator of each reference to a common table expression.
	commonTableReferences []operator
	// statements has the bound statement, and the query of each view that has been lowered.
	statements []*pg.Node
}

// reject ends the lowering with an [*UnsupportedError], which catchRejection returns.
func reject(format string, arguments ...any) { panic(newUnsupportedError(format, arguments...)) }

func catchRejection(err *error) {
	recovered := recover()
	unsupported, isRejection := recovered.(*UnsupportedError)
	if isRejection {
		*err = unsupported
	} else if recovered != nil {
		panic(recovered)
	}
}

// mustParse returns the tree of sql without locations, so that equal expressions have equal trees.
func mustParse(sql string) *pg.Node {
	statement, err := parseStatement(sql)
	if err != nil {
		panic(err)
	}
	visitBottomUp(statement.Node.ProtoReflect(), func(message protoreflect.Message) {
		location := message.Descriptor().Fields().ByName("location")
		if location != nil {
			message.Clear(location)
		}
	})
	return statement.Node
}

// Lower returns the operator tree of an analyzed statement. Its error is an [*UnsupportedError].
func Lower(analysis *Analysis) (tree *Tree, err error) {
	defer catchRejection(&err)
	lowered, err := lowerWithoutTypes(analysis)
	if err != nil {
		return nil, err
	}
	queries, types := lowered.listTypeQueries()
	if hashTypeQueries(queries) != analysis.TypeQueryHash {
		reject("an analysis by another version of pgland")
	}
	for index, unknown := range types {
		*unknown = *analysis.ColumnTypes[index]
	}
	lowered.chooseKeys()
	lowered.checkSQLSize()
	return lowered, nil
}

func lowerWithoutTypes(analysis *Analysis) (tree *Tree, err error) {
	defer catchRejection(&err)
	l := &lowerer{analysis: analysis, inputs: map[*relation]*Input{}}
	for _, function := range analysis.Functions {
		if function.IsOperatorOrCast && len(l.listMarkers(function)) > 0 {
			reject("an operator or a cast that calls the function %s", function.Name)
		}
	}
	statement := mustParse(analysis.SQL)
	l.statements = []*pg.Node{proto.CloneOf(statement)}
	plan, rest, err := l.lowerLargestPart(statement)
	if err != nil {
		return nil, err
	}
	markUsed(plan.inputs...)
	tree = &Tree{analysis: analysis, plan: plan, followers: rest, rows: extend(plan.source, plan.subqueries.definitions)}
	l.checkExpansions(tree.rows)
	references := mapSlice(tree.listScans(), func(source *scan) *Input { return source.input })
	for _, call := range listParts[tableCall](listAllExpressions(tree.rows)...) {
		call.input.HasHiddenReads = true
		references = append(references, call.input)
	}
	for _, input := range references {
		if input.ScanCount == 0 {
			tree.inputs = append(tree.inputs, input)
		}
		input.ScanCount++
	}
	return tree, nil
}

// checkExpansions rejects a tree that expands a common table expression more often than the statement
// has references. Only nested references multiply, and the SQL then grows exponentially with their depth.
func (l *lowerer) checkExpansions(root operator) {
	expansionCounts := map[operator]int{}
	for _, source := range listOperators(root) {
		expansionCounts[source]++
	}
	for _, shared := range l.commonTableReferences {
		if expansionCounts[shared] > max(minExpansionLimit, len(l.commonTableReferences)) {
			reject("nested common table expressions that would be expanded %d times", expansionCounts[shared])
		}
	}
}

func (l *lowerer) getInput(described *relation) *Input {
	if l.inputs[described] == nil {
		l.inputs[described] = &Input{Kind: described.Kind, Name: described.Name, OID: described.OID, LeafOIDs: described.LeafOIDs, relation: described}
		l.inputs[described].HasHiddenReads = described.HasRowSecurity
	}
	return l.inputs[described]
}

func (l *lowerer) newScan(described *relation, includesChildren bool) relationPlan {
	// ONLY changes nothing for a table without children.
	created := &scan{node: newNode(nil), input: l.getInput(described), includesChildren: includesChildren || slices.Equal(described.LeafOIDs, []uint32{described.OID})}
	if !created.includesChildren && described.Kind != InputTable {
		reject("ONLY on a temporary table")
	}
	result := relationPlan{plan: created}
	for _, attribute := range described.Columns {
		scanned := l.columns.create()
		scanned.dataType = attribute.Type
		created.columns = append(created.columns, scanned)
		if !slices.Contains(systemColumns, attribute.Name) {
			result.names = append(result.names, attribute.Name)
			result.columns = append(result.columns, scanned)
		}
	}
	return result
}

func (t *Tree) listScans() []*scan { return listOperatorsOfType[*scan](t.rows) }

// listTypeQueries returns queries that read no table, and that together return the
// OID and the collation of each of types, in order.
func (t *Tree) listTypeQueries() (queries []string, types []*dataType) {
	state := &State{Locals: map[*Input][]Row{}, maxSQLBytes: t.analysis.computeMaxSQLBytes()}
	for _, input := range t.inputs {
		state.Locals[input] = nil
	}
	for _, source := range listOperators(t.rows) {
		summary, isAggregate := source.(*aggregate)
		if isAggregate && isCorrelated(summary) {
			input, _ := removeCorrelatedFilters(summary.child)
			source = newAggregate(input, summary.groupColumns, summary.calls)
		}
		var values []string
		for _, column := range listUsed(source.listColumns()) {
			if !isCorrelated(source) && column.dataType.Name == "" && !slices.Contains(types, column.dataType) {
				types = append(types, column.dataType)
				values = append(values, "pg_catalog.pg_typeof("+column.name+")::pg_catalog.oid",
					"COALESCE(pg_catalog.to_regcollation(pg_catalog.pg_collation_for("+column.name+"::pg_catalog.text))::pg_catalog.oid, 0)")
			}
		}
		if len(values) > 0 {
			noRows := source.restrict(state, nil).nest(state.listOutputNames(source), " LIMIT 0")
			queries = append(queries, "SELECT ARRAY["+joinList(values)+"] FROM (SELECT) LEFT JOIN "+noRows.from+" ON false")
		}
	}
	return queries, types
}

func hashTypeQueries(queries []string) string {
	hash := sha256.Sum256([]byte(strings.Join(queries, ";")))
	return hex.EncodeToString(hash[:])
}

// chooseKeys completes a tree whose columns have types.
func (t *Tree) chooseKeys() {
	t.key = t.plan.keySource.chooseKey().columns
	markUsed(t.key...)
	t.addKeepers(t.rows, nil)
	t.readsOnlyCopies = len(listDirectInputs(t.rows))+len(listParts[tableCall](listAllExpressions(t.rows)...)) == 0
	// Nothing then compares the rows of the last level, and keeping them would cost a round trip.
	for level := len(t.keepersByLevel) - 1; t.readsOnlyCopies && level >= 0 && !slices.ContainsFunc(t.keepersByLevel[level], needsKeeping); level-- {
		t.keepersByLevel = t.keepersByLevel[:level]
	}
	for _, source := range listOperators(t.rows) {
		for _, breaker := range listParts[*tieBreaker](source.listExpressions()...) {
			breaker.chooseColumns(source.getNode().children[0])
			t.plan.prefix = "" // The original text has no tie-breaker.
		}
	}
	isRead := map[*Input]map[string]bool{}
	for _, source := range t.listScans() {
		if isRead[source.input] == nil {
			isRead[source.input] = map[string]bool{}
		}
		for _, column := range listUsed(source.columns) {
			isRead[source.input][source.getColumnName(column)] = true
		}
	}
	for _, input := range t.inputs {
		input.KeyColumns = input.relation.Key
		for _, attribute := range input.relation.Columns {
			if !isRead[input][attribute.Name] {
				continue
			}
			input.ReadColumns = append(input.ReadColumns, attribute.Name)
			if len(input.relation.Key) == 0 && attribute.IsInFeed {
				input.KeyColumns = append(input.KeyColumns, attribute.Name)
			}
		}
	}
}

// addKeepers adds those of source's subtree to t, and returns their number of levels. demand
// returns the rows for which source is evaluated, if it is correlated.
func (t *Tree) addKeepers(source, demand operator) (levelCount int) {
	for _, operand := range listOperands(source) {
		operandDemand := demand
		if !isCorrelated(source) && isCorrelated(operand) {
			operandDemand = source.getNode().children[0]
		}
		levelCount = max(levelCount, t.addKeepers(operand, operandDemand))
	}
	part, _ := source.(keeper)
	switch source := source.(type) {
	case *aggregate:
		if source.totals == nil && (!isCorrelated(source) || sliceset.ContainsAll(demand.listColumns(), source.outerColumns)) {
			source.totals = newTotals(source, demand)
		}
		if source.totals != nil {
			part = source.totals
		}
	case *top:
		source.childKey = source.child.chooseKey().columns
		markUsed(source.childKey...)
	}
	if part == nil {
		return levelCount
	}
	if levelCount == len(t.keepersByLevel) {
		t.keepersByLevel = append(t.keepersByLevel, nil)
	}
	t.keepersByLevel[levelCount] = unite(t.keepersByLevel[levelCount], []keeper{part})
	return levelCount + 1
}
