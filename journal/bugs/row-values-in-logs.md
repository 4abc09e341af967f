# Logs held row values that `forget` could not remove

Found by an independent model tester.

**Symptom.** A server's log had the idempotency keys of failed deliveries, and PostgreSQL's log had the failed statements of proposals, with their COPY data.

**Cause.** The dispatcher logged the key and the destination's reply. Runners had the database's logging settings.

**Fix.** The dispatcher logs the delivery's ID, and an error only if it is the network's. Runners have `log_min_error_statement = panic` and `log_error_verbosity = terse`. A second tester found that a setting of the database replaced those, so both are reserved (`TestSessionHasTheSettingsOfALoginAsItsRole`).

**Cost.** PostgreSQL's log says less about a failed landing. An error's primary message, `log_statement` and `log_min_duration_statement` can still log a value.

**Tests.** `TestLogOfAFailedDeliveryHasNoRowValue` in internal/control/outbox, and `TestServerLogOmitsTheFailedStatementsOfRunners` in internal/cluster/install.
