-- It has no rows. A DELETE queues the deferred event that unpublishes a table during DROP INDEX CONCURRENTLY.
-- A publication FOR ALL TABLES would make that DELETE fail on a logged table.
CREATE UNLOGGED TABLE pgland.index_drop_tickets ();
