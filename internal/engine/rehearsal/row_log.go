package rehearsal

import "github.com/pgland/pgland/internal/control/encryption"

// EncryptRowLog returns the chunks with every written row. It clears Result.HasAllRows
// if Result counts rows that the execution on the real tables did not write.
func (r *Rehearsal) EncryptRowLog(cipher *encryption.Cipher) [][]byte {
	if int64(len(r.outcome.RowWrites)) != r.Result.CountWrites() {
		r.Result.HasAllRows = false
		return nil
	}
	return r.Program.EncryptRowLog(cipher, r.outcome.RowWrites, nil)
}
