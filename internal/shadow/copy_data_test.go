package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: a staging session lacks the temporary table whose row type the data of COPY has.
func TestChangeCanReadCopyDataOnShadowTables(t *testing.T) {
	f := newFixture(t, "")
	const source = "CREATE TEMP TABLE fees (id int PRIMARY KEY, fee int);\nCOPY fees FROM STDIN;\n1\t5\n\\.\n" +
		"UPDATE accounts a SET balance = balance + fee FROM fees f WHERE f.id = a.id"
	var failure error
	if obstacle := f.rehearse(source).Evidence.Shadow.Obstacle; obstacle != nil {
		failure = obstacle
	} else {
		_, failure = f.finish(f.newLanding(f.submit(source)))
	}
	require.ErrorContains(t, failure, "pgland_copy_", "the known failure is gone: require a landing here")
	t.Skip("expected failure: ", failure)
}
