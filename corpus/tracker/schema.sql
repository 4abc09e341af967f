-- An issue tracker: deep cascades, 80 tables that reference users, counter caches,
-- audit and statement triggers with dynamic SQL, a search vector and a job queue.
CREATE TABLE countries (code text PRIMARY KEY, time_zone text NOT NULL);
CREATE TABLE users (id serial PRIMARY KEY, username text NOT NULL, email text NOT NULL, state text NOT NULL DEFAULT 'active', country text, time_zone text,
  is_admin boolean NOT NULL DEFAULT false, flags int NOT NULL DEFAULT 0, preferences jsonb, sign_in_count int NOT NULL DEFAULT 0, last_active_on date);
CREATE UNIQUE INDEX ON users (lower(username));
CREATE TABLE namespaces (id serial PRIMARY KEY, parent_id int REFERENCES namespaces ON DELETE CASCADE, path text NOT NULL, ancestor_ids int[], visibility smallint NOT NULL DEFAULT 20, storage_bytes bigint);
CREATE TABLE projects (id serial PRIMARY KEY, namespace_id int NOT NULL REFERENCES namespaces ON DELETE CASCADE, creator_id int REFERENCES users ON DELETE SET NULL, name text NOT NULL,
  visibility smallint NOT NULL DEFAULT 20, is_archived boolean NOT NULL DEFAULT false, open_issue_count int NOT NULL DEFAULT 0, last_number int NOT NULL DEFAULT 1000, last_activity_at timestamptz);
CREATE TABLE members (project_id int REFERENCES projects ON DELETE CASCADE, user_id int REFERENCES users ON DELETE CASCADE, access_level int NOT NULL, expires_on date, PRIMARY KEY (project_id, user_id));
CREATE TABLE milestones (id serial PRIMARY KEY, project_id int NOT NULL REFERENCES projects ON DELETE CASCADE, title text NOT NULL, position int NOT NULL, is_closed boolean NOT NULL DEFAULT false,
  UNIQUE (project_id, position) DEFERRABLE);
CREATE TABLE issues (id bigserial PRIMARY KEY, project_id int NOT NULL, namespace_id int, number int NOT NULL, author_id int, assignee_id int, milestone_id int, duplicate_of_id bigint,
  title text NOT NULL, state text NOT NULL DEFAULT 'open', priority int, position int, note_count int NOT NULL DEFAULT 0, vote_count int NOT NULL DEFAULT 0, search tsvector,
  created_at timestamptz NOT NULL DEFAULT now(), closed_at timestamptz);
CREATE TABLE notes (id bigserial PRIMARY KEY, issue_id bigint NOT NULL, author_id int, body text NOT NULL, cached_html text, is_system boolean NOT NULL DEFAULT false, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE labels (id serial PRIMARY KEY, project_id int NOT NULL REFERENCES projects ON DELETE CASCADE, title text NOT NULL, color text);
CREATE TABLE label_links (label_id int, issue_id bigint, PRIMARY KEY (issue_id, label_id));
CREATE TABLE todos (id bigserial PRIMARY KEY, user_id int NOT NULL, target_type text NOT NULL, target_id bigint NOT NULL, state text NOT NULL DEFAULT 'pending', created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE access_tokens (digest bytea PRIMARY KEY, user_id int NOT NULL, scopes text[] NOT NULL, expires_on date, is_revoked boolean NOT NULL DEFAULT false, last_used_at timestamptz);
CREATE TABLE uploads (id serial PRIMARY KEY, project_id int NOT NULL, path text NOT NULL, size bigint NOT NULL, store smallint NOT NULL DEFAULT 1);
CREATE TABLE jobs (id bigserial PRIMARY KEY, queue text NOT NULL, arguments jsonb NOT NULL, attempt_count int NOT NULL DEFAULT 0, run_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE audit_log (table_name text NOT NULL, operation text NOT NULL, old_row jsonb, new_row jsonb, actor text, logged_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE deleted_records (id bigserial PRIMARY KEY, table_name text NOT NULL, record_id bigint NOT NULL);

INSERT INTO countries VALUES ('DE', 'Europe/Berlin'), ('JP', 'Asia/Tokyo'), ('BR', 'America/Sao_Paulo');
INSERT INTO users (username, email, state, country, is_admin, flags, preferences, last_active_on)
SELECT 'user' || n, 'user' || n || CASE WHEN n > 19900 THEN '@spam.example' WHEN n % 40 = 0 THEN '@old.example' ELSE '@example.net' END, CASE WHEN n % 173 = 0 THEN 'blocked' ELSE 'active' END,
  (ARRAY['DE', 'JP', 'BR', NULL])[n % 4 + 1], n % 1000 = 1, n % 8, CASE WHEN n % 3 = 0 THEN '{"theme": "dark", "digest": "true"}'::jsonb END, current_date - CASE WHEN n > 18000 THEN 500 ELSE 1 END
FROM generate_series(1, 20000) n;
INSERT INTO namespaces (parent_id, path, visibility) SELECT CASE WHEN n > 100 THEN n / 4 END, 'group-' || n, CASE WHEN n % 25 = 0 THEN 0 ELSE 20 END FROM generate_series(1, 1000) n;
INSERT INTO projects (namespace_id, creator_id, name, last_activity_at) SELECT n % 1000 + 1, n * 9 % 20000 + 1, 'project-' || n, now() - CASE WHEN n > 1800 THEN interval '3 years' ELSE '1 day' END FROM generate_series(1, 2000) n;
INSERT INTO members SELECT n % 2000 + 1, n % 19997 + 1, 10 * (1 + n % 7 % 5), CASE WHEN n % 53 = 0 THEN current_date - 10 END FROM generate_series(1, 50000) n;
INSERT INTO milestones (project_id, title, position) SELECT p, 'v' || k, k FROM generate_series(1, 2000) p, generate_series(1, 4) k ORDER BY p, k;
INSERT INTO labels (project_id, title, color) SELECT p, (ARRAY['bug', 'feature', CASE WHEN p % 20 = 0 THEN 'Bug' ELSE 'question' END, 'unused'])[k], '#f00' FROM generate_series(1, 2000) p, generate_series(1, 4) k ORDER BY p, k;
INSERT INTO issues (project_id, number, author_id, assignee_id, milestone_id, title, state, note_count, created_at, closed_at)
SELECT n % 2000 + 1, n / 2000 + 1, n * 7 % 20000 + 1, CASE WHEN n % 3 = 0 THEN n * 11 % 20000 + 1 END, n % 2000 * 4 + n / 2000 % 4 + 1,
  CASE WHEN n % 149 = 0 THEN '[WIP] ' ELSE '' END || 'Failure in module ' || n % 98000, CASE WHEN n % 7 < 4 THEN 'closed' ELSE 'open' END, 2 + (n % 613 = 0)::int,
  now() - (1000.5 - n / 100) * interval '1 day', CASE WHEN n % 7 < 4 AND n % 47 <> 0 THEN now() - (1000.4 - n / 100) * interval '1 day' END FROM generate_series(1, 100000) n;
INSERT INTO notes (issue_id, author_id, body, cached_html, is_system, created_at)
SELECT (n + 1) / 2, n * 13 % 20000 + 1, CASE WHEN n % 2503 = 0 THEN 'Use token tok_' || md5(n::text) WHEN n % 211 = 0 THEN 'Ask @user77 about it' ELSE 'Comment ' || n END,
  '<p>Comment</p>', n % 10 = 0, now() - (1000.5 - n / 200) * interval '1 day' FROM generate_series(1, 200000) n;
INSERT INTO label_links SELECT n % 2000 * 4 + n / 2000 % 3 + 1, n FROM generate_series(1, 100000) n;
INSERT INTO todos (user_id, target_type, target_id, state, created_at)
SELECT n % 20000 + 1, 'Issue', CASE WHEN n % 89 = 0 THEN -n ELSE n END, CASE WHEN n % 3 = 0 THEN 'pending' ELSE 'done' END, now() - (400.5 - n / 200) * interval '1 day' FROM generate_series(1, 80000) n;
INSERT INTO access_tokens (digest, user_id, scopes, expires_on)
SELECT sha256(int4send(n)), n % 20000 + 1, CASE WHEN n % 6 = 0 THEN '{api}' ELSE '{read}' END::text[], CASE WHEN n % 4 <> 0 THEN current_date + n % 300 - 30 END FROM generate_series(1, 30000) n;
INSERT INTO uploads (project_id, path, size) SELECT n % 2050 + 1, '/var/uploads/' || md5(n::text), n * 37 % 5000000 FROM generate_series(1, 60000) n;
INSERT INTO jobs (queue, arguments, attempt_count, run_at) SELECT (ARRAY['dead', 'mailers', 'exports'])[n % 3 + 1], jsonb_build_object('id', n % 7500), n % 26, now() + interval '1 day' FROM generate_series(1, 9000) n;
UPDATE projects SET open_issue_count = total + (id % 97 = 0)::int FROM (SELECT project_id, count(*) AS total FROM issues WHERE state = 'open' GROUP BY 1) i WHERE project_id = id;

CREATE UNIQUE INDEX ON issues (project_id, number);
CREATE INDEX ON issues USING gin (search);
CREATE INDEX ON jobs (queue, id);
SELECT format('CREATE INDEX ON %s (%s)', child, key), format('ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s ON DELETE %s', child, key, parent, action) FROM (VALUES
  ('issues', 'project_id', 'projects', 'CASCADE'), ('issues', 'namespace_id', 'namespaces', 'CASCADE'), ('issues', 'author_id', 'users', 'SET NULL'),
  ('issues', 'assignee_id', 'users', 'SET NULL'), ('issues', 'milestone_id', 'milestones', 'SET NULL'), ('issues', 'duplicate_of_id', 'issues', 'SET NULL'),
  ('notes', 'issue_id', 'issues', 'CASCADE'), ('notes', 'author_id', 'users', 'SET NULL'), ('label_links', 'label_id', 'labels', 'CASCADE'),
  ('label_links', 'issue_id', 'issues', 'CASCADE'), ('todos', 'user_id', 'users', 'CASCADE'), ('access_tokens', 'user_id', 'users', 'CASCADE')) v (child, key, parent, action) \gexec
CREATE INDEX ON members (user_id);
CREATE INDEX ON labels (project_id);
SELECT format('CREATE TABLE user_setting_%s (user_id int PRIMARY KEY REFERENCES users ON DELETE CASCADE, value text)', n),
  format('INSERT INTO user_setting_%s SELECT id, ''on'' FROM users WHERE id %% 40 = %s', n, n % 40) FROM generate_series(1, 80) n \gexec

CREATE FUNCTION count_notes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP <> 'DELETE' THEN UPDATE issues SET note_count = note_count + 1 WHERE id = NEW.issue_id; END IF;
  IF TG_OP <> 'INSERT' THEN UPDATE issues SET note_count = note_count - 1 WHERE id = OLD.issue_id; END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER count_notes AFTER INSERT OR DELETE OR UPDATE OF issue_id ON notes FOR EACH ROW EXECUTE FUNCTION count_notes();
CREATE FUNCTION count_open_issues() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF OLD.state = 'open' THEN UPDATE projects SET open_issue_count = open_issue_count - 1 WHERE id = OLD.project_id; END IF;
  IF NEW.state = 'open' THEN UPDATE projects SET open_issue_count = open_issue_count + 1 WHERE id = NEW.project_id; END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER count_open_issues AFTER INSERT OR DELETE OR UPDATE OF state, project_id ON issues FOR EACH ROW EXECUTE FUNCTION count_open_issues();
CREATE TRIGGER update_search BEFORE INSERT OR UPDATE OF title ON issues FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(search, 'pg_catalog.english', title);
CREATE FUNCTION write_audit_log() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
BEGIN
  INSERT INTO audit_log (table_name, operation, old_row, new_row, actor) VALUES (TG_TABLE_NAME, TG_OP, to_jsonb(OLD), to_jsonb(NEW), nullif(current_setting('app.actor', true), ''));
  RETURN NULL;
END $$;
CREATE TRIGGER write_audit_log AFTER INSERT OR UPDATE OR DELETE ON members FOR EACH ROW EXECUTE FUNCTION write_audit_log();
CREATE TRIGGER write_audit_log AFTER UPDATE OF state, is_admin, email ON users FOR EACH ROW EXECUTE FUNCTION write_audit_log();
CREATE FUNCTION record_deletions() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE key_name text := (SELECT attname FROM pg_attribute WHERE attrelid = TG_RELID AND attnum = 1);
BEGIN
  EXECUTE format('INSERT INTO deleted_records (table_name, record_id) SELECT %L, %I FROM deleted_rows', TG_TABLE_NAME, key_name);
  RETURN NULL;
END $$;
CREATE TRIGGER record_deletions AFTER DELETE ON users REFERENCING OLD TABLE AS deleted_rows EXECUTE FUNCTION record_deletions();
CREATE TRIGGER record_deletions AFTER DELETE ON projects REFERENCING OLD TABLE AS deleted_rows EXECUTE FUNCTION record_deletions();
CREATE PROCEDURE move_issue(moved_id bigint, target_id int) LANGUAGE plpgsql AS $$
DECLARE next_number int;
BEGIN
  UPDATE projects SET last_number = last_number + 1 WHERE id = target_id RETURNING last_number INTO next_number;
  DELETE FROM label_links WHERE issue_id = moved_id;
  UPDATE issues SET project_id = target_id, number = next_number, milestone_id = NULL WHERE id = moved_id;
END $$;
