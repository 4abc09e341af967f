package footprint

import (
	"math"
	"slices"
)

// SetvalMode says when a call of setval moves its sequence.
type SetvalMode string

// The modes.
const (
	// SetvalForbidden is for a proposal in which the analysis has found no call.
	SetvalForbidden SetvalMode = ""
	// SetvalDeferred moves the sequence with the verdict.
	SetvalDeferred SetvalMode = "deferred"
	// SetvalImmediate is for a proposal that can use a sequence after the call.
	SetvalImmediate SetvalMode = "immediate"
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
		firstOrder = min(firstOrder, current.origins[0].getOrder())
	}
	usesSequenceLater := func(current *site) bool {
		usesSequence := len(current.sessionUse.Sequences) > 0 || current.readsCurrval || slices.Contains(current.untrackedKinds, UntrackedSequences)
		return (usesSequence || current.opaqueReason != "") && (current.isDeferred || current.getLastOrder() >= firstOrder)
	}
	a.SetvalMode = SetvalDeferred
	if slices.ContainsFunc(a.sites, usesSequenceLater) {
		a.SetvalMode = SetvalImmediate
	}
	for _, current := range a.setvalSites {
		current.addSequence(anyName)
	}
}
