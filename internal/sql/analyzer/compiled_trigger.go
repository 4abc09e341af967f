package analyzer

import (
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// modelCompiledTrigger returns a PL/pgSQL body that reads and assigns the same columns as
// trigger, whose function is compiled. It returns nil if the function is not one of PostgreSQL's.
func modelCompiledTrigger(trigger *triggerDefinition) *syntax.Procedure {
	var fields []string
	for _, argument := range syntax.GetNames(trigger.statement.Args) {
		fields = append(fields, "NEW."+syntax.QuoteIdentifier(argument))
	}
	var action string
	switch name := trigger.FunctionName; {
	case name == "tsvector_update_trigger" && len(fields) > 2:
		action = fields[0] + " := ROW(" + strings.Join(fields[2:], ", ") + ")"
	case name == "tsvector_update_trigger_column" && len(fields) > 2:
		action = fields[0] + " := ROW(" + strings.Join(fields[1:], ", ") + ")"
	case name == "suppress_redundant_updates_trigger":
		action = "IF NEW IS NOT DISTINCT FROM OLD THEN RETURN NULL; END IF"
	default:
		return nil
	}
	return parseTriggerFunction("CREATE FUNCTION model() RETURNS trigger LANGUAGE plpgsql AS " + syntax.QuoteLiteral("BEGIN "+action+"; RETURN NEW; END"))
}

// parseTriggerFunction returns nil if definition is empty.
func parseTriggerFunction(definition string) *syntax.Procedure {
	function := &functionDefinition{Language: "plpgsql", Definition: definition}
	function.parseBody()
	return function.body
}
