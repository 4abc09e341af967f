package series

// This file compares the tables with the lists of row_lists.go, after the change feed has missed commits or rows.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// VerifyRows stores the row lists, or compares them with the tables, so that parts can commit. It returns changefeed.ErrNotStreaming
// if it must be repeated, or a *model.Refusal. connection is a session of the proposal's role
// outside a transaction. parts is the argument of [FindNextStep].
func (g *MoveGuard) VerifyRows(ctx context.Context, service *primary.Pool, connection *pgx.Conn, division *Division, parts []Part) error {
	g.verificationMutex.Lock()
	defer g.verificationMutex.Unlock()
	g.mutex.Lock()
	g.applyRowChanges()
	_, isComplete := g.watch.GetCoverage()
	current := &verification{Division: division, guard: g, connection: connection, order: g.order, remaining: findRemainingRange(parts)}
	if isComplete {
		current.lists = g.lists
	}
	g.lists = nil
	g.mutex.Unlock()

	var err error
	needsOnlyParents := current.lists != nil
	if needsOnlyParents {
		err = seal.WaitForCommitsInProgress(ctx, service)
		if err == nil {
			err = division.verifyListDefinitions(ctx, connection, current.lists.definitions)
		}
		if err == nil {
			err = current.scanParents(ctx)
		}
	} else {
		err = current.closeGap(ctx, service, parts)
	}

	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.parentMoves = append(g.parentMoves, current.moves...)
	if err == nil || needsOnlyParents {
		g.lists = current.lists
	}
	if err == nil {
		g.needsScan.Store(false)
	} else if g.lists == nil {
		g.watch.OpenGap()
	}
	if errors.Is(err, store.ErrLeaseLost) {
		return fmt.Errorf("%w: %w", changefeed.ErrNotStreaming, err)
	}
	return convertQueryError(err, division.key)
}

// findRemainingRange returns the keys that have not landed. Its Upper is nil if the series has no part, or no key.
func findRemainingRange(parts []Part) (remaining KeyRange) {
	for _, part := range parts {
		if part.Verdict == model.StateLanded {
			remaining = KeyRange{Key: part.Range.Key, Lower: part.Range.Upper, Upper: part.Range.End}
		} else if remaining.Lower == nil {
			remaining = KeyRange{Key: part.Range.Key, Upper: part.Range.End}
		}
	}
	return remaining
}

// verification is one call of [MoveGuard.VerifyRows].
type verification struct {
	*Division
	guard      *MoveGuard
	connection *pgx.Conn
	order      keyOrder
	remaining  KeyRange
	lists      *rowLists
	moves      []seal.KeyMove
	// differingTables are those of the kind listKeys whose remaining keys differ from their list.
	differingTables []string
}

func (v *verification) closeGap(ctx context.Context, service *primary.Pool, parts []Part) (err error) {
	if v.remaining.Upper != nil {
		err = v.remaining.Key.VerifySignature(ctx, v.connection)
	}
	if err == nil {
		v.lists, err = openRowLists(ctx, v.guard.log)
	}
	if err != nil {
		return err
	}
	isStored := v.lists.definitions != nil && len(parts) > 0
	if !isStored {
		var definitions []listDefinition
		definitions, err = v.defineLists(ctx, v.connection)
		v.lists.setDefinitions(definitions)
	}
	if err != nil {
		return err
	}
	v.guard.setSources(v.Division, v.lists.definitions)
	return v.guard.watch.CloseGap(ctx, service, func() error {
		err := v.verifyListDefinitions(ctx, v.connection, v.lists.definitions)
		if err != nil {
			return err
		}
		position, err := readFeedPosition(ctx, service, v.lists.definitions)
		if err != nil {
			return err
		}
		if isStored {
			err = v.compareLists(ctx)
			if err != nil {
				return err
			}
			return v.verifyMissedCommits(ctx, service, position)
		}
		err = v.verifyKeyDigest(ctx, v.connection, parts)
		if err != nil {
			return err
		}
		return v.lists.storeRows(ctx, v.connection, position)
	})
}

// compareLists loads the stored lists, and compares each with its table.
func (v *verification) compareLists(ctx context.Context) error {
	comparisons := make([]*keyComparison, len(v.lists.definitions))
	for index, definition := range v.lists.definitions {
		if definition.Kind == listNothing && v.remaining.Lower != nil {
			return newInterruptionRefusal(v.remaining, "the role cannot read enough of "+definition.Table+" to find the rows that have changed")
		}
		comparisons[index] = &keyComparison{verification: v, definition: definition, isPresent: map[string]bool{}}
	}
	err := v.lists.readRecords(ctx, recordChanges, func(record listRecord) error {
		v.lists.loadPosition(record.Position)
		for _, change := range record.Changes {
			if parents := v.lists.parentMaps[change.Table]; parents != nil {
				parents.setKey(change.Identity, change.Key)
				continue
			}
			for _, comparison := range comparisons {
				if comparison.definition.Table == change.Table {
					comparison.isPresent[change.Identity] = !change.IsRemoved
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = v.lists.readRecords(ctx, recordChunk, func(record listRecord) error {
		comparison := comparisons[record.ListIndex]
		if parents := v.lists.parentMaps[comparison.definition.Table]; parents != nil {
			parents.addChunk(record.Chunk)
			return nil
		}
		return comparison.compareChunk(ctx, record.Chunk)
	})
	if err != nil {
		return err
	}
	for _, parents := range v.lists.parentMaps {
		parents.sortEntries()
	}
	return v.scanParents(ctx)
}

// scanParents gives the parent maps the present keys, and adds a move for each that has changed.
func (v *verification) scanParents(ctx context.Context) error {
	for _, definition := range v.lists.definitions {
		if definition.Kind != listParents {
			continue
		}
		// newRows has the rows that can have come from another partition, by their stable columns.
		newRows := map[string][]listChange{}
		err := definition.scanRows(ctx, v.connection, nil, nil, func(chunk rowChunk) error {
			for index, identity := range chunk.Identities {
				if len(definition.StableIndexes) > 0 && !v.lists.hasParent(definition.Table, identity) {
					stablePart := definition.getStablePart(identity)
					newRows[stablePart] = append(newRows[stablePart], listChange{Identity: identity, Key: chunk.Keys[index]})
					continue
				}
				v.moves = append(v.moves, v.lists.setParent(definition.Table, identity, chunk.Keys[index])...)
			}
			return nil
		})
		if err == nil && len(newRows) > 0 {
			err = v.addNewRows(ctx, definition, newRows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addNewRows gives the parent map newRows, and adds a move for each that has the stable columns of a listed row which no longer exists.
func (v *verification) addNewRows(ctx context.Context, definition listDefinition, newRows map[string][]listChange) error {
	isMissing := map[string]bool{}
	err := v.lists.listIdentities(ctx, definition.Table, func(identity string) {
		if newRows[definition.getStablePart(identity)] != nil {
			isMissing[identity] = true
		}
	})
	if err == nil && len(isMissing) > 0 {
		err = definition.scanRows(ctx, v.connection, nil, nil, func(chunk rowChunk) error {
			for _, identity := range chunk.Identities {
				delete(isMissing, identity)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	for identity := range isMissing {
		oldKey, _ := v.lists.parentMaps[definition.Table].findKey(identity)
		for _, row := range newRows[definition.getStablePart(identity)] {
			if row.Key != oldKey {
				v.moves = append(v.moves, seal.KeyMove{Table: definition.Table, Old: splitValues(oldKey), New: splitValues(row.Key)})
			}
		}
	}
	for _, rows := range newRows {
		for _, row := range rows {
			v.lists.setParent(definition.Table, row.Identity, row.Key)
		}
	}
	return nil
}

// keyComparison compares a list other than listParents with its table. A move cannot be told from a delete and an insert
// there, but each harmful one adds a row to the remaining range or removes one.
type keyComparison struct {
	*verification
	definition listDefinition
	// isPresent overrides the chunks, by identity.
	isPresent map[string]bool
	// lower is the Upper of the previous chunk.
	lower []string
}

// compareChunk takes the list's chunks in their order.
func (c *keyComparison) compareChunk(ctx context.Context, stored rowChunk) error {
	lower := c.lower
	c.lower = stored.Upper
	if c.remaining.Upper == nil || stored.Upper != nil && slices.Equal(c.definition.Identity, c.definition.KeyColumns) && c.hasLanded(stored.Upper) {
		return nil
	}
	expected := make(map[string]bool, len(stored.Identities))
	for _, identity := range stored.Identities {
		if _, isChanged := c.isPresent[identity]; !isChanged {
			expected[identity] = true
		}
	}
	err := c.definition.scanRows(ctx, c.connection, lower, stored.Upper, func(present rowChunk) error {
		var added []string
		for _, identity := range present.Identities {
			if !expected[identity] && !c.isPresent[identity] {
				added = append(added, identity)
			}
			delete(expected, identity)
			delete(c.isPresent, identity)
		}
		return c.recordDifferences(ctx, added, false)
	})
	if err != nil {
		return err
	}
	removed := slices.Collect(maps.Keys(expected))
	// The feed also delivers the inserts of rows that a policy hides.
	if stored.Upper == nil && !c.definition.HasRowSecurity {
		for identity, isPresent := range c.isPresent {
			if isPresent {
				removed = append(removed, identity)
			}
		}
	}
	return c.recordDifferences(ctx, removed, true)
}

func (c *keyComparison) hasLanded(key []string) bool {
	if c.remaining.Lower == nil {
		return false
	}
	result, isKnown := c.order.compareKeys(key, c.remaining.Lower)
	return isKnown && result <= 0
}

// recordDifferences takes the rows that were added or removed. If one has a key that has not landed, it
// adds the table to differingTables, or returns a *model.Refusal for the kind listVersions.
func (c *keyComparison) recordDifferences(ctx context.Context, identities []string, isRemoved bool) error {
	var candidateKeys [][]string
	for _, identity := range identities {
		key := c.definition.getKey(identity)
		result, isKnown := c.order.compareKeys(key, c.remaining.Upper)
		if c.hasLanded(key) || isKnown && result > 0 {
			continue
		}
		candidateKeys = append(candidateKeys, key)
		if c.definition.Kind == listKeys {
			c.lists.unsavedChanges = append(c.lists.unsavedChanges, listChange{Table: c.definition.Table, Identity: identity, IsRemoved: isRemoved})
		}
	}
	for keys := range slices.Chunk(candidateKeys, chunkRowCount) {
		if slices.Contains(c.differingTables, c.definition.Table) {
			break
		}
		hasRemainingKey, err := c.containsRemainingKey(ctx, keys)
		switch {
		case err != nil:
			return err
		case hasRemainingKey && c.definition.Kind == listVersions:
			return newInterruptionRefusal(c.remaining, "someone has written remaining rows of "+c.definition.Table+", which pgland cannot identify")
		case hasRemainingKey:
			c.differingTables = append(c.differingTables, c.definition.Table)
		}
	}
	return nil
}

// containsRemainingKey lets PostgreSQL compare keys with the remaining range, by the types and collations of the batch table.
func (v *verification) containsRemainingKey(ctx context.Context, keys [][]string) (isContained bool, err error) {
	var values, arrays []string
	var arguments []any
	for index, name := range v.key.Columns {
		var typeName string
		err = v.connection.QueryRow(ctx, `SELECT pg_catalog.format_type(pg_catalog.pg_basetype($1::pg_catalog.oid), -1)`,
			v.table.Columns[v.table.FindColumn(name)].TypeOID).Scan(&typeName)
		if err != nil {
			return false, err
		}
		texts := make([]string, len(keys))
		for keyIndex, key := range keys {
			texts[keyIndex] = key[index]
		}
		values = append(values, syntax.QuoteIdentifier(name)+"::"+typeName)
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", index+1))
		arguments = append(arguments, texts)
	}
	query := fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT %s FROM %s WHERE false UNION ALL SELECT %s FROM ROWS FROM (%s) listed (%[1]s)) compared WHERE %[5]s)`,
		v.key.formatColumns("%s"), v.key.Table, strings.Join(values, ", "), strings.Join(arrays, ", "), v.remaining.formatCondition(""))
	err = readWithScript(ctx, v.connection, v.lists.definitions[0].Script, func() error {
		return v.connection.QueryRow(ctx, query, arguments...).Scan(&isContained)
	})
	return isContained, err
}

// newInterruptionRefusal stops a series whose keys in remaining have not landed.
func newInterruptionRefusal(remaining KeyRange, cause string) *model.Refusal {
	hint := "Submit the file again."
	if remaining.Lower != nil {
		hint = "The landed parts stay. If the application changes no key of that table, submit the file with the condition " +
			KeyRange{Key: remaining.Key, Lower: remaining.Lower}.Describe() + "."
	}
	return &model.Refusal{
		Reason: model.ReasonDrift, Table: remaining.Key.Table, Hint: hint,
		Message: "the change feed was interrupted or had a transaction that is too large for it, and " + cause + ", so a changed key could make the series change a row twice or miss it",
	}
}
