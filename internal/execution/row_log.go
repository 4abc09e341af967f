package execution

import (
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/internal/vault"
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
	for _, chunk := range t.program.EncryptRowLog(t.options.Cipher, writes, t.capture.isReadable, t.options.RehearsedRows) {
		t.capture.storedChunkCount++
		batch.Queue(`SELECT pgland.insert_row_chunk($1, $2, $3, $4)`, t.Secret, proposalID, t.capture.storedChunkCount, chunk)
	}
	t.capture.storedWriteCount = len(t.capture.keptWrites)
}

// EncryptRowLog returns the contents of pgland.row_chunks for writes. isReadable is Outcome.IsReadable.
func (p *Program) EncryptRowLog(cipher *vault.Cipher, writes []RowWrite, isReadable map[uint32]bool, rehearsed rowlog.Dictionary) (chunks [][]byte) {
	encoder := rowlog.Encoder{Dictionary: rehearsed}
	tables := map[uint32]*rowlog.Table{}
	statementIndex := footprint.InTrigger
	for index, write := range writes {
		table := tables[write.Table.OID]
		if table == nil {
			root := p.Catalog.GetTable(write.Table.RootOID)
			table = &rowlog.Table{Name: root.QualifiedName, Columns: write.Table.ListColumnNames(), Key: root.Key, IsReadable: isReadable[root.OID]}
			tables[write.Table.OID] = table
		}
		stored := rowlog.Write{Table: table, IsFromTrigger: write.StatementIndex == footprint.InTrigger, Before: write.Before, After: write.After}
		if !stored.IsFromTrigger {
			stored.StartsStatement = write.StatementIndex != statementIndex
			statementIndex = write.StatementIndex
		}
		isFull := encoder.Append(stored)
		if isFull || index == len(writes)-1 {
			chunks = append(chunks, cipher.Encrypt(encoder.TakeChunk()))
		}
	}
	return chunks
}
