package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/model"
)

const (
	hostileText = `<img src=x onerror="document.title='injected'"></td><script>document.title='injected'</script>`

	paymentsSchema = `
		CREATE TABLE accounts (id int PRIMARY KEY, holder text NOT NULL, email text, balance bigint NOT NULL);
		CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int REFERENCES accounts, amount bigint, reference text);
		CREATE TABLE notes (id int PRIMARY KEY, "<i>body</i>" text);
		INSERT INTO accounts VALUES (1, 'Mara Okafor', 'mara@example.com', 18250), (2, 'Jonas Weber', 'jonas@example.com', 9400), (3, 'Li Wen', NULL, 700);
		INSERT INTO notes VALUES (1, $$` + hostileText + `$$)`

	refundSource = `-- pgland:title Refund the duplicate January fee
UPDATE accounts SET balance = balance + 250 WHERE id IN (1, 2);
INSERT INTO ledger (account_id, amount, reference) VALUES (1, 250, 'fee-01'), (2, 250, 'fee-01');

-- pgland:check no_negative_balance
SELECT id, balance FROM pgland_new.accounts WHERE balance < 0;

-- pgland:effect email
SELECT 'refund-' || id AS idempotency_key,
       jsonb_build_object('to', email, 'subject', 'Refund', 'body', 'Sorry!') AS payload
FROM pgland_new.accounts;
`

	hostileSource = `-- pgland:title ` + hostileText + `
UPDATE notes SET "<i>body</i>" = "<i>body</i>" || U&'\202Etxt.exe' WHERE id = 1; -- ` + "\u202e</li>" + `
-- pgland:effect webhook
SELECT '<b>key</b>' AS idempotency_key, jsonb_build_object('amount', 9007199254740993, 'note', "<i>body</i>") AS payload FROM pgland_new.notes;
`

	failingSource = `-- pgland:title Charge the February fee
UPDATE accounts SET balance = balance - 900 WHERE id = 3;
-- pgland:check no_negative_balance
SELECT id, balance, $$` + hostileText + `$$ AS note FROM pgland_new.accounts WHERE balance < 0;
`
)

// reviewFixture is a cluster that requires approval, an agent that submits, and a
// browser for the reviewer.
type reviewFixture struct {
	*browser
	cluster       *devcluster.Cluster
	admin         *pgx.Conn
	agent         *client.Client
	reviewerToken *auth.CreatedToken
}

func newReviewFixture(t *testing.T) *reviewFixture {
	t.Helper()
	f := &reviewFixture{browser: newBrowser(t)}
	options := devclustertest.NewOptions(t)
	options.ServerCount = 1
	f.cluster = devclustertest.Up(t, options)
	var err error
	f.admin, err = pgx.Connect(f.ctx, f.cluster.GetDatabaseURL())
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.admin.Close(f.ctx) })
	f.executeSQL(paymentsSchema)
	require.NoError(t, f.cluster.Install(f.ctx))
	require.NoError(t, approval.SetPolicy(f.ctx, f.admin, approval.Change{IsRequired: new(true)}))

	f.reviewerToken, err = auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "grace@example.com", Kind: auth.KindPerson})
	require.NoError(t, err)
	agentToken, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "refund-agent", Kind: auth.KindAgent})
	require.NoError(t, err)
	f.agent = f.newClient(agentToken.Secret)
	return f
}

func (f *reviewFixture) newClient(token string) *client.Client {
	f.t.Helper()
	created, err := client.New(client.Config{URL: f.cluster.GetAPIURL(), Token: token, RetryTimeout: waitTimeout})
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

func (f *reviewFixture) executeSQL(sql string) {
	f.t.Helper()
	_, err := f.admin.Exec(f.ctx, sql)
	require.NoError(f.t, err)
}

func (f *reviewFixture) getBalance(accountID int) (balance int) {
	f.t.Helper()
	require.NoError(f.t, f.admin.QueryRow(f.ctx, `SELECT balance FROM accounts WHERE id = $1`, accountID).Scan(&balance))
	return balance
}

func (f *reviewFixture) rehearse(author *client.Client, submission client.Submission) *model.Proposal {
	f.t.Helper()
	proposal, err := author.Rehearse(f.ctx, submission, nil)
	require.NoError(f.t, err)
	return proposal
}

func (f *reviewFixture) openPage(path string) {
	f.t.Helper()
	f.runActions(chromedp.Navigate(f.cluster.GetAPIURL() + path))
}

// requireNoInjection waits for hostileText, and requires that it created no element.
func (f *reviewFixture) requireNoInjection() {
	f.t.Helper()
	f.waitForText(hostileText)
	require.Equal(f.t, "0", f.evaluate(`document.querySelectorAll("main :is(img, script, i, b)").length`))
	require.NotEqual(f.t, "injected", f.evaluate(`document.title`))
}

// TestReviewFlow is one scenario, because each step needs the history of the earlier ones.
func TestReviewFlow(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	refund := f.rehearse(f.agent, client.Submission{Source: refundSource, Land: true})
	hostile := f.rehearse(f.agent, client.Submission{Source: hostileSource})
	failing := f.rehearse(f.agent, client.Submission{Source: failingSource})
	own := f.rehearse(f.newClient(f.reviewerToken.Secret), client.Submission{Source: "-- pgland:title Rename a holder\nUPDATE accounts SET holder = 'Wen Li' WHERE id = 3;"})

	f.signInAndReadQueue()
	f.approveRequestedLanding(refund.ID)
	f.resolveEmailInDoubt()
	f.approveAndLandHostileProposal(hostile.ID)

	f.openPage("/proposals/" + failing.ID)
	f.waitForText("Refused: check failed", "-200")
	f.requireNoInjection()
	f.saveScreenshot("refused")

	f.cancelOwnProposal(own.ID)
	f.readFencesAndAudit()
	f.surviveServerRestart()

	_, err := auth.RevokeToken(f.ctx, f.admin, f.reviewerToken.ID)
	require.NoError(t, err)
	f.waitForText("Sign in with token")
	f.readAsAnotherRole(refund.ID)
}

func (f *reviewFixture) signInAndReadQueue() {
	f.openPage("/")
	f.submitToken("pgland_WRONG")
	f.waitForText("the token is unknown")
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("grace@example.com", "needs approval", "waiting for approval by another person", "refused: check failed")
	f.requireNoInjection()
	assert.Empty(f.t, f.evaluate(`document.cookie + JSON.stringify(localStorage).slice(1, -1)`), "scripts cannot read a credential")
	f.saveScreenshot("queue")
}

func (f *reviewFixture) approveRequestedLanding(id string) {
	f.openPage("/proposals/" + id)
	f.waitForText("Waiting for your approval", "4 rows in 2 tables", "18250", "18500", "no_negative_balance", "mara@example.com", "(predicted)")
	f.saveScreenshot("proposal")
	assert.Equal(f.t, ",id,balance,holder,email", f.evaluate(`[...document.querySelector(".values thead tr").cells].map((cell) => cell.textContent)`), "changed columns come first")
	require.Equal(f.t, 18250, f.getBalance(1), "nothing lands before the approval")

	// A customer's write during the review becomes a seal conflict.
	f.executeSQL(`UPDATE accounts SET balance = balance - 50 WHERE id = 1`)
	require.NoError(f.t, f.cluster.SetReceiverBehavior(f.ctx, receiver.DestinationEmail, receiver.Behavior{Mode: receiver.ModeAmbiguous, DeliveryCount: 1}))
	f.clickAndConfirm("#approve")
	f.waitForText("Landed, and confirmed", "by grace@example.com", "Seal: conflict", "in doubt", "delivered\n")
	require.Equal(f.t, 18450, f.getBalance(1))
	f.saveScreenshot("landed")
}

func (f *reviewFixture) resolveEmailInDoubt() {
	f.openPage("/effects")
	f.waitForText("Send again", "need an operator")
	f.saveScreenshot("effects")
	f.clickAndConfirm(`[data-resolution="delivered"]`)
	page, err := f.agent.ListDeliveries(f.ctx, client.DeliveryOptions{State: model.DeliveryInDoubt})
	require.NoError(f.t, err)
	require.Empty(f.t, page.Deliveries)
}

func (f *reviewFixture) approveAndLandHostileProposal(id string) {
	f.openPage("/proposals/" + id)
	f.waitForText("<i>body</i>", "<b>key</b>", "U+202Etxt.exe", "U+202E</li>", "9007199254740993")
	f.requireNoInjection()
	assert.Equal(f.t, hostileText, f.evaluate(`document.querySelector("h1").textContent`))
	assert.Equal(f.t, hostileText, f.evaluate(`document.querySelector(".before .changed").textContent`))
	assert.NotContains(f.t, f.evaluate(`document.body.innerText`), "\u202e")
	f.saveScreenshot("hostile")

	f.clickAndConfirm("#approve")
	f.waitForText("Ready to land")
	f.clickAndConfirm("#land")
	f.waitForText("Landed, and confirmed", "Deliveries")
	f.requireNoInjection()
}

func (f *reviewFixture) cancelOwnProposal(id string) {
	f.openPage("/proposals/" + id)
	f.waitForText("Waiting for approval by another person")
	assert.Equal(f.t, "null", f.evaluate(`document.querySelector("#approve")`))
	f.clickAndConfirm("#cancel")
	f.waitForText("Refused: cancelled", "cancelled by grace@example.com")
}

func (f *reviewFixture) readFencesAndAudit() {
	rules := []approval.Rule{{Name: "small-credits", Principals: []string{"refund-agent"}, Tables: []string{"accounts"}, MaxRows: 2}}
	require.NoError(f.t, approval.SetPolicy(f.ctx, f.admin, approval.Change{Rules: &approval.RuleSet{Rules: rules}}))
	const automaticCount = 3
	for index := range automaticCount {
		source := fmt.Sprintf("-- pgland:title Goodwill credit %d\nUPDATE accounts SET balance = balance + 1 WHERE id = 3;", index)
		landed, err := f.agent.Run(f.ctx, client.Submission{Source: source}, nil)
		require.NoError(f.t, err)
		require.Equal(f.t, model.StateLanded, landed.State)
	}

	f.openPage("/fences")
	f.waitForText("limit of a customer's wait: 50 ms")
	f.requireNoInjection()
	assert.Equal(f.t, fmt.Sprint(2+automaticCount), f.evaluate(`document.querySelectorAll(".chart circle").length`))
	f.saveScreenshot("fences")

	f.openPage("/audit")
	f.waitForText("small-credits", "effect resolved", "signed in", "public.ledger 2 inserted")
	f.requireNoInjection()
	f.saveScreenshot("audit")
}

func (f *reviewFixture) surviveServerRestart() {
	f.openPage("/")
	f.waitForText("Verdicts")
	require.NoError(f.t, f.cluster.Servers[0].Kill(f.ctx))
	f.waitForText("This page may be out of date")
	require.NoError(f.t, f.cluster.Servers[0].Restart(f.ctx))
	_, err := f.agent.Submit(f.ctx, client.Submission{Source: "-- pgland:title After the restart\nDELETE FROM notes;"})
	require.NoError(f.t, err)
	f.waitForText("After the restart")
}

func (f *reviewFixture) readAsAnotherRole(id string) {
	f.executeSQL(`CREATE ROLE support`)
	_, err := install.Install(f.ctx, f.cluster.GetDatabaseURL(), install.Options{Roles: []string{"support"}, Password: f.getServicePassword()})
	require.NoError(f.t, err)
	token, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "linus", Kind: auth.KindPerson, Role: "support"})
	require.NoError(f.t, err)
	f.openPage("/proposals/" + id)
	f.submitToken(token.Secret)
	f.waitForText("your role is not a member of app", "2 updated", "Deliveries")
	assert.NotRegexp(f.t, "Mara|mara@|18450|UPDATE|id=1", f.evaluate(`document.body.innerHTML`))
	f.saveScreenshot("redacted")

	f.openPage("/proposals/" + f.rehearse(f.agent, client.Submission{Source: "DELETE FROM ledger"}).ID)
	f.waitForText("You cannot approve it, because your role is not a member of app.")
	token, err = auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "auditor", Kind: auth.KindPerson, Role: "app", Scopes: []string{"read"}})
	require.NoError(f.t, err)
	f.clickElement("#sign-out")
	f.submitToken(token.Secret)
	f.waitForText("You cannot approve it, because your token lacks the scope approve.")
}

func (f *reviewFixture) getServicePassword() string {
	config, err := pgx.ParseConfig(f.cluster.GetServiceURL())
	require.NoError(f.t, err)
	return config.Password
}
