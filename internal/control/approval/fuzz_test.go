package approval_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/testing/fuzzseeds"
	"github.com/pgland/pgland/model"
)

func FuzzPolicyFile(f *testing.F) {
	fuzzseeds.Add(f,
		"[[rule]]\nname = 'small'\nprincipals = ['bot']\ntables = [\"public.accounts\"]\ndestinations = ['*']\nmax_rows = 20\n",
		"group = [{name = 'owners', members = ['lin']}]\n[[requirement]]\nname = 'ledger'\ntables = ['*']\nmin_rows = 1_00\napprovers = 2\ngroup = 'owners'\n",
		"\ufeff[[window]]\nname = 'night'\ntables = ['*']\ndays = ['mon', 'sat']\nstart = '22:00'\nend = '06:00'\ntime_zone = 'Europe/Berlin'\n")
	path := filepath.Join(f.TempDir(), "policy.toml")
	f.Fuzz(func(t *testing.T, content string) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		var rules approval.RuleSet
		if tomlfile.Load(path, &rules) == nil && (approval.Change{Rules: &rules}).Validate() == nil {
			for _, requirement := range rules.Requirements {
				require.NotEmpty(t, requirement.Tables)
			}
		}
		var file struct {
			Windows []model.Window `toml:"window"`
		}
		if tomlfile.Load(path, &file) == nil && (approval.Change{Windows: &file.Windows}).Validate() == nil {
			for _, window := range file.Windows {
				require.NotEmpty(t, window.Tables)
			}
		}
	})
}
