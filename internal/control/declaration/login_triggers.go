package declaration

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// ListUndeclaredLoginTriggers returns the quoted names of the enabled event triggers on login
// for which [HarmlessLoginTrigger] is not in effect. It works under any search_path.
func ListUndeclaredLoginTriggers(ctx context.Context, querier catalog.Querier) (names []string, err error) {
	err = querier.QueryRow(ctx, `SELECT ARRAY(
		SELECT pg_catalog.quote_ident(evtname) FROM pg_catalog.pg_event_trigger t
		WHERE evtevent OPERATOR(pg_catalog.=) 'login' AND evtenabled OPERATOR(pg_catalog.<>) 'D' AND NOT EXISTS (
		  SELECT FROM pgland.list_declarations($1, t.oid))
		ORDER BY evtname)`, HarmlessLoginTrigger.Name).Scan(&names)
	if err != nil {
		return nil, fmt.Errorf("list the event triggers on login: %w", err)
	}
	return names, nil
}
