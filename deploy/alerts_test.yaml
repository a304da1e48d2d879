# Unit tests of alerts.yaml, which `make check-alerts` runs. Each looks at the series ALERTS, so that the wording can change.
# A value is given for each minute: "1x5 0x10" is six of 1 and then eleven of 0, and "_" is a scrape that failed.
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="logitx", instance="a"}', values: 1x180}
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x180}
      - {series: 'logitx_diverged{instance="a"}', values: 0x180}
      - {series: 'logitx_mismatches_total{instance="a"}', values: 0x180}
      - {series: 'logitx_uploads_lost_total{instance="a"}', values: 0x180}
      - {series: 'logitx_disk_full{instance="a"}', values: 0x180}
      - {series: 'logitx_disk_trouble{instance="a"}', values: 0x180}
      - {series: 'logitx_disk_damage_total{instance="a", store="state"}', values: 0x180}
      - {series: 'logitx_disk_read_errors_total{instance="a", store="state"}', values: 0x180}
      - {series: 'logitx_disk_free_bytes{instance="a"}', values: 100000000000-1000x180}
      - {series: 'logitx_state_bytes{instance="a"}', values: 1000000+100x180}
      - {series: 'logitx_archive_bytes{instance="a"}', values: 1000+100x180}
      - {series: 'logitx_set_aside_bytes{instance="a"}', values: 0x180}
      - {series: 'logitx_cluster_serving{instance="a"}', values: 1x180}
      - {series: 'logitx_cluster_healthy{instance="a"}', values: 1x180}
      # As with a single node, which tolerates nothing and is healthy all the same.
      - {series: 'logitx_cluster_tolerates{instance="a", failure="stop"}', values: 0x180}
      - {series: 'logitx_cluster_tolerates{instance="a", failure="reboot"}', values: 1x180}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[3h])', eval_time: 3h, exp_samples: []}

  - name: not serving fires when the last node stops, and when none can be scraped
    interval: 1m
    input_series:
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x4 0x10 stale}
      - {series: 'logitx_ready{job="logitx", instance="b"}', values: 1x9 0x5 stale}
    promql_expr_test:
      - {expr: &notServing 'count(ALERTS{alertstate="firing", alertname="LogitxNotServing"})', eval_time: 9m, exp_samples: []}
      - {expr: *notServing, eval_time: 12m, exp_samples: &once [{labels: '{}', value: 1}]}
      - {expr: *notServing, eval_time: 30m, exp_samples: *once}

  - name: not serving fires when ready nodes cannot serve some shards, and not for one node that is cut off
    interval: 1m
    input_series:
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x20}
      - {series: 'logitx_cluster_serving{job="logitx", instance="a"}', values: 1x9 0x10}
      - {series: 'logitx_cluster_serving{job="logitx", instance="b"}', values: 0x20}
    promql_expr_test:
      - {expr: *notServing, eval_time: 9m, exp_samples: []}
      - {expr: *notServing, eval_time: 12m, exp_samples: *once}

  - name: a node is out if it is down, not ready or full
    interval: 1m
    input_series:
      - {series: 'up{job="logitx", instance="down"}', values: 0x10}
      - {series: 'up{job="logitx", instance="waiting"}', values: 1x10}
      - {series: 'up{job="logitx", instance="full"}', values: 1x10}
      - {series: 'up{job="logitx", instance="well"}', values: 1x10}
      - {series: 'logitx_ready{job="logitx", instance="waiting"}', values: 0x10}
      - {series: 'logitx_ready{job="logitx", instance="full"}', values: 1x10}
      - {series: 'logitx_ready{job="logitx", instance="well"}', values: 1x10}
      - {series: 'logitx_disk_full{instance="full"}', values: 1x10}
      - {series: 'logitx_disk_full{instance="well"}', values: 0x10}
    promql_expr_test:
      - {expr: &out 'count by (instance) (ALERTS{alertstate="firing", alertname="LogitxNodeOut"})', eval_time: 4m, exp_samples: []}
      - expr: *out
        eval_time: 6m
        exp_samples: [{labels: '{instance="down"}', value: 1}, {labels: '{instance="waiting"}', value: 1}, {labels: '{instance="full"}', value: 1}]

  - name: a dead node leaves no room for another failure or a reboot
    interval: 1m
    input_series:
      - {series: 'logitx_cluster_serving{instance="a"}', values: 1x20}
      - {series: 'logitx_cluster_healthy{instance="a"}', values: 0x20}
      - {series: 'logitx_cluster_tolerates{instance="a", failure="stop"}', values: 0x20}
      - {series: 'logitx_cluster_tolerates{instance="a", failure="reboot"}', values: 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxCannotSurviveAFailure", failure="stop"})', eval_time: 11m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxRebootWouldStopTheCluster"})', eval_time: 11m, exp_samples: *once}

  - name: a divergence is reported by the node that stops and by those that go on
    interval: 1m
    input_series:
      - {series: 'logitx_diverged{instance="a"}', values: 0x4 1x10}
      - {series: 'logitx_mismatches_total{instance="b"}', values: 0x4 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxNodeHasDiverged", instance="a"})', eval_time: 7m, exp_samples: *once}
      - {expr: &differ 'count(ALERTS{alertstate="firing", alertname="LogitxReplicasDiffer"})', eval_time: 7m, exp_samples: *once}
      - {expr: *differ, eval_time: 80m, exp_samples: []}

  # Nodes compare their logs in their first messages, so this is how an old disk is usually found.
  - name: a mismatch that is found before the first scrape of a process is reported
    interval: 1m
    input_series:
      - {series: 'logitx_mismatches_total{instance="a"}', values: 0x80 stale _ 1x20}
      - {series: 'logitx_mismatches_total{instance="new"}', values: _x80 1x20}
    promql_expr_test:
      - {expr: *differ, eval_time: 90m, exp_samples: [{labels: '{}', value: 2}]}

  - name: a panic is reported for an hour
    interval: 1m
    input_series:
      - {series: 'logitx_panics_total{instance="a"}', values: 0x4 1x90}
    promql_expr_test:
      - {expr: &panicked 'count(ALERTS{alertstate="firing", alertname="LogitxWorkHasPanicked"})', eval_time: 7m, exp_samples: *once}
      - {expr: *panicked, eval_time: 80m, exp_samples: []}

  - name: damage that is found during the first start is reported, for an hour
    interval: 1m
    input_series:
      - {series: 'logitx_disk_damage_total{instance="a", store="state"}', values: 1x90}
    promql_expr_test:
      - {expr: &damage 'count(ALERTS{alertstate="firing", alertname="LogitxDiskIsDamagingData"})', eval_time: 5m, exp_samples: *once}
      - {expr: *damage, eval_time: 70m, exp_samples: []}

  - name: a loss is reported, and not again when a wiped node counts it again
    interval: 5m
    input_series:
      - {series: 'logitx_uploads_lost_total{instance="a"}', values: 0x600 3x900}
      - {series: 'logitx_uploads_lost_total{instance="b"}', values: 0x600 3x600 0 0 3x296}
    promql_expr_test:
      - {expr: &lost 'count(ALERTS{alertstate="firing", alertname="LogitxUploadsLost"})', eval_time: 49h, exp_samples: []}
      - {expr: *lost, eval_time: 51h, exp_samples: *once}
      - {expr: *lost, eval_time: 76h, exp_samples: []}
      - {expr: *lost, eval_time: 101h, exp_samples: []}

  - name: a loss is reported though a restore has put the count back, and a node that is not ready raises nothing
    interval: 5m
    input_series:
      - {series: 'logitx_uploads_lost_total{instance="a"}', values: 5x600 0 5x99 0x100 3x699}
      - {series: 'logitx_ready{instance="a"}', values: 1x600 0 1x900}
    promql_expr_test:
      - {expr: *lost, eval_time: 51h, exp_samples: []}
      - {expr: *lost, eval_time: 60h, exp_samples: []}
      - {expr: *lost, eval_time: 68h, exp_samples: *once}
      - {expr: *lost, eval_time: 120h, exp_samples: []}

  - name: one node's wrong clock neither hides an old backup nor makes a new one old
    interval: 1m
    input_series:
      - {series: 'logitx_ready{instance="a"}', values: 1x61}
      - {series: 'logitx_ready{instance="b"}', values: 1x61}
      - {series: 'logitx_ready{instance="c"}', values: 1x61}
      - {series: 'logitx_backup_age_seconds{instance="a"}', values: 0x30 259200x30}
      - {series: 'logitx_backup_age_seconds{instance="b"}', values: 259200x30 60x30}
      - {series: 'logitx_backup_age_seconds{instance="c"}', values: 259200x30 60x30}
    promql_expr_test:
      - {expr: &oldBackup 'count(ALERTS{alertstate="firing", alertname="LogitxBackupIsOld"})', eval_time: 25m, exp_samples: *once}
      - {expr: *oldBackup, eval_time: 55m, exp_samples: []}

  - name: a log backup that is behind or off is reported, and neither a restart of the follower nor one node that lags is
    interval: 1m
    input_series:
      - {series: 'logitx_ready{instance="a"}', values: 1x130}
      - {series: 'logitx_ready{instance="b"}', values: 1x130}
      - {series: 'logitx_ready{instance="c"}', values: 0x130}
      - {series: 'logitx_log_backup_lag_seconds{instance="a"}', values: 3x9 70 130 3x17 60+60x9 0x90}
      - {series: 'logitx_log_backup_lag_seconds{instance="b"}', values: 3x9 70 130 3x17 60+60x9 0x90}
      - {series: 'logitx_log_backup_lag_seconds{instance="c"}', values: 900x130}
      - {series: 'logitx_log_backup_interrupted{instance="a"}', values: 0x39 1x79 0x10}
      - {series: 'logitx_log_backup_interrupted{instance="b"}', values: 0x39 1x79 0x10}
      - {series: 'logitx_log_backup_interrupted{instance="c"}', values: 1x130}
    promql_expr_test:
      - {expr: &logBehind 'count(ALERTS{alertstate="firing", alertname="LogitxLogBackupIsBehind"})', eval_time: 11m, exp_samples: []}
      - {expr: *logBehind, eval_time: 25m, exp_samples: []}
      - {expr: *logBehind, eval_time: 36m, exp_samples: *once}
      - {expr: *logBehind, eval_time: 45m, exp_samples: []}
      - {expr: &logOff 'count(ALERTS{alertstate="firing", alertname="LogitxLogBackupIsOff"})', eval_time: 90m, exp_samples: []}
      - {expr: *logOff, eval_time: 105m, exp_samples: *once}
      - {expr: *logOff, eval_time: 125m, exp_samples: []}

  - name: a closed cluster is reported until it is opened, whatever a node that is cut off says
    interval: 1m
    input_series:
      - {series: 'logitx_ready{instance="a"}', values: 1x20}
      - {series: 'logitx_ready{instance="b"}', values: 0x20}
      - {series: 'logitx_closed{instance="a"}', values: 1x10 0x10}
      - {series: 'logitx_closed{instance="b"}', values: 1x20}
    promql_expr_test:
      - {expr: &closed 'count(ALERTS{alertstate="firing", alertname="LogitxClusterIsClosed"})', eval_time: 8m, exp_samples: *once}
      - {expr: *closed, eval_time: 15m, exp_samples: []}

  - name: full disks are reported while they fill and once uploads are refused
    interval: 1m
    input_series:
      - {series: 'logitx_disk_free_bytes{instance="a"}', values: 1000000-1000x60}
      - {series: 'logitx_state_bytes{instance="a"}', values: 2000000x60}
      - {series: 'logitx_upload_refusals_total{instance="a", reason="disk_full"}', values: 0x30 10+10x30}
      - {series: 'logitx_upload_refusals_total{instance="a", reason="stale"}', values: 0+10x60}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxDiskIsFilling"})', eval_time: 20m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxNoRoomForASnapshot"})', eval_time: 20m, exp_samples: *once}
      - {expr: &noRoom 'count(ALERTS{alertstate="firing", alertname="LogitxNoRoomForUploads"})', eval_time: 29m, exp_samples: []}
      - {expr: *noRoom, eval_time: 38m, exp_samples: *once}

  # In an exchange that is quiet, a site may try only every few minutes.
  - name: refusals for lack of room are reported even if they are minutes apart
    interval: 1m
    input_series:
      - {series: 'logitx_upload_refusals_total{instance="a", reason="disk_full"}', values: 0 0 1 1 1 2 2 2 3 3 3 4 4 4 5 5 5}
    promql_expr_test:
      - {expr: *noRoom, eval_time: 16m, exp_samples: *once}

  - name: one refusal for lack of room wakes nobody
    interval: 1m
    input_series:
      - {series: 'logitx_upload_refusals_total{instance="a", reason="disk_full"}', values: 0x4 1x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing", alertname="LogitxNoRoomForUploads"}[20m])', eval_time: 20m, exp_samples: []}

  - name: a hung disk, an unreadable upload and a damaged state are each reported
    interval: 1m
    input_series:
      - {series: 'logitx_disk_trouble{instance="hung"}', values: 1x40}
      - {series: 'logitx_disk_trouble{instance="once"}', values: 0x34 1 0x5}
      - {series: 'logitx_payloads_unreadable{instance="a"}', values: 1x40}
      - {series: 'logitx_state_damaged{instance="a"}', values: 1x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxDiskIsHung"})', eval_time: 35m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxDiskIsFailingReads"})', eval_time: 35m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxStateIsDamaged"})', eval_time: 35m, exp_samples: *once}

  - name: a certificate is reported three weeks before it ends
    interval: 1m
    input_series:
      - {series: 'logitx_certificate_expiry_timestamp_seconds{instance="a", port="peer"}', values: 1815000x20}
    promql_expr_test:
      - {expr: &expires 'count(ALERTS{alertstate="firing", alertname="LogitxCertificateExpires"})', eval_time: 9m, exp_samples: []}
      - {expr: *expires, eval_time: 11m, exp_samples: *once}

  - name: silence and an old backup are reported, but not on the word of a node that is cut off
    interval: 1m
    input_series:
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x60}
      - {series: 'logitx_exchange_silent{instance="a", exchange="xray"}', values: 0x30 1x29}
      - {series: 'logitx_regions_silent{instance="a", exchange="ecg"}', values: 0x30 2x29}
      - {series: 'logitx_backup_age_seconds{instance="a"}', values: 127800+60x60}
      - {series: 'logitx_ready{job="logitx", instance="b"}', values: 0x60}
      - {series: 'logitx_exchange_silent{instance="b", exchange="xray"}', values: 1x60}
      - {series: 'logitx_regions_silent{instance="b", exchange="ecg"}', values: 1x60}
      - {series: 'logitx_backup_age_seconds{instance="b"}', values: 500000+60x60}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 29m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxExchangeIsSilent"})', eval_time: 37m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxRegionIsSilent"})', eval_time: 47m, exp_samples: *once}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="LogitxBackupIsOld"})', eval_time: 47m, exp_samples: *once}

  - name: an overdue generation is reported once, unless the exchange is silent or only a cut-off node says so
    interval: 1m
    input_series:
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x60}
      - {series: 'logitx_generation_overdue_seconds{instance="a", exchange="xray"}', values: 0x9 3600+60x29 0x20}
      - {series: 'logitx_consensus_warnings{instance="a", exchange="xray", kind="generation_held"}', values: 0x9 1x29 0x20}
      - {series: 'logitx_exchange_silent{instance="a", exchange="xray"}', values: 0x60}
      - {series: 'logitx_generation_overdue_seconds{instance="a", exchange="idle"}', values: 3600+60x60}
      - {series: 'logitx_exchange_silent{instance="a", exchange="idle"}', values: 1x60}
      - {series: 'logitx_ready{job="logitx", instance="b"}', values: 0x60}
      - {series: 'logitx_generation_overdue_seconds{instance="b", exchange="ecg"}', values: 3600+60x60}
    alert_rule_test:
      - {alertname: LogitxGenerationIsOverdue, eval_time: 24m, exp_alerts: []}
      - alertname: LogitxGenerationIsOverdue
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, exchange: xray}
            exp_annotations: {summary: "The generation of xray is 1h 20m 0s overdue, so no model grows stale. logitx status says what to do."}
      - {alertname: LogitxConsensusNeedsAttention, eval_time: 30m, exp_alerts: []}
      - {alertname: LogitxGenerationIsOverdue, eval_time: 42m, exp_alerts: []}

  - name: an agent's problem is reported once it has lasted, unless only a cut-off node says so
    interval: 1m
    input_series:
      - {series: 'logitx_ready{job="logitx", instance="a"}', values: 1x150}
      - {series: 'logitx_site_problems{instance="a", exchange="xray", problem="disk"}', values: 2x150}
      - {series: 'logitx_site_problems{instance="a", exchange="xray", problem="items"}', values: 1x60 0x90}
      - {series: 'logitx_ready{job="logitx", instance="b"}', values: 0x150}
      - {series: 'logitx_site_problems{instance="b", exchange="xray", problem="items"}', values: 1x150}
    alert_rule_test:
      - {alertname: LogitxAgentNeedsHelp, eval_time: 110m, exp_alerts: []}
      - alertname: LogitxAgentNeedsHelp
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: info, exchange: xray, problem: disk}
            exp_annotations: {summary: "The agents of 2 sites of xray report the problem disk. logitx site list names them."}
