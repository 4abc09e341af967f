package test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/model"
)

func (h *harness) createLoginTrigger(statement string) {
	h.t.Helper()
	h.execute(`CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		  IF starts_with(session_user, 'pgland_run_') THEN ` + statement + `; END IF;
		END $$;
		CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login()`)
	require.NoError(h.t, h.database.AcquireFunc(h.ctx, func(admin *pgxpool.Conn) error {
		return declaration.Add(h.ctx, admin.Conn(), declaration.HarmlessLoginTrigger, "record_login")
	}))
}

func TestLoginTriggerWithAnExpiredDeclarationRefusesRehearsalsAndLandings(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const (
		source  = `UPDATE accounts SET balance = balance + 1 WHERE id = 1`
		command = "pgland declare harmless-login-trigger record_login"
	)
	h.createLoginTrigger(`NULL`)
	id := h.rehearseAfter("", source).ID
	h.execute(`ALTER FUNCTION record_login SET search_path = public`)
	h.landWithReason(id, model.ReasonUnsupported)
	assert.Contains(t, h.getProposalJSON(id), command)
	assert.Contains(t, h.runSource(source).Verdict.Refusal.Hint, command)
}

func TestSlowSearchCountsNoRowThatALoginWroteOnABranch(t *testing.T) {
	t.Parallel()
	for name, condition := range map[string]string{"every login": `true`, "only the logins of scans": `current_setting('application_name') = 'pgland_scan'`} {
		t.Run(name, func(t *testing.T) { requireCountWithoutBranchLogins(t, condition) })
	}
}

// requireCountWithoutBranchLogins lands a slow count of a table in which each login that satisfies condition inserts a row.
func requireCountWithoutBranchLogins(t *testing.T, condition string) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.shadow.enabled = false")
	h.execute(`CREATE TABLE logins (id uuid PRIMARY KEY DEFAULT gen_random_uuid()); INSERT INTO logins SELECT FROM generate_series(1, 6000); ANALYZE logins`)
	h.createLoginTrigger(`IF ` + condition + ` THEN INSERT INTO public.logins DEFAULT VALUES; END IF`)
	// Executed as written, the search would conflict with these inserts.
	traffic := &faultTraffic{h: h}
	traffic.startSession(h.GetAppURL(), 0, 100*time.Millisecond, func(*rand.Rand) string { return `INSERT INTO logins DEFAULT VALUES` })
	landed := h.runSource(`UPDATE accounts SET balance = balance + (SELECT count(*) FROM logins WHERE md5(repeat(id::text, 3000)) <> '') WHERE id = 1;
		UPDATE accounts SET balance = balance + (SELECT count(*) FROM logins) WHERE id = 2`)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.Equal(t, h.queryInteger(`SELECT balance FROM accounts WHERE id = 2`), h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestRehearsalComparesShadowTablesAlthoughLoginsWriteOneOfTheRows(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow)
	h.execute(walletsSQL)
	h.createLoginTrigger(`UPDATE public.wallets SET balance = balance + 1 WHERE id = 1`)
	landed, err := h.api.Run(h.ctx, client.Submission{Source: "-- pgland:title Points" + failpoint.ShadowTitleSuffix + "\nUPDATE wallets SET points = points + 1"}, nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.Equal(t, model.StrategyShadow, landed.Strategy)
	assert.EqualValues(t, walletCount, h.queryInteger(`SELECT sum(points) FROM wallets`))
}
