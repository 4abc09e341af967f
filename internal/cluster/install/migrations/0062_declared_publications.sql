-- A declaration can name a publication.
ALTER TABLE pgland.declarations DROP CONSTRAINT declarations_object_type_check,
  ADD CONSTRAINT declarations_object_type_check CHECK (object_type IN ('table', 'column', 'function', 'login trigger', 'publication'));
