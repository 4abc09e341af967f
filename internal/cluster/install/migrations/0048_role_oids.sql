-- Distinguishes the registered role from a later one of the same name. `pgland init` sets it, and again after a restore.
ALTER TABLE pgland.roles ADD role_oid oid;
