package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// function is a user's function from an integer and one more argument to an integer.
type function struct {
	name           string
	argumentFamily *family
	readsTables    bool
	// isVolatile means that it would see the earlier rows of a writing statement, so only checks and effect queries call it.
	isVolatile bool
	// hasDefault means that a call can omit the second argument.
	hasDefault bool
	// callTemplates invoke it by name or through its operator. The search path decides
	// whether those without a schema reach it or a built-in one.
	callTemplates []string
}

func (g *generator) listReadingFunctions() []function {
	return filterItems(g.functions, func(candidate function) bool { return candidate.readsTables })
}

func (g *generator) listCallTemplates(s scope) []string {
	var templates []string
	for _, candidate := range g.functions {
		if !candidate.readsTables || s.allowsReadingFunctions && (!candidate.isVolatile || s.allowsImages) {
			templates = append(templates, candidate.callTemplates...)
		}
	}
	return templates
}

// generateFunction creates a function, which reads tables if any exist, and perhaps an operator for it.
func (g *generator) generateFunction() []string {
	created := function{name: g.allocateName("f"), argumentFamily: pickItem(g, []*family{integerFamily, booleanFamily}), readsTables: len(g.tables) > 0}
	if g.drawFeature("built-in name", 70) {
		// Each function of a scenario draws from other names.
		created.name = pickItem(g, [][]string{{"lcm", "upper"}, {"gcd", "abs", "now"}, {"lower", "length", "sum"}}[len(g.functions)])
	} else {
		// With a built-in name, the shorter signature could hide a function that the body calls.
		created.hasDefault = g.drawFeature("default argument", 70)
	}
	created.isVolatile = created.readsTables && g.drawFeature("volatile function", 30)
	left := "$integer::integer"
	right := "$" + created.argumentFamily.name + "::" + created.argumentFamily.sqlType
	call := fmt.Sprintf("%s(%s, %s)", created.name, left, right)
	created.callTemplates = []string{call, "public." + call}
	if created.hasDefault {
		created.callTemplates = append(created.callTemplates, slices.Repeat([]string{"public." + created.name + "(" + left + ")"}, 2)...)
	}
	statements := []string{g.defineFunction(created)}
	if g.drawFeature("operator", 70) {
		symbol := pickItem(g, [][]string{{"|", "<+>"}, {"-", "##"}, {"&", "#"}}[len(g.functions)])
		created.callTemplates = append(created.callTemplates, fmt.Sprintf("(%s %s %s)", left, symbol, right), fmt.Sprintf("(%s OPERATOR(public.%s) %s)", left, symbol, right))
		statements = append(statements, fmt.Sprintf("CREATE OPERATOR public.%s (LEFTARG = integer, RIGHTARG = %s, FUNCTION = public.%s)",
			symbol, created.argumentFamily.sqlType, created.name))
	}
	g.functions = append(g.functions, created)
	return statements
}

// defineFunction gives defined a new body.
func (g *generator) defineFunction(defined function) string {
	s := scope{values: []value{{"first_argument", integerFamily}, {"second_argument", defined.argumentFamily}}, isImmutable: !defined.readsTables}
	attributes := "IMMUTABLE"
	result := g.generateExpression(integerFamily, s, 2)
	if defined.readsTables {
		g.scanBudget = 1
		s.relations = g.tables
		name, setting := g.generateSetting()
		attributes = "STABLE"
		if defined.isVolatile {
			attributes = "VOLATILE"
		}
		attributes += g.drawText(20, " SECURITY DEFINER") + g.drawText(20, " SET "+name+" = "+setting)
		result = g.generateScalarSubquery(integerFamily, s)
	}
	body := g.pickText("RETURN "+result, "LANGUAGE sql AS "+g.quoteBody("SELECT "+result), "LANGUAGE plpgsql AS "+g.quoteBody("BEGIN RETURN "+result+"; END"))
	declaration := defined.argumentFamily.sqlType
	if defined.hasDefault {
		// A new function is not yet in g.functions, so its default cannot call it.
		isNew := !slices.ContainsFunc(g.functions, func(other function) bool { return other.name == defined.name })
		defaultScope := scope{isImmutable: !defined.readsTables, allowsReadingFunctions: defined.readsTables && isNew}
		declaration += " DEFAULT " + g.generateExpression(defined.argumentFamily, defaultScope, 2)
	}
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION public.%s(first_argument integer, second_argument %s) RETURNS integer %s%s %s",
		defined.name, declaration, attributes, g.drawText(20, " STRICT"), body)
}

// generateTrigger returns DDL for a trigger or a rule on t.
func (g *generator) generateTrigger(t *table) string {
	t.hasTrigger = true
	g.scanBudget = 0
	if g.drawFeature("reading trigger", 40) {
		g.scanBudget = 1
	}
	name := g.allocateName(g.pickText("a_trigger", "z_trigger"))
	event := g.pickText("INSERT", "UPDATE", "UPDATE", "DELETE")
	record := map[string]string{"INSERT": "NEW", "UPDATE": g.pickText("NEW", "NEW", "OLD"), "DELETE": "OLD"}[event]
	s := scope{values: listValues(record+".", t.listWritableColumns()), relations: g.listEarlierTables(t)}
	logTable := g.tables[len(g.tables)-1]
	// formatTrigger needs a definition that ends before EXECUTE.
	formatTrigger := func(definition, body string) string {
		return fmt.Sprintf("CREATE FUNCTION public.%[1]s() RETURNS trigger LANGUAGE plpgsql%[2]s AS %[3]s; CREATE %[4]s EXECUTE FUNCTION public.%[1]s()",
			name, g.drawText(10, " SECURITY DEFINER"), g.quoteBody("BEGIN "+body+"; RETURN COALESCE(NEW, OLD); END"), definition)
	}
	events := event
	if record == "NEW" {
		events = g.pickText(event, event, "INSERT OR UPDATE", "UPDATE OF "+pickItem(g, t.columns).name)
	}
	condition := g.drawText(20, " WHEN ("+g.generatePredicate(s.values, scope{})+")")
	definition := g.expandRule([]production{
		{"", 5, true, func() string {
			return formatTrigger(fmt.Sprintf("TRIGGER %s BEFORE %s ON %s FOR EACH ROW%s", name, events, t.qualifiedName, condition), g.generateTriggerAction(t, s, event != "DELETE"))
		}},
		{"after trigger", 4, true, func() string {
			return formatTrigger(fmt.Sprintf("TRIGGER %s AFTER %s ON %s FOR EACH ROW%s", name, events, t.qualifiedName, condition),
				g.generateTriggerAction(t, s.replaceValues(listValues(record+".", t.columns)), false))
		}},
		{"constraint trigger", 2, true, func() string {
			return formatTrigger(fmt.Sprintf("CONSTRAINT TRIGGER %s AFTER %s ON %s INITIALLY DEFERRED FOR EACH ROW%s", name, events, t.qualifiedName, condition),
				g.generateTriggerAction(t, s, false))
		}},
		{"statement trigger", 1, t != logTable, func() string {
			return formatTrigger(fmt.Sprintf("TRIGGER %s %s %s ON %s", name, g.pickText("BEFORE", "AFTER"), events, t.qualifiedName), g.generateInsertValues(logTable, s.replaceValues(nil)))
		}},
		{"transition table", 2, t != logTable, func() string {
			return formatTrigger(fmt.Sprintf("TRIGGER %s AFTER %s ON %s REFERENCING %s TABLE AS changed", name, event, t.qualifiedName, record),
				g.generateInsertSelect(logTable, g.aliasRelation(t, "changed"), s.replaceValues(nil)))
		}},
		{"C trigger", 2, t.hasTimestamp, func() string {
			return fmt.Sprintf("CREATE TRIGGER %s BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION ext.moddatetime(%s)", name, t.qualifiedName, TimestampColumn)
		}},
	})
	if t != logTable && g.drawFeature("rule", 8) {
		return fmt.Sprintf("CREATE RULE %s AS ON %s TO %s DO ALSO %s", name, event, t.qualifiedName, g.generateInsertValues(logTable, scope{values: s.values}))
	}
	if g.drawFeature("trigger mode", 20) {
		definition += fmt.Sprintf("; ALTER TABLE %s %s TRIGGER %s", t.qualifiedName, g.pickText("ENABLE ALWAYS", "ENABLE REPLICA", "DISABLE"), name)
	}
	return definition
}

// generateTriggerAction returns a PL/pgSQL statement for a row trigger on t.
func (g *generator) generateTriggerAction(t *table, s scope, canAssign bool) string {
	laterTables := g.tables[slices.Index(g.tables, t)+1:]
	return g.expandRule([]production{
		{"", 6, canAssign, func() string {
			assigned := pickItem(g, t.listWritableColumns()[len(t.key):])
			return "NEW." + assigned.name + " := " + g.generateExpression(assigned.family, s, 2)
		}},
		{"", 6, canAssign && t.hasTimestamp, func() string { return "NEW." + TimestampColumn + " := " + g.generateTransactionTime() }},
		{"", 6, len(laterTables) > 0, func() string { return g.generateInsertValues(laterTables[len(laterTables)-1], s) }},
		{"counter trigger", 4, len(laterTables) > 0, func() string {
			counters := pickItem(g, laterTables)
			target := g.scanTable(counters)
			counter := counters.columns[len(counters.key)]
			return fmt.Sprintf("UPDATE %s SET %s = %[2]s + %s WHERE %s",
				target.sql, counter.name, g.generateLeaf(integerFamily, s), g.generateJoinCondition(s.values, target.values[:1], scope{}))
		}},
		{"", 1, true, func() string {
			conditions := []string{g.generatePredicate(s.values, s), g.generatePredicate(s.values, s)}
			return fmt.Sprintf("IF %s THEN %s; END IF", strings.Join(conditions, " AND "), g.pickText("RETURN NULL", "RAISE 'rejected by a trigger'"))
		}},
	})
}
