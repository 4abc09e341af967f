package tomlfile_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/tomlfile"
)

type settings struct {
	Name    string `toml:"name"`
	Count   int    `toml:"count"`
	Section struct {
		Timeout duration.Duration `toml:"timeout"`
	} `toml:"section"`
	Items []struct {
		Labels map[string]struct {
			Text string `toml:"text"`
		} `toml:"labels"`
	} `toml:"item"`
}

func loadContent(t *testing.T, content string) (settings, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "settings.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	loaded := settings{Count: 7}
	err := tomlfile.Load(path, &loaded)
	return loaded, err
}

func TestLoadKeepsDefaultsAndAcceptsWindowsFiles(t *testing.T) {
	t.Parallel()
	loaded, err := loadContent(t, "\ufeffname = 'é'\r\n[section]\r\ntimeout = '1m30s'\r\n")
	require.NoError(t, err)
	assert.Equal(t, []any{"é", 7, 90 * time.Second}, []any{loaded.Name, loaded.Count, loaded.Section.Timeout.Duration()})
}

func TestDurationCanBeInDays(t *testing.T) {
	t.Parallel()
	loaded, err := loadContent(t, "[section]\ntimeout = '7d'")
	require.NoError(t, err)
	assert.Equal(t, 168*time.Hour, loaded.Section.Timeout.Duration())
}

func TestKeyInAnotherLetterCaseIsAnError(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]string{
		"[[item]]\n[[Item]]":                      `unknown key "Item": write "item"`,
		"[item]\nLabels = {}":                     `unknown key "item.Labels"`,
		"name = 'a'\nNAME = 'b'":                  `unknown key "NAME"`,
		"section = {Timeout = '1s'}":              `unknown key "section.Timeout"`,
		"[[item]]\n[item.labels.Any]\nText = 'a'": `unknown key "item.labels.Any.Text"`,
	} {
		_, err := loadContent(t, content)
		assert.ErrorContains(t, err, expected)
	}
	_, err := loadContent(t, "[[item]]\nlabels = {Any = {text = 'a'}, any = {text = 'b'}}")
	assert.NoError(t, err)
}

func TestLoadNamesTheLineOfEveryError(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]string{
		"name = 'a'\n[section]\ntimeuot = '1s'": `settings.toml:3: unknown key "section.timeuot"`,
		"[sectoin]\ntimeout = '1s'":             `settings.toml:1: unknown key "sectoin"`,
		"\ncount = 'many'":                      `settings.toml:2: cannot decode TOML string for the key "count": expected an integer without quotes`,
		"name =\u00a0'a'":                       "settings.toml:1: a no-break space",
		"name = “a”":                            "settings.toml:1: a no-break space, typographic quote",
		"name = 5":                              `settings.toml:1: cannot decode TOML integer for the key "name": expected a string in quotes`,
		"[section]\ntimeout = '999999d'":        `settings.toml:2: invalid duration "999999d"`,
		"name = 'a'\nname = 'b'":                "settings.toml:2:",
		"[section]\ntimeout = '-1s'":            `settings.toml:2: invalid duration "-1s"`,
		"[section]\ntimeout = '30'":             `settings.toml:2: invalid duration "30"`,
		"[section]\ntimeout = 30":               `settings.toml:2: invalid duration "30"`,
	} {
		_, err := loadContent(t, content)
		assert.ErrorContains(t, err, expected)
	}
}
