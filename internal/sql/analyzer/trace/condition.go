package trace

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxAlternatives limits the instances of a condition other than an equality with one literal.
const maxAlternatives = 256

// Condition is one conjunct of a plan's conditions, with the literals of all executions.
type Condition struct {
	// Scans has the indexes of the scans whose rows matter only if they can satisfy the condition.
	Scans      []int
	References []Reference
	// IsIndexCondition is true if the comparison uses an index's collation, which the text does not show.
	IsIndexCondition bool
	// HasParameter is true if a literal stands for a parameter, whose type is unknown.
	HasParameter bool
	// Parts has the text around the literals.
	Parts []string

	// literals are those of one execution, and instances the distinct ones of all.
	literals  []string
	instances [][]string
	isListed  map[string]bool
}

func newCondition(tokens tokenList) *Condition {
	condition := &Condition{}
	var part strings.Builder
	for _, current := range tokens {
		part.WriteByte(' ')
		if !current.isLiteral() {
			part.WriteString(current.text)
			continue
		}
		condition.Parts = append(condition.Parts, part.String())
		condition.literals = append(condition.literals, current.text)
		part.Reset()
	}
	condition.Parts = append(condition.Parts, part.String())
	return condition
}

// addInstance returns the number of bytes that it has retained.
func (c *Condition) addInstance(literals []string) int {
	const separator, overheadBytes = "\x00", 64
	key := strings.Clone(strings.Join(literals, separator)) // A literal shares the memory of its plan's text.
	if c.isListed[key] {
		return 0
	}
	if c.isListed == nil {
		c.isListed = map[string]bool{}
	}
	c.isListed[key] = true
	c.instances = append(c.instances, strings.Split(key, separator)[:len(literals)])
	return len(key) + overheadBytes
}

// IsMerged reports whether the executions had different literals.
func (c *Condition) IsMerged() bool { return len(c.instances) > 1 }

// Parse returns an expression that is true if the condition of any execution is. It
// returns nil if the condition is not SQL, or has too many instances.
func (c *Condition) Parse() *pg.Node {
	// The meaning of a backslash depends on standard_conforming_strings.
	if slices.ContainsFunc(c.instances, func(literals []string) bool { return strings.Contains(strings.Join(literals, ""), `\`) }) {
		return nil
	}
	first := syntax.ParseExpression(c.format(c.instances[0]))
	if first == nil || !c.IsMerged() {
		return first
	}
	if list := c.buildList(first.GetAExpr()); list != nil || len(c.instances) > maxAlternatives {
		return list
	}
	var alternatives []string
	for _, literals := range c.instances {
		alternatives = append(alternatives, c.format(literals))
	}
	return syntax.ParseExpression(strings.Join(alternatives, " OR "))
}

func (c *Condition) format(literals []string) string {
	var text strings.Builder
	for index, literal := range literals {
		text.WriteString(c.Parts[index] + literal)
	}
	return "(" + text.String() + c.Parts[len(literals)] + ")"
}

// buildList converts "x = literal" to "x IN (literals)". It returns nil for any other comparison.
func (c *Condition) buildList(comparison *pg.A_Expr) *pg.Node {
	cast := comparison.GetRexpr().GetTypeCast()
	isLiteral := comparison.GetRexpr().GetAConst().GetVal() != nil || cast.GetArg().GetAConst().GetVal() != nil
	if len(c.Parts) != 2 || !isLiteral || comparison.Rexpr.GetAConst().GetBoolval() != nil || comparison.Kind != pg.A_Expr_Kind_AEXPR_OP ||
		!slices.Equal(syntax.GetNames(comparison.Name), []string{"="}) {
		return nil
	}
	var items []*pg.Node
	for _, literals := range c.instances {
		text := literals[0]
		item := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Fval{Fval: &pg.Float{Fval: text}}}}}
		if strings.HasPrefix(text, "'") {
			item = pg.MakeAConstStrNode(strings.ReplaceAll(text[1:len(text)-1], "''", "'"), -1)
		}
		if cast != nil {
			item = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: item, TypeName: cast.TypeName}}}
		}
		items = append(items, item)
	}
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_IN, comparison.Name, comparison.Lexpr, pg.MakeListNode(items), -1)
}

// ListOIDs returns the OIDs that the executions required in a column of q.Scans[scanIndex], or nil.
func (q *Query) ListOIDs(scanIndex int, column string) (oids []uint32) {
	parts := []string{" ( " + q.Scans[scanIndex].Alias + " . " + column + " = ", " :: oid )"}
	index := slices.IndexFunc(q.Conditions, func(condition *Condition) bool {
		return slices.Contains(condition.Scans, scanIndex) && slices.Equal(condition.Parts, parts)
	})
	if index < 0 {
		return nil
	}
	for _, literals := range q.Conditions[index].instances {
		oid, err := strconv.ParseUint(strings.Trim(literals[0], "'"), 10, 32)
		if err != nil {
			return nil
		}
		oids = append(oids, uint32(oid))
	}
	return oids
}
