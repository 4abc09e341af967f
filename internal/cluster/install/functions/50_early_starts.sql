-- Only the strategy shadow can begin during a hold, because it replaces now() by the hold's end. A landing
-- that has left that strategy runs the file in its own transaction, which must begin after the hold.

CREATE OR REPLACE FUNCTION pgland.reject_early_transaction() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE 'the transaction of proposal % began before it could land', NEW.id USING ERRCODE = 'PL006';
END $$;

CREATE TRIGGER reject_early_transaction BEFORE UPDATE OF state ON pgland.proposals FOR EACH ROW
  WHEN (NEW.state = 'landed' AND OLD.state <> 'landed' AND NEW.strategy NOT IN ('shadow', 'series') AND now() < greatest(NEW.staged_for, NEW.land_at))
  EXECUTE FUNCTION pgland.reject_early_transaction();
