-- Always empty. An insert queues a trigger event, or reveals the command ID. See functions/23_deferred_triggers.sql.
CREATE UNLOGGED TABLE pgland.trigger_events (kind text NOT NULL) WITH (vacuum_truncate = off);
