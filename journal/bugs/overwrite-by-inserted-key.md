# An upsert restored a row that a customer had deleted

Found by an independent model tester.

## How it showed

A customer deleted a subscriber after the rehearsal. `INSERT ... ON CONFLICT` inserted it again, with `DO UPDATE` and with `DO NOTHING`.

## Cause

The rule compared only updates and deletes.

## Fix

The rehearsal lists the hashes of the unique keys that exist, and of those that it inserts. A landing refuses the insert of a listed key. Where the list is incomplete, it passes only keys that the rehearsal inserted or that are provably later.
[The design page](../../docs/design/overwrite-rule.md#deleted-keys) has the limits.

## Failed attempts

Refusing every key that the rehearsal did not insert would refuse a history table's next version on each busy row. Under `shadow`, passing an insert because a live row has its key missed a delete after the staging, which repairs only the deleting unit. Such a delete now declines the plan.
Testers found four defects of the first fix. It took every default for a generator. It refused `'bonus-' || id` for a new account in a large ledger, so keys with the rehearsed prefix are now listed.
Under `shadow`, its refusal could restart staging until the directive was lost. A migration rejected the directive for a column that it renames later.

## Cost

8 bytes of evidence for each listed key, and a scan of at most 20,000 rows plus four for each write, or of up to 2 million rows for a prefix. The time was not measured.

## Test

`deleted_keys.txtar` and `deleted_keys_of_large_table.txtar` of `TestCases` in internal/engine/overwrite, `TestStagedInsertOfADeletedKeyIsRefused` in internal/engine/shadow, and the property tests.
