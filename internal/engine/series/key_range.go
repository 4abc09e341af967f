package series

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// Key is the unique key by which a table is divided. The API reads its JSON to check privileges.
type Key struct {
	// Table is the qualified name, quoted where necessary.
	Table   string   `json:"table"`
	Columns []string `json:"columns"`
	// Signature identifies the table, and the types and collations that order its keys. Its first number is the table's OID.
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
	// Digests is nil unless an earlier release has stored the part.
	Digests *KeyDigests `json:"digests,omitempty"`
}

var keyTransactionOptions = pgx.TxOptions{BeginQuery: `BEGIN READ ONLY; SET LOCAL transaction_timeout = '30s'`}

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
	err := d.completeRange(ctx, connection, &next, previous == nil)
	if failpoint.IsEnabled("defect_series_overlap") && previous != nil && next.IsLast {
		next.Lower = previous.Lower
	}
	next.LandedKeys = KeyRange{Key: next.Key, Upper: next.Upper}.Describe()
	return next, convertQueryError(err, d.key)
}

// completeRange sets the Upper and IsLast of next, and with isFirst its End. A policy can show
// each statement other keys, so End is the greatest key of any, and none gets more than KeyCount.
func (d *Division) completeRange(ctx context.Context, connection *pgx.Conn, next *KeyRange, isFirst bool) error {
	settingScripts, err := d.listSettingScripts()
	if err != nil {
		return err
	}
	transaction, err := connection.BeginTx(ctx, keyTransactionOptions)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback(ctx) }() // A failure closes the connection.
	err = next.Key.VerifySignature(ctx, transaction)
	for index := 0; isFirst && err == nil && index < len(settingScripts); index++ {
		err = runWithSettings(ctx, connection, settingScripts[index], func() error {
			greater, err := KeyRange{Key: next.Key, Lower: next.End}.findKey(ctx, connection, ">", 0)
			if greater != nil {
				next.End = greater
			}
			return err
		})
	}
	next.Upper = next.End
	next.IsLast = true
	for index := 0; next.End != nil && err == nil && index < len(settingScripts); index++ {
		err = runWithSettings(ctx, connection, settingScripts[index], func() error { return next.shrinkToKeyCount(ctx, connection) })
	}
	return err
}

// shrinkToKeyCount lowers Upper if querier sees more than KeyCount keys in r.
func (r *KeyRange) shrinkToKeyCount(ctx context.Context, querier catalog.Querier) error {
	following, err := r.findKey(ctx, querier, "<", r.KeyCount)
	if err != nil || following == nil {
		return err
	}
	upper, err := r.findKey(ctx, querier, "<", r.KeyCount-1)
	if upper != nil {
		r.Upper = upper
		r.IsLast = false
	}
	return err
}
