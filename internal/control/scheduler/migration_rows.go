package scheduler

import (
	"context"
	"slices"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

// appendRowLog adds the rows of a later data change to total. Like one execution, a migration
// keeps none if they exceed the limits. It must precede mergeRehearsal.
func (r *migrationRehearsal) appendRowLog(ctx context.Context, total, later *store.Rehearsal) error {
	cipher, err := retryDuringOutage(ctx, func() (*encryption.Cipher, error) { return r.Pool.GetCipher(ctx) })
	if err != nil {
		return err
	}
	result := &total.Report.Result
	result.HasAllRows = result.HasAllRows && later.Report.Result.HasAllRows && result.CountWrites()+later.Report.Result.CountWrites() <= model.MaxStoredWrites
	// A viewer's privileges are checked by a table's name, which must denote one table.
	for name, oid := range later.TableOIDs {
		earlierOID, isKnown := total.TableOIDs[name]
		result.HasAllRows = result.HasAllRows && (!isKnown || earlierOID == oid)
	}
	total.RowLog = slices.Concat(total.RowLog, later.RowLog)
	if result.HasAllRows {
		byteCount, err := measureRowLog(cipher, total.RowLog)
		if err != nil {
			return err
		}
		result.HasAllRows = byteCount <= model.MaxStoredRowBytes
	}
	if !result.HasAllRows {
		total.RowLog = nil
	}
	return nil
}

// measureRowLog returns the length of the old and new rows in ciphertexts.
func measureRowLog(cipher *encryption.Cipher, ciphertexts [][]byte) (byteCount int, err error) {
	for _, ciphertext := range ciphertexts {
		chunk, err := cipher.Decrypt(ciphertext)
		if err != nil {
			return 0, err
		}
		writes, err := rowlog.DecodeChunk(nil, chunk, nil)
		if err != nil {
			return 0, err
		}
		for _, write := range writes {
			for _, record := range []*string{write.Before, write.After} {
				if record != nil {
					byteCount += len(*record)
				}
			}
		}
	}
	return byteCount, nil
}
