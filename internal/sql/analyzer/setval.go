package analyzer

import (
	"math"
	"slices"

	"github.com/pgland/pgland/internal/sql/footprint"
)

// SetvalMode says when a call of setval moves its sequence.
type SetvalMode string

// The modes.
const (
	// SetvalForbidden is for a proposal in which the analysis has found no call.
	SetvalForbidden SetvalMode = ""
	// SetvalDeferred moves the sequence with the verdict.
	SetvalDeferred SetvalMode = "deferred"
	// SetvalImmediate is for a proposal that can use a sequence after the call, or roll the call back and go on.
	SetvalImmediate SetvalMode = "immediate"
	// SetvalBeforeCurrval refuses the call, because currval and lastval could differ from PostgreSQL's after it.
	SetvalBeforeCurrval SetvalMode = "before_currval"
)

// recordIrreversibleCall notes that the site can call the named function, unless name is empty.
func (a *analyzer) recordIrreversibleCall(name string, env environment) {
	switch name {
	case "":
	case "setval":
		a.setvalSites = append(a.setvalSites, env.site)
	default:
		a.irreversibleFunction = name
	}
}

// resolveSetvalCalls sets SetvalMode, and keeps each call in order with every use of a sequence.
// The sites must have their origins.
func (a *analyzer) resolveSetvalCalls() {
	if len(a.setvalSites) == 0 {
		return
	}
	firstOrder := math.MaxInt
	for _, current := range a.setvalSites {
		firstOrder = min(firstOrder, getOrder(current.origins[0]))
	}
	canRunLater := func(current *site) bool { return current.isDeferred || current.getLastOrder() >= firstOrder }
	usesSequenceLater := func(current *site) bool {
		usesSequence := len(current.sessionUse.Sequences) > 0 || slices.Contains(current.untrackedKinds, footprint.UntrackedSequences)
		return (usesSequence || current.opaqueReason != "") && canRunLater(current)
	}
	switch {
	case slices.ContainsFunc(a.sites, func(current *site) bool { return current.readsCurrval && canRunLater(current) }):
		a.SetvalMode = SetvalBeforeCurrval
	case slices.ContainsFunc(a.sites, usesSequenceLater), slices.ContainsFunc(a.setvalSites, func(current *site) bool { return current.catchesErrors }):
		a.SetvalMode = SetvalImmediate
	default:
		a.SetvalMode = SetvalDeferred
	}
	for _, current := range a.setvalSites {
		current.addSequence(footprint.AnyName)
	}
}
