package report_test

import (
	"bytes"
	"encoding/csv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

func TestCSVHasNoFormulaAndKeepsOtherValues(t *testing.T) {
	t.Parallel()
	for prefix, values := range map[string][]string{
		"'": {"=1+1", "+1", "-1+1", "-1-1", "@SUM(A1)", " =1", "\n=1", "\u200b=1", "\tx", "\rx", "＝1", "-Inf", "'=1+1", "'"},
		"":  {"", "-250", "-0.5", "a=b", `",=1`, "a;=1", "a\n=1", "é"},
	} {
		for _, value := range values {
			var output bytes.Buffer
			columns := report.WriteCSVHeader(&output, map[string][]string{"public.t": {"=a"}})
			report.WriteCSVRows(&output, columns, []model.RowWrite{
				{Table: "public.t", Operation: model.OperationInsert, Key: "=a=1", RowChange: model.RowChange{After: model.Row{"=a": &value}}},
			})
			records, err := csv.NewReader(&output).ReadAll()
			require.NoError(t, err)
			assert.Equal(t, [][]string{{"table", "operation", "key", "before.=a", "after.=a"}, {"public.t", "insert", "'=a=1", "", prefix + value}}, records)
		}
	}
}
