// Package declaration stores what administrators assert about the application's
// objects where pgland cannot verify it, such as that a column may be overwritten.
//
// [Add], [Remove] and [List] serve `pgland declare`. Rehearsals and landings call [Load].
// A new [Kind] needs only an entry in the registry.
package declaration

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// Declaration is a row of pgland.declarations.
type Declaration struct {
	Kind       string    `json:"kind"`
	Object     string    `json:"object"`
	DeclaredBy string    `json:"declared_by"`
	DeclaredAt time.Time `json:"declared_at"`
	// IsExpired is true if the object has since been dropped, renamed or redefined.
	IsExpired bool `json:"is_expired"`
}

// Add declares kind for the object with the given name through an administrator's connection.
// It renews an expired declaration, and leaves one that is in effect unchanged.
func Add(ctx context.Context, connection *pgx.Conn, kind Kind, name string) error {
	target, err := resolveObject(ctx, connection, kind.ObjectType, name)
	if err != nil {
		return err
	}
	_, err = connection.Exec(ctx, `
		INSERT INTO pgland.declarations AS d (kind, object_type, object_name, object_oid, column_number, definition_digest) VALUES ($1, $2, $3, $4, $5, $6)
		ON CONFLICT (kind, object_name) DO UPDATE SET object_oid = $4, column_number = $5, definition_digest = $6, declared_by = DEFAULT, declared_at = DEFAULT
		WHERE (d.object_oid, d.column_number, d.definition_digest) IS DISTINCT FROM ($4, $5, $6)`,
		kind.Name, kind.ObjectType, target.Name, target.OID, target.ColumnNumber, target.DefinitionDigest)
	if err != nil {
		return fmt.Errorf("declare %s for %s: %w", kind.Name, target.Name, err)
	}
	return nil
}

// Remove deletes a declaration through an administrator's connection. If its object
// no longer exists, name must be the one that [List] returns.
func Remove(ctx context.Context, connection *pgx.Conn, kind Kind, name string) error {
	target, err := resolveObject(ctx, connection, kind.ObjectType, name)
	if err == nil {
		name = target.Name
	}
	tag, err := connection.Exec(ctx, `DELETE FROM pgland.declarations WHERE kind = $1 AND object_name = $2`, kind.Name, name)
	if err != nil {
		return fmt.Errorf("remove the declaration %s for %s: %w", kind.Name, name, err)
	}
	if tag.RowsAffected() == 0 {
		return fmt.Errorf("%s is not declared for %s: `pgland declare` lists the declarations", kind.Name, name)
	}
	return nil
}

// List returns all declarations, including expired ones.
func List(ctx context.Context, connection *pgx.Conn) ([]Declaration, error) {
	rows, _ := connection.Query(ctx, `
		SELECT kind, object_name, declared_by, declared_at, effective.kind IS NULL
		FROM pgland.declarations LEFT JOIN pgland.list_declarations() effective USING (kind, object_name) ORDER BY 1, 2`)
	declarations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Declaration])
	if err != nil {
		return nil, fmt.Errorf("list the declarations: %w", err)
	}
	return declarations, nil
}
