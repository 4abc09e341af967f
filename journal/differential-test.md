# The differential test

## Problem

The release c0a533a had twenty kinds of wrong result that its tests did not show. Each needed two or three features
together, such as a generated column with a foreign key under `shadow`. Its property tests each had one fixed schema and
drove one package, so no test varied the schema, the settings and the plan at once.

## What the grammar leaves out

- `SET UNLOGGED` on a table that owns a sequence. After `SET LOGGED`, a branch handed out an identifier that the primary
  had already used.
