package overwritetest

// This file decides the guarantee of docs/design/overwrite-rule.md from snapshots of a table. It shares no code with the rule.

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// row is one version of a row.
type row struct {
	Version string         `json:"version"`
	Cells   map[string]any `json:"cells"`
}

// snapshot is by the column id.
type snapshot map[int]row

// history has a snapshot before a plain execution of the statements, and one after each.
type history struct {
	snapshots []snapshot
	now       time.Time
}

func (h history) getFirst() snapshot { return h.snapshots[0] }

func (h history) getLast() snapshot { return h.snapshots[len(h.snapshots)-1] }

// recordHistory rolls its execution back.
func (s *scenario) recordHistory(t *testing.T, connection *pgx.Conn) (recorded history) {
	transaction, err := connection.Begin(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, transaction.Rollback(t.Context())) }()
	for _, current := range append([]statement{{sql: "SELECT"}}, s.statements...) {
		_, err := transaction.Exec(t.Context(), current.sql)
		require.NoError(t, err, current.sql)
		var rows snapshot
		query := `SELECT now(), jsonb_object_agg(id, jsonb_build_object('version', xmin::text, 'cells', to_jsonb(i))) FROM ` + s.table + ` i WHERE tier >= 0`
		require.NoError(t, transaction.QueryRow(t.Context(), query).Scan(&recorded.now, &rows))
		recorded.snapshots = append(recorded.snapshots, rows)
	}
	return recorded
}

// findLostWrite describes a cell for which landing breaks the guarantee, or returns "".
func (s *scenario) findLostWrite(rehearsal, landing history) string {
	for id, current := range landing.getFirst() {
		seen, existed := rehearsal.getFirst()[id]
		isRehearsed := existed && rehearsal.getLast()[id].Version != seen.Version
		for name, value := range current.Cells {
			isTheirs := isRehearsed && !reflect.DeepEqual(value, seen.Cells[name]) || !isRehearsed && current.Version != seen.Version
			if isTheirs && !s.isAllowed(id, name) && !s.isKept(cell{id, name, isRehearsed}, rehearsal, landing) {
				return fmt.Sprintf("%s of row %d was %v and became %v", name, id, value, landing.getLast()[id].Cells[name])
			}
		}
	}
	for id := range landing.getLast() {
		_, existed := rehearsal.getFirst()[id]
		_, exists := landing.getFirst()[id]
		if existed && !exists && !s.isAllowed(id, "id") {
			return fmt.Sprintf("the deleted row %d was inserted again", id)
		}
	}
	return ""
}

// isAllowed reports whether the directive covers the column with this name in the row id.
func (s *scenario) isAllowed(id int, name string) bool {
	return (s.allowedColumn == "*" || s.allowedColumn == name) && (!s.allowsOnlyFirstPartition || id < firstPartitionBound)
}

type cell struct {
	id          int
	name        string
	isRehearsed bool
}

func (c cell) getValue(rows snapshot) any { return rows[c.id].Cells[c.name] }

func (s *scenario) isKept(written cell, rehearsal, landing history) bool {
	if _, remains := landing.getLast()[written.id]; !remains {
		return false
	}
	before := written.getValue(landing.getFirst())
	after := written.getValue(landing.getLast())
	if reflect.DeepEqual(before, after) || s.hasConsent(written, landing) {
		return true
	}
	var seenValues []any
	for _, seen := range rehearsal.getFirst() {
		seenValues = append(seenValues, seen.Cells[written.name])
	}
	if !written.isRehearsed && addsOnlyUnseenValues(seenValues, before, after) {
		return true
	}
	switch written.name {
	case "balance", "price":
		isConstant := isRehearsedConstant(written.name, rehearsal, after) || s.assignsConstant(written, landing)
		return hasRehearsedAmount(written, rehearsal, getAmount(before, after)) && (written.isRehearsed || !isConstant)
	case "settings":
		return written.isRehearsed && keepsChangedKeys(written.getValue(rehearsal.getFirst()), before, after)
	case "updated_at":
		return parseTime(after).Equal(landing.now) && !parseTime(before).After(landing.now)
	}
	return false
}

// addsOnlyUnseenValues reports whether after differs from before only by values or JSON keys that are absent
// from before and from each of seenValues. No customer can then have cleared one that the rehearsal saw.
func addsOnlyUnseenValues(seenValues []any, before, after any) bool {
	if before == nil {
		return !slices.ContainsFunc(seenValues, func(seen any) bool { return seen != nil })
	}
	oldObject, isOldObject := before.(map[string]any)
	newObject, isNewObject := after.(map[string]any)
	if !isOldObject || !isNewObject {
		return false
	}
	for _, object := range []map[string]any{oldObject, newObject} {
		for key := range object {
			var seenFields []any
			for _, seen := range seenValues {
				seenObject, _ := seen.(map[string]any)
				seenFields = append(seenFields, seenObject[key])
			}
			if !reflect.DeepEqual(oldObject[key], newObject[key]) && !addsOnlyUnseenValues(seenFields, oldObject[key], newObject[key]) {
				return false
			}
		}
	}
	return true
}

// isRehearsedConstant reports whether the rehearsal gave value to each row in which it changed the column with this name.
func isRehearsedConstant(name string, rehearsal history, value any) bool {
	for id, result := range rehearsal.getLast() {
		seen, existed := rehearsal.getFirst()[id]
		if existed && result.Cells[name] != seen.Cells[name] && result.Cells[name] != value {
			return false
		}
	}
	return true
}

// hasConsent reports whether each statement that changed the cell says how to treat its value.
func (s *scenario) hasConsent(written cell, landing history) bool {
	for index, current := range s.statements {
		if current.consentedColumn != written.name && !reflect.DeepEqual(written.getValue(landing.snapshots[index]), written.getValue(landing.snapshots[index+1])) {
			return false
		}
	}
	return true
}

// assignsConstant reports whether a statement that does not read the cell has changed it.
func (s *scenario) assignsConstant(written cell, landing history) bool {
	for index, current := range s.statements {
		if current.constantColumn == written.name && written.getValue(landing.snapshots[index]) != written.getValue(landing.snapshots[index+1]) {
			return true
		}
	}
	return false
}

// getAmount returns hundredths, or NaN unless both values are numbers.
func getAmount(before, after any) float64 {
	oldNumber, isOldNumber := before.(float64)
	newNumber, isNewNumber := after.(float64)
	if !isOldNumber || !isNewNumber {
		return math.NaN()
	}
	return math.Round(100 * (newNumber - oldNumber))
}

func hasRehearsedAmount(written cell, rehearsal history, amount float64) (hasAmount bool) {
	for id, result := range rehearsal.getLast() {
		before := rehearsal.getFirst()[id].Cells[written.name]
		after := result.Cells[written.name]
		if written.isRehearsed && id != written.id || before == after {
			continue
		}
		if getAmount(before, after) != amount {
			return false
		}
		hasAmount = true
	}
	return hasAmount
}

// keepsChangedKeys reports whether after has each part of before that differs from seen.
func keepsChangedKeys(seen, before, after any) bool {
	if reflect.DeepEqual(seen, before) || reflect.DeepEqual(before, after) {
		return true
	}
	seenObject, _ := seen.(map[string]any)
	oldObject, isOldObject := before.(map[string]any)
	newObject, isNewObject := after.(map[string]any)
	for _, object := range []map[string]any{seenObject, oldObject} {
		for key := range object {
			if !keepsChangedKeys(seenObject[key], oldObject[key], newObject[key]) {
				return false
			}
		}
	}
	return isOldObject && isNewObject
}

// parseTime returns the zero time for NULL.
func parseTime(value any) time.Time {
	text, _ := value.(string)
	parsed, _ := time.Parse(time.RFC3339Nano, text)
	return parsed
}
