package analyzer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

// MaxKeyedRows limits the rows that [Footprint.GetKeyedReads] returns.
const MaxKeyedRows = 1000

// WrittenRows holds the row writes of an execution to one partition tree,
// including those of triggers and cascades.
type WrittenRows struct {
	Rows []model.RowChange
	// IsComplete is false if Rows omits a write.
	IsComplete bool
}

// completion builds one footprint.
type completion struct {
	*Analysis
	result        *footprint.Footprint
	written       map[uint32]WrittenRows
	writtenValues map[string][]string
	// remainingBytes is the budget for filters.
	remainingBytes int
}

// Complete returns the footprint of the execution so far.
//
// observedTables lists the OIDs of all tables that the execution touched.
// written has an entry for the root OID of every table that it wrote. It may be
// nil if that is unknown, which makes constraint checks, the reads of triggers
// and joins with pgland_old and pgland_new table-wide.
func (a *Analysis) Complete(observedTables []uint32, written map[uint32]WrittenRows) *footprint.Footprint {
	return a.complete(observedTables, written, maxFilterBytes)
}

// UsesWrittenRows reports whether the rows written to a partition tree can narrow a read that is to be sealed.
func (a *Analysis) UsesWrittenRows(rootOID uint32) (isUsed bool) {
	for _, read := range a.reads {
		if a.IsLivePart != nil && (read.IsLocked || !slices.ContainsFunc(read.Origins, a.IsLivePart)) {
			continue
		}
		combineTerms(filter.OperatorAnd, read.pendingTerms...).visit(func(comparison *term) {
			selector := a.getWrittenColumn(comparison)
			isUsed = isUsed || selector != nil && selector.rootOID == rootOID
		})
	}
	return isUsed || a.tracer != nil
}

// listSchemaObjects returns the objects that the analysis consulted, the tables of result, and others.
func (a *Analysis) listSchemaObjects(result *footprint.Footprint, others []uint32) []uint32 {
	objects := append([]uint32{}, others...)
	objects = slices.AppendSeq(objects, maps.Keys(a.schemaObjects))
	objects = slices.AppendSeq(objects, maps.Keys(a.expectedTables))
	for _, table := range result.Tables {
		objects = append(append(objects, table.RootOID), table.Leaves...)
	}
	slices.Sort(objects)
	return slices.Compact(objects)
}

func (a *Analysis) complete(observedTables []uint32, written map[uint32]WrittenRows, filterBytes int) *footprint.Footprint {
	a.plan(nil)
	c := &completion{
		Analysis: a, written: written, writtenValues: map[string][]string{}, remainingBytes: filterBytes,
		result: &footprint.Footprint{
			Tables:             map[uint32]footprint.Table{},
			DefinesSettings:    a.definesSettings || a.IsOpaque(),
			ChangesSettings:    a.changesAnySetting || a.IsOpaque(),
			Uses:               a.uses,
			IsOpaque:           a.IsOpaque(),
			UntrackedReads:     a.untrackedReads,
			ChangesMeaning:     a.ChangesMeaning(),
			CallsLastval:       a.callsLastval,
			TablesWrittenAhead: a.listTablesWrittenAhead(),
			SendsNotifications: a.sendsNotifications,
			UsesSessionState:   a.usesSessionState || a.IsOpaque(),
		},
	}
	for _, planned := range a.reads {
		c.addRead(planned)
	}
	c.addWrites()
	if c.addTableWideReads(observedTables) || a.readsSystemTables {
		return c.result
	}
	c.result.SchemaObjects = a.listSchemaObjects(c.result, nil)
	if !a.catchesErrors {
		c.result.KeyedRows, c.result.IsKeyed = a.listKeyedRows()
	}
	return c.result
}

func (c *completion) addTable(oid uint32) {
	if _, isAdded := c.result.Tables[oid]; isAdded {
		return
	}
	c.result.Tables[oid] = footprint.Table{Name: fmt.Sprint("the table with OID ", oid), RootOID: oid, Leaves: []uint32{oid}}
	if c.catalog.GetTable(oid) != nil {
		c.result.Tables[oid] = footprint.DescribeTable(c.catalog, oid)
	}
}

// reserveFilterBytes reports whether rows fits into the remaining budget.
func (c *completion) reserveFilterBytes(rows filter.Filter) bool {
	size := rows.EstimateBytes()
	if size > c.remainingBytes {
		return false
	}
	c.remainingBytes -= size
	return true
}

// reserveOriginBytes returns origins, or nil for "any part" if they exceed the remaining budget.
func (c *completion) reserveOriginBytes(origins []footprint.Origin) []footprint.Origin {
	const originBytes = 32
	if len(origins) > 1 && len(origins)*originBytes > c.remainingBytes {
		return nil
	}
	c.remainingBytes = max(0, c.remainingBytes-len(origins)*originBytes)
	return origins
}

func (c *completion) addRead(planned *plannedRead) {
	read, identity := planned.Read, planned.first.table.description.Identity
	narrowed := combineTerms(filter.OperatorAnd, planned.pendingTerms...).resolve(c.resolveWrittenValues)
	if read.Baseline != nil {
		// The seal excludes a row by its key before it consults the baseline. Any
		// other narrowing would make baseline rows look as if they had stopped matching.
		narrowed = narrowed.Project(func(name string) bool { return slices.Contains(identity, name) })
	}
	read.Filter = filter.And(narrowed, read.Filter)
	if planned.first.isProvenAbsent() && !read.Filter.IsAll() {
		read.Baseline = &footprint.Baseline{}
	}
	if !c.reserveFilterBytes(read.Filter) {
		read.Columns = sliceset.Add(read.Columns, read.Filter.ListColumns()...)
		read.Filter, read.Baseline, read.FallbackReason = filter.All(), nil, "its predicate has too many values"
	}
	read.IsNarrowerWhenLive = read.IsNarrowerWhenLive || c.IsLivePart == nil && planned.first.locksMatchingRows() && planned.FallbackReason != "" ||
		c.IsLivePart == nil && planned.first.table.Coverage == catalog.CoverageKeyless
	read.Origins = c.reserveOriginBytes(read.Origins)
	c.addTable(read.Table)
	c.result.Reads = append(c.result.Reads, read)
}

// getWrittenColumn returns nil unless the values of comparison are those of written rows.
func (a *Analysis) getWrittenColumn(comparison *term) *writtenColumn {
	source := comparison.source
	if source != nil && a.hasWrittenValues(source.access) {
		return &writtenColumn{rootOID: source.access.table.RootOID, name: source.attribute.Name, isOld: source.access.isOld}
	}
	return comparison.written
}

func (c *completion) resolveWrittenValues(comparison *term) ([]string, bool) {
	selector := c.getWrittenColumn(comparison)
	if selector == nil || c.written == nil {
		return nil, false
	}
	key := fmt.Sprintf("%#v", *selector)
	if _, isKnown := c.writtenValues[key]; !isKnown {
		if rows, isWritten := c.written[selector.rootOID]; !isWritten || rows.IsComplete {
			c.writtenValues[key] = selector.selectValues(rows.Rows, comparison.attribute.class)
		}
	}
	return c.writtenValues[key], c.writtenValues[key] != nil
}

// selectValues returns nil if a value is missing or has no canonical form.
func (w *writtenColumn) selectValues(changes []model.RowChange, class filter.Class) []string {
	values := []string{}
	for _, change := range changes {
		row := change.After
		if w.isOld {
			row = change.Before
		}
		isChanged := func(name string) bool {
			before, after := change.Before[name], change.After[name]
			return before == nil || after == nil || *before != *after
		}
		if row == nil || len(w.changedColumns) > 0 && !slices.ContainsFunc(w.changedColumns, isChanged) {
			continue
		}
		text, isPresent := row[w.name]
		if !isPresent {
			return nil
		}
		if text != nil {
			canonical, ok := class.Canonicalize([]byte(*text))
			if !ok {
				return nil
			}
			values = append(values, string(canonical))
		}
	}
	return values
}

func (c *completion) addWrites() {
	indexes, parts := map[string]int{}, map[int][]filter.Filter{}
	for _, current := range c.writes {
		target, isInsert := current.target, current.operation == operationInsert
		signature := fmt.Sprintf("%d %d %q", target.table.OID, current.operation, current.columns)
		if len(c.writes) <= maxSeparateAccesses {
			signature += fmt.Sprint(target.site.origins)
		}
		index, isKnown := indexes[signature]
		if !isKnown {
			index, indexes[signature] = len(c.result.Writes), len(c.result.Writes)
			c.result.Writes = append(c.result.Writes, footprint.Write{Table: target.table.OID, Columns: current.columns, IsInsert: isInsert})
			c.addTable(target.table.OID)
		}
		rows := target.rows
		if isInsert {
			rows = current.getInsertedRows()
		}
		parts[index] = append(parts[index], rows)
		c.result.Writes[index].Origins = append(c.result.Writes[index].Origins, target.site.origins...)
	}
	for index := range c.result.Writes {
		merged := &c.result.Writes[index]
		merged.Origins = c.reserveOriginBytes(compactOrigins(merged.Origins))
		if rows, _ := limitComplexity(filter.Or(parts[index]...)); c.reserveFilterBytes(rows) {
			merged.Filter = rows
		}
	}
}

// addTableWideReads covers what the analysis could not see: every observed table
// for the opaque parts of the file, and for all parts an observed table that the
// analysis did not expect. It reports whether either case applies.
func (c *completion) addTableWideReads(observedTables []uint32) bool {
	isUnexpected := map[uint32]bool{}
	for _, oid := range slices.Concat(observedTables, slices.Collect(maps.Keys(c.written))) {
		rootOID := oid
		if root := c.catalog.GetRoot(oid); root != nil {
			rootOID = root.OID
		}
		// Access to a partition also locks its ancestors.
		isAncestor := slices.ContainsFunc(c.catalog.ListLeaves(oid), func(leaf *catalog.Table) bool { return c.expectedTables[leaf.OID] })
		isUnexpected[rootOID] = isUnexpected[rootOID] || !c.expectedTables[oid] && !isAncestor
	}
	hasFallback := c.IsOpaque()
	for _, rootOID := range slices.Sorted(maps.Keys(isUnexpected)) {
		origins := c.opaqueOrigins
		if len(origins) == 0 && !isUnexpected[rootOID] {
			continue
		}
		hasFallback = true
		c.addTable(rootOID)
		c.result.Reads = append(c.result.Reads, footprint.Read{
			Origins: c.reserveOriginBytes(origins), Table: rootOID, HasAllColumns: true,
			FallbackReason: cmp.Or(c.opaqueReason, "the execution used the table in a way that the analysis did not predict"),
		})
		if _, isWritten := c.written[rootOID]; isWritten || c.written == nil {
			c.result.Writes = append(c.result.Writes, footprint.Write{Origins: c.reserveOriginBytes(origins), Table: rootOID})
		}
	}
	return hasFallback
}

// listKeyedRows uses literals only, so its result holds for every execution.
func (a *Analysis) listKeyedRows() ([]footprint.KeyedRows, bool) {
	var result []footprint.KeyedRows
	isListed := map[string]bool{}
	// The strongest mode comes first, so that no lock is ever upgraded.
	for _, mode := range []string{lockModeUpdate, lockModeNoKeyUpdate, lockModeShare} {
		for _, current := range a.accesses {
			if current.kind != accessScan && current.kind != accessNone && !current.isLocked() {
				return nil, false
			}
			if current.kind != accessScan || cmp.Or(current.lockMode, lockModeShare) != mode {
				continue
			}
			table := current.table
			keys, ok := current.getLiteralFilter().ListKeys(table.Key, MaxKeyedRows)
			if !ok || len(isListed) > MaxKeyedRows || slices.ContainsFunc(keys, table.isInvalidKey) {
				return nil, false
			}
			for _, key := range keys {
				identifier := fmt.Sprintf("%d %q", table.OID, key)
				if isListed[identifier] {
					continue
				}
				isListed[identifier] = true
				index := slices.IndexFunc(result, func(rows footprint.KeyedRows) bool { return rows.Table == table.OID && rows.LockMode == mode })
				if index < 0 {
					index, result = len(result), append(result, footprint.KeyedRows{Table: table.OID, Columns: table.Key, LockMode: mode})
				}
				result[index].Keys = append(result[index].Keys, key)
			}
		}
	}
	if len(isListed) > MaxKeyedRows {
		return nil, false
	}
	return result, true
}
