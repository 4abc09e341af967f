# A customer's delete of the marked row made dumps fail to restore

**Found by** an independent model tester.

**Symptom.** While a `shadow` landing waited for old snapshots, a customer deleted the row that had the marker. `pg_restore --single-transaction` of a dump from that time failed with `23502`.

**Cause.** The repair deleted the marked row from the copy, which then got the placeholder, a row of NULLs. An update did the same if the change assigns a unique column.

**Fix.** The repair's own transaction marks another row, so every snapshot sees one marker, and the landing does not wait for snapshots again.

Not fixed: a copy still gets the placeholder if it has no row left to mark, or loses its marked row during a mirror. A dump's snapshot is one of those that must see the marker.

**Cost.** Two more statements in each repair outside the fence. They were not measured.

**Test.** `TestDumpCanBeRestoredAfterWritesOfTheMarkedRow` in internal/engine/shadow.

The first version of the fix set its own `search_path`, under which an index expression did not find its functions. A second tester found that (`TestRowIsMarkedUnderTheSearchPathOfTheProposal`).
