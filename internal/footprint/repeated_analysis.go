package footprint

// This file covers what the overwrite rule cannot learn from one pass over the file in text order.

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// loopProof names the proofs, inside loops, that a column holds current data or, with isRead, that it was read.
// With writeNumber, it names the proof for that write by a later use, and with variable the proof that this has only constants.
// With isShared, it names those in shared code. For isAssignedWhole, see column.getFieldProof, and for isNeverReplaced column.getReplacementProof.
type loopProof struct {
	column          tableColumn
	isRead          bool
	isShared        bool
	isAssignedWhole bool
	isNeverReplaced bool
	writeNumber     int
	variable        string
}

type pendingProof struct {
	loopProof
	isValid func() bool
}

// analysisPass is the state of one pass over the file.
type analysisPass struct {
	// refutedProofs is shared by the passes.
	refutedProofs map[loopProof]bool
	// pendingProofs holds those of the current statement, and pendingUses those that a later statement can complete or refute.
	pendingProofs, pendingUses []pendingProof
	// tracesConstants selects the pass that constant_flow.go describes. Only its constants and dynamic inputs are used.
	tracesConstants bool
	// tracedCallers is by the index of a statement, in the pass that traced_code.go describes.
	tracedCallers map[int][]trace.Caller
	// followsSearchPath makes names resolve by the latest top-level SET search_path, and replacesRowTypes
	// selects syntax.ParseDoBlockWithRowTypes. Only the blind writes of such a pass are used.
	followsSearchPath, replacesRowTypes bool
	hasUnparsedBlock                    bool
	// searchPath is that setting's value, or nil.
	searchPath []string
	// Of the pathChangeCount changes that can affect name resolution, literalPathCount have set searchPath.
	pathChangeCount, literalPathCount int
}

// valueFlow is what one pass knows about values that leave their statement.
type valueFlow struct {
	storedReads   map[tableColumn][]*storedRead
	cursorReaders map[cursorKey][]*access
	// quotedValues has the values that foldText has replaced by parameters.
	quotedValues []*column
	// functionSites has, by OID, the site of the latest call of a function, and siteResults describes what that returns.
	functionSites map[uint32]*site
	siteResults   map[*site]*column
	resultSources map[*site]resultSource
	// callSources has the source of each call of a user's function, by its latest analysis.
	callSources map[*pg.FuncCall]dataSource
	// independentResults caches listIndependentResults.
	independentResults map[parameterKey][]*pg.Node
	// storedConstants has those that the change writes. constantVersions counts their changes, by root OID.
	storedConstants  map[tableColumn][]syntax.Literal
	constantVersions map[uint32]int
	// selectedConstants has those among which the code of a site selects.
	selectedConstants map[*site][]syntax.Literal
	// callerSites has the site of each element of analysisPass.tracedCallers.
	callerSites map[int]*site
}

func newValueFlow() valueFlow {
	return valueFlow{
		storedReads: map[tableColumn][]*storedRead{}, cursorReaders: map[cursorKey][]*access{}, functionSites: map[uint32]*site{},
		siteResults: map[*site]*column{}, storedConstants: map[tableColumn][]syntax.Literal{}, constantVersions: map[uint32]int{},
		selectedConstants: map[*site][]syntax.Literal{}, resultSources: map[*site]resultSource{}, callSources: map[*pg.FuncCall]dataSource{},
		callerSites: map[int]*site{}, independentResults: map[parameterKey][]*pg.Node{},
	}
}

// repeatAnalysisPass repeats pass until it relies on no proof that a loop refutes.
func repeatAnalysisPass(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog, pass analysisPass) (*analyzer, error) {
	pass.refutedProofs = map[loopProof]bool{}
	for {
		refutedCount := len(pass.refutedProofs)
		a, err := runAnalysisPass(ctx, querier, file, tables, pass)
		if err != nil || len(pass.refutedProofs) == refutedCount {
			return a, err
		}
	}
}

// analyzeFile runs the passes that file needs before its execution.
func analyzeFile(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog) (*analyzer, error) {
	repeatPasses := func(pass analysisPass) (*analyzer, error) {
		return repeatAnalysisPass(ctx, querier, file, tables, pass)
	}
	a, err := repeatPasses(analysisPass{})
	if err != nil {
		return nil, err
	}
	pass := analysisPass{followsSearchPath: len(a.ambiguousSites) > 0 && a.literalPathCount > 0, replacesRowTypes: a.hasUnparsedBlock}
	if pass.followsSearchPath || pass.replacesRowTypes {
		resolved, err := repeatPasses(pass)
		if err != nil {
			return nil, err
		}
		if !pass.followsSearchPath || resolved.pathChangeCount == resolved.literalPathCount && !resolved.hasHiddenWrites {
			a.BlindWrites = resolved.BlindWrites
		} else {
			pass = analysisPass{}
		}
	}
	if !slices.ContainsFunc(a.BlindWrites, func(write BlindWrite) bool { return write.Kind == BlindUntraced }) {
		return a, nil
	}
	pass.tracesConstants = true
	traced, err := repeatPasses(pass)
	if err != nil {
		return nil, err
	}
	a.BlindWrites = slices.Concat(a.BlindWrites, a.listLiteralWrites(traced.listConstantColumns(nil), false), traced.listHiddenLiteralWrites(a.indexUntracedWrites()))
	a.dynamicInputs = traced.dynamicInputs
	return a, nil
}

// getBody returns nil if this pass cannot see the body of function.
func (a *analyzer) getBody(function *functionDefinition) *syntax.Procedure {
	if function.rowTypeBody == nil {
		return function.body
	}
	if a.hasUnparsedBlock = true; a.replacesRowTypes {
		return function.rowTypeBody
	}
	return nil
}

func (a *analyzer) parseDoBlock(text string) (*syntax.Procedure, error) {
	body, err := syntax.ParseDoBlock(text)
	if err != nil && a.replacesRowTypes {
		return syntax.ParseDoBlockWithRowTypes(text)
	}
	a.hasUnparsedBlock = a.hasUnparsedBlock || err != nil
	return body, err
}

// acceptProof returns isValid(). In a loop, the code that follows in the text
// can have run before, so isValid is called again after the file's statement.
func (a *analyzer) acceptProof(proof loopProof, env environment, isValid func() bool) bool {
	if env.isInLoop && a.refutedProofs[proof] || !isValid() {
		return false
	}
	if env.isInLoop {
		a.pendingProofs = append(a.pendingProofs, pendingProof{proof, isValid})
	}
	return true
}

// verifyProofs refutes those of proofs that are not valid, and empties it.
func (a *analyzer) verifyProofs(proofs *[]pendingProof) {
	for _, pending := range *proofs {
		if !a.refutedProofs[pending.loopProof] && !pending.isValid() {
			a.refutedProofs[pending.loopProof] = true
		}
	}
	*proofs = nil
}

// recordSearchPath handles a top-level statement, which may be nil, if it sets search_path to schema names.
func (a *analyzer) recordSearchPath(statement *pg.VariableSetStmt) {
	if statement.GetName() != "search_path" || statement.GetKind() != pg.VariableSetKind_VAR_SET_VALUE {
		return
	}
	var schemaNames []string
	for _, argument := range statement.Args {
		name, isString := syntax.GetStringConstant(argument)
		if !isString || name == "$user" {
			return
		}
		schemaNames = append(schemaNames, name)
	}
	if a.literalPathCount++; a.followsSearchPath {
		a.searchPath = schemaNames
	}
}

// findInSearchPath returns the index of the candidate that an unqualified name denotes under searchPath, or -1 if that is unknown.
func findInSearchPath(candidates []relationDefinition, searchPath []string) int {
	if searchPath == nil || slices.ContainsFunc(candidates, func(candidate relationDefinition) bool { return candidate.Schema == "pg_catalog" }) {
		return -1
	}
	for _, schemaName := range searchPath {
		index := slices.IndexFunc(candidates, func(candidate relationDefinition) bool {
			return candidate.Schema == schemaName && candidate.HasSchemaUsage
		})
		if index >= 0 {
			return index
		}
	}
	return -1
}
