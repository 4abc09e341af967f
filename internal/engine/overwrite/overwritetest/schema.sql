CREATE TABLE items (
  id int PRIMARY KEY, tier int NOT NULL, balance bigint, price numeric(12, 2), status text, settings jsonb, due_at timestamptz, updated_at timestamptz);
CREATE TABLE stamped_items (LIKE items INCLUDING ALL);
CREATE TABLE keyless_items (LIKE items);
CREATE TABLE partitioned_items (LIKE items, PRIMARY KEY (id)) PARTITION BY RANGE (id);
CREATE TABLE first_items PARTITION OF partitioned_items FOR VALUES FROM (0) TO (3);
CREATE TABLE other_items (
  updated_at timestamptz, due_at timestamptz, settings jsonb, status text, price numeric(12, 2), balance bigint, tier int NOT NULL, id int NOT NULL);
ALTER TABLE partitioned_items ATTACH PARTITION other_items DEFAULT;
CREATE TABLE item_rates (id int PRIMARY KEY, rate int NOT NULL);
INSERT INTO item_rates VALUES (1, 5);

CREATE FUNCTION stamp_item() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.updated_at := now();
  IF NEW.status = 'closed' THEN
    NEW.price := 0;
  END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON stamped_items FOR EACH ROW EXECUTE FUNCTION stamp_item();

CREATE FUNCTION execute_item_command(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE btrim(command); END';
