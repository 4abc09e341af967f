package analyzer

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint"
)

// site is a piece of code that is analyzed once: a statement or query of the
// file, a function, or a trigger or constraint that a write invokes.
type site struct {
	callees []*site
	// origins lists, in file order, the parts of the file that can reach the site.
	origins []footprint.Origin
	// isShared is false for a statement or query of the file.
	isShared bool
	// isDeferred is true if the site can run after the rest of the change.
	isDeferred bool
	// catchesErrors is true if an EXCEPTION clause can undo the site's writes. Any
	// constraint can then select a branch, and the failed write is neither recorded nor locked.
	catchesErrors bool
	// runsInHandledPart is true if SET CONSTRAINTS can run the site under an EXCEPTION clause, in a part that is not among its origins.
	runsInHandledPart bool
	// changesContext is true if the site can run as another user or under other settings than its statement.
	changesContext bool
	// opaqueReason is set if the site can read or write what the analysis does not see.
	opaqueReason string
	// hidesWrites is true if that can be a write.
	hidesWrites bool
	// runsHiddenCode is true if such a write can come from a statement that the analysis does not see.
	runsHiddenCode bool
	untrackedKinds []footprint.UntrackedKind
	sessionUse     footprint.SessionUse
	readsCurrval   bool
	// upsertTests lists the references to xmax that addUpsertTests has found.
	upsertTests []*pg.ColumnRef
	// inlinesNestedCode is true if the plan of the site's own statement can have a nested access.
	inlinesNestedCode bool
	hasImplicitAccess bool
	// isReadOnly is true for a function that is not volatile.
	isReadOnly bool
	isTrigger  bool
	// condition is the callee for the WHEN clause of a trigger, or nil. PostgreSQL evaluates that clause outside the trigger.
	condition *site
	// These decide the site's [Timing]. usesStatementSnapshot is true for a trigger that can
	// read in the snapshot of its statement, and so without the writes of other triggers.
	isBeforeTrigger, isDeferrableTrigger, isReferentialAction, usesStatementSnapshot bool
	// runsInTrigger and runsInStatement say at which trigger depth its writes are captured.
	runsInTrigger, runsInStatement bool
}

// markDepth sets runsInTrigger or runsInStatement for s and every site that s can invoke.
func (s *site) markDepth(isInTrigger bool) {
	if s.condition != nil {
		s.condition.markDepth(isInTrigger)
	}
	isMarked := &s.runsInStatement
	if isInTrigger = isInTrigger || s.isTrigger; isInTrigger {
		isMarked = &s.runsInTrigger
	}
	if *isMarked {
		return
	}
	*isMarked = true
	for _, callee := range s.callees {
		callee.markDepth(isInTrigger)
	}
}

// addOrigin adds origin to s and to every site that s can invoke.
func (s *site) addOrigin(origin footprint.Origin) {
	if len(s.origins) > 0 && s.origins[len(s.origins)-1] == origin {
		return
	}
	s.origins = append(s.origins, origin)
	for _, callee := range s.callees {
		callee.addOrigin(origin)
	}
}

// propagateFlag sets a flag in every site that a site with that flag can invoke.
func propagateFlag(sites []*site, getFlag func(*site) *bool) {
	queue := slices.DeleteFunc(slices.Clone(sites), func(current *site) bool { return !*getFlag(current) })
	for ; len(queue) > 0; queue = queue[1:] {
		for _, callee := range queue[0].callees {
			if flag := getFlag(callee); !*flag {
				*flag, queue = true, append(queue, callee)
			}
		}
	}
}

func (s *site) isHidingWrites() bool { return s.hidesWrites }

func (s *site) getLastOrder() int { return getOrder(s.origins[len(s.origins)-1]) }

// getOrder returns the position of origin in the execution.
func getOrder(o footprint.Origin) int {
	if o.Part == footprint.PartChange {
		return o.Index
	}
	return math.MaxInt
}

type sharedSite struct {
	*site
	// targets lists the updates and deletes that invoke the site.
	targets []*access
	cascade *access
}

func (a *analyzer) newSite() *site {
	a.sites = append(a.sites, &site{})
	return a.sites[len(a.sites)-1]
}

// enterSharedSite records that env's site invokes the site with this key. isNew
// tells the caller to analyze it, in the returned environment.
func (a *analyzer) enterSharedSite(key string, env environment) (shared *sharedSite, inner environment, isNew bool) {
	if shared = a.sharedSites[key]; shared == nil {
		shared, isNew = &sharedSite{site: a.newSite()}, true
		shared.isShared, a.sharedSites[key] = true, shared
	}
	if !slices.Contains(env.site.callees, shared.site) {
		env.site.callees = append(env.site.callees, shared.site)
	}
	inner = env.enterDefinition()
	inner.site, inner.isNested, inner.branch = shared.site, true, key+"/"
	inner.isInline = false
	return shared, inner, isNew
}

// propagateSiteProperties runs once all calls between sites are known. An
// opaque statement can write anything, so every later part is opaque too.
func (a *analyzer) propagateSiteProperties(origins []footprint.Origin) {
	for _, ambiguous := range a.ambiguousSites {
		if a.changesSettings || a.hasFunctionSettings {
			environment{site: ambiguous}.markUnknownTables("a table name depends on a search path that can change")
		}
	}
	propagateFlag(a.sites, func(current *site) *bool { return &current.isDeferred })
	a.propagateErrorHandlers()
	propagateFlag(a.sites, func(current *site) *bool { return &current.changesContext })
	opaqueOrigins, firstOpaqueStatement := map[footprint.Origin]bool{}, len(origins)
	for _, current := range a.sites {
		if current.opaqueReason == "" {
			continue
		}
		a.opaqueReason = cmp.Or(a.opaqueReason, current.opaqueReason)
		firstOpaqueStatement = min(firstOpaqueStatement, getOrder(current.origins[0]))
		for _, origin := range current.origins {
			opaqueOrigins[origin] = true
		}
	}
	for index, origin := range origins {
		if opaqueOrigins[origin] || index >= firstOpaqueStatement {
			a.opaqueOrigins = append(a.opaqueOrigins, origin)
		}
	}
}

// propagateErrorHandlers completes catchesErrors. SET CONSTRAINTS runs the checks and triggers that any earlier statement has deferred.
func (a *analyzer) propagateErrorHandlers() {
	propagateFlag(a.sites, func(current *site) *bool { return &current.catchesErrors })
	if !slices.ContainsFunc(a.constraintSites, func(current *site) bool { return current.catchesErrors }) {
		return
	}
	for _, current := range a.accesses {
		if current.kind == accessPresence || current.kind == accessAbsence && !current.isEnforcedByIndex {
			current.site.runsInHandledPart = true
		}
	}
	for _, current := range a.sites {
		current.runsInHandledPart = current.runsInHandledPart || current.isDeferred
		current.catchesErrors = current.catchesErrors || current.runsInHandledPart
	}
}
