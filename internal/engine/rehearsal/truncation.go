package rehearsal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// findTruncationRestrictionSQL returns a table among those in $1 for which DELETE differs from TRUNCATE, and the cause.
// The file can change its search path, so a name without a schema stands for the relations of every schema.
const findTruncationRestrictionSQL = `
	WITH RECURSIVE named AS (
	  SELECT c.oid, includes_children FROM pg_catalog.jsonb_to_recordset($1::pg_catalog.text::pg_catalog.jsonb) t (schema text, name text, includes_children boolean)
	  JOIN pg_catalog.pg_class c ON relname = name JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
	  WHERE nspname = schema OR schema = '' AND relpersistence <> 't' AND nspname NOT LIKE 'pgland%'),
	truncated AS (TABLE named UNION SELECT inhrelid, true FROM truncated JOIN pg_catalog.pg_inherits ON inhparent = truncated.oid AND includes_children),
	restrictions (oid, cause) AS (
	  SELECT oid, 'the role lacks the privilege TRUNCATE' FROM named WHERE NOT pg_catalog.has_table_privilege(oid, 'TRUNCATE')
	  UNION ALL SELECT oid, 'it is not a table with rows' FROM truncated JOIN pg_catalog.pg_class USING (oid) WHERE relkind <> 'r' AND NOT (relkind = 'p' AND includes_children)
	  UNION ALL SELECT oid, 'row security applies to it' FROM named WHERE pg_catalog.row_security_active(oid)
	  UNION ALL SELECT ev_class, 'it has the rule ' || rulename FROM truncated JOIN pg_catalog.pg_rewrite ON ev_class = truncated.oid AND ev_type = '4'
	  UNION ALL SELECT tgrelid, 'only one of them fires its trigger ' || tgname FROM truncated JOIN pg_catalog.pg_trigger ON tgrelid = truncated.oid JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
	    WHERE tgtype & 40 <> 0 AND NOT tgisinternal AND tgenabled <> 'D' AND pronamespace::pg_catalog.regnamespace::pg_catalog.text NOT IN ('pgland', 'pgland_shadow')
	  UNION ALL SELECT confrelid, 'the statement does not name the referencing table ' || conrelid::pg_catalog.regclass FROM truncated JOIN pg_catalog.pg_constraint ON confrelid = truncated.oid
	    WHERE conrelid NOT IN (SELECT oid FROM truncated))
	SELECT oid::pg_catalog.regclass::pg_catalog.text, cause FROM restrictions ORDER BY 1, 2 LIMIT 1`

// verifyTruncations returns a *model.Refusal if the DELETE that replaces a TRUNCATE of file can have another result.
func verifyTruncations(ctx context.Context, connection *pgx.Conn, file *proposal.File) error {
	for _, truncation := range file.Truncations {
		var table, cause string
		encoded, err := json.Marshal(truncation.Tables)
		if err == nil {
			err = connection.QueryRow(ctx, findTruncationRestrictionSQL, string(encoded)).Scan(&table, &cause)
		}
		if errors.Is(err, pgx.ErrNoRows) {
			continue
		}
		if err != nil {
			return fmt.Errorf("examine the tables of TRUNCATE: %w", err)
		}
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Line: truncation.Line,
			Message: fmt.Sprintf("TRUNCATE of %s would block customers, and DELETE is not equivalent, because %s", table, cause),
			Hint:    "Write `DELETE FROM " + table + "`. Or give each name a schema, and name each referencing table.",
		}
	}
	return nil
}
