package install

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// dropPublicationsSQL also applies without the schema pgland, because a dump that excludes it has the publications.
const dropPublicationsSQL = `DROP PUBLICATION IF EXISTS pgland_keyed, pgland_keyless`

// checkAllTablesPublications refuses a first installation that would stop the
// user's logical replication. A publication FOR ALL TABLES also publishes
// pgland's tables, and a subscriber fails on a table that it does not have.
func checkAllTablesPublications(ctx context.Context, transaction pgx.Tx) error {
	rows, _ := transaction.Query(ctx,
		`SELECT quote_ident(pubname) FROM pg_publication WHERE puballtables AND to_regnamespace('pgland') IS NULL ORDER BY 1`)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("publications FOR ALL TABLES (%s) would publish pgland's tables, which stops every PostgreSQL subscriber: "+
		"publish FOR TABLES IN SCHEMA instead, or use --allow-all-tables-publication if their consumers ignore unknown tables", strings.Join(names, ", "))
}

// setReplicaIdentities keeps UPDATE and DELETE working on pgland's tables
// without a key if a publication FOR ALL TABLES includes them.
func setReplicaIdentities(ctx context.Context, transaction pgx.Tx) error {
	return executeGenerated(ctx, transaction, `
		SELECT format('ALTER TABLE %s REPLICA IDENTITY FULL', oid::regclass) FROM pg_class
		WHERE relnamespace = 'pgland'::regnamespace AND relkind = 'r' AND relpersistence = 'p' AND relnatts > 0
		  AND relreplident = 'd' AND pgland.find_identity_index(oid) IS NULL`)
}

// createMissingPublications repairs an interrupted removal. The enrolment then publishes the tables again.
func createMissingPublications(ctx context.Context, transaction pgx.Tx) error {
	return executeGenerated(ctx, transaction, `
		SELECT format('CREATE PUBLICATION %I WITH (publish = %L)', name, operations)
		FROM (VALUES ('pgland_keyed', 'insert, update, delete, truncate'), ('pgland_keyless', 'insert, truncate')) expected (name, operations)
		WHERE name NOT IN (SELECT pubname FROM pg_publication)`)
}
