package syntax

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// GetDoBlock returns the body and the language of a DO statement.
func GetDoBlock(statement *pg.DoStmt) (body, language string) {
	language = "plpgsql"
	for _, argument := range statement.Args {
		if element := argument.GetDefElem(); element.GetDefname() == "as" {
			body = element.Arg.GetString_().GetSval() + strings.Join(GetNames(element.Arg.GetList().GetItems()), "") // A procedure has a list.
		} else {
			language = element.GetArg().GetString_().GetSval()
		}
	}
	return body, language
}

func getFunctionBody(statement *pg.CreateFunctionStmt) (body, language string) {
	for _, option := range statement.Options {
		switch element := option.GetDefElem(); element.GetDefname() {
		case "as":
			body = strings.Join(GetNames(element.Arg.GetList().GetItems()), "")
		case "language":
			language = element.Arg.GetString_().GetSval()
		}
	}
	return body, language
}
