package overwrite

// This file and search_comparison.go protect the rows that a change searches for before an insert, as in INSERT ... WHERE NOT EXISTS.
//
// The rehearsal lists the rows that a search can find. An insert that differs from each of the rehearsal's in any column passes only if all of them still exist.
// If it differs in a searched column or a constant, they must also have the same values in the columns that the search reads. Each of these tests has its own list.
// If the analysis proves that it equates columns with the inserted values, only the group of rows with those values counts.

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

const (
	// maxVerifiedRows limits the listed rows of one search that a landing reads again, inside its fence. Customers can add as many.
	maxVerifiedRows = 10_000
	// maxVerificationCost is keySearch.costLimit for that query. It allows a scan of about 50,000 rows.
	maxVerificationCost = 2500
)

// newLandingScanner returns a keySearch with the limits of a fence.
func newLandingScanner(querier catalog.Querier, root *catalog.Table) *keySearch {
	return &keySearch{querier: querier, root: root, rowLimit: 2 * maxVerifiedRows, keyLimit: 2 * maxVerifiedRows, costLimit: maxVerificationCost}
}

// Search stands for scans of a table that can decide an insert into it.
type Search struct {
	// EquatedColumns lists columns in which each row that they find has the inserted values.
	EquatedColumns []string `json:"equated_columns,omitempty"`
	// TestedColumns lists the columns of their conditions, and UsedColumns all that they read.
	TestedColumns []string `json:"tested_columns,omitempty"`
	UsedColumns   []string `json:"-"`
	// DecidingColumns lists further columns from which the file's updates can compute those.
	DecidingColumns []string `json:"-"`
	// IgnoresUpdates is true if only a deleted row counts. Two inserts then differ if any of their columns does.
	IgnoresUpdates bool `json:"ignores_updates,omitempty"`
	// Rows covers the rows that they find in any execution. Only a rehearsal needs it.
	Rows filter.Filter `json:"-"`
	// OtherTables lists the further tables that decide which rows they find. No list covers those.
	OtherTables []SearchedTable `json:"other_tables,omitempty"`
	// SpansInheritance is true if they can find a row of another table of the same inheritance hierarchy. No list then covers any group.
	SpansInheritance bool `json:"spans_inheritance,omitempty"`
	// IsHidden is true for the scans of code that the analysis does not see.
	IsHidden bool `json:"is_hidden,omitempty"`
}

// SearchedTable has the arguments of a [RemovalTest].
type SearchedTable struct {
	Table   footprint.Table `json:"table"`
	Columns []string        `json:"columns,omitempty"`
}

// AddOtherTable adds columnNames of table to s.OtherTables.
func (s *Search) AddOtherTable(table footprint.Table, columnNames []string) {
	index := slices.IndexFunc(s.OtherTables, func(other SearchedTable) bool { return other.Table.RootOID == table.RootOID })
	if index < 0 {
		index = len(s.OtherTables)
		s.OtherTables = append(s.OtherTables, SearchedTable{Table: table})
	}
	s.OtherTables[index].Columns = sliceset.Add(s.OtherTables[index].Columns, columnNames...)
}

// ListHierarchyOIDs returns the tables that share an ancestor with root by plain inheritance, including root. It is empty if there is no other.
func ListHierarchyOIDs(tables *catalog.Catalog, root *catalog.Table) (oids []uint32) {
	for _, parent := range tables.Tables {
		if len(parent.ChildOIDs) == 0 || parent.Kind == catalog.KindPartitioned {
			continue
		}
		if leaves := tables.ListLeaves(parent.OID); slices.Contains(leaves, root) {
			for _, leaf := range leaves {
				oids = sliceset.Add(oids, leaf.OID)
			}
		}
	}
	return oids
}

// SearchBaseline describes the rows that a [Search] could find at the rehearsal.
type SearchBaseline struct {
	Search
	// GroupColumns, RowColumns and InsertColumns list the columns that identify a group, a row and an insert.
	GroupColumns  []string `json:"group_columns,omitempty"`
	RowColumns    []string `json:"row_columns,omitempty"`
	InsertColumns []string `json:"insert_columns,omitempty"`
	// Format describes the types of GroupColumns and RowColumns.
	Format string `json:"format"`
	// DirectiveColumns lists the columns whose directives allow every insert. An empty name stands for the whole table.
	DirectiveColumns []string `json:"directive_columns"`
	// ListedRows is the condition of the rows in RowHashes, which has all rows of the groups in CoveredGroups.
	ListedRows    filter.Filter `json:"listed_rows,omitzero"`
	CoveredGroups filter.Filter `json:"covered_groups,omitzero"`
	RowHashes     hashPairList  `json:"row_hashes,omitempty"`
	// OmitsUnreadRows is true if there are no groups, and ListedRows has only the rows that the rehearsal read. A landing can search for others.
	OmitsUnreadRows bool `json:"omits_unread_rows,omitempty"`
	// InsertHashes has the group and the InsertColumns of each row that the rehearsal inserted, unless that group is known to have been empty.
	InsertHashes hashPairList `json:"insert_hashes,omitempty"`
	// OmitsGeneratedKeys is true if InsertColumns lacks a column with keys that the rehearsal generated, so that only the number of equal inserts is evidence.
	OmitsGeneratedKeys bool `json:"omits_generated_keys,omitempty"`
	// Maximum, unless it is empty, is the canonical form of the greatest value of MaximumColumn in the rows that RowHashes lacks.
	MaximumColumn string `json:"maximum_column,omitempty"`
	Maximum       string `json:"maximum,omitempty"`
}

// isComplete reports whether s.RowHashes has every row that any execution of the search could have found.
func (s *SearchBaseline) isComplete() bool { return s.CoveredGroups.IsAll() && !s.OmitsUnreadRows }

// listFeedColumns returns the argument of a [RemovalTest] for a table of which the search reads columnNames.
func (s *Search) listFeedColumns(columnNames []string) []string {
	if s.IgnoresUpdates {
		return nil
	}
	return columnNames
}

func (s *SearchBaseline) canRefuse() bool { return len(s.RowHashes) > 0 || !s.isComplete() }

// hashPair has the hash of a group, and that of one of its rows.
type hashPair [2 * keyHashBytes]byte

func newHashPair(groupHash, rowHash uint64) (pair hashPair) {
	binary.BigEndian.PutUint64(pair[:], groupHash)
	binary.BigEndian.PutUint64(pair[keyHashBytes:], rowHash)
	return pair
}

// hashPairList has sorted values of hashPair, which can repeat.
type hashPairList []byte

func newHashPairList(pairs []hashPair) (list hashPairList) {
	slices.SortFunc(pairs, func(left, right hashPair) int { return bytes.Compare(left[:], right[:]) })
	for _, pair := range pairs {
		list = append(list, pair[:]...)
	}
	return list
}

func (l hashPairList) countPairs() int { return len(l) / len(hashPair{}) }

func (l hashPairList) getPair(index int) hashPair { return hashPair(l[index*len(hashPair{}):]) }

// selectPairs returns the pairs that begin with prefix.
func (l hashPairList) selectPairs(prefix []byte) hashPairList {
	findBound := func(minimum int) int {
		return len(hashPair{}) * sort.Search(l.countPairs(), func(index int) bool {
			return bytes.Compare(l[index*len(hashPair{}):][:len(prefix)], prefix) >= minimum
		})
	}
	return l[findBound(0):findBound(1)]
}

// boundSearch is a [SearchBaseline] with the columns of a root table. It is immutable.
type boundSearch struct {
	*SearchBaseline
	groupColumns  []column
	rowColumns    []column
	insertColumns []column
}

// bindSearch also returns the current value of [SearchBaseline.Format].
func (r *Rule) bindSearch(root *catalog.Table, rehearsed *SearchBaseline) (bound *boundSearch, format string) {
	bindColumns := func(names []string) []column {
		key := r.newInsertedKey(root, selectExistingColumns(root, names), false, false)
		format += key.format
		return key.columns
	}
	bound = &boundSearch{SearchBaseline: rehearsed}
	bound.groupColumns = bindColumns(rehearsed.GroupColumns)
	bound.rowColumns = bindColumns(rehearsed.RowColumns)
	bound.insertColumns = r.newInsertedKey(root, selectExistingColumns(root, rehearsed.InsertColumns), false, false).columns
	return bound, format
}

// selectExistingColumns returns those of names that root has, in their order.
func selectExistingColumns(root *catalog.Table, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return root.FindColumn(name) < 0 })
}

// hashRow returns the hashes of the group of row and of its columns. A group ignores case and trailing spaces, as a search can.
func (s *boundSearch) hashRow(row []value, columns []column) hashPair {
	var encoded []byte
	for _, grouped := range s.groupColumns {
		text := row[grouped.index].text
		if canonical, isCanonical := grouped.class.Canonicalize([]byte(text)); isCanonical {
			text = string(canonical)
		}
		encoded = appendField(encoded, strings.ToLower(strings.ToUpper(strings.TrimSpace(text))))
	}
	groupHash := xxhash.Sum64(encoded)
	encoded = encoded[:0]
	for _, hashed := range columns {
		encoded = append(appendField(encoded, row[hashed.index].text), 0)
		if row[hashed.index].isNull {
			encoded[len(encoded)-1] = 1
		}
	}
	return newHashPair(groupHash, xxhash.Sum64(encoded))
}

// hashInsert is hashRow for s.insertColumns. It is the same for the current time of any execution, also with an offset.
func (s *boundSearch) hashInsert(row []value, clock Clock) hashPair {
	timeless := slices.Clone(row)
	for _, hashed := range s.insertColumns {
		if !slices.Contains(s.GroupColumns, hashed.name) {
			timeless[hashed.index].text = clock.removeCurrentTime(row[hashed.index], hashed.kind)
		}
	}
	return s.hashRow(timeless, s.insertColumns)
}

// listRowHashes returns the hashes of the rows that meet condition, and that the transaction has not written. It returns false if scanner cannot list them cheaply.
func (s *boundSearch) listRowHashes(ctx context.Context, scanner *keySearch, condition string) (pairs []hashPair, isListed bool, err error) {
	isListed, err = scanner.isCheap(ctx, condition)
	if err != nil || !isListed {
		return nil, false, err
	}
	row := make([]value, len(scanner.root.Columns))
	isListed, err = scanner.scanUnwrittenRows(ctx, s.RowColumns, condition, func(values []value) {
		for position, hashed := range s.rowColumns {
			row[hashed.index] = values[position]
		}
		pairs = append(pairs, s.hashRow(row, s.rowColumns))
	})
	return pairs, isListed, err
}

// rehearsedRows has the rows of one root table that a rehearsal has written. Only its footprint says which columns matter.
type rehearsedRows struct {
	// old has each row before its first write.
	old      []version
	inserted []version
	// isTruncated is true if old omits a row.
	isTruncated bool
	// hasDeletedInsert is true if the rehearsal may have deleted one of inserted. None of them then counts as rehearsed.
	hasDeletedInsert bool
}

// recordDeleteOfInsertedRow ignores an update.
func (r *Recorder) recordDeleteOfInsertedRow(write Write) {
	if root := r.getTable(write.Table); root.keepsRows && write.After == nil {
		rows := r.rehearsedRows[root.OID]
		rows.hasDeletedInsert = true
		r.rehearsedRows[root.OID] = rows
	}
}

func (r *Recorder) recordRehearsedRow(root *table, row version, isInserted bool) {
	if !root.keepsRows {
		return
	}
	rows := r.rehearsedRows[root.OID]
	switch {
	case r.rehearsedRowBytes > r.rule.Limits.TrackedBytes:
		rows.isTruncated = rows.isTruncated || !isInserted
	case isInserted:
		rows.inserted = append(rows.inserted, row)
	default:
		rows.old = append(rows.old, row)
	}
	r.rehearsedRowBytes += versionBytes + len(row.record)
	r.rehearsedRows[root.OID] = rows
}

// listExecutedSearches returns the searches of root in the rehearsal with the footprint executed, and a copy of each with IgnoresUpdates.
func (r *Rule) listExecutedSearches(root *catalog.Table, executed *footprint.Footprint) (searches []Search) {
	if !r.ComparesSearchedRows(root) {
		return nil
	}
	for _, search := range r.listVisibleAndHiddenSearches(root, executed) {
		if !search.IgnoresUpdates {
			searches = append(searches, search)
		}
		search.IgnoresUpdates = true
		searches = append(searches, search)
	}
	return searches
}

func (r *Rule) listVisibleAndHiddenSearches(root *catalog.Table, executed *footprint.Footprint) []Search {
	searches := slices.Clone(r.Analysis.Inserts[root.QualifiedName].Searches)
	hierarchyOIDs := ListHierarchyOIDs(r.catalog, root)
	hidden := Search{IsHidden: true, SpansInheritance: sliceset.ContainsAny(executed.HiddenScanTables, hierarchyOIDs)}
	if !hidden.SpansInheritance && !slices.Contains(executed.HiddenScanTables, root.OID) {
		return searches
	}
	for _, read := range executed.Reads {
		if isSearchOf(root, read, executed) && read.Method != footprint.MethodPredicted {
			hidden.TestedColumns = sliceset.Add(hidden.TestedColumns, slices.Concat(read.Columns, read.Filter.ListColumns())...)
			if read.HasAllColumns {
				hidden.TestedColumns = root.ListColumnNames()
			}
		}
	}
	for _, oid := range executed.HiddenScanTables {
		// Most other tables are sources of the inserted values, so only their deletes count.
		var columnNames []string
		if slices.Contains(hierarchyOIDs, oid) {
			columnNames = r.catalog.GetTable(oid).ListColumnNames()
		}
		if oid != root.OID && r.catalog.GetTable(oid) != nil {
			hidden.AddOtherTable(footprint.DescribeTable(r.catalog, oid), columnNames)
		}
	}
	return append(searches, hidden)
}

func isSearchOf(root *catalog.Table, read footprint.Read, executed *footprint.Footprint) bool {
	return executed.Tables[read.Table].RootOID == root.OID && isReadOfChange(read) && !read.IgnoresInserts
}

// findReadRows returns a superset of the rows of root that the change has read.
func findReadRows(root *catalog.Table, executed *footprint.Footprint) filter.Filter {
	filters := map[footprint.Method][]filter.Filter{}
	for _, read := range executed.Reads {
		if isSearchOf(root, read, executed) {
			filters[read.Method] = append(filters[read.Method], read.Filter)
		}
	}
	traced := filter.And(filter.Or(filters[footprint.MethodPredicted]...), filter.Or(filters[footprint.MethodObserved]...))
	return filter.Or(append(filters[""], traced)...).Project(func(name string) bool { return root.FindColumn(name) >= 0 })
}

// needsAllColumns reports whether only all stored columns identify a row of root for s. A captured row has no value for a virtual one.
func (s *Search) needsAllColumns(root *catalog.Table) bool {
	names := slices.Concat(s.TestedColumns, s.UsedColumns, s.DecidingColumns)
	return len(root.Key)+len(names) == 0 ||
		slices.ContainsFunc(root.Columns, func(definition catalog.Column) bool {
			return definition.IsVirtual && slices.Contains(names, definition.Name)
		})
}

// newSearchBaseline returns a baseline that covers no group.
func (r *Rule) newSearchBaseline(root *catalog.Table, search Search) *SearchBaseline {
	described := &SearchBaseline{Search: search, CoveredGroups: filter.None()}
	inserts := r.Analysis.Inserts[root.QualifiedName]
	needsAllColumns := search.needsAllColumns(root)
	for _, definition := range root.Columns {
		name := definition.Name
		hasKnownEquality := definition.IsDeterministic && (keyClasses[definition.OutputFunction] != "" || definition.OutputFunction == "citextout")
		isGrouped := hasKnownEquality && slices.Contains(search.EquatedColumns, name)
		isTested := isGrouped || slices.Contains(search.TestedColumns, name)
		isUsed := isTested || slices.Contains(search.UsedColumns, name)
		// Another execution gives the same insert another value in such a column.
		isVolatile := slices.Contains(inserts.GeneratedColumns, name) || r.Analysis.HasHiddenWrites && definition.HasDefault && slices.Contains(root.Key, name)
		if isGrouped {
			described.GroupColumns = append(described.GroupColumns, name)
		}
		isKey := slices.Contains(root.Key, name)
		isSearched := isTested || isUsed && len(search.EquatedColumns) == 0
		identifiesRow := isKey || isUsed || needsAllColumns || slices.Contains(search.DecidingColumns, name)
		identifiesInsert := isSearched || slices.Contains(inserts.ConstantColumns, name)
		if search.IgnoresUpdates {
			identifiesRow = isKey || isGrouped || len(root.Key)+len(search.EquatedColumns) == 0 && identifiesRow
			identifiesInsert = isUsed || !definition.IsGenerated
		}
		if identifiesRow && !definition.IsVirtual {
			described.RowColumns = append(described.RowColumns, name)
		}
		if identifiesInsert && !isVolatile {
			described.InsertColumns = append(described.InsertColumns, name)
		}
		if isSearched && !isVolatile {
			described.DirectiveColumns = append(described.DirectiveColumns, name)
		}
	}
	switch {
	case len(described.GroupColumns) > 0:
		described.DirectiveColumns = described.GroupColumns
	case len(described.DirectiveColumns) == 0:
		described.DirectiveColumns = []string{""}
	}
	_, described.Format = r.bindSearch(root, described)
	return described
}

// describeSearch lists all rows that search can find, or if they are too many, those that the rehearsal has read.
func (r *Recorder) describeSearch(ctx context.Context, keys *keySearch, search Search, executed *footprint.Footprint) (SearchBaseline, error) {
	root := r.getTable(keys.root)
	described := r.rule.newSearchBaseline(root.Table, search)
	bound, _ := r.rule.bindSearch(root.Table, described)
	written := r.rehearsedRows[root.OID]
	if written.hasDeletedInsert {
		written.inserted = nil
	}
	if search.IsHidden && keys.insertedCount == 0 { // Hidden code rarely inserts into the other tables that it scans.
		return *described, nil
	}
	scanner := *keys
	if len(described.GroupColumns) == 0 {
		scanner.keyLimit = maxVerifiedRows
	}
	described.ListedRows = search.Rows.Project(func(name string) bool { return root.FindColumn(name) >= 0 })
	coveredGroups := filter.All()
	pairs, isListed, err := bound.listRowHashes(ctx, &scanner, described.ListedRows.FormatSQL())
	if err == nil && !isListed {
		readRows := filter.And(described.ListedRows, findReadRows(root.Table, executed))
		coveredGroups = readRows.Project(func(name string) bool { return slices.Contains(described.GroupColumns, name) })
		pairs, isListed, err = bound.listRowHashes(ctx, &scanner, readRows.FormatSQL())
		if len(described.GroupColumns) == 0 {
			coveredGroups = filter.All()
			described.ListedRows = readRows
			described.OmitsUnreadRows = true
		}
	}
	if err != nil {
		return *described, err
	}
	oldPairs, err := hashVersions(root, written.old, described.ListedRows, func(row []value) hashPair { return bound.hashRow(row, bound.rowColumns) })
	if err != nil {
		return *described, err
	}
	described.RowHashes = newHashPairList(append(pairs, oldPairs...))
	if isListed && !written.isTruncated && !search.SpansInheritance {
		described.CoveredGroups = coveredGroups
	}
	if !described.canRefuse() {
		return *described, nil
	}
	isVerifiable := described.isComplete()
	if isVerifiable && len(described.GroupColumns) == 0 {
		isVerifiable, err = newLandingScanner(keys.querier, root.Table).isCheap(ctx, described.ListedRows.FormatSQL())
	}
	if err == nil && !isVerifiable { // No query could pass an insert that differs only by a generated key.
		described.InsertColumns, err = omitGeneratedKeys(root, described.InsertColumns, written.inserted, keys.generatedKeys)
		described.OmitsGeneratedKeys = len(described.InsertColumns) < len(bound.insertColumns)
		bound, described.Format = r.rule.bindSearch(root.Table, described)
	}
	if err != nil {
		return *described, err
	}
	insertPairs, err := hashVersions(root, written.inserted, filter.All(), func(row []value) hashPair { return bound.hashInsert(row, r.clock) })
	described.InsertHashes = newHashPairList(slices.DeleteFunc(insertPairs, func(pair hashPair) bool {
		return described.isComplete() && len(described.RowHashes.selectPairs(pair[:keyHashBytes])) == 0
	}))
	if err == nil && !described.CoveredGroups.IsAll() && !written.isTruncated && !search.SpansInheritance {
		err = bound.setMaximum(ctx, keys)
	}
	return *described, err
}

// listGeneratedKeys returns the set of values that the sampled inserts in result have in a key column with a default.
func (r *Rule) listGeneratedKeys(result model.Result) map[string]bool {
	isGenerated := map[string]bool{}
	for _, root := range r.catalog.Tables {
		for _, sample := range findTableResult(result, root).Samples {
			for _, name := range root.Key {
				if text := sample.After[name]; sample.Before == nil && text != nil && root.Columns[root.FindColumn(name)].HasDefault {
					isGenerated[*text] = true
				}
			}
		}
	}
	return isGenerated
}

// findTableResult returns zero counts if result has no write to root.
func findTableResult(result model.Result, root *catalog.Table) model.TableResult {
	index := slices.IndexFunc(result.Tables, func(counts model.TableResult) bool { return counts.Table == root.QualifiedName })
	if index < 0 {
		return model.TableResult{}
	}
	return result.Tables[index]
}

// omitGeneratedKeys returns names without the columns in which one of inserted has a value of generatedKeys.
// Sequences overlap, so that value must be the least if the column has integers.
func omitGeneratedKeys(root *table, names []string, inserted []version, generatedKeys map[string]bool) ([]string, error) {
	hasGeneratedKey := map[string]bool{}
	minimums := map[string]int64{}
	for _, current := range inserted {
		row, err := root.parseVersion(current)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			text := row[root.FindColumn(name)].text
			number, err := strconv.ParseInt(text, 10, 64)
			minimum, hasMinimum := minimums[name]
			if err != nil {
				hasGeneratedKey[name] = hasGeneratedKey[name] || generatedKeys[text]
			} else if !hasMinimum || number < minimum {
				minimums[name] = number
				hasGeneratedKey[name] = generatedKeys[text]
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return hasGeneratedKey[name] }), nil
}

// hashVersions returns the result of hashRow for each of versions that can match rows.
func hashVersions(root *table, versions []version, rows filter.Filter, hashRow func([]value) hashPair) (pairs []hashPair, err error) {
	matchValues := bindFilter(rows, root.ListColumnNames())
	for _, current := range versions {
		row, err := root.parseVersion(current)
		if err != nil {
			return nil, err
		}
		if matchValues(row) != filter.False {
			pairs = append(pairs, hashRow(row))
		}
	}
	return pairs, nil
}

// listIndexedColumnsSQL returns the columns with which the whole B-tree indexes of the table $1 begin.
const listIndexedColumnsSQL = `SELECT ARRAY(SELECT attname::pg_catalog.text FROM pg_catalog.pg_index
	JOIN pg_catalog.pg_attribute ON attrelid OPERATOR(pg_catalog.=) indrelid AND attnum OPERATOR(pg_catalog.=) indkey[0]
	WHERE indrelid OPERATOR(pg_catalog.=) $1 AND indisvalid AND indpred IS NULL AND pg_catalog.pg_index_column_has_property(indexrelid, 1, 'orderable'))`

// setMaximum sets s.Maximum if an index begins with an ordered column of the group.
func (s *boundSearch) setMaximum(ctx context.Context, keys *keySearch) error {
	var indexedNames []string
	err := keys.querier.QueryRow(ctx, listIndexedColumnsSQL, keys.root.OID).Scan(&indexedNames)
	index := slices.IndexFunc(s.groupColumns, func(grouped column) bool {
		return grouped.class.IsOrdered() && slices.Contains(indexedNames, grouped.name)
	})
	if err != nil || index < 0 {
		return err
	}
	s.MaximumColumn = s.groupColumns[index].name
	s.Maximum, err = keys.findMaximum(ctx, s.groupColumns[index])
	return err
}
