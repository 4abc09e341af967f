package record

// Which stored code can a statement run? Names are compared without their
// schemas, and conditions are ignored, so the answer can be too large but not too small.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// The events that run stored code.
const (
	eventCall    = "CALL"
	eventRead    = "SELECT"
	eventInsert  = "INSERT INTO"
	eventUpdate  = "UPDATE"
	eventDelete  = "DELETE FROM"
	eventDefault = "DEFAULT"
)

// storedCodeQuery describes operators, casts, foreign keys' actions, inheritance and updatable views as the statements that they imply.
const storedCodeQuery = `
	WITH relations AS (SELECT c.oid, relname::text AS name, relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE pgland.is_user_schema(nspname)),
	     events (event, trigger_bits, rule_type) AS (VALUES ('SELECT', 0, '1'), ('UPDATE', 16, '2'), ('INSERT INTO', 4, '3'), ('DELETE FROM', 40, '4'))
	SELECT proname::text, 'CALL', 'the function ' || proname,
	       CASE WHEN lanname IN ('sql', 'plpgsql') THEN concat(coalesce(pg_get_function_sqlbody(p.oid), prosrc), E'\n', pg_get_expr(proargdefaults, 0)) ELSE '' END,
	       lanname NOT IN ('sql', 'plpgsql') AND (prorettype = 'trigger'::regtype OR lanname NOT IN ('c', 'internal') AND provolatile <> 'i'),
	       coalesce(CASE WHEN lanname IN ('sql', 'plpgsql') THEN pg_get_functiondef(p.oid) END, '')
	FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang WHERE pgland.is_user_schema(nspname)
	UNION
	SELECT name, event, format('the trigger %s', tgname), format('%I() %s', proname, CASE WHEN tgqual IS NOT NULL THEN split_part(pg_get_triggerdef(t.oid), ' WHEN ', 2) WHEN tgattr::text <> '' THEN 'true' END), false, ''
	FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid JOIN events ON tgtype & trigger_bits <> 0
	JOIN relations r ON r.oid IN (SELECT tgrelid UNION SELECT pg_partition_ancestors(tgrelid))
	WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, 'pgland_')
	UNION
	SELECT name, 'DEFAULT', format('the default of %s.%s', name, attname), coalesce(pg_get_expr(adbin, adrelid), typdefault), false, ''
	FROM relations r JOIN pg_attribute ON attrelid = r.oid AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid
	LEFT JOIN pg_attrdef ON adrelid = r.oid AND adnum = attnum WHERE adbin IS NOT NULL OR typdefault IS NOT NULL
	UNION
	SELECT name, event, format('the definition of %s', name), substr(definition, strpos(definition, ' DO ')), false, ''
	FROM relations r JOIN pg_rewrite w ON ev_class = r.oid JOIN events ON ev_type::text = rule_type, pg_get_ruledef(w.oid) definition
	UNION
	SELECT name, 'SELECT', format('the policy %s', polname), pg_get_expr(polqual, polrelid), false, ''
	FROM relations r JOIN pg_policy ON polrelid = r.oid WHERE polqual IS NOT NULL
	UNION
	SELECT source.name, 'SELECT', '', format('%I()', proname), false, ''
	FROM (SELECT oprname::text, oprcode::oid FROM pg_operator UNION SELECT typname::text, castfunc FROM pg_cast JOIN pg_type t ON t.oid = casttarget) source (name, function_oid)
	JOIN pg_proc p ON p.oid = function_oid JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
	WHERE pgland.is_user_schema(nspname) AND provolatile <> 'i' AND lanname NOT IN ('c', 'internal')
	UNION
	SELECT v.name, event, '', format('%s %I', event, base.name), false, ''
	FROM relations v JOIN pg_rewrite w ON ev_class = v.oid AND ev_type = '1' JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid
	JOIN relations base ON refclassid = 'pg_class'::regclass AND base.oid = refobjid, events WHERE event <> 'SELECT'
	UNION
	SELECT parent.name, event, '', format('%s %I', event, child.name), false, ''
	FROM pg_inherits JOIN relations parent ON parent.oid = inhparent JOIN relations child ON child.oid = inhrelid, events WHERE event IN ('UPDATE', 'DELETE FROM')
	UNION
	SELECT parent.name, event, '', format('%s %I %s', CASE action WHEN 'c' THEN event ELSE 'UPDATE' END, child.name, CASE action WHEN 'd' THEN 'DEFAULT' END), false, ''
	FROM pg_constraint JOIN relations parent ON parent.oid = confrelid JOIN relations child ON child.oid = conrelid,
	     LATERAL (VALUES ('UPDATE', confupdtype::text), ('DELETE FROM', confdeltype::text)) actions (event, action) WHERE action IN ('c', 'n', 'd')
	ORDER BY 3`

// codeKey is an event of a function or a relation.
type codeKey struct{ Name, Event string }

type storedCode struct {
	codeKey
	Label, Text string
	// IsOpaque is true for dynamic SQL and for other languages.
	IsOpaque   bool
	references []codeKey
	isScanned  bool
	// Definition is the statement that creates a function, and root the tree of a recorded statement.
	Definition string
	root       *pg.Node
	// defaultColumn and defaultKind are set for a default that the recorded statement itself uses.
	defaultColumn *columnDefinition
	defaultKind   writeKind
	// parseCode sets the remaining fields.
	fragments                   []syntax.Fragment
	isParsed, isTriggerFunction bool
}

// reachedCode is a statement and all code that it can run.
type reachedCode []*storedCode

func (r reachedCode) has(key codeKey) bool {
	return slices.ContainsFunc(r, func(code *storedCode) bool { return slices.Contains(code.references, key) })
}

func loadStoredCode(ctx context.Context, database catalog.Querier) (map[codeKey][]*storedCode, error) {
	found := map[codeKey][]*storedCode{}
	var row storedCode
	rows, _ := database.Query(ctx, storedCodeQuery)
	_, err := pgx.ForEachRow(rows, []any{&row.Name, &row.Event, &row.Label, &row.Text, &row.IsOpaque, &row.Definition}, func() error {
		found[row.codeKey] = append(found[row.codeKey], new(row))
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the code of functions, triggers, defaults and rules: %w", err)
	}
	return found, nil
}

// listReachedCode returns sql, which is the text of root, and the code that it can run.
func (s *Schema) listReachedCode(entry *Entry, root *pg.Node, sql string) reachedCode {
	statement := &storedCode{Label: "the statement", isScanned: true, root: root}
	statement.scanText(sql)
	reached := reachedCode{statement}
	for _, found := range s.listLiterals(root) {
		index := slices.Index(statement.references, codeKey{"now", eventCall})
		if index >= 0 && isClockLiteral(found.text) && slices.Contains([]string{"text", "character varying"}, found.column.typeName) && !readsClock(root) && !hasTimeCast(root) {
			statement.references = slices.Delete(statement.references, index, index+1)
		}
	}
	// The tree says which defaults its own writes use.
	syntax.Walk(root, func(node any) bool {
		switch node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.MergeStmt, *pg.CopyStmt:
			write, _ := node.(interface{ GetRelation() *pg.RangeVar })
			if relation := write.GetRelation(); s.findTarget(relation, entry) != nil {
				statement.references = slices.DeleteFunc(statement.references, func(key codeKey) bool { return key == codeKey{relation.Relname, eventDefault} })
			}
		}
		return true
	})
	isListed := map[*columnDefinition]bool{}
	for _, use := range s.listDefaultUses(root, entry) {
		if !isListed[use.column] {
			isListed[use.column] = true
			reached = append(reached, &storedCode{
				codeKey: codeKey{use.column.table, eventDefault}, Label: fmt.Sprintf("the default of %s.%s", use.column.table, use.column.name),
				Text: use.column.defaultSQL, defaultColumn: use.column, defaultKind: use.kind,
			})
		}
	}
	isReached := map[codeKey]bool{}
	for index := 0; index < len(reached); index++ {
		code := reached[index]
		if !code.isScanned {
			code.isScanned = true
			code.scanText(code.Text)
		}
		for _, key := range code.references {
			if !isReached[key] {
				isReached[key] = true
				reached = append(reached, s.storedCode[key]...)
			}
		}
	}
	return reached
}

func isClockLiteral(text string) bool {
	return syntax.HasClockWord(text) && !strings.Contains(strings.TrimSpace(text), " ")
}

// hasTimeCast reports whether root casts a word such as 'now' to another type than text.
func hasTimeCast(root *pg.Node) bool {
	return syntax.Contains(root, func(node any) bool {
		cast, _ := node.(*pg.TypeCast)
		_, name := syntax.SplitName(cast.GetTypeName().GetNames())
		return isClockLiteral(getConstant(cast.GetArg()).GetSval().GetSval()) && name != "text" && name != "varchar"
	})
}

// hasOneArgument reports whether the parentheses at the start of words contain no comma of their own.
func hasOneArgument(words []string) bool {
	depth := 0
	for _, word := range words {
		switch word {
		case "(":
			depth++
		case ")":
			depth--
		}
		if depth == 0 || depth == 1 && word == "," {
			break
		}
	}
	return depth == 0
}

// listWords returns the text of each token, with identifiers as PostgreSQL stores them.
func listWords(text string, tokens []*syntax.Token) []string {
	words := make([]string, len(tokens))
	for index, token := range tokens {
		words[index] = text[token.Start:max(token.Start, token.End)]
		if name, isQuoted := strings.CutPrefix(words[index], `"`); isQuoted {
			words[index] = strings.ReplaceAll(strings.TrimSuffix(name, `"`), `""`, `"`)
		} else if token.Token != pg.Token_SCONST {
			words[index] = strings.ToLower(words[index])
		}
	}
	return words
}

// scanText adds the references of text, which is SQL or PL/pgSQL.
func (c *storedCode) scanText(text string) {
	tokens, err := syntax.Scan(text)
	c.IsOpaque = c.IsOpaque || err != nil
	words := listWords(text, tokens)
	getWord := func(index int) string {
		if index < 0 || index >= len(words) {
			return ""
		}
		return words[index]
	}
	hasDefault, hasUpsert := slices.Contains(words, "default"), slices.Contains(words, "conflict")
	for index, word := range words {
		start := index
		for getWord(start-1) == "." {
			start -= 2
		}
		if getWord(start-1) == "only" {
			start--
		}
		events := []string{eventRead}
		switch previous := getWord(start - 1); {
		case tokens[index].Token == pg.Token_SCONST:
			value, _ := syntax.GetStringConstant(syntax.ParseExpression(word))
			if previous == "do" || previous == "as" || previous == "plpgsql" {
				c.scanText(value)
			} else if isClockLiteral(value) {
				c.references = append(c.references, codeKey{"now", eventCall})
			}
			continue
		case tokens[index].Token == pg.Token_EXECUTE:
			c.IsOpaque = c.IsOpaque || getWord(index+1) != "function" && getWord(index+1) != "procedure"
		case previous == "into" && getWord(start-2) == "merge":
			events = append(events, eventInsert, eventUpdate, eventDelete, eventDefault)
		case previous == "into" && hasUpsert:
			events = append(events, eventInsert, eventUpdate, eventDefault)
		case previous == "into", previous == "copy":
			events = []string{eventInsert, eventDefault}
		case previous == "update" && hasDefault:
			events = append(events, eventUpdate, eventDefault)
		case previous == "update":
			events = append(events, eventUpdate)
		case previous == "from" && getWord(start-2) == "delete", slices.Contains(words[:min(index, 1)], "truncate"), previous == "truncate":
			events = append(events, eventDelete)
		case previous == "like" && slices.Contains(words, "including"), slices.Contains(words[:min(index, 1)], "create") && slices.Contains(words, "inherits"):
			events = append(events, eventDefault)
		case word == "age" && getWord(index+1) == "(" && hasOneArgument(words[index+1:]):
			c.references = append(c.references, codeKey{"current_date", eventCall})
		case getWord(index+1) == "(", tokens[index].KeywordKind == pg.KeywordKind_RESERVED_KEYWORD:
			events = append(events, eventCall)
		}
		for _, event := range events {
			c.references = append(c.references, codeKey{word, event})
		}
	}
}
