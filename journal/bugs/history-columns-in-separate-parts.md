# A table and its history table got a column in separate parts

Found by an independent model tester.

**Symptom.** A trigger with `INSERT INTO history SELECT NEW.*` failed customers' writes between the two parts.

**Cause.** Each `ADD COLUMN` counted as an addition that no write observes.

**Fix.** The steps share a fence if, after the block, one table has all the other's columns consecutively. Other steps between them follow that fence, or join it. If that is impossible, and a trigger of one table names the other and has a star, the block is refused.

**Failed attempts.** The first fix left the parts separate if it could not combine them, which the generated migrations found. One fence for all of a block's columns would exceed 50 ms for a column that is added to dozens of tables.

**Cost.** Such a fence locks both tables. A copy between columns of different names is not recognized.

**Tests.** `TestNewColumnsOfATableAndItsHistoryShareAFence` in internal/engine/migration.
