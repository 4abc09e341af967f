package devcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/auth"
)

// tokenPrincipal is the author of the proposals submitted with the cluster's token.
const tokenPrincipal = "developer"

// appPrivileges gives AppRole access to whatever the superuser creates later.
// Installation takes back what this grants on the schema pgland.
const appPrivileges = `
GRANT ALL ON DATABASE ` + DatabaseName + ` TO ` + AppRole + `;
GRANT ALL ON SCHEMA public TO ` + AppRole + `;
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO ` + AppRole + `;
ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON TABLES TO ` + AppRole + `;
ALTER DEFAULT PRIVILEGES GRANT USAGE, SELECT, UPDATE ON SEQUENCES TO ` + AppRole + `;
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO ` + AppRole

// prepareDatabase creates the database once. On every start it installs or
// upgrades pgland, and replaces the token if that is no longer valid.
func (c *Cluster) prepareDatabase(ctx context.Context) error {
	if !c.state.IsInitialized {
		if err := c.createDatabase(ctx); err != nil {
			return fmt.Errorf("create the database %s: %w", DatabaseName, err)
		}
	}
	// A multi-host connection fails at the first node that lacks its database or role.
	if err := c.WaitForReplay(ctx); err != nil {
		return err
	}
	if err := c.Install(ctx); err != nil {
		return err
	}
	if err := c.WaitForReplay(ctx); err != nil {
		return err
	}
	connection, err := pgx.Connect(ctx, c.GetDatabaseURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if c.state.Token != "" {
		_, err := auth.Authenticate(ctx, connection, c.state.Token)
		if _, isInvalid := errors.AsType[*auth.TokenError](err); !isInvalid {
			return err
		}
	}
	token, err := auth.CreateToken(ctx, connection, auth.TokenRequest{Principal: tokenPrincipal, Kind: auth.KindPerson, Role: AppRole, Scopes: auth.ListScopes()})
	if err != nil {
		return fmt.Errorf("create a token: %w", err)
	}
	c.state.Token = token.Secret
	return nil
}

func (c *Cluster) createDatabase(ctx context.Context) error {
	primary, err := c.FindPrimary(ctx)
	if err != nil {
		return err
	}
	// The generated password is base32, so it needs no escaping.
	createRole := fmt.Sprintf("CREATE ROLE %s LOGIN NOSUPERUSER NOBYPASSRLS PASSWORD '%s'", AppRole, c.state.AppPassword)
	for _, sql := range []string{createRole, "CREATE DATABASE " + DatabaseName} {
		if err := primary.query(ctx, sql, nil); err != nil {
			return err
		}
	}
	connection, err := pgx.Connect(ctx, primary.GetURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, appPrivileges)
	return err
}
