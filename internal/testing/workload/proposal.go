package workload

import (
	"strings"

	"github.com/pgland/pgland/model"
)

// Class is a size class of proposals.
type Class string

// The size classes. Customers write the rows of a live proposal, and leave those
// of a cold one alone.
const (
	ClassSmall     Class = "small"  // under 100 row writes
	ClassMedium    Class = "medium" // under 100,000 row writes
	ClassLargeCold Class = "large_cold"
	ClassLargeLive Class = "large_live"
)

// Classes lists the size classes in ascending order.
var Classes = []Class{ClassSmall, ClassMedium, ClassLargeCold, ClassLargeLive}

// Expectation is the verdict that a correct pgland gives a proposal.
type Expectation string

const (
	// ExpectLanded marks a valid proposal. Its refusal is a miss, but breaks no promise.
	ExpectLanded Expectation = "landed"
	// ExpectRefused marks an invalid proposal, which must never land.
	ExpectRefused Expectation = "refused"
	// ExpectOneOfGroup marks proposals that are each valid alone and exclude each
	// other. At most one of the group may land, and one should.
	ExpectOneOfGroup Expectation = "one_of_group"
)

// Query is a check or an effect query of a proposal.
type Query struct {
	// Name is the name of the check, or the destination of the effect.
	Name string `json:"name"`
	SQL  string `json:"sql"`
	// IsStandalone is true for a check that refers to neither pgland_old nor
	// pgland_new, so that plain PostgreSQL can run it.
	IsStandalone bool `json:"standalone,omitempty"`
}

// Proposal is a generated proposal with its labels.
type Proposal struct {
	// Name is unique. It is the title, and a part of every idempotency key.
	Name     string      `json:"name"`
	Kind     string      `json:"kind"`
	Class    Class       `json:"class"`
	Expected Expectation `json:"expected"`
	// Reason is the expected reason if Expected is ExpectRefused.
	Reason model.Reason `json:"reason,omitempty"`
	// NeedsHotRowWrites is true if Expected holds only when a customer writes the
	// hot row between the branch point and the landing.
	NeedsHotRowWrites bool `json:"needs_hot_row_writes,omitempty"`
	// Group is shared by the proposals that exclude each other.
	Group string `json:"group,omitempty"`
	// HotRowChangeSQL is an expression for the amount that the landed proposal added to the
	// hot row's balance, or empty. It requires GeneratorOptions.RecordsHotRowChanges.
	HotRowChangeSQL string `json:"-"`

	// Directives holds lines such as "drift 25%", without the prefix.
	Directives []string `json:"directives,omitempty"`
	// Statements is the change, one statement each, without the final semicolon.
	// It never refers to pgland_old or pgland_new, so plain PostgreSQL can run it.
	Statements []string `json:"statements"`
	Checks     []Query  `json:"checks,omitempty"`
	Effects    []Query  `json:"effects,omitempty"`
}

// FormatChange returns the change as one script.
func (p *Proposal) FormatChange() string { return strings.Join(p.Statements, ";\n") + ";\n" }

// FormatSource returns the proposal file.
func (p *Proposal) FormatSource() string {
	var source strings.Builder
	source.WriteString("-- pgland:title " + p.Name + "\n")
	for _, directive := range p.Directives {
		source.WriteString("-- pgland:" + directive + "\n")
	}
	source.WriteString("-- pgland:change\n" + p.FormatChange())
	for _, check := range p.Checks {
		source.WriteString("\n-- pgland:check " + check.Name + "\n" + check.SQL + ";\n")
	}
	for _, effect := range p.Effects {
		source.WriteString("\n-- pgland:effect " + effect.Name + "\n" + effect.SQL + ";\n")
	}
	return source.String()
}
