package footprint

import (
	"encoding/binary"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// HashBytes is the size of one hash in [Baseline.Rows].
const HashBytes = 8

// Baseline records the rows that matched a read's filter before the change. The
// change feed carries no old values, so without it the seal cannot tell whether
// an updated row used to match, or which of its columns changed.
//
// It holds 64-bit hashes, not values, so it discloses no row and has a fixed
// size per row. A collision hides a changed value with probability 2^-64.
type Baseline struct {
	// Columns lists the read columns outside the replica identity.
	Columns []string `json:"columns,omitempty"`
	// Rows holds one record per row, ordered by its first field: the hash of
	// the key, then one hash for each of Columns.
	Rows []byte `json:"rows,omitempty"`
	// CoversResidual is true if Rows has every row of the table that satisfied the read's [Residual].
	CoversResidual bool `json:"-"`
}

// BaselineRow is one record of [Baseline.Rows].
type BaselineRow []byte

// GetValueHash returns the hash of the value of Baseline.Columns[index].
func (r BaselineRow) GetValueHash(index int) uint64 {
	return binary.BigEndian.Uint64(r[(index+1)*HashBytes:])
}

// CountRows returns the number of recorded rows.
func (b *Baseline) CountRows() int { return len(b.Rows) / b.GetRowBytes() }

// GetKeyHash returns the key hash of the row at index.
func (b *Baseline) GetKeyHash(index int) uint64 {
	return binary.BigEndian.Uint64(b.Rows[index*b.GetRowBytes():])
}

// FindRow returns the row whose key has keyHash, or nil.
func (b *Baseline) FindRow(keyHash uint64) BaselineRow {
	rowCount := b.CountRows()
	index := sort.Search(rowCount, func(index int) bool { return b.GetKeyHash(index) >= keyHash })
	if index == rowCount || b.GetKeyHash(index) != keyHash {
		return nil
	}
	return b.Rows[index*b.GetRowBytes():]
}

// GetRowBytes returns the size of one row: the hash of its key, and one hash for each column.
func (b *Baseline) GetRowBytes() int { return (len(b.Columns) + 1) * HashBytes }

// HashValue hashes a value that is NULL or has text.
func HashValue(value changefeed.Value) uint64 {
	if value.Kind == changefeed.ValueNull {
		return 0
	}
	return xxhash.Sum64(value.Text)
}

// HashKey hashes the key of a row in the leaf table leafOID. keyIndexes gives
// the positions in tuple of the replica identity columns, ordered by name.
func HashKey(leafOID uint32, tuple changefeed.Tuple, keyIndexes []int) uint64 {
	var state [2 * HashBytes]byte
	hash := uint64(leafOID)
	for _, index := range keyIndexes {
		binary.LittleEndian.PutUint64(state[:], hash)
		binary.LittleEndian.PutUint64(state[HashBytes:], HashValue(tuple[index]))
		hash = xxhash.Sum64(state[:])
	}
	return hash
}
