-- Foreign keys and triggers of the payments dataset.

ALTER TABLE accounts ADD FOREIGN KEY (customer_id) REFERENCES customers;
ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts;
ALTER TABLE cards ADD FOREIGN KEY (account_id) REFERENCES accounts;
ALTER TABLE card_limits ADD FOREIGN KEY (card_id) REFERENCES cards ON DELETE CASCADE;

CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON accounts
FOR EACH ROW EXECUTE FUNCTION set_updated_at();

CREATE FUNCTION audit_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_log (account_id, status, credit_limit)
    VALUES (NEW.id, NEW.status, NEW.credit_limit);
    RETURN NULL;
END $$;
CREATE TRIGGER audit_account AFTER UPDATE OF status, credit_limit ON accounts
FOR EACH ROW EXECUTE FUNCTION audit_account();

CREATE FUNCTION credit_account(target_id bigint, credit bigint, entry_reference text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + credit WHERE id = target_id;
    INSERT INTO ledger (account_id, amount, kind, reference)
    VALUES (target_id, credit, 'adjustment', entry_reference);
END $$;
