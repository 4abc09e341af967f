package execution

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// invokedCodeQuery returns the code of the functions, views, rules and defaults of the OIDs $1, or all if that is NULL.
const invokedCodeQuery = `
	SELECT pgland.escape_text('the function ' || proname), pgland.escape_text(code)
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace,
	  LATERAL (VALUES (coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), prosrc)), (pg_catalog.pg_get_expr(proargdefaults, 0))) definitions (code)
	WHERE code IS NOT NULL AND pgland.is_user_schema(nspname) AND ($1::oid[] IS NULL OR p.oid = ANY ($1))
	UNION ALL
	SELECT pgland.escape_text('the definition of ' || relname), pgland.escape_text(code)
	FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace, LATERAL (
	  SELECT pg_catalog.pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid
	  UNION ALL SELECT pg_catalog.pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef WHERE adrelid = c.oid
	  UNION ALL SELECT pg_catalog.pg_get_expr(typdefaultbin, 0) FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
	    WHERE attrelid = c.oid AND typdefaultbin IS NOT NULL AND NOT atthasdef
	  -- A domain can be the base of another, or be inside an array, a composite type, a range or a multirange.
	  UNION ALL (WITH RECURSIVE types (type_oid) AS (
	      SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
	      UNION SELECT part_oid FROM types JOIN pg_catalog.pg_type t ON t.oid = type_oid, LATERAL (
	        VALUES (typbasetype), (typelem)
	        UNION ALL SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = typrelid
	        UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts (part_oid)
	      WHERE part_oid >= 16384)
	    SELECT pg_catalog.pg_get_expr(conbin, 0) FROM types JOIN pg_catalog.pg_constraint ON contypid = type_oid WHERE contype = 'c')
	  -- The word EXECUTE would count as dynamic SQL.
	  UNION ALL SELECT replace(pg_catalog.pg_get_triggerdef(oid), ' EXECUTE FUNCTION ', ' ') FROM pg_catalog.pg_trigger
	    WHERE tgrelid = c.oid AND (tgqual IS NOT NULL OR tgnargs > 0) AND NOT starts_with(tgname, 'pgland_')
	  UNION ALL SELECT pg_catalog.pg_get_expr(conbin, conrelid) FROM pg_catalog.pg_constraint WHERE conrelid = c.oid AND contype = 'c'
	  UNION ALL SELECT concat_ws(' AND ', pg_catalog.pg_get_expr(polqual, polrelid), pg_catalog.pg_get_expr(polwithcheck, polrelid))
	    FROM pg_catalog.pg_policy WHERE polrelid = c.oid) definitions (code)
	WHERE pgland.is_user_schema(nspname) AND ($1::oid[] IS NULL OR c.oid = ANY ($1)) ORDER BY 1`

const deferredTriggerQuery = `
	SELECT pgland.escape_text(min(tgname::text)) FROM pg_catalog.pg_trigger
	WHERE tginitdeferred AND NOT tgisinternal AND tgenabled <> 'D' AND NOT starts_with(tgname, 'pgland_')
	  AND ($1::oid[] IS NULL OR tgfoid = ANY ($1)) AND (tgrelid = ANY ($1) OR pg_catalog.pg_partition_root(tgrelid) = ANY ($1) OR $1 IS NULL)`

// invokedCode is a statement of the file or stored code.
type invokedCode struct{ Owner, Text string }

// listInvokedCode returns the file's statements up to lastLine, and the result of invokedCodeQuery.
func (p *Program) listInvokedCode(ctx context.Context, connection *pgx.Conn, objectOIDs []uint32, lastLine int) ([]invokedCode, error) {
	var statements []invokedCode
	for _, statement := range p.File.Statements {
		if statement.Line <= lastLine && findCopyTarget(p.File, statement.Line) == nil {
			statements = append(statements, invokedCode{fmt.Sprint("the statement on line ", statement.Line), statement.SQL})
		}
	}
	rows, _ := connection.Query(ctx, invokedCodeQuery, objectOIDs)
	return pgx.AppendRows(statements, rows, pgx.RowToStructByPos[invokedCode])
}

// ListStoredCode returns the code of the functions, views, rules and defaults of objectOIDs, or all if that is nil.
func ListStoredCode(ctx context.Context, connection *pgx.Conn, objectOIDs []uint32) ([]string, error) {
	rows, _ := connection.Query(ctx, invokedCodeQuery, objectOIDs)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (text string, err error) {
		err = row.Scan(nil, &text)
		return text, err
	})
}

// VerifyInnerCommit returns a *model.Refusal if the file has a COMMIT before the end of its change, and ignoring
// that can change the result. executed is the footprint of the file.
func (p *Program) VerifyInnerCommit(ctx context.Context, connection *pgx.Conn, executed *footprint.Footprint) error {
	if p.File.InnerCommitLine == 0 {
		return nil
	}
	objectOIDs := executed.SchemaObjects
	err := p.verifyCommittingLoops(ctx, connection, executed)
	if err != nil {
		return err
	}
	codes, err := p.listInvokedCode(ctx, connection, objectOIDs, p.File.InnerCommitLine)
	var triggerName *string
	if err == nil {
		err = connection.QueryRow(ctx, deferredTriggerQuery, objectOIDs).Scan(&triggerName)
	}
	if err != nil {
		return fmt.Errorf("read the code that the proposal can invoke: %w", err)
	}
	refuse := func(format string, arguments ...any) error {
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Line: p.File.InnerCommitLine,
			Message: "COMMIT would " + fmt.Sprintf(format, arguments...) + ", but the whole proposal is one transaction",
			Hint:    "Submit each transaction as a proposal, or put the whole change between one BEGIN and COMMIT if it is right in one transaction.",
		}
	}
	if triggerName != nil {
		return refuse("fire the deferred trigger %s", *triggerName)
	}
	if p.comparesTransactionIDs(executed, codes) {
		return refuse("give later writes another transaction ID, and the proposal reads xmin or xmax")
	}
	words := make([]proposal.CodeWords, len(codes))
	for index, current := range codes {
		words[index] = proposal.ListCodeWords(current.Text)
	}
	// A string can be passed to the function that executes it.
	hasDynamicSQL := slices.ContainsFunc(words, proposal.CodeWords.HasDynamicSQL)
	for index, current := range codes {
		if construct := words[index].FindTransactionState(hasDynamicSQL); construct != "" {
			return refuse("end the %s in %s", construct, current.Owner)
		}
		if name := words[index].FindTransactionIDFunction(hasDynamicSQL); name != "" {
			return refuse("give later writes another transaction ID, and %s calls %s", current.Owner, name)
		}
	}
	return nil
}

// comparesTransactionIDs reports whether the file or codes read xmin, or read xmax other than in the upsert test xmax = 0.
func (p *Program) comparesTransactionIDs(executed *footprint.Footprint, codes []invokedCode) bool {
	hasXmin := func(text string) bool { return strings.Contains(strings.ToLower(text), "xmin") }
	mentionsXmin := slices.ContainsFunc(codes, func(code invokedCode) bool { return hasXmin(code.Text) }) ||
		slices.ContainsFunc(p.File.Statements, func(statement proposal.Statement) bool { return hasXmin(statement.SQL) })
	return slices.ContainsFunc(executed.Uses, func(group footprint.UseGroup) bool {
		return group.ReadsTransactionID && (mentionsXmin || group.ReadsRowLocks)
	})
}
