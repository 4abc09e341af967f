package series

// An earlier release stored a digest of the remaining keys with each part, instead of the lists of row_lists.go.
// It is verified once, for the interruption of the upgrade.

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// digestChunkKeyCount limits the keys that one snapshot of computeKeyDigest reads.
const digestChunkKeyCount = 200_000

// KeyDigests has the results of [Division.computeKeyDigest] that are expected while no key is added or removed.
type KeyDigests struct {
	// AfterLower is that of the keys above [KeyRange.Lower], and AfterUpper that of the keys above [KeyRange.Upper]. Both end at [KeyRange.End].
	AfterLower int64 `json:"after_lower,string"`
	AfterUpper int64 `json:"after_upper,string"`
}

// computeKeyDigest returns the XOR of the hashes of the keys in keyRange, which must have an Upper.
func (d *Division) computeKeyDigest(ctx context.Context, connection *pgx.Conn, keyRange KeyRange) (digest int64, err error) {
	settingScripts, err := d.listSettingScripts()
	if err != nil {
		return 0, err
	}
	for seed, script := range settingScripts {
		for remaining, isComplete := keyRange, false; !isComplete; {
			chunk := remaining
			var chunkDigest int64
			err = pgx.BeginTxFunc(ctx, connection, keyTransactionOptions, func(pgx.Tx) error {
				return runWithSettings(ctx, connection, script, func() error {
					upper, err := remaining.findKey(ctx, connection, "<", digestChunkKeyCount)
					if err != nil {
						return err
					}
					isComplete = upper == nil
					if !isComplete {
						chunk.Upper = upper
					}
					return connection.QueryRow(ctx, fmt.Sprintf(
						`SELECT coalesce(pg_catalog.bit_xor(pg_catalog.hashtextextended(ROW(%s)::pg_catalog.text COLLATE pg_catalog."C", %d)), 0) FROM %s WHERE %s`,
						chunk.Key.formatColumns("%s"), seed, chunk.Key.Table, chunk.formatCondition(""))).Scan(&chunkDigest)
				})
			})
			if err != nil {
				return 0, err
			}
			digest ^= chunkDigest
			remaining.Lower = chunk.Upper
		}
	}
	return digest, nil
}

// verifyKeyDigest returns a *model.Refusal if a key that has not landed was added or removed since the series began.
// parts is the argument of [FindNextStep].
func (d *Division) verifyKeyDigest(ctx context.Context, connection *pgx.Conn, parts []Part) error {
	var remaining KeyRange
	var expected *int64
	for _, part := range parts {
		switch {
		case part.Range.Digests == nil:
		case part.Verdict == model.StateLanded:
			remaining = KeyRange{Key: part.Range.Key, Lower: part.Range.Upper, Upper: part.Range.End}
			expected = &part.Range.Digests.AfterUpper
		case part.AfterID == "" && remaining.Lower == nil:
			remaining = KeyRange{Key: part.Range.Key, Upper: part.Range.End}
			expected = &part.Range.Digests.AfterLower
		}
	}
	if expected == nil {
		return nil
	}
	err := remaining.Key.VerifySignature(ctx, connection)
	if err != nil {
		return err
	}
	actual, err := d.computeKeyDigest(ctx, connection, remaining)
	if err != nil || actual == *expected {
		return convertQueryError(err, d.key)
	}
	return newInterruptionRefusal(remaining, "the remaining keys of "+d.key.Table+" differ from those at the start of the series")
}
