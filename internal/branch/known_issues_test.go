package branch_test

import (
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/postgres"
	"github.com/pgland/pgland/internal/process"
)

// restartPrimaryWithSetting passes setting, which has the form name=value, on the server's command line.
func (f *fixture) restartPrimaryWithSetting(setting string) {
	f.t.Helper()
	instance := f.Primary.Instance
	f.Primary.Stop(f.t)
	command := exec.Command(instance.Binaries.GetPath("postgres"), "-D", postgres.WorkingDirectoryPath,
		"-p", strconv.Itoa(instance.Port), "-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=", "-c", setting)
	release, err := postgres.RunInDirectory(command, instance.DataDirectory)
	require.NoError(f.t, err)
	defer release()
	command.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	_, err = process.Start(command)
	require.NoError(f.t, err)
	f.getFlushLSN()
}

// This is expected to fail: the host reads the values that ALTER ROLE hides only from the configuration files.
func TestBranchHasACommandLineSettingThatTheHostsRoleOverrides(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"timezone": "Europe/Paris"})
	f.restartPrimaryWithSetting("timezone=Asia/Tokyo")
	f.Primary.Exec(t, `ALTER ROLE pgland SET timezone = 'UTC'`)
	branchtest.RunHost(t, f.newConfig())
	require.Equal(t, "Asia/Tokyo", pgtest.QueryValue[string](t, pgtest.Connect(t, f.database.AppURL), `SHOW timezone`))
	branchTimeZone := pgtest.QueryValue[string](t, f.connect(f.openBranch(installtest.AppRole)), `SHOW timezone`)
	require.Equal(t, "Europe/Paris", branchTimeZone, "the known failure is gone: require Asia/Tokyo here")
	t.Skipf("expected failure: timezone is Asia/Tokyo on the primary, and %s on the branch", branchTimeZone)
}
