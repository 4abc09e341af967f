package shadow

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// fragment is the rows that one unit inserts into a table. Each has the key that caused it in originColumn.
type fragment struct {
	number int
	table  *table
	owner  *unit
	// firstPosition and lastPosition are those of the statements that write it.
	firstPosition int
	lastPosition  int
	// liveColumns has, for each column that is a copy of one in the owner's live row, the name of that.
	liveColumns map[string]string
	triggers    []*routine.Trigger
	// isAddingTriggers is true while the planner adds those, which can insert into the fragment again.
	isAddingTriggers bool
	// hasDirectRows and hasTriggerRows say whether statements and triggers insert its rows.
	hasDirectRows  bool
	hasTriggerRows bool
	// joinedColumns and isSearchedByOrigin say which indexes its relation needs.
	joinedColumns      []string
	isSearchedByOrigin bool
	// stored has all its rows if the landing inserts them into the live table. Otherwise they go into the copy.
	stored *derivedTable
}

func (f *fragment) getName(w workspace) string { return w.getName("added", f.number) }

// getOriginsName returns the table with the origin and the key of each of its rows in the copy.
func (f *fragment) getOriginsName(w workspace) string { return w.getJobName("origins", f.number) }

// addToFragment records that the current statement inserts rows of owner, with the given liveColumns, into t.
func (p *planner) addToFragment(t *table, owner *unit, liveColumns map[string]string) *fragment {
	index := slices.IndexFunc(t.fragments, func(candidate *fragment) bool { return candidate.owner == owner })
	if index < 0 {
		index = len(t.fragments)
		t.fragments = append(t.fragments, &fragment{number: p.takeNumber(), table: t, owner: owner, firstPosition: p.getPosition(), liveColumns: liveColumns})
		owner.fragments = append(owner.fragments, t.fragments[index])
	}
	added := t.fragments[index]
	added.lastPosition = p.getPosition()
	maps.DeleteFunc(added.liveColumns, func(name, liveName string) bool {
		return liveName == "" || liveColumns[name] != liveName || !isLossless(owner.table.getColumn(liveName), t.getColumn(name))
	})
	return added
}

// isLossless reports whether assigning a value of source to destination keeps it as it is.
func isLossless(source, destination catalog.Column) bool {
	integerOIDs := []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	return (source.TypeName == destination.TypeName && source.IsDeterministic == destination.IsDeterministic) ||
		(slices.Contains(integerOIDs, source.TypeOID) && slices.Contains(integerOIDs, destination.TypeOID))
}

// addInsertedRows is addToFragment for an insert that uses t's defaults and fires its triggers.
func (p *planner) addInsertedRows(ctx context.Context, t *table, owner *unit, liveColumns map[string]string) (*fragment, error) {
	added := p.addToFragment(t, owner, liveColumns)
	p.addGenerations(generation{owner: owner, target: t}, routine.Traits{ReadsClock: t.defaultTraits.ReadsClock}, t.sequenceOIDs)
	if t.isLocal {
		return added, nil
	}
	rows := piece{table: t, fragment: added}
	var err error
	// The lookups of an earlier insert can rely on liveColumns that this one lacks, so each insert gets its own.
	if added.isAddingTriggers {
		for index := 0; err == nil && index < len(added.triggers); index++ {
			err = p.addTriggerLookups(ctx, rows, added.triggers[index], added.triggers)
		}
		return added, err
	}
	added.isAddingTriggers = true
	defer func() { added.isAddingTriggers = false }()
	added.triggers, err = p.inspectTriggers(ctx, t, p.program.Catalog.ListLeaves(t.OID), routine.Writes{Inserts: true})
	if err != nil {
		return nil, err
	}
	for _, trigger := range added.triggers {
		p.mirrorRestriction = "it fires an INSERT trigger"
		maps.DeleteFunc(added.liveColumns, func(name, _ string) bool { return slices.Contains(trigger.AssignedColumns, name) })
	}
	return added, p.addTriggers(ctx, rows, added.triggers)
}

func (f *fragment) listOriginKey() []string {
	if f.owner.table == nil {
		return nil
	}
	var key []string
	for _, keyName := range f.owner.table.Key {
		index := slices.IndexFunc(f.table.Columns, func(column catalog.Column) bool { return f.liveColumns[column.Name] == keyName })
		if index < 0 {
			return nil
		}
		key = append(key, f.table.Columns[index].Name)
	}
	return key
}

// listCopiedFragments returns the unit's fragments that go into a copy.
func (u *unit) listCopiedFragments() []*fragment {
	return slices.DeleteFunc(slices.Clone(u.fragments), func(f *fragment) bool { return !f.table.isSwapped() })
}

// formatCopyRemoval returns a statement that deletes from the copy the rows whose origins removal deletes.
func (f *fragment) formatCopyRemoval(w workspace, removal string) string {
	return fmt.Sprintf(`WITH removed AS (%s RETURNING *) %s`, removal, f.table.formatCopyDeletion(w, "removed"))
}

// listStores stages rows, a FROM item with the fragment's columns.
func (f *fragment) listStores(w workspace, rows string) []string {
	return []string{f.table.formatStore(w, rows), f.table.expand(`INSERT INTO %s SELECT %s, {key} FROM %s`, f.getOriginsName(w), originColumn, rows)}
}
