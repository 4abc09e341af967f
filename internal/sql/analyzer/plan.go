package analyzer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxSeparateAccesses is the number of accesses up to which the reads of
// different statements stay separate.
const maxSeparateAccesses = 256

// plannedRead is a [Read] that may still depend on the written rows.
type plannedRead struct {
	footprint.Read
	// first is the first of the accesses that were merged into the read.
	first *access
	parts []filter.Filter
	// pendingTerms narrow the filter once the written rows are known.
	pendingTerms []*term
	// isLockedOnMatch is true if a live execution writes the rows that it depends on.
	isLockedOnMatch bool
	// isEmpty is true if a trace shows that no row matched.
	isEmpty bool
}

// planReads merges similar accesses into reads.
func (a *Analysis) planReads() {
	readsBySignature := map[string]*plannedRead{}
	for _, current := range a.accesses {
		if current.kind == accessNone || a.isSkipped(current) {
			continue
		}
		pendingTerms := a.listPendingTerms(current)
		flags := []bool{len(pendingTerms) > 0, current.readsVersion, current.site.catchesErrors, current.isNested, current.isEmpty, current.needsOnlyPresence, current.locksMatchingRows()}
		signature := fmt.Sprintf("%d %d %t %q",
			current.table.OID, current.kind, flags, slices.Sorted(slices.Values(current.columns)))
		if current.probe != nil || current.probeFailure != "" || a.IsLivePart != nil && current.residual != nil || len(pendingTerms) > 0 && current.kind != accessImage {
			signature = fmt.Sprintf("%p", current)
		} else if len(a.accesses) <= maxSeparateAccesses || current.site.origins[0].Part != footprint.PartChange {
			signature += fmt.Sprint(current.site.origins)
		}
		read := readsBySignature[signature]
		if read == nil {
			read = &plannedRead{first: current, pendingTerms: pendingTerms, isLockedOnMatch: a.IsLivePart != nil && current.locksMatchingRows(), Read: footprint.Read{
				Number: len(a.reads) + 1, Table: current.table.OID, Columns: current.columns, FallbackReason: current.probeFailure,
				IsLocked:       current.isLocked(),
				IgnoresInserts: current.kind == accessPresence && !current.site.catchesErrors || current.needsOnlyPresence,
			}}
			readsBySignature[signature], a.reads = read, append(a.reads, read)
		}
		if a.IsLivePart != nil {
			read.Residual = current.residual
		}
		read.isEmpty = current.isEmpty && (len(read.parts) == 0 || read.isEmpty) && !current.hasInexactCondition && !current.isWidened
		read.IsNarrowerWhenLive = read.IsNarrowerWhenLive || a.IsLivePart == nil && (current.residual != nil || current.locksMatchingRows() && !sliceset.ContainsAll(current.selectingColumns, current.columns))
		read.Origins, read.parts = append(read.Origins, current.site.origins...), append(read.parts, current.rows)
	}
	for _, read := range a.reads {
		read.mergeParts()
		read.IgnoresDeletes = read.isLockedOnMatch && !read.first.readsVersion || read.first.isEmpty || read.first.isProvenAbsent()
	}
}

func (r *plannedRead) mergeParts() {
	r.Origins, r.Filter = compactOrigins(r.Origins), r.parts[0]
	if len(r.parts) > 1 {
		union := filter.Or(r.parts...)
		r.Filter, _ = limitComplexity(union)
		for _, part := range r.parts {
			if r.first.kind != accessImage { // A row can move from one part to another.
				r.Columns = sliceset.Add(r.Columns, part.ListColumns()...)
			}
		}
	}
	table := r.first.table
	if r.first.isScanned() && !sliceset.ContainsAll(table.description.Identity, table.Key) {
		// The seal notices a changed replica identity by itself, but not another key.
		r.Columns = sliceset.Add(r.Columns, table.Key...)
	}
	// The feed omits generated columns, so any change of the row may change one.
	if r.first.readsVersion || slices.ContainsFunc(r.Columns, func(name string) bool { return table.Attributes[name].IsGenerated }) ||
		len(r.listValueColumns()) > 0 && sliceset.ContainsAll(sliceset.Add(r.Columns, table.description.Identity...), table.ListColumnNames()) && len(table.Columns) > maxComparedColumns {
		r.Columns, r.HasAllColumns = nil, true
	}
}

// maxComparedColumns is the table width above which a read of all columns treats
// every update as a change, instead of recording a hash of each value.
const maxComparedColumns = 4

func compactOrigins(origins []footprint.Origin) []footprint.Origin {
	slices.SortFunc(origins, compareOrigins)
	return slices.Compact(origins)
}

// compareOrigins gives the order of the file, in which the names of the parts are alphabetical.
func compareOrigins(left, right footprint.Origin) int {
	return cmp.Or(cmp.Compare(left.Part, right.Part), left.Index-right.Index)
}

// listValueColumns returns the read columns outside the replica identity.
func (r *plannedRead) listValueColumns() []string {
	return sliceset.Subtract(r.Columns, r.first.table.description.Identity)
}

// isProvenAbsent reports whether the access is a constraint check that cannot have found
// a row. Under an exception handler, the execution also continues if it has found one.
func (a *access) isProvenAbsent() bool { return a.kind == accessAbsence && !a.site.catchesErrors }

// needsBaseline reports whether recording the rows would make the seal more precise.
func (r *plannedRead) needsBaseline() bool {
	identity := r.first.table.description.Identity
	canHaveRows := r.first.isScanned() || r.first.kind == accessImage || r.first.kind == accessAbsence && !r.first.isProvenAbsent()
	return canHaveRows && len(identity) > 0 && !r.Filter.IsNone() &&
		(len(r.listValueColumns()) > 0 || r.Residual != nil || !sliceset.ContainsAll(identity, r.Filter.ListColumns()))
}

// hasWrittenValues reports whether the rows of an image are exactly written rows.
// A BEFORE INSERT trigger also runs for the rows that ON CONFLICT discards.
func (a *Analysis) hasWrittenValues(image *access) bool {
	return image.kind == accessImage && image.hasWrittenValues && !image.site.catchesErrors && (!image.isBeforeTrigger || !a.hasUpsert)
}

func (a *Analysis) listPendingTerms(current *access) []*term {
	table := current.table
	if current.site.catchesErrors {
		return nil
	}
	if a.hasWrittenValues(current) && !isBoundedByKey(current.rows, table) {
		identity := table.description.Identity
		return newWrittenTerms(table, identity, table, identity, writtenColumn{isOld: true})
	}
	var pending []*term
	for _, conjunct := range current.stableConjuncts {
		isPending := false
		conjunct.visit(func(comparison *term) {
			isPending = isPending || comparison.written != nil || comparison.source != nil && a.hasWrittenValues(comparison.source.access)
		})
		if isPending {
			pending = append(pending, conjunct)
		}
	}
	return pending
}
