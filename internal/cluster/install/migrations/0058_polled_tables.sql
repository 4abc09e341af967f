-- The root tables that get staged times without being swapped, and that the swap therefore locks too. See clock_transaction.go.
ALTER TABLE pgland_shadow.jobs ADD polled_oids oid[] NOT NULL DEFAULT '{}';
