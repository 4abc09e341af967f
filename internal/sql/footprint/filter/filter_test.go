package filter_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

type testColumn struct {
	name  string
	class filter.Class
	// values are canonical.
	values []string
}

var columns = []testColumn{
	{"n", filter.ClassNumber, []string{"-100", "-9.5", "-0.01", "0", "0.1", "9", "10", "10.05"}},
	{"t", filter.ClassTimestampTZ, []string{"-infinity", "0999-12-31 23:00:00", "2027-01-01 00:00:00", "2027-01-01 00:00:00.05", "infinity"}},
	{"s", filter.ClassText, []string{"", "a", `a'\`, "é"}},
}

func drawFilter(t *rapid.T, depth int) filter.Filter {
	if depth > 0 && rapid.Bool().Draw(t, "is_compound") {
		combine := rapid.SampledFrom([]func(...filter.Filter) filter.Filter{filter.And, filter.Or}).Draw(t, "connective")
		return combine(drawFilter(t, depth-1), drawFilter(t, depth-1))
	}
	column := rapid.SampledFrom(columns).Draw(t, "column")
	operators := []filter.Operator{filter.OperatorIn, filter.OperatorNotIn, filter.OperatorIsNull, filter.OperatorIsNotNull, filter.OperatorPrefix}
	if column.class.IsOrdered() {
		operators = append(operators[:4], filter.OperatorLess, filter.OperatorLessEqual, filter.OperatorGreater, filter.OperatorGreaterEqual)
	}
	operator, minCount, maxCount := rapid.SampledFrom(operators).Draw(t, "operator"), 1, 1
	switch operator {
	case filter.OperatorIn, filter.OperatorNotIn:
		minCount, maxCount = 0, 3
	case filter.OperatorIsNull, filter.OperatorIsNotNull:
		minCount, maxCount = 0, 0
	}
	return filter.New(column.name, column.class, operator, rapid.SliceOfN(rapid.SampledFrom(column.values), minCount, maxCount).Draw(t, "values")...)
}

func TestFilterAgreesWithPostgreSQL(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	_, err := connection.Exec(t.Context(), "SET timezone = 'Asia/Kolkata'; CREATE TABLE samples (n numeric(6, 3), t timestamptz, s text)")
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), `INSERT INTO samples SELECT n::numeric, t::timestamp AT TIME ZONE 'UTC', s
		FROM unnest($1::text[] || '{NULL}') n, unnest($2::text[] || '{NULL}') t, unnest($3::text[] || '{NULL}') s`,
		columns[0].values, columns[1].values, columns[2].values)
	require.NoError(t, err)
	relation := &changefeed.Relation{Columns: []changefeed.Column{{Name: "n"}, {Name: "t"}, {Name: "s"}}}

	rapid.Check(t, func(check *rapid.T) {
		for range 10 {
			left, right := drawFilter(check, 2), drawFilter(check, 1)
			implies, isDisjoint := left.Implies(right), left.IsDisjoint(right)
			matcher := left.Bind(relation)
			valueSet, projected := left.GetValueSet("n").Bind(relation), left.Project(func(name string) bool { return name == "t" }).Bind(relation)
			rows, err := connection.Query(t.Context(),
				"SELECT n, t, s, ("+left.FormatSQL()+") IS TRUE, ("+right.FormatSQL()+") IS TRUE FROM samples", pgx.QueryExecModeExec)
			require.NoError(check, err)
			defer rows.Close()
			for rows.Next() {
				values, tuple := rows.RawValues(), make(changefeed.Tuple, len(columns))
				for index := range tuple {
					if tuple[index] = (changefeed.Value{Kind: changefeed.ValueText, Text: values[index]}); values[index] == nil {
						tuple[index].Kind = changefeed.ValueNull
					}
				}
				matchesLeft, matchesRight := values[3][0] == 't', values[4][0] == 't'
				require.Equal(check, map[bool]filter.Truth{true: filter.True, false: filter.False}[matchesLeft], matcher.Match(tuple), "%q", values)
				if matchesLeft {
					require.False(check, implies && !matchesRight || isDisjoint && matchesRight, "%q", values)
					require.Equal(check, filter.True, min(valueSet.Match(tuple), projected.Match(tuple)))
				}
			}
			require.NoError(check, rows.Err())
		}
	})
}

func TestValueWithoutCanonicalFormMayMatch(t *testing.T) {
	t.Parallel()
	relation := &changefeed.Relation{Columns: []changefeed.Column{{Name: "v"}}}
	for class, texts := range map[filter.Class][]string{
		filter.ClassNumber:      {"NaN", "Infinity", "1e3", "007", ".5", "-"},
		filter.ClassTimestampTZ: {"0044-03-15 12:00:00+00 BC", "12027-01-01 00:00:00+00", "01/02/2027 00:00:00 UTC"},
	} {
		matcher := filter.New("v", class, filter.OperatorIn, "0").Bind(relation)
		for _, text := range texts {
			assert.Equal(t, filter.Maybe, matcher.Match(changefeed.Tuple{{Kind: changefeed.ValueText, Text: []byte(text)}}), text)
		}
	}
}
