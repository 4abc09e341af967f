-- script: after a seed
INSERT INTO plans VALUES (3, 'business');
SELECT setval(pg_get_serial_sequence('plans', 'id'), (SELECT max(id) FROM plans));
-- script: as pg_dump writes it
COPY shop."Orders" (id, note) FROM stdin;
41	imported
\.
SELECT pg_catalog.setval('shop."Orders_id_seq"', 41, true);
-- script: next value
INSERT INTO plans VALUES (70, 'business');
SELECT setval('plans_id_seq', coalesce(max(id), 0) + 1, false) FROM plans;
-- script: unused sequence
SELECT setval('invoice_numbers', 5000000000000);
-- script: start of an unused sequence
SELECT setval('invoice_numbers', 1000), setval('"Orders_id_seq"', 1, false);
-- script: largest value
SELECT setval('plans_id_seq', 2147483647);
-- script: descending sequence
SELECT setval('countdown', -103, false);
-- script: two calls
SELECT setval('plans_id_seq', 900);
SELECT setval('plans_id_seq', 800);
-- script: NULL from an empty table
UPDATE plans SET code = upper(code);
SELECT setval('"Orders_id_seq"', max(id)) FROM "Orders";
-- script: stored function
INSERT INTO plans VALUES (500, 'business');
SELECT resynchronize_plans();
-- script: loop over tables
INSERT INTO plans VALUES (90, 'business');
INSERT INTO "Orders" OVERRIDING SYSTEM VALUE VALUES (7, 'imported');
DO $$ DECLARE name text; BEGIN
  FOREACH name IN ARRAY ARRAY['plans', '"Orders"'] LOOP
    EXECUTE format('SELECT setval(%L, max(id)) FROM %s', pg_get_serial_sequence(name, 'id'), name);
  END LOOP;
END $$;
-- script: check of the position
INSERT INTO plans VALUES (300, 'business');
SELECT setval('plans_id_seq', 300);
-- pgland:check is_ahead
SELECT FROM plans_id_seq WHERE last_value < (SELECT max(id) FROM plans);
-- script: after a slow search
INSERT INTO plans SELECT id + 100, label FROM events WHERE md5(repeat(label, 500)) < '08';
SELECT setval('plans_id_seq', (SELECT max(id) FROM plans));
-- script: below existing keys
-- refused: would move shop.plans_id_seq backward
SELECT setval('plans_id_seq', 1);
-- script: restart
-- refused: would move shop.plans_id_seq backward
DELETE FROM plans;
SELECT setval('plans_id_seq', 1, false);
-- script: most of the range before an insert
-- refused: over 1% of the remaining values
SELECT setval('plans_id_seq', 2000000000);
INSERT INTO plans (code) VALUES ('business');
-- script: cycling sequence
-- refused: which cycles
SELECT setval('tickets', 50);
-- script: sequence without the privilege
-- refused: permission denied for sequence
SELECT setval('restricted.numbers', 50);
-- script: in a check
-- refused: a check or an effect query cannot change
SELECT 1;
-- pgland:check advances
SELECT WHERE setval('plans_id_seq', 500) = 0;
