package overwrite

// This file adds to a baseline what the rule needs to know about the rows that the rehearsal did not write.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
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
	// readRows covers the rows that the change has read.
	readRows filter.Filter
}

// AddKeys sets [TableBaseline.Keys] in baseline, the result of BuildBaseline. querier is in the transaction of
// the rehearsal, whose footprint is executed, and which has made writeCount writes.
func (r *Recorder) AddKeys(ctx context.Context, querier catalog.Querier, baseline Baseline, executed *footprint.Footprint, writeCount int64) error {
	builder := baselineBuilder{baseline: baseline}
	for _, root := range r.rule.catalog.Tables {
		_, hasVisibleInsert := r.rule.Analysis.Inserts[root.QualifiedName]
		if root.OID != root.RootOID || !hasVisibleInsert && !executed.ReadsTable(root.OID) {
			continue
		}
		search := keySearch{querier: querier, root: root, rowLimit: minListedRows + listedRowsPerWrite*writeCount, keyLimit: r.rule.Limits.KeyCount, readRows: filter.None()}
		for _, leaf := range r.rule.catalog.ListLeaves(root.OID) {
			search.leafOIDs = append(search.leafOIDs, leaf.OID)
		}
		keys := r.rule.listInsertedKeys(root)
		if len(keys) > 0 && r.rule.mayRead(root) {
			search.readRows = findReadRows(executed, root, keys)
		}
		for _, key := range keys {
			rehearsed := builder.getTable(r.getTable(root))
			described, err := search.describeKey(ctx, key, r.getKeyRecord(r.getTable(root), key))
			if err != nil {
				return fmt.Errorf("list the keys of %s: %w", root.QualifiedName, err)
			}
			described.IsRead = hasVisibleInsert && !search.readRows.IsNone() && !r.rule.Analysis.HasHiddenReads
			rehearsed.Keys = append(rehearsed.Keys, described)
		}
	}
	clear(r.keyRecords)
	return nil
}

// findReadRows returns a superset of the rows of root that the change has read. It tests only columns of keys, which have indexes.
func findReadRows(executed *footprint.Footprint, root *catalog.Table, keys []insertedKey) filter.Filter {
	keyNames := slices.Concat(root.UniqueKeys...)
	for _, key := range keys {
		keyNames = append(keyNames, key.listColumnNames()...)
	}
	isChange := func(origin footprint.Origin) bool { return origin.Part == footprint.PartChange }
	var filters []filter.Filter
	for _, read := range executed.Reads {
		if executed.Tables[read.Table].RootOID == root.OID && !read.IsLocked && (len(read.Origins) == 0 || slices.ContainsFunc(read.Origins, isChange)) {
			filters = append(filters, read.Filter.Project(func(name string) bool { return slices.Contains(keyNames, name) }))
		}
	}
	return filter.Or(filters...)
}

func (s *keySearch) describeKey(ctx context.Context, key insertedKey, record *keyRecord) (KeyBaseline, error) {
	described := KeyBaseline{Columns: key.listColumnNames(), Format: key.format}
	hashes, isListed, err := s.listHashes(ctx, key, "true")
	switch {
	case err != nil || isListed || s.readRows.IsAll():
	case s.readRows.IsNone():
		isListed = true
	default:
		hashes, isListed, err = s.listHashes(ctx, key, s.readRows.FormatSQL())
	}
	if err == nil && !isListed && !record.isTruncated && key.isExact {
		hashes, described.Prefix, err = s.listPrefixHashes(ctx, key, record.insertedPrefix)
	}
	if err != nil {
		return described, err
	}
	described.ExistingHashes = newHashList(slices.AppendSeq(hashes, maps.Keys(record.oldHashes)))
	described.InsertedHashes = newHashList(record.insertedHashes)
	described.IsComplete = isListed && !record.isTruncated && (key.isExact || s.readRows.IsNone() || len(described.ExistingHashes) == 0)
	if described.IsComplete || record.isTruncated || !key.isExact || !key.isWhole || !key.columns[0].class.IsOrdered() {
		return described, nil
	}
	var text *string
	err = s.querier.QueryRow(ctx, `SELECT pgland.find_greatest_unwritten_value($1, $2)`, s.root.OID, key.columns[0].name).Scan(&text)
	if err != nil || text == nil {
		return described, err
	}
	if maximum, isCanonical := key.columns[0].class.Canonicalize([]byte(*text)); isCanonical {
		described.Maximum = string(maximum)
	}
	return described, nil
}

// listPrefixHashes is listHashes for the rows whose first column of key begins as insertedPrefix does, as in "bonus-17".
// It returns the prefix that it has used, or "". The search reads the whole table.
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
	if err != nil || rowCount > float64(s.keyLimit) {
		return nil, "", err
	}
	hashes, isListed, err := s.listHashes(ctx, key, fmt.Sprintf(`starts_with(%s, %s)`, syntax.QuoteIdentifier(first.Name), syntax.QuoteLiteral(prefix)))
	if !isListed {
		prefix = ""
	}
	return hashes, prefix, err
}

// listHashes returns the hashes of key in the rows that meet condition, and that the rehearsal has not written. It returns false if they are too many or not readable.
func (s *keySearch) listHashes(ctx context.Context, key insertedKey, condition string) (hashes []uint64, isListed bool, err error) {
	isListed = true
	var record *string
	result, _ := s.querier.Query(ctx, `SELECT pgland.escape_text(key) FROM pgland.list_unwritten_keys($1, $2, $3, $4, $5) key`,
		s.root.OID, key.listColumnNames(), condition, s.rowLimit, s.keyLimit)
	_, err = pgx.ForEachRow(result, []any{&record}, func() error {
		if record == nil {
			isListed = false
			return nil
		}
		scanner := rowlog.NewFieldScanner(*record)
		values := make([]value, len(key.columns))
		for position := range values {
			values[position].text, values[position].isNull, _ = scanner.ScanField()
		}
		if hash, canCollide := key.hashValues(values); canCollide {
			hashes = append(hashes, hash)
		}
		return nil
	})
	return hashes, isListed, err
}
