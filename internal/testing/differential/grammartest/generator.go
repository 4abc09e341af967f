package grammartest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// shadowRestrictions are the features that keep most proposals of a scenario from the plan "shadow".
var shadowRestrictions = []string{
	"keyless table", "inheritance", "column privileges", "schema without usage", "row security", "loop", "branch", "exception handler", "dynamic SQL",
	"constraint trigger", "statement trigger", "transition table", "rule", "syntax setting", "replica identity", "forbidden statement", largeObjectRead,
}

// generator holds the state of one scenario's generation.
type generator struct {
	random *rand.Rand
	// featurePercent is the probability with which the scenario has each named feature.
	featurePercent int
	features       map[string]bool
	// favorsShadow means that most tables have simple keys and are fully readable, and that many cases are row-wise.
	favorsShadow bool
	lastNumber   int

	tables []*table
	// views and temporaryTables can be read like tables. The latter last for one case.
	views           []*table
	temporaryTables []*table
	functions       []function
	simplifications []Simplification

	// current is the case that is being generated, and usedTables are the tables that its SQL names.
	current    *Case
	usedTables []*table
	// writtenTables are the targets of its statements.
	writtenTables []*table
	// isRowWise restricts the current case to SQL that treats each row on its own.
	isRowWise bool
	// scanBudget is the number of further relations that the current statement may read.
	scanBudget int
}

func newGenerator(seed uint64) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), features: map[string]bool{}, current: &Case{}}
	g.featurePercent = pickItem(g, []int{25, 40, 60, 85})
	g.favorsShadow = seed%2 == 0
	for _, name := range shadowRestrictions {
		if g.favorsShadow && g.drawPercent(90) {
			g.features[name] = false
		}
	}
	return g
}

// hasFeature decides once for each name whether the scenario uses that feature.
func (g *generator) hasFeature(name string) bool {
	_, isDecided := g.features[name]
	if !isDecided {
		g.features[name] = g.drawPercent(g.featurePercent)
	}
	return g.features[name]
}

// drawPercent returns true with the probability percent/100.
func (g *generator) drawPercent(percent int) bool { return g.random.IntN(100) < percent }

// drawFeature is drawPercent in a scenario that has the feature called name, and otherwise false.
func (g *generator) drawFeature(name string, percent int) bool {
	return g.hasFeature(name) && g.drawPercent(percent)
}

// drawInteger returns a value from minimum to maximum, inclusive.
func (g *generator) drawInteger(minimum, maximum int) int {
	return minimum + g.random.IntN(maximum-minimum+1)
}

func (g *generator) pickText(texts ...string) string { return pickItem(g, texts) }

// drawText returns text with the probability percent/100, and otherwise "".
func (g *generator) drawText(percent int, text string) string {
	if g.drawPercent(percent) {
		return text
	}
	return ""
}

func pickItem[T any](g *generator, items []T) T { return items[g.random.IntN(len(items))] }

func filterItems[T any](items []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !isKept(item) })
}

// production is one alternative of a grammar rule.
type production struct {
	// feature is empty if every scenario has the production.
	feature      string
	weight       int
	isApplicable bool
	generate     func() string
}

// expandRule generates one of the productions. At least one must be applicable and have no feature.
func (g *generator) expandRule(productions []production) string {
	var indexes []int
	for index, candidate := range productions {
		if candidate.isApplicable && (candidate.feature == "" || g.hasFeature(candidate.feature)) {
			indexes = append(indexes, slices.Repeat([]int{index}, candidate.weight)...)
		}
	}
	return productions[pickItem(g, indexes)].generate()
}

func (g *generator) allocateNumber() int {
	g.lastNumber++
	return g.lastNumber
}

func (g *generator) allocateName(prefix string) string { return fmt.Sprint(prefix, g.allocateNumber()) }

// quoteBody returns body in dollar quotes that no nested body uses.
func (g *generator) quoteBody(body string) string {
	tag := "$" + g.allocateName("q") + "$"
	return tag + " " + body + " " + tag
}

// QuoteLiteral returns text as a string constant.
func QuoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func joinList(items []string) string { return strings.Join(items, ", ") }
