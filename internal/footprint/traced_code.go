package footprint

// This file analyzes the file again after its execution, together with the hidden code that the trace has
// found in the call stacks of its writes. Only the overwrite rule uses that pass, which has tracesConstants.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// analyzeTracedCode returns nil if the pass rejects the code, or if the trace has no caller in a statement with hidden writes.
func (a *Analysis) analyzeTracedCode(ctx context.Context, querier catalog.Querier, file *proposal.File) (*analyzer, error) {
	pass := analysisPass{tracesConstants: true, replacesRowTypes: true, tracedCallers: map[int][]trace.Caller{}}
	untraced := a.indexUntracedWrites()
	for _, caller := range a.tracer.recorder.Callers {
		origin := Origin{PartChange, len(file.Statements) - 1}
		if caller.Label != deferredLabel {
			origin = a.tracer.origins[caller.Label]
		}
		if origin.Part == PartChange && (untraced.isHidden(origin.Index) || caller.Label == deferredLabel && untraced.isHidden(InTrigger)) {
			pass.tracedCallers[origin.Index] = append(pass.tracedCallers[origin.Index], caller)
		}
	}
	if len(pass.tracedCallers) == 0 {
		return nil, nil //nolint:nilnil // A nil analyzer proves nothing.
	}
	// The execution can have changed what a name denotes, so this pass must not share the catalog's cache of definitions.
	traced, err := repeatAnalysisPass(ctx, querier, file, a.catalog.WithSearchPath(a.catalog.SearchPath), pass)
	if _, isRejected := errors.AsType[*proposal.Error](err); isRejected {
		return nil, nil //nolint:nilnil // Whether the file is valid was decided before its execution.
	}
	return traced, err
}

// analyzeCallers analyzes the callers of the statement at statementIndex, whose environment is env, in a site of their own.
func (a *analyzer) analyzeCallers(statementIndex int, env environment) {
	if len(a.tracedCallers[statementIndex]) == 0 {
		return
	}
	shared, env, _ := a.enterSharedSite(fmt.Sprint("callers ", statementIndex), env)
	a.callerSites[statementIndex], env.provesReads = shared.site, true
	for index, caller := range a.tracedCallers[statementIndex] {
		if caller.FunctionName != "" {
			a.analyzeUnreachedTrigger(caller.FunctionName, env)
			continue
		}
		statements, err := syntax.Parse(caller.SQL)
		if err != nil {
			env.markOpaque("an executed statement cannot be parsed")
		}
		inner := env
		inner.branch = fmt.Sprint(env.branch, index, "/")
		for _, statement := range statements {
			inner.scope, inner.statement = &scope{}, &statementReads{}
			a.analyzeStatement(statement.Node, inner).markAll(environment{})
		}
	}
}

// analyzeUnreachedTrigger analyzes the trigger functions with this name that no analyzed write fires, such as those of views.
// Any other function needs an analysis of its call, because an argument can be a constant.
func (a *analyzer) analyzeUnreachedTrigger(name string, env environment) {
	for _, function := range a.schema.listFunctions(name) {
		if !function.IsTrigger || a.getBody(function) == nil || slices.ContainsFunc(a.accesses, func(current *access) bool {
			return current.location.FunctionOID == function.OID
		}) {
			continue
		}
		shared, inner, isNew := a.enterSharedSite(fmt.Sprint("trigger function ", function.OID), env)
		if shared.isTrigger, inner.provesReads = true, true; isNew {
			a.analyzeProcedure(a.getBody(function), map[string]*pg.Node{}, inner)
		}
	}
}

// isExecutedText reports whether current is the text of an EXECUTE, as opposed to code that this invokes.
func (a *analyzer) isExecutedText(current *write) bool {
	return current.target.site == a.callerSites[current.target.site.getLastOrder()] && !current.isInBody
}

// listSelectingCallers returns listHiddenLiteralWrites for the statements whose callers still have hidden writes.
func (a *analyzer) listSelectingCallers() []BlindWrite {
	untraced := untracedWrites{}
	for statementIndex, root := range a.callerSites {
		// The hidden writes of a trigger matter only if some trigger has replaced a row. Those of an audit trigger insert.
		hasTrigger := slices.ContainsFunc(a.tracedCallers[statementIndex], func(caller trace.Caller) bool {
			return caller.FunctionName != "" &&
				slices.ContainsFunc(a.schema.listFunctions(caller.FunctionName), func(function *functionDefinition) bool { return function.IsTrigger })
		})
		for reached, index := []*site{root}, 0; index < len(reached); index++ {
			if reached[index].isTrigger && !hasTrigger {
				continue
			}
			if reached = addNames(reached, reached[index].callees...); reached[index].hidesWrites {
				untraced[statementIndex], untraced[InTrigger] = []BlindWrite{{}}, []BlindWrite{{}}
			}
		}
	}
	return a.listHiddenLiteralWrites(untraced)
}
