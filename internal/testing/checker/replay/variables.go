package replay

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

// assignmentMarker and the prefix of a \gset are the name in a SHOW that stands for it.
const assignmentMarker = "checker_gset_"

// scriptVariables has the values that \gset has assigned, by name.
type scriptVariables map[string]string

// translateCommand returns the SQL that replaces a meta-command.
func translateCommand(command psql.Segment, results *psql.ResultTracker) (string, error) {
	switch name, arguments := command.GetCommand(); name {
	case "gset":
		_, err := results.AssignVariables(arguments)
		return "; SHOW " + pgx.Identifier{assignmentMarker + arguments}.Sanitize() + ";", err
	case "g", "gx":
		results.AddSQL(";")
		return ";", nil
	}
	return " ", nil
}

// formatPlaceholder returns SQL that parses where the variable would. quote is the character after its colon.
func formatPlaceholder(name string, quote byte) string {
	placeholder := "checker_variable_" + hex.EncodeToString([]byte(name)) + "_"
	if quote == '\'' || quote == '"' {
		return string(quote) + placeholder + string(quote)
	}
	return placeholder
}

func (v scriptVariables) substitute(sql string) string {
	var pairs []string
	for name, value := range v {
		literal := "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(value) + "'"
		pairs = append(pairs, formatPlaceholder(name, '\''), literal, formatPlaceholder(name, '"'), pgx.Identifier{value}.Sanitize(), formatPlaceholder(name, 0), value)
	}
	return strings.NewReplacer(pairs...).Replace(sql)
}

// assignResult applies \gset with prefix to result.
func (v scriptVariables) assignResult(prefix string, result *pgconn.Result) error {
	if result.Err != nil {
		return result.Err
	}
	if len(result.Rows) != 1 {
		return &pgconn.PgError{Severity: "ERROR", Message: fmt.Sprintf(`the query of \gset returns %d rows, expected 1`, len(result.Rows))}
	}
	for index, field := range result.FieldDescriptions {
		delete(v, prefix+field.Name)
		if result.Rows[0][index] != nil {
			v[prefix+field.Name] = string(result.Rows[0][index])
		}
	}
	return nil
}
