// Package installtest gives tests a database in which pgland is installed.
package installtest

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// AppRole owns the test's tables and runs its proposals.
	AppRole = "app"
	// Password is the password of AppRole and of every pgland login.
	Password = "test-password"
)

// roleMutex serializes changes of roles, which the databases of a server share.
var roleMutex sync.Mutex

// serversWithLogins has each *postgres.Instance on which an installation has created pgland's logins.
var serversWithLogins sync.Map

var keepLogins sync.Once

// Database is a test database with pgland installed.
type Database struct {
	*pgtest.Database
	// The URLs connect as the superuser, the service role, AppRole and its runner.
	AdminURL, ServiceURL, AppURL, RunnerURL string
}

// NewDatabase creates a database, executes schemaSQL in it as AppRole, and
// installs pgland.
func NewDatabase(t testing.TB, schemaSQL string) *Database {
	t.Helper()
	installed := InstallInto(t, pgtest.NewDatabase(t), schemaSQL)
	// Tests share this server. A test's Uninstall would drop the logins if no other database referred to them.
	keepLogins.Do(func() {
		installed.Exec(t, `GRANT CONNECT ON DATABASE template1 TO `+install.ServiceRole+`, `+install.RunnerPrefix+AppRole)
	})
	return installed
}

// InstallIntoCluster is InstallInto for the primary of cluster. ServiceURL lists every node, as a majority requires.
func InstallIntoCluster(t testing.TB, cluster *pgtest.Cluster, schemaSQL string) *Database {
	t.Helper()
	installed := InstallInto(t, cluster.Primary.Database, schemaSQL)
	installed.ServiceURL = cluster.GetRoleURL(install.ServiceRole, Password)
	return installed
}

// InstallInto is NewDatabase for an existing database, such as the one on the
// primary of a [pgtest.Cluster].
func InstallInto(t testing.TB, database *pgtest.Database, schemaSQL string) *Database {
	t.Helper()
	installed := &Database{
		Database:   database,
		AdminURL:   database.URL,
		ServiceURL: database.GetRoleURL(install.ServiceRole, Password),
		AppURL:     database.GetRoleURL(AppRole, Password),
		RunnerURL:  database.GetRoleURL(install.RunnerPrefix+AppRole, Password),
	}
	func() {
		roleMutex.Lock()
		defer roleMutex.Unlock()
		database.Exec(t, `DO $$ BEGIN CREATE ROLE app LOGIN PASSWORD '`+Password+`'; EXCEPTION WHEN duplicate_object THEN END $$;
			GRANT ALL ON SCHEMA public TO app; GRANT ALL ON DATABASE `+database.Name+` TO app`)
	}()
	database.Exec(t, "SET ROLE app; "+schemaSQL)
	_, hasLogins := serversWithLogins.Load(database.Instance)
	if hasLogins {
		// Without a password this alters no shared role, so installations can run in parallel.
		_, err := install.Install(t.Context(), installed.AdminURL, install.Options{Roles: []string{AppRole}, DisablesApproval: true})
		require.NoError(t, err)
		return installed
	}
	installed.Install(t)
	serversWithLogins.Store(database.Instance, true)
	return installed
}

// Install runs the installation again, which enrols new tables and gives each
// of extraRoles a runner.
func (d *Database) Install(t testing.TB, extraRoles ...string) install.Summary {
	t.Helper()
	roleMutex.Lock()
	defer roleMutex.Unlock()
	summary, err := install.Install(t.Context(), d.AdminURL, install.Options{Roles: append(extraRoles, AppRole), Password: Password, DisablesApproval: true})
	require.NoError(t, err)
	return summary
}
