# Guesses about generated keys let a deleted key return, and refused a new one

Found by an independent model tester.

## How it showed

In tables of 30,000 rows:

- A file numbered new cards by `max(number) + row_number()`. A customer deleted a card, and the landing issued it again.
- An upsert from a backup restored a deleted row, because the `uuid` key had a default and an audit trigger used `EXECUTE`.
- A function that inserts `entry_id := gen_random_uuid()` was refused on an idle database.

Under `UNIQUE (user_id) WHERE is_default`, the rehearsed insert of `(7, false)` also let `(7, true)` replace a deleted row.

## Cause

Without a complete list, a key must be generated to pass. The rule guessed that from another key of the row that the rehearsal had inserted too, and from a default beside dynamic SQL. It did not recognize a variable or a trigger.
The hash of a partial key ignored whether the row is in the index.

## Fix

Both guesses are gone. If a key has no complete list, and nothing else would let the rehearsed values pass, the rehearsal executes the file again. The key is generated if the two executions insert no common value.
The analysis only omits that execution where the values are copies or constants, so its mistake can only refuse.

A row outside a partial index has no key. If the predicate is not known exactly, its columns are part of the hash of a rehearsed insert.

## Failed attempts

The first version of [the check of unread keys](overwrite-by-row-without-listed-key.md) exempted every nested search in a file that generates any value. The second execution replaced that too.

## Cost

Such a rehearsal executes the file twice, as most short ones already did. A generated key is still refused if the rehearsal inserted no row into that table, unless a default generates it.
A second unique key that follows busy data, such as a number for each account, is now refused in a table without a list.

## Test

`generated_keys.txtar` and `deleted_keys_beside_other_writes.txtar` of `TestCases` in internal/engine/overwrite.

## Keys without case

An upsert under `lower(email)` or `citext` was refused for every address that the rehearsal had not inserted. The list now also has each key in a folded form, which two colliding texts share in every locale:
ASCII letters in lower case, without most other characters. A key whose folded form is not listed is new. That form only proves newness, because two names in another script can share it. `keys_without_case.txtar` tests it.

## Keys with the current time

The same tester saw that a key with `now()` always passed, although a key on `created_at::date` collides with an earlier row of that day. It also saw `tstzrange(now(), NULL)` refused under an exclusion constraint on an idle table.
Under such an index, the current time is now no proof of a new key. Instead it counts as equal to the rehearsal's time, so the rehearsed inserts pass. `keys_with_the_current_time.txtar` tests both.
