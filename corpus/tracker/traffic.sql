-- comment@15 --
\set issue 100001 - random_zipfian(1, 50000, 1.05)
\set author random(1, 18000)
INSERT INTO notes (issue_id, author_id, body) SELECT id, :author, 'A new comment' FROM issues WHERE id = :issue AND project_id <= 1800 FOR KEY SHARE;
-- vote@15 --
\set issue 98000 + random_zipfian(1, 1799, 1.05) - 2000 * (random_zipfian(1, 49, 1.5) - 1)
UPDATE issues SET vote_count = vote_count + 1 WHERE id = :issue;
-- open_issue@4 --
\set project random_zipfian(1, 1800, 1.05)
\set author random(1, 18000)
BEGIN;
UPDATE projects SET last_number = last_number + 1, last_activity_at = now() WHERE id = :project RETURNING last_number, namespace_id \gset
INSERT INTO issues (project_id, namespace_id, number, author_id, title) VALUES (:project, :namespace_id, :last_number, :author, 'Report ' || :last_number::int);
COMMIT;
-- sign_in@20 --
\set user random_zipfian(1, 18000, 1.05)
UPDATE users SET sign_in_count = sign_in_count + 1, last_active_on = current_date WHERE id = :user;
-- use_token@20 --
\set token random_zipfian(1, 17000, 1.05)
UPDATE access_tokens SET last_used_at = now() WHERE digest = sha256(int4send(:token));
-- push@6 --
\set project random_zipfian(1, 1800, 1.05)
BEGIN;
UPDATE projects SET last_activity_at = now() WHERE id = :project;
INSERT INTO uploads (project_id, path, size, store) VALUES (:project, 'objects/new', 1000, 2);
COMMIT;
-- finish_todo@5 --
\set user random(1, 18000)
INSERT INTO todos (user_id, target_type, target_id) VALUES (:user, 'Project', 1) RETURNING id \gset
UPDATE todos SET state = 'done' WHERE id = :id;
-- run_job@15 --
INSERT INTO jobs (queue, arguments) VALUES ('default', '{}');
DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE queue = 'default' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
