package record

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// The kinds of storedCode.
const (
	codeFunction = "function"
	// codeOpaqueFunction is in a procedural language that pgland cannot parse.
	codeOpaqueFunction = "opaque function"
	codeView           = "view"
	codeRule           = "rule"
	codeTrigger        = "trigger"
	codePolicy         = "policy"
	codeDefault        = "default"
	codeGenerated      = "generated"
	codeUniqueColumn   = "unique column"
	// codeParent and codeChild name a relation's direct parent or child, by inheritance or partitioning.
	codeParent = "parent"
	codeChild  = "child"
	// codeCascade names a table that a foreign key's action can write.
	codeCascade = "cascade"
	// codeIndirectCall names a function of an operator, an aggregate or a cast. Its owner is their name, that of the cast's
	// result type, or "" for a cast that needs no explicit syntax.
	codeIndirectCall = "indirect call"
	// codeRowType is owned by the name of a composite type, which includes each relation.
	codeRowType = "row type"
)

// codeKey has a kind, and the unqualified name of a function or a relation.
type codeKey struct{ kind, owner string }

// storedCode is a part of the schema that a statement can run or reach without naming it.
type storedCode struct {
	// name is that of a column or of a related table.
	name string
	sql  string
}

const storedCodeQuery = `
	WITH relations AS (SELECT c.oid, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE pgland.is_user_schema(nspname))
	SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN 'function' ELSE 'opaque function' END, proname::text, '', pg_get_functiondef(p.oid)
	FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
	WHERE lanname NOT IN ('c', 'internal') AND pgland.is_user_schema(nspname)
	UNION ALL SELECT CASE ev_type WHEN '1' THEN 'view' ELSE 'rule' END, relname, '', pg_get_ruledef(w.oid) FROM pg_rewrite w JOIN relations r ON r.oid = ev_class
	UNION ALL SELECT 'trigger', relname, '', pg_get_triggerdef(t.oid) FROM pg_trigger t JOIN relations r ON r.oid = tgrelid
	WHERE NOT tgisinternal AND NOT starts_with(tgname, 'pgland_')
	UNION ALL SELECT 'policy', relname, '', 'SELECT WHERE ' || pg_get_expr(polqual, polrelid) FROM pg_policy JOIN relations r ON r.oid = polrelid WHERE polqual IS NOT NULL
	UNION ALL SELECT CASE attgenerated WHEN '' THEN 'default' ELSE 'generated' END, relname, attname::text, 'SELECT ' || coalesce(pg_get_expr(adbin, adrelid), typdefault)
	FROM pg_attribute JOIN relations r ON r.oid = attrelid JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
	WHERE adbin IS NOT NULL OR typdefaultbin IS NOT NULL
	UNION ALL SELECT 'unique column', relname, attname::text, ''
	FROM pg_index JOIN relations r ON r.oid = indrelid JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indisunique OR indisexclusion
	UNION ALL SELECT kind, owner, name, '' FROM pg_inherits JOIN relations c ON c.oid = inhrelid JOIN relations p ON p.oid = inhparent,
	  LATERAL (VALUES ('parent', c.relname, p.relname), ('child', p.relname, c.relname)) links (kind, owner, name)
	UNION ALL SELECT 'cascade', p.relname, c.relname, '' FROM pg_constraint JOIN relations c ON c.oid = conrelid JOIN relations p ON p.oid = confrelid
	WHERE confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r')
	UNION ALL SELECT 'row type', relname, '', '' FROM relations
	UNION ALL SELECT 'indirect call', owner, proname::text, '' FROM (
	  SELECT oprname::text, oprcode::oid FROM pg_operator
	  UNION ALL SELECT CASE castcontext WHEN 'e' THEN typname::text ELSE '' END, castfunc FROM pg_cast JOIN pg_type t ON t.oid = casttarget
	  UNION ALL SELECT proname::text, unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[])
	  FROM pg_aggregate JOIN pg_proc a ON a.oid = aggfnoid) calls (owner, function_oid)
	JOIN pg_proc p ON p.oid = function_oid JOIN pg_namespace n ON n.oid = pronamespace WHERE pgland.is_user_schema(nspname)`

func loadStoredCode(ctx context.Context, database catalog.Querier) (map[codeKey][]storedCode, error) {
	rows, _ := database.Query(ctx, storedCodeQuery)
	loaded := map[codeKey][]storedCode{}
	var key codeKey
	var code storedCode
	_, err := pgx.ForEachRow(rows, []any{&key.kind, &key.owner, &code.name, &code.sql}, func() error {
		loaded[key] = append(loaded[key], code)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the functions, views and triggers: %w", err)
	}
	return loaded, nil
}

// parseFunction returns the body of the function that sql creates.
func parseFunction(sql string) (*syntax.Procedure, error) {
	definition := parseStatement(sql).GetCreateFunctionStmt()
	if definition == nil {
		return nil, errors.New("the definition of a function cannot be parsed")
	}
	procedure, err := syntax.ParseFunction(sql, definition)
	if err != nil {
		return syntax.ParseFunctionWithRowTypes(sql, definition)
	}
	return procedure, nil
}

// canBeRowType reports whether a variable with the declared type can hold a whole row.
func (s *Schema) canBeRowType(declaredType string) bool {
	words := strings.FieldsFunc(declaredType, func(character rune) bool { return strings.ContainsRune(`."%[] `, character) })
	if len(words) == 0 {
		return true
	}
	name := words[len(words)-1]
	return slices.Contains([]string{"record", "rowtype", "anyelement", "anycompatible"}, strings.ToLower(name)) ||
		s.code[codeKey{codeRowType, name}] != nil || s.code[codeKey{codeRowType, strings.ToLower(name)}] != nil
}

// listRelatives returns relation, followed by its descendants for codeChild, or by its ancestors for codeParent.
func (s *Schema) listRelatives(relation, kind string) []string {
	relatives := []string{relation}
	isListed := map[string]bool{relation: true}
	for index := 0; index < len(relatives); index++ {
		for _, relative := range s.code[codeKey{kind, relatives[index]}] {
			if !isListed[relative.name] {
				isListed[relative.name] = true
				relatives = append(relatives, relative.name)
			}
		}
	}
	return relatives
}
