package analyzer

// After SET search_path, a footprint is table-wide. A second pass resolves the names for the overwrite rule.

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// analysisPass is the state of one pass over the file.
type analysisPass struct {
	// followsSearchPath makes names resolve by the latest top-level SET search_path.
	followsSearchPath bool
	// searchPath is that setting's value, or nil.
	searchPath []string
	// Of the pathChangeCount changes that can affect name resolution, literalPathCount have set searchPath.
	pathChangeCount, literalPathCount int
}

// analyzeFile runs the passes that file needs before its execution.
func analyzeFile(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog) (*analyzer, error) {
	a, err := runAnalysisPass(ctx, querier, file, tables, analysisPass{})
	if err != nil || len(a.ambiguousSites) == 0 || a.literalPathCount == 0 {
		return a, err
	}
	resolved, err := runAnalysisPass(ctx, querier, file, tables, analysisPass{followsSearchPath: true})
	if err != nil {
		return nil, err
	}
	if resolved.pathChangeCount == resolved.literalPathCount {
		a.Overwrites = resolved.Overwrites
	}
	return a, nil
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
