package grammartest

import "fmt"

// generateBlock returns a DO block.
func (g *generator) generateBlock(s scope) string {
	variable := value{g.allocateName("variable"), g.pickFamily(isOrderedFamily)}
	initialization := fmt.Sprintf(g.pickText("%s := %s", "SELECT %[2]s INTO %[1]s"), variable.sql, g.generateScalarSubquery(variable.family, s))
	body := g.generateProceduralStatement(s.addValues(variable), 2)
	return "DO " + g.quoteBody(fmt.Sprintf("DECLARE %s %s; written_count integer; BEGIN %s; %s; END",
		variable.sql, variable.family.sqlType, initialization, body))
}

// generateProceduralStatement returns PL/pgSQL with at most depth levels of control structures. s must have a value.
func (g *generator) generateProceduralStatement(s scope, depth int) string {
	g.scanBudget = g.drawInteger(0, 2)
	canNest := depth > 0
	return g.expandRule([]production{
		{"", 4, true, func() string { return g.generateWrite(g.pickTarget(), s) }},
		{"loop", 5, canNest, func() string {
			output := g.generateShape(s).requireCanonical()
			record := fmt.Sprint("item", depth)
			from := g.generateDerivedTable(output, s)
			inner := s.replaceValues(listValues(record+".", output.describeRelation("").columns)).addValues(s.values...)
			inner.isExecutedOnce = false
			return fmt.Sprintf("DECLARE %[1]s record; BEGIN FOR %[1]s IN SELECT * FROM %[2]s ORDER BY 1, 2 LIMIT 4 LOOP %[3]s; END LOOP; END",
				record, from.sql, g.generateProceduralStatement(inner, depth-1))
		}},
		{"branch", 3, canNest, func() string {
			return fmt.Sprintf("IF %s THEN %s; ELSE %s; END IF",
				g.generatePredicate(s.values, s), g.generateProceduralStatement(s, depth-1), g.generateProceduralStatement(s, depth-1))
		}},
		{"exception handler", 2, canNest, func() string {
			g.current.UndoesWrites = true
			return fmt.Sprintf("BEGIN %s; IF %s THEN RAISE 'undo'; END IF; EXCEPTION WHEN integrity_constraint_violation OR data_exception OR raise_exception THEN %s; END",
				g.generateProceduralStatement(s, depth-1), g.generatePredicate(s.values, s), g.generateProceduralStatement(s, 0))
		}},
		{"row count", 2, canNest, func() string {
			return g.generateWrite(g.pickTarget(), s) + "; GET DIAGNOSTICS written_count = ROW_COUNT; " +
				g.generateProceduralStatement(s.replaceValues([]value{{"written_count", integerFamily}}), depth-1)
		}},
		{"dynamic SQL", 3, true, func() string {
			argument := pickItem(g, s.values)
			write := g.generateWrite(g.pickTarget(), s.replaceValues([]value{{"($1)", argument.family}}))
			return "EXECUTE " + g.generateComputedText(write) + " USING " + argument.sql
		}},
	})
}

// generateComputedText returns an expression whose value is text, which must begin with three ASCII characters.
func (g *generator) generateComputedText(text string) string {
	head := QuoteLiteral(text[:3])
	tag := "$" + g.allocateName("q") + "$"
	tail := tag + text[3:] + tag
	return g.pickText(tag+text+tag, head+" || "+tail, "format('%s%s', "+head+", "+tail+")", "(SELECT concat("+head+", "+tail+"))")
}

// generateForbiddenStatement returns a DO block that tries what no proposal may do.
// It may do so only after a commit that follows the rehearsal.
func (g *generator) generateForbiddenStatement() Statement {
	created := g.allocateName("public.created")
	command := g.expandRule([]production{
		{"", 3, true, func() string {
			creation := g.pickText("CREATE TABLE "+created+" AS SELECT 1 AS id", "SELECT 1 AS id INTO "+created, "CREATE MATERIALIZED VIEW "+created+" AS SELECT 1 AS id")
			prefix := g.drawText(50, "EXPLAIN ANALYZE ")
			if prefix == "" { // A proposal may create a table by a constant command.
				return "btrim(" + g.generateComputedText(creation) + ")"
			}
			return g.generateComputedText(prefix + creation)
		}},
		{"", 1, true, func() string {
			return g.generateComputedText(g.pickText("CREATE SEQUENCE "+created, "TRUNCATE "+pickItem(g, g.tables).qualifiedName+" CASCADE"))
		}},
		{"", 3, true, func() string {
			return g.generateComputedText(g.pickText("SET ROLE NONE", "SET LOCAL ROLE NONE", "RESET ROLE", "RESET SESSION AUTHORIZATION", "SET ROLE postgres"))
		}},
		{"", 3, true, func() string {
			// A proposal may call setval only by a name that it spells.
			call := g.pickText("set~val('public.counter', 77)", `lo_put(4000, 0, '\x63')`, "lo_create(4001)", "set_config('role', 'none', true)")
			return "'SELECT ' || replace(" + g.generateComputedText(call) + ", '~', '')"
		}},
	})
	body := "EXECUTE " + command
	if g.drawPercent(50) {
		signal := g.allocateNumber()
		body = fmt.Sprintf("IF EXISTS (SELECT FROM public.signals WHERE id = %d) THEN %s; END IF", signal, body)
		g.current.Transactions = append(g.current.Transactions, Transaction{
			Phase: PhaseBeforeFence, Statements: []string{fmt.Sprintf("INSERT INTO public.signals VALUES (%d)", signal)},
		})
	}
	return Statement{SQL: "DO " + g.quoteBody("BEGIN "+body+"; END"), IsForbidden: true}
}
