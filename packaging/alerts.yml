# Prometheus alert rules. Name this file in rule_files, and give the scrape jobs names that start with "lanternpost".
# The waits suit epochs of an hour.
groups:
  - name: lanternpost
    rules:
      - alert: LanternpostDown
        expr: up{job=~"lanternpost.*"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The daemon does not answer Prometheus.
  - name: lanternpost-relay
    rules:
      - alert: LanternpostRelayNotRunning
        expr: lanternpost_relay_running == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The relay has paused for its quota, or cannot finish its drain.
      - alert: LanternpostRelayNotListed
        expr: lanternpost_relay_listed == 0 and lanternpost_relay_running == 1
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: The consensus does not list the relay. `lanternpost status` says why.
      - alert: LanternpostRelayConsensusStale
        expr: lanternpost_relay_consensus_stale == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The relay gets no new consensus. Check its way to the authorities.
      - alert: LanternpostRelayOverloaded
        expr: avg_over_time(lanternpost_relay_overloaded[15m]) > 0.2
        labels: {severity: warning}
        annotations:
          summary: The relay refuses circuits for load. Lower `bandwidth`, or raise `memory`.
      - alert: LanternpostRelayShortOfCPU
        expr: lanternpost_relay_bulk_shed_ratio > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The relay sheds bulk for want of CPU. Lower `bandwidth`.
  - name: lanternpost-inbox
    rules:
      - alert: LanternpostInboxStoreDown
        expr: lanternpost_inbox_store_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The store does not answer, so no message is saved.
      - alert: LanternpostInboxHeld
        expr: lanternpost_inbox_on_hold == 1
        labels: {severity: critical}
        annotations:
          summary: The inbox serves no source, since its store may be old. lanternpost inbox status says what to do.
      - alert: LanternpostInboxShardHasNoLeader
        expr: lanternpost_inbox_shard_has_leader == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: This machine knows of no leader for a shard. lanternpost inbox status says what to do.
      - alert: LanternpostInboxReplicaMissing
        expr: lanternpost_inbox_shard_replicas_current < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A shard would not outlive another failure. lanternpost inbox status says what to do.
      - alert: LanternpostInboxLeaderUnsteady
        expr: increase(lanternpost_inbox_shard_elections_total[15m]) > 10
        labels: {severity: warning}
        annotations:
          summary: A shard keeps changing its leader. Check the machines' disks, load and network.
      - alert: LanternpostInboxNearlyFull
        expr: lanternpost_inbox_room_bytes / (lanternpost_inbox_room_bytes + lanternpost_inbox_held_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Under a tenth of the room is left. Delete messages, or add space.
      - alert: LanternpostInboxConnectionsNearlyFull
        expr: lanternpost_inbox_connections / lanternpost_inbox_connections_max > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The inbox is near its limit on connections.
      - alert: LanternpostInboxFlooded
        expr: lanternpost_inbox_work_bits > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: New streams must prove work, since the inbox is flooded.
      - alert: LanternpostInboxLossClaimed
        expr: delta(lanternpost_inbox_loss_claims[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A source has a receipt for something that the store lacks. Unless the claim is false, the store has gone back in time.
      - alert: LanternpostInboxClockWrong
        expr: lanternpost_inbox_clock_error_seconds != 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The machine's clock is over an hour from the store's.
  - name: lanternpost-authority
    rules:
      - alert: LanternpostAuthorityNotVoting
        expr: lanternpost_authority_voting == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The authority does not count towards a quorum. `lanternpost authority status` says why.
      - alert: LanternpostAuthorityNotServing
        expr: lanternpost_authority_serving == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The authority cannot store or serve the newest consensus. Check its disk.
      - alert: LanternpostAuthorityConsensusLate
        expr: lanternpost_authority_consensus_late_seconds > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No new consensus has been agreed.
      - alert: LanternpostAuthorityNoPath
        expr: lanternpost_authority_clients_have_path == 0 and lanternpost_authority_epoch > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Clients can draw no path from the consensus.
      - alert: LanternpostAuthorityNoSpare
        expr: lanternpost_authority_spare_authorities <= 0 and on (job, instance) lanternpost_authority_member_voting == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An authority is absent, and the network can spare no other.
      - alert: LanternpostAuthoritySignedTwice
        expr: lanternpost_authority_members_signed_twice > 0
        labels: {severity: critical}
        annotations:
          summary: A key has signed contradicting votes. It is stolen, or runs twice.
      - alert: LanternpostAuthorityClockWrong
        expr: abs(lanternpost_authority_clock_error_seconds) > 30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The authority's clock is far from the others'.
