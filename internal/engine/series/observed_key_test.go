package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestKeyThatTheChangeFeedLacksIsRefused(t *testing.T) {
	t.Parallel()
	connection := connectRunner(t, installtest.NewDatabase(t, `
		CREATE TABLE generated_keys (id int, points int, number int GENERATED ALWAYS AS (id + 100) STORED PRIMARY KEY);
		CREATE TABLE unique_keys (id int NOT NULL UNIQUE, points int);
		CREATE TABLE identity_keys (id int NOT NULL UNIQUE, points int);
		ALTER TABLE identity_keys REPLICA IDENTITY USING INDEX identity_keys_id_key`)).GetConnection()
	for table, isRefused := range map[string]bool{"generated_keys": true, "unique_keys": true, "identity_keys": false} {
		_, err := bindSource(t, connection, "-- pgland:batch "+table+"\nUPDATE "+table+" SET points = points + 1")
		if isRefused {
			assert.ErrorContains(t, err, "cannot observe changes of its key", table)
		} else {
			assert.NoError(t, err, table)
		}
	}
}
