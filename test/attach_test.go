package test

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const attachPollInterval = 200 * time.Millisecond

// operator runs pgland as an unprivileged user, in a directory that stands for
// /etc/pgland.
type operator struct {
	t           *testing.T
	directory   string
	environment []string
}

func (o *operator) writeFile(name, content string) {
	o.t.Helper()
	require.NoError(o.t, os.WriteFile(filepath.Join(o.directory, name), []byte(content), 0o600))
	require.NoError(o.t, postgres.GetAccount().TakeOwnership(o.directory))
}

func (o *operator) newCommand(environment []string, arguments ...string) *exec.Cmd {
	o.t.Helper()
	command := exec.Command(postgres.WorkingDirectoryPath+"/pgland", arguments...)
	release, err := postgres.RunInDirectory(command, o.directory)
	require.NoError(o.t, err)
	o.t.Cleanup(release)
	command.Env, command.SysProcAttr.Pdeathsig = environment, syscall.SIGKILL
	return command
}

// runCommand requires success, and returns the standard output.
func (o *operator) runCommand(arguments ...string) []byte {
	o.t.Helper()
	command := o.newCommand(o.environment, arguments...)
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	exited, err := process.Start(command)
	require.NoError(o.t, err)
	timer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	require.NoError(o.t, <-exited, "pgland %q:\n%s%s", arguments, &output, &errorOutput)
	return output.Bytes()
}

func (o *operator) runForProposal(arguments ...string) (proposal model.Proposal) {
	o.t.Helper()
	require.NoError(o.t, json.Unmarshal(o.runCommand(append(arguments, "--json")...), &proposal))
	return proposal
}

// startService runs "server" or "branch-host" with only the given variables.
func (o *operator) startService(name string, environment ...string) (stop func()) {
	o.t.Helper()
	command := o.newCommand(environment, name, "--config", name+".toml")
	var log bytes.Buffer
	command.Stderr = &log
	exited, err := process.Start(command)
	require.NoError(o.t, err)
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		if !assert.NoError(o.t, <-exited) || o.t.Failed() {
			o.t.Logf("log of %s:\n%s", name, &log)
		}
	})
	o.t.Cleanup(stop)
	return stop
}

// findMatches returns the first group of each match of pattern in a file of the repository.
func findMatches(t *testing.T, path, pattern string) (groups []string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("..", path))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(content, -1) {
		groups = append(groups, string(match[1]))
	}
	require.NotEmpty(t, groups, "%s has no match of %s", path, pattern)
	return groups
}

func findCodeBlocks(t *testing.T, language string) []string {
	t.Helper()
	return findMatches(t, "docs/operations/attaching.md", "(?s)```"+language+"\n(.*?)```")
}

func reserveAddress(t *testing.T) string {
	t.Helper()
	port, err := postgres.ReservePort()
	require.NoError(t, err)
	t.Cleanup(func() { postgres.ReleasePort(port) })
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// encodeKeyPair returns the self-signed certificate of server, which is valid for 127.0.0.1.
func encodeKeyPair(t *testing.T, server *httptest.Server) (certificate, key string) {
	t.Helper()
	keyBytes, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}))
}

func getResponseBody(client *http.Client, url string) (body string, isOK bool) {
	response, err := client.Get(url)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err == nil && response.StatusCode == http.StatusOK
}

// The pg_hba.conf line, the role, both configuration files and the proposal are
// read from docs/operations/attaching.md, with only names and paths replaced.
func TestAttachToAnExistingClusterAsDocumented(t *testing.T) {
	t.Parallel()
	deliveredKeys := make(chan string, 10)
	webhook := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		deliveredKeys <- request.Header.Get("Idempotency-Key")
	}))
	defer webhook.Close()
	certificate, key := encodeKeyPair(t, webhook)

	cluster := pgtest.NewCluster(t, 2)
	var nodeAddresses []string
	for _, node := range cluster.Nodes {
		nodeAddresses = append(nodeAddresses, node.Instance.GetAddress())
	}
	serverAddress, branchHostAddress := reserveAddress(t), reserveAddress(t)
	replacer := strings.NewReplacer(
		"db1,db2,db3", strings.Join(nodeAddresses, ","), "10.0.0.0/24", "127.0.0.1/32", "/etc/pgland/", "",
		"/var/lib/pgland-branch-host", postgres.WorkingDirectoryPath+"/data", "/usr/lib/postgresql/18/bin", cluster.Primary.Instance.Binaries.Directory,
		"0.0.0.0:7432", serverAddress, "0.0.0.0:7481", branchHostAddress, "branch-1.example.com:7481", branchHostAddress,
		"https://hooks.example.com", webhook.URL)

	cluster.Primary.Exec(t, `CREATE DATABASE payments`)
	payments := &pgtest.Database{Name: "payments", URL: cluster.Primary.Instance.GetURL("payments"), Instance: cluster.Primary.Instance}
	payments.Exec(t, `REVOKE ALL ON DATABASE payments FROM PUBLIC;`+schemaSQL+";"+findCodeBlocks(t, "sql")[0])
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Instance.WriteFile("server.crt", certificate))
		require.NoError(t, node.Instance.WriteFile("server.key", key))
		require.NoError(t, node.Instance.WriteFile("pg_hba.conf",
			"host all,replication postgres 127.0.0.1/32 scram-sha-256\n"+replacer.Replace(findCodeBlocks(t, "text")[0])))
		require.NoError(t, node.Instance.Configure(postgres.Settings{"ssl": "on", "fsync": "on"}))
		require.NoError(t, node.Instance.Reload())
	}
	dumpSchema := func() string {
		command := exec.Command(cluster.Primary.Instance.Binaries.GetPath("pg_dump"), "--schema-only", "--create", "--dbname", payments.URL)
		output, err := command.Output()
		require.NoError(t, err)
		return regexp.MustCompile(`(?m)^\\(un)?restrict .*$`).ReplaceAllString(string(output), "") // These lines are random.
	}
	originalSchema := dumpSchema()

	o := &operator{t: t, directory: pgtest.NewDirectory(t)}
	executable, err := os.ReadFile(devclustertest.BuildExecutable(t))
	require.NoError(t, err)
	o.writeFile("pgland", string(executable))
	require.NoError(t, os.Chmod(filepath.Join(o.directory, "pgland"), 0o700))
	for name, content := range map[string]string{
		"ca.crt": certificate, "server.crt": certificate, "server.key": key, "branch-host.crt": certificate, "branch-host.key": key,
		"branch-host.toml": replacer.Replace(findCodeBlocks(t, "toml")[0]), "server.toml": replacer.Replace(findCodeBlocks(t, "toml")[1]),
		"credit.sql": findMatches(t, "docs/operations/attaching.md", `(?s)<<'SQL'\n(.*?)\nSQL`)[0],
	} {
		o.writeFile(name, content)
	}
	adminEnvironment := []string{
		replacer.Replace("DATABASE_URL=" + findMatches(t, "docs/operations/attaching.md", `DATABASE_URL='(.*)'`)[0]),
		"PGPASSWORD=" + cluster.Primary.Instance.Password,
	}
	o.environment = adminEnvironment
	var summary install.Summary
	require.NoError(t, json.Unmarshal(o.runCommand("init", "--role", "operations", "--json"), &summary))
	assert.Equal(t, 3, summary.ClusterSize)
	o.runCommand("doctor")
	createClientEnvironment := func(principal string) []string {
		token := bytes.TrimSpace(o.runCommand("token", "create", principal))
		return []string{"PGLAND_URL=https://" + serverAddress, "PGLAND_CA_FILE=ca.crt", "PGLAND_TOKEN=" + string(token)}
	}
	authorEnvironment, reviewerEnvironment := createClientEnvironment("author"), createClientEnvironment("reviewer")

	password := "PGLAND_DATABASE_PASSWORD=" + summary.GeneratedPassword
	stopBranchHost := o.startService("branch-host", password)
	stopServer := o.startService("server", password, "PGLAND_DESTINATION_WEBHOOK_SECRET=whsec_"+strings.Repeat("A", 32))
	require.Eventually(t, func() bool {
		_, isReady := getResponseBody(webhook.Client(), "https://"+serverAddress+"/readyz")
		return isReady
	}, waitTimeout, attachPollInterval)

	o.environment = authorEnvironment
	proposal := o.runForProposal("submit", "credit.sql")
	require.True(t, proposal.NeedsApproval())
	o.environment = reviewerEnvironment
	o.runCommand("approve", proposal.ID)
	o.environment = authorEnvironment
	require.Equal(t, model.StateLanded, o.runForProposal("land", proposal.ID).State)

	admin := payments.Connect(t)
	queryCondition := func(sql string) (isTrue bool) {
		assert.NoError(t, admin.QueryRow(t.Context(), sql).Scan(&isTrue), sql)
		return isTrue
	}
	require.Eventually(t, func() bool {
		return queryCondition(`SELECT bool_and(state = 'delivered') FROM pgland.effects`)
	}, waitTimeout, attachPollInterval)
	assert.Equal(t, "credit-1", <-deliveredKeys)
	assert.True(t, queryCondition(`SELECT balance = 105 FROM accounts WHERE id = 1`))

	serverMetrics, _ := getResponseBody(webhook.Client(), "https://"+serverAddress+"/metrics")
	branchHostMetrics, _ := getResponseBody(webhook.Client(), "https://"+branchHostAddress+"/metrics")
	assert.Contains(t, serverMetrics, "\npgland_database_majority_available 1\n")
	for _, name := range findMatches(t, "packaging/prometheus/alerts.yml", `(pgland_\w+)`) {
		assert.Contains(t, serverMetrics+branchHostMetrics, "\n"+name, "an alert uses the unknown metric %s", name)
	}

	stopServer()
	stopBranchHost()
	o.environment = adminEnvironment
	o.runCommand("uninstall")
	assert.Equal(t, originalSchema, dumpSchema())
	assert.True(t, queryCondition(`SELECT NOT EXISTS (SELECT FROM pg_roles WHERE starts_with(rolname, 'pgland'))`))
	assert.True(t, queryCondition(`SELECT NOT EXISTS (SELECT FROM pg_replication_slots)`))
}
