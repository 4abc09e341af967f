package proposal_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
)

// It is not parallel, because it measures the allocations of the process.
func TestInvalidFileIsRejectedBeforeItsExpansion(t *testing.T) {
	const size = 4 << 20
	for name, source := range map[string]string{
		"delimiters":          "COPY accounts (id) FROM STDIN;\n" + strings.Repeat("\t", size) + "\n\\.\n",
		"line breaks in data": "COPY accounts (id, name) FROM STDIN;\n" + strings.Repeat("\n", size) + "\\.\n",
		"line breaks":         strings.Repeat("\n", size) + "\x00",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := proposal.Parse([]byte(source))
		runtime.ReadMemStats(&after)
		assert.Error(t, err, name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(12*size), name)
	}
}
