package execution

import (
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// LockMode is the strength of a row lock, as it is written after FOR.
type LockMode string

// The lock modes, from the weakest to the strongest.
const (
	LockKeyShare    LockMode = "KEY SHARE"
	LockShare       LockMode = "SHARE"
	LockNoKeyUpdate LockMode = "NO KEY UPDATE"
	LockUpdate      LockMode = "UPDATE"
)

// GetStrength orders the modes: a greater one includes the lesser ones.
func (m LockMode) GetStrength() int {
	return slices.Index([]LockMode{LockKeyShare, LockShare, LockNoKeyUpdate, LockUpdate}, m)
}

// RowLock is a lock that a statement takes on an existing row.
type RowLock struct {
	StatementIndex int      `json:"statement"`
	TableOID       uint32   `json:"table"`
	Columns        []string `json:"columns"`
	Values         []string `json:"values"`
	Mode           LockMode `json:"mode"`
}

// FormatKey returns the row's key for a message.
func (l RowLock) FormatKey() string { return rowlog.FormatKey(l.Columns, l.Values) }

// UpdatedKeys has the keys of the rows that one statement, with its triggers,
// updated or deleted in one root table.
type UpdatedKeys struct {
	StatementIndex int        `json:"statement"`
	TableOID       uint32     `json:"table"`
	Keys           [][]string `json:"keys"`
}

// addUpdatedKey adds a key of the statement that is last in updates, or of a new one.
func addUpdatedKey(updates []UpdatedKeys, statementIndex int, tableOID uint32, key []string) []UpdatedKeys {
	for index := len(updates) - 1; index >= 0 && updates[index].StatementIndex == statementIndex; index-- {
		if updates[index].TableOID == tableOID {
			updates[index].Keys = append(updates[index].Keys, key)
			return updates
		}
	}
	return append(updates, UpdatedKeys{statementIndex, tableOID, [][]string{key}})
}

// listRowLocks returns the locks that change takes: on its own row, and on the
// rows that it newly references.
func listRowLocks(statementIndex int, leaf, root *catalog.Table, change model.RowChange) []RowLock {
	var locks []RowLock
	keyed := root
	if len(keyed.Key) == 0 {
		keyed = leaf
	}
	if oldKey, ok := rowlog.GetValues(change.Before, keyed.Key); ok && len(oldKey) > 0 {
		mode := LockUpdate
		if newKey, _ := rowlog.GetValues(change.After, keyed.Key); slices.Equal(oldKey, newKey) {
			mode = LockNoKeyUpdate
		}
		locks = append(locks, RowLock{statementIndex, keyed.OID, keyed.Key, oldKey, mode})
	}
	for _, foreignKey := range leaf.ForeignKeys {
		oldReference, _ := rowlog.GetValues(change.Before, foreignKey.Columns)
		if reference, ok := rowlog.GetValues(change.After, foreignKey.Columns); ok && !slices.Equal(oldReference, reference) {
			locks = append(locks, RowLock{statementIndex, foreignKey.ReferencedOID, foreignKey.ReferencedColumns, reference, LockKeyShare})
		}
	}
	return locks
}
