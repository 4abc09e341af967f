package proposal

// The value of an unquoted variable of \gset is SQL, which can do anything. These forms of a file bound that to constants.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// numberSettingPattern matches the setting of a variable that is a number, and captures that number.
const numberSettingPattern = `'^=(-?[0-9]+(?:[.][0-9]+)?)$'`

// ReplaceVariablesByParameters returns a file that is only for analysis. It can do whatever f can under [File.RequireNumericVariables].
// The result is nil if f has no \gset.
func (f *File) ReplaceVariablesByParameters() *File {
	if f.resultStatements == nil {
		return nil
	}
	return f.replaceResultStatements(func(statement resultStatement, original string) string {
		pieces := []string{syntax.QuoteLiteral(statement.texts[0])}
		for index, reference := range statement.references {
			if reference.Text[1] == '"' || !endsWithSeparator(statement.texts[index]) {
				return original
			}
			pieces = append(pieces, "pg_catalog.quote_literal(0)", syntax.QuoteLiteral(statement.texts[index+1]))
		}
		return resultBlockPrefix + syntax.QuoteLiteral("BEGIN EXECUTE "+strings.Join(pieces, " || ")+"; END")
	})
}

// endsWithSeparator reports whether a literal or a signed number after sql cannot extend its last token.
func endsWithSeparator(sql string) bool {
	const operatorCharacters = "+-*/<>=~!@#%^&|`?"
	remainder := strings.TrimRight(sql, operatorCharacters)
	if operator := sql[len(remainder):]; operator != "" {
		return slices.Contains([]string{"=", "<>", "<", ">", "<=", ">=", "+", "*", "/"}, operator)
	}
	return strings.TrimRight(sql, " \t\r\n(,[") != sql
}

// RequireNumericVariables returns f with statements that fail if one of their unquoted variables of \gset is not a number.
func (f *File) RequireNumericVariables() *File {
	if f.resultStatements == nil {
		return f
	}
	return f.replaceResultStatements(func(statement resultStatement, _ string) string {
		var prologue strings.Builder
		for _, reference := range statement.references {
			if reference.isUnquoted() {
				fmt.Fprintf(&prologue, "IF %s IS NULL THEN RAISE USING ERRCODE = '%s', MESSAGE = %s, HINT = %s; END IF; ", reference.formatNumber(), sqlstate.Unsupported,
					syntax.QuoteLiteral("the variable "+reference.Text+" was a number in the rehearsal, and is now NULL or other text, which would run as SQL"),
					syntax.QuoteLiteral("Quote the variable, as in :'name', or submit the proposal again to review the current result."))
			}
		}
		return statement.formatBlock(prologue.String(), func(reference resultReference) string {
			if reference.isUnquoted() {
				return reference.formatNumber()
			}
			return reference.formatValue()
		})
	})
}

// FormatNumericVariablesQuery returns a query that follows an execution of f, and is true if each of its unquoted variables of \gset was a number.
func (f *File) FormatNumericVariablesQuery() string {
	numbers := []string{"0"}
	for _, statement := range f.resultStatements {
		for _, reference := range statement.references {
			if reference.isUnquoted() {
				numbers = append(numbers, reference.formatNumber())
			}
		}
	}
	slices.Sort(numbers)
	return "SELECT " + strings.Join(slices.Compact(numbers), " IS NOT NULL AND ") + " IS NOT NULL"
}

func (f *File) replaceResultStatements(format func(statement resultStatement, original string) string) *File {
	replaced := *f
	replaced.Statements = slices.Clone(f.Statements)
	replaced.resultStatements = maps.Clone(f.resultStatements)
	for index, original := range f.Statements {
		statement, isFound := f.resultStatements[original.SQL]
		if isFound {
			replaced.Statements[index].SQL = format(statement, original.SQL)
			replaced.resultStatements[replaced.Statements[index].SQL] = statement
		}
	}
	return &replaced
}

func (r resultReference) isUnquoted() bool { return r.Text[1] != '\'' && r.Text[1] != '"' }

// formatNumber returns an expression for the variable's value, which is NULL unless that is a number.
func (r resultReference) formatNumber() string {
	return fmt.Sprintf("pg_catalog.substring(pg_catalog.current_setting('psql.variable_%d', true), %s)", r.number, numberSettingPattern)
}
