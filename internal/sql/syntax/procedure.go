package syntax

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Procedure is the SQL that is visible in the body of a function or a DO block.
type Procedure struct {
	// Source is the body's text. It is empty for BEGIN ATOMIC.
	Source    string
	IsPLpgSQL bool
	// Variables lists the declarations, including parameters. A name can repeat.
	Variables []Variable
	// Fragments has the initial values of all variables, then the statements in source order.
	Fragments []Fragment
	// IndirectTargets lists what INTO clauses and loops assign, as "name" or "name.field".
	IndirectTargets []string
	// UntracedTargets lists those of them that are in no Fragment's IntoTargets, as for FETCH.
	UntracedTargets []string
	// HasHiddenAssignments is true if the body can assign variables in a way that
	// neither IndirectTargets nor a Fragment's Target shows.
	HasHiddenAssignments bool
	// HasDynamicSQL is true if the body executes a string that is not a literal.
	HasDynamicSQL       bool
	HasExceptionHandler bool
	// HandledConditions has the name or the SQLSTATE of each condition in the WHEN clauses of its handlers.
	HandledConditions []string
	// HasReturn is true if a PL/pgSQL body has a RETURN statement.
	HasReturn bool
	// TransactionControlLine is the line of a COMMIT or ROLLBACK, or 0.
	TransactionControlLine int

	// openedCursors and usedCursors have the numbers of the cursor variables of OPEN, and of FETCH, MOVE and CLOSE.
	openedCursors, usedCursors []int

	branchCount int
	// depth is the number of statement lists around the node that is being collected.
	depth int
}

// Limits of a PL/pgSQL body. The parser searches all declarations for each name.
const (
	maxStatementDepth = 100
	maxDeclarations   = 1000
)

// Variable is a declared variable.
type Variable struct {
	Name string
	// Type is the declared type as written. It is empty for a record.
	Type string
}

// Fragment is a statement, or an expression written as a SELECT statement.
type Fragment struct {
	Node *pg.Node
	// SQL is the text to which the locations in Node refer, and Start the offset of Node in it.
	// In PL/pgSQL, it has spaces in place of an INTO clause.
	SQL   string
	Start int
	// Line is counted from 1 at the start of the body.
	Line int
	// Target is "name" or "name.field" if the fragment's value is assigned.
	Target string
	// IntoTargets lists what the fragment's INTO clause or FOR loop assigns.
	IntoTargets []string
	// IsReturn is true for the expression of a RETURN statement.
	IsReturn bool
	// MayBeHandled is true inside a block that has an exception handler, and for a declaration, whose block is not known.
	MayBeHandled bool
	// IsDynamicSQL is true for an expression, other than a literal, whose value is executed.
	IsDynamicSQL bool
	// IsCondition is true for an expression that selects a branch.
	IsCondition bool
	// Branch names the conditional statement lists around the fragment. An earlier
	// fragment has certainly run if its Branch is a prefix of this one.
	Branch string
}

// ListTargets returns everything that the fragment assigns.
func (f Fragment) ListTargets() []string {
	if f.Target != "" {
		return []string{f.Target}
	}
	return f.IntoTargets
}

// UsesOuterCursor reports whether the body fetches from, moves or closes a cursor variable that it does not open.
func (p *Procedure) UsesOuterCursor() bool {
	return slices.ContainsFunc(p.usedCursors, func(number int) bool { return !slices.Contains(p.openedCursors, number) })
}

// ParseDoBlock parses the PL/pgSQL body of a DO statement. See [ParseFunction].
func ParseDoBlock(body string) (*Procedure, error) { return parseBody("DO "+QuoteLiteral(body), body) }

// ParseFunction parses a function in SQL or PL/pgSQL. statement is the parse
// tree of definition. The PL/pgSQL parser has no catalog, so it also fails for
// some valid bodies: an error means that the body is not visible.
func ParseFunction(definition string, statement *pg.CreateFunctionStmt) (*Procedure, error) {
	body, language := getFunctionBody(statement)
	if language == "plpgsql" {
		if !slices.ContainsFunc(statement.Options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "as" }) {
			return nil, errors.New("a function in plpgsql needs a body after AS")
		}
		return parseBody(definition, body)
	}
	procedure := &Procedure{Source: body}
	for _, parameter := range statement.Parameters {
		procedure.Variables = append(procedure.Variables, Variable{Name: parameter.GetFunctionParameter().GetName()})
	}
	if lists := statement.SqlBody.GetList(); lists != nil { // BEGIN ATOMIC
		for _, node := range lists.Items[0].GetList().GetItems() {
			procedure.Fragments = append(procedure.Fragments, Fragment{Node: node, Line: 1})
		}
	} else if statement.SqlBody != nil {
		procedure.Fragments = []Fragment{{Node: statement.SqlBody, Line: 1}}
	}
	return procedure, procedure.addStatements(body, 1)
}

func parseBody(definition, body string) (*Procedure, error) {
	tokens, err := Scan(body)
	if err != nil {
		return nil, err
	}
	if countDeclarations(tokens) > maxDeclarations {
		return nil, &Error{ExceedsLimit: true, Message: fmt.Sprintf("more than %d variables are declared", maxDeclarations)}
	}
	isWord := func(token *Token, word string) bool {
		return token.Token == pg.Token_IDENT && strings.EqualFold(strings.Trim(body[token.Start:token.End], `"`), word)
	}
	initializers := []pg.Token{pg.Token_COLON_EQUALS, pg.Token_ASCII_61, pg.Token_DEFAULT, pg.Token_NOT}
	for index := 1; index < len(tokens); index++ {
		if isWord(tokens[index-1], "record") && slices.Contains(initializers, tokens[index].Token) {
			return nil, errors.New("parse PL/pgSQL: the tree omits the initial value of a record variable")
		}
	}
	tree, err := parseTree(definition)
	if err != nil {
		return nil, err
	}
	procedure := &Procedure{Source: body, IsPLpgSQL: true}
	// The tree does not show ALIAS declarations.
	procedure.HasHiddenAssignments = slices.ContainsFunc(tokens, func(token *Token) bool { return isWord(token, "alias") })
	if err := procedure.collect("", tree, 1); err != nil {
		return nil, err
	}
	return procedure, nil
}

func countDeclarations(tokens []*Token) (count int) {
	isDeclaring := false
	for _, token := range tokens {
		switch {
		case token.Token == pg.Token_DECLARE || token.Token == pg.Token_BEGIN_P:
			isDeclaring = token.Token == pg.Token_DECLARE
		case token.Token == pg.Token_ASCII_59 && isDeclaring:
			count++
		}
	}
	return count
}

// getField follows a path of keys through decoded JSON objects.
func getField[T any](value any, path ...string) T {
	for _, key := range path {
		object, _ := value.(map[string]any)
		value = object[key]
	}
	result, _ := value.(T)
	return result
}

func (p *Procedure) collect(key string, value any, line int) error {
	for _, element := range getField[[]any](value) {
		if err := p.collect(key, element, line); err != nil {
			return err
		}
	}
	object := getField[map[string]any](value)
	if object == nil {
		return nil
	}
	if number := getField[float64](object, "lineno"); number > 0 {
		line = int(number)
	}
	if key == "PLpgSQL_expr" {
		return p.addFragment(object, line)
	}
	p.recordNode(key, object, line)
	fragmentCount := len(p.Fragments)
	for _, childKey := range slices.SortedFunc(maps.Keys(object), compareChildKeys) {
		if err := p.collectChild(key, childKey, object, line); err != nil {
			return err
		}
	}
	for index := fragmentCount; index < len(p.Fragments); index++ {
		switch key {
		case "PLpgSQL_stmt_return":
			p.Fragments[index].IsReturn = true
		case "PLpgSQL_var":
			p.Fragments[index].Target = getField[string](object, "refname")
			p.Fragments[index].MayBeHandled = true
		case "PLpgSQL_stmt_block":
			p.Fragments[index].MayBeHandled = p.Fragments[index].MayBeHandled || object["exceptions"] != nil
		}
	}
	targets := slices.Concat(listTargetNames(object["target"]), listTargetNames(object["var"]))
	if (key == "PLpgSQL_stmt_execsql" || key == "PLpgSQL_stmt_fors") && fragmentCount < len(p.Fragments) {
		p.Fragments[fragmentCount].IntoTargets = targets
	} else {
		p.UntracedTargets = append(p.UntracedTargets, targets...)
	}
	return nil
}

// statementListKeys are the children of a node that hold statements, in source order.
var statementListKeys = []string{"action", "body", "stmts", "then_body", "elsif_list", "case_when_list", "else_body", "else_stmts", "exceptions"}

// compareChildKeys puts a node's expressions before its statements.
func compareChildKeys(left, right string) int {
	return cmp.Or(slices.Index(statementListKeys, left)-slices.Index(statementListKeys, right), cmp.Compare(left, right))
}

func (p *Procedure) collectChild(key, childKey string, object map[string]any, line int) error {
	if childKey == "var" || childKey == "target" { // These repeat a declaration.
		p.recordTarget(object[childKey])
		return nil
	}
	if slices.Contains(statementListKeys, childKey) {
		p.depth++
		defer func() { p.depth-- }()
	}
	if p.depth > maxStatementDepth {
		return &Error{ExceedsLimit: true, Message: fmt.Sprintf("blocks, loops and conditions nest more than %d levels", maxStatementDepth)}
	}
	fragmentCount := len(p.Fragments)
	if err := p.collect(childKey, object[childKey], line); err != nil {
		return err
	}
	if childKey == "dynquery" || childKey == "query" && (key == "PLpgSQL_stmt_dynexecute" || key == "PLpgSQL_stmt_dynfors") {
		p.addDynamicQuery(len(p.Fragments) - 1)
	}
	// EXIT can leave a block that has a label.
	isCertain := key == "PLpgSQL_function" || key == "PLpgSQL_stmt_block" && object["exceptions"] == nil && object["label"] == nil
	isBranch := !isCertain && slices.Contains(statementListKeys, childKey)
	p.branchCount++
	for index := fragmentCount; index < len(p.Fragments); index++ {
		if isBranch {
			p.Fragments[index].Branch = strconv.Itoa(p.branchCount) + "/" + p.Fragments[index].Branch
		} else if childKey == "cond" || childKey == "t_expr" || key == "PLpgSQL_case_when" {
			p.Fragments[index].IsCondition = true
		}
	}
	return nil
}

func (p *Procedure) recordTarget(target any) {
	p.IndirectTargets = append(p.IndirectTargets, listTargetNames(target)...)
}

func listTargetNames(target any) (names []string) {
	for _, datum := range getField[map[string]any](target) {
		fields := getField[[]any](datum, "fields")
		if len(fields) == 0 {
			names = append(names, getField[string](datum, "refname"))
		}
		for _, field := range fields {
			names = append(names, getField[string](field, "name"))
		}
	}
	return names
}

// Values of PostgreSQL's RawParseMode.
const (
	parseModeStatement  = 0
	parseModeExpression = 2
)

func (p *Procedure) addFragment(expression map[string]any, line int) error {
	sql := getField[string](expression, "query")
	switch getField[float64](expression, "parseMode") {
	case parseModeStatement:
		return p.addStatements(sql, line)
	case parseModeExpression:
		return p.addStatements("SELECT "+sql, line)
	default:
		return p.addAssignment(sql, line)
	}
}

func (p *Procedure) addStatements(sql string, line int) error {
	statements, err := Parse(sql)
	for _, statement := range statements {
		p.Fragments = append(p.Fragments, Fragment{Node: statement.Node, SQL: sql, Start: statement.Start, Line: line})
	}
	return err
}

// addAssignment adds "target := value" as "SELECT value". A target with
// subscripts keeps part of its value, so it stays in the select list.
func (p *Procedure) addAssignment(sql string, line int) error {
	tokens, _ := Scan(sql)
	depth := 0
	index := slices.IndexFunc(tokens, func(token *Token) bool {
		switch token.Token {
		case pg.Token_ASCII_91:
			depth++
		case pg.Token_ASCII_93:
			depth--
		}
		return depth == 0 && (token.Token == pg.Token_COLON_EQUALS || token.Token == pg.Token_ASCII_61)
	})
	if index < 0 {
		return fmt.Errorf("the assignment on line %d has no operator", line)
	}
	statements, err := Parse("SELECT " + sql[:tokens[index].Start] + "," + sql[tokens[index].End:])
	if err != nil {
		return err
	}
	query := statements[0].Node.GetSelectStmt()
	if len(query.GetTargetList()) < 2 {
		return fmt.Errorf("the assignment on line %d has no value", line)
	}
	target := query.TargetList[0].GetResTarget().Val
	if indirection := target.GetAIndirection(); indirection != nil {
		target = indirection.Arg
	} else {
		query.TargetList = query.TargetList[1:]
	}
	p.HasHiddenAssignments = p.HasHiddenAssignments || target.GetColumnRef() == nil
	name := strings.Join(GetNames(target.GetColumnRef().GetFields()), ".")
	p.Fragments = append(p.Fragments, Fragment{Node: statements[0].Node, Line: line, Target: name})
	return nil
}

// addDynamicQuery adds the statements in the value of the fragment at index, if that is a literal.
func (p *Procedure) addDynamicQuery(index int) {
	if targets := p.Fragments[index].Node.GetSelectStmt().GetTargetList(); len(targets) == 1 {
		if sql, ok := GetStringConstant(targets[0].GetResTarget().GetVal()); ok && p.addStatements(sql, p.Fragments[index].Line) == nil {
			return
		}
	}
	p.Fragments[index].IsDynamicSQL, p.HasDynamicSQL = true, true
}
