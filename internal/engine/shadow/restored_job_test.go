package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestSwappedJobIsRemovedAfterARestoreWithoutPrivileges(t *testing.T) {
	f := newFixture(t, "")
	f.landAndStop(addPoint)
	restored, err := f.restoreDump("--no-privileges", "--exit-on-error")
	require.NoError(t, err)
	require.Equal(t, 1, pgtest.QueryValue[int](t, restored.Connect(t), `SELECT count(*) FROM pgland_shadow.jobs WHERE transaction_id IS NOT NULL`))

	adopted := installtest.InstallInto(t, restored, "")
	startLeader(t, adopted, adopted.ServiceURL).waitForCleanup()
}
