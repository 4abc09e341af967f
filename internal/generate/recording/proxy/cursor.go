package proxy

// A cursor and a COPY TO are recorded as their query, which the proxy executes a second time.
// The whole result is asserted, whichever rows the client fetches.

import (
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// innerQueryName names the prepared statement and the portal of that execution.
	innerQueryName = "pgland_recorder_query"

	// buildKeyConditionSQL returns an expression whose value is a condition on the primary key of
	// the table $1 with the alias $2. It returns NULL without a key, or if the JSON array $3 has a key column.
	buildKeyConditionSQL = `
		SELECT CASE WHEN NOT bool_or($3::jsonb ? attname) THEN string_agg(format('%L || quote_literal(%s)', reference || ' = ', reference), $$ || ' AND ' || $$) END
		FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey), format('%I.%I', $2::text, attname) reference
		WHERE conrelid = to_regclass($1) AND contype = 'p'`
)

// trackCursors follows the cursors that the client declares, and reports whether bound is the first use of another one.
func (s *session) trackCursors(bound *portal) (isUnknown bool) {
	if bound.DeclaredCursor != "" {
		s.isCursorHeld[bound.DeclaredCursor] = bound.IsCursorHeld
	}
	delete(s.isCursorHeld, bound.ClosedCursor)
	_, isKnown := s.isCursorHeld[bound.FetchedCursor]
	if bound.FetchedCursor == "" || isKnown {
		return false
	}
	s.isCursorHeld[bound.FetchedCursor] = false
	return true
}

// recordInnerQuery records the query of outer, which has succeeded.
func (s *session) recordInnerQuery(outer *portal) error {
	err := s.server.closeStatement(innerQueryName)
	if err == nil {
		err = s.parse(&pgproto3.Parse{Name: innerQueryName, Query: outer.InnerQuery, ParameterOIDs: outer.parameterOIDs})
	}
	if err == nil {
		err = s.bind(&pgproto3.Bind{
			DestinationPortal: innerQueryName, PreparedStatement: innerQueryName, ParameterFormatCodes: outer.formats, Parameters: encodeRow(outer.parameters),
		})
	}
	if err != nil {
		return err
	}
	inner := s.portals[innerQueryName]
	inner.isInnerQuery = true
	if s.recorder.getCommitCount() != outer.initialCommitCount {
		inner.Problem = "another connection committed while it started, so its rows are not known"
	}
	return s.runAndRecord(innerQueryName, inner, false)
}

// findCurrentRow sets bound.currentRowCondition for a write WHERE CURRENT OF. It learns
// the row's key by executing the write in a savepoint, which it rolls back.
func (s *session) findCurrentRow(bound *portal) error {
	parsed, err := syntax.Parse(bound.SQL)
	if err != nil {
		return err
	}
	write := record.GetPositionedWrite(parsed[0].Node)
	row, err := s.server.queryRow(buildKeyConditionSQL, nil, nil, [][]byte{[]byte(write.Table), []byte(write.Alias), write.AssignedColumnsJSON})
	if err != nil || row[0] == nil {
		return err
	}
	*write.Returning = []*pg.Node{pg.MakeResTargetNodeWithVal(syntax.ParseExpression(*row[0]), 0)}
	probeSQL, err := relational.DeparseStatement(parsed[0].Node)
	if err == nil {
		_, err = s.server.queryRow("SAVEPOINT "+ownName, nil, nil, nil)
	}
	if err == nil {
		row, err = s.server.queryRow(probeSQL, bound.parameterOIDs, bound.formats, encodeRow(bound.parameters))
	}
	for _, command := range []string{"ROLLBACK TO ", "RELEASE "} {
		if err == nil {
			_, err = s.server.queryRow(command+ownName, nil, nil, nil)
		}
	}
	if err == nil && len(row) > 0 && row[0] != nil {
		bound.currentRowCondition = *row[0]
	}
	return err
}
