package migration

// No customer uses a sequence that the file has just created, so the file can rely on its values, as it would in psql.

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/schemastep"
)

const newSequencePositionsSQL = `
	SELECT pg_catalog.jsonb_object_agg(pg_catalog.format('%I.%I', nspname, relname), pg_catalog.pg_sequence_last_value(c.oid))
	FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) relnamespace
	WHERE c.oid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.oid[])`

// ReadNewSequences returns the positions of the sequences that Apply has created. connection is to the branch.
func (r *Rehearser) ReadNewSequences(ctx context.Context, connection *pgx.Conn) (positions execution.SequencePositions, err error) {
	oids := schemastep.ListNewSequences(r.initial, r.current)
	if len(oids) > 0 {
		err = connection.QueryRow(ctx, newSequencePositionsSQL, oids).Scan(&positions)
	}
	return positions, err
}
