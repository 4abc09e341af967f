-- The definition_digest that an unchanged object has after the restore of a dump, or NULL. See functions/53_declarations.sql.
ALTER TABLE pgland.declarations ADD restored_digest bytea;
