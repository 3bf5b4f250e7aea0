# Prometheus alert rules for one fleet, whose scrape jobs are named tipfleet-*. docs/operations.md says what to do
# about each. Only the leader knows the replicas' states, so those rules take the maximum over the coordinators.
groups:
  - name: tipfleet
    interval: 5s
    rules:
      - alert: TipfleetNoQuorum
        # A coordinator that is down exports nothing, so no series at all must count as no leader.
        expr: absent(tipfleet_coordinator_is_leader == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: The coordinator has no leader, so the tip cannot move, and queries may be refused.

      - alert: TipfleetQuorumAtRisk
        expr: max(tipfleet_coordinator_voters) < max(tipfleet_coordinator_seats)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Only {{ $value }} of the coordinator's nodes can vote.

      - alert: TipfleetZoneAtRisk
        expr: max(tipfleet_zone_alarms) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A zone is down or slow, or the fleet would not outlast the loss of one.

      - alert: TipfleetTooManyGateways
        expr: max(tipfleet_fleet_gateways_per_cell) > 12
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value }} gateways share one cell of replicas. Run fewer, with more cores each.'

      - alert: TipfleetTipOld
        # A quiet ledger looks the same. Keep the limit at several block intervals.
        expr: min(tipfleet_fleet_tip_age_seconds) > 60
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The tip has not moved for {{ $value | humanizeDuration }}.

      - alert: TipfleetTipHeld
        # Stragglers are benched within 3 s, so a longer wait will not mend itself.
        expr: max(tipfleet_fleet_tip_wait_seconds) > 10
        for: 10s
        labels: {severity: page}
        annotations:
          summary: A newer block has waited {{ $value | humanizeDuration }} to become the tip.

      - alert: TipfleetReplicaHoldsTipBack
        # Some replica is the last to import every block, so only one that nearly always is gets named.
        expr: max by (replica) (count_over_time(tipfleet_fleet_holding_tip_back[1m]) / on (job, instance) group_left count_over_time(up[1m])) > 0.8
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: The tip keeps waiting for {{ $labels.replica }}.

      - alert: TipfleetReplicasBenched
        expr: max(tipfleet_fleet_replicas{state="benched"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas import too slowly to serve."

      - alert: TipfleetNoFeed
        expr: max(tipfleet_fleet_feeds) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No feed is connected, so no block can be published.

      - alert: TipfleetArchiveAway
        expr: max(tipfleet_fleet_unrecorded_seconds) > 10
        for: 20s
        labels: {severity: page}
        annotations:
          summary: The archive has stored no record of the tip for {{ $value | humanizeDuration }}. A new block waits for it if no replica can vouch for its hash.

      - alert: TipfleetForkTooDeep
        expr: max(tipfleet_fleet_fork_too_deep) == 1
        labels: {severity: page}
        annotations:
          summary: The ledger forked below the final height, or over 30 s ago, and the fleet is still on the old branch. It warns its clients, or refuses them.

      - alert: TipfleetPublisherStalled
        expr: max(tipfleet_fleet_publisher_stalled) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The publisher has stopped, or says that it cannot follow the ledger.

      - alert: TipfleetNotFollowing
        expr: max(tipfleet_follower_node_usable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No follower has a node that it can follow, so the fleet serves an ageing tip.

      - alert: TipfleetRefusing
        # By job, since a request is counted by its gateway and again by its replica.
        expr: sum by (job, reason) (rate(tipfleet_query_refusals_total{reason!="over_quota"}[1m])) / on (job) group_left sum by (job) (rate(tipfleet_query_responses_total[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused as {{ $labels.reason }}."

      - alert: TipfleetRetainedBytesHigh
        # Nine tenths of the default --retained-bytes.
        expr: tipfleet_retained_bytes > 9e8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} retains {{ $value | humanize }}B of blocks that are not final."

      - alert: TipfleetDiskFilling
        # A replica fills its budget and stops there.
        expr: predict_linear(tipfleet_disk_free_bytes[1h], 24 * 3600) < 0 unless tipfleet_disk_budget_bytes
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.

      - alert: TipfleetDiskLow
        # For a replica, it means that something else has taken the room that its budget counts on.
        expr: (tipfleet_disk_free_bytes < 5e9 unless tipfleet_disk_budget_bytes) or tipfleet_disk_free_bytes < 4e8
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of disk left."

      - alert: TipfleetDiskTooSmall
        expr: count(max_over_time(tipfleet_disk_offloaded_blocks[5m]) > 0) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas have no room for their recent blocks, and read some of them from the archive."

      - alert: TipfleetBlockLargerThanDisk
        expr: count(increase(tipfleet_disk_oversized_refusals_total[1m]) > 0) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas need a block or part that is larger than all the room on their disks."

      - alert: TipfleetHistoryNotSealed
        # The usual share is a quarter. With full-size blocks on 8 GiB, the tip stops about five minutes after this fires.
        expr: max(tipfleet_history_unsealed_bytes / tipfleet_disk_budget_bytes) > 0.5
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Blocks that the archive lacks take {{ $value | humanizePercentage }} of a replica's disk budget."

      - alert: TipfleetHistoryTrouble
        expr: count(tipfleet_history_trouble == 1) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas cannot seal, merge or download history; their logs say why."

      - alert: TipfleetArchiveDamaged
        expr: sum(increase(tipfleet_history_archive_lost_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: The archive has a damaged or missing object that no replica could replace; a replica's log names it.

      - alert: TipfleetArchiveRefusesObjects
        expr: sum(increase(tipfleet_history_archive_refused_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: The archive refuses to give an object, as it does one in cold storage; a replica's log names it.

      - alert: TipfleetGatewayCannotReadArchive
        # The second finds keys or a folder that give the marker but not the history.
        expr: tipfleet_gateway_archive_trouble == 1 or sum without (need, outcome) (rate(tipfleet_gateway_needs_total{outcome="declined"}[1m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read the archive, so its replicas do, and carry fewer queries. Check its --archive and keys."

      - alert: TipfleetReplicaTrouble
        expr: tipfleet_replica_import_trouble == 1 or tipfleet_replica_damaged_blocks > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot import or repair its blocks."

      - alert: TipfleetCertificateExpiring
        expr: min(tipfleet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate ends in {{ $value | humanizeDuration }}.

      - alert: TipfleetMixedVersions
        expr: count(count by (version) (tipfleet_build_info)) > 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: The fleet runs {{ $value }} releases.

      - alert: TipfleetNodeDown
        expr: up{job=~"tipfleet-.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
