-- A declaration can name a trigger. pgland.list_declarable_objects defines the types.
ALTER TABLE pgland.declarations DROP CONSTRAINT declarations_object_type_check;
