# Alert rules for Sparecast. docs/monitoring.md says what to do for each.
# Scrape each cluster under its own job name, which must start with "sparecast".
# Metrics named sparecast_cluster_* are equal on all servers, so they are aggregated with max or min.
groups:
  - name: sparecast-promises
    rules:
      # Saved: every source segment is stored twice and listed within 8 s.
      - alert: SparecastSourceLate
        expr: |
          sum by (job) (increase(sparecast_ingest_save_seconds_count[5m]))
            - sum by (job) (increase(sparecast_ingest_save_seconds_bucket{le=~"8|8.0"}[5m])) > 0.5
            or sum by (job) (increase(sparecast_ingest_late_attempts_total[5m])) > 0.5
        labels: {severity: critical}
        annotations: {summary: Source segments took longer than 8 s to be saved and listed.}
      - alert: SparecastIngestFailing
        expr: |
          sum by (job) (rate(sparecast_ingest_refusals_total{status="503"}[2m]))
            > 0.05 * sum by (job) (rate(sparecast_source_segments_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations: {summary: Ingest answers 503 for more than 5% of the segments.}
      - alert: SparecastShardsUnowned
        expr: min by (job) (sparecast_shards_unowned) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Shards have no owner, so their channels are stopped."}
      - alert: SparecastShardsFailed
        expr: sum by (job) (max_over_time(sparecast_shards_failed[1m])) > 0
        labels: {severity: critical}
        annotations: {summary: "A server cannot load or commit a shard, so its channels are stopped."}

      # Append-only: a playlist lists only stored bytes, and they never change.
      - alert: SparecastCopiesMissing
        expr: sum by (job) (sparecast_store_under_replicated_objects) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Segments have only one copy, and repair does not catch up."}
      # A server finds damage at its start, so the counter may have risen before its first scrape.
      - alert: SparecastCopyCorrupted
        expr: |
          increase(sparecast_store_corruptions_total[15m]) > 0
            or (sparecast_store_corruptions_total > 0 unless sparecast_store_corruptions_total offset 15m)
            or (sparecast_store_corruptions_total > 0 and changes(process_start_time_seconds[15m]) > 0)
        labels: {severity: warning}
        annotations: {summary: A stored copy had a wrong checksum.}
      - alert: SparecastPlaybackFailing
        expr: |
          sum by (job) (rate(sparecast_origin_errors_total{status="503"}[2m]))
            > 0.01 * sum by (job) (rate(sparecast_origin_responses_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations: {summary: More than 1% of the playlist and segment requests get 503.}

      # Gaps: a missed deadline is rare.
      - alert: SparecastDeadlinesMissed
        expr: |
          sum by (job) (rate(sparecast_entries_total{outcome="missed"}[5m]))
            / sum by (job) (rate(sparecast_entries_total{outcome!~"shed|not_applicable"}[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 1% of the jobs miss their deadline.}
      - alert: SparecastInputsUndecodable
        expr: |
          sum by (job) (rate(sparecast_entries_total{outcome="input"}[5m]))
            / sum by (job) (rate(sparecast_entries_total{outcome!~"shed|not_applicable"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 5% of the jobs fail on their source segment.}

      # Shed order: the lowest rendition is the last to go.
      - alert: SparecastLowestRenditionMissed
        expr: |
          sum by (job) (rate(sparecast_entries_total{outcome=~"missed|shed"}[5m]) and on (job, rendition) sparecast_ladder_index == 0)
            / sum by (job) (rate(sparecast_entries_total[5m]) and on (job, rendition) sparecast_ladder_index == 0) > 0.005
        for: 10m
        labels: {severity: critical}
        annotations: {summary: More than 0.5% of the lowest rendition's entries are gaps.}
      - alert: SparecastControllerUnreachable
        expr: sparecast_cluster_status_age_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The server gets no cut line, so it sheds in its own order."}

  - name: sparecast-capacity
    rules:
      - alert: SparecastNoWorkers
        expr: sum by (job) (sparecast_workers) == 0 and sum by (job) (sparecast_live_channels) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Channels are live, but no worker is attached."}
      # The cut line admits more than the capacity only if nothing but the lowest rendition is left.
      - alert: SparecastLowestRenditionDoesNotFit
        expr: |
          max by (job) (sparecast_cluster_admitted) > max by (job) (sparecast_cluster_capacity)
            and max by (job) (sparecast_cluster_cut_line_rendition) <= 1
            and sum by (job) (sparecast_workers) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The workers cannot encode even the lowest rendition for every channel.}
      - alert: SparecastSheddingPersists
        expr: max by (job) (sparecast_cluster_cut_line_rendition) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: Renditions have been shed for 30 minutes.}
      - alert: SparecastWorkersQuarantined
        expr: sum by (job) (sparecast_workers_quarantined) > 0
        labels: {severity: warning}
        annotations: {summary: Workers are quarantined.}
      - alert: SparecastWorkersDisputed
        expr: sum by (job) (sparecast_workers_disputed) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: Workers that may publish wrong pictures cannot be removed.}

  - name: sparecast-servers
    rules:
      - alert: SparecastScrapeFailing
        expr: up{job=~"sparecast.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Prometheus cannot scrape the server.}
      - alert: SparecastClusterUnreachable
        expr: max by (job) (up{job=~"sparecast.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: Prometheus can scrape no server of the cluster.}
      - alert: SparecastServerDown
        expr: max by (job) (sparecast_cluster_servers_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A registered server sends no heartbeats.}
      - alert: SparecastNoQuorum
        expr: sparecast_has_quorum == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The server reaches no majority of the etcd members.}
      - alert: SparecastRecoveryNeedsOperator
        expr: max by (job) (sparecast_metadata_needs_operator) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The cluster waits for an unreachable etcd member, which may hold the last commits. Start it, or run `sparecast server recover`."}
      - alert: SparecastMetadataDamaged
        expr: |
          increase(sparecast_metadata_damage_total[15m]) > 0
            or (sparecast_metadata_damage_total > 0 unless sparecast_metadata_damage_total offset 15m)
            or (sparecast_metadata_damage_total > 0 and changes(process_start_time_seconds[15m]) > 0)
        labels: {severity: warning}
        annotations: {summary: The server's copy of the metadata was damaged.}
      - alert: SparecastQuorumAtRisk
        expr: max by (job) (sparecast_metadata_caught_up_members) < max by (job) (sparecast_metadata_configured_members)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: An etcd member does not vote.}
      - alert: SparecastMetadataLarge
        expr: max by (job) (sparecast_metadata_database_bytes) > 4 * 2 ^ 30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The etcd database uses more than half of its 8 GiB limit.}
      - alert: SparecastServerSlow
        expr: avg_over_time(sparecast_server_slow[5m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: The server's links are slow or lossy.}
      - alert: SparecastDiskFailing
        expr: sparecast_store_disk_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: Writes to the server's disk fail.}
      - alert: SparecastDiskAlmostFull
        expr: sparecast_store_disk_available_bytes < 0.25 * sparecast_store_disk_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The server's segments can grow by less than 25%.}
      - alert: SparecastCertificateExpiresSoon
        expr: |
          sparecast_certificate_expiry_timestamp_seconds{key="tls.ca"} - time() < 90 * 86400
            or sparecast_certificate_expiry_timestamp_seconds{key="tls.certificate"} - time() < 30 * 86400
            or sparecast_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: A certificate needs renewal.}
      - alert: SparecastCertificateExpiryImminent
        expr: sparecast_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations: {summary: "A certificate expires within 7 days, and new connections will then fail."}
      # A rolling restart that changes a setting may take longer in a large cluster.
      - alert: SparecastSettingsDiffer
        expr: max by (job) (sparecast_cluster_setting_conflicts) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: A cluster-wide setting differs between servers.}
      - alert: SparecastArchiveFailing
        expr: max by (job) (sparecast_archive_failing) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Recordings wait in the spool, or archived ones cannot be read."}
      - alert: SparecastPurgesFailing
        expr: max by (job) (sparecast_archive_purge_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: Expired and deleted recordings stay in the archive.}
      - alert: SparecastSpoolAlmostFull
        expr: max by (job) (sparecast_archive_spool_bytes / sparecast_archive_spool_limit_bytes) > 0.75
        labels: {severity: critical}
        annotations: {summary: Recordings will get gaps unless the archive returns.}
      - alert: SparecastRecordingGaps
        expr: sum by (job) (increase(sparecast_archive_lost_segments_total[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: Segments expired before they were archived.}
      - alert: SparecastWebhooksFailing
        expr: |
          sum by (job) (sparecast_webhook_backlog) > 0
            and sum by (job) (rate(sparecast_webhook_attempts_total{result="failed"}[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Webhook requests fail, and events are waiting."}
      - alert: SparecastWebhooksDiscarded
        expr: sum by (job) (increase(sparecast_webhook_discarded_total[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: Events were discarded without delivery.}
