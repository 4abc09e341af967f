package proposal

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// checkFieldNames rejects a session's advisory lock in attribute notation, in which "(x).f" means "f(x)".
// The names of the other forbidden functions are plausible for columns.
func checkFieldNames(fields []*pg.Node) string {
	for _, field := range fields {
		if name := field.GetString_().GetSval(); strings.Contains(name, "_advisory_") && isForbiddenFunction(name) {
			return checkFunction(&pg.FuncCall{Funcname: []*pg.Node{field}})
		}
	}
	return ""
}

// checkSet is checkSetting for SET, and for that clause of a function.
func checkSet(statement *pg.VariableSetStmt) string {
	for _, argument := range statement.Args {
		if schema, _ := syntax.GetStringConstant(argument); isSearchPath(statement.Name) && schema == serviceSchema {
			return checkSchema(schema)
		}
	}
	return checkSetting(statement.Name)
}

// checkSetConfig is checkSetting for the arguments of set_config.
func checkSetConfig(name string, arguments []*pg.Node) string {
	if isSearchPath(name) && len(arguments) > 1 {
		path, _ := syntax.GetStringConstant(arguments[1])
		for element := range strings.SplitSeq(path, ",") {
			if isServiceSchema(element) {
				return checkSchema(serviceSchema)
			}
		}
	}
	return checkSetting(name)
}

// checkVariableTypes rejects a declaration whose type is in the schema pgland.
func checkVariableTypes(variables []syntax.Variable) string {
	for _, variable := range variables {
		name, attribute, _ := strings.Cut(removeBlankText(variable.Type), "%")
		parts := strings.Split(name, ".")
		// In "a.b%TYPE", a is a table.
		if strings.HasPrefix(strings.ToLower(attribute), "type") {
			parts = parts[:len(parts)-1]
		}
		if len(parts) > 1 && isServiceSchema(parts[len(parts)-2]) {
			return checkSchema(serviceSchema)
		}
	}
	return ""
}

// removeBlankText removes white space and comments.
func removeBlankText(text string) string {
	var result strings.Builder
	for {
		if text = text[syntax.MeasureBlankText(text, true):]; text == "" {
			return result.String()
		}
		_, length := syntax.ReadSpan(text)
		result.WriteString(text[:length])
		text = text[length:]
	}
}

func isSearchPath(setting string) bool { return strings.EqualFold(setting, "search_path") }

// isServiceSchema takes an identifier as it is written.
func isServiceSchema(identifier string) bool {
	identifier = strings.TrimSpace(identifier)
	return strings.EqualFold(identifier, serviceSchema) || identifier == `"`+serviceSchema+`"`
}
