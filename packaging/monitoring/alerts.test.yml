# For `promtool test rules`. Each case lists every alert that fires, so it also shows which stay quiet.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a well cluster, and a quick restart of its leader
    interval: 15s
    input_series:
      - {series: 'up{job="forewarn", instance="a"}', values: 1x20 0 0 1x278}
      - {series: 'up{job="forewarn", instance="b"}', values: 1x300}
      - {series: 'forewarn_role{job="forewarn", instance="a", role="leader"}', values: 1x20 stale _ 0x278}
      - {series: 'forewarn_role{job="forewarn", instance="b", role="leader"}', values: 0x21 1x279}
      - {series: 'forewarn_head{job="forewarn", instance="a"}', values: 0+3000x20 stale _ 69000+3000x277}
      - {series: 'forewarn_head{job="forewarn", instance="b"}', values: 2000+3000x300}
      - {series: 'forewarn_term{job="forewarn", instance="b"}', values: 1x20 2x280}
      - {series: 'forewarn_members{job="forewarn", instance="b"}', values: 9x300}
      - {series: 'forewarn_members_reachable{job="forewarn", instance="b"}', values: 9x20 8 8 9x278}
      - {series: 'forewarn_members_working{job="forewarn", instance="b"}', values: 9x20 8 8 9x278}
      - {series: 'forewarn_lag_entries{job="forewarn", instance="b"}', values: 3x300}
      - {series: 'forewarn_clock_skew_seconds{job="forewarn", instance="b"}', values: -0.02x300}
      - {series: 'forewarn_disk_size_bytes{job="forewarn", instance="b"}', values: 1000x300}
      - {series: 'forewarn_disk_free_bytes{job="forewarn", instance="b"}', values: 400x300}
      - {series: 'forewarn_transactions_applied_total{job="forewarn", instance="b"}', values: 0+300000x300}
      - {series: 'forewarn_transactions_reverted_total{job="forewarn", instance="b"}', values: 0+30000x300}
      - {series: 'forewarn_refusals_total{job="forewarn", instance="b", reason="overloaded"}', values: 0+30x300}
      - {series: 'forewarn_refusals_total{job="forewarn", instance="b", reason="invalid"}', values: 0+90000x300}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="0.1"}', values: 0+999x300}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="0.25"}', values: 0+1000x300}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="+Inf"}', values: 0+1000x300}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m45s
        exp_samples: []
      - expr: *firing
        eval_time: 6m30s
        exp_samples: []
      - expr: *firing
        eval_time: 70m
        exp_samples: []

  - name: two members are down, so that a site is critical
    interval: 15s
    input_series:
      - {series: 'forewarn_sites_critical{job="forewarn", instance="a"}', values: 1x40}
      - {series: 'forewarn_members{job="forewarn", instance="a"}', values: 9x40}
      - {series: 'forewarn_members_working{job="forewarn", instance="a"}', values: 9x20 7x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="ForewarnOneSiteFromStopping", instance="a"}', value: 1}

  - name: no leader
    interval: 15s
    input_series:
      - {series: 'up{job="forewarn", instance="a"}', values: 1x40}
      - {series: 'forewarn_role{job="forewarn", instance="a", role="leader"}', values: 1x4 0x36}
      - {series: 'forewarn_head{job="forewarn", instance="a"}', values: 7x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ForewarnNoLeader"}', value: 1}

  - name: every node is down
    interval: 15s
    input_series:
      - {series: 'up{job="forewarn", instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 15s
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="ForewarnNoLeader"}', value: 1}
          - {labels: '{alertname="ForewarnNodeDown", instance="a"}', value: 1}

  - name: a halted chain
    interval: 15s
    input_series:
      - {series: 'forewarn_role{job="forewarn", instance="a", role="leader"}', values: 1x300}
      - {series: 'forewarn_head{job="forewarn", instance="a"}', values: 0+15x8 120x40}
      - {series: 'forewarn_refusing_payments{job="forewarn", instance="a"}', values: 0x8 1x40}
      - {series: 'forewarn_alarm{job="forewarn", instance="a"}', values: 0x8 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ForewarnChainStalled"}', value: 1}
          - {labels: '{alertname="ForewarnNodeHalted", instance="a"}', value: 1}

  - name: members are lost until a bare majority is left
    interval: 15s
    input_series:
      - {series: 'forewarn_role{job="forewarn", instance="a", role="leader"}', values: 1x300}
      - {series: 'forewarn_members{job="forewarn", instance="a"}', values: 9x60}
      - {series: 'forewarn_members_reachable{job="forewarn", instance="a"}', values: 6x60}
      # One that it still reaches has stopped storing entries.
      - {series: 'forewarn_members_working{job="forewarn", instance="a"}', values: 6x20 5x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="ForewarnMemberUnreachable", instance="a"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ForewarnMemberUnreachable", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnOneFailureFromStopping", instance="a"}', value: 1}

  - name: overload
    interval: 15s
    input_series:
      - {series: 'forewarn_transactions_applied_total{job="forewarn", instance="a"}', values: 0+1000x60}
      - {series: 'forewarn_refusals_total{job="forewarn", instance="b", reason="overloaded"}', values: 0+50x60}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="0.1"}', values: 0+900x60}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="0.25"}', values: 0+1000x60}
      - {series: 'forewarn_receipt_seconds_bucket{job="forewarn", instance="b", le="+Inf"}', values: 0+1000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ForewarnPaymentsRefused"}', value: 1}
          - {labels: '{alertname="ForewarnReceiptsSlow", instance="b"}', value: 1}

  - name: a paused token, beside a quiet cluster whose few payments revert
    interval: 15s
    input_series:
      - {series: 'forewarn_transactions_applied_total{job="forewarn", instance="a"}', values: 0+1000x60}
      - {series: 'forewarn_transactions_reverted_total{job="forewarn", instance="a"}', values: 0+900x60}
      - {series: 'forewarn_transactions_applied_total{job="forewarn-test", instance="c"}', values: 0+2x60}
      - {series: 'forewarn_transactions_reverted_total{job="forewarn-test", instance="c"}', values: 0+2x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="ForewarnPaymentsReverted"}', value: 1}

  - name: one disk is nearly full, and one is filling
    interval: 15s
    input_series:
      - {series: 'forewarn_disk_size_bytes{job="forewarn", instance="a"}', values: 1000x100}
      - {series: 'forewarn_disk_free_bytes{job="forewarn", instance="a"}', values: 90x100}
      - {series: 'forewarn_disk_size_bytes{job="forewarn", instance="b"}', values: 1000x100}
      - {series: 'forewarn_disk_free_bytes{job="forewarn", instance="b"}', values: 450-1x100}
      - {series: 'forewarn_archive_size_bytes{job="forewarn", instance="a"}', values: 1000x100}
      - {series: 'forewarn_archive_free_bytes{job="forewarn", instance="a"}', values: 90x100}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ForewarnArchiveNearlyFull", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnDiskNearlyFull", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnDiskNearlyFull", instance="b"}', value: 1}

  - name: one cache will be too small, one has too few filters, and one had for a while
    interval: 1m
    input_series:
      - {series: 'forewarn_alarm_start_time_seconds{job="forewarn", instance="a", code="cache-too-small"}', values: 5x70}
      - {series: 'forewarn_alarm_start_time_seconds{job="forewarn", instance="c", code="cache-too-small"}', values: 0x70}
      - {series: 'forewarn_store_extra_reads{job="forewarn", instance="b"}', values: 2x70}
      - {series: 'forewarn_store_extra_reads{job="forewarn", instance="c"}', values: 2x30 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="ForewarnCacheTooSmall", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnCacheTooSmall", instance="b"}', value: 1}

  - name: one node is stuck, one lags, and one recovers for long
    interval: 15s
    input_series:
      - {series: 'forewarn_head{job="forewarn", instance="a"}', values: 0+15x200}
      - {series: 'forewarn_head{job="forewarn", instance="b"}', values: 0x200}
      - {series: 'forewarn_lag_entries{job="forewarn", instance="c"}', values: 900x200}
      - {series: 'forewarn_role{job="forewarn", instance="d", role="recovering"}', values: 1x200}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ForewarnNodeBehind", instance="b"}', value: 1}
          - {labels: '{alertname="ForewarnNodeBehind", instance="c"}', value: 1}
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="ForewarnNodeBehind", instance="b"}', value: 1}
          - {labels: '{alertname="ForewarnNodeBehind", instance="c"}', value: 1}
          - {labels: '{alertname="ForewarnNodeRecovering", instance="d"}', value: 1}

  - name: a node that lacks history
    interval: 15s
    input_series:
      - {series: 'forewarn_alarm_start_time_seconds{job="forewarn", instance="a", code="history-incomplete"}', values: 7x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="ForewarnHistoryIncomplete", instance="a"}', value: 1}

  - name: a clock that is behind
    interval: 15s
    input_series:
      - {series: 'forewarn_clock_skew_seconds{job="forewarn", instance="a"}', values: -3x40}
      - {series: 'forewarn_alarm{job="forewarn", instance="a"}', values: 1x40}
      - {series: 'forewarn_refusing_payments{job="forewarn", instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ForewarnClockSkew", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnNodeAlarm", instance="a"}', value: 1}

  - name: an unfit leader, and many elections
    interval: 15s
    input_series:
      - {series: 'forewarn_unfit_handovers_total{job="forewarn", instance="a", vital="disk"}', values: 0x4 1x200}
      - {series: 'forewarn_term{job="forewarn", instance="a"}', values: 1+1x12 13x200}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ForewarnUnfitLeader", instance="a"}', value: 1}
          - {labels: '{alertname="ForewarnLeaderChangesOften"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples: []

  - name: an unfinished upgrade
    interval: 15s
    input_series:
      - {series: 'forewarn_build_info{job="forewarn", instance="a", version="0.2.0"}', values: 1x300}
      - {series: 'forewarn_build_info{job="forewarn", instance="b", version="0.2.1"}', values: 1x300}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 61m
        exp_samples:
          - {labels: '{alertname="ForewarnMixedVersions"}', value: 1}

  - name: a program disagrees with revm, and an operator ends the alarm
    interval: 15s
    input_series:
      - {series: 'forewarn_program_alarm{job="forewarn", instance="a"}', values: 0x4 1x4 0x10}
      - {series: 'forewarn_program_alarm{job="forewarn", instance="b"}', values: 0x5 1x3 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m30s
        exp_samples:
          - {labels: '{alertname="ForewarnWrongProgram"}', value: 1}
      - expr: *firing
        eval_time: 4m
        exp_samples: []

  - name: backups that have stopped, none at all, and a node that has not heard of the last
    interval: 1m
    input_series:
      - {series: 'forewarn_backup_age_seconds{job="forewarn-stopped", instance="a"}', values: 7200+60x1600}
      - {series: 'forewarn_backup_age_seconds{job="forewarn-stopped", instance="b"}', values: -1x1600}
      - {series: 'forewarn_backup_age_seconds{job="forewarn-never", instance="a"}', values: -1x1600}
      - {series: 'forewarn_backup_age_seconds{job="forewarn", instance="a"}', values: 60x1600}
      - {series: 'forewarn_backup_age_seconds{job="forewarn", instance="b"}', values: 99000+60x1600}
    promql_expr_test:
      - expr: *firing
        eval_time: 23h
        exp_samples: []
      - expr: *firing
        eval_time: 26h10m
        exp_samples:
          - {labels: '{alertname="ForewarnBackupOld"}', value: 1}
          - {labels: '{alertname="ForewarnNoBackup"}', value: 1}

  - name: a certificate that is about to expire, until it is renewed
    interval: 1m
    input_series:
      - {series: 'forewarn_alarm_start_time_seconds{job="forewarn", instance="a", code="certificate-expiring"}', values: 5x10 0x10}
      - {series: 'forewarn_alarm_start_time_seconds{job="forewarn", instance="b", code="certificate-expiring"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ForewarnCertificateExpiring", instance="a"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples: []
