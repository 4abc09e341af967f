package fence

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestInterruptThatEndsTwoTriesNeedsOneNotice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &watchdog{}
		w.resetInterrupt()
		w.handleNotice(nil, &pgconn.Notice{SeverityUnlocalized: "INFO", Message: "a customer waited", Detail: "0.02s", Hint: "1"})
		for range 2 {
			current, err := w.takeInterrupt(t.Context())
			require.NoError(t, err)
			require.Equal(t, "a customer waited", current.cause)
		}
	})
}
