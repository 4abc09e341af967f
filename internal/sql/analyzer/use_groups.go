package analyzer

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxUseKeyBytes limits the key filters of all uses. Further uses cover all rows.
const maxUseKeyBytes = 2 << 20

var useKindsByOperation = map[operation]footprint.UseKind{operationInsert: footprint.UseInsert, operationUpdate: footprint.UseUpdate, operationDelete: footprint.UseDelete}

// useGroups merges the uses of the sites that have the same origins.
type useGroups struct {
	groups       []footprint.UseGroup
	indexes      map[*site]int
	timings      map[*site]footprint.Timing
	isListed     map[string]bool
	keyByteCount int
}

func (a *analyzer) listUseGroups() []footprint.UseGroup {
	a.markDefiningFunctions()
	result := useGroups{indexes: map[*site]int{}, timings: a.assignTimings(), isListed: map[string]bool{}}
	indexesByOrigins := map[string]int{}
	for _, current := range a.sites {
		key := fmt.Sprint(current.origins)
		index, isKnown := indexesByOrigins[key]
		if !isKnown {
			index = len(result.groups)
			indexesByOrigins[key] = index
			result.groups = append(result.groups, footprint.UseGroup{Origins: current.origins})
		}
		result.indexes[current] = index
		current.sessionUse.HasOpaqueCode = current.opaqueReason != ""
		current.sessionUse.TakesOwnLock = current.sessionUse.TakesExplicitLock && !current.isShared
		result.groups[index].Add(current.sessionUse)
	}
	for _, current := range a.accesses {
		if current.kind != accessNone {
			use := footprint.TableUse{Kind: current.getUseKind(), IsOwn: current.isOwn(), HasLockingClause: current.mayLockRows, Columns: current.listUsedColumns()}
			result.addUse(current, use, current.getLiteralFilter())
		}
	}
	for _, current := range a.writes {
		rows := current.target.getLiteralFilter()
		if current.operation == operationInsert {
			rows = current.getInsertedRows()
		}
		result.addUse(current.target, footprint.TableUse{Kind: useKindsByOperation[current.operation], IsOwn: !current.target.isNested, Columns: current.columns}, rows)
	}
	if a.IsOpaque() {
		result.groups = append(result.groups, footprint.UseGroup{Origins: a.opaqueOrigins, SessionUse: footprint.SessionUse{IsOpaque: true}})
	}
	return result.groups
}

func (g *useGroups) addUse(source *access, use footprint.TableUse, rows filter.Filter) {
	use.RootOID, use.Timing = source.table.RootOID, g.timings[source.site]
	keys := rows.Project(func(name string) bool { return slices.Contains(source.table.Key, name) })
	if g.keyByteCount+keys.EstimateBytes() <= maxUseKeyBytes {
		g.keyByteCount += keys.EstimateBytes()
		use.Keys = keys
	}
	index := g.indexes[source.site]
	signature := fmt.Sprintf("%d %#v", index, use)
	if !g.isListed[signature] {
		g.isListed[signature] = true
		g.groups[index].Tables = append(g.groups[index].Tables, use)
	}
}

func (a *access) getUseKind() footprint.UseKind {
	switch {
	case a.isScanned() || a.site.catchesErrors:
		return footprint.UseScan
	case a.kind == accessImage:
		return footprint.UseImage
	case a.isEnforcedByIndex:
		return footprint.UseUniqueCheck
	}
	return footprint.UseForeignKeyCheck
}

// addClockRead records a call of the function name if that reads a clock which advances within a transaction.
func (s *site) addClockRead(name string) {
	s.sessionUse.ReadsStatementTime = s.sessionUse.ReadsStatementTime || name == "statement_timestamp"
	s.sessionUse.ReadsClock = s.sessionUse.ReadsClock || name == "clock_timestamp" || name == "uuidv7"
}

// addSequences records the sequences that the calls of nextval in root advance, and the clocks that root reads.
func (s *site) addSequences(root any) {
	syntax.Walk(root, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, function := syntax.SplitName(call.GetFuncname())
		s.addClockRead(function)
		if function != "nextval" || len(call.Args) != 1 {
			return true
		}
		argument := call.Args[0]
		for argument.GetTypeCast() != nil {
			argument = argument.GetTypeCast().Arg
		}
		name, _ := syntax.GetStringConstant(argument) // A computed name is anyName.
		s.addSequence(name)
		return true
	})
}

func (s *site) addDefaultSequences(target *attribute) {
	s.addSequences(target.defaultExpression)
	if target.DomainDefault != "" {
		s.addSequences(syntax.ParseExpression(target.DomainDefault))
	}
	if target.IsIdentity {
		s.addSequence(target.IdentitySequence)
	}
}

// addSequence counts names that differ only in schema, case or quotes as one.
func (s *site) addSequence(name string) {
	name = strings.ToLower(strings.Trim(name[strings.LastIndex(name, ".")+1:], `" `))
	s.sessionUse.Sequences = sliceset.Add(s.sessionUse.Sequences, name)
}

// addNontransactionalUse records a use of session state that no rollback to a savepoint restores.
func (s *site) addNontransactionalUse() {
	s.sessionUse.IsBarrier = true
	s.sessionUse.HasNontransactionalState = true
}

func (s *site) addTemporaryWrite(name string) {
	s.sessionUse.TemporaryWrites = sliceset.Add(s.sessionUse.TemporaryWrites, name)
}
