package grammartest

import (
	_ "embed"
	"fmt"
	"slices"
)

// BootstrapSQL creates the extensions and types that every scenario can use. The
// superuser runs it once in the database app, which must have the role app.
//
//go:embed bootstrap.sql
var BootstrapSQL string

// ResetSQL removes everything that a scenario has created or set.
//
//go:embed reset.sql
var ResetSQL string

// ServerSetting is a custom setting that the server's configuration file must define.
const ServerSetting = "app.region"

// maxInitialKey is the greatest number from which the keys of the first rows are made.
const maxInitialKey = 10

// largeObjectRead is a template and, like every stable template, the name of its feature.
const largeObjectRead = "get_byte(lo_get(4000), 0)"

// family is a set of types whose values can be assigned to and compared with each other.
//
// In a template, $NAME stands for an expression of the family NAME, $any for one of
// any family, and every $same for one of the same ordered family.
type family struct {
	name    string
	sqlType string
	weight  int
	// declarations are the column types other than sqlType.
	declarations []string
	// literals need a cast to sqlType.
	literals []string
	// keyFormats turn a number into a literal. All of them give equal values for one number.
	keyFormats []string
	// canonicalFormat maps equal values to identical ones. It is empty if they always are.
	canonicalFormat string
	// isUnordered means that the family has no comparison operators on the search path.
	isUnordered bool
	// immutable and stable are templates of expressions, and aggregates those of aggregate calls.
	immutable  []string
	stable     []string
	aggregates []string
}

var (
	integerFamily = &family{
		name: "integer", sqlType: "integer", weight: 30,
		declarations: []string{"bigint", "bigint", "smallint", "types.bounded"},
		literals:     []string{"0", "(-1)", "(-7)", "0x10", "1_0", "25"},
		keyFormats:   []string{"%d"},
		immutable: []string{
			"($integer + $integer)", "($integer + 1)", "($integer - $integer)", "(($integer * $integer::bigint) % 23)", "($integer % 3)",
			"($integer / NULLIF($integer, 0))", "(- $integer)", "abs($integer)", "($integer & $integer)", "(~ $integer)", "(@ $integer)",
			"length($text)", "$boolean::integer", "($numeric % 50)::integer", "($array)[1]", "cardinality($array)", "lower($range)",
			"($pair).amount", "($jsonb ->> 'n')::integer", "extract(day FROM $date)::integer", "num_nulls($any, $any)", "octet_length($bytea)",
			"position($text IN $text)",
		},
		stable: []string{
			"NULLIF(current_setting('app.tenant', true), '')::integer", "extract(hour FROM $timestamp)::integer",
			largeObjectRead, "current_setting('" + ServerSetting + "', true)::integer",
		},
		aggregates: []string{
			"count(*)", "count(*)", "sum($integer::integer)", "sum($integer::integer)", "count($any)", "count(DISTINCT $same)", "min($integer)", "max($integer)", "bit_or($integer)",
			"percentile_disc(0.5) WITHIN GROUP (ORDER BY $integer)",
		},
	}
	numericFamily = &family{
		name: "numeric", sqlType: "numeric", weight: 6,
		declarations: []string{"numeric(12, 2)", "numeric(9, 0)"},
		literals:     []string{"0.5", "1.005", "(-2.50)", "1e2", ".125", "0.000"},
		keyFormats:   []string{"%d", "%d.0", "%d.00"}, canonicalFormat: "trim_scale(%s)",
		immutable:  []string{"($numeric + $numeric)", "($numeric - $integer)", "round($numeric * 1.1, 3)", "round($numeric / 3, 4)", "$integer::numeric", "$numeric::numeric(12, 1)", "(- $numeric)"},
		aggregates: []string{"sum($numeric)", "sum($numeric)", "avg($integer)", "max($numeric)"},
	}
	textFamily = &family{
		name: "text", sqlType: "text", weight: 12,
		declarations: []string{`text COLLATE "und-x-icu"`, "varchar", "varchar(40)", "character(12)", "types.label", "text STORAGE EXTERNAL", "text STORAGE MAIN", "text STORAGE PLAIN"},
		literals: []string{
			"''", "'a'", "'A'", "'b '", "'it''s'", `'back\slash'`, `E'tab\t\\'`, "'two\nlines'", "'carriage\r\nreturn'", "'Zoë 😀'", `U&'\00e9'`, "$$dollar ' quote$$",
			"'-- pgland:check x'", "'/* ; */'", `'(1,"x")'`, "'{a,b}'", "'NULL'", "'%s %I $1 :name'", "repeat('long', 700)", "(repeat('long', 700) || 'er')",
		},
		keyFormats: []string{"'k%d'"},
		immutable: []string{
			"right($text || $text, 3000)", "($text || 'x')", "lower($text)", "upper($text)", "left($text, 2)", "md5($text)", "$integer::text", "$numeric::text",
			"trim(BOTH 'k' FROM $text)", "substring($text FROM 2 FOR 3)", "overlay($text PLACING 'o' FROM 1)", "($jsonb ->> 's')", "($pair).label",
			"$citext::text", `($caseless COLLATE "default")`, "encode($bytea, 'hex')", "($hstore OPERATOR(ext.->) 'a'::text)", "normalize($text, NFD)",
		},
		stable: []string{
			`($any::text COLLATE "default")`, "$timestamp::text", "$date::text", "$float::text", "$bytea::text", "$interval::text", "concat($integer, $text)",
			"format('%s/%L', $integer, $text)", `(current_user::text COLLATE "default")`, `(current_schema::text COLLATE "default")`, "quote_ident($text)", "to_tsvector('the tables')::text",
		},
		aggregates: []string{"min($text)", "max($text)", "string_agg(DISTINCT left($text, 3), ',')"},
	}
	booleanFamily = &family{
		name: "boolean", sqlType: "boolean", weight: 4,
		literals: []string{"true", "false"},
		immutable: []string{
			"($same = $same)", "($same <> $same)", "($same < $same)", "($same >= $same)", "($same IS DISTINCT FROM $same)", "($same IS NOT DISTINCT FROM $same)",
			"($same BETWEEN $same AND $same)", "($same NOT BETWEEN SYMMETRIC $same AND $same)", "($same IN ($same, $same))", "($same NOT IN ($same, $same))",
			"(($integer, $same) < ($integer, $same))", "($any IS NULL)", "($any IS NOT NULL)", "($boolean AND $boolean)", "($boolean OR $boolean)", "(NOT $boolean)",
			"($boolean IS NOT TRUE)", "($boolean IS UNKNOWN)", "($boolean = $boolean)", "($integer = NULL)", "($integer = ANY ($array))", "($integer <> ALL ($array))",
			"($text LIKE 'k%')", "($text NOT ILIKE '_!%' ESCAPE '!')", "($text SIMILAR TO 'k[1-5]')", "($text ~ '[a-k]')", "($range && $range)", "($jsonb @> $jsonb)", "($jsonb ? 's')",
			"($citext OPERATOR(ext.=) $citext)", "($text IS JSON)",
		},
		stable:     []string{"($timestamp < now())", "($date < $timestamp)"},
		aggregates: []string{"bool_and($boolean)", "bool_or($boolean)"},
	}
	rangeFamily = &family{
		name: "range", sqlType: "int4range", weight: 2,
		literals:  []string{"'empty'", "'[1,3)'", "'[3,5]'", "'(5,9)'", "'[10,12)'", "'[20,)'"},
		immutable: []string{"($range * $range)", "range_merge($range, $range)", "int4range($integer::integer, NULL)"},
	}

	families = []*family{
		integerFamily, numericFamily, textFamily, booleanFamily, rangeFamily,
		{
			name: "citext", sqlType: "ext.citext", weight: 5,
			literals: []string{"'a'", "'A'", "''"}, keyFormats: []string{"'k%d'", "'K%d'"}, canonicalFormat: "lower(%s::text)::ext.citext",
			immutable: []string{"upper($citext::text)::ext.citext", "('K' || $integer::text)::ext.citext"},
		},
		{
			name: "caseless", sqlType: "types.caseless_text", weight: 4,
			declarations: []string{"text COLLATE types.caseless"},
			literals:     []string{"'a'", "'A'", "''"}, keyFormats: []string{"'k%d'", "'K%d'"}, canonicalFormat: "lower(%s)",
			immutable: []string{"upper($caseless)", "('K' || $integer::text)::types.caseless_text"},
		},
		{
			name: "float", sqlType: "float8", weight: 3,
			declarations: []string{"real"},
			literals:     []string{"0.1", "0.30000000000000004", "'-0'", "0", "'NaN'", "'Infinity'", "1e-7"}, keyFormats: []string{"%d.5"}, canonicalFormat: "(%s + 0)",
			immutable:  []string{"($float + $float)", "($float / 3)", "$integer::float8", "(- $float)", "((- $integer) ^ 2)::float8"},
			aggregates: []string{"max($float)"},
		},
		{
			name: "date", sqlType: "date", weight: 3,
			literals: []string{"'2024-02-29'", "'01/02/2003'", "'0044-03-15 BC'"}, keyFormats: []string{"'%04d-03-04'"},
			immutable: []string{"($date + $integer::integer)", "($timestamp AT TIME ZONE 'Asia/Tokyo')::date"}, stable: []string{"$timestamp::date"},
			aggregates: []string{"min($date)"},
		},
		{
			name: "timestamp", sqlType: "timestamptz", weight: 3,
			declarations: []string{"timestamptz(0)"},
			literals:     []string{"'2024-03-10 02:30'", "'2020-01-01 23:59:59.999999+00'", "'1890-05-06 07:08'"},
			keyFormats:   []string{"'%04d-03-04 12:00+00'", "'%04d-03-04 14:00+02'"},
			immutable:    []string{"to_timestamp($integer)", "(($date + $interval) AT TIME ZONE 'UTC')"},
			stable:       []string{"($timestamp + $interval)", "date_trunc('day', $timestamp)", "$date::timestamptz"},
			aggregates:   []string{"max($timestamp)"},
		},
		{
			name: "interval", sqlType: "interval", weight: 2,
			literals: []string{"'1 day'", "'24 hours'", "'-1 2:03:04'", "'1 month -1 second'"}, canonicalFormat: "justify_interval(%s)",
			immutable: []string{"($interval + $interval)", "(- $interval)", "make_interval(days => $integer::integer)", "$interval::interval day"},
		},
		{
			name: "uuid", sqlType: "uuid", weight: 2,
			literals: []string{"'FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF'"}, keyFormats: []string{"'%032d'"}, immutable: []string{"md5($text)::uuid"},
		},
		{
			name: "bytea", sqlType: "bytea", weight: 2,
			literals: []string{"''", `'\x00ff'`, `'a\\b'`}, keyFormats: []string{`'\x%08d'`}, immutable: []string{"substr($bytea || $bytea, 2, 9)", "sha256($bytea)"},
		},
		{
			name: "jsonb", sqlType: "jsonb", weight: 3,
			literals:  []string{"'{}'", `'{"n": 1}'`, `'{"n": 2, "s": "a\"\n"}'`, `'{"s": null}'`},
			immutable: []string{"($jsonb || $jsonb)", "($jsonb - 's')", "$json::jsonb"}, stable: []string{"jsonb_build_object('n', $integer, 's', $text)"},
		},
		{
			name: "json", sqlType: "json", weight: 1, isUnordered: true,
			literals: []string{`'{"n":1,  "n":2}'`, "'null'", "' {}'"}, immutable: []string{"$jsonb::json"}, stable: []string{"JSON_OBJECT('n': $integer)"},
		},
		{
			name: "array", sqlType: "integer[]", weight: 2,
			literals:  []string{"'{}'", "'{1,2,3}'", "ARRAY[4, NULL]", "'[0:1]={5,6}'"},
			immutable: []string{"ARRAY[$integer, $integer]::integer[]", "($array || $array)[1:3]", "array_remove($array, $integer::integer)"},
		},
		{
			name: "enum", sqlType: "types.status", weight: 2,
			literals: []string{"'open'", "'held'", "'closed'"}, immutable: []string{"LEAST($enum, 'held')"}, aggregates: []string{"max($enum)"},
		},
		{
			name: "pair", sqlType: "types.pair", weight: 1,
			literals: []string{"'(1,a)'", "'(,)'", `'(2,"")'`}, immutable: []string{"ROW($integer, $text)::types.pair"},
		},
		{
			name: "hstore", sqlType: "ext.hstore", weight: 1, isUnordered: true,
			literals: []string{"''", "'a=>1'", "'a=>NULL, b=>2'"}, immutable: []string{"($hstore OPERATOR(ext.||) $hstore)", "ext.hstore('a', $text::text)"},
		},
	}
)

func getFamily(name string) *family {
	return families[slices.IndexFunc(families, func(candidate *family) bool { return candidate.name == name })]
}

func isAnyFamily(*family) bool       { return true }
func isOrderedFamily(f *family) bool { return !f.isUnordered }
func isKeyFamily(f *family) bool     { return len(f.keyFormats) > 0 }

// pickFamily returns one of the scenario's families. isAllowed must accept integerFamily.
func (g *generator) pickFamily(isAllowed func(*family) bool) *family {
	var candidates []*family
	for _, candidate := range families {
		if isAllowed(candidate) && (candidate == integerFamily || g.hasFeature("type "+candidate.name)) {
			candidates = append(candidates, slices.Repeat([]*family{candidate}, candidate.weight)...)
		}
	}
	return pickItem(g, candidates)
}

// formatCanonical returns an expression that is identical for all values that equal expression.
func (f *family) formatCanonical(expression string) string {
	if f.canonicalFormat == "" {
		return expression
	}
	return fmt.Sprintf(f.canonicalFormat, expression)
}

func (f *family) formatCast(literal string) string {
	if f == integerFamily || f == booleanFamily {
		return literal
	}
	return literal + "::" + f.sqlType
}

func (g *generator) generateKeyLiteral(f *family, number int) string {
	return f.formatCast(fmt.Sprintf(pickItem(g, f.keyFormats), number))
}

func (g *generator) generateLiteral(f *family) string {
	if isKeyFamily(f) && g.drawPercent(70) {
		return g.generateKeyLiteral(f, g.drawInteger(1, maxInitialKey))
	}
	return f.formatCast(pickItem(g, f.literals))
}
