package relational

import (
	"slices"
	"strings"
)

// pureStablePrefixes begin the names of the built-in STABLE functions that depend
// only on their arguments, on settings and on the definitions of types.
var pureStablePrefixes = []string{
	"anytextcat", "array_to_", "concat", "convert", "current_database", "current_setting", "date", "enum_", "extract", "format", "generate_series",
	"in_range", "interval", "json", "length", "make_timestamptz", "money", "numeric", "overlaps", "pg_typeof", "phraseto_tsquery", "plainto_tsquery",
	"quote_", "row_to_json", "textanycat", "time", "to_char", "to_date", "to_json", "to_number", "to_timestamp", "to_ts", "ts_match_", "websearch_to_tsquery",
}

// isPure reports whether the function reads no table and no clock, and has no side
// effect. The label IMMUTABLE proves that only for compiled code: PostgreSQL lets an
// IMMUTABLE function in SQL read tables.
func (f Function) isPure() bool {
	if !f.IsBuiltIn {
		return f.Volatility == "i" && (f.Language == "c" || f.Language == "internal") && f.Kind != "a"
	}
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(f.Name, prefix) }
	return f.Volatility == "i" || f.Volatility == "s" && slices.ContainsFunc(pureStablePrefixes, hasPrefix)
}

func (f Function) isClock() bool {
	return f.IsBuiltIn && (f.Name == "now" || f.Name == "transaction_timestamp")
}

func (f Function) isAggregate() bool { return f.Kind == "a" }
