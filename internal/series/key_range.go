package series

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/model"
)

// Key is the unique key by which a table is divided.
type Key struct {
	// Table is the qualified name, quoted where necessary.
	Table   string   `json:"table"`
	Columns []string `json:"columns"`
	// Signature identifies the table, and the types and collations that order its keys.
	Signature string `json:"signature"`
}

// KeyRange holds the keys above Lower, up to and including Upper. A bound has the
// text of each key column, or is nil if the range is unbounded on that side.
type KeyRange struct {
	Key   Key      `json:"key"`
	Lower []string `json:"lower"`
	Upper []string `json:"upper"`
	// End is the greatest key at the start of the series, and Upper of its last range.
	End    []string `json:"end"`
	IsLast bool     `json:"is_last"`
	// KeyCount is the greatest number of keys that the range had when it was chosen.
	KeyCount int64 `json:"key_count"`
	// LandedKeys is [model.Series.LandedKeys] once this range has landed. The store reads it.
	LandedKeys string `json:"landed_keys"`
}

func (k Key) readSignature(ctx context.Context, querier catalog.Querier) (signature string, err error) {
	err = querier.QueryRow(ctx, `
		SELECT coalesce(pg_catalog.array_agg(ROW(attrelid, attnum, atttypid, attcollation, attnotnull) ORDER BY attnum)::pg_catalog.text, '')
		FROM pg_catalog.pg_attribute WHERE attrelid = pg_catalog.to_regclass($1) AND attname = ANY ($2::pg_catalog.name[])`,
		k.Table, k.Columns).Scan(&signature)
	return signature, err
}

// VerifySignature returns a *model.Refusal if the keys may have another order than when k was bound.
func (k Key) VerifySignature(ctx context.Context, querier catalog.Querier) error {
	signature, err := k.readSignature(ctx, querier)
	if err != nil || signature == k.Signature {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: k.Table,
		Message: fmt.Sprintf("table %s or its key (%s) was altered during the series", k.Table, strings.Join(k.Columns, ", ")),
	}
}

// formatColumns applies format, which has one %s, to each quoted column name.
func (k Key) formatColumns(format string) string {
	items := make([]string, len(k.Columns))
	for index, column := range k.Columns {
		items[index] = fmt.Sprintf(format, syntax.QuoteIdentifier(column))
	}
	return strings.Join(items, ", ")
}

func (k Key) formatComparison(alias, operator string, values []string) string {
	literals := make([]string, len(values))
	for index, value := range values {
		literals[index] = syntax.QuoteLiteral(value)
	}
	qualifier := ""
	if alias != "" {
		qualifier = strings.ReplaceAll(syntax.QuoteIdentifier(alias), "%", "%%") + "."
	}
	return fmt.Sprintf("(%s) %s (%s)", k.formatColumns(qualifier+"%s"), operator, strings.Join(literals, ", "))
}

// formatCondition returns the SQL condition for the rows in r. alias, which may be empty, names the table.
func (r KeyRange) formatCondition(alias string) string {
	var conditions []string
	if r.Lower != nil {
		conditions = append(conditions, r.Key.formatComparison(alias, ">", r.Lower))
	}
	if r.Upper != nil {
		conditions = append(conditions, r.Key.formatComparison(alias, "<=", r.Upper))
	}
	if len(conditions) == 0 {
		return "true"
	}
	return strings.Join(conditions, " AND ")
}

// findKey returns the key at offset in r, or nil. The keys are sorted by the operator
// "<" or ">" that the session resolves, because the conditions of the parts use those too.
func (r KeyRange) findKey(ctx context.Context, querier catalog.Querier, operator string, offset int64) (values []string, err error) {
	err = querier.QueryRow(ctx, fmt.Sprintf(`SELECT ARRAY[%s] FROM (SELECT %s FROM %s WHERE %s ORDER BY %s OFFSET %d LIMIT 1) found`,
		r.Key.formatColumns("%s::pg_catalog.text"), r.Key.formatColumns("%s"), r.Key.Table, r.formatCondition(""),
		r.Key.formatColumns("%s USING "+operator), offset)).Scan(&values)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return values, err
}

// FindNextRange returns the range of at most keyCount keys that follows previous, which is
// nil for the first range. connection is a session of the proposal's role, outside a transaction.
func (d *Division) FindNextRange(ctx context.Context, connection *pgx.Conn, previous *KeyRange, keyCount int64) (KeyRange, error) {
	next := KeyRange{Key: d.key, KeyCount: keyCount}
	if previous != nil {
		next.Key = previous.Key
		next.Lower = previous.Upper
		next.End = previous.End
	}
	// With these settings, the text of a key means the same value in every session.
	options := pgx.TxOptions{BeginQuery: `BEGIN READ ONLY; SET LOCAL transaction_timeout = '30s';
		SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 1`}
	err := pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		err := next.Key.VerifySignature(ctx, transaction)
		if err == nil && previous == nil {
			next.End, err = next.findKey(ctx, transaction, ">", 0)
		}
		if err != nil {
			return err
		}
		next.Upper = next.End
		following, err := next.findKey(ctx, transaction, "<", keyCount)
		if err != nil || following == nil || next.End == nil {
			next.IsLast = true
			return err
		}
		upper, err := next.findKey(ctx, transaction, "<", keyCount-1)
		next.IsLast = upper == nil
		if upper != nil {
			next.Upper = upper
		}
		return err
	})
	if failpoint.IsEnabled("defect_series_overlap") && previous != nil && next.IsLast {
		next.Lower = previous.Lower
	}
	next.LandedKeys = KeyRange{Key: next.Key, Upper: next.Upper}.Describe()
	return next, convertQueryError(err, d.key)
}
