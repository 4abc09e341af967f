# `shadow` landed a row whose parent it had deleted

**Found by** the long differential test, with seed 11100084 on PostgreSQL 18.

**Symptom.** `DELETE FROM teams` cleared `seats.team_id` by `ON DELETE SET NULL`, and the next statement filled that column from another. After a customer's write, one seat got its deleted team back.
Plain SQL failed with `23503`. `shadow` landed the orphan.

**Cause.** The guard exempted a reference that equals that of the live row, because PostgreSQL does not check an unchanged one. PostgreSQL makes that exception only in a transaction's first update of a row.

**Fix.** The guard also checks each row that the change has written more than once.

**The same mistake elsewhere.** A second update of any column checks the reference, and so fails on an orphan that a `NOT VALID` key tolerates. Such an update now has a guard too, which declines `shadow`.

**Cost.** A change that updates a table with a foreign key more than once searches the parent for each written row, and cannot use `shadow` if the role cannot read that parent. The time is not measured.

**Validated keys.** A write with disabled triggers can leave an orphan under a validated key too. Exempting those keys kept `shadow` for a role that cannot read the parent, but landed a change that plain SQL rejects (`TestOrphanOfAValidatedKeyThatIsUpdatedTwiceIsChecked`).
Declining every second update of a table with a foreign key would also be right, but would exclude most files with two statements or a counter trigger. The guard therefore covers every key.

**Tests.** All four cases of `TestUnchangedReferenceOfARowThatIsUpdatedTwiceIsChecked` failed first. `TestOrphanThatPostgreSQLDoesNotCheckLands` has changes that must still land.
