-- view@35 --
\set product random_zipfian(1, 18000, 1.05)
\set shopper random(1, 49000)
INSERT INTO page_views (shopper_id, sku, address, agent) VALUES (:shopper, 'SKU-' || :product::int, '198.51.100.7', 'Browser');
-- add_to_cart@20 --
\set product random_zipfian(1, 18000, 1.05)
\set shopper random(1, 19000)
INSERT INTO cart_items VALUES (:shopper, 'SKU-' || :product::int, 1) ON CONFLICT (shopper_id, sku) DO UPDATE SET quantity = cart_items.quantity + 1;
-- check_out@10 --
\set product random_zipfian(1, 18000, 1.05)
\set shopper random(1, 19000)
BEGIN;
INSERT INTO orders (shopper_id, state, region) VALUES (:shopper, 'paid', 'R' || :shopper::int % 20) RETURNING id \gset
INSERT INTO order_lines (order_id, line, sku, quantity, unit_price, product_name) SELECT :id, 1, sku, 1, price, name FROM products WHERE sku = 'SKU-' || :product::int;
DELETE FROM cart_items WHERE shopper_id = :shopper;
UPDATE stock SET quantity = quantity - 1 WHERE warehouse = 1 AND sku = 'SKU-' || :product::int;
COMMIT;
-- earn_points@15 --
\set shopper random_zipfian(1, 49000, 1.05)
UPDATE shoppers SET points = points + 1 WHERE id = :shopper;
-- track@10 --
\set order 120001 - random_zipfian(1, 120000, 1.05)
UPDATE orders SET tracked_at = now() WHERE id = :order;
-- restock@8 --
\set product random_zipfian(1, 18000, 1.05)
BEGIN;
SELECT quantity FROM stock WHERE warehouse = 1 AND sku = 'SKU-' || :product::int FOR UPDATE;
UPDATE stock SET quantity = quantity + 1 WHERE warehouse = 1 AND sku = 'SKU-' || :product::int;
COMMIT;
-- review@2 --
\set product random_zipfian(1, 15000, 1.05)
\set shopper random(45001, 49000)
INSERT INTO reviews (sku, shopper_id, stars, body) VALUES ('SKU-' || :product::int, :shopper, 4, 'Good');
