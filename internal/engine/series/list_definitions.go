package series

// This file chooses how the rows of each table are listed, and reads them.

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

const (
	// chunkRowCount limits the rows that one snapshot reads, and that one record has.
	chunkRowCount = 50_000
	// maxParentCount limits the rows of a [parentMap] at the start of the series, and again those that it gets later.
	maxParentCount = 10_000_000
	// valueSeparator joins the texts of a row's columns. No text of PostgreSQL has it.
	valueSeparator = "\x00"
	// feedFormatSQL completes keyFormatSQL to the settings under which the change feed prints values.
	feedFormatSQL = `SET LOCAL TimeZone = UTC; SET LOCAL bytea_output = hex;`
)

// listKind says what a list has for each row. It is stored.
type listKind string

const (
	// listKeys has the unique key of a table in which that includes the series' key.
	listKeys listKind = "keys"
	// listParents has the unique key of another table, and the series' key in that row.
	listParents listKind = "parents"
	// listVersions has a digest of the row versions for each value of the series' key. It serves a table without a usable unique key.
	listVersions listKind = "versions"
	// listNothing is listVersions for a role that cannot read xmin.
	listNothing listKind = "nothing"
	// listUpdates has no row. It replaces the previous two for a table that the file does not change by the key, and any update of it stops the series.
	listUpdates listKind = "updates"
)

// listDefinition describes the list of the rows of one table that the role sees after Script. It is stored.
type listDefinition struct {
	Kind  listKind
	Table string
	// KeyColumns have the series' key or, with IsIndirect, are the table's join columns. Only listParents and listUpdates can have the latter.
	KeyColumns []string
	IsIndirect bool
	// Identity is the unique key that orders the list. Without one it is KeyColumns.
	Identity []string
	// StableIndexes is [seal.MoveSource.StableIndexes] for listParents.
	StableIndexes []int
	Script        string
	// Signature is the result of readSignature.
	Signature      string
	HasRowSecurity bool
	// Storage is from the start of the series.
	Storage storageVersions
}

// storageVersions describes a table's files, and the catalog rows of some columns. A conversion of those columns' values changes both.
type storageVersions struct{ Files, Columns string }

func (l listDefinition) readStorageVersions(ctx context.Context, querier catalog.Querier) (versions storageVersions, err error) {
	err = querier.QueryRow(ctx, `
		SELECT ARRAY(SELECT relfilenode FROM pg_catalog.pg_class WHERE oid = target OR oid IN (SELECT relid FROM pg_catalog.pg_partition_tree(target)) ORDER BY oid)::pg_catalog.text,
		  ARRAY(SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid = target AND attname = ANY ($2::pg_catalog.name[]) ORDER BY attnum)::pg_catalog.text
		FROM pg_catalog.to_regclass($1) target`, l.Table, l.listColumns()).Scan(&versions.Files, &versions.Columns)
	return versions, err
}

func (d *Division) defineBatchList() listDefinition {
	return listDefinition{Kind: listKeys, Table: d.key.Table, KeyColumns: d.key.Columns, Identity: d.key.Columns, HasRowSecurity: d.table.HasRowSecurity}
}

func (d *Division) findListedTable(definition listDefinition) *catalog.Table {
	index := slices.IndexFunc(d.tables.Tables, func(table *catalog.Table) bool { return table.QualifiedName == definition.Table })
	if index < 0 {
		return nil
	}
	return d.tables.Tables[index]
}

func (l listDefinition) listColumns() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.KeyColumns, l.Identity))))
}

// readSignature identifies the table, and the types and collations of the listed columns. Unlike [Key.Signature], it allows SET NOT NULL.
func (l listDefinition) readSignature(ctx context.Context, querier catalog.Querier) (signature string, err error) {
	err = querier.QueryRow(ctx, `SELECT ARRAY(SELECT ROW(attrelid, attnum, atttypid, attcollation) FROM pg_catalog.pg_attribute
		WHERE attrelid = pg_catalog.to_regclass($1) AND attname = ANY ($2::pg_catalog.name[]) ORDER BY attname)::pg_catalog.text`, l.Table, l.listColumns()).Scan(&signature)
	return signature, err
}

// defineLists returns the batch table's lists, and then those of the tables that the file updates, deletes from or joins.
func (d *Division) defineLists(ctx context.Context, connection *pgx.Conn) (definitions []listDefinition, err error) {
	addLists := func(definition listDefinition, scripts []string) {
		for _, definition.Script = range scripts {
			definitions = append(definitions, definition)
		}
	}
	batchScripts, err := d.listSettingScripts()
	if err != nil {
		return nil, err
	}
	batchList := d.defineBatchList()
	batchList.Signature, err = batchList.readSignature(ctx, connection)
	if err == nil {
		batchList.Storage, err = batchList.readStorageVersions(ctx, connection)
	}
	if err != nil {
		return nil, err
	}
	addLists(batchList, batchScripts)
	usesByOID, err := d.listTableUses()
	if err != nil {
		return nil, err
	}
	for _, oid := range slices.Sorted(maps.Keys(usesByOID)) {
		uses := usesByOID[oid]
		isChanged := uses.target != nil && uses.keyColumns != nil
		table := uses.target
		keyColumns := uses.keyColumns
		if !isChanged {
			table = uses.joined
			keyColumns = uses.joinedColumns
		}
		if table == nil {
			continue
		}
		scripts := []string{""}
		if table.HasRowSecurity {
			scripts, err = d.listStatementScripts(table)
			if err != nil {
				return nil, err
			}
		}
		definition, err := d.defineJoinedList(ctx, connection, table, keyColumns, !isChanged && uses.isIndirect, scripts)
		if err != nil {
			return nil, err
		}
		if !isChanged && !definition.hasIdentity() {
			definition.Kind = listUpdates
		}
		addLists(definition, scripts)
	}
	return definitions, nil
}

func (l listDefinition) hasIdentity() bool { return l.Kind == listKeys || l.Kind == listParents }

// hasObservableIdentity reports whether the change feed has the unique key and the new keyColumns of each write to table.
func (d *Division) hasObservableIdentity(table *catalog.Table, keyColumns []string) bool {
	isGenerated := func(name string) bool {
		index := table.FindColumn(name)
		return index < 0 || table.Columns[index].IsGenerated
	}
	return len(table.Key) > 0 && (table.Kind == catalog.KindPartitioned || len(table.ChildOIDs) == 0) &&
		canObserveKey(d.tables, table) && !slices.ContainsFunc(keyColumns, isGenerated)
}

// stableIndexesSQL returns the positions in $2 of the columns that no partition key of the table $1 has, or NULL unless that is partitioned.
const stableIndexesSQL = `
	SELECT pg_catalog.array_agg(position::integer - 1 ORDER BY position) FROM pg_catalog.unnest($2::pg_catalog.name[]) WITH ORDINALITY listed (name, position)
	WHERE EXISTS (SELECT FROM pg_catalog.pg_partitioned_table WHERE partrelid = $1::pg_catalog.oid) AND NOT EXISTS (
	  SELECT FROM pg_catalog.pg_partition_tree($1::pg_catalog.oid) JOIN pg_catalog.pg_partitioned_table ON partrelid = relid
	    JOIN pg_catalog.pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs) WHERE attname = name)`

// getStablePart returns the columns of an identity that a move to another partition keeps.
func (l listDefinition) getStablePart(identity string) string {
	values := splitValues(identity)
	stable := make([]string, len(l.StableIndexes))
	for position, index := range l.StableIndexes {
		stable[position] = values[index]
	}
	return joinValues(stable)
}

func (d *Division) defineJoinedList(
	ctx context.Context, connection *pgx.Conn, table *catalog.Table, keyColumns []string, isIndirect bool, scripts []string,
) (listDefinition, error) {
	definition := listDefinition{
		Kind: listNothing, Table: table.QualifiedName, KeyColumns: keyColumns, IsIndirect: isIndirect, Identity: keyColumns, HasRowSecurity: table.HasRowSecurity,
	}
	var canReadTable, canReadKeys bool
	err := connection.QueryRow(ctx, `SELECT pg_catalog.has_table_privilege($1::pg_catalog.oid, 'SELECT'),
		pg_catalog.bool_and(pg_catalog.has_column_privilege($1::pg_catalog.oid, name, 'SELECT')) FROM pg_catalog.unnest($2::pg_catalog.text[]) name`,
		table.OID, slices.Concat(table.Key, keyColumns)).Scan(&canReadTable, &canReadKeys)
	hasIdentity := canReadKeys && d.hasObservableIdentity(table, keyColumns)
	includesKey := !isIndirect && sliceset.ContainsAll(table.Key, keyColumns)
	for index := 0; err == nil && hasIdentity && !includesKey && index < len(scripts); index++ {
		err = readWithScript(ctx, connection, scripts[index], func() error {
			return connection.QueryRow(ctx, fmt.Sprintf(`SELECT NOT EXISTS (SELECT FROM %s OFFSET %d)`, table.QualifiedName, maxParentCount)).Scan(&hasIdentity)
		})
	}
	switch {
	case err != nil:
		return definition, err
	case hasIdentity && includesKey:
		definition.Kind = listKeys
		definition.Identity = table.Key
	case hasIdentity:
		definition.Kind = listParents
		definition.Identity = table.Key
		err = connection.QueryRow(ctx, stableIndexesSQL, table.OID, table.Key).Scan(&definition.StableIndexes)
	case canReadTable:
		definition.Kind = listVersions
	}
	if err == nil {
		definition.Signature, err = definition.readSignature(ctx, connection)
	}
	if err == nil {
		definition.Storage, err = definition.readStorageVersions(ctx, connection)
	}
	return definition, err
}

// verifyListDefinitions returns a *model.Refusal if a listed table was altered so that its rows cannot be followed.
func (d *Division) verifyListDefinitions(ctx context.Context, querier catalog.Querier, definitions []listDefinition) error {
	for _, definition := range definitions {
		signature, err := definition.readSignature(ctx, querier)
		if err != nil {
			return err
		}
		storage, err := definition.readStorageVersions(ctx, querier)
		if err != nil {
			return err
		}
		isConverted := storage.Files != definition.Storage.Files && storage.Columns != definition.Storage.Columns
		table := d.findListedTable(definition)
		if signature != definition.Signature || isConverted ||
			definition.hasIdentity() && (table == nil || !slices.Equal(table.Key, definition.Identity) || !d.hasObservableIdentity(table, definition.KeyColumns)) {
			return &model.Refusal{Reason: model.ReasonUnsupported, Table: definition.Table, Message: definition.describeAlteration()}
		}
	}
	return nil
}

func (l listDefinition) describeAlteration() string {
	return fmt.Sprintf("table %s or its key (%s) was altered during the series", l.Table, strings.Join(l.listColumns(), ", "))
}

// readWithScript calls read in a short read-only transaction, after script and with the output settings of the change feed.
func readWithScript(ctx context.Context, connection *pgx.Conn, script string, read func() error) error {
	return pgx.BeginTxFunc(ctx, connection, keyTransactionOptions, func(pgx.Tx) error {
		return runWithSettings(ctx, connection, script+feedFormatSQL, read)
	})
}

// rowChunk has consecutive rows of one list. It is stored.
type rowChunk struct {
	// Upper is the Identity of the last row, or nil if the chunk ends the scanned range.
	Upper []string
	// Identities has the joined columns of Identity of each row. For listVersions, the digest follows them.
	Identities []string
	// Keys is nil, except for listParents. Without IsIndirect, that omits the rows whose key has a NULL.
	Keys []string
}

// formatScan returns the query for the first chunkRowCount rows of bounds, whose key is the list's Identity.
func (l listDefinition) formatScan(bounds KeyRange) string {
	const textFormat = `pg_catalog.format('%%s', %s)` // Unlike a cast, this calls the type's output function.
	key := Key{Columns: l.KeyColumns}
	outputs := bounds.Key.formatColumns(textFormat)
	grouping := ""
	switch l.Kind {
	case listParents:
		outputs += ", " + key.formatColumns(textFormat)
		if l.IsIndirect { // The text of NULL is empty.
			key.Columns = l.Identity
		}
	case listVersions:
		outputs += `, pg_catalog.concat(pg_catalog.count(*), ' ', pg_catalog.sum(pg_catalog.hashtextextended(xmin::pg_catalog.text COLLATE pg_catalog."C", 0)))`
		grouping = "GROUP BY " + key.formatColumns("scanned.%s")
	default:
	}
	return fmt.Sprintf(`SELECT %s FROM %s scanned WHERE %s AND pg_catalog.num_nulls(%s) OPERATOR(pg_catalog.=) 0 %s ORDER BY %s LIMIT %d`,
		outputs, l.Table, bounds.formatCondition(""), key.formatColumns("%s"), grouping, bounds.Key.formatColumns("scanned.%s USING <"), chunkRowCount)
}

// scanRows calls read for the present rows whose Identity is above lower and up to upper. Each bound can be nil.
func (l listDefinition) scanRows(ctx context.Context, connection *pgx.Conn, lower, upper []string, read func(rowChunk) error) error {
	bounds := KeyRange{Key: Key{Columns: l.Identity}, Lower: lower, Upper: upper}
	identityCount := len(l.Identity)
	if l.Kind == listVersions {
		identityCount++
	}
	for {
		var chunk rowChunk
		err := readWithScript(ctx, connection, l.Script, func() error {
			rows, _ := connection.Query(ctx, l.formatScan(bounds))
			defer rows.Close()
			for rows.Next() {
				values := rows.RawValues()
				chunk.Identities = append(chunk.Identities, string(bytes.Join(values[:identityCount], []byte(valueSeparator))))
				if l.Kind == listParents {
					chunk.Keys = append(chunk.Keys, string(bytes.Join(values[identityCount:], []byte(valueSeparator))))
				}
			}
			return rows.Err()
		})
		if len(chunk.Identities) == chunkRowCount {
			chunk.Upper = splitValues(chunk.Identities[chunkRowCount-1])[:len(l.Identity)]
		}
		if err == nil {
			err = read(chunk)
		}
		if err != nil || chunk.Upper == nil {
			return err
		}
		bounds.Lower = chunk.Upper
	}
}

// getKey returns the series' key in an element of [rowChunk.Identities], except for listParents.
func (l listDefinition) getKey(identity string) []string {
	values := splitValues(identity)
	key := make([]string, len(l.KeyColumns))
	for index, name := range l.KeyColumns {
		key[index] = values[slices.Index(l.Identity, name)]
	}
	return key
}

func joinValues(values []string) string { return strings.Join(values, valueSeparator) }

func splitValues(joined string) []string { return strings.Split(joined, valueSeparator) }
