# Prometheus rules for one cluster, scraped as job "logitx". docs/troubleshooting.md says what to do about each.
groups:
  - name: logitx
    rules:
      - alert: LogitxNotServing
        # With zones, ready nodes may still have no majority for some shards.
        expr: absent(logitx_ready{job="logitx"} == 1) or max(logitx_cluster_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The cluster takes no uploads, for some shards or for all. Sites keep them until it does."}
      - alert: LogitxNoRoomForUploads
        # In a quiet exchange the refusals are minutes apart. One short spell leaves the window before the alert fires.
        expr: sum(rate(logitx_upload_refusals_total{reason="disk_full"}[5m])) > 0
        for: 6m
        labels: {severity: critical}
        annotations: {summary: "Too few nodes have room, so uploads are refused. Sites keep them until there is."}
      - alert: LogitxNodeHasDiverged
        expr: logitx_diverged == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} differs from other nodes and has stopped answering. Keep its disk: it may hold receipts that they lack."}
      - alert: LogitxReplicasDiffer
        # The second half catches a mismatch that was found before a node was first scraped.
        expr: increase(logitx_mismatches_total[1h]) > 0 or (logitx_mismatches_total > 0 unless logitx_mismatches_total offset 1h)
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has found a node whose ledger or state differs from its own. Its log names that node."}
      - alert: LogitxWorkHasPanicked
        # The second half catches a panic that came before a node was first scraped.
        expr: increase(logitx_panics_total[1h]) > 0 or (logitx_panics_total > 0 unless logitx_panics_total offset 1h)
        labels: {severity: critical}
        annotations: {summary: "A bug has ended some work on {{ $labels.instance }}, which may be the audit. logitx status names the work."}
      - alert: LogitxNodeOut
        expr: up{job="logitx"} unless on (instance) (logitx_ready{job="logitx"} == 1 unless on (instance) logitx_disk_full == 1)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, cut off, catching up or out of disk space, so the cluster survives one failure less."}
      - alert: LogitxDiskIsHung
        expr: avg_over_time(logitx_disk_trouble[2m]) > 0.5
        labels: {severity: warning}
        annotations: {summary: "A disk of {{ $labels.instance }} is hung, failing or very slow, so the cluster survives one failure less."}
      # A healthy cluster of one or two nodes tolerates nothing either, and needs no alert to say so.
      - alert: LogitxCannotSurviveAFailure
        expr: max by (failure) (logitx_cluster_tolerates{failure!="reboot"}) == 0 and on () max(logitx_cluster_serving) > max(logitx_cluster_healthy)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The cluster is serving, but may not survive one more failure ({{ $labels.failure }}). Restart nothing."}
      - alert: LogitxRebootWouldStopTheCluster
        expr: max(logitx_cluster_tolerates{failure="reboot"}) == 0 and max(logitx_cluster_serving) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "If another node crashes or loses power now, the cluster may stay down until the node that is out is back."}
      # Not increase(): a node that catches up counts all the old losses again. The second term is for a count that a restore has put back.
      - alert: LogitxUploadsLost
        expr: >-
          max(logitx_uploads_lost_total) - (max(max_over_time(logitx_uploads_lost_total[1d] offset 1d)) or vector(0)) > 0
          or max(logitx_uploads_lost_total and on (instance) logitx_ready == 1)
          - min_over_time(max(logitx_uploads_lost_total and on (instance) logitx_ready == 1)[1d:1m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} receipted uploads were declared lost in the last day, because no node had their content. `logitx exchange lost` names them; check every disk."}
      - alert: LogitxRepairIsSlow
        expr: logitx_repair_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has long lacked uploads that it should hold."}
      - alert: LogitxDiskIsDamagingData
        # A counter starts again with its process, so the second half catches damage that was found during a start.
        expr: increase(logitx_disk_damage_total[1h]) > 0 or (logitx_disk_damage_total > 0 unless logitx_disk_damage_total offset 1h)
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returned other bytes than were written, in {{ $labels.store }}/."}
      - alert: LogitxDiskIsFailingReads
        expr: increase(logitx_disk_read_errors_total[1h]) > 0 or logitx_payloads_unreadable > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not read some of its files. Its log has the errors."}
      - alert: LogitxStateIsDamaged
        expr: logitx_state_damaged == 1
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has a bad file in its saved state, and no other node has replaced it. Do not restart it."}
      - alert: LogitxDamagedFilesTakeSpace
        expr: logitx_set_aside_bytes > 0.1 * logitx_disk_free_bytes
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps damaged files, which it never deletes. `logitx status` says where."}
      - alert: LogitxDiskIsFilling
        expr: logitx_disk_full == 1 or predict_linear(logitx_disk_free_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, or will be within a day."}
      - alert: LogitxNoRoomForASnapshot
        expr: logitx_disk_free_bytes < logitx_state_bytes
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less room than its state takes, so it could not catch up from a snapshot."}
      # The archive grows for up to 8.75 days before any of it is forgotten. Each further byte needs another for snapshots.
      - alert: LogitxArchiveIsOutgrowingTheDisk
        expr: 2 * delta(logitx_archive_bytes[2d]) + logitx_state_bytes > logitx_disk_free_bytes and delta(logitx_archive_bytes[2d]) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "If the archive of receipts grows as it has, {{ $labels.instance }} will lack room for a snapshot within two days."}
      # A node that is cut off has an old view of these, so only the nodes that are ready count.
      - alert: LogitxExchangeIsSilent
        expr: max by (exchange) (logitx_exchange_silent and on (instance) logitx_ready == 1) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No site of {{ $labels.exchange }} has uploaded for four periods of a generation, although the cluster is serving."}
      - alert: LogitxGenerationIsOverdue
        expr: >-
          max by (exchange) (logitx_generation_overdue_seconds and on (instance) logitx_ready == 1) > 0
          unless max by (exchange) (logitx_exchange_silent and on (instance) logitx_ready == 1) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The generation of {{ $labels.exchange }} is {{ $value | humanizeDuration }} overdue, so no model grows stale. logitx status says what to do."}
      - alert: LogitxRegionIsSilent
        expr: max by (exchange) (logitx_regions_silent and on (instance) logitx_ready == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} regions of {{ $labels.exchange }} have been silent for so long that their uploads may expire. logitx status names them."}
      - alert: LogitxClusterIsClosed
        expr: max(logitx_closed and on (instance) logitx_ready == 1) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Sites and readers wait after a restore or an override. Repeat what was undone, and run logitx open."}
      - alert: LogitxBackupIsOld
        expr: quantile(0.5, logitx_backup_age_seconds and on (instance) logitx_ready == 1) > 36 * 3600
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No backup has been saved for {{ $value | humanizeDuration }}."}
      - alert: LogitxLogBackupIsBehind
        expr: quantile(0.5, logitx_log_backup_lag_seconds and on (instance) logitx_ready == 1) > 60
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "The log backup is {{ $value }} s behind, so no administrator's act is confirmed. Check logitx-log-backup.service."}
      - alert: LogitxLogBackupIsOff
        expr: quantile(0.5, logitx_log_backup_interrupted and on (instance) logitx_ready == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The log backup has been off since a restore or an override. logitx status says how to begin it again."}
      - alert: LogitxSiteIsAtItsQuota
        expr: max by (exchange) (logitx_sites_near_quota) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} sites of {{ $labels.exchange }} are at or near their quota. logitx status names them."}
      # An agent tries again by itself, and reports at least once an hour.
      - alert: LogitxAgentNeedsHelp
        expr: max by (exchange, problem) (logitx_site_problems and on (instance) logitx_ready == 1) > 0
        for: 2h
        labels: {severity: info}
        annotations: {summary: "The agents of {{ $value }} sites of {{ $labels.exchange }} report the problem {{ $labels.problem }}. logitx site list names them."}
      # New clinics often have no skill for their first few generations, so that kind has an alert of its own.
      - alert: LogitxSitePredictionsAreSuspect
        expr: max by (exchange, kind) (logitx_site_warnings{kind!="no_skill"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} sites of {{ $labels.exchange }} have the warning {{ $labels.kind }}. logitx exchange quality names them, and says what to check."}
      - alert: LogitxSiteHasNoSkill
        expr: max by (exchange) (logitx_site_warnings{kind="no_skill"}) > 0
        for: 6h
        labels: {severity: info}
        annotations: {summary: "The models of {{ $value }} sites of {{ $labels.exchange }} are no better than a guess. logitx exchange quality names them."}
      # LogitxGenerationIsOverdue reports the kind that this leaves out.
      - alert: LogitxConsensusNeedsAttention
        expr: max by (exchange, kind) (logitx_consensus_warnings{kind!="generation_held"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The consensus of {{ $labels.exchange }} has the warning {{ $labels.kind }}. See logitx exchange quality."}
      - alert: LogitxConsensusIsDrifting
        # The comparisons drop the NaN that nodes before release 0.4 gave for no figure, which Prometheus may still hold.
        expr: >-
          max by (exchange) (avg_over_time((logitx_validation_auroc >= 0)[1d:5m] offset 7d))
          - max by (exchange) (avg_over_time((logitx_validation_auroc >= 0)[1d:5m])) > 0.02
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The AUROC of {{ $labels.exchange }} is {{ $value }} lower than a week ago. Ignore this if its validation set has been replaced since."}
      # A new exchange takes an hour or two to fill, and the shards of a vanished site some generations to pass to others.
      - alert: LogitxTooFewVoices
        expr: max by (exchange) (logitx_shards_with_few_voices + logitx_classes_with_few_voices) > 0
        for: 3h
        labels: {severity: warning}
        annotations: {summary: "In parts of {{ $labels.exchange }}, a site that is wrong cannot be outvoted. logitx exchange quality says where."}
      - alert: LogitxTooFewHospitals
        expr: max by (exchange) (logitx_shards_with_few_hospitals + logitx_classes_with_few_hospitals) > 0
        for: 12h
        labels: {severity: info}
        annotations: {summary: "In parts of {{ $labels.exchange }}, too few hospitals vote. logitx exchange quality says where."}
      - alert: LogitxReceiptsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(logitx_receipt_wait_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of uploads wait over a second for their receipts."}
      - alert: LogitxCertificateExpires
        expr: logitx_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.port }} certificate of {{ $labels.instance }} ends within three weeks."}
      - alert: LogitxManyBadTokens
        expr: sum(rate(logitx_request_refusals_total{reason="bad_token"}[5m])) > 5
        for: 15m
        labels: {severity: info}
        annotations: {summary: "Unknown tokens keep arriving. The nodes' logs have the addresses."}
      - alert: LogitxCallersAreLimited
        expr: rate(logitx_limit_hits_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Callers of {{ $labels.instance }} keep reaching the limit {{ $labels.limit }}. Its log says who."}
