-- correct_one_price --
UPDATE products SET price = 12.99 WHERE sku = 'SKU-1';
-- raise_category_prices --
UPDATE products SET price = ceil(price * 1.05) - 0.01 WHERE category_id IN (SELECT id FROM categories WHERE parent_id = 7);
-- pgland:check history_written
SELECT sku FROM pgland_new.products EXCEPT SELECT sku FROM pgland_new.price_history;
-- raise_all_prices --
UPDATE products SET price = round(price * 1.02, 2) WHERE is_active;
-- restore_margin --
UPDATE products SET price = cost * 1.1 WHERE margin < 0;
-- pgland:check no_losses
SELECT sku FROM products WHERE margin < 0;
-- revert_prices_from_history --
UPDATE products SET price = price + 1 WHERE category_id = 12;
UPDATE products p SET price = h.old_price
FROM (SELECT DISTINCT ON (sku) sku, old_price FROM price_history ORDER BY sku, changed_at, old_price) h WHERE h.sku = p.sku AND p.category_id = 12;
-- apply_supplier_list --
UPDATE products p SET cost = v.cost, price = v.price
FROM (VALUES ('SKU-2', 7.10, 13.50), ('SKU-3', 7.90, 14.00), ('SKU-500', 71.00, 139.00), ('SKU-7001', 99.95, 175.00)) AS v (sku, cost, price) WHERE v.sku = p.sku;
-- discount_category_tree --
WITH RECURSIVE tree AS (SELECT id FROM categories WHERE id = 9 UNION ALL SELECT c.id FROM categories c JOIN tree ON c.parent_id = tree.id)
UPDATE products SET tags = array_append(tags, 'clearance') WHERE category_id IN (SELECT id FROM tree) AND NOT tags @> '{clearance}';
-- rename_tag --
UPDATE products SET tags = array_replace(tags, 'xmas', 'holiday') WHERE tags && ARRAY['xmas'];
-- sort_tags --
UPDATE products SET tags = ARRAY(SELECT DISTINCT tag FROM unnest(tags || '{catalog}') tag ORDER BY 1) WHERE category_id < 20;
-- decode_html_entities --
UPDATE products SET name = replace(name, '&amp;', '&') WHERE position('&amp;' IN name) > 0;
-- backfill_unique_slugs --
UPDATE products SET slug = lower(regexp_replace(name, '[^A-Za-z0-9]+', '-', 'g')) WHERE slug IS NULL;
-- rewrite_links_in_descriptions --
UPDATE products SET description = replace(description, 'http://cdn.', 'https://static.') WHERE description LIKE '%http://cdn.%' AND length(description) > 1000;
-- impute_weights --
UPDATE products p SET weight = m.median
FROM (SELECT category_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) AS median FROM products GROUP BY 1) m WHERE m.category_id = p.category_id AND p.weight IS NULL;
-- rename_sku_with_cascade --
UPDATE products SET sku = 'OLD-' || substr(sku, 5) WHERE sku IN ('SKU-18500', 'SKU-18501');
-- deactivate_sold_out --
UPDATE products SET is_active = false WHERE sku IN (SELECT sku FROM product_stock WHERE quantity = 0 AND is_active);
-- pgland:check active_in_stock
SELECT sku FROM product_stock WHERE is_active AND quantity = 0;
-- delete_never_sold --
DELETE FROM products p WHERE substr(sku, 5)::int > 19900 AND NOT EXISTS (SELECT FROM order_lines l WHERE l.sku = p.sku);
-- recompute_ratings --
UPDATE products p SET rating = r.average FROM (SELECT sku, round(avg(stars), 2) AS average FROM reviews WHERE NOT is_hidden GROUP BY sku) r WHERE r.sku = p.sku;
-- rank_within_category --
UPDATE products p SET sales_rank = r.position FROM (
  SELECT sku, dense_rank() OVER (PARTITION BY category_id ORDER BY sum(quantity) DESC) AS position
  FROM order_lines JOIN products USING (sku) WHERE category_id BETWEEN 100 AND 110 GROUP BY sku, category_id) r WHERE r.sku = p.sku;
-- tag_bestsellers --
UPDATE products SET tags = tags || '{bestseller}' WHERE sku IN (SELECT sku FROM order_lines GROUP BY sku ORDER BY sum(quantity * unit_price) DESC, sku FETCH FIRST 25 ROWS ONLY);
-- add_product_with_stock --
INSERT INTO products (sku, category_id, name, price, cost) VALUES ('NEW-1', 4, 'Gift card', 25, 1);
INSERT INTO stock (warehouse, sku, quantity) SELECT DISTINCT warehouse, 'NEW-1', 100 FROM stock;
-- compute_category_paths --
WITH RECURSIVE paths AS (
  SELECT id, name AS path FROM categories WHERE parent_id IS NULL UNION ALL SELECT c.id, p.path || ' / ' || c.name FROM categories c JOIN paths p ON p.id = c.parent_id)
UPDATE categories c SET path = p.path FROM paths p WHERE p.id = c.id;
-- merge_categories --
UPDATE products SET category_id = 298 WHERE category_id = 299;
DELETE FROM categories WHERE id = 299;
-- recount_products --
UPDATE categories c SET product_count = n.product_count
FROM (SELECT c.id, count(p.sku) AS product_count FROM categories c LEFT JOIN products p ON p.category_id = c.id AND p.is_active GROUP BY c.id) n WHERE n.id = c.id;
-- write_off_busy_stock --
UPDATE stock SET quantity = quantity - 40 WHERE (warehouse, sku) IN ((1, 'SKU-1'), (1, 'SKU-2'), (1, 'SKU-3'), (2, 'SKU-1'));
-- receive_delivery_of_busy_products --
UPDATE stock SET quantity = quantity + 500 WHERE warehouse = 1 AND sku = ANY (SELECT 'SKU-' || generate_series(1, 60));
-- close_warehouse --
WITH closed AS (DELETE FROM stock WHERE warehouse = 3 RETURNING sku, quantity)
INSERT INTO stock (warehouse, sku, quantity) SELECT 1, sku, quantity FROM closed ON CONFLICT (sku, warehouse) DO UPDATE SET quantity = stock.quantity + excluded.quantity;
-- pgland:check same_quantity
SELECT sum(quantity) FROM pgland_old.stock EXCEPT SELECT sum(quantity) FROM pgland_new.stock;
-- open_warehouse --
INSERT INTO stock (warehouse, sku, quantity) SELECT 4, sku, 0 FROM products WHERE is_active;
-- merge_stock_count --
MERGE INTO stock s USING (SELECT 'SKU-' || n AS sku, n % 5 AS counted FROM generate_series(19400, 19850) n) c ON s.sku = c.sku AND s.warehouse = 2
WHEN MATCHED AND c.counted = 0 THEN DELETE
WHEN MATCHED THEN UPDATE SET quantity = c.counted
WHEN NOT MATCHED AND c.counted > 0 THEN INSERT (warehouse, sku, quantity) VALUES (2, c.sku, c.counted);
-- set_reorder_levels --
UPDATE stock s SET reorder_level = greatest(5, d.quantity) FROM (
  SELECT l.sku, sum(l.quantity) AS quantity FROM order_lines l JOIN orders o ON o.id = l.order_id WHERE o.placed_at > now() - interval '30 days' GROUP BY 1) d
WHERE d.sku = s.sku AND s.warehouse = 1;
-- cancel_stale_orders --
UPDATE orders SET state = 'cancelled', note = concat_ws('; ', note, 'expired') WHERE state = 'pending' AND placed_at < now() - interval '300 days';
-- pgland:effect email
SELECT 'cancelled-' || o.id AS idempotency_key, jsonb_build_object('to', s.email, 'subject', 'Order cancelled', 'body', format('Order %s', o.id)) AS payload
FROM pgland_new.orders o JOIN shoppers s ON s.id = o.shopper_id;
-- cancel_and_restock --
CREATE TEMP TABLE cancelled AS SELECT id FROM orders WHERE state = 'pending' AND region = 'R3';
UPDATE orders SET state = 'cancelled' WHERE id IN (SELECT id FROM cancelled);
UPDATE stock s SET quantity = s.quantity + l.quantity FROM (SELECT sku, sum(quantity) AS quantity FROM order_lines JOIN cancelled ON id = order_id GROUP BY 1) l WHERE s.sku = l.sku AND s.warehouse = 1;
-- mark_delivered --
UPDATE orders SET state = 'delivered' WHERE state = 'shipped' AND placed_at::date < current_date - 45;
-- refund_one_order --
SELECT refund_order(119999, 'damaged');
-- pgland:check not_over_refunded
SELECT o.id FROM orders o JOIN refunds r ON r.order_id = o.id GROUP BY o.id HAVING sum(r.amount) > o.total * 2;
-- refund_recalled_product --
SELECT refund_order(order_id, 'recall') FROM (SELECT DISTINCT order_id FROM order_lines WHERE sku IN ('SKU-18100', 'SKU-18101', 'SKU-18102', 'SKU-18103') ORDER BY 1) l;
-- pgland:effect webhook
SELECT 'recall-' || order_id AS idempotency_key, jsonb_build_object('amount', amount) AS payload FROM pgland_new.refunds;
-- refund_missed_discounts --
INSERT INTO refunds (order_id, amount, reason)
SELECT o.id, o.subtotal * c.percent / 100, 'coupon' FROM orders o JOIN coupons c ON c.code = o.coupon_code
WHERE o.state >= 'shipped' AND o.id NOT IN (SELECT order_id FROM refunds) ORDER BY o.id;
-- compute_tax_by_function --
UPDATE orders SET tax = compute_tax(subtotal, region) WHERE region = 'R7';
-- compute_all_taxes --
UPDATE orders o SET tax = round(subtotal * rate, 2) FROM tax_rates t WHERE t.region = o.region AND o.tax = 0;
-- pgland:check subtotals_unchanged
SELECT id FROM pgland_old.orders o JOIN pgland_new.orders n USING (id) WHERE o.subtotal <> n.subtotal;
-- note_first_orders --
UPDATE orders o SET note = 'first order' WHERE region = 'R11' AND id = (SELECT min(id) FROM orders WHERE shopper_id = o.shopper_id);
-- note_outliers --
UPDATE orders SET note = 'review' WHERE region = 'R2' AND state = 'delivered' AND subtotal > (SELECT avg(subtotal) + 2 * stddev(subtotal) FROM orders WHERE state = 'delivered');
-- reassign_orders --
UPDATE orders SET shopper_id = (SELECT id FROM shoppers WHERE email = 'shopper30000@example.org') WHERE shopper_id = (SELECT id FROM shoppers WHERE email = 'shopper30001@example.org');
-- archive_cancelled_orders --
INSERT INTO archived_orders
SELECT o.id, to_jsonb(o) || jsonb_build_object('lines', (SELECT jsonb_agg(l ORDER BY line) FROM order_lines l WHERE l.order_id = o.id))
FROM orders o WHERE state = 'cancelled' AND placed_at < now() - interval '1 year';
DELETE FROM orders WHERE id IN (SELECT id FROM archived_orders);
-- purge_oldest_orders --
DELETE FROM orders WHERE placed_at < now() - interval '560 days';
-- correct_line_prices --
UPDATE order_lines SET unit_price = unit_price - 1 WHERE sku IN ('SKU-18200', 'SKU-18201', 'SKU-18202');
-- pgland:check subtotals_match
SELECT o.id FROM orders o JOIN (SELECT order_id, sum(quantity * unit_price) AS amount FROM order_lines GROUP BY 1) l ON l.order_id = o.id WHERE l.amount <> o.subtotal;
-- backfill_product_names --
UPDATE order_lines l SET product_name = p.name FROM products p WHERE p.sku = l.sku AND l.product_name IS NULL;
-- add_free_gift --
INSERT INTO order_lines (order_id, line, sku, quantity, unit_price)
SELECT order_id, max(line) + 1, 'SKU-5', 1, 0 FROM order_lines JOIN orders ON id = order_id WHERE state = 'pending' GROUP BY order_id;
-- remove_line_from_recent_order --
DELETE FROM order_lines WHERE order_id = 119998 AND line = 2;
-- pgland:check has_lines
SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM order_lines WHERE order_id = o.id) LIMIT 10;
-- repeat_lost_order --
DO $$
DECLARE copy_id bigint;
BEGIN
  INSERT INTO orders (shopper_id, state, region, note) SELECT shopper_id, 'paid', region, 'replaces ' || id FROM orders WHERE id = 119000 RETURNING id INTO copy_id;
  INSERT INTO order_lines SELECT copy_id, line, sku, quantity, 0, product_name FROM order_lines WHERE order_id = 119000;
END $$;
-- give_points_to_everyone --
UPDATE shoppers SET points = points + 100;
-- pgland:check exactly_100
SELECT n.id FROM pgland_new.shoppers n FULL JOIN pgland_old.shoppers o ON o.id = n.id WHERE n.points - o.points IS DISTINCT FROM 100;
-- give_points_for_late_orders --
UPDATE shoppers s SET points = points + 20 * late.order_count
FROM (SELECT shopper_id, count(*) AS order_count FROM orders WHERE placed_at BETWEEN now() - interval '20 days' AND now() - interval '10 days' GROUP BY 1) late WHERE late.shopper_id = s.id;
-- cap_points --
UPDATE shoppers SET points = least(points, 500) WHERE id <= 200;
-- assign_tiers_by_function --
UPDATE shoppers SET tier = CASE WHEN get_spending(id) > 2000 THEN 'gold' WHEN get_spending(id) > 1000 THEN 'silver' ELSE 'basic' END WHERE id % 10 = 3;
-- backfill_first_order --
UPDATE shoppers s SET first_order_at = f.placed_at FROM (SELECT shopper_id, min(placed_at) AS placed_at FROM orders GROUP BY 1) f WHERE f.shopper_id = s.id AND s.first_order_at IS NULL;
-- default_marketing_consent --
UPDATE shoppers SET accepts_marketing = false WHERE accepts_marketing IS NULL;
-- unsubscribe_listed_emails --
SET LOCAL search_path = public, extensions;
UPDATE shoppers SET accepts_marketing = false WHERE email IN ('Shopper3@Example.org', 'SHOPPER6@example.org', 'shopper9000@example.org');
-- pgland:check three_found
SELECT 1 FROM pgland_new.shoppers HAVING count(*) <> 3;
-- delete_test_shoppers --
DELETE FROM shoppers WHERE email::text LIKE '%@test.example';
-- merge_two_shoppers --
UPDATE orders SET shopper_id = 2 WHERE shopper_id = 49500;
UPDATE addresses SET shopper_id = 2, is_default = false WHERE shopper_id = 49500;
UPDATE page_views SET shopper_id = 2 WHERE shopper_id = 49500;
UPDATE shoppers SET points = points + (SELECT points FROM shoppers WHERE id = 49500) WHERE id = 2;
DELETE FROM shoppers WHERE id = 49500;
-- pad_postal_codes --
UPDATE addresses SET postal_code = lpad(postal_code, 5, '0') WHERE length(postal_code) < 5;
-- delete_duplicate_addresses --
DELETE FROM addresses WHERE NOT is_default AND id NOT IN (SELECT min(id) FROM addresses GROUP BY shopper_id, street);
-- choose_default_addresses --
UPDATE addresses SET is_default = true WHERE id IN (SELECT max(id) FROM addresses GROUP BY shopper_id HAVING NOT bool_or(is_default));
-- issue_personal_coupons --
INSERT INTO coupons (code, shopper_id, percent, valid_during)
SELECT upper(substr(md5(random()::text), 1, 16)), id, 15, tstzrange(now(), now() + interval '30 days') FROM shoppers s
WHERE id > 40000 AND accepts_marketing AND NOT EXISTS (SELECT FROM orders WHERE shopper_id = s.id AND placed_at > now() - interval '120 days');
-- reward_reviewers_who_bought --
INSERT INTO coupons (code, shopper_id, percent, valid_during)
SELECT 'THANKS' || shopper_id, shopper_id, 5, '[2020-01-01,)' FROM (
  SELECT shopper_id FROM reviews WHERE stars = 5 INTERSECT SELECT shopper_id FROM orders WHERE region = 'R5' AND state = 'delivered') s;
-- extend_coupons --
UPDATE coupons SET valid_during = tstzrange(lower(valid_during), upper(valid_during) + interval '1 week') WHERE valid_during @> now() AND NOT upper_inf(valid_during);
-- recount_coupon_uses --
UPDATE coupons SET use_count = (SELECT count(*) FROM orders WHERE coupon_code = code) WHERE code = 'WELCOME';
-- delete_expired_coupons --
DELETE FROM coupons c WHERE upper(valid_during) < now() - interval '30 days' AND NOT EXISTS (SELECT FROM orders WHERE coupon_code = c.code);
-- empty_abandoned_carts --
DELETE FROM cart_items WHERE shopper_id IN (SELECT shopper_id FROM cart_items GROUP BY 1 HAVING max(added_at) < now() - interval '60 days');
-- remove_unavailable_cart_items --
DELETE FROM cart_items c WHERE NOT EXISTS (SELECT FROM stock s WHERE s.sku = c.sku AND s.quantity > 0);
-- cap_cart_quantities --
UPDATE cart_items SET quantity = 99 WHERE quantity > 99;
-- hide_spam_reviews --
UPDATE reviews SET is_hidden = true WHERE to_tsvector('english', body) @@ to_tsquery('english', 'free & prize');
-- delete_repeated_reviews --
WITH ranked AS (SELECT ctid, row_number() OVER (PARTITION BY sku, shopper_id ORDER BY id DESC) AS position FROM reviews WHERE shopper_id <= 45000)
DELETE FROM reviews r USING ranked WHERE r.ctid = ranked.ctid AND position > 1;
-- delete_bot_views --
DELETE FROM page_views WHERE agent ILIKE '%bot%';
-- mask_old_addresses --
UPDATE page_views SET address = set_masklen(address::cidr, 24), shopper_id = NULL WHERE viewed_at < now() - interval '90 days';
-- move_views_between_partitions --
UPDATE page_views SET viewed_at = viewed_at + interval '35 days' WHERE viewed_at >= now() - interval '200 days' AND viewed_at < now() - interval '195 days';
-- rebuild_daily_sales --
INSERT INTO daily_sales
SELECT d::date, t.region, coalesce(sum(o.total), 0), count(o.id) FROM generate_series(current_date - 90, current_date, interval '1 day') d CROSS JOIN tax_rates t
LEFT JOIN orders o ON o.region = t.region AND o.placed_at::date = d::date AND o.state <> 'cancelled' GROUP BY 1, 2
ON CONFLICT (day, region) DO UPDATE SET (revenue, order_count) = (excluded.revenue, excluded.order_count);
-- guarded_bulk_update --
DO $$
DECLARE updated_count bigint;
BEGIN
  UPDATE orders SET region = 'R18' WHERE region = 'R19' AND placed_at < now() - interval '1 day';
  GET DIAGNOSTICS updated_count = ROW_COUNT;
  ASSERT updated_count BETWEEN 1000 AND 10000, 'unexpected count';
END $$;
