package changefeed

import (
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
)

// maxCharacterBytes is the length of the longest character that pgland.list_characters lists.
const maxCharacterBytes = 3

// transcoder converts the database's text to UTF-8. PostgreSQL could do that,
// but would end the stream at the first character without a UTF-8 form.
type transcoder struct {
	// characters is nil for SQL_ASCII, in which text is taken to be UTF-8.
	characters map[string]string
}

// loadTranscoder returns nil for a database in UTF-8.
func loadTranscoder(ctx context.Context, conn *pgx.Conn) (*transcoder, error) {
	switch conn.PgConn().ParameterStatus("server_encoding") {
	case "UTF8":
		return nil, nil
	case "SQL_ASCII":
		return &transcoder{}, nil
	}
	loaded := &transcoder{characters: map[string]string{}}
	var serverBytes []byte
	var utf8Bytes []byte
	rows, _ := conn.Query(ctx, `SELECT * FROM pgland.list_characters()`)
	_, err := pgx.ForEachRow(rows, []any{&serverBytes, &utf8Bytes}, func() error {
		loaded.characters[string(serverBytes)] = string(utf8Bytes)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the characters of the database's encoding: %w", err)
	}
	return loaded, nil
}

// convertText returns the UTF-8 form of text, and false if it has none.
func (t *transcoder) convertText(text []byte) ([]byte, bool) {
	if t.characters == nil || !slices.ContainsFunc(text, func(value byte) bool { return value >= utf8.RuneSelf }) {
		return text, utf8.Valid(text)
	}
	converted := make([]byte, 0, 2*len(text))
	for len(text) > 0 {
		if text[0] < utf8.RuneSelf {
			converted = append(converted, text[0])
			text = text[1:]
			continue
		}
		length := 1
		for t.characters[string(text[:length])] == "" {
			length++
			if length > min(len(text), maxCharacterBytes) {
				return nil, false
			}
		}
		converted = append(converted, t.characters[string(text[:length])]...)
		text = text[length:]
	}
	return converted, true
}

// convertRelation converts the names in relation.
func (t *transcoder) convertRelation(relation *Relation) {
	names := []*string{&relation.Name}
	for index := range relation.Columns {
		names = append(names, &relation.Columns[index].Name)
	}
	for _, name := range names {
		converted, ok := t.convertText([]byte(*name))
		*name = string(converted)
		relation.hasUnknownNames = relation.hasUnknownNames || !ok
	}
}

// convertChange converts the values of change. One without a UTF-8 form becomes
// ValueAbsent. If it is part of the replica identity, the row is unknown.
func (t *transcoder) convertChange(change Change) Change {
	isRowKnown := !change.Relation.hasUnknownNames
	for _, tuple := range []Tuple{change.Old, change.New} {
		for index := range tuple {
			var ok bool
			tuple[index].Text, ok = t.convertText(tuple[index].Text)
			if !ok {
				tuple[index] = Value{Kind: ValueAbsent}
				isRowKnown = isRowKnown && !change.Relation.Columns[index].IsIdentity
			}
		}
	}
	if !isRowKnown {
		return Change{Operation: OperationKeyless, RelationOID: change.RelationOID}
	}
	return change
}
