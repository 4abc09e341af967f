-- The lock of 40_barrier.sql. It is a view because pg_dump, on any node, keeps a lock on every table.
CREATE VIEW pgland.barrier AS SELECT;
