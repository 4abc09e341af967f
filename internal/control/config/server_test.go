package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/config"
)

const minimalFile = "database_url = \"postgres://pgland@db1,db2,db3/payments\"\n"

func loadContent(t *testing.T, content string) (config.Server, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "server.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return config.LoadServer(path)
}

// readDocumentedExample returns the first TOML block after a heading of the manual.
func readDocumentedExample(t *testing.T, heading string) string {
	t.Helper()
	manual, err := os.ReadFile("../../../docs/reference/configuration.md")
	require.NoError(t, err)
	_, section, isFound := strings.Cut(string(manual), "## "+heading)
	require.True(t, isFound)
	return strings.TrimPrefix(strings.Split(section, "```")[1], "toml")
}

func TestManualListsEveryKeyWithItsDefault(t *testing.T) {
	t.Parallel()
	example := readDocumentedExample(t, "All keys")
	documented, err := loadContent(t, example)
	require.NoError(t, err)
	defaults, err := loadContent(t, minimalFile)
	require.NoError(t, err)
	assert.Equal(t, defaults, documented)

	encoded, err := toml.Marshal(defaults)
	require.NoError(t, err)
	for line := range strings.Lines(string(encoded)) {
		if key, _, isKey := strings.Cut(line, " = "); isKey {
			assert.Contains(t, example, "\n"+key+" = ", "docs/reference/configuration.md lacks a key")
		}
	}
}

func TestSecretsComeFromTheEnvironment(t *testing.T) {
	const secret = "whsec_c2VjcmV0IGZyb20gdGhlIGVudmlyb25tZW50"
	t.Setenv("PGLAND_DATABASE_PASSWORD", "hunter2")
	t.Setenv("PGLAND_DESTINATION_CARD_NETWORK_SECRET", secret)
	server, err := loadContent(t, minimalFile+readDocumentedExample(t, "Destinations")+
		"[effects.destinations.card-network]\ntype = 'webhook'\nurl = 'https://cards.example.com'\n")
	require.NoError(t, err)
	assert.Contains(t, server.DatabaseURL, "password=hunter2")
	assert.Equal(t, secret, server.Effects.Destinations["card-network"].Secret)
	assert.NotEqual(t, secret, server.Effects.Destinations["webhook"].Secret)
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]string{
		"":                                 "database_url is required",
		minimalFile + "log_level = 'loud'": "server.toml:2:",
		minimalFile + "listen = ':7432'":   "not a loopback address",
		minimalFile + "[api]\nmax_open_proposals = 0":             "[api] max_open_proposals is 0",
		minimalFile + "[scheduler]\nfence_timeout = '60ms'":       "[scheduler] fence_timeout is 60ms",
		minimalFile + "[effects.destinations.sms]\ntype = 'sms'":  `[effects] destination "sms"`,
		minimalFile + "[effects.destinations.Sms]\ntype = 'smtp'": "lower-case name",
		minimalFile + "[effects.destinations.a]\ntimeout = 15":    `server.toml:3: invalid duration "15"`,
	} {
		_, err := loadContent(t, content)
		assert.ErrorContains(t, err, expected)
	}
}
