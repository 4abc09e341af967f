package overwrite

// This file is the landing's part of searches.go.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// ComparesSearchedRows reports whether a search of root can make an insert into it break the rule.
func (r *Rule) ComparesSearchedRows(root *catalog.Table) bool {
	if r.Baseline != nil {
		return len(r.bindSearches(root)) > 0
	}
	return r.mayInsert(root) && !r.allowsTable(root) && (r.Analysis.HasHiddenReads || len(r.Analysis.Inserts[root.QualifiedName].Searches) > 0)
}

// bindSearches returns the searches that can refuse a landing's insert into root. One without a comparable list covers no group.
func (r *Rule) bindSearches(root *catalog.Table) (searches []*boundSearch) {
	if r.Baseline == nil || !r.mayInsert(root) || r.allowsTable(root) {
		return nil
	}
	var rehearsed []SearchBaseline
	table := r.Baseline.findTable(root)
	if table != nil {
		rehearsed = slices.Clip(table.Searches)
	}
	// Hidden code that the rehearsal did not reach can search any table.
	_, hasVisibleInsert := r.Analysis.Inserts[root.QualifiedName]
	if !hasVisibleInsert && len(rehearsed) == 0 && (table == nil || !table.HasInserts && !table.isUnknown) {
		rehearsed = append(rehearsed, *r.newSearchBaseline(root, Search{IsHidden: true, IgnoresUpdates: true}))
	}
	for _, search := range r.Analysis.Inserts[root.QualifiedName].Searches {
		isRehearsed := slices.ContainsFunc(rehearsed, func(other SearchBaseline) bool {
			return !other.IsHidden && slices.Equal(other.EquatedColumns, search.EquatedColumns) && other.IgnoresUpdates == search.IgnoresUpdates
		})
		if !isRehearsed {
			rehearsed = append(rehearsed, *r.newSearchBaseline(root, search))
		}
	}
	for index := range rehearsed {
		bound, format := r.bindSearch(root, &rehearsed[index])
		hasDroppedColumn := slices.ContainsFunc(bound.ListedRows.ListColumns(), func(name string) bool { return root.FindColumn(name) < 0 })
		if format != bound.Format || hasDroppedColumn {
			bound, _ = r.bindSearch(root, r.newSearchBaseline(root, bound.Search))
		}
		if bound.canRefuse() && !r.allowsColumns(root, bound.DirectiveColumns) {
			searches = append(searches, bound)
		}
	}
	return searches
}

// searchedPair is a hashPair of one search. For a group, its second hash is zero.
type searchedPair struct {
	search *boundSearch
	pair   hashPair
}

func (p searchedPair) getGroup() searchedPair {
	clear(p.pair[keyHashBytes:])
	return p
}

// listRows returns the listed rows of the group of p.
func (p searchedPair) listRows() hashPairList {
	return p.search.RowHashes.selectPairs(p.pair[:keyHashBytes])
}

// unverifiedInsert is the first insert into a group with listed rows that the rehearsal did not make.
type unverifiedInsert struct {
	groupValues []value
	violation   *violation
}

// searchComparison has at most one entry for each hash of the baseline.
type searchComparison struct {
	// insertCounts counts the inserts that equal one of the rehearsal.
	insertCounts map[searchedPair]int
	// ownRowCounts counts the listed rows that the landing has updated or deleted itself.
	ownRowCounts map[searchedPair]int
	// unverifiedInserts is by group.
	unverifiedInserts map[searchedPair]unverifiedInsert
}

func newSearchComparison() searchComparison {
	return searchComparison{insertCounts: map[searchedPair]int{}, ownRowCounts: map[searchedPair]int{}, unverifiedInserts: map[searchedPair]unverifiedInsert{}}
}

func (c searchComparison) clone() searchComparison {
	return searchComparison{insertCounts: maps.Clone(c.insertCounts), ownRowCounts: maps.Clone(c.ownRowCounts), unverifiedInserts: maps.Clone(c.unverifiedInserts)}
}

// recordOwnSearchedRow takes the values of a row before the landing's first write.
func (r *Recorder) recordOwnSearchedRow(root *table, row []value) {
	for _, search := range root.searches {
		pair := search.hashRow(row, search.rowColumns)
		if len(search.RowHashes.selectPairs(pair[:])) > 0 {
			r.comparison.searches.ownRowCounts[searchedPair{search, pair}]++
		}
	}
}

// compareSearchedInsert takes a row that the landing inserts into leaf.
func (r *Recorder) compareSearchedInsert(root *table, leaf *catalog.Table, row []value) {
	state := r.comparison.searches
	for _, search := range root.searches {
		insert := searchedPair{search, search.hashInsert(row, r.clock)}
		hasListedRows := len(insert.listRows()) > 0
		if !hasListedRows && search.isComplete() || matchesAll(search.DirectiveColumns, func(name string) bool { return r.rule.hasDirective(leaf, name) }) {
			continue
		}
		isComparable := !r.IsPartial || !search.OmitsGeneratedKeys
		if isComparable && state.insertCounts[insert] < search.InsertHashes.selectPairs(insert.pair[:]).countPairs() {
			state.insertCounts[insert]++
			continue
		}
		found := &violation{table: root, key: root.formatRowKey(row), insertion: insertionAfterUnverifiedSearch}
		for _, name := range search.DirectiveColumns {
			found.columns = append(found.columns, column{name: name})
		}
		found.current = row[max(0, root.FindColumn(search.DirectiveColumns[0]))]
		groupValues := (&insertedKey{columns: search.groupColumns}).selectValues(row)
		if search.OmitsUnreadRows && search.CoveredGroups.IsAll() {
			r.comparison.addUnlistedInsert(found, nil)
		}
		isCovered := search.coversGroup(groupValues)
		if hasListedRows || !isCovered || search.OmitsUnreadRows {
			r.comparison.addOtherTableTests(found, &search.Search)
		}
		switch {
		case !isCovered:
			r.comparison.addUnlistedInsert(found, search.listFeedColumns(search.RowColumns))
		case hasListedRows:
			state.unverifiedInserts[insert.getGroup()] = unverifiedInsert{groupValues, found}
		}
		r.comparison.summary = nil
	}
}

// coversGroup reports whether s.RowHashes has every row that had groupValues.
func (s *boundSearch) coversGroup(groupValues []value) bool {
	index := slices.Index(s.GroupColumns, s.MaximumColumn)
	return index >= 0 && s.groupColumns[index].isAbove(groupValues[index], s.Maximum) || isMatch(s.CoveredGroups, func() []string { return s.GroupColumns }, groupValues)
}

// verifySearchedRows lets each insert so far pass if no listed row of its group is gone. If it cannot read those rows, the insert becomes an unlisted one.
func (r *Recorder) verifySearchedRows(ctx context.Context, querier catalog.Querier, testRemoval RemovalTest) error {
	state := r.comparison.searches
	groups := map[*boundSearch][]searchedPair{}
	for group := range state.unverifiedInserts {
		r.comparison.summary = nil
		if state.hasAllRows(group, nil) {
			delete(state.unverifiedInserts, group)
		} else {
			groups[group.search] = append(groups[group.search], group)
		}
	}
	for _, searched := range groups {
		isIntact, err := state.testManyRows(ctx, searched, testRemoval)
		if err != nil {
			return err
		}
		if isIntact {
			for _, group := range searched {
				delete(state.unverifiedInserts, group)
			}
			continue
		}
		err = state.verifyGroups(ctx, querier, searched)
		if err != nil {
			return fmt.Errorf("read the rows that the change has searched for: %w", err)
		}
	}
	for group, insert := range state.unverifiedInserts {
		if insert.violation.insertion == insertionAfterUnverifiedSearch {
			r.comparison.addUnlistedInsert(insert.violation, group.search.listFeedColumns(group.search.RowColumns))
			delete(state.unverifiedInserts, group)
		}
	}
	return nil
}

// minFeedTestedRows is the number of rows whose query takes about as long as a wait for the change feed.
const minFeedTestedRows = 1000

// testManyRows applies testRemoval to groups, which belong to one search. It returns false if they have fewer than minFeedTestedRows.
func (c searchComparison) testManyRows(ctx context.Context, groups []searchedPair, testRemoval RemovalTest) (isIntact bool, err error) {
	rowCount := 0
	for _, group := range groups {
		rowCount += group.listRows().countPairs()
	}
	if rowCount < minFeedTestedRows {
		return false, nil
	}
	root := c.unverifiedInserts[groups[0]].violation.table
	search := groups[0].search
	return testRemoval.isIntact(ctx, root.feedTable, search.listFeedColumns(search.RowColumns))
}

// verifyGroups takes the keys of c.unverifiedInserts that belong to one search.
func (c searchComparison) verifyGroups(ctx context.Context, querier catalog.Querier, groups []searchedPair) error {
	if len(groups) > maxVerifiedRows {
		return nil
	}
	search := groups[0].search
	err := c.verifyGroupsAmong(ctx, querier, groups, search.ListedRows.FormatSQL())
	if err != nil || !search.IgnoresUpdates || search.ListedRows.IsAll() {
		return err
	}
	// An update can have made a listed row fail that condition.
	var remaining []searchedPair
	for _, group := range groups {
		if insert, isUnverified := c.unverifiedInserts[group]; isUnverified {
			insert.violation = new(*insert.violation)
			insert.violation.insertion = insertionAfterUnverifiedSearch
			c.unverifiedInserts[group] = insert
			remaining = append(remaining, group)
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return c.verifyGroupsAmong(ctx, querier, remaining, filter.All().FormatSQL())
}

// verifyGroupsAmong is verifyGroups for the rows that meet condition.
func (c searchComparison) verifyGroupsAmong(ctx context.Context, querier catalog.Querier, groups []searchedPair, condition string) error {
	search := groups[0].search
	for position, grouped := range search.groupColumns {
		var literals []string
		for _, group := range groups {
			if cell := c.unverifiedInserts[group].groupValues[position]; !cell.isNull {
				literals = append(literals, syntax.QuoteLiteral(cell.text))
			}
		}
		name := syntax.QuoteIdentifier(grouped.name)
		test := fmt.Sprintf("%s IN (%s)", name, strings.Join(append(literals, "NULL"), ", "))
		if len(literals) < len(groups) {
			test += " OR " + name + " IS NULL"
		}
		condition = fmt.Sprintf("(%s) AND (%s)", condition, test)
	}
	root := c.unverifiedInserts[groups[0]].violation.table
	pairs, isListed, err := search.listRowHashes(ctx, newLandingScanner(querier, root.Table), condition)
	if err != nil || !isListed {
		return err
	}
	liveCounts := make(map[hashPair]int, len(pairs))
	for _, pair := range pairs {
		liveCounts[pair]++
	}
	for _, group := range groups {
		insert := c.unverifiedInserts[group]
		insert.violation = new(*insert.violation)
		insert.violation.insertion = insertionAfterRemovedRow
		c.unverifiedInserts[group] = insert
		if c.hasAllRows(group, liveCounts) {
			delete(c.unverifiedInserts, group)
		}
	}
	return nil
}

// hasAllRows reports whether each listed row of group is among liveCounts, or among the rows that the landing has written.
func (c searchComparison) hasAllRows(group searchedPair, liveCounts map[hashPair]int) bool {
	rows := group.listRows()
	equalCount := 0
	for index := range rows.countPairs() {
		pair := rows.getPair(index)
		if index > 0 && pair != rows.getPair(index-1) {
			equalCount = 0
		}
		equalCount++
		if equalCount > liveCounts[pair]+c.ownRowCounts[searchedPair{group.search, pair}] {
			return false
		}
	}
	return true
}
