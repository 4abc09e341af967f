package analyzer

// This file covers the code that SQL text invokes without naming it: the functions
// of operators, casts, operator classes, range types, domains and event triggers.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

type implicitCode struct {
	Functions []struct {
		OID            uint32 `json:"oid"`
		Name           string `json:"name"`
		IsEventTrigger bool   `json:"is_event_trigger"`
	} `json:"functions"`
	// ExtensionNames lists the extensions, whose compiled functions can depend on their settings.
	ExtensionNames    []string `json:"extension_names"`
	DomainExpressions []string `json:"domain_expressions"`
	// Comparisons has the base types of the operands of each user-defined
	// operator whose name a filter gives the built-in meaning.
	Comparisons                  [][2]uint32 `json:"comparisons"`
	HasNondeterministicCollation bool        `json:"has_nondeterministic_collation"`
	HasUpdateRule                bool        `json:"has_update_rule"`
}

// overloadsComparison reports whether a comparison of target with a value of its
// own class can resolve to a user-defined operator.
func (c implicitCode) overloadsComparison(target *attribute) bool {
	isOtherType := func(oid uint32) bool { return oid != target.BaseTypeOID && filter.GetClass(oid) != target.class }
	return slices.ContainsFunc(c.Comparisons, func(operands [2]uint32) bool { return !slices.ContainsFunc(operands[:], isOtherType) })
}

// codeSummary says what a piece of stored code can do, whatever its declared volatility.
type codeSummary struct {
	// usesDatabase is true if the code can read or change a table or the session's state.
	usesDatabase bool
	writes       bool
	// isRepeatable is true if equal arguments give equal results throughout a
	// transaction whose settings do not change.
	isRepeatable bool
	objects      map[uint32]bool
}

// summaryKey identifies a cached codeSummary by a function's OID or an expression's text.
type summaryKey struct {
	functionOID uint32
	expression  string
}

// summarizeCode runs analyzeCode in an analysis of its own.
func (a *analyzer) summarizeCode(key summaryKey, analyzeCode func(*analyzer, environment)) codeSummary {
	summary, _ := catalog.LoadOnce(a.catalog, key, func() (codeSummary, error) {
		inner := newAnalyzer(a.schema.ctx, a.schema.querier, a.catalog)
		inner.isSummary = true
		analyzeCode(inner, environment{site: inner.newSite(), scope: &scope{}})
		a.schema.err = cmp.Or(a.schema.err, inner.schema.err, a.schema.ctx.Err())
		isOpaque := slices.ContainsFunc(inner.sites, func(current *site) bool { return current.opaqueReason != "" || len(current.untrackedKinds) > 0 })
		usesDatabase := isOpaque || len(inner.accesses) > 0 || inner.readsSystemTables || inner.usesSessionState || inner.definesSettings ||
			inner.irreversibleFunction != "" || len(inner.setvalSites) > 0
		return codeSummary{
			usesDatabase: usesDatabase,
			writes:       len(inner.writes) > 0 || slices.ContainsFunc(inner.sites, (*site).isHidingWrites),
			isRepeatable: !usesDatabase && !inner.callsUnrepeatable,
			objects:      inner.schema.objects,
		}, a.schema.err
	})
	maps.Copy(a.schema.objects, summary.objects)
	return summary
}

func (a *analyzer) summarizeFunction(function *functionDefinition) codeSummary {
	if function.isTemporary {
		return a.summarizeTemporaryFunction(function)
	}
	return a.summarizeCode(summaryKey{functionOID: function.OID}, func(inner *analyzer, env environment) { inner.analyzeOverload(function, nil, env) })
}

// analyzeImplicitCode returns what any statement can do through implicit code, and
// sets forbidsResiduals and eventTriggers.
func (a *analyzer) analyzeImplicitCode() (result site) {
	addSummary := func(summary codeSummary, description string) {
		if summary.usesDatabase {
			environment{site: &result}.markUnknownReads("an operator, a cast or a type can run %s", description)
		}
		result.hidesWrites = result.hidesWrites || summary.writes
	}
	if !a.catalog.HasStandardSettings {
		a.changesSettings = true
		environment{site: &result}.markUnknownReads("the role has a setting that changes how SQL is parsed, values are printed or triggers fire")
	}
	code := a.schema.getImplicitCode()
	for _, implicit := range code.Functions {
		function := a.schema.findFunction(implicit.Name, implicit.OID)
		if function == nil {
			continue
		}
		summary := a.summarizeFunction(function)
		if !implicit.IsEventTrigger {
			addSummary(summary, "the function "+function.Name)
			a.forbidsResiduals = a.forbidsResiduals || !summary.isRepeatable
		} else if summary.usesDatabase {
			a.eventTriggers = append(a.eventTriggers, function)
		}
	}
	for _, text := range code.DomainExpressions {
		summary := a.summarizeCode(summaryKey{expression: text}, func(inner *analyzer, env environment) {
			inner.analyzeStoredCalls(syntax.ParseExpression(text), env)
		})
		addSummary(summary, "a domain's constraint or default")
	}
	return result
}
