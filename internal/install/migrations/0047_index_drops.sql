-- It has no rows. A DELETE queues the deferred event that unpublishes a table during DROP INDEX CONCURRENTLY.
CREATE TABLE pgland.index_drop_tickets ();
