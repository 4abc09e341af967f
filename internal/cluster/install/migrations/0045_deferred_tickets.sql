-- No transaction commits a row here. An insert queues the event that replaces a ticket which SET CONSTRAINTS has fired.
CREATE UNLOGGED TABLE pgland.deferred_tickets ();
