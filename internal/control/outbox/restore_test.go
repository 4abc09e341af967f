package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/model"
)

// A restore issues the numbers of later effects again.
func TestLateDeliveryIsNotRecordedForAnotherEffectOfItsNumber(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	f := connectFixture(t, database.ServiceURL, map[string]Destination{"email": (&smtpReceiver{}).startServer(t)})
	f.landProposal(t, "discarded", "email", emailPayload, 1)
	outbox := f.newOutbox(t)
	dispatcher, claimed := claimEffect(t, outbox)

	database.Exec(t, `TRUNCATE pgland.effects RESTART IDENTITY`)
	f.landProposal(t, "later", "email", emailPayload, 1)
	recordResult(t, dispatcher, result{claim: claimed, outcome: outcome{state: model.DeliveryDelivered}})
	waitForCounts(t, outbox, "later", model.DeliveryCounts{Pending: 1})
}

// An operator may have resent it after the backup.
func TestAdoptionPutsAFailedEffectInDoubt(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	f := connectFixture(t, database.ServiceURL, map[string]Destination{"email": (&smtpReceiver{}).startServer(t)})
	f.landProposal(t, "landed", "email", emailPayload, 1)
	database.Exec(t, `UPDATE pgland.effects SET state = 'failed'`)
	_, err := install.Install(t.Context(), database.URL, install.Options{IsRestored: true})
	require.NoError(t, err)
	waitForCounts(t, f.newOutbox(t), "landed", model.DeliveryCounts{InDoubt: 1})
}
