package host

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/model"
)

func TestValidateNamesTheInvalidKey(t *testing.T) {
	t.Parallel()
	valid := DefaultConfig()
	valid.Name, valid.DatabaseURL, valid.DataDirectory = "host-1", "postgres://pgland@db/app", "/data"
	require.NoError(t, valid.Validate())
	for expected, change := range map[string]func(*Config){
		"name \"a b\"":              func(c *Config) { c.Name = "a b" },
		"database_url is required":  func(c *Config) { c.DatabaseURL = "" },
		"storage \"zfs\"":           func(c *Config) { c.Storage = "zfs" },
		"not a loopback address":    func(c *Config) { c.Listen = "192.0.2.1:7481" },
		"advertise_url is required": func(c *Config) { c.Listen, c.AllowPlaintext = ":7481", true },
		"http or https":             func(c *Config) { c.AdvertiseURL = "host:7481" },
		"spare_count -2":            func(c *Config) { c.SpareCount = -2 },
		"lease_duration 0s":         func(c *Config) { c.LeaseDuration = 0 },
		"invalid parameter name":    func(c *Config) { c.PostgresSettings = map[string]string{"a\nb": "c"} },
	} {
		config := valid
		change(&config)
		assert.ErrorContains(t, config.Validate(), expected)
	}
}

func TestTwentyHostsNeedOneStreamFromThePrimary(t *testing.T) {
	t.Parallel()
	hosts := make([]hostapi.Registration, 20)
	for index := range hosts {
		hosts[index].Name, hosts[index].State = fmt.Sprintf("host%02d", index), model.BranchHostReady
	}
	hosts[0].State = model.BranchHostOffline
	childCounts := map[string]int{}
	for _, child := range hosts[1:] {
		parentName := "primary"
		if parent := chooseUpstream(hosts, child.Name); parent != nil {
			parentName = parent.Name
			assert.Less(t, parent.Name, child.Name)
		}
		childCounts[parentName]++
	}
	assert.Equal(t, map[string]int{"primary": 1, "host01": 4, "host02": 4, "host03": 4, "host04": 4, "host05": 2}, childCounts)
}
