package analyzer

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// NestedUses describes what functions, triggers, policies and referential actions add to the
// text of a file. It is for a caller that executes the whole file once for each of several
// disjoint sets of rows, and that proves the independence of the text's own uses.
type NestedUses struct {
	// Restrictions says why a part of the file can depend on another such execution, or on their number.
	Restrictions map[footprint.Origin]error
	// MayReadTemporaryTable is true for a part whose nested code can read a temporary table.
	MayReadTemporaryTable map[footprint.Origin]bool
	// GeneratesOrderedValues is true for a part that can advance a sequence, or has [SessionUse.ReadsClock].
	GeneratesOrderedValues map[footprint.Origin]bool
	// IsWritten is true for the root OID of a table that nested code can write.
	IsWritten map[uint32]bool
	// ChangedColumns lists, by root OID, the columns that an update or a BEFORE INSERT trigger can set.
	ChangedColumns map[uint32][]string

	volatileFunctions map[invocation]string
}

// orderedUse is a scan or a write. Constraint checks are omitted, because another order can only make them fail.
type orderedUse struct {
	footprint.TableUse
	source *access
}

// AnalyzeNestedUses has the arguments and the errors of [Analyze].
func AnalyzeNestedUses(ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog) (*NestedUses, error) {
	a, err := analyzeFile(ctx, querier, file, tables)
	if err != nil {
		return nil, err
	}
	result := &NestedUses{
		Restrictions: map[footprint.Origin]error{}, MayReadTemporaryTable: map[footprint.Origin]bool{}, IsWritten: map[uint32]bool{}, ChangedColumns: map[uint32][]string{},
		GeneratesOrderedValues: map[footprint.Origin]bool{},
	}
	for _, current := range a.sites {
		result.addRestriction(current, current.findRepetitionRestriction())
		for _, origin := range current.origins {
			if current.opaqueReason != "" || current.isShared && len(current.sessionUse.TemporaryReads) > 0 {
				result.MayReadTemporaryTable[origin] = true
			}
			if len(current.sessionUse.Sequences) > 0 || current.sessionUse.ReadsClock {
				result.GeneratesOrderedValues[origin] = true
			}
		}
	}
	var uses []orderedUse
	for _, current := range a.accesses {
		if current.kind != accessNone && current.kind != accessImage && current.getUseKind() == footprint.UseScan {
			uses = append(uses, orderedUse{footprint.TableUse{Kind: footprint.UseScan, IsOwn: current.isOwn(), Columns: current.listUsedColumns()}, current})
		}
	}
	for _, current := range a.writes {
		table := current.target.table
		uses = append(uses, orderedUse{footprint.TableUse{Kind: useKindsByOperation[current.operation], IsOwn: !current.target.isNested, Columns: current.columns}, current.target})
		result.IsWritten[table.RootOID] = result.IsWritten[table.RootOID] || current.target.isNested
		columns := current.columns
		if current.operation == operationInsert {
			columns = a.listTriggerColumns(table, operationInsert)
		}
		result.ChangedColumns[table.RootOID] = sliceset.Add(result.ChangedColumns[table.RootOID], columns...)
	}
	result.addOverlaps(uses)
	result.volatileFunctions, err = a.schema.findVolatileFunctions(ctx, file)
	return result, err
}

func (s *site) findRepetitionRestriction() error {
	switch use := s.sessionUse; {
	case s.opaqueReason != "":
		return fmt.Errorf("its reads and writes are unknown, because %s", s.opaqueReason)
	case use.HasStatementTrigger:
		return errors.New("it fires a statement trigger, which every part would repeat")
	case s.isShared && len(use.TemporaryReads)+len(use.TemporaryWrites) > 0:
		return errors.New("a function or a trigger uses a temporary table, which has only the rows of one part")
	case use.IsBarrier:
		return errors.New("it uses a setting, a cursor or a sequence's last value, which one part does not pass to the next")
	}
	return nil
}

// addOverlaps compares each nested use with every use of its table, including itself.
func (n *NestedUses) addOverlaps(uses []orderedUse) {
	nestedUses := map[uint32][]orderedUse{}
	for _, use := range uses {
		if !use.IsOwn {
			nestedUses[use.source.table.RootOID] = append(nestedUses[use.source.table.RootOID], use)
		}
	}
	for _, use := range uses {
		for _, nested := range nestedUses[use.source.table.RootOID] {
			// Referential actions select their rows by the parent's key, and leave the same rows in any order.
			if use.source.kind == accessCascade && nested.source.kind == accessCascade {
				continue
			}
			for _, pair := range [][2]orderedUse{{use, nested}, {nested, use}} {
				if affected := pair[1]; pair[0].Affects(affected.TableUse) {
					n.addRestriction(affected.source.site, fmt.Errorf(
						"through a function, a trigger, a policy or a foreign key, it uses rows of %s that other parts may write", affected.source.table.QualifiedName))
				}
			}
		}
	}
}

func (n *NestedUses) addRestriction(source *site, restriction error) {
	for _, origin := range source.origins {
		if n.Restrictions[origin] == nil {
			n.Restrictions[origin] = restriction
		}
	}
}
