package catalog

import "strings"

// TypeMembersSQL is Column.TypeMembers for the row a of pg_attribute. It follows arrays, domains, ranges and composite types.
// The OIDs of built-in types are below 16384.
const TypeMembersSQL = `CASE WHEN a.atttypid >= 16384 THEN (
  WITH RECURSIVE nested (type_oid) AS (
    SELECT a.atttypid UNION SELECT unnest(ARRAY[t.typelem, t.typbasetype]
      || ARRAY(SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
      || ARRAY(SELECT f.atttypid FROM pg_catalog.pg_attribute f WHERE f.attrelid = t.typrelid AND f.attnum > 0))
    FROM nested JOIN pg_catalog.pg_type t ON t.oid = type_oid)
  SELECT jsonb_object_agg(name, identity)::text FROM nested, LATERAL (
    SELECT type_oid || ':' || enumlabel, e.oid::text FROM pg_catalog.pg_enum e WHERE enumtypid = type_oid
    UNION ALL SELECT type_oid::text, string_agg(concat_ws(':', f.attnum, f.attname, f.atttypid, f.atttypmod), ' ' ORDER BY f.attnum)
    FROM pg_catalog.pg_type t JOIN pg_catalog.pg_attribute f ON f.attrelid = t.typrelid AND f.attnum > 0 AND NOT f.attisdropped
    WHERE t.oid = type_oid HAVING count(*) > 0) members (name, identity)) END`

// ColumnVersionSQL is an element of Table.ColumnVersions for the row a of pg_attribute. ALTER COLUMN ... TYPE updates
// that row and recreates the default. The default's OID changes for fewer other reasons, so it has precedence.
const ColumnVersionSQL = `coalesce((SELECT 'default ' || d.oid FROM pg_catalog.pg_attrdef d WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum), a.xmin::text)`

var loadQuery = strings.NewReplacer("{type_members}", TypeMembersSQL, "{column_version}", ColumnVersionSQL).Replace(loadTemplate)
