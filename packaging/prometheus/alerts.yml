# Prometheus rules for one pgland installation. They expect the scrape jobs
# pgland-server and pgland-branch-host. docs/operations/monitoring.md says what to do about each alert.
groups:
  - name: pgland
    rules:
      - alert: PglandProcessDown
        expr: up{job=~"pgland-server|pgland-branch-host"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} cannot be scraped."

      - alert: PglandNoLeader
        expr: absent(pgland_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No server is the leader, so nothing lands.

      - alert: PglandNoMajority
        expr: max(pgland_database_majority_available) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No majority of database nodes is available, so no verdict is reported and no effect is sent.

      - alert: PglandFeedDown
        expr: max(pgland_feed_streaming) == 0 unless max(pgland_idle) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The change feed is not streaming.

      - alert: PglandFeedRetainsWAL
        expr: max(pgland_feed_retained_wal_bytes) > 2 * 1024^3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The change feed's slot retains {{ $value | humanize1024 }}B of WAL."

      # The histogram's greatest finite bucket is 50 ms.
      - alert: PglandSlowFences
        expr: >
          sum(increase(pgland_fence_seconds_count[15m])) - sum(increase(pgland_fence_seconds_bucket{le="0.05"}[15m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: A fence took more than 50 ms as the server measured it.

      - alert: PglandContentionRefusals
        expr: sum(increase(pgland_verdicts_total{outcome="contention"}[30m])) > 2
        labels: {severity: warning}
        annotations:
          summary: Several proposals were refused for contention in 30 minutes.

      - alert: PglandEffectsNeedOperator
        expr: max by (state) (pgland_outbox_undelivered_effects{state=~"in_doubt|failed"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} effects are in state {{ $labels.state }}."

      - alert: PglandEffectsNotDelivered
        expr: >
          max(pgland_outbox_undelivered_effects{state="pending"}) > 0
          unless sum(increase(pgland_outbox_attempts_total{state="delivered"}[10m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} effects are pending, and none is being delivered."

      - alert: PglandDestinationFailing
        expr: >
          sum by (destination) (increase(pgland_outbox_attempts_total{state="pending"}[5m])) > 0
          unless sum by (destination) (increase(pgland_outbox_attempts_total{state="delivered"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Every attempt to deliver to {{ $labels.destination }} fails."

      # The age is -1 while a host has no snapshot.
      - alert: PglandNoBranchHost
        expr: absent(pgland_branch_snapshot_age_seconds >= 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No branch host has a snapshot, so rehearsals wait.

      - alert: PglandBranchHostLagging
        expr: pgland_branch_snapshot_age_seconds > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The newest snapshot of {{ $labels.instance }} is {{ $value | humanizeDuration }} old."

      - alert: PglandBranchHostDiskFilling
        expr: pgland_branch_free_bytes < 5 * 1024^3 or predict_linear(pgland_branch_free_bytes[1h], 2 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The data directory of {{ $labels.instance }} has under 5 GiB free, or will be full within two hours."
