package outbox

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestUnattendedRestartPutsEarlierEmailsInDoubt(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0)
	installtest.InstallInto(t, cluster.Primary.Database, "")
	url := cluster.GetRoleURL(install.ServiceRole, installtest.Password)
	receiver := &smtpReceiver{}
	webhook, _ := startWebhook(t, func(http.ResponseWriter, *http.Request, int) {})
	f := connectFixture(t, url, map[string]Destination{"email": receiver.startServer(t), "webhook": webhook})
	f.landProposal(t, "landed", "email", emailPayload, 1)
	f.landProposal(t, "webhook", "webhook", `{}`, 1)
	for _, id := range []string{"requested", "series", "unrequested"} {
		f.landProposal(t, id, "email", emailPayload, 0)
	}
	cluster.Primary.Exec(t, `UPDATE pgland.proposals SET state = 'rehearsed', land_requested_by = nullif(id, 'unrequested') WHERE id NOT IN ('landed', 'webhook')`)
	f.pool.Close()
	cluster.Primary.Stop(t)
	cluster.Primary.Start(t)

	pool, err := primary.Connect(t.Context(), url, slog.New(slog.DiscardHandler), primary.WithHistory("", "server"))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f.pool = pool
	for _, id := range []string{"requested", "unrequested"} {
		f.commitLanding(t, id+"-effects", "email", emailPayload, 1)
	}
	f.landProposal(t, "part", "email", emailPayload, 1)
	cluster.Primary.Exec(t, `UPDATE pgland.effects SET proposal_id = replace(proposal_id, '-effects', '');
		UPDATE pgland.proposals SET series_id = 'series', part_number = 1 WHERE id = 'part'`)
	outbox := f.startOutbox(t)
	for _, id := range []string{"landed", "requested", "part"} {
		waitForCounts(t, outbox, id, model.DeliveryCounts{InDoubt: 1})
	}
	for _, id := range []string{"webhook", "unrequested"} {
		waitForCounts(t, outbox, id, model.DeliveryCounts{Delivered: 1})
	}
	assert.Len(t, receiver.messages, 1)

	delivery := waitForError(t, outbox, "landed")
	assert.Contains(t, delivery.LastError, "PostgreSQL restarted while no pgland server ran")
	_, err = outbox.ResolveDelivery(t.Context(), delivery.ID, delivery.AttemptCount, model.ResolutionResend, "operator")
	require.NoError(t, err)
	waitForCounts(t, outbox, "landed", model.DeliveryCounts{Delivered: 1})
}
