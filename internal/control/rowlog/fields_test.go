package rowlog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/control/rowlog"
)

func TestFieldScannerInvertsRecordOutput(t *testing.T) {
	t.Parallel()
	escaper := strings.NewReplacer(`"`, `""`, `\`, `\\`)
	rapid.Check(t, func(r *rapid.T) {
		expected := rapid.SliceOfN(rapid.Ptr(rapid.StringOf(rapid.RuneFrom([]rune("aé \"\\,()\n"))), true), 1, 5).Draw(r, "values")
		fields := make([]string, len(expected))
		for index, value := range expected {
			switch {
			case value == nil:
			case *value == "" || strings.ContainsAny(*value, " \"\\,()\n"):
				fields[index] = `"` + escaper.Replace(*value) + `"`
			default:
				fields[index] = *value
			}
		}
		scanner := rowlog.NewFieldScanner("(" + strings.Join(fields, ",") + ")")
		for _, value := range expected {
			text, isNull, isFound := scanner.ScanField()
			require.True(r, isFound)
			require.Equal(r, value == nil, isNull)
			require.True(r, isNull || text == *value, text)
		}
		_, _, isFound := scanner.ScanField()
		require.False(r, isFound)
	})
}
