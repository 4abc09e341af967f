package recording_test

import (
	"strconv"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestSessionKeepsALimitedNumberAndSizeOfPortals(t *testing.T) {
	t.Parallel()
	b := newFixture(t).createBranch(t)
	for query, expectedCount := range map[string]int{
		`SELECT generate_series(1, 2)`:                                       1000,
		`SELECT repeat(repeat('x', 1000), 10000) FROM generate_series(1, 3)`: 5,
	} {
		connection := b.connect()
		execute(t, connection, `BEGIN`)
		frontend := connection.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Name: "query", Query: query})
		for index := range expectedCount + 2 {
			frontend.Send(&pgproto3.Bind{DestinationPortal: "portal" + strconv.Itoa(index), PreparedStatement: "query"})
			frontend.Send(&pgproto3.Execute{Portal: "portal" + strconv.Itoa(index), MaxRows: 1})
		}
		frontend.Send(&pgproto3.Sync{})
		require.NoError(t, frontend.Flush())
		portalCount, errorCode := 0, ""
		for isReady := false; !isReady; {
			message, err := frontend.Receive()
			require.NoError(t, err)
			switch message := message.(type) {
			case *pgproto3.PortalSuspended:
				portalCount++
			case *pgproto3.ErrorResponse:
				errorCode = message.Code
			case *pgproto3.ReadyForQuery:
				isReady = true
			}
		}
		require.Equal(t, pgerrcode.ProgramLimitExceeded, errorCode)
		require.Equal(t, expectedCount, portalCount)
		execute(t, connection, `ROLLBACK`)
		require.EqualValues(t, 1, queryInteger(t, connection, `SELECT 1`))
	}
}
