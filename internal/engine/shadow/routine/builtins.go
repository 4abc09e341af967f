package routine

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"
)

var (
	// valueGenerators are volatile, but access no table.
	valueGenerators = []string{
		"random", "random_normal", "gen_random_uuid", "gen_random_bytes", "uuidv4", "uuidv7", "uuid_generate_v4", "clock_timestamp", "nextval",
		"gen_salt", "pgp_pub_encrypt", "pgp_pub_encrypt_bytea", "pgp_sym_encrypt", "pgp_sym_encrypt_bytea",
	}
	clockFunctions = []string{"now", "transaction_timestamp"}
	widthFunctions = []string{"left", "lpad", "right", "rpad", "substr", "substring", "to_char"}
	// stableFunctions depend only on their arguments and on the session's settings.
	// Every other built-in function must be immutable, or implement an operator or a cast.
	stableFunctions = strings.Fields(`
		array_to_json array_to_string concat concat_ws convert convert_from convert_to current_database current_setting date date_add
		date_part date_subtract date_trunc enum_first enum_last enum_range extract format generate_series json_agg json_agg_strict
		json_build_array json_build_object json_object_agg json_populate_record json_populate_recordset json_to_record json_to_recordset
		jsonb_agg jsonb_agg_strict jsonb_build_array jsonb_build_object jsonb_object_agg jsonb_populate_record jsonb_populate_recordset
		jsonb_to_record jsonb_to_recordset length make_timestamptz money numeric overlaps phraseto_tsquery plainto_tsquery quote_literal
		quote_nullable row_to_json time timestamp timestamptz to_char to_date to_json to_jsonb to_number to_timestamp to_tsquery
		to_tsvector websearch_to_tsquery`)
	// clockLiterals are converted to a time when a statement is parsed.
	clockLiterals = []string{"now", "today", "tomorrow", "yesterday"}
	systemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}
	// clockKeywordTypes has the type of each keyword that reads the transaction's time.
	clockKeywordTypes = map[pg.Token]string{
		pg.Token_CURRENT_DATE:      "date",
		pg.Token_CURRENT_TIME:      "timetz",
		pg.Token_CURRENT_TIMESTAMP: "timestamptz",
		pg.Token_LOCALTIME:         "time",
		pg.Token_LOCALTIMESTAMP:    "timestamp",
	}
)

// getCompiledTraits returns false unless called is a compiled function that may be staged.
func getCompiledTraits(called *function) (Traits, bool) {
	isCompiled := called.IsBuiltIn || called.Language == "c" || (called.Language == "internal" && !called.IsAggregate)
	switch {
	case called.IsPure:
		return Traits{}, true
	case !isCompiled:
		return Traits{}, false
	case slices.Contains(valueGenerators, called.Name):
		return Traits{GeneratesValues: true, UsesSequences: called.Name == "nextval", ReadsClock: called.Name == "clock_timestamp" || called.Name == "uuidv7"}, true
	case called.IsBuiltIn && slices.Contains(clockFunctions, called.Name):
		return Traits{UsesTime: true}, true
	}
	return Traits{LimitsWidth: slices.Contains(widthFunctions, called.Name)}, called.Volatility == "i" || (called.IsBuiltIn && slices.Contains(stableFunctions, called.Name))
}

// isClockLiteral is true for text such as 'now' and 'tomorrow 10:00 UTC'.
func isClockLiteral(text string) bool {
	const maxWordCount = 3
	words := strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
	return len(words) <= maxWordCount && slices.ContainsFunc(words, func(word string) bool { return slices.Contains(clockLiterals, word) })
}

// getSettingName returns the first of arguments in lower case, or "" unless that is a literal.
func getSettingName(arguments []*pg.Node) string {
	if len(arguments) == 0 {
		return ""
	}
	literal := cmp.Or(arguments[0].GetTypeCast().GetArg(), arguments[0])
	return strings.ToLower(literal.GetAConst().GetSval().GetSval())
}

// isOrdinarySetting reports whether staging leaves the setting name as it is.
func isOrdinarySetting(name string) bool {
	isCustom := strings.Contains(name, ".") && !strings.HasPrefix(name, "pgland.")
	return isCustom || slices.Contains([]string{"timezone", "datestyle", "intervalstyle"}, name)
}
