-- Counts the schema changes of each relation and function. The OID 0 stands for all.
CREATE TABLE pgland.object_changes (object_oid oid NOT NULL, change_count bigint NOT NULL);
CREATE INDEX ON pgland.object_changes (object_oid);
-- A publication FOR ALL TABLES would otherwise make DELETE fail.
ALTER TABLE pgland.object_changes REPLICA IDENTITY FULL;
