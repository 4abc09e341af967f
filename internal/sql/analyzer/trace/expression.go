package trace

// This file reads the expressions of a plan. They are SQL, except for references to
// subplans and windows, so columns are found in their tokens and not in a parse tree.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

type expressionRole int

const (
	roleOutput expressionRole = iota
	roleCondition
	roleIndexCondition
)

type expression struct {
	text       string
	role       expressionRole
	outputUse  outputUse
	restricted []int
}

type token struct {
	kind pg.Token
	text string
	// isName is true for an identifier or a keyword.
	isName bool
}

func (t token) isLiteral() bool {
	return t.kind == pg.Token_SCONST || t.kind == pg.Token_ICONST || t.kind == pg.Token_FCONST
}

func (t token) getName() string {
	if strings.HasPrefix(t.text, `"`) {
		return strings.ReplaceAll(t.text[1:len(t.text)-1], `""`, `"`)
	}
	return t.text
}

type tokenList []token

// getText returns "" if index is out of range.
func (l tokenList) getText(index int) string {
	if index < 0 || index >= len(l) {
		return ""
	}
	return l[index].text
}

// isColumn reports whether the tokens are "name" or "alias.name".
func (l tokenList) isColumn() bool {
	return len(l) == 1 && l[0].isName || len(l) == 3 && l[1].text == "." && l[2].isName
}

// scanLists returns the tokens between the semicolons of sql.
func scanLists(sql string) ([]tokenList, error) {
	tokens, err := syntax.Scan(sql)
	lists := []tokenList{nil}
	for _, current := range tokens {
		if current.Token == pg.Token_ASCII_59 {
			lists = append(lists, nil)
			continue
		}
		isName := current.Token == pg.Token_IDENT || current.KeywordKind != pg.KeywordKind_NO_KEYWORD
		lists[len(lists)-1] = append(lists[len(lists)-1], token{current.Token, sql[current.Start:current.End], isName})
	}
	return lists, err
}

func endsInForUpdate(sql string) bool {
	lists, _ := scanLists(sql)
	tokens := lists[0]
	return len(lists) == 1 && len(tokens) > 1 && tokens[len(tokens)-1].kind == pg.Token_UPDATE &&
		(tokens[len(tokens)-2].kind == pg.Token_FOR || tokens[len(tokens)-2].kind == pg.Token_KEY)
}

// comparesWithLiterals reports whether condition is one equality with a literal.
func comparesWithLiterals(condition string) bool {
	lists, _ := scanLists(condition)
	tokens := lists[0]
	const literalIndex = 5 // ( alias . name = literal
	return len(tokens) > literalIndex && tokens[literalIndex-1].text == "=" && tokens[literalIndex].isLiteral()
}

// readExpressions scans all expressions at once, because each call of the scanner costs more than its tokens.
func (r *planReader) readExpressions(parameters string) error {
	texts := []string{parameters}
	for _, current := range r.expressions {
		texts = append(texts, current.text)
	}
	texts = append(texts, r.collidingOutput...)
	lists, err := scanLists(strings.Join(texts, ";"))
	if err != nil || len(lists) != len(texts) {
		return fmt.Errorf("the expressions of a plan cannot be scanned: %w", err)
	}
	replacements := map[string]tokenList{}
	for index, current := range lists[0] { // $1 = 'text', $2 = NULL
		if current.kind == pg.Token_SCONST {
			replacements[lists[0].getText(index-2)] = tokenList{current}
		}
	}
	if len(r.query.Collisions) == 1 {
		r.query.CollidingValues = listInsertedValues(lists[1+len(r.expressions):], replacements)
	}
	for name, output := range r.subplans {
		if tokens := lists[slices.Index(texts, output)]; tokens.isColumn() && len(tokens) > 1 {
			replacements[name] = tokens
		}
	}
	for index, current := range r.expressions {
		if current.role == roleOutput || len(current.restricted) == 0 {
			r.addOutput(lists[index+1], current.outputUse)
			continue
		}
		for _, conjunct := range splitConjuncts(lists[index+1]) {
			condition := newCondition(replaceValues(conjunct, replacements))
			condition.Scans = current.restricted
			condition.IsIndexCondition = current.role == roleIndexCondition
			condition.HasParameter = slices.ContainsFunc(conjunct, func(current token) bool { return current.kind == pg.Token_PARAM })
			condition.References = r.addReferences(nil, conjunct)
			r.query.Conditions = append(r.query.Conditions, condition)
		}
	}
	return nil
}

func (r *planReader) addOutput(tokens tokenList, use outputUse) {
	switch {
	case tokens.isColumn() && use == outputNamed:
	case tokens.isColumn() && use == outputLocked && slices.Contains([]string{"ctid", "tableoid"}, tokens[len(tokens)-1].text): // These identify the row.
	case use == outputLocked:
		r.query.LockedReferences = r.addReferences(r.query.LockedReferences, tokens)
	default:
		r.query.References = r.addReferences(r.query.References, tokens)
	}
}

// addReferences appends to references each name in tokens that can be a column.
func (r *planReader) addReferences(references []Reference, tokens tokenList) []Reference {
	for index, current := range tokens {
		isQualified := index > 1 && tokens[index-1].text == "." && tokens[index-2].isName
		if !current.isName && (!isQualified || current.text != "*") || tokens.getText(index+1) == "." || tokens.getText(index-1) == "::" {
			continue
		}
		reference := Reference{Name: current.getName()}
		if tokens.getText(index+1) == "(" {
			r.query.FunctionNames = appendDistinct(r.query.FunctionNames, reference.Name)
		}
		if isQualified {
			reference.Alias = tokens[index-2].getName()
		}
		if slices.Contains(r.ignoredAliases, reference.Alias) {
			continue
		}
		// Other aliases are those of partitioned tables, and "old" and "new".
		if !slices.ContainsFunc(r.query.Scans, func(scan *Scan) bool { return scan.Alias == reference.Alias }) {
			reference.Alias = ""
		}
		references = appendDistinct(references, reference)
	}
	return references
}

func appendDistinct[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

// splitConjuncts returns the operands of "(a AND b ...)". A plan encloses every operation in parentheses.
func splitConjuncts(tokens tokenList) (conjuncts []tokenList) {
	depth := 0
	start := 1
	for index, current := range tokens {
		switch {
		case current.text == "(":
			depth++
		case current.text == ")":
			depth--
		case current.kind == pg.Token_AND && depth == 1:
			conjuncts = append(conjuncts, tokens[start:index])
			start = index + 1
		}
		if depth == 0 && index < len(tokens)-1 {
			return []tokenList{tokens}
		}
	}
	if conjuncts == nil {
		return []tokenList{tokens}
	}
	return append(conjuncts, tokens[start:len(tokens)-1])
}

// replaceValues rewrites an equality of a column with a parameter, or with the one
// column of a subplan, to one with that value or column. It returns other tokens unchanged.
func replaceValues(tokens tokenList, replacements map[string]tokenList) tokenList {
	comparison := tokens
	if tokens.getText(1) == "ANY" { // (ANY (a.x = (hashed SubPlan 1).col1))
		comparison = tokens[2 : len(tokens)-1]
	}
	const valueIndex = 5 // ( alias . name = value )
	if len(comparison) < valueIndex+2 || !comparison[1:valueIndex-1].isColumn() || comparison[valueIndex-1].text != "=" {
		return tokens
	}
	var texts []string
	for _, current := range comparison[valueIndex : len(comparison)-1] {
		if current.text != "hashed" {
			texts = append(texts, current.text)
		}
	}
	value := replacements[strings.TrimSuffix(strings.TrimPrefix(strings.Join(texts, " "), "( "), " ) . col1")]
	if value == nil {
		return tokens
	}
	return slices.Concat(comparison[:valueIndex], value, comparison[len(comparison)-1:])
}
