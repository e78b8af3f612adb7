# Prometheus rules for Forewarn. Scrape each cluster's nodes as one job whose name begins with "forewarn".
groups:
  - name: forewarn
    rules:
      - alert: ForewarnNoLeader
        expr: max by (job) (forewarn_role{role="leader"}) == 0 or max by (job) (up{job=~"forewarn.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node leads, so no payment gets a receipt. `forewarn status` says what the nodes wait for.

      - alert: ForewarnChainStalled
        # Even an idle chain makes a block each second.
        expr: max by (job) (changes(forewarn_head[1m])) == 0 and on (job) max by (job) (forewarn_role{role="leader"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: There is a leader, but no new block. See the alarms in `forewarn status`.

      - alert: ForewarnOneFailureFromStopping
        expr: >-
          forewarn_members_working <= floor(forewarn_members / 2) + 1
          and on (job, instance) forewarn_role{role="leader"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} members store the leader's entries, itself included. The cluster stops if it loses another.

      # With every member working it would fire for good on two sites, of which one always holds a majority.
      - alert: ForewarnOneSiteFromStopping
        expr: forewarn_sites_critical > 0 and on (job, instance) forewarn_members_working < forewarn_members
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Members are down, and the cluster stops if it loses a site that `forewarn status` names.

      # For any alarm that refuses payments, not only the audit's halt. Operators' routes match on this name.
      - alert: ForewarnNodeHalted
        expr: forewarn_refusing_payments == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no transactions. `forewarn status` says why."

      - alert: ForewarnWrongProgram
        expr: max by (job) (forewarn_program_alarm) == 1
        labels: {severity: critical}
        annotations:
          summary: A program disagreed with revm, so receipted results may be wrong. `forewarn status` says what revm has found.

      - alert: ForewarnPaymentsRefused
        expr: >-
          sum by (job) (rate(forewarn_refusals_total{reason=~"overloaded|unavailable"}[2m]))
          > 0.01 * max by (job) (rate(forewarn_transactions_applied_total[2m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of payments are refused for load, or for want of a leader.

      - alert: ForewarnPaymentsReverted
        expr: >-
          max by (job) (rate(forewarn_transactions_reverted_total[2m])) > 1
          > 0.5 * max by (job) (rate(forewarn_transactions_applied_total[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over half of the payments revert, and over one a second. A contract may be paused.

      - alert: ForewarnDiskNearlyFull
        expr: >-
          forewarn_disk_free_bytes < 0.1 * forewarn_disk_size_bytes
          or predict_linear(forewarn_disk_free_bytes[6h], 86400) < 0 and forewarn_disk_free_bytes < 0.5 * forewarn_disk_size_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk free, or will fill it within a day."

      - alert: ForewarnArchiveNearlyFull
        expr: forewarn_archive_free_bytes < 0.1 * forewarn_archive_size_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its archive's volume free."

      # For a daily backup. Lower it for one that is more frequent, or follows the chain.
      - alert: ForewarnBackupOld
        expr: min by (job) (forewarn_backup_age_seconds >= 0) > 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The last backup is {{ $value | humanizeDuration }} old."

      - alert: ForewarnNoBackup
        expr: max by (job) (forewarn_backup_age_seconds) < 0
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has never been backed up."

      - alert: ForewarnCertificateExpiring
        expr: forewarn_alarm_start_time_seconds{code="certificate-expiring"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires soon, or has. `forewarn keys` gives the dates."

      - alert: ForewarnCacheTooSmall
        expr: forewarn_alarm_start_time_seconds{code="cache-too-small"} > 0 or on (job, instance) forewarn_store_extra_reads > 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The state is outgrowing the cache of {{ $labels.instance }}, and payments will slow down. Raise `cache`."
      - alert: ForewarnNodeDown
        expr: up{job=~"forewarn.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: ForewarnMemberUnreachable
        expr: >-
          forewarn_members - forewarn_members_reachable > 0
          and on (job, instance) forewarn_role{role="leader"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The leader cannot reach {{ $value }} of the members.

      - alert: ForewarnNodeBehind
        # Nodes are scraped at different moments, so each is compared with the chain as it was a minute ago.
        expr: forewarn_head < on (job) group_left max by (job) (forewarn_head offset 1m) or forewarn_lag_entries > 250
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not keeping up with the chain."

      - alert: ForewarnNodeRecovering
        expr: forewarn_role{role="recovering"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still recovering, and counts as a failed member until it is done."

      - alert: ForewarnHistoryIncomplete
        expr: forewarn_alarm_start_time_seconds{code="history-incomplete"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks old blocks. Keep the other nodes' disks until it has copied them."

      - alert: ForewarnNodeAlarm
        expr: forewarn_alarm == 1 and forewarn_refusing_payments == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an alarm. `forewarn status` gives it."

      - alert: ForewarnClockSkew
        # At 2 s the node can no longer lead.
        expr: abs(forewarn_clock_skew_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the members' median. Check NTP."

      - alert: ForewarnUnfitLeader
        expr: increase(forewarn_unfit_handovers_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gave up the lead because of its {{ $labels.vital }}. Check the machine."

      - alert: ForewarnLeaderChangesOften
        # A rolling restart changes it a few times.
        expr: max by (job) (changes(forewarn_term[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: There have been over ten elections in a quarter of an hour.

      - alert: ForewarnReceiptsSlow
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(forewarn_receipt_seconds_bucket[2m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the receipts of {{ $labels.instance }} take more than 100 ms."

      - alert: ForewarnMixedVersions
        expr: count by (job) (count by (job, version) (forewarn_build_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The nodes run different versions. Finish the upgrade.
