# pg_read_all_data could derive pgland's credentials

Found by an independent model tester.

**Symptom.** A read-only login wrote on another principal's recorded branch, opened a branch as the superuser, and wrote on the primary through `create_mirror`.

**Cause.** The key of `derive_secret` was a `bytea` in a materialized view, which that role can select. A job's secret was accepted from any session. An upgraded installation also kept an encryption key that the role could read.

**Fix.** The key is new, and has the type `gtsvector`, which has no input or binary output function, no operator and no informative text. Only `pgland` can execute the conversion. A job's secret needs a runner of the job's role. The upgrade gives new row values a key with a share. Row security was rejected for this key, because BYPASSRLS passes it, and so was the password, because logins by certificate have none.

**Cost.** The upgrade restarts unfinished staging jobs. Row values from before it stay readable with the old key until they expire.

**Tests.** all_data_roles_test.go in internal/cluster/install.
