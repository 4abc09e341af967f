# Effects were lost after a restore into the existing database

Found by an independent model tester.

## How it showed

A backup was restored into the existing database without `--clean`, and `init --restored` adopted it. Three submissions got a 500.
The fourth landed, but none of its 50 effects was stored, and the report said that an earlier proposal had released them.

## Cause

The restore sets pgland's sequences back, while its tables keep their later rows. `insert_effects` had `ON CONFLICT DO NOTHING` without a target,
so a collision of `sequence_number` counted as a used idempotency key.

## Fix

The conflict's target is now the idempotency key, so any other collision fails the landing. The adoption advances every identity sequence beyond its rows.
It also deletes the earlier row that such a restore adds to `pgland_shadow.counter`.

No other table of an `ON CONFLICT` without a target has a unique key from a sequence.

## Cost

The adoption scans `proposals` and `attempts` once.

## Test

`TestAdoptionAdvancesSequencesBeyondExistingRows` and `TestSequenceNumberCollisionDoesNotCountAsAReleasedEffect` in internal/cluster/install.
