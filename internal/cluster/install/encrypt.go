package install

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// conversionPageCount is the number of a table's pages that one transaction encrypts.
const conversionPageCount = 8

// conversion encrypts the rows of table that schema version 19 stored as plaintext.
type conversion struct {
	table string
	// condition is true for a row that is still plaintext.
	condition string
	// inputs are text expressions. encrypt converts their values to the array $2 of assignments.
	inputs      string
	assignments string
	encrypt     func(cipher *encryption.Cipher, values []string) ([]string, error)
}

var recordedStatementConversion = conversion{
	"recorded_statements", `NOT content ? 'encrypted'`, `content::text`, `content = ($2::text[])[1]::jsonb`, encryptJSON,
}

// proposalConversions end with the proposals, so none is pending once each proposal has a source_hash.
var proposalConversions = []conversion{
	{"effects", `last_error <> '' AND NOT starts_with(last_error, '` + encryption.TextPrefix + `')`, `last_error`, `last_error = ($2::text[])[1]`, encryptTexts},
	{
		"effects", `NOT is_encrypted`, `key_digest, content::text`,
		`key_digest = ($2::text[])[1], content = ($2::text[])[2]::jsonb, is_encrypted = true`, encryptEffect,
	},
	newDocumentConversion("attempts", "attempt", (*encryption.Cipher).EncryptAttempt),
	newDocumentConversion("rehearsals", "report", (*encryption.Cipher).EncryptRehearsal),
	newDocumentConversion("verdicts", "result", (*encryption.Cipher).EncryptResult),
	newDocumentConversion("verdicts", "refusal", (*encryption.Cipher).EncryptRefusal),
	{"verdicts", `NOT attempts -> 0 ? 'encrypted'`, `attempts::text`, `attempts = ($2::text[])[1]::jsonb`, decodeAndEncrypt((*encryption.Cipher).EncryptAttempts)},
	{
		"rehearsals", `NOT starts_with(evidence::text, '{"encrypted"')`,
		// Nothing reads the evidence of a finished proposal.
		`CASE WHEN EXISTS (SELECT FROM pgland.verdicts v WHERE v.proposal_id = rehearsals.proposal_id) THEN '{}' ELSE evidence::text END`,
		`evidence = ($2::text[])[1]::json`, encryptJSON,
	},
	{
		"proposals", `source_hash IS NULL`, `encrypted_source, progress`,
		`source_hash = encode(sha256(convert_to(encrypted_source, 'UTF8')), 'hex'), encrypted_source = ($2::text[])[1], progress = ($2::text[])[2]`, encryptTexts,
	},
}

func newDocumentConversion[Record any](table, column string, encrypt func(*encryption.Cipher, Record) (json.RawMessage, error)) conversion {
	return conversion{table, `NOT ` + column + ` ? 'encrypted'`, column + `::text`, column + ` = ($2::text[])[1]::jsonb`, decodeAndEncrypt(encrypt)}
}

func decodeAndEncrypt[Record any](encrypt func(*encryption.Cipher, Record) (json.RawMessage, error)) func(*encryption.Cipher, []string) ([]string, error) {
	return func(cipher *encryption.Cipher, values []string) ([]string, error) {
		var record Record
		if err := json.Unmarshal([]byte(values[0]), &record); err != nil {
			return nil, err
		}
		document, err := encrypt(cipher, record)
		return []string{string(document)}, err
	}
}

func encryptJSON(cipher *encryption.Cipher, values []string) ([]string, error) {
	return []string{string(cipher.EncryptJSON([]byte(values[0])))}, nil
}

func encryptTexts(cipher *encryption.Cipher, values []string) (texts []string, _ error) {
	for _, value := range values {
		texts = append(texts, cipher.EncryptText(value))
	}
	return texts, nil
}

func encryptEffect(cipher *encryption.Cipher, values []string) ([]string, error) {
	columns := cipher.EncryptEffects([]model.Effect{{IdempotencyKey: values[0], Payload: []byte(values[1])}})
	return []string{columns.KeyDigests[0], columns.Contents[0]}, nil
}

// encryptStoredValues encrypts what an earlier version stored. It uses short
// transactions, because a long one would slow customers' frequently written rows.
// It can be interrupted and called again. No server works meanwhile.
func encryptStoredValues(ctx context.Context, connection *pgx.Conn) error {
	// Until here, the connection reads the names of tables in the database's encoding. Servers decrypt UTF-8.
	if _, err := connection.Exec(ctx, `SET client_encoding = 'UTF8'`); err != nil {
		return err
	}
	cipher, err := encryption.LoadCipher(ctx, connection)
	if err != nil {
		return err
	}
	var hasPlaintext bool
	if err := connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.proposals WHERE source_hash IS NULL)`).Scan(&hasPlaintext); err != nil {
		return err
	}
	conversions := []conversion{recordedStatementConversion}
	if hasPlaintext {
		conversions = append(conversions, proposalConversions...)
	}
	for _, conversion := range conversions {
		if err := conversion.convertTable(ctx, connection, cipher); err != nil {
			return fmt.Errorf("encrypt the row values in pgland.%s: %w", conversion.table, err)
		}
	}
	return repairStoredText(ctx, connection, cipher)
}

// convertTable can need several passes, because an exiting server's update moves a row to another page.
func (c conversion) convertTable(ctx context.Context, connection *pgx.Conn, cipher *encryption.Cipher) error {
	for {
		var pageCount uint32
		err := connection.QueryRow(ctx, fmt.Sprintf(`
			SELECT CASE WHEN EXISTS (SELECT FROM pgland.%[1]s WHERE %[2]s) THEN pg_relation_size('pgland.%[1]s') / current_setting('block_size')::int ELSE 0 END`,
			c.table, c.condition)).Scan(&pageCount)
		if err != nil || pageCount == 0 {
			return err
		}
		for page := uint32(0); page < pageCount; page += conversionPageCount {
			if err := c.convertPages(ctx, connection, cipher, page); err != nil {
				return err
			}
		}
	}
}

func (c conversion) convertPages(ctx context.Context, connection *pgx.Conn, cipher *encryption.Cipher, firstPage uint32) error {
	options := pgx.TxOptions{BeginQuery: `BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL enable_seqscan = off`}
	return pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		rows, _ := transaction.Query(ctx,
			fmt.Sprintf(`SELECT ctid, ARRAY[%s] FROM pgland.%s WHERE ctid >= $1 AND ctid < $2 AND %s FOR UPDATE`, c.inputs, c.table, c.condition),
			pgtype.TID{BlockNumber: firstPage, Valid: true}, pgtype.TID{BlockNumber: firstPage + conversionPageCount, Valid: true})
		var tid pgtype.TID
		var values []string
		batch := &pgx.Batch{}
		_, err := pgx.ForEachRow(rows, []any{&tid, &values}, func() error {
			encrypted, err := c.encrypt(cipher, values)
			batch.Queue(fmt.Sprintf(`UPDATE pgland.%s SET %s WHERE ctid = $1`, c.table, c.assignments), tid, encrypted)
			return err
		})
		if err != nil {
			return err
		}
		return transaction.SendBatch(ctx, batch).Close()
	})
}
