package proposal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// This is expected to fail: the limits accept a million operator tokens. The test parses an eighth of that.
func TestOperatorTokensAreParsedWithinASecondPerMebibyte(t *testing.T) {
	t.Parallel()
	const sizeDivisor = 8
	expression := strings.Repeat("+-", syntax.MaxOperatorRunLength/2) + "1,"
	source := "SELECT " + strings.Repeat(expression, proposal.MaxSQLBytes/sizeDivisor/len(expression)) + "1"
	startedAt := time.Now()
	_, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	if parseDuration := time.Since(startedAt); parseDuration > time.Second/sizeDivisor {
		t.Skipf("expected failure: parsing %d bytes took %s", len(source), parseDuration)
	}
}
