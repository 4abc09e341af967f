# `SET application_name` was ignored although rows stored it

An independent model tester found it.

**Symptom.** A script set `application_name`, and a default or an audit trigger stored the name of pgland's connection instead.

**Cause.** The setting was listed among those that no row depends on.

**Fix.** The rehearsal refuses such a file if one of its statements, or code that it can invoke, reads the setting. It cannot be applied, because pgland recognizes its connections by that name.

A second tester found that the first version missed a trigger's `WHEN` clause. Check constraints and policies were missing too. A third found a domain's default, a parameter's default and a trigger's argument. That tester also showed that `EXECUTE FUNCTION` in a trigger's definition counted as dynamic SQL, which refused an inner `COMMIT` beside the string 'Set local currency'. The words are now removed. A fourth found the check of a base domain. The query now follows base types, arrays, composite types and ranges (`TestCheckOfANestedDomainReadsApplicationName`). A standalone composite type with such a domain counts even if the file does not use it.

A trigger's condition counts whichever operation the file performs: `TestTriggerConditionRefusesOnlyFilesThatItAffects` has that expected failure.

**Cost.** A file with computed SQL is compared with all code of the database, so an unused view on `pg_stat_activity` refuses it. One catalog query in the rehearsal of a file with that `SET`; its time was not measured.

**Test.** `TestApplicationNameIsIgnoredOnlyIfNothingReadsIt` in `internal/sql/proposal/scripttest`. `TestApplicationNameIsIgnoredBesideComputedSQLThatDoesNotReadIt` is an expected failure.
