# psql's control variables were undefined

**Found by** an independent model tester.

**Symptom.** `\if :{?ON_ERROR_ROLLBACK}` took the other branch than in psql.

**Cause.** A script started without any variable.

**Fix.** The 18 variables that psql 18 keeps defined after `\unset`, apart from `WATCH_INTERVAL`, have the values that `\set` lists there. A reference to `WATCH_INTERVAL`, a prompt or a pipeline counter is an error unless the script has set it.

**Test.** `TestControlVariablesHaveTheDefaultsOfPsql`.

**Cost.** As in psql, a slice such as `a[1:ECHO]` now needs a space after its colon.
