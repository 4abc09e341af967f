package primary

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseStandbyNames(t *testing.T) {
	t.Parallel()
	for setting, expected := range map[string]standbyNames{
		"":                         {},
		"a":                        {1, []string{"a"}},
		"b, A,a":                   {1, []string{"a", "b"}},
		"2(a,b,3)":                 {2, []string{"3", "a", "b"}},
		"any 2 (a, b, c)":          {2, []string{"a", "b", "c"}},
		`FIRST 1 ("x, (y)", "*")`:  {1, []string{"*", "x, (y)"}},
		`"say ""a""", "any", ünï1`: {1, []string{"any", `say "a"`, "ünï1"}},
	} {
		assert.Equal(t, expected, parseStandbyNames(setting), setting)
	}
}

func TestParseHostsKeepsTLSSettingsWithTheirHost(t *testing.T) {
	t.Parallel()
	hosts, err := parseHosts("postgres://user:secret@a.invalid:1,b.invalid:2/db?sslmode=verify-full&target_session_attrs=primary")
	require.NoError(t, err)
	require.Len(t, hosts, 2)
	for index, name := range []string{"a.invalid", "b.invalid"} {
		config := hosts[index].config.ConnConfig
		assert.Equal(t, name, config.Host)
		assert.Equal(t, name, config.TLSConfig.ServerName)
		assert.Equal(t, "secret", config.Password)
		assert.Empty(t, config.Fallbacks)
		assert.Nil(t, config.ValidateConnect)
	}

	hosts, err = parseHosts("host=a.invalid,b.invalid sslmode=prefer")
	require.NoError(t, err)
	require.Len(t, hosts, 2)
	require.Len(t, hosts[1].config.ConnConfig.Fallbacks, 1)
	assert.Equal(t, "b.invalid", hosts[1].config.ConnConfig.Fallbacks[0].Host)
	assert.Nil(t, hosts[1].config.ConnConfig.Fallbacks[0].TLSConfig)
}
