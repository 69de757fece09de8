# Prometheus alerts on the health of a rove cluster. They expect one cluster for each
# scrape job, and a job name that starts with "rove". Verdicts themselves come from `rove forward`.
groups:
  - name: rove
    rules:
      - alert: RoveShardsLost
        expr: max by (job) (rove_shards_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no complete copy on a running node"
          description: Bring the missing machines back. If they are gone for good, run `rove recover`.

      - alert: RoveShardsUnavailable
        expr: max by (job) (rove_shards_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are not serving"
          description: Events for their keys are not acknowledged. `rove status` names the nodes that are down.

      - alert: RoveRulesUnconfirmed
        expr: max by (job) (rove_rules_unconfirmed) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has been restored or recovered, and takes no events
          description: Put each rule set again, or run `rove rules confirm`.

      - alert: RoveShardsFull
        expr: max by (job) (rove_shards_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards take no events, since disks are full"
          description: Shorten the retention, add a node, or free or enlarge the disks. `rove status` names them.

      - alert: RoveDiskFilling
        expr: rove_store_fill_ratio > 0.65 or predict_linear(rove_store_fill_ratio[1h], 6 * 3600) > 0.9 and rove_store_fill_ratio > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is running out of room"
          description: Its shards will take no events once it is full. Shorten the retention, add a node, or free or enlarge the disk.

      - alert: RoveNoLeader
        expr: max by (job) (rove_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The control group has no leader
          description: No shard can fail over, and rules can't change. Bring most of the voters back.

      - alert: RoveUnderReplicated
        expr: max by (job) (rove_shards_under_replicated) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards are not fully copied"
          description: Another failure could lose state. Full copies need three working nodes that hold shards.

      - alert: RoveVotersBehind
        expr: max by (job) (rove_voters_behind) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster may not outlive the loss of one more voter, or of a zone
          description: A voter is down or catching up, or too many nodes are in one zone. `rove status` says which.

      - alert: RoveNodeSlow
        expr: rove_node_slow > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.cause }} of {{ $labels.node }} is far slower than the others'"
          description: The cluster has moved its homes and seats away. Events that are sent to it may still wait, so mend or replace the machine.

      - alert: RoveNodeDown
        expr: up{job=~"rove.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't be scraped"
          description: Services that send only to this node fill their buffers, and then drop events.

      - alert: RoveNodeExcluded
        expr: max by (job) (rove_cluster_nodes_missed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster takes {{ $value }} nodes for dead"
          description: They have crashed, are cut off, or have a disk that hangs. `rove status` names them.

      - alert: RoveNodeNotReady
        expr: rove_ready == 0 or rove_core_responding == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't get events acknowledged"
          description: It may be cut off, or its disk may hang. Its /readyz and its log say why.

      - alert: RoveNodeTroubled
        expr: rove_troubled > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} works, but reports a fault"
          description: A second cluster may run with the same seeds. `rove status` on that node names the fault.

      - alert: RoveEventsDropped
        expr: >-
          sum by (job) (increase(rove_events_dropped_total[10m]) > 0
          or rove_events_dropped_total unless rove_events_dropped_total == last_over_time(rove_events_dropped_total[1d] offset 10m)) > 0
        labels: {severity: warning}
        annotations:
          summary: Services dropped events
          description: Their buffers overflowed, and the monitors of those events are inconclusive.

      - alert: RoveEventsPushedBack
        expr: >-
          rate(rove_events_retried_total[2m]) > 0
          or ignoring (code) rate(rove_http_refusals_total{code="busy"}[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps telling senders to try again"
          description: It is overloaded, or can't reach some shards.

      - alert: RoveTooManyConnections
        expr: rate(rove_http_crowded_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses new streams"
          description: Half of its file descriptors are in use. Raise its limit on open files, or spread the senders.

      - alert: RoveConflicts
        expr: >-
          sum by (job) (increase(rove_conflicts_total[10m]) > 0
          or rove_conflicts_total unless rove_conflicts_total == last_over_time(rove_conflicts_total[1d] offset 10m)) > 0
        labels: {severity: warning}
        annotations:
          summary: A sender reuses event identities
          description: Two writers probably share a source name. See `rove verdicts --outcome inconclusive`.

      - alert: RoveSlowDisk
        expr: rate(rove_sync_seconds_total[5m]) / rate(rove_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
          description: Every verdict of this node's shards waits for its disk.

      - alert: RoveSecretRefused
        expr: rove_secrets_refused > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't use a changed token, key or certificate"
          description: It keeps the last good one, and would not start again. Its log names the file.

      - alert: RoveCertificateExpires
        expr: (rove_certificate_end_timestamp_seconds > 0) - time() < 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week"
          description: Replace its files. The node takes them up without a restart.

      - alert: RoveManyInconclusive
        # An overdue verdict tells of the business, and the other reasons of what rove could not see.
        expr: >-
          sum by (job, entity) (increase(rove_verdicts_total{outcome="inconclusive", reason!="overdue"}[30m]))
          / (sum by (job, entity) (increase(rove_verdicts_total[30m])) >= 100) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the verdicts on {{ $labels.entity }} are inconclusive"
          description: Bugs can hide among them. `rove verdicts --since 1h --outcome inconclusive --group-by reason,cause` says why.

      - alert: RoveTriggerNeverSeen
        expr: max by (job, entity, rule) (rove_rule_trigger_seen) == 0
        for: 24h
        labels: {severity: info}
        annotations:
          summary: "Rule {{ $labels.rule }} of {{ $labels.entity }} has never been triggered"
          description: It checks nothing. Compare the type in the rule with what services send.
