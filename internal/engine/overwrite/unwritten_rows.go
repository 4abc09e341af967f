package overwrite

// This file adds to a baseline what the rule needs to know about the rows that the rehearsal did not write.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// A search for values reads at most minSearchedRows rows, and searchedRowsPerWrite more for each write of the rehearsal.
const (
	minSearchedRows      = 100_000
	searchedRowsPerWrite = 10
)

// A list of keys has the same kind of limit.
const (
	minListedRows      = 20_000
	listedRowsPerWrite = 4
)

// FindEmptyColumns sets [ColumnBaseline.CoversAllValues] in baseline. querier is in the transaction of its rehearsal, which has made writeCount writes.
func (r *Rule) FindEmptyColumns(ctx context.Context, querier catalog.Querier, baseline Baseline, writeCount int64) error {
	for name, rehearsed := range baseline {
		for index := range rehearsed.Columns {
			summary := &rehearsed.Columns[index]
			if !summary.IsAtRisk || summary.HasValue && len(summary.AddedKeyHashes) == 0 {
				continue
			}
			err := querier.QueryRow(ctx, `SELECT pgland.has_only_own_values($1, $2, $3)`,
				rehearsed.OID, summary.Name, minSearchedRows+searchedRowsPerWrite*writeCount).Scan(&summary.CoversAllValues)
			if err != nil {
				return fmt.Errorf("search the column %s of %s for values: %w", summary.Name, name, err)
			}
		}
	}
	return nil
}

// keySearch finds the keys of one table at the end of a rehearsal.
type keySearch struct {
	querier  catalog.Querier
	root     *catalog.Table
	leafOIDs []uint32
	rowLimit int64
	keyLimit int
	inserts  InsertAnalysis
	// costLimit, unless it is zero, replaces rowLimit in isCheap.
	costLimit int64
	// insertedCount is that of root in the rehearsal, and generatedKeys the result of [Rule.listGeneratedKeys].
	insertedCount int64
	generatedKeys map[string]bool
	// readRows covers the rows that the change has read. It tests only columns of keys, which have indexes. keyReads has its part for each read.
	readRows filter.Filter
	keyReads []filter.Filter
	// readsNoTable is true if no customer's write can make the file insert another key than the rehearsal did.
	readsNoTable bool
	// foldsKey is the result of canFoldKey for the current key.
	foldsKey bool
}

// countReadRowsSQL returns the number of rows that the transaction has read from the tables $1.
const countReadRowsSQL = `SELECT coalesce(pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_returned(oid) OPERATOR(pg_catalog.+) pg_catalog.pg_stat_get_xact_tuples_fetched(oid)), 0)::pg_catalog.int8
	FROM (SELECT pg_catalog.unnest($1::pg_catalog.oid[]) UNION SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) ANY ($1)) relations (oid)`

// isSearched reports whether a search of root can precede an insert into it, in the execution with the footprint executed.
func (r *Rule) isSearched(root *catalog.Table, executed *footprint.Footprint) bool {
	return r.Analysis.Inserts[root.QualifiedName].IsSearched || slices.Contains(executed.HiddenScanTables, root.OID)
}

// countReadRows returns the work of the rehearsal, or 0 if no search precedes an insert.
func (r *Recorder) countReadRows(ctx context.Context, querier catalog.Querier, executed *footprint.Footprint) (rowCount int64, err error) {
	isSearched := func(root *catalog.Table) bool {
		return r.rule.isSearched(root, executed) && r.rule.ComparesInserts(root)
	}
	if !slices.ContainsFunc(r.rule.catalog.Tables, isSearched) {
		return 0, nil
	}
	var leafOIDs []uint32
	for _, read := range executed.Reads {
		if isReadOfChange(read) {
			leafOIDs = append(leafOIDs, executed.Tables[read.Table].Leaves...)
		}
	}
	err = querier.QueryRow(ctx, countReadRowsSQL, leafOIDs).Scan(&rowCount)
	return rowCount, err
}

// AddKeys sets Keys, Searches and RebuiltRowCount of each table in baseline, the result of BuildBaseline. querier
// is in the transaction of the rehearsal, which has the footprint executed, and the counts in result.
func (r *Recorder) AddKeys(ctx context.Context, querier catalog.Querier, baseline Baseline, executed *footprint.Footprint, result model.Result) error {
	readRowCount, err := r.countReadRows(ctx, querier, executed)
	if err != nil {
		return fmt.Errorf("count the rows that the rehearsal has read: %w", err)
	}
	builder := baselineBuilder{baseline: baseline}
	generatedKeys := r.rule.listGeneratedKeys(result)
	for _, root := range r.rule.catalog.Tables {
		inserts, hasVisibleInsert := r.rule.Analysis.Inserts[root.QualifiedName]
		insertedCount := findTableResult(result, root).Inserted
		if root.OID != root.RootOID || !hasVisibleInsert && insertedCount == 0 && !executed.ReadsTable(root.OID) {
			continue
		}
		search := keySearch{
			querier: querier, root: root, inserts: inserts, rowLimit: minListedRows + listedRowsPerWrite*result.CountWrites(), keyLimit: r.rule.Limits.KeyCount, readRows: filter.None(),
			insertedCount: insertedCount, generatedKeys: generatedKeys, readsNoTable: !r.rule.readsAnyTable(),
		}
		if r.rule.isSearched(root, executed) {
			search.rowLimit += min(listedRowsPerWrite*readRowCount, int64(search.keyLimit))
		}
		for _, leaf := range r.rule.catalog.ListLeaves(root.OID) {
			search.leafOIDs = append(search.leafOIDs, leaf.OID)
		}
		keys := r.rule.listInsertedKeys(root)
		if len(keys) > 0 && r.rule.mayRead(root) {
			search.setReadRows(executed, keys)
		}
		for _, key := range keys {
			search.foldsKey = canFoldKey(r.getTable(root), key, inserts)
			described, err := search.describeKey(ctx, key, r.getKeyRecord(r.getTable(root), key))
			if err != nil {
				return fmt.Errorf("list the keys of %s: %w", root.QualifiedName, err)
			}
			key.rehearsed = &described
			described.mayBeGenerated = r.mayBeGenerated(r.getTable(root), key)
			described.IsRead = hasVisibleInsert && !search.readRows.IsNone() && !r.rule.Analysis.HasHiddenReads
			rehearsed := builder.getTable(r.getTable(root))
			rehearsed.Keys = append(rehearsed.Keys, described)
		}
		for _, current := range r.rule.listExecutedSearches(root, executed) {
			described, err := r.describeSearch(ctx, &search, current, executed)
			if err != nil {
				return fmt.Errorf("list the searched rows of %s: %w", root.QualifiedName, err)
			}
			rehearsed := builder.getTable(r.getTable(root))
			rehearsed.Searches = append(rehearsed.Searches, described)
		}
		if insertedCount > 0 && r.rule.Analysis.HasHiddenWrites {
			builder.getTable(r.getTable(root)).HasInserts = true
		}
		if rehearsed := baseline[root.QualifiedName]; rehearsed != nil {
			rehearsed.FeedTable = new(footprint.DescribeTable(r.rule.catalog, root.OID))
		}
	}
	r.markRebuiltTables(baseline, result)
	clear(r.rehearsedRows)
	clear(r.keyRecords)
	return nil
}

func (s *keySearch) setReadRows(executed *footprint.Footprint, keys []insertedKey) {
	keyNames := slices.Concat(s.root.UniqueKeys...)
	for _, key := range keys {
		keyNames = append(keyNames, key.listColumnNames()...)
	}
	isUnscanned := !s.inserts.IsSearched && slices.Contains(executed.UnscannedTables, s.root.OID)
	for _, read := range executed.Reads {
		isDisproved := isUnscanned && read.Method == footprint.MethodPredicted
		if executed.Tables[read.Table].RootOID == s.root.OID && isReadOfChange(read) && !isDisproved {
			s.keyReads = append(s.keyReads, read.Filter.Project(func(name string) bool { return slices.Contains(keyNames, name) }))
		}
	}
	s.readRows = filter.Or(s.keyReads...)
}

func isReadOfChange(read footprint.Read) bool {
	isChange := func(origin footprint.Origin) bool { return origin.Part == footprint.PartChange }
	return !read.IsLocked && (len(read.Origins) == 0 || slices.ContainsFunc(read.Origins, isChange))
}

func (s *keySearch) describeKey(ctx context.Context, key insertedKey, record *keyRecord) (KeyBaseline, error) {
	described := KeyBaseline{Columns: key.listColumnNames(), Format: key.format}
	hashes, isListed, err := s.listIndexedHashes(ctx, key, "true")
	if isListed && s.foldsKey && len(record.foldedOldHashes) < s.keyLimit {
		described.IsFolded = true
		hashes = append(hashes, record.foldedOldHashes...)
	}
	isListed = isListed || s.readsNoTable
	needsFurtherRows := !isListed
	if err == nil && needsFurtherRows && !s.readRows.IsAll() && !s.readRows.IsNone() {
		hashes, isListed, err = s.listIndexedHashes(ctx, key, s.readRows.FormatSQL())
		described.CoveredRows = s.findCoveredRows(key)
	}
	isConstant := sliceset.ContainsAll(s.inserts.ConstantColumns, described.Columns)
	if err == nil && needsFurtherRows && !record.isTruncated && key.isExact && (!isConstant || !isListed && !s.readRows.IsNone()) {
		var prefixHashes []uint64
		prefixHashes, described.Prefix, err = s.listPrefixHashes(ctx, key, record.insertedPrefix)
		hashes = append(hashes, prefixHashes...)
	}
	if err != nil {
		return described, err
	}
	described.ExistingHashes = newHashList(slices.AppendSeq(hashes, maps.Keys(record.oldHashes)))
	for _, hash := range record.assignedHashes {
		if record.classifyHash(key, hash.ofValues, hash.leaf) {
			record.insertedHashes = append(record.insertedHashes, hash.ofInsertion)
		}
	}
	described.InsertedHashes = newHashList(record.insertedHashes)
	described.ReinsertedHashes = newHashList(record.reinsertedHashes)
	described.IsComplete = isListed && !record.isTruncated && (key.isExact || s.readRows.IsNone() && !described.IsFolded || len(described.ExistingHashes) == 0)
	isUnsearched := !s.inserts.IsSearched || described.CoveredRows.IsNone() ||
		len(record.insertedValues) > 0 && !record.mayHaveInserted(key, described.CoveredRows)
	described.IgnoresUpdates = s.readRows.IsNone() || described.IsComplete && isUnsearched
	if described.IsComplete && described.CoveredRows.IsAll() || record.isTruncated || !key.isExact || !key.isWhole || !key.columns[0].class.IsOrdered() {
		return described, nil
	}
	described.Maximum, err = s.findMaximum(ctx, key.columns[0])
	return described, err
}

// findMaximum returns the canonical form of the greatest value of indexed in the rows that the rehearsal has not written, or "".
func (s *keySearch) findMaximum(ctx context.Context, indexed column) (string, error) {
	var text *string
	err := s.querier.QueryRow(ctx, `SELECT pgland.find_greatest_unwritten_value($1, $2)`, s.root.OID, indexed.name).Scan(&text)
	if err != nil || text == nil {
		return "", err
	}
	maximum, isCanonical := indexed.class.Canonicalize([]byte(*text))
	if !isCanonical {
		return "", nil
	}
	return string(maximum), nil
}

// listPrefixHashes is listHashes for the rows whose first column of key begins as insertedPrefix does, as in "bonus-17".
// It returns the prefix that it has used, or "". Without a suitable index, the search reads the whole table.
func (s *keySearch) listPrefixHashes(ctx context.Context, key insertedKey, insertedPrefix string) (hashes []uint64, prefix string, err error) {
	// A digit usually begins the part that varies. Any other encoding could give a character outside ASCII another text.
	prefix = insertedPrefix
	if index := strings.IndexFunc(prefix, func(character rune) bool {
		return unicode.IsDigit(character) || character == '\\' || character > unicode.MaxASCII
	}); index >= 0 {
		prefix = prefix[:index]
	}
	first := s.root.Columns[key.columns[0].index]
	if prefix == "" || first.OutputFunction != "textout" && first.OutputFunction != "varcharout" {
		return nil, "", nil
	}
	var rowCount float64
	err = s.querier.QueryRow(ctx, `SELECT coalesce(pg_catalog.sum(reltuples), 0) FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.oid[])`, s.leafOIDs).Scan(&rowCount)
	condition := fmt.Sprintf(`starts_with(%s, %s)`, syntax.QuoteIdentifier(first.Name), syntax.QuoteLiteral(prefix))
	isCheap := rowCount <= float64(s.keyLimit)
	if err == nil && !isCheap {
		isCheap, err = s.isCheap(ctx, condition)
	}
	if err != nil || !isCheap {
		return nil, "", err
	}
	hashes, isListed, err := s.listIndexedHashes(ctx, key, condition)
	if !isListed {
		prefix = ""
	}
	return hashes, prefix, err
}

// listIndexedHashes is listHashes without the rows outside a partial index. The first search bounds the cost of the second.
func (s *keySearch) listIndexedHashes(ctx context.Context, key insertedKey, condition string) (hashes []uint64, isListed bool, err error) {
	hashes, isListed, err = s.listHashes(ctx, key, condition)
	if err != nil || !isListed || key.indexedRows == nil || key.indexedRows.IsAll() {
		return hashes, isListed, err
	}
	return s.listHashes(ctx, key, fmt.Sprintf("(%s) AND (%s)", condition, key.indexedRows.FormatSQL()))
}

// listHashes returns the hashes of key in the rows that meet condition, and that the rehearsal has not written. It returns false if they are too many or not readable.
func (s *keySearch) listHashes(ctx context.Context, key insertedKey, condition string) (hashes []uint64, isListed bool, err error) {
	isListed, err = s.scanUnwrittenRows(ctx, key.listColumnNames(), condition, func(values []value) {
		if hash, canCollide := key.hashValues(values); canCollide {
			hashes = append(hashes, hash)
		}
		if s.foldsKey {
			hashes = append(hashes, key.hashFoldedValues(values))
		}
	})
	return hashes, isListed, err
}

// scanUnwrittenRows calls visit with the columns names of each row that meets condition, and that the transaction has not written.
// It returns false if those rows are too many or not readable. visit must not keep its argument.
func (s *keySearch) scanUnwrittenRows(ctx context.Context, names []string, condition string, visit func([]value)) (isListed bool, err error) {
	isListed = true
	var record *string
	values := make([]value, len(names))
	result, _ := s.querier.Query(ctx, `SELECT pgland.escape_text(key) FROM pgland.list_unwritten_keys($1, $2, $3, $4, $5) key`,
		s.root.OID, names, condition, s.rowLimit, s.keyLimit)
	_, err = pgx.ForEachRow(result, []any{&record}, func() error {
		if record == nil {
			isListed = false
			return nil
		}
		scanner := rowlog.NewFieldScanner(*record)
		for position := range values {
			values[position].text, values[position].isNull, _ = scanner.ScanField()
		}
		visit(values)
		return nil
	})
	return isListed, err
}

// isCheap reports whether the search for the rows that meet condition, which may have no index, costs no more than s.rowLimit allows.
func (s *keySearch) isCheap(ctx context.Context, condition string) (isCheap bool, err error) {
	if condition == filter.All().FormatSQL() {
		return true, nil
	}
	err = s.querier.QueryRow(ctx, `SELECT pgland.is_search_cheap($1, $2, $3)`, s.root.OID, condition, cmp.Or(s.costLimit, s.rowLimit)).Scan(&isCheap)
	return isCheap, err
}
