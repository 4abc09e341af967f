package psql

import (
	"errors"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// ResultVariable is one assignment by \gset. Its value exists only during an execution.
type ResultVariable struct {
	Name   string
	Column string
	// Number is unique in the script, and counted from 1.
	Number int
}

// ResultTracker follows the variables that \gset assigns. The zero value is at the start of a script.
type ResultTracker struct {
	variables map[string]ResultVariable
	count     int
	// statement is the SQL since the last semicolon.
	statement strings.Builder
}

// FindVariable returns the variable of a reference such as :'name'.
func (t *ResultTracker) FindVariable(reference string) (ResultVariable, bool) {
	variable, isFound := t.variables[strings.Trim(reference, `:'"{?}`)]
	return variable, isFound
}

// FormatPlaceholder returns SQL that parses where the value of reference would.
func FormatPlaceholder(reference string) string {
	if reference[1] == '\'' {
		return "'value'"
	}
	return "gset_value"
}

// AddSQL takes the next segment of SQL, or a variable's substitute.
func (t *ResultTracker) AddSQL(text string) {
	if text == ";" {
		t.statement.Reset()
	} else {
		t.statement.WriteString(text)
	}
}

// AssignVariables applies \gset with arguments to the current statement.
func (t *ResultTracker) AssignVariables(arguments string) (assigned []ResultVariable, err error) {
	statements, err := syntax.Parse(t.statement.String())
	t.statement.Reset()
	switch {
	case err != nil:
		return nil, fmt.Errorf(`the statement before \gset is invalid: %w`, err)
	case len(statements) != 1:
		return nil, errors.New(`\gset after a semicolon would repeat the previous statement; delete the semicolon`)
	case strings.TrimFunc(arguments, isNameCharacter) != "":
		return nil, fmt.Errorf(`the prefix of \gset must consist of letters, digits and underscores, found %.60q`, arguments)
	}
	targets := listResultTargets(statements[0].Node)
	if len(targets) == 0 {
		return nil, errors.New(`\gset needs a SELECT, or a statement with RETURNING`)
	}
	if t.variables == nil {
		t.variables = map[string]ResultVariable{}
	}
	for index, target := range targets {
		column := target.GetResTarget().Name
		if column == "" {
			column = findImplicitName(target.GetResTarget().Val)
		}
		variable := ResultVariable{Name: arguments + column, Column: column, Number: t.count + index + 1}
		if column == "" || strings.TrimFunc(column, isNameCharacter) != "" || t.variables[variable.Name].Number > t.count || controlDefaults[variable.Name] != "" {
			return nil, fmt.Errorf(`column %d before \gset needs a variable name of its own; add AS name`, index+1)
		}
		t.variables[variable.Name] = variable
		assigned = append(assigned, variable)
	}
	t.count += len(assigned)
	return assigned, nil
}

func listResultTargets(statement *pg.Node) []*pg.Node {
	if write, isWrite := syntax.Unwrap(statement).(interface{ GetReturningList() []*pg.Node }); isWrite {
		return write.GetReturningList()
	}
	query := statement.GetSelectStmt()
	for query.GetLarg() != nil {
		query = query.Larg
	}
	return query.GetTargetList()
}

// findImplicitName returns the column name that PostgreSQL gives expression, or "" if that is not plain.
func findImplicitName(expression *pg.Node) string {
	switch node := syntax.Unwrap(expression).(type) {
	case *pg.ColumnRef:
		return node.Fields[len(node.Fields)-1].GetString_().GetSval()
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return name
	case *pg.TypeCast:
		return findImplicitName(node.Arg)
	}
	return ""
}

// addCommand follows a meta-command other than those of a condition.
func (t *ResultTracker) addCommand(name, arguments string) error {
	switch strings.ToLower(name) {
	case "gset":
		_, err := t.AssignVariables(arguments)
		return err
	case "g", "gx", "copy":
		t.statement.Reset()
	case "set", "unset":
		return t.checkCommand(name, arguments)
	}
	return nil
}

// checkCommand rejects a meta-command that would need the value of a result variable, or replace it.
func (t *ResultTracker) checkCommand(name, arguments string) error {
	var names []string
	if name == "set" || name == "unset" {
		names = append(strings.Fields(arguments), "")[:1]
	}
	for index := range len(arguments) {
		if length := measureVariable(arguments[index:]); length > 0 {
			names = append(names, arguments[index:index+length])
		}
	}
	for _, reference := range names {
		if variable, isFound := t.FindVariable(reference); isFound {
			return fmt.Errorf(`\%s cannot use the variable %s, which \gset computes again in the landing; use SQL or a DO block`, name, variable.Name)
		}
	}
	return nil
}
