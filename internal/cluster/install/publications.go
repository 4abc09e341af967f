package install

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// dropPublicationsSQL also applies without the schema pgland, because a dump that excludes it has the publications.
const dropPublicationsSQL = `DROP PUBLICATION IF EXISTS pgland_keyed, pgland_keyless`

// listExcessMembersSQL lists the published tables beyond the first max_locks_per_transaction.
// It lists none after a restore that has omitted the two functions, or has given them to a role that is no superuser.
const listExcessMembersSQL = `SELECT c.oid, format('%I.%I', nspname, relname) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
	JOIN pg_class c ON c.oid = prrelid JOIN pg_namespace n ON n.oid = relnamespace
	WHERE pubname IN ('pgland_keyed', 'pgland_keyless') AND 2 = (
	  SELECT count(*) FROM pg_proc f JOIN pg_roles r ON r.oid = proowner
	  WHERE rolsuper AND f.oid IN (to_regproc('pgland.set_publication'), to_regproc('pgland.record_schema_change')))
	OFFSET current_setting('max_locks_per_transaction')::int`

// shrinkPublications unpublishes tables, each in its own transaction, because DROP PUBLICATION takes a lock for each member.
// The recorded schema change tells a running server that the change feed no longer covers the table.
func shrinkPublications(ctx context.Context, connection *pgx.Conn) error {
	_, err := alterTables(ctx, connection, listExcessMembersSQL, func(table string) string {
		return fmt.Sprintf(`LOCK TABLE ONLY %s IN SHARE ROW EXCLUSIVE MODE;
			SELECT pgland.set_publication(%[2]s, NULL), pgland.record_schema_change(ARRAY[%[2]s::oid])`, table, buildRegclassLiteral(table))
	})
	return err
}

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
