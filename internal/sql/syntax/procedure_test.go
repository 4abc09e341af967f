package syntax_test

import (
	"fmt"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func parseFunction(t *testing.T, definition string) *syntax.Procedure {
	t.Helper()
	statements, err := syntax.Parse(definition)
	require.NoError(t, err)
	procedure, err := syntax.ParseFunction(definition, statements[0].Node.GetCreateFunctionStmt())
	require.NoError(t, err, definition)
	return procedure
}

// An expression that the PL/pgSQL tree omitted would be a read that no footprint contains.
func TestEveryExpressionOfFunctionIsVisible(t *testing.T) {
	t.Parallel()
	const plpgsql = `CREATE FUNCTION f(p int) RETURNS %s LANGUAGE plpgsql AS $$
		DECLARE v int := probe(); a int[]; r record; w t%%ROWTYPE := probe(); x t.a%%TYPE := probe(); y t := probe();
		 c CURSOR (k int) FOR SELECT probe(); d refcursor; BEGIN %s END $$`
	definitions := []string{
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT probe(); SELECT probe()'",
		"CREATE FUNCTION f() RETURNS int RETURN probe()",
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT probe(); RETURN probe(); END",
		fmt.Sprintf(plpgsql, "SETOF int", "RETURN NEXT probe(); RETURN QUERY SELECT probe(); RETURN QUERY EXECUTE probe() USING probe();"),
	}
	for _, statement := range []string{
		"v := probe(); a[probe()] = probe(); r.x := probe(); RETURN probe();",
		"IF probe() THEN PERFORM probe(); ELSIF probe() THEN PERFORM probe(); ELSE PERFORM probe(); END IF;",
		"CASE probe() WHEN probe(), probe() THEN PERFORM probe(); ELSE PERFORM probe(); END CASE;",
		"LOOP EXIT WHEN probe(); CONTINUE WHEN probe(); END LOOP; WHILE probe() LOOP PERFORM probe(); END LOOP;",
		"FOR i IN probe()..probe() BY probe() LOOP PERFORM probe(); END LOOP;",
		"FOR r IN SELECT probe() LOOP PERFORM probe(); END LOOP; FOR r IN c(probe()) LOOP PERFORM probe(); END LOOP;",
		"FOR r IN EXECUTE probe() USING probe() LOOP PERFORM probe(); END LOOP;",
		"FOREACH v IN ARRAY probe() LOOP PERFORM probe(); END LOOP;",
		"RAISE NOTICE '%', probe() USING HINT = probe(); ASSERT probe(), probe();",
		"SELECT probe() INTO STRICT v; CALL p(probe()); EXECUTE probe() INTO v USING probe(); EXECUTE 'SELECT probe()';",
		"OPEN c(k := probe()); OPEN d FOR SELECT probe(); OPEN d FOR EXECUTE probe() USING probe(); FETCH RELATIVE probe() FROM d INTO v;",
		"DECLARE w int := probe(); BEGIN PERFORM probe(); EXCEPTION WHEN others THEN PERFORM probe(); END;",
	} {
		definitions = append(definitions, fmt.Sprintf(plpgsql, "int", statement))
	}
	for _, definition := range definitions {
		callCount := 0
		for _, fragment := range parseFunction(t, definition).Fragments {
			syntax.Walk(fragment.Node, func(node any) bool {
				if call, ok := node.(*pg.FuncCall); ok && syntax.GetNames(call.Funcname)[0] == "probe" {
					callCount++
				}
				return true
			})
		}
		assert.Equal(t, strings.Count(definition, "probe()"), callCount, definition)
	}
}

func TestInitializedRecordIsNotVisible(t *testing.T) {
	t.Parallel()
	_, err := syntax.ParseDoBlock("DECLARE r RECORD := probe(); BEGIN END")
	assert.ErrorContains(t, err, "initial value")
}

func TestAssignmentTargetsAreVisible(t *testing.T) {
	t.Parallel()
	procedure := parseFunction(t, `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE v int := 1; r record; BEGIN
		NEW."A" = 1; NEW.tags[1] := 1; SELECT 1, 2 INTO NEW.b, v; SELECT 1 INTO r; FOR i IN 1..2 LOOP END LOOP;
		EXECUTE 'SELECT 1' INTO OLD; RETURN NEW; END $$`)
	var targets []string
	for _, fragment := range procedure.Fragments {
		targets = append(targets, fragment.Target)
	}
	assert.Subset(t, targets, []string{"v", "new.A", "new.tags"})
	assert.Subset(t, procedure.IndirectTargets, []string{"new.b", "v", "r", "i", "old"})
	assert.False(t, procedure.HasHiddenAssignments || procedure.HasDynamicSQL)
}
