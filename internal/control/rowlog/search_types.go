package rowlog

import (
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// maxNumberLength bounds the work for a typed number and its exponent.
const maxNumberLength = 200

// searchType compares a typed value with a stored one.
type searchType struct {
	oids        []uint32
	description string
	// normalize returns one text for all forms of a value.
	normalize func(text string) (normalized string, isValid bool)
}

var searchTypes = []searchType{
	{[]uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID}, "a text", normalizeText},
	{[]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID}, "a number such as 12.5", normalizeNumber},
	{[]uint32{pgtype.BoolOID}, "true or false", normalizeBoolean},
	{[]uint32{pgtype.UUIDOID}, "a UUID", normalizeUUID},
	{[]uint32{pgtype.DateOID}, "a date such as 2026-03-01", normalizeDate},
	{[]uint32{pgtype.TimestampOID, pgtype.TimestamptzOID}, "a time such as 2026-03-01 09:30:00, in UTC or with its offset", normalizeTime},
}

// findSearchType returns nil if the type of column is unknown or has no searchType.
func (t *Table) findSearchType(column string) *searchType {
	columnIndex := slices.Index(t.Columns, column)
	for index := range searchTypes {
		if columnIndex >= 0 && columnIndex < len(t.ColumnTypes) && slices.Contains(searchTypes[index].oids, t.ColumnTypes[columnIndex].OID) {
			return &searchTypes[index]
		}
	}
	return nil
}

func normalizeText(text string) (string, bool) { return text, true }

func normalizeNumber(text string) (string, bool) {
	_, exponent, _ := strings.Cut(strings.ToLower(text), "e")
	if len(text) > maxNumberLength || len(exponent) > len("+308") || strings.Trim(text, "+-.0123456789eE") != "" {
		return "", false
	}
	number, isValid := new(big.Rat).SetString(text)
	if !isValid {
		return "", false
	}
	return number.String(), true
}

func normalizeBoolean(text string) (string, bool) {
	switch strings.ToLower(text) {
	case "t", "true", "y", "yes", "on", "1":
		return "t", true
	case "f", "false", "n", "no", "off", "0":
		return "f", true
	}
	return "", false
}

func normalizeUUID(text string) (string, bool) {
	var value pgtype.UUID
	err := value.Scan(strings.Trim(text, "{}"))
	return value.String(), err == nil
}

func normalizeDate(text string) (string, bool) {
	_, err := time.Parse(time.DateOnly, text)
	return text, err == nil
}

func normalizeTime(text string) (string, bool) {
	for _, zoneLayout := range []string{"", "Z07", "Z07:00", "Z0700"} {
		moment, err := time.Parse(time.DateTime+zoneLayout, strings.Replace(text, "T", " ", 1))
		if err == nil {
			return moment.UTC().Format(time.RFC3339Nano), true
		}
	}
	return "", false
}
