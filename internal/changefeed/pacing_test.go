package changefeed

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyLoopbackIsPacedByDefault(t *testing.T) {
	t.Parallel()
	for address, expected := range map[string][2]int{
		"127.0.0.1:5432": {loopbackBufferBytes, 4096}, "[::1]:5432": {loopbackBufferBytes, 4096},
		"192.0.2.1:5432": {0, 4096}, "/run/postgresql/.s.PGSQL.5432": {0, 0},
	} {
		assert.Equal(t, expected, [2]int{Config{}.chooseBufferBytes(address), Config{ReceiveBufferBytes: 4096}.chooseBufferBytes(address)}, address)
	}
}
