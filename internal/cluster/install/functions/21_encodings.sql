-- Text that has no UTF-8 form. pgland's sessions use UTF-8, but a SQL_ASCII database
-- can hold any byte, and other encodings have characters that Unicode lacks or merges.

-- Returns the UTF-8 form of value, or NULL if it has none that converts back to value.
CREATE OR REPLACE FUNCTION pgland.convert_to_utf8(value text) RETURNS bytea
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN convert_from(convert_to(value, 'UTF8'), 'UTF8') = value COLLATE "C" THEN convert_to(value, 'UTF8') END;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland.escape_characters(value text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pgland.convert_to_utf8(value) IS NOT NULL THEN
    RETURN value;
  END IF;
  RETURN (
    SELECT string_agg(CASE WHEN pgland.convert_to_utf8(part[1]) IS NOT NULL THEN part[1]
                           ELSE '<0x' || upper(encode(convert_to(part[1], getdatabaseencoding()), 'hex')) || '>' END, '' ORDER BY position)
    -- In SQL_ASCII each byte is a character, so the bytes of a UTF-8 sequence are kept together.
    FROM regexp_matches(value COLLATE "C", E'[\\x01-\\x7f]+|' || CASE WHEN getdatabaseencoding() = 'SQL_ASCII'
      THEN E'[\\xc2-\\xdf][\\x80-\\xbf]|[\\xe0-\\xef][\\x80-\\xbf]{2}|[\\xf0-\\xf4][\\x80-\\xbf]{3}|.' ELSE '.' END, 'g')
      WITH ORDINALITY parts (part, position));
END $$;

-- Returns value with each character that has no UTF-8 form replaced by its bytes, as in caf<0xE9>.
CREATE OR REPLACE FUNCTION pgland.escape_text(value text) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN getdatabaseencoding() = 'UTF8' THEN value ELSE pgland.escape_characters(value) END;

-- Lists the characters of the database's encoding, beyond ASCII and of up to three
-- bytes, that have a UTF-8 form. Every multibyte server encoding that converts to UTF-8 is an EUC.
CREATE OR REPLACE FUNCTION pgland.list_characters() RETURNS TABLE (server_bytes bytea, utf8_bytes bytea)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_multibyte boolean := pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) > 1;
BEGIN
  FOR server_bytes IN
    SELECT decode(to_hex(byte), 'hex') FROM generate_series(0x80, 0xff) byte WHERE NOT is_multibyte
    UNION ALL
    SELECT decode(prefix || to_hex(first_byte) || to_hex(second_byte), 'hex')
    FROM unnest('{"", 8f}'::text[]) prefix, generate_series(0x8e, 0xfe) first_byte, generate_series(0xa1, 0xfe) second_byte
    WHERE is_multibyte AND first_byte NOT BETWEEN 0x8f AND 0xa0
  LOOP
    BEGIN
      utf8_bytes := pgland.convert_to_utf8(convert_from(server_bytes, getdatabaseencoding()));
      CONTINUE WHEN utf8_bytes IS NULL;
    EXCEPTION WHEN character_not_in_repertoire THEN
      CONTINUE;
    END;
    RETURN NEXT;
  END LOOP;
END $$;
