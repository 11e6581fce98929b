# Run with: promtool test rules alerts_test.yaml
# Each test has two clusters. The alert must fire for sparecast-bad, and not for sparecast-good,
# which is healthy or has only a transient that needs no operator.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'sparecast_ingest_save_seconds_count{job="sparecast-good"}', values: 0+100x40}
      - {series: 'sparecast_ingest_save_seconds_bucket{job="sparecast-good",le="4"}', values: 0+90x40}
      - {series: 'sparecast_ingest_save_seconds_bucket{job="sparecast-good",le="8"}', values: 0+100x40}
      - {series: 'sparecast_ingest_save_seconds_count{job="sparecast-bad"}', values: 0+100x40}
      - {series: 'sparecast_ingest_save_seconds_bucket{job="sparecast-bad",le="4"}', values: 0+90x40}
      - {series: 'sparecast_ingest_save_seconds_bucket{job="sparecast-bad",le="8"}', values: 0+99x40}
    alert_rule_test:
      - alertname: SparecastSourceLate
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Source segments took longer than 8 s to be saved and listed.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_ingest_late_attempts_total{job="sparecast-good"}', values: 0 3x39}
      - {series: 'sparecast_ingest_late_attempts_total{job="sparecast-bad"}', values: 0x38 1 1}
    alert_rule_test:
      - alertname: SparecastSourceLate
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Source segments took longer than 8 s to be saved and listed.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_ingest_refusals_total{job="sparecast-good",status="503"}', values: 0+1x40}
      - {series: 'sparecast_ingest_refusals_total{job="sparecast-good",status="401"}', values: 0+50x40}
      - {series: 'sparecast_source_segments_total{job="sparecast-good"}', values: 0+100x40}
      - {series: 'sparecast_ingest_refusals_total{job="sparecast-bad",status="503"}', values: 0+10x40}
      - {series: 'sparecast_source_segments_total{job="sparecast-bad"}', values: 0+100x40}
    alert_rule_test:
      - alertname: SparecastIngestFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Ingest answers 503 for more than 5% of the segments.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_shards_unowned{job="sparecast-good"}', values: 0+0x39 21}
      - {series: 'sparecast_shards_unowned{job="sparecast-bad"}', values: 21+0x40}
    alert_rule_test:
      - alertname: SparecastShardsUnowned
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: "Shards have no owner, so their channels are stopped."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_store_under_replicated_objects{job="sparecast-good"}', values: 0+0x38 900 40}
      - {series: 'sparecast_store_under_replicated_objects{job="sparecast-bad"}', values: 3+0x40}
    alert_rule_test:
      - alertname: SparecastCopiesMissing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: "Segments have only one copy, and repair does not catch up."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_store_corruptions_total{job="sparecast-good",instance="a"}', values: 1+0x40}
      - {series: 'sparecast_store_corruptions_total{job="sparecast-bad",instance="a"}', values: 0+0x35 1+0x4}
    alert_rule_test:
      - alertname: SparecastCopyCorrupted
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: A stored copy had a wrong checksum.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_origin_errors_total{job="sparecast-good",status="503"}', values: 0+1x40}
      - {series: 'sparecast_origin_errors_total{job="sparecast-good",status="404"}', values: 0+500x40}
      - {series: 'sparecast_origin_responses_total{job="sparecast-good"}', values: 0+1000x40}
      - {series: 'sparecast_origin_errors_total{job="sparecast-bad",status="503"}', values: 0+20x40}
      - {series: 'sparecast_origin_responses_total{job="sparecast-bad"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: SparecastPlaybackFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: More than 1% of the playlist and segment requests get 503.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_entries_total{job="sparecast-good",outcome="missed"}', values: 0+5x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",outcome="published"}', values: 0+1000x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",outcome="shed"}', values: 0+3000x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",outcome="missed"}', values: 0+20x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",outcome="published"}', values: 0+1000x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",outcome="shed"}', values: 0+3000x40}
    alert_rule_test:
      - alertname: SparecastDeadlinesMissed
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: More than 1% of the jobs miss their deadline.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_entries_total{job="sparecast-good",outcome="input"}', values: 0+10x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",outcome="published"}', values: 0+1000x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",outcome="input"}', values: 0+100x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",outcome="published"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: SparecastInputsUndecodable
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: More than 5% of the jobs fail on their source segment.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_ladder_index{job="sparecast-good",rendition="160p30"}', values: 0+0x40}
      - {series: 'sparecast_ladder_index{job="sparecast-good",rendition="720p60"}', values: 3+0x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",rendition="160p30",outcome="published"}', values: 0+1000x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",rendition="160p30",outcome="missed"}', values: 0+1x40}
      - {series: 'sparecast_entries_total{job="sparecast-good",rendition="720p60",outcome="shed"}', values: 0+9000x40}
      - {series: 'sparecast_ladder_index{job="sparecast-bad",rendition="160p30"}', values: 0+0x40}
      - {series: 'sparecast_ladder_index{job="sparecast-bad",rendition="720p60"}', values: 3+0x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",rendition="160p30",outcome="published"}', values: 0+1000x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",rendition="160p30",outcome="missed"}', values: 0+10x40}
      - {series: 'sparecast_entries_total{job="sparecast-bad",rendition="720p60",outcome="shed"}', values: 0+9000x40}
    alert_rule_test:
      - alertname: SparecastLowestRenditionMissed
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: More than 0.5% of the lowest rendition's entries are gaps.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_cluster_status_age_seconds{job="sparecast-good",instance="a"}', values: 0.3+0x40}
      - {series: 'sparecast_cluster_status_age_seconds{job="sparecast-bad",instance="a"}', values: 0+60x40}
    alert_rule_test:
      - alertname: SparecastControllerUnreachable
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The server gets no cut line, so it sheds in its own order."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_workers{job="sparecast-good"}', values: 0+0x40}
      - {series: 'sparecast_live_channels{job="sparecast-good"}', values: 0+0x40}
      - {series: 'sparecast_workers{job="sparecast-bad"}', values: 0+0x40}
      - {series: 'sparecast_live_channels{job="sparecast-bad"}', values: 5+0x40}
    alert_rule_test:
      - alertname: SparecastNoWorkers
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: "Channels are live, but no worker is attached."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_cluster_admitted{job="sparecast-good"}', values: 95+0x40}
      - {series: 'sparecast_cluster_capacity{job="sparecast-good"}', values: 100+0x40}
      - {series: 'sparecast_cluster_cut_line_rendition{job="sparecast-good"}', values: 1+0x40}
      - {series: 'sparecast_workers{job="sparecast-good"}', values: 2+0x40}
      - {series: 'sparecast_cluster_admitted{job="sparecast-bad"}', values: 130+0x40}
      - {series: 'sparecast_cluster_capacity{job="sparecast-bad"}', values: 100+0x40}
      - {series: 'sparecast_cluster_cut_line_rendition{job="sparecast-bad"}', values: 1+0x40}
      - {series: 'sparecast_workers{job="sparecast-bad"}', values: 2+0x40}
    alert_rule_test:
      - alertname: SparecastLowestRenditionDoesNotFit
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: The workers cannot encode even the lowest rendition for every channel.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_cluster_cut_line_rendition{job="sparecast-good"}', values: 0+0x20 3+0x19}
      - {series: 'sparecast_cluster_cut_line_rendition{job="sparecast-bad"}', values: 3+0x40}
    alert_rule_test:
      - alertname: SparecastSheddingPersists
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: Renditions have been shed for 30 minutes.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_workers_quarantined{job="sparecast-good"}', values: 0+0x40}
      - {series: 'sparecast_workers_quarantined{job="sparecast-bad"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastWorkersQuarantined
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: Workers are quarantined.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_workers_disputed{job="sparecast-good"}', values: 0+0x39 1}
      - {series: 'sparecast_workers_disputed{job="sparecast-bad"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastWorkersDisputed
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: Workers that may publish wrong pictures cannot be removed.}

  - interval: 1m
    input_series:
      - {series: 'up{job="sparecast-good",instance="a"}', values: 1+0x39 0}
      - {series: 'up{job="sparecast-bad",instance="a"}', values: 0+0x40}
    alert_rule_test:
      - alertname: SparecastScrapeFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: Prometheus cannot scrape the server.}

  - interval: 1m
    input_series:
      - {series: 'up{job="sparecast-good"}', values: 0+0x40}
      - {series: 'up{job="sparecast-good",instance="b"}', values: 1+0x40}
      - {series: 'up{job="sparecast-bad"}', values: 0+0x40}
      - {series: 'up{job="sparecast-bad",instance="b"}', values: 0+0x40}
    alert_rule_test:
      - alertname: SparecastClusterUnreachable
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Prometheus can scrape no server of the cluster.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_cluster_servers_down{job="sparecast-good"}', values: 0+0x39 1}
      - {series: 'sparecast_cluster_servers_down{job="sparecast-bad"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastServerDown
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: A registered server sends no heartbeats.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_has_quorum{job="sparecast-good",instance="a"}', values: 1+0x39 0}
      - {series: 'sparecast_has_quorum{job="sparecast-bad",instance="a"}', values: 0+0x40}
    alert_rule_test:
      - alertname: SparecastNoQuorum
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: critical}
            exp_annotations: {summary: The server reaches no majority of the etcd members.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_metadata_caught_up_members{job="sparecast-good"}', values: 3+0x37 2+0x2}
      - {series: 'sparecast_metadata_configured_members{job="sparecast-good"}', values: 3+0x40}
      - {series: 'sparecast_metadata_caught_up_members{job="sparecast-bad"}', values: 2+0x40}
      - {series: 'sparecast_metadata_configured_members{job="sparecast-bad"}', values: 3+0x40}
    alert_rule_test:
      - alertname: SparecastQuorumAtRisk
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: An etcd member does not vote.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_metadata_database_bytes{job="sparecast-good"}', values: 1e9+0x40}
      - {series: 'sparecast_metadata_database_bytes{job="sparecast-bad"}', values: 5e9+0x40}
    alert_rule_test:
      - alertname: SparecastMetadataLarge
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: The etcd database uses more than half of its 8 GiB limit.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_store_disk_failing{job="sparecast-good",instance="a"}', values: 0+0x40}
      - {series: 'sparecast_store_disk_failing{job="sparecast-bad",instance="a"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastDiskFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: critical}
            exp_annotations: {summary: Writes to the server's disk fail.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_server_slow{job="sparecast-good",instance="a"}', values: 0+0x38 1 0}
      - {series: 'sparecast_server_slow{job="sparecast-bad",instance="a"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastServerSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: The server's links are slow or lossy.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_store_disk_available_bytes{job="sparecast-good",instance="a"}', values: 30+0x40}
      - {series: 'sparecast_store_disk_bytes{job="sparecast-good",instance="a"}', values: 100+0x40}
      - {series: 'sparecast_store_disk_available_bytes{job="sparecast-bad",instance="a"}', values: 20+0x40}
      - {series: 'sparecast_store_disk_bytes{job="sparecast-bad",instance="a"}', values: 100+0x40}
    alert_rule_test:
      - alertname: SparecastDiskAlmostFull
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: The server's segments can grow by less than 25%.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_webhook_backlog{job="sparecast-good"}', values: 4+0x40}
      - {series: 'sparecast_webhook_attempts_total{job="sparecast-good",result="failed"}', values: 2+0x40}
      - {series: 'sparecast_webhook_backlog{job="sparecast-bad"}', values: 4+0x40}
      - {series: 'sparecast_webhook_attempts_total{job="sparecast-bad",result="failed"}', values: 0+1x40}
    alert_rule_test:
      - alertname: SparecastWebhooksFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: "Webhook requests fail, and events are waiting."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_webhook_discarded_total{job="sparecast-good"}', values: 2+0x40}
      - {series: 'sparecast_webhook_discarded_total{job="sparecast-bad"}', values: 0+0x35 1+0x4}
    alert_rule_test:
      - alertname: SparecastWebhooksDiscarded
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Events were discarded without delivery.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_shards_failed{job="sparecast-good",instance="a"}', values: 0+0x40}
      - {series: 'sparecast_shards_failed{job="sparecast-bad",instance="a"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastShardsFailed
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: "A server cannot load or commit a shard, so its channels are stopped."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_metadata_needs_operator{job="sparecast-good",instance="a"}', values: 0+0x40}
      - {series: 'sparecast_metadata_needs_operator{job="sparecast-bad",instance="a"}', values: 1+0x40}
    alert_rule_test:
      - alertname: SparecastRecoveryNeedsOperator
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: "The cluster waits for an unreachable etcd member, which may hold the last commits. Start it, or run `sparecast server recover`."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_metadata_damage_total{job="sparecast-good",instance="a"}', values: 1+0x40}
      - {series: 'sparecast_metadata_damage_total{job="sparecast-bad",instance="a"}', values: _x35 1+0x5}
    alert_rule_test:
      - alertname: SparecastMetadataDamaged
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The server's copy of the metadata was damaged."}

  # A server reads all its copies at its start, so its first scrape can already show damage.
  - interval: 1m
    input_series:
      - {series: 'sparecast_store_corruptions_total{job="sparecast-good",instance="a"}', values: 1+0x35 0+0x4}
      - {series: 'sparecast_metadata_damage_total{job="sparecast-good",instance="a"}', values: 1+0x35 0+0x4}
      - {series: 'process_start_time_seconds{job="sparecast-good",instance="a"}', values: 0+0x35 2130+0x4}
      - {series: 'sparecast_store_corruptions_total{job="sparecast-bad",instance="a"}', values: _x35 1+0x5}
      - {series: 'sparecast_store_corruptions_total{job="sparecast-bad",instance="b"}', values: 1+0x40}
      - {series: 'sparecast_metadata_damage_total{job="sparecast-bad",instance="b"}', values: 1+0x40}
      - {series: 'process_start_time_seconds{job="sparecast-bad",instance="b"}', values: 0+0x35 2130+0x4}
    alert_rule_test:
      - alertname: SparecastCopyCorrupted
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: a, severity: warning}
            exp_annotations: {summary: A stored copy had a wrong checksum.}
          - exp_labels: {job: sparecast-bad, instance: b, severity: warning}
            exp_annotations: {summary: A stored copy had a wrong checksum.}
      - alertname: SparecastMetadataDamaged
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, instance: b, severity: warning}
            exp_annotations: {summary: "The server's copy of the metadata was damaged."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-good",key="tls.ca"}', values: 7862400+0x40} # 91 days
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-good",key="tls.certificate"}', values: 2678400+0x40} # 31 days
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-good",key="tls.public_certificate"}', values: 1296000+0x40} # 15 days
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-bad",key="tls.ca"}', values: 7689600+0x40} # 89 days
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-bad",key="tls.certificate"}', values: 2505600+0x40} # 29 days
      - {series: 'sparecast_certificate_expiry_timestamp_seconds{job="sparecast-bad",key="tls.public_certificate"}', values: 518400+0x40} # 6 days
    alert_rule_test:
      - alertname: SparecastCertificateExpiresSoon
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, key: tls.ca, severity: warning}
            exp_annotations: {summary: "A certificate needs renewal."}
          - exp_labels: {job: sparecast-bad, key: tls.certificate, severity: warning}
            exp_annotations: {summary: "A certificate needs renewal."}
          - exp_labels: {job: sparecast-bad, key: tls.public_certificate, severity: warning}
            exp_annotations: {summary: "A certificate needs renewal."}
      - alertname: SparecastCertificateExpiryImminent
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, key: tls.public_certificate, severity: critical}
            exp_annotations: {summary: "A certificate expires within 7 days, and new connections will then fail."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_cluster_setting_conflicts{job="sparecast-good"}', values: 0x20 1x19}
      - {series: 'sparecast_cluster_setting_conflicts{job="sparecast-bad"}', values: 1x40}
    alert_rule_test:
      - alertname: SparecastSettingsDiffer
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: A cluster-wide setting differs between servers.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_archive_failing{job="sparecast-good"}', values: 0+0x39 1}
      - {series: 'sparecast_archive_failing{job="sparecast-bad"}', values: 0+0x35 1+0x4}
    alert_rule_test:
      - alertname: SparecastArchiveFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: "Recordings wait in the spool, or archived ones cannot be read."}

  - interval: 1m
    input_series:
      - {series: 'sparecast_archive_purge_failing{job="sparecast-good"}', values: 0+0x35 1+0x4}
      - {series: 'sparecast_archive_purge_failing{job="sparecast-bad"}', values: 0+0x20 1+0x19}
    alert_rule_test:
      - alertname: SparecastPurgesFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: warning}
            exp_annotations: {summary: Expired and deleted recordings stay in the archive.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_archive_spool_bytes{job="sparecast-good"}', values: 70+0x40}
      - {series: 'sparecast_archive_spool_limit_bytes{job="sparecast-good"}', values: 100+0x40}
      - {series: 'sparecast_archive_spool_bytes{job="sparecast-bad"}', values: 0+2x40}
      - {series: 'sparecast_archive_spool_limit_bytes{job="sparecast-bad"}', values: 100+0x40}
    alert_rule_test:
      - alertname: SparecastSpoolAlmostFull
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Recordings will get gaps unless the archive returns.}

  - interval: 1m
    input_series:
      - {series: 'sparecast_archive_lost_segments_total{job="sparecast-good"}', values: 2+0x40}
      - {series: 'sparecast_archive_lost_segments_total{job="sparecast-bad"}', values: 0+0x35 1+0x4}
    alert_rule_test:
      - alertname: SparecastRecordingGaps
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: sparecast-bad, severity: critical}
            exp_annotations: {summary: Segments expired before they were archived.}
