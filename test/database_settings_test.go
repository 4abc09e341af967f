package test

import (
	"net/url"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

func TestDatabaseSettingsDoNotChangeTheInstallationOrTheAuditTrail(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t, longFenceTOML)
	u.execute(`DO $$ BEGIN
		EXECUTE format('ALTER DATABASE %1$I SET session_replication_role = replica; ALTER DATABASE %1$I SET quote_all_identifiers = on', current_database());
	END $$`)
	require.NoError(t, u.Install(u.ctx))
	assert.EqualValues(t, 1, u.queryInteger(`SELECT count(*) FROM pg_trigger WHERE tgrelid = 'pgland.approval_policy'::regclass AND tgname = 'check_writer'`))
	u.restoreToken()
	require.NoError(t, u.BranchHosts[0].Start(u.ctx))
	u.startServer(u.Servers[0])
	landed := u.runSource(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.EqualValues(t, 2, u.queryInteger(`SELECT count(*) FROM pgland.audit_events WHERE action IN ('submitted', 'landed')`))

	u.execute(`CREATE ROLE auditor LOGIN PASSWORD 'auditor' IN ROLE pg_read_all_data`)
	listing := exec.CommandContext(u.ctx, devclustertest.NewOptions(t).Executable, "token", "list")
	auditorURL, err := url.Parse(u.GetDatabaseURL())
	require.NoError(t, err)
	auditorURL.User = url.UserPassword("auditor", "auditor")
	listing.Env = append(os.Environ(), "DATABASE_URL="+auditorURL.String())
	output, err := listing.CombinedOutput()
	assert.NoError(t, err, "%s", output)
}

func TestTransactionDefaultsOfALoginTriggerRefuseAProposal(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for name, value := range map[string]string{"default_transaction_read_only": "on", "default_transaction_isolation": "serializable"} {
		h.createLoginTrigger(`SET ` + name + ` = ` + value)
		refused := h.runSource(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
		require.Equal(t, model.ReasonUnsupported, refused.Reason, name)
		assert.Contains(t, refused.Verdict.Refusal.Message, name)
		h.execute(`DROP FUNCTION record_login CASCADE`)
	}
}
