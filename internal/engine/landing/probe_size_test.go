package landing_test

import (
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/seal"
)

// rowCounter passes on PostgreSQL's messages, and counts the rows of over 1 MiB that follow a DO block.
type rowCounter struct {
	io.Writer
	largeRowCount *atomic.Int64
	pending       []byte
	hasRunBlock   bool
}

func (c *rowCounter) Write(data []byte) (int, error) {
	c.pending = append(c.pending, data...)
	for len(c.pending) >= 5 {
		length := 1 + int(binary.BigEndian.Uint32(c.pending[1:]))
		if length > len(c.pending) {
			break
		}
		c.hasRunBlock = c.hasRunBlock || c.pending[0] == 'C' && string(c.pending[5:length]) == "DO\x00"
		if c.hasRunBlock && c.pending[0] == 'D' && length > 1<<20 {
			c.largeRowCount.Add(1)
		}
		c.pending = c.pending[length:]
	}
	return c.Writer.Write(data)
}

// The probes of a trace run under the landing's row locks, and PostgreSQL cannot be interrupted while it prints one row.
func TestProbeUnderRowLocksPrintsNoLargeRow(t *testing.T) {
	for name, rowsSQL := range map[string]string{
		"many rows":   `SELECT n, 1, to_jsonb(repeat(md5(n::text), 10)) FROM generate_series(1, 10000) n`,
		"large value": `VALUES (1, 1, to_jsonb(repeat('x', 3000000)))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := *installtest.NewDatabase(t, schemaSQL+`CREATE TABLE table_names AS SELECT 'accounts' AS name;
				CREATE TABLE orders (id int PRIMARY KEY, region int, details jsonb); INSERT INTO orders `+rowsSQL)
			var largeRowCount atomic.Int64
			address := database.Instance.GetAddress()
			proxyAddress := startProxy(t, address, &sync.RWMutex{}, func(client io.Writer) io.Writer { return &rowCounter{Writer: client, largeRowCount: &largeRowCount} })
			database.ServiceURL = strings.Replace(database.ServiceURL, address, proxyAddress, 1)
			f := startFixture(t, &database)
			attemptBeside := func(customerSQL string) error {
				traced := f.lander.NewLanding(f.prepare(`DO $$ DECLARE total int := (SELECT count(details -> 0) FROM orders WHERE region = 1); BEGIN
					EXECUTE format('UPDATE %I SET balance = balance + %s WHERE id = 1', (SELECT name FROM table_names), total); END $$`, 0))
				traced.RecordSeal(seal.Result{IsGap: true})
				f.beforeFence = func() { f.write(customerSQL) }
				_, err := traced.Attempt(t.Context())
				return err
			}
			require.NoError(t, attemptBeside(`INSERT INTO orders SELECT min(id) - 1, 2, '0' FROM orders`))
			assert.Zero(t, largeRowCount.Load())
			requireContention(t, attemptBeside(`UPDATE orders SET region = 2 WHERE id = 1`), landing.ContentionConflict)
		})
	}
}
