#!/usr/bin/env bash
# A deleted row returns, after one DELETE and without a directive.
# For user 2, the rehearsal inserts a reminder, and the landing the welcome coupon that the customer has deleted. The two inserts count as equal, so the listed rows are not verified.
# Cause: newSearchBaseline (internal/engine/overwrite/searches.go) limits InsertColumns to the tested columns, here user_id, and compareSearchedInsert then skips the verification.
# VARIANT is statements (the default), branches or renewal.
. "$(dirname "$0")/lib.sh"
cat >"$input_directory/schema.sql" <<'SQL'
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE coupons (id serial PRIMARY KEY, user_id int NOT NULL REFERENCES users, kind text NOT NULL DEFAULT 'welcome', month int NOT NULL DEFAULT 1);
INSERT INTO users SELECT generate_series(1, 40);
INSERT INTO coupons (user_id) SELECT generate_series(1, 20);
SQL
case ${VARIANT:-statements} in
statements) cat <<'SQL'
INSERT INTO coupons (user_id, kind) SELECT id, 'reminder' FROM users u WHERE EXISTS (SELECT FROM coupons WHERE user_id = u.id);
INSERT INTO coupons (user_id, kind) SELECT id, 'welcome' FROM users u WHERE NOT EXISTS (SELECT FROM coupons WHERE user_id = u.id);
SQL
  ;;
branches) cat <<'SQL'
DO $$ DECLARE account record; BEGIN
  FOR account IN SELECT id FROM users LOOP
    IF EXISTS (SELECT FROM coupons WHERE user_id = account.id) THEN INSERT INTO coupons (user_id, kind) VALUES (account.id, 'reminder');
    ELSE INSERT INTO coupons (user_id, kind) VALUES (account.id, 'welcome');
    END IF;
  END LOOP;
END $$;
SQL
  ;;
renewal) cat <<'SQL'
DO $$ DECLARE account record; last_month int; BEGIN
  FOR account IN SELECT id FROM users LOOP
    SELECT coalesce(max(month), 0) INTO last_month FROM coupons WHERE user_id = account.id;
    IF last_month < 12 THEN INSERT INTO coupons (user_id, month) VALUES (account.id, last_month + 1); END IF;
  END LOOP;
END $$;
SQL
  ;;
esac >"$input_directory/change.sql"
check_restored_rows 'DELETE FROM coupons WHERE user_id = 2' "SELECT count(*) FROM coupons WHERE user_id = 2 AND kind = 'welcome' AND month = 1"
