// Package databaseurl completes the connection string of a configuration file
// from the environment, so that the file needs to hold no password.
package databaseurl

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// PasswordVariable is the environment variable that holds the password of
// pgland's database logins.
const PasswordVariable = "PGLAND_DATABASE_PASSWORD"

// unsupportedParameters are those of libpq that pgx sends to the server as settings, which fails each login.
var unsupportedParameters = strings.Fields(`fallback_application_name gssdelegation gssencmode gsslib hostaddr keepalives keepalives_count
	keepalives_idle keepalives_interval load_balance_hosts requirepeer requiressl ssl_max_protocol_version ssl_min_protocol_version
	sslcompression sslcrl sslcrldir sslkeylogfile`)

// ApplyEnvironment returns connectionString, a URL or a list of keywords and
// values, with the password from [PasswordVariable] if that is set.
func ApplyEnvironment(connectionString string) string {
	password := os.Getenv(PasswordVariable)
	if password == "" || connectionString == "" {
		return connectionString
	}
	if !strings.HasPrefix(connectionString, "postgres://") && !strings.HasPrefix(connectionString, "postgresql://") {
		return connectionString + " password='" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(password) + "'"
	}
	separator := "?"
	if strings.Contains(connectionString, "?") {
		separator = "&"
	}
	// libpq does not read "+" as a space.
	return strings.TrimRight(connectionString, "?&") + separator + "password=" + strings.ReplaceAll(url.QueryEscape(password), "+", "%20")
}

// Validate reports whether connectionString can be parsed.
func Validate(connectionString string) error {
	if connectionString == "" {
		return errors.New(`database_url is required, for example "postgres://pgland@db1,db2,db3/payments"`)
	}
	config, err := pgconn.ParseConfig(connectionString)
	if err != nil {
		// The outer error quotes the connection string, with imperfect redaction.
		return errors.Join(errors.New("database_url is not a valid PostgreSQL connection string"), errors.Unwrap(err))
	}
	for _, name := range unsupportedParameters {
		if _, isSet := config.RuntimeParams[name]; isSet {
			return fmt.Errorf("database_url has the libpq parameter %s, which pgland does not support; remove it", name)
		}
	}
	return nil
}
