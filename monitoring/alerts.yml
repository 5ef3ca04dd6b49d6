# Example Prometheus alert rules for Ebb. docs/monitoring.md explains the metrics, and docs/alerts.md each alert.
# Put the address of your copy of the manual in front of each runbook_url.
groups:
  - name: ebb
    rules:
      - alert: EbbClusterDown
        expr: ebb_cluster_state{state="down"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The coordinators of {{ $labels.cluster }} have no leader. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbclusterdown

      # The state may flip between these two, so this one goes by the silence that they share.
      - alert: EbbClusterUnreachable
        expr: ebb_cluster_up == 0 unless on (cluster) min_over_time(ebb_cluster_state{state="down"}[1m]) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The orchestrator cannot reach the coordinators of {{ $labels.cluster }}, which may still serve clients."
          runbook_url: docs/alerts.md#ebbclusterunreachable

      - alert: EbbDataAtRisk
        expr: ebb_cluster_at_risk == 1 unless sum without (copies) (ebb_shards_by_copies{copies=~"0|1"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Copies of {{ $labels.cluster }} cannot be relied on. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbdataatrisk

      - alert: EbbClusterBlocked
        expr: ebb_cluster_state{state=~"blocked|rolledBack"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} is {{ $labels.state }}, and may need a person. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbclusterblocked

      - alert: EbbClusterOverloaded
        expr: ebb_cluster_overloaded_members > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} is sent more than it can serve. Run: ebb top {{ $labels.cluster }} --by client"
          runbook_url: docs/alerts.md#ebbclusteroverloaded

      # Ebb judges these itself, so that `ebb status`, the page and the alerts agree.
      - alert: EbbClientsSlow
        expr: avg_over_time(ebb_cluster_flagged{flag="slow"}[3m]) > 0.5
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Requests to {{ $labels.cluster }} are slow. Run: ebb diagnose {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbclientsslow

      - alert: EbbClientsFailing
        expr: avg_over_time(ebb_cluster_flagged{flag="failing"}[2m]) > 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Requests to {{ $labels.cluster }} get errors. Run: ebb diagnose {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbclientsfailing

      - alert: EbbGatewaysUnreachable
        expr: ebb_cluster_flagged{flag="unreachable"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No gateway of {{ $labels.cluster }} reports. Run: ebb diagnose {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbgatewaysunreachable

      - alert: EbbRolloutHalted
        expr: ebb_rollouts{state="halted"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "A rollout has halted. Run: ebb get rollouts"
          runbook_url: docs/alerts.md#ebbrollouthalted

      - alert: EbbShardsNotWritable
        expr: ebb_shards - ebb_shards_writable > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.cluster }} refuse writes."
          runbook_url: docs/alerts.md#ebbshardsnotwritable

      - alert: EbbShardsShortOfCopies
        expr: ebb_shards - ebb_shards_fully_replicated > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.cluster }} have fewer than 3 full copies."
          runbook_url: docs/alerts.md#ebbshardsshortofcopies

      - alert: EbbShardsOnLastCopy
        expr: sum without (copies) (ebb_shards_by_copies{copies=~"0|1"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.cluster }} have at most one full copy."
          runbook_url: docs/alerts.md#ebbshardsonlastcopy

      # A long drain writes no ledger record for a while, so it counts as stuck only if no bytes move either. The idle
      # time reads 0 during a closed window or a hold, and the 15 minutes count from the end of that.
      - alert: EbbRemovalStuck
        expr: >
          ebb_removal_idle_seconds > 900
          unless min_over_time(ebb_removal_idle_seconds[15m]) == 0
          unless delta(ebb_drain_moved_bytes[15m]) > 0
          unless ebb_cluster_paused == 1
        labels: {severity: ticket}
        annotations:
          summary: "A removal in {{ $labels.cluster }} has made no progress for 15 minutes. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbremovalstuck

      - alert: EbbCoordinatorSpread
        expr: ebb_coordinator_zones < ebb_coordinator_zones_required or ebb_coordinators_up < ebb_coordinators_desired
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The coordinators of {{ $labels.cluster }} span too few zones, or some are down."
          runbook_url: docs/alerts.md#ebbcoordinatorspread

      # Drains stop at 85% and writes at 100%, of a member's room and of a disk alike.
      - alert: EbbVolumeNearlyFull
        expr: ebb_member_free_bytes / (ebb_member_free_bytes + ebb_member_data_bytes) < 0.15 and ebb_member_up == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} on {{ $labels.host }} has under 15% of its space left."
          runbook_url: docs/alerts.md#ebbvolumenearlyfull

      - alert: EbbDiskNearlyFull
        expr: ebb_host_disk_fullness > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.host }} is over 85% full."
          runbook_url: docs/alerts.md#ebbdisknearlyfull

      - alert: EbbHeadroomOutgrown
        expr: ebb_headroom_outgrown == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} lacks the room to rebuild a lost zone. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbheadroomoutgrown

      - alert: EbbWritesAboutToStop
        expr: >
          ebb_host_disk_fullness > 0.95
          or (ebb_host_disk_fullness > 0.7 and predict_linear(ebb_host_disk_fullness[30m], 7200) > 1)
          or (ebb_member_free_bytes / (ebb_member_free_bytes + ebb_member_data_bytes) < 0.05 and ebb_member_up == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Writes will soon be refused for lack of room on {{ $labels.host }}. Run: ebb status"
          runbook_url: docs/alerts.md#ebbwritesabouttostop

      - alert: EbbDiskFailed
        expr: ebb_host_disk_failed == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.host }} can't be written to."
          runbook_url: docs/alerts.md#ebbdiskfailed

      - alert: EbbOperatorDown
        expr: ebb_operator_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The operator is not running. Run: ebb logs ebb-operator"
          runbook_url: docs/alerts.md#ebboperatordown

      # While the database is down, passes fail for a reason that EbbClusterDown already reports.
      - alert: EbbOperatorFailing
        expr: >
          sum without (result) (increase(ebb_operator_passes_total{result!="failed"}[5m])) == 0
          unless ebb_cluster_up == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No pass of the operator over {{ $labels.cluster }} has succeeded lately. Run: ebb logs ebb-operator"
          runbook_url: docs/alerts.md#ebboperatorfailing

      - alert: EbbSlowDisk
        expr: histogram_quantile(0.99, rate(ebb_member_sync_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Syncs of {{ $labels.member }} on {{ $labels.host }} are slow, and the writes of its shards wait for them."
          runbook_url: docs/alerts.md#ebbslowdisk

      - alert: EbbHostDown
        expr: ebb_host_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No agent reports from {{ $labels.host }}. Run there: ebb up"
          runbook_url: docs/alerts.md#ebbhostdown

      - alert: EbbBackupLagging
        expr: ebb_backup_lag_seconds > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The backup of {{ $labels.cluster }} is behind. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbbackuplagging

      - alert: EbbBackupFailing
        expr: ebb_backup_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Part of the backup of {{ $labels.cluster }} keeps failing. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbbackupfailing

      - alert: EbbBackupGap
        expr: increase(ebb_backup_gaps_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The backup of {{ $labels.cluster }} missed some of the log. `ebb backup list` shows what can be restored."
          runbook_url: docs/alerts.md#ebbbackupgap

      - alert: EbbReplicasDiffer
        expr: ebb_cluster_replicas_differ == 1
        labels: {severity: page}
        annotations:
          summary: "Replicas of {{ $labels.cluster }} hold different rows. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbreplicasdiffer

      - alert: EbbClockJumped
        expr: ebb_cluster_clock_jumped == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The time of day has jumped on hosts of {{ $labels.cluster }}. Check their time server."
          runbook_url: docs/alerts.md#ebbclockjumped

      - alert: EbbEndpointDown
        expr: ebb_endpoint_up == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The endpoint of {{ $labels.cluster }} is silent, so new clients may fail to connect. Run: ebb up"
          runbook_url: docs/alerts.md#ebbendpointdown

      - alert: EbbGatewayDown
        expr: ebb_gateway_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway on {{ $labels.host }} is silent, and others serve its slots. See gateway/log in that host's folder."
          runbook_url: docs/alerts.md#ebbgatewaydown

      - alert: EbbGatewayClosesConnections
        expr: rate(ebb_gateway_closed_connections_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway on {{ $labels.host }} is at a limit, and closes connections of {{ $labels.cluster }}."
          runbook_url: docs/alerts.md#ebbgatewayclosesconnections

      - alert: EbbMemberSidelined
        expr: ebb_member_sidelined == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} on {{ $labels.host }} is slow, and others hold its data. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbmembersidelined

      - alert: EbbControllerDown
        expr: ebb_controller_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.controller }} is not ready, so the orchestrator survives one failure fewer. Run: ebb get controllers"
          runbook_url: docs/alerts.md#ebbcontrollerdown

      - alert: EbbTwoControllers
        expr: count without (controller) (ebb_controller_ready) == 2
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "There are only two controllers, so the loss of either stops the orchestrator. Run: ebb up --join"
          runbook_url: docs/alerts.md#ebbtwocontrollers

      # It needs the hosts' own metrics. While the orchestrator is there, EbbClientsSlow and EbbClientsFailing say this.
      - alert: EbbClientsSufferUnwatched
        expr: >
          (
            histogram_quantile(0.99, sum by (cluster, le) (rate(ebb_gateway_latency_seconds_bucket[2m]))) > 0.5
            or sum by (cluster) (rate(ebb_gateway_errors_total{error!="moved"}[2m]))
              > 0.01 * sum by (cluster) (rate(ebb_gateway_requests_total[2m]))
          ) and on () absent(ebb_operator_up)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Requests to {{ $labels.cluster }} are slow or failing, and the orchestrator is down. Run: ebb status {{ $labels.cluster }}"
          runbook_url: docs/alerts.md#ebbclientssufferunwatched

      - alert: EbbOrchestratorDown
        expr: absent(ebb_operator_up)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The orchestrator cannot be scraped, so most other Ebb alerts can't fire. Run: ebb up"
          runbook_url: docs/alerts.md#ebborchestratordown
