package test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

const (
	notificationSecret = "whsec_dGVzdC1zaWduaW5nLWtleS0wMTIzNDU2Nzg5"
	channelsFormat     = `
		web.public_url = "https://pgland.example.com"
		effects.max_retry_delay = "300ms"
		effects.notifications.audit = {type = "webhook", url = "%[1]s/audit", secret = "%[2]s"}
		effects.notifications.chat = {type = "slack", url = "%[1]s/chat", events = ["awaiting_approval"]}`
)

// notificationReceiver keeps the body of each request under "PATH IDEMPOTENCY-KEY".
type notificationReceiver struct {
	t      *testing.T
	isDown atomic.Bool
	mutex  sync.Mutex
	bodies map[string]string
}

func (r *notificationReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || r.isDown.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if request.URL.Path == "/audit" {
		verifier, _ := standardwebhooks.NewWebhook(notificationSecret)
		assert.NoError(r.t, verifier.Verify(body, request.Header))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.bodies[request.URL.Path+" "+request.Header.Get("Idempotency-Key")] = string(body)
}

func (r *notificationReceiver) getBodies() map[string]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.bodies)
}

func (r *notificationReceiver) waitForBody(h *harness, name string) string {
	h.t.Helper()
	h.waitUntil("the receiver has "+name, func() bool { return r.getBodies()[name] != "" })
	return r.getBodies()[name]
}

func (h *harness) getMetrics() string {
	h.t.Helper()
	url, _, _ := strings.Cut(h.GetAPIURL(), ",")
	request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, url+"/metrics", nil)
	require.NoError(h.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(h.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	return string(body)
}

// An agent proposes, two persons are notified and approve, and the proposal lands in its window.
func TestNotificationsFollowProposalsAcrossAFailover(t *testing.T) {
	t.Parallel()
	receiver := &notificationReceiver{t: t, bodies: map[string]string{}}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	h := newConfiguredHarness(t, longFenceTOML+fmt.Sprintf(channelsFormat, server.URL, notificationSecret))
	h.runAs("", 0, "policy", "set", "--rules", h.writeFile(twoApproversTOML))
	h.setWindow("accounts", time.Hour)
	reviewers := []string{h.createToken("grace"), h.createToken("lin")}
	h.createToken("ada")
	agent := h.createToken("bot", "--kind", "agent", "--for", "ada")

	receiver.isDown.Store(true)
	id := h.submitAs(agent, client.Submission{Source: "-- pgland:title <!channel> credit\n" + creditSource, Land: true})
	refused, err := h.api.Run(h.ctx, client.Submission{Source: "UPDATE accounts SET balance = ('secret' || id)::int"}, nil)
	require.NoError(t, err)
	unreviewed := h.submitAs(agent, client.Submission{Source: "INSERT INTO totals VALUES (1)"})
	h.waitForSQL("SELECT count(*) = 3 FROM pgland.effects WHERE last_error <> ''")
	require.Regexp(t, `notification:chat +pending .*HTTP status 503`, h.runAs(agent, 0, "effects", "list"))
	h.killPrimaryAndFailOver()
	receiver.isDown.Store(false)

	message := receiver.waitForBody(h, "/chat awaiting_approval:"+id+":0")
	require.Contains(t, message, "https://pgland.example.com/proposals/"+id)
	require.Contains(t, message, `lt;!channel`)
	require.Contains(t, message, "2 more persons, including a member of owners")
	pending := h.runAs(agent, 0, "list", "--needs-approval")
	require.Contains(t, pending, id)
	require.NotContains(t, pending, unreviewed)
	require.NotContains(t, pending, refused.ID)
	require.Contains(t, h.getMetrics(), "\npgland_pending_approvals 1\n")

	for _, reviewer := range reviewers {
		h.runAs(reviewer, 0, "approve", id)
	}
	require.Contains(t, h.getMetrics(), "\npgland_pending_approvals 0\n")
	require.Contains(t, h.getProgress(id), "waiting for a landing window")
	h.setWindow("accounts", -time.Hour)
	var landed model.Notification
	require.NoError(t, json.Unmarshal([]byte(receiver.waitForBody(h, "/audit landed:"+id)), &landed))
	require.Equal(t, []string{"<!channel> credit", "bot", "ada"}, []string{landed.Title, landed.Submitter, landed.ActsFor})

	h.waitForSQL("SELECT bool_and(state = 'delivered') FROM pgland.effects")
	// This is the state after a server has died at the final dot.
	emailID := h.queryInteger("UPDATE pgland.effects SET state = 'submitting', next_attempt_at = now(), attempt_count = 1 WHERE destination = 'email' RETURNING sequence_number")
	doubt := fmt.Sprintf("/audit effect_in_doubt:%s:%d:1", id, emailID)
	receiver.waitForBody(h, doubt)
	bodies := receiver.getBodies()
	require.ElementsMatch(t, slices.Collect(maps.Keys(bodies)), []string{
		"/chat awaiting_approval:" + id + ":0", "/audit awaiting_approval:" + id + ":0", "/audit refused:" + refused.ID, "/audit landed:" + id, doubt,
	})
	require.Contains(t, bodies["/audit refused:"+refused.ID], `"reason":"sql_error"`)
	require.NotRegexp(t, "secret|balance\\b|a@example.com", fmt.Sprint(bodies))

	_, err = h.api.Submit(h.ctx, client.Submission{Source: strings.Replace(creditSource, "effect webhook", "effect audit", 1)})
	require.ErrorContains(t, err, "unknown effect destination")
}
