-- For the ON DELETE action $2 of a foreign key on table $1: whether it runs as another user than the
-- current one, and whether its statement fires a trigger or a rule even if it finds no row.
SELECT EXISTS (SELECT FROM pg_class WHERE (oid = $1::oid OR oid IN (SELECT relid FROM pg_partition_tree($1::oid))) AND pg_get_userbyid(relowner) <> current_user),
  $2::text IN ('c', 'n', 'd') AND (
    EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
            WHERE tgrelid = $1::oid AND tgenabled IN ('O', 'A') AND tgtype & 1 = 0 AND tgtype & CASE $2::text WHEN 'c' THEN 8 ELSE 16 END <> 0
              AND pronamespace NOT IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace))
    OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = $1::oid AND ev_type::text = CASE $2::text WHEN 'c' THEN '4' ELSE '2' END))
