# The client certificate was never sent

An independent model tester found it.

**Symptom.** With `clientcert=verify-ca`, no server or branch host could log in, although psql could with the same URL. Parameters such as `keepalives` kept a server at 503 too.

**Cause.** pgx keeps a certificate's loader under the address of its `tls.Config`. Each host's configuration was a copy with the original's `tls.Config`. pgx sends a libpq parameter that it does not know to the server as a setting.

**Fix.** Each host takes its TLS configuration from its own copy. The parameters that pgx lacks are not implemented: a configuration that has one is rejected with its name, and the manual no longer says that every libpq parameter works.

**Cost.** None.

**Test.** `TestNodeReceivesTheClientCertificate` in `internal/cluster/primary`, and `TestValidateNamesAnUnsupportedParameter` in `internal/base/databaseurl`.
