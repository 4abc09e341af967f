package outbox

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	waitTimeout      = 60 * time.Second
	testPollInterval = 10 * time.Millisecond
	emailPayload     = `{"to": "ada@example.com", "subject": "Refund", "body": "Done.\n"}`
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// fixture is a database with pgland installed and the destinations to use.
type fixture struct {
	pool   *primary.Pool
	config Config
}

func newFixture(t testing.TB, destinations map[string]Destination) *fixture {
	t.Helper()
	return connectFixture(t, installtest.NewDatabase(t, "").ServiceURL, destinations)
}

func newClusterFixture(t testing.TB, destinations map[string]Destination, settings ...postgres.Settings) (*fixture, *pgtest.Cluster) {
	t.Helper()
	cluster := pgtest.NewCluster(t, 2, settings...)
	installtest.InstallInto(t, cluster.Primary.Database, "")
	for _, standby := range cluster.Standbys {
		cluster.Primary.WaitForStandby(t, standby)
	}
	return connectFixture(t, cluster.GetRoleURL(install.ServiceRole, installtest.Password), destinations), cluster
}

func connectFixture(t testing.TB, url string, destinations map[string]Destination) *fixture {
	t.Helper()
	pool, err := primary.Connect(t.Context(), url, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return &fixture{pool: pool, config: Config{Destinations: destinations, MaxRetryDelay: duration.Duration(50 * time.Millisecond)}}
}

func (f *fixture) newOutbox(t testing.TB) *Outbox {
	t.Helper()
	outbox, err := New(f.pool, f.config, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	return outbox
}

// runOutbox runs outbox until the test ends or the returned function is called.
func runOutbox(t testing.TB, outbox *Outbox) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { assert.NoError(t, outbox.Run(ctx)) })
	stop = func() { cancel(); goroutines.Wait() }
	t.Cleanup(stop)
	return stop
}

func (f *fixture) startOutbox(t testing.TB) *Outbox {
	t.Helper()
	outbox := f.newOutbox(t)
	runOutbox(t, outbox)
	return outbox
}

const landingSQL = `
	WITH proposal AS (
	  INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, min_lsn, deadline, state)
	  VALUES ($1::text, 'test', $1, 'app', '', '', '0/0', now(), 'landed')
	), verdict AS (
	  INSERT INTO pgland.verdicts (proposal_id, state) VALUES ($1, 'landed')
	), backlog AS (
	  INSERT INTO pgland.effect_backlogs SELECT $2, $1 WHERE cardinality($3::text[]) > 100)
	INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal)
	SELECT $2, key, content, $1, ordinal FROM unnest($3::text[], $4::jsonb[]) WITH ORDINALITY e (key, content, ordinal)`

func (f *fixture) encryptEffects(t testing.TB, proposalID, payload string, effectCount int) encryption.EffectColumns {
	t.Helper()
	cipher, err := f.pool.GetCipher(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.pool.QueryRow(t.Context(), `SELECT $1::text::jsonb::text`, payload).Scan(&payload))
	var effects []model.Effect
	for index := range effectCount {
		effects = append(effects, model.Effect{IdempotencyKey: fmt.Sprintf("%s-%d", proposalID, index+1), Payload: []byte(payload)})
	}
	return cipher.EncryptEffects(effects)
}

// commitLanding commits a landed proposal whose verdict is not yet confirmed.
// Its effects have the keys proposalID-1 to proposalID-effectCount.
func (f *fixture) commitLanding(t testing.TB, proposalID, destination, payload string, effectCount int) {
	t.Helper()
	columns := f.encryptEffects(t, proposalID, payload, effectCount)
	_, err := f.pool.Exec(t.Context(), landingSQL, proposalID, destination, columns.KeyDigests, columns.Contents)
	require.NoError(t, err)
}

func (f *fixture) confirmLanding(t testing.TB, proposalID string) {
	t.Helper()
	_, err := f.pool.Exec(t.Context(), `UPDATE pgland.verdicts SET confirmed = true WHERE proposal_id = $1`, proposalID)
	require.NoError(t, err)
}

func (f *fixture) landProposal(t testing.TB, proposalID, destination, payload string, effectCount int) {
	t.Helper()
	f.commitLanding(t, proposalID, destination, payload, effectCount)
	f.confirmLanding(t, proposalID)
}

func waitForCounts(t testing.TB, outbox *Outbox, proposalID string, expected model.DeliveryCounts) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		counts, err := outbox.CountDeliveries(t.Context(), proposalID)
		require.NoError(c, err)
		require.Equal(c, expected, counts)
	}, waitTimeout, testPollInterval)
}

// waitForError returns the first delivery of a proposal once an attempt has failed.
func waitForError(t *testing.T, outbox *Outbox, proposalID string) model.Delivery {
	t.Helper()
	var delivery model.Delivery
	require.Eventually(t, func() bool {
		page, err := outbox.ListDeliveries(t.Context(), Filter{ProposalID: proposalID, Limit: 1})
		if err == nil && len(page.Deliveries) > 0 {
			delivery = page.Deliveries[0]
		}
		return delivery.LastError != ""
	}, waitTimeout, testPollInterval)
	return delivery
}

// claimEffect claims one effect as a server would that is then paused: nothing
// renews the lease.
func claimEffect(t *testing.T, outbox *Outbox) (*dispatcher, *claim) {
	t.Helper()
	dispatcher := outbox.dispatchers[0]
	claims := dispatcher.updateQueue(t.Context(), 1)
	require.Len(t, claims, 1)
	return dispatcher, claims[0]
}

func recordResult(t *testing.T, dispatcher *dispatcher, finished result) {
	t.Helper()
	dispatcher.collectResult(finished)
	dispatcher.updateQueue(t.Context(), 0)
	require.Empty(t, dispatcher.unrecorded)
}
