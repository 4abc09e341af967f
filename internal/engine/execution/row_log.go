package execution

import (
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// RowLogLimit is the Options.KeptWriteLimit of an execution whose rows are stored for review and undo.
var RowLogLimit = WriteLimit{Count: model.MaxStoredWrites, Bytes: model.MaxStoredRowBytes}

// QueueRowLog stores the writes since its last call, in this transaction. A landing
// calls it last in the batch of its verdict. An earlier call shortens that one, and
// QueueOwnWrites must follow it.
func (t *Transaction) QueueRowLog(batch *pgx.Batch, proposalID string) {
	if !t.keepsWrites() {
		return
	}
	writes := t.capture.keptWrites[t.capture.storedWriteCount:]
	t.QueueRows(batch, proposalID, t.program.convertWrites(writes))
	t.capture.storedWriteCount = len(t.capture.keptWrites)
}

// QueueRows is QueueRowLog for the given writes, which the transaction need not have captured.
func (t *Transaction) QueueRows(batch *pgx.Batch, proposalID string, writes []rowlog.Write) {
	for _, chunk := range encryptWrites(t.options.Cipher, writes, t.options.RehearsedRows) {
		t.capture.storedChunkCount++
		batch.Queue(`SELECT pgland.insert_row_chunk($1, $2, $3, $4)`, t.Secret, proposalID, t.capture.storedChunkCount, chunk)
	}
}

// CountUnstoredWrites returns the number of writes that QueueRowLog would store.
func (t *Transaction) CountUnstoredWrites() int {
	return len(t.capture.keptWrites) - t.capture.storedWriteCount
}

// EncryptRowLog returns the contents of pgland.row_chunks for writes.
func (p *Program) EncryptRowLog(cipher *encryption.Cipher, writes []RowWrite, rehearsed rowlog.Dictionary) [][]byte {
	return encryptWrites(cipher, p.convertWrites(writes), rehearsed)
}

func encryptWrites(cipher *encryption.Cipher, writes []rowlog.Write, rehearsed rowlog.Dictionary) (chunks [][]byte) {
	encoder := rowlog.Encoder{Dictionary: rehearsed}
	for index, write := range writes {
		isFull := encoder.Append(write)
		if isFull || index == len(writes)-1 {
			chunks = append(chunks, cipher.Encrypt(encoder.TakeChunk()))
		}
	}
	return chunks
}

// DescribeLoggedTable returns the description of the stored records of leaf, whose root table is root.
func DescribeLoggedTable(root, leaf *catalog.Table) *rowlog.Table {
	table := &rowlog.Table{Name: root.QualifiedName, Columns: leaf.ListColumnNames(), Key: root.Key, IsReadable: true, OID: root.OID, FileNode: leaf.FileNode}
	for _, column := range leaf.Columns {
		table.ColumnNumbers = append(table.ColumnNumbers, root.Columns[root.FindColumn(column.Name)].Number)
		table.ColumnTypes = append(table.ColumnTypes, rowlog.DescribeType(column.TypeOID, column.TypeName, column.TypeMembers))
		table.ColumnVersions = append(table.ColumnVersions, root.ColumnVersions[root.FindColumn(column.Name)])
		if column.IsVirtual {
			table.VirtualColumns = append(table.VirtualColumns, column.Name)
		}
	}
	return table
}

func (p *Program) convertWrites(writes []RowWrite) []rowlog.Write {
	converted := make([]rowlog.Write, len(writes))
	tables := map[uint32]*rowlog.Table{}
	statementIndex := analyzer.InTrigger
	for index, write := range writes {
		table := tables[write.Table.OID]
		if table == nil {
			table = DescribeLoggedTable(p.Catalog.GetTable(write.Table.RootOID), write.Table)
			tables[write.Table.OID] = table
		}
		stored := rowlog.Write{Table: table, IsFromTrigger: write.StatementIndex == analyzer.InTrigger, Before: write.Before, After: write.After}
		if !stored.IsFromTrigger {
			stored.StartsStatement = write.StatementIndex != statementIndex
			statementIndex = write.StatementIndex
		}
		converted[index] = stored
	}
	return converted
}
