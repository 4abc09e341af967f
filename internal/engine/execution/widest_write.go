package execution

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

const (
	// maxLockedWriteBytes takes PostgreSQL about 15 ms to print, during which it cannot be interrupted.
	maxLockedWriteBytes = 4 << 20
	// maxOmittedWriteBytes is the same limit for values that the capture copies, but does not print.
	maxOmittedWriteBytes = 24 << 20
	// minOmittedValueBytes applies to the old and the new value together.
	minOmittedValueBytes = 128 << 10
	// maxSizeRatio is the factor by which a value, such as jsonb of small numbers, can exceed its text.
	maxSizeRatio = 4
)

// omissibleTypeOIDs are the types for which the placeholder of pgland.format_partial_record is valid input.
var omissibleTypeOIDs = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID, pgtype.JSONOID, pgtype.JSONBOID}

// WidestWrite describes the listed update or delete whose old and new row have the longest text.
type WidestWrite struct {
	Table     string `json:"table"`
	ByteCount int    `json:"bytes"`
	// WideWrites has the writes that exceed maxLockedWriteBytes.
	WideWrites []WideWrite `json:"wide_writes,omitempty"`
}

// WideWrite describes an update or a delete in the partition tree RootOID.
type WideWrite struct {
	RootOID   uint32 `json:"root_oid"`
	ByteCount int    `json:"bytes"`
	// ValueByteCounts has the columns with at least minOmittedValueBytes, except those that an update changed.
	ValueByteCounts map[string]int `json:"value_bytes,omitempty"`
}

// OmittedColumns has the columns whose values the capture of an update or a delete replaces
// by a placeholder, by the OID of their root table.
type OmittedColumns map[uint32][]string

func (w *WidestWrite) addWrite(root *catalog.Table, write RowWrite) error {
	byteCount := write.countBytes()
	if write.Before != nil && byteCount > w.ByteCount {
		w.Table, w.ByteCount = root.QualifiedName, byteCount
	}
	if write.Before == nil || byteCount <= maxLockedWriteBytes {
		return nil
	}
	before, after, err := write.ParseRows()
	wide := WideWrite{RootOID: root.OID, ByteCount: byteCount, ValueByteCounts: map[string]int{}}
	for name, value := range before {
		if value == nil || (after != nil && (after[name] == nil || *after[name] != *value)) {
			continue
		}
		valueByteCount := countFieldBytes(*value)
		if after != nil {
			valueByteCount *= 2
		}
		if valueByteCount >= minOmittedValueBytes {
			wide.ValueByteCounts[name] = valueByteCount
		}
	}
	w.WideWrites = append(slices.Clip(w.WideWrites), wide)
	return err
}

// countFieldBytes returns the length of value in a record's text, which doubles quotes and backslashes.
func countFieldBytes(value string) int {
	return len(value) + strings.Count(value, `"`) + strings.Count(value, `\`)
}

// OmitWideValues selects the columns that a landing in place does not capture, so that no write in widest holds its
// row's lock for too long. It returns a *model.Refusal if that is impossible. executed is nil if it is outdated.
// The capture then also refuses a row that has grown beyond the limit since the rehearsal.
func (p *Program) OmitWideValues(widest WidestWrite, executed *footprint.Footprint) error {
	p.omittedColumns = nil
	p.Overwrites.OmitsValues = false
	p.maxWriteBytes = maxLockedWriteBytes
	if widest.ByteCount <= maxLockedWriteBytes {
		p.maxWriteBytes = max(p.maxWriteBytes, maxSizeRatio*widest.ByteCount)
		return nil
	}
	if executed == nil || len(widest.WideWrites) == 0 {
		return newWideWriteRefusal(widest.Table, widest.ByteCount, maxLockedWriteBytes)
	}
	if widest.ByteCount > maxOmittedWriteBytes {
		return newWideWriteRefusal(widest.Table, widest.ByteCount, maxOmittedWriteBytes)
	}
	omitted := OmittedColumns{}
	for _, write := range widest.WideWrites {
		root := p.Catalog.GetTable(write.RootOID)
		if root == nil {
			return ErrSchemaChanged
		}
		printedByteCount := write.ByteCount
		for _, name := range slices.Sorted(maps.Keys(write.ValueByteCounts)) {
			if p.canOmitColumn(root, name, executed) {
				printedByteCount -= write.ValueByteCounts[name]
				omitted[root.OID] = append(omitted[root.OID], name)
			}
		}
		if printedByteCount > maxLockedWriteBytes {
			return newWideWriteRefusal(root.QualifiedName, printedByteCount, maxLockedWriteBytes)
		}
		p.maxWriteBytes = max(p.maxWriteBytes, maxSizeRatio*printedByteCount)
	}
	p.omittedColumns = omitted
	p.Overwrites.OmitsValues = true
	return nil
}

// canOmitColumn reports whether the analysis proves that nothing writes a column, and that no check, effect or key
// needs its captured values. The overwrite rule then judges a deleted row by its age.
func (p *Program) canOmitColumn(root *catalog.Table, name string, executed *footprint.Footprint) bool {
	index := root.FindColumn(name)
	isInKey := slices.Contains(slices.Concat(root.Key, slices.Concat(root.UniqueKeys...)), name)
	if executed.IsOpaque || index < 0 || len(root.Key) == 0 || isInKey || !slices.Contains(omissibleTypeOIDs, root.Columns[index].TypeOID) {
		return false
	}
	// The images compute a virtual column from the captured ones.
	hasVirtualColumn := func(table *catalog.Table) bool {
		return table.RootOID == root.OID && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsVirtual })
	}
	readsImages := len(p.listImageReaders(func(table *catalog.Table) bool { return table.RootOID == root.OID })) > 0
	if readsImages && slices.ContainsFunc(p.Catalog.Tables, hasVirtualColumn) {
		return false
	}
	isHarmless := func(use footprint.TableUse) bool {
		hasColumn := slices.Contains(use.Columns, name)
		switch use.Kind {
		case footprint.UseUpdate:
			return !hasColumn
		case footprint.UseDelete, footprint.UseScan, footprint.UseImage, footprint.UseForeignKeyCheck, footprint.UseUniqueCheck:
			return !hasColumn || !readsImages
		}
		return false
	}
	return !slices.ContainsFunc(executed.Uses, func(group footprint.UseGroup) bool {
		return group.IsOpaque || group.HasOpaqueCode ||
			slices.ContainsFunc(group.Tables, func(use footprint.TableUse) bool { return use.RootOID == root.OID && !isHarmless(use) })
	})
}

// listImageReaders returns a check or an effect for each of its references to pgland_old or pgland_new of a table for which isSelected is true.
func (p *Program) listImageReaders(isSelected func(*catalog.Table) bool) (steps []Step) {
	for _, step := range p.ListSteps()[len(p.File.Statements):] {
		_, err := p.formatQuery(step, func(table *catalog.Table, _ bool) string {
			if isSelected(table) {
				steps = append(steps, step)
			}
			return table.QualifiedName
		})
		if err != nil {
			steps = append(steps, step)
		}
	}
	return steps
}

// OmitsValues reports whether OmitWideValues has selected any column.
func (p *Program) OmitsValues() bool { return len(p.omittedColumns) > 0 }

// queueOmissions applies the result of OmitWideValues. It precedes the baseline of the audit.
func (t *Transaction) queueOmissions(batch *pgx.Batch) {
	if t.program.maxWriteBytes > 0 && !t.options.IsRehearsal {
		batch.Queue(`SELECT pg_catalog.set_config('pgland.max_write_bytes', $1, true)`, strconv.Itoa(t.program.maxWriteBytes))
	}
	if !t.program.OmitsValues() {
		return
	}
	byLeaf := OmittedColumns{}
	for rootOID, names := range t.program.omittedColumns {
		for _, leaf := range t.program.Catalog.ListLeaves(rootOID) {
			byLeaf[leaf.OID] = names
		}
	}
	text, _ := json.Marshal(byLeaf) // These types cannot fail.
	batch.Queue(`SELECT pgland.omit_columns($1, $2)`, t.Secret, string(text))
}

// isInexact reports whether a value of write may differ from the stored one.
func (t *Transaction) isInexact(write RowWrite) bool {
	return t.session.isEscaped(write.Before, write.After) || write.Before != nil && len(t.program.omittedColumns[write.Table.RootOID]) > 0
}

func newWideWriteRefusal(tableName string, byteCount, maxByteCount int) error {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: tableName,
		Message: fmt.Sprintf("the old and new version of a written row of %s have %d bytes as text, and the limit is %d: "+
			"pgland records them while it holds the row's lock, and could not release that in time for a customer", tableName, byteCount, maxByteCount),
		Hint: "Exclude that row from the change. A large text, bytea or JSON value is not recorded if pgland can analyse all of the SQL, " +
			"none of it assigns that column or inserts into the table, and no check or effect reads the column.",
	}
}
