package analyzer

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// maxCallDepth limits views, policies and functions inside one another.
	maxCallDepth = 32
	// maxAccesses limits the table accesses of one proposal.
	maxAccesses = 100_000
	// maxLevelColumns limits the columns of one FROM list or select list, and
	// maxTotalColumns those of all. Each level of "SELECT *, *" doubles them.
	maxLevelColumns = 5000
	maxTotalColumns = 2_000_000
	// maxLiterals limits the literals that are tracked for one column.
	maxLiterals = 200_000
)

const tooComplexReason = "the statement is too complex"

// Analysis is the static analysis of a proposal for one execution. It is not
// safe for concurrent use.
type Analysis struct {
	// Overwrites is the input of the overwrite rule.
	Overwrites overwrite.Analysis
	// SetvalMode is for the execution's calls of setval.
	SetvalMode SetvalMode
	// Limits bounds RecordBaseline. Analyze sets it to [DefaultLimits].
	Limits Limits
	// IsLivePart is set, before RecordBaseline, for an execution that will itself
	// commit. It selects the parts that are to be sealed. Their footprint then
	// relies on the execution's row locks, and can have a [Residual].
	IsLivePart func(footprint.Origin) bool
	// SkipsOwnReads, if it is set before RecordBaseline, selects the parts whose own
	// reads the caller validates. See [TableUse.IsOwn]. The footprint omits them.
	SkipsOwnReads func(footprint.Origin) bool

	catalog   *catalog.Catalog
	accesses  []*access
	writes    []*write
	writeSets map[uint32]*writeSet
	// expectedTables holds the leaves that the analysis accounts for.
	expectedTables map[uint32]bool
	// opaqueOrigins lists the parts of the file whose reads must be table-wide.
	opaqueOrigins  []footprint.Origin
	opaqueReason   string
	untrackedReads []footprint.UntrackedRead
	uses           []footprint.UseGroup
	// schemaObjects holds the OIDs of the relations and functions that were consulted.
	schemaObjects map[uint32]bool

	// changesSettings is true if the execution can change a setting on which the
	// meaning of a name or a literal depends. With hasFunctionSettings, that can
	// happen inside functions only.
	changesSettings     bool
	hasFunctionSettings bool
	changesAnySetting   bool
	usesSessionState    bool
	readsSettings       bool
	readsUser           bool
	readsTriggerDepth   bool
	// hasValueSettings is true if a function has a SET clause other than search_path.
	hasValueSettings   bool
	callsLastval       bool
	sendsNotifications bool
	definesSettings    bool
	readsSystemTables  bool
	catchesErrors      bool
	identityCount      int
	hasUpsert          bool
	// catalogSites lists the sites that scan a system catalog. With looksUpObjects, a function reads one.
	catalogSites   []*site
	looksUpObjects bool
	// forbidsResiduals is true if a condition's text does not determine its result.
	forbidsResiduals     bool
	hasExplicitCollation bool
	rootSites            map[footprint.Origin]*site

	tracer    *Tracer
	isPlanned bool
	reads     []*plannedRead
}

// IsOpaque reports whether the proposal can run code that the analysis does not see.
func (a *Analysis) IsOpaque() bool { return len(a.opaqueOrigins) > 0 }

// ChangesMeaning is [Footprint.ChangesMeaning].
func (a *Analysis) ChangesMeaning() bool {
	return a.changesSettings || a.changesAnySetting && (a.definesSettings || a.readsSettings) || a.IsOpaque()
}

// analyzer holds what is needed only during Analyze.
type analyzer struct {
	*Analysis
	analysisPass
	schema *schema
	sites  []*site
	// sharedSites holds the sites of functions, triggers and constraints by a key
	// that describes everything on which their analysis depends.
	sharedSites map[string]*sharedSite
	// ambiguousSites use a table name that depends on the search path.
	ambiguousSites  []*site
	temporaryTables map[string]*temporaryTable
	// hasComplexTemporaryTable is true once any of them can get values other than by a write to itself.
	hasComplexTemporaryTable bool
	// inserts holds the inserts so far by root OID.
	inserts map[uint32][]*write
	// isWritten has the root OIDs of all writes so far.
	isWritten       map[uint32]bool
	hasHiddenWrites bool
	// subLinkOutputs holds the result of each subquery's latest analysis.
	subLinkOutputs   map[*pg.SubLink]*relation
	boundCallCount   int
	blockCount       int
	quotedValueCount int
	columnCount      int
	// irreversibleFunction is one that stored code calls and that no proposal may.
	irreversibleFunction string
	setvalSites          []*site
	// definingSites lists the sites of the current statement that can define a custom setting.
	definingSites []*site
	// constraintSites have SET CONSTRAINTS.
	constraintSites []*site
	lockStateUses   []lockStateUse
	// callsUnrepeatable is true after a call whose result can differ for equal arguments.
	callsUnrepeatable bool
	// usesReservedName is true if a call or a utility statement can name a temporary object of pgland.
	usesReservedName bool
	// eventTriggers lists the functions that DDL on a temporary table runs.
	eventTriggers []*functionDefinition
	// isSummary is true in the analysis for a codeSummary, which needs no residuals.
	isSummary bool
}

// environment is the context in which a node is analyzed.
type environment struct {
	site  *site
	scope *scope
	depth int
	// These have the meaning that they have in an access.
	isNested, isImplicit, isInline bool
	// branch names the conditional code around the node. An earlier access has
	// certainly run if its branch is a prefix of this one.
	branch string
	// mayRepeat is true in a DO block wherever code that follows in the text can have run before.
	mayRepeat bool
	// searchPath is analysisPass.searchPath in the file's own text, and nil in stored SQL.
	searchPath []string
	// location has the current statement of a function or a DO block.
	location Location
}

// markOpaque records that the site can read and write what the analysis does not see.
func (e environment) markOpaque(format string, arguments ...any) {
	e.markUnknownTables(format, arguments...)
	e.site.runsHiddenCode = !e.site.isReadOnly
}

// markUnknownTables is markOpaque for visible statements that can reach other tables than the analysis finds.
func (e environment) markUnknownTables(format string, arguments ...any) {
	e.markUnknownReads(format, arguments...)
	e.site.hidesWrites = !e.site.isReadOnly
}

// markUnknownReads is markOpaque for code whose writes are all visible.
func (e environment) markUnknownReads(format string, arguments ...any) {
	if e.site.opaqueReason == "" {
		e.site.opaqueReason = fmt.Sprintf(format, arguments...)
	}
}

// enterDefinition returns the environment for SQL that is stored in the catalog.
func (e environment) enterDefinition() environment {
	return environment{site: e.site, scope: &scope{}, depth: e.depth + 1, isNested: e.isNested, isImplicit: e.isImplicit, isInline: e.isInline, branch: e.branch, mayRepeat: e.mayRepeat}
}

// Analyze determines what file can read and write. querier must be the session
// that will execute it, and tables must describe that session's database. A
// defect of the file is returned as a *[proposal.Error].
func Analyze(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog) (*Analysis, error) {
	a, err := analyzeFile(ctx, querier, file, tables)
	if err != nil {
		return nil, err
	}
	rule, err := overwrite.NewRule(file, tables)
	if err != nil {
		return nil, err
	}
	a.widenRecoverableWrites()
	a.uses = a.listUseGroups()
	a.schemaObjects = a.schema.objects
	a.addWrittenRowReads(&rule)
	return a.Analysis, nil
}

func runAnalysisPass(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog, pass analysisPass) (*analyzer, error) {
	a := newAnalyzer(ctx, querier, tables)
	a.analysisPass = pass
	a.schema.file = file
	implicit := a.analyzeImplicitCode()
	var origins []footprint.Origin
	analyzePart := func(origin footprint.Origin, sql string) {
		siteCount := len(a.sites)
		env := environment{site: a.newSite(), scope: &scope{}, isInline: true, branch: "file/", searchPath: a.searchPath}
		*env.site = implicit
		origins = append(origins, origin)
		a.rootSites[origin] = env.site
		a.analyzeFileText(sql, env)
		a.markDefiningSites() // The order of analysis within a statement is not the order of evaluation.
		a.definingSites = nil
		a.hasHiddenWrites = a.hasHiddenWrites || slices.ContainsFunc(a.sites[siteCount:], (*site).isHidingWrites)
	}
	for index, statement := range file.Statements {
		analyzePart(footprint.Origin{Part: footprint.PartChange, Index: index}, statement.SQL)
	}
	for index, check := range file.Checks {
		analyzePart(footprint.Origin{Part: footprint.PartCheck, Index: index}, check.SQL)
	}
	for index, effect := range file.Effects {
		analyzePart(footprint.Origin{Part: footprint.PartEffect, Index: index}, effect.SQL)
	}
	if a.schema.err != nil {
		return nil, a.schema.err
	}
	if err := a.verifyLockStateUses(file); err != nil {
		return nil, err
	}
	if a.irreversibleFunction != "" {
		return nil, newIrreversibleCallError(a.irreversibleFunction)
	}
	for _, origin := range origins {
		a.rootSites[origin].addOrigin(origin)
		if origin.Part == footprint.PartChange {
			a.rootSites[origin].markDepth(false)
		}
	}
	a.propagateSiteProperties(origins)
	a.resolveSetvalCalls()
	a.untrackedReads = a.listUntrackedReads()
	a.indexWrites()
	a.Overwrites = a.describeOverwrites()
	return a, a.schema.err
}

func newAnalyzer(ctx context.Context, querier catalog.Querier, tables *catalog.Catalog) *analyzer {
	return &analyzer{
		Analysis: &Analysis{
			Limits: DefaultLimits(), catalog: tables,
			rootSites: map[footprint.Origin]*site{},
			writeSets: map[uint32]*writeSet{}, expectedTables: map[uint32]bool{},
		},
		schema:      &schema{ctx: ctx, querier: querier, catalog: tables, tables: map[uint32]*tableDefinition{}, objects: map[uint32]bool{}, createdObjects: newCreatedObjects()},
		sharedSites: map[string]*sharedSite{}, temporaryTables: map[string]*temporaryTable{}, inserts: map[uint32][]*write{}, isWritten: map[uint32]bool{},
		subLinkOutputs: map[*pg.SubLink]*relation{},
	}
}

func (a *analyzer) analyzeFileText(sql string, env environment) {
	// A temporary table is also a type, and can be named in a regclass literal.
	for name := range a.temporaryTables {
		if mentionsName(sql, name) {
			env.site.sessionUse.TemporaryReads = sliceset.Add(env.site.sessionUse.TemporaryReads, name)
		}
	}
	statement := parseStatement(sql)
	a.recordSearchPath(statement.GetVariableSetStmt())
	switch {
	case statement == nil:
		env.markOpaque("a statement cannot be parsed")
	case statement.GetSelectStmt() == nil: // Nothing reads the result of a top-level RETURNING.
		a.analyzeStatement(statement, env)
	default:
		accessCount := len(a.accesses)
		a.analyzeStatement(statement, env).markAll()
		a.markReadOnlyQuery(statement.GetSelectStmt(), accessCount, env)
	}
}

func (a *analyzer) isTooComplex(env environment) bool {
	return env.depth > maxCallDepth || len(a.accesses) > maxAccesses || a.columnCount > maxTotalColumns || a.schema.ctx.Err() != nil
}

// analyzeStatement returns the statement's output, whose columns the caller
// marks if it reads them.
func (a *analyzer) analyzeStatement(statement *pg.Node, env environment) *relation {
	if a.isTooComplex(env) {
		env.markOpaque(tooComplexReason)
		return newOpenRelation()
	}
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.SelectStmt:
		output := a.analyzeSelect(node, env)
		if node.IntoClause != nil {
			a.analyzeEventTriggers(env)
			output.markAll()
			a.declareTemporaryTable(node.IntoClause, output, false, env)
			return newOpenRelation()
		}
		return output
	case *pg.InsertStmt:
		return a.analyzeInsert(node, env)
	case *pg.UpdateStmt:
		return a.analyzeUpdate(node, env)
	case *pg.DeleteStmt:
		return a.analyzeDelete(node, env)
	case *pg.MergeStmt:
		return a.analyzeMerge(node, env)
	default:
		a.analyzeUtility(node, env)
		return newOpenRelation()
	}
}
