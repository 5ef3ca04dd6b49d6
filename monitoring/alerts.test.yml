# Run with: promtool test rules monitoring/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a removal is stuck only when no bytes move, nobody paused it, and no hold has just ended
    interval: 1m
    input_series:
      - {series: 'ebb_removal_idle_seconds{cluster="stuck"}', values: 0+60x30}
      - {series: 'ebb_drain_moved_bytes{cluster="stuck"}', values: 500+0x30}
      - {series: 'ebb_removal_idle_seconds{cluster="draining"}', values: 0+60x30}
      - {series: 'ebb_drain_moved_bytes{cluster="draining"}', values: 0+100x30}
      - {series: 'ebb_removal_idle_seconds{cluster="paused"}', values: 0+60x30}
      - {series: 'ebb_cluster_paused{cluster="paused"}', values: 1+0x30}
      - {series: 'ebb_removal_idle_seconds{cluster="was held"}', values: 0+0x16 86400+60x13}
    alert_rule_test:
      - {alertname: EbbRemovalStuck, eval_time: 10m}
      - alertname: EbbRemovalStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: stuck, severity: ticket}
            exp_annotations:
              summary: "A removal in stuck has made no progress for 15 minutes. Run: ebb status stuck"
              runbook_url: docs/alerts.md#ebbremovalstuck

  - name: shards that stay short of copies are reported, and a quick repair is not
    interval: 1m
    input_series:
      - {series: 'ebb_shards{cluster="short"}', values: 64+0x30}
      - {series: 'ebb_shards_fully_replicated{cluster="short"}', values: 60+0x30}
      - {series: 'ebb_shards{cluster="repaired"}', values: 64+0x30}
      - {series: 'ebb_shards_fully_replicated{cluster="repaired"}', values: 60+0x5 64+0x24}
    alert_rule_test:
      - alertname: EbbShardsShortOfCopies
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: short, severity: ticket}
            exp_annotations:
              summary: 4 shards of short have fewer than 3 full copies.
              runbook_url: docs/alerts.md#ebbshardsshortofcopies

  - name: coordinators in too few zones are reported
    interval: 1m
    input_series:
      - {series: 'ebb_coordinator_zones{cluster="db"}', values: 4+0x30}
      - {series: 'ebb_coordinator_zones_required{cluster="db"}', values: 5+0x30}
    alert_rule_test:
      - {alertname: EbbCoordinatorSpread, eval_time: 5m}
      - alertname: EbbCoordinatorSpread
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: db, severity: ticket}
            exp_annotations:
              summary: "The coordinators of db span too few zones, or some are down."
              runbook_url: docs/alerts.md#ebbcoordinatorspread

  - name: an operator whose passes all fail is reported, unless the database is down
    interval: 1m
    input_series:
      - {series: 'ebb_operator_passes_total{cluster="failing", result="converged"}', values: 9+0x30}
      - {series: 'ebb_operator_passes_total{cluster="failing", result="failed"}', values: 0+60x30}
      - {series: 'ebb_operator_passes_total{cluster="well", result="converged"}', values: 0+60x30}
      - {series: 'ebb_operator_passes_total{cluster="well", result="acted"}', values: 9+0x30}
      - {series: 'ebb_operator_passes_total{cluster="down", result="converged"}', values: 9+0x30}
      - {series: 'ebb_cluster_up{cluster="down"}', values: 0+0x30}
    alert_rule_test:
      - alertname: EbbOperatorFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: failing, severity: ticket}
            exp_annotations:
              summary: "No pass of the operator over failing has succeeded lately. Run: ebb logs ebb-operator"
              runbook_url: docs/alerts.md#ebboperatorfailing

  - name: only the member with slow syncs is reported
    interval: 1m
    input_series:
      - {series: 'ebb_member_sync_duration_seconds_bucket{member="db-1", host="a-1", le="0.262144"}', values: 0+90x30}
      - {series: 'ebb_member_sync_duration_seconds_bucket{member="db-1", host="a-1", le="1.048576"}', values: 0+100x30}
      - {series: 'ebb_member_sync_duration_seconds_bucket{member="db-1", host="a-1", le="+Inf"}', values: 0+100x30}
      - {series: 'ebb_member_sync_duration_seconds_bucket{member="db-2", host="b-1", le="0.262144"}', values: 0+100x30}
      - {series: 'ebb_member_sync_duration_seconds_bucket{member="db-2", host="b-1", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - alertname: EbbSlowDisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: {member: db-1, host: a-1, severity: ticket}
            exp_annotations:
              summary: "Syncs of db-1 on a-1 are slow, and the writes of its shards wait for them."
              runbook_url: docs/alerts.md#ebbslowdisk

  - name: a cluster that cannot be reached is not reported as down
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_up{cluster="down"}', values: 0+0x9}
      - {series: 'ebb_cluster_state{cluster="down", state="down"}', values: 1+0x9}
      - {series: 'ebb_cluster_up{cluster="far"}', values: 0+0x9}
      - {series: 'ebb_cluster_state{cluster="far", state="down"}', values: 0+0x9}
    alert_rule_test:
      - alertname: EbbClusterDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: down, state: down, severity: page}
            exp_annotations:
              summary: "The coordinators of down have no leader. Run: ebb status down"
              runbook_url: docs/alerts.md#ebbclusterdown
      - alertname: EbbClusterUnreachable
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: far, severity: page}
            exp_annotations:
              summary: The orchestrator cannot reach the coordinators of far, which may still serve clients.
              runbook_url: docs/alerts.md#ebbclusterunreachable

  - name: a disk that is filling pages well before writes stop, and one that stands still only gets a ticket
    interval: 1m
    input_series:
      - {series: 'ebb_host_disk_fullness{host="filling"}', values: 0.6+0.004x40}
      - {series: 'ebb_host_disk_fullness{host="steady"}', values: 0.88+0x40}
    alert_rule_test:
      - {alertname: EbbWritesAboutToStop, eval_time: 20m}
      - alertname: EbbWritesAboutToStop
        eval_time: 30m
        exp_alerts:
          - exp_labels: {host: filling, severity: page}
            exp_annotations:
              summary: "Writes will soon be refused for lack of room on filling. Run: ebb status"
              runbook_url: docs/alerts.md#ebbwritesabouttostop
      - alertname: EbbDiskNearlyFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {host: steady, severity: ticket}
            exp_annotations:
              summary: The disk of steady is over 85% full.
              runbook_url: docs/alerts.md#ebbdisknearlyfull

  - name: a lasting lack of headroom is reported, and one that a compaction ends is not
    interval: 1m
    input_series:
      - {series: 'ebb_headroom_outgrown{cluster="grown"}', values: 1+0x20}
      - {series: 'ebb_headroom_outgrown{cluster="compacted"}', values: 1+0x10 0+0x9}
    alert_rule_test:
      - alertname: EbbHeadroomOutgrown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: grown, severity: ticket}
            exp_annotations:
              summary: "grown lacks the room to rebuild a lost zone. Run: ebb status grown"
              runbook_url: docs/alerts.md#ebbheadroomoutgrown

  - name: a dead agent and a dead endpoint are reported, and a reboot is not
    interval: 1m
    input_series:
      - {series: 'ebb_host_ready{host="dead"}', values: 0+0x10}
      - {series: 'ebb_host_ready{host="rebooted"}', values: 0+0x3 1+0x6}
      - {series: 'ebb_endpoint_up{cluster="db"}', values: 0+0x10}
    alert_rule_test:
      - alertname: EbbHostDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {host: dead, severity: ticket}
            exp_annotations:
              summary: "No agent reports from dead. Run there: ebb up"
              runbook_url: docs/alerts.md#ebbhostdown
      - alertname: EbbEndpointDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: db, severity: page}
            exp_annotations:
              summary: "The endpoint of db is silent, so new clients may fail to connect. Run: ebb up"
              runbook_url: docs/alerts.md#ebbendpointdown

  - name: a backup is reported if it stays behind, and after a gap
    interval: 1m
    input_series:
      - {series: 'ebb_backup_lag_seconds{cluster="db"}', values: 2+60x9}
      - {series: 'ebb_backup_lag_seconds{cluster="well"}', values: 2 2 90 2x6}
      - {series: 'ebb_backup_gaps_total{cluster="well"}', values: 0 0 1x7}
      - {series: 'ebb_backup_failing{cluster="db"}', values: 0 1x8}
      - {series: 'ebb_backup_failing{cluster="well"}', values: 0x6 1 1}
    alert_rule_test:
      - alertname: EbbBackupFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: db, severity: ticket}
            exp_annotations:
              summary: "Part of the backup of db keeps failing. Run: ebb status db"
              runbook_url: docs/alerts.md#ebbbackupfailing
      - alertname: EbbBackupLagging
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: db, severity: page}
            exp_annotations:
              summary: "The backup of db is behind. Run: ebb status db"
              runbook_url: docs/alerts.md#ebbbackuplagging
      - alertname: EbbBackupGap
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: well, severity: ticket}
            exp_annotations:
              summary: "The backup of well missed some of the log. `ebb backup list` shows what can be restored."
              runbook_url: docs/alerts.md#ebbbackupgap

  - name: replicas that differ page at once
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_replicas_differ{cluster="db"}', values: 0 1}
    alert_rule_test:
      - alertname: EbbReplicasDiffer
        eval_time: 1m
        exp_alerts:
          - exp_labels: {cluster: db, severity: page}
            exp_annotations:
              summary: "Replicas of db hold different rows. Run: ebb status db"
              runbook_url: docs/alerts.md#ebbreplicasdiffer

  - name: a jump of the clocks is reported if it lasts
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_clock_jumped{cluster="db"}', values: 1+0x5}
      - {series: 'ebb_cluster_clock_jumped{cluster="undone"}', values: 0 0 1 0 1 0}
    alert_rule_test:
      - alertname: EbbClockJumped
        eval_time: 4m
        exp_alerts:
          - exp_labels: {cluster: db, severity: ticket}
            exp_annotations:
              summary: The time of day has jumped on hosts of db. Check their time server.
              runbook_url: docs/alerts.md#ebbclockjumped

  - name: slow requests are reported if they last, even with lulls, and a failover's moment is not
    interval: 30s
    input_series:
      - {series: 'ebb_cluster_flagged{cluster="slow", flag="slow"}', values: 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1}
      - {series: 'ebb_cluster_flagged{cluster="blip", flag="slow"}', values: 0x10 1 0x5}
      - {series: 'ebb_cluster_flagged{cluster="full", flag="failing"}', values: 0x4 1x12}
    alert_rule_test:
      - alertname: EbbClientsSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: slow, flag: slow, severity: page}
            exp_annotations:
              summary: "Requests to slow are slow. Run: ebb diagnose slow"
              runbook_url: docs/alerts.md#ebbclientsslow
      - alertname: EbbClientsFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {cluster: full, flag: failing, severity: page}
            exp_annotations:
              summary: "Requests to full get errors. Run: ebb diagnose full"
              runbook_url: docs/alerts.md#ebbclientsfailing

  - name: the hosts' own metrics report errors once the orchestrator is gone
    interval: 30s
    input_series:
      - {series: 'ebb_operator_up', values: 1x10 stale}
      - {series: 'ebb_gateway_requests_total{cluster="db", host="a-1"}', values: 0+1000x30}
      - {series: 'ebb_gateway_errors_total{cluster="db", host="a-1", error="oom"}', values: 0+100x30}
      - {series: 'ebb_gateway_requests_total{cluster="well", host="a-1"}', values: 0+1000x30}
      - {series: 'ebb_gateway_errors_total{cluster="well", host="a-1", error="moved"}', values: 0+100x30}
    alert_rule_test:
      - {alertname: EbbClientsSufferUnwatched, eval_time: 5m}
      - alertname: EbbClientsSufferUnwatched
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: db, severity: page}
            exp_annotations:
              summary: "Requests to db are slow or failing, and the orchestrator is down. Run: ebb status db"
              runbook_url: docs/alerts.md#ebbclientssufferunwatched
