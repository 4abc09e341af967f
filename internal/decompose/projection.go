package decompose

import (
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Projection is an UPDATE or a DELETE, with its triggers, as expressions over one row.
type Projection struct {
	// Alias is the name by which the expressions refer to the row.
	Alias string
	// Condition selects the written rows. It is empty for all.
	Condition string
	// Values has the expression for each assigned column.
	Values map[string]string
}

// Project returns the projection of a plain UPDATE or DELETE that reads only its own
// row's columns and generates no value. Each of triggers must only set columns to
// now(). It returns nil for any other unit.
func (u *Unit) Project(triggers []Trigger, now time.Time) (*Projection, error) {
	a, err := u.analyze()
	if err != nil || len(a.references) != 1 || u.GeneratesValues || !a.readsOnlyColumns() {
		return nil, err
	}
	if err := replaceTime(a.root, now); err != nil {
		return nil, err
	}
	var condition *pg.Node
	var assignments []*pg.Node
	if update := a.root.GetUpdateStmt(); update != nil && update.WithClause == nil && len(update.FromClause)+len(update.ReturningList) == 0 {
		condition, assignments = update.WhereClause, update.TargetList
	} else if deletion := a.root.GetDeleteStmt(); deletion != nil && deletion.WithClause == nil && len(deletion.UsingClause)+len(deletion.ReturningList)+len(triggers) == 0 {
		condition = deletion.WhereClause
	} else {
		return nil, nil
	}
	projection, isExact := &Projection{Alias: a.anchor.alias, Values: map[string]string{}}, true
	format := func(expression *pg.Node) string {
		sql := syntax.FormatExpression(expression)
		reparsed, err := parseExpression(sql)
		isExact = isExact && err == nil && hasSameTree(expression, reparsed)
		return sql
	}
	if condition != nil {
		projection.Condition = format(condition)
	}
	for _, node := range assignments {
		target := node.GetResTarget()
		isExact = isExact && len(target.Indirection) == 0 && target.Val.GetMultiAssignRef() == nil
		if isExact {
			projection.Values[target.Name] = format(target.Val)
		}
	}
	for _, trigger := range triggers {
		isExact = isExact && len(trigger.TimestampColumns) > 0
		for _, column := range trigger.TimestampColumns {
			// The statement's own value could raise an error.
			isExact = isExact && !slices.Contains(u.AssignedColumns, column)
			projection.Values[column] = formatTime(now)
		}
	}
	if !isExact {
		return nil, nil
	}
	return projection, nil
}

// readsOnlyColumns is false for a whole row, and for a function in field notation.
func (a *analysis) readsOnlyColumns() bool {
	return a.anchor != nil && !syntax.Contains(a.root, func(node any) bool {
		column, ok := node.(*pg.ColumnRef)
		return ok && (len(column.Fields) > 2 || a.anchor.table.FindColumn(column.Fields[len(column.Fields)-1].GetString_().GetSval()) < 0)
	})
}

// listTimestampColumns returns the columns that an unconditional BEFORE UPDATE trigger
// sets, if its whole body is "BEGIN NEW.column := now(); ... RETURN NEW; END".
func listTimestampColumns(statement *pg.CreateTrigStmt, called function) (columns []string) {
	const timingBefore = 1 << 1
	definitions, err := syntax.Parse(called.Definition)
	if err != nil || called.Language != "plpgsql" || statement.Timing != timingBefore || statement.WhenClause != nil || len(statement.Columns) > 0 {
		return nil
	}
	var words []string
	for _, option := range definitions[0].Node.GetCreateFunctionStmt().GetOptions() {
		if option.GetDefElem().GetDefname() != "as" {
			continue
		}
		body := strings.Join(syntax.GetNames(option.GetDefElem().Arg.GetList().GetItems()), "")
		tokens, _ := syntax.Scan(body) // There are none after an error.
		for _, token := range tokens {
			words = append(words, body[token.Start:token.End])
		}
	}
	consume := func(expected ...string) bool {
		if len(words) < len(expected) || !slices.EqualFunc(words[:len(expected)], expected, strings.EqualFold) {
			return false
		}
		words = words[len(expected):]
		return true
	}
	if !consume("begin") {
		return nil
	}
	for consume("new", ".") && len(words) > 0 {
		column := strings.ToLower(words[0])
		if quoted, isQuoted := strings.CutPrefix(words[0], `"`); isQuoted {
			column = strings.TrimSuffix(quoted, `"`)
		}
		if words = words[1:]; !consume(":=", "now", "(", ")", ";") && !consume("=", "now", "(", ")", ";") {
			return nil
		}
		columns = append(columns, column)
	}
	if !consume("return", "new", ";", "end") {
		return nil
	}
	return columns
}
