package host

import (
	"context"
	"net/http"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/branch/hostapi"
)

// offlineLibraries have no function that opens a connection, or isolationSQL disables it.
var offlineLibraries = strings.Fields(`
	_int amcheck autoinc bloom bool_plperl btree_gin btree_gist citext cube dict_int dict_xsyn earthdistance fuzzystrmatch hstore
	insert_username isn jsonb_plperl lo ltree moddatetime pageinspect pg_buffercache pg_freespacemap pg_prewarm pg_stat_statements
	pg_trgm pg_visibility pg_walinspect pgcrypto pgrowlocks pgstattuple plperl plpgsql pltcl refint seg sslinfo tablefunc tcn
	tsm_system_rows tsm_system_time unaccent uuid-ossp vector`)

const networkCodeSQL = `
SELECT string_agg(name, ', ' ORDER BY name) FROM (
  SELECT 'the language ' || l.lanname FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang WHERE l.lanispl AND NOT l.lanpltrusted
  UNION
  SELECT 'the library ' || probin FROM pg_proc WHERE oid >= 16384 AND probin <> $2 AND replace(probin, '$libdir/', '') <> ALL ($1)
) code (name)`

// checkNetworkCode fails if a function of the database might reach another
// machine. It is for servers that have no network namespace of their own.
func checkNetworkCode(ctx context.Context, admin *pgx.Conn) error {
	var names *string
	if err := admin.QueryRow(ctx, networkCodeSQL, offlineLibraries, disabledLibrary).Scan(&names); err != nil || names == nil {
		return err
	}
	return hostapi.NewError(http.StatusServiceUnavailable,
		"the host may not create network namespaces, so a rehearsal could reach other machines through %s; permit them, or set allow_shared_network", *names)
}
