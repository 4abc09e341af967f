package landing

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/resultdigest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// effectsName stands for the effects in digest.relations.
const effectsName = "the effects"

// digest has hashes of what one execution did.
type digest struct {
	// summary has the counts and the checks' outcomes.
	summary resultdigest.Digest
	// relations has the written rows by the name of their root table.
	relations map[string]*rowHashes
}

// rowHashes has one hash for each value of the removed and of the added rows.
type rowHashes struct {
	columnCount int
	removed     []uint32
	added       []uint32
}

func hashValue(value *string) uint32 {
	if value == nil {
		return 0
	}
	return uint32(xxhash.Sum64String(*value))
}

func appendRowHashes(hashes []uint32, table *catalog.Table, row model.Row) []uint32 {
	for index := 0; row != nil && index < len(table.Columns); index++ {
		hashes = append(hashes, hashValue(row[table.Columns[index].Name]))
	}
	return hashes
}

func computeDigest(ctx context.Context, transaction *execution.Transaction, tables *catalog.Catalog) (*digest, error) {
	outcome := transaction.GetOutcome()
	result, err := newDigest(outcome, tables)
	if err != nil || outcome.HasAllRowWrites {
		return result, err
	}
	batch := &pgx.Batch{}
	transaction.QueueWrites(batch, 0, func(write execution.ParsedWrite) error {
		result.addWrite(tables.GetTable(write.Table.RootOID), write.Before, write.After)
		return nil
	})
	return result, transaction.Send(ctx, batch)
}

// newDigest omits the rows unless outcome.HasAllRowWrites is true.
func newDigest(outcome execution.Outcome, tables *catalog.Catalog) (*digest, error) {
	effects := &rowHashes{columnCount: 3}
	result := &digest{relations: map[string]*rowHashes{effectsName: effects}, summary: resultdigest.Digest{}}
	for _, effect := range outcome.Effects {
		effects.added = append(effects.added, hashValue(&effect.Destination), hashValue(&effect.IdempotencyKey), hashValue(new(string(effect.Payload))))
	}
	result.summary.AddCounts(outcome.Result.Tables, outcome.Effects)
	for _, check := range outcome.Result.Checks {
		if check.Passed {
			result.summary[resultdigest.Feature{Description: "the outcome of check " + check.Name}]++
		}
	}
	for _, write := range outcome.RowWrites {
		before, after, err := write.ParseRows()
		if err != nil {
			return nil, err
		}
		result.addWrite(tables.GetTable(write.Table.RootOID), before, after)
	}
	return result, nil
}

func (d *digest) addWrite(root *catalog.Table, before, after model.Row) {
	hashes := d.relations[root.QualifiedName]
	if hashes == nil {
		hashes = &rowHashes{columnCount: len(root.Columns)}
		d.relations[root.QualifiedName] = hashes
	}
	hashes.removed = appendRowHashes(hashes.removed, root, before)
	hashes.added = appendRowHashes(hashes.added, root, after)
}

// sumRows hashes the net change of the given columns, in any order of the writes. A
// version that one write added and another removed cancels out.
func (h *rowHashes) sumRows(columnIndexes []int) uint64 {
	sum := func(hashes []uint32) (total uint64) {
		var encoded []byte
		for row := range slices.Chunk(hashes, max(h.columnCount, 1)) {
			encoded = encoded[:0]
			for _, index := range columnIndexes {
				encoded = binary.LittleEndian.AppendUint32(encoded, row[index])
			}
			total += xxhash.Sum64(encoded)
		}
		return total
	}
	return sum(h.added) - sum(h.removed)
}

type digestColumn struct {
	relation string
	index    int
}

// listDifferingColumns compares d with repeated, a second execution of the same SQL. A
// column in which they differ has generated values.
func (d *digest) listDifferingColumns(repeated *digest) map[digestColumn]bool {
	generated := map[digestColumn]bool{}
	if len(d.summary.ListDifferences(repeated.summary)) > 0 {
		return generated
	}
	for name, hashes := range d.relations {
		for index := range hashes.columnCount {
			if hashes.sumRows([]int{index}) != repeated.relations[name].sumRows([]int{index}) {
				generated[digestColumn{name, index}] = true
			}
		}
	}
	return generated
}

// describeDifference returns "" if actual equals d outside the generated columns.
func (d *digest) describeDifference(actual *digest, generated map[digestColumn]bool) string {
	differences := d.summary.ListDifferences(actual.summary)
	if len(differences) > 0 {
		return differences[0].Description + " differs"
	}
	for name, expected := range d.relations {
		indexes := slices.DeleteFunc(listIndexes(expected.columnCount), func(index int) bool { return generated[digestColumn{name, index}] })
		if expected.sumRows(indexes) != actual.relations[name].sumRows(indexes) {
			return "values differ in " + name
		}
	}
	return ""
}
