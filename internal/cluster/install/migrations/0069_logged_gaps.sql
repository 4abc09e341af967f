-- A long copy continues after a failover, so the record of a gap in its log must survive one.
ALTER TABLE pgland_shadow.mirror_failures SET LOGGED, REPLICA IDENTITY FULL;
