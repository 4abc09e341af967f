package install

// In a database whose encoding is not UTF-8, the upgrade to schema version 28 encrypted
// files and effects in that encoding, although servers read them as UTF-8.

import (
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// repairStoredText converts such texts, during an upgrade. It can be interrupted and called again.
func repairStoredText(ctx context.Context, connection *pgx.Conn, cipher *encryption.Cipher) error {
	var isNeeded bool
	err := connection.QueryRow(ctx, `SELECT getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII') AND NOT EXISTS (SELECT FROM pgland.function_set)`).Scan(&isNeeded)
	if err != nil || !isNeeded {
		return err
	}
	if err := repairSources(ctx, connection, cipher); err != nil {
		return fmt.Errorf("convert the files in pgland.proposals to UTF-8: %w", err)
	}
	if err := repairEffects(ctx, connection, cipher); err != nil {
		return fmt.Errorf("convert the payloads in pgland.effects to UTF-8: %w", err)
	}
	return nil
}

func convertToUTF8(ctx context.Context, connection *pgx.Conn, text []byte) (converted []byte, err error) {
	err = connection.QueryRow(ctx, `SELECT convert($1, getdatabaseencoding(), 'UTF8')`, text).Scan(&converted)
	return converted, err
}

func repairSources(ctx context.Context, connection *pgx.Conn, cipher *encryption.Cipher) error {
	sources := map[string]string{}
	var id, source string
	rows, _ := connection.Query(ctx, `SELECT id, encrypted_source FROM pgland.proposals`)
	_, err := pgx.ForEachRow(rows, []any{&id, &source}, func() error {
		// A damaged value fails when it is read, and must not prevent the upgrade.
		if cipher.DecryptText(&source) == nil && !utf8.ValidString(source) {
			sources[id] = source
		}
		return nil
	})
	for id, source := range sources {
		converted, err := convertToUTF8(ctx, connection, []byte(source))
		if err == nil {
			_, err = connection.Exec(ctx, `UPDATE pgland.proposals SET encrypted_source = $2 WHERE id = $1`, id, cipher.EncryptText(string(converted)))
		}
		if err != nil {
			return err
		}
	}
	return err
}

func repairEffects(ctx context.Context, connection *pgx.Conn, cipher *encryption.Cipher) error {
	effects := map[int64]model.Effect{}
	var id int64
	var content []byte
	rows, _ := connection.Query(ctx, `SELECT sequence_number, content FROM pgland.effects`)
	_, err := pgx.ForEachRow(rows, []any{&id, &content}, func() error {
		var effect model.Effect
		if cipher.DecryptEffect(content, &effect) == nil && !utf8.Valid(effect.Payload) {
			effects[id] = effect
		}
		return nil
	})
	for id, effect := range effects {
		var err error
		if effect.Payload, err = convertToUTF8(ctx, connection, effect.Payload); err == nil {
			_, err = connection.Exec(ctx, `UPDATE pgland.effects SET content = $2::text::jsonb WHERE sequence_number = $1`, id, cipher.EncryptEffects([]model.Effect{effect}).Contents[0])
		}
		if err != nil {
			return err
		}
	}
	return err
}
