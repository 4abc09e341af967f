package checker

import (
	"fmt"
	"strings"
)

const counterRowCount = 20

// counterTable is the unqualified name of a table that large probes update, so that the shadow
// strategy swaps it. In any snapshot, probe_count of each of its counterRowCount rows equals
// the number of probe tokens that start with the table's name.
type counterTable string

// Only mirroredCounters has a STABLE function, for which a swap runs the mirror.
const (
	plainCounters    counterTable = "checker_plain_counters"
	mirroredCounters counterTable = "checker_mirrored_counters"
)

var counterTables = []counterTable{plainCounters, mirroredCounters}

// counterFunctionCall returns the result of mirroredCounters.formatCounterQuery.
const counterFunctionCall = "public.checker_get_counter()"

func formatCounterSchema() string {
	var script strings.Builder
	for _, table := range counterTables {
		fmt.Fprintf(&script, `
			CREATE TABLE IF NOT EXISTS public.%[1]s (id integer PRIMARY KEY, probe_count bigint NOT NULL, write_count bigint NOT NULL);
			INSERT INTO public.%[1]s SELECT generate_series(1, %[2]d), 0, 0 ON CONFLICT DO NOTHING;
			GRANT SELECT, UPDATE ON public.%[1]s TO PUBLIC;`, table, counterRowCount)
	}
	fmt.Fprintf(&script, "CREATE OR REPLACE FUNCTION %s RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (%s); END';",
		counterFunctionCall, mirroredCounters.formatCounterQuery())
	return script.String()
}

// formatCounterQuery returns a query of the rows' common probe_count. It returns -1 if
// they differ, or if the number of rows is not counterRowCount.
func (t counterTable) formatCounterQuery() string {
	return fmt.Sprintf("SELECT CASE WHEN count(*) = %d AND min(probe_count) = max(probe_count) THEN min(probe_count) ELSE -1 END FROM public.%s", counterRowCount, t)
}

// formatTokenCountQuery returns a query of the value that formatCounterQuery must return.
func (t counterTable) formatTokenCountQuery() string {
	return fmt.Sprintf("SELECT count(*) FROM public.checker_first_rows WHERE starts_with(token, '%s')", t)
}

func (t counterTable) formatPairQuery() string {
	return fmt.Sprintf("SELECT (%s) AS token_count, (%s) AS counter", t.formatTokenCountQuery(), t.formatCounterQuery())
}

func (t counterTable) formatInvariant() string {
	return "SELECT * FROM (" + t.formatPairQuery() + ") pair WHERE token_count <> counter"
}

func (t counterTable) formatIncrement() string {
	return fmt.Sprintf("UPDATE public.%s SET probe_count = probe_count + 1;", t)
}
