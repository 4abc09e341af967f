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

-- No row is in this index.
CREATE TABLE indexed_items (LIKE items INCLUDING ALL);
CREATE UNIQUE INDEX ON indexed_items (tier) WHERE id > 100;

-- A row with a negative tier is soft-deleted.
CREATE TABLE archived_items (LIKE items);
CREATE UNIQUE INDEX ON archived_items (id) WHERE tier >= 0;

CREATE TABLE ranked_items (LIKE items INCLUDING ALL, rank int UNIQUE);

CREATE TABLE conditional_items (LIKE items INCLUDING ALL);
CREATE FUNCTION reset_second_item() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  UPDATE conditional_items SET balance = 0, price = 0, status = 'reset' WHERE id = 2;
  RETURN false;
END $$;
CREATE TRIGGER stamp AFTER UPDATE ON conditional_items FOR EACH ROW WHEN (NEW.id = 1 AND reset_second_item()) EXECUTE FUNCTION stamp_item();

-- Its only unique key is generated.
CREATE TABLE numbered_items (LIKE items, number serial PRIMARY KEY);

CREATE TABLE split_items (LIKE items) PARTITION BY RANGE (tier);
CREATE TABLE negative_items PARTITION OF split_items FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE nonnegative_items PARTITION OF split_items DEFAULT;
CREATE UNIQUE INDEX ON negative_items (id);
CREATE UNIQUE INDEX ON nonnegative_items (id);
