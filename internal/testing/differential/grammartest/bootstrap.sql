GRANT ALL ON DATABASE app TO app;
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO app;
ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON TABLES TO app;
ALTER DEFAULT PRIVILEGES GRANT USAGE, SELECT, UPDATE ON SEQUENCES TO app;

CREATE SCHEMA ext;
CREATE EXTENSION amcheck SCHEMA ext;
CREATE EXTENSION btree_gist SCHEMA ext;
CREATE EXTENSION citext SCHEMA ext;
CREATE EXTENSION hstore SCHEMA ext;
CREATE EXTENSION moddatetime SCHEMA ext;

CREATE SCHEMA types;
CREATE COLLATION types.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE DOMAIN types.caseless_text AS text COLLATE types.caseless;
CREATE DOMAIN types.bounded AS integer DEFAULT 3 CHECK (VALUE > -20);
CREATE DOMAIN types.label AS text CHECK (VALUE <> 'k7x');
CREATE TYPE types.status AS ENUM ('open', 'held', 'closed');
CREATE TYPE types.pair AS (amount integer, label text);
