-- script: staging table
UPDATE accounts SET email = label FROM events WHERE events.id = accounts.id;
TRUNCATE events;
INSERT INTO events VALUES (1, 'first');

-- script: tables with a foreign key
TRUNCATE TABLE lists, ONLY shop.list_items CASCADE;

-- script: referencing table is not named
-- refused: does not name the referencing table list_items
TRUNCATE lists CASCADE;

-- script: trigger on DELETE
-- refused: fires its trigger refresh_at_commit
TRUNCATE tags;

-- script: view
-- refused: not a table with rows
TRUNCATE list_names;
